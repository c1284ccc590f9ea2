//! `CLIENT`: who is connected.

use client_guard::{RequestNote, ResendingLibrary};
use resp::RequestArgs;

use super::introspection::help;
use super::{blocking, client_list, pause, tracking};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, exceed, fail};
use crate::request::CommandFlag::{Fast, NoMulti, Unrestricted};
use crate::request::{ClientSession, CommandSpec, ReplyMode, RequestContext, container, node};

pub const COMMANDS: &[CommandSpec] = &[container("client", SUBCOMMANDS, "Describes connections.")];

const FIELDS: &str =
    "Has [Valkey's fields](../diagnosing.md#clients), but for those on descriptors and spare room.";
const FILTERS: &str =
    "Has [Valkey's filters](../diagnosing.md#clients), but for `LADDR`, `DB` and `CAPA`.";

const SUBCOMMANDS: &[CommandSpec] = &[
    node("client|id", 2, &[], id, "Returns the connection's number."),
    node("client|setname", 3, &[], setname, "Names the connection.")
        .with_difference("A name may take 256 bytes."),
    node("client|getname", 2, &[], getname, "Returns the connection's name."),
    node("client|setinfo", 4, &[Unrestricted], setinfo, "Notes the client's library.")
        .with_difference("From Redis 7.2. Every user may send it, since a node must know some libraries to keep them from applying writes twice."),
    node("client|info", 2, &[], client_list::info, "Describes the connection.").with_difference(FIELDS),
    node("client|list", -2, &[], client_list::list, "Describes this node's connections.")
        .admin()
        .with_difference(FILTERS),
    node("client|kill", -3, &[NoMulti], client_list::kill, "Closes this node's connections that match.")
        .admin()
        .with_difference(FILTERS),
    node("client|pause", -3, &[NoMulti], pause::pause, "Holds this node's requests, or only its writes, for a time.")
        .admin()
        .with_difference("It covers one node, so a lane that moves leaves the pause behind, and a stop of the node ends it. Keys go on expiring. `AUTH` and `HELLO` are not held. `CLIENT UNPAUSE` takes effect within 0.1 s."),
    node("client|unpause", 2, &[NoMulti], pause::unpause, "Ends a pause.").admin(),
    node("client|unblock", -3, &[NoMulti], blocking::unblock, "Ends the wait of a client that is blocked on this node.").admin(),
    node("client|reply", 3, &[NoMulti], reply, "Turns replies on or off, or skips the next.")
        .with_difference("If a write that gets no reply is redirected, refused or uncertain, the node closes the connection."),
    node("client|no-evict", 3, &[], no_evict, "Does nothing: no client is evicted.").admin(),
    node("client|no-touch", 3, &[], no_touch, "Keeps this connection's commands, but for `TOUCH`, from changing keys' idle times.")
        .with_difference("From Redis 7.2."),
    node("client|tracking", -3, &[NoMulti], tracking::tracking, "Has the node say when a key that the client may have cached changes.")
        .with_difference("Needs RESP3, and has no `REDIRECT`. See [client-side caching](../develop.md#client-side-caching)."),
    node("client|caching", 3, &[Fast, NoMulti], tracking::caching, "Opts the next command in or out of tracking."),
    node("client|trackinginfo", 2, &[], tracking::trackinginfo, "Describes the connection's tracking."),
    node("client|getredir", 2, &[], tracking::getredir, "Returns 0 if tracking is on, and -1 if not."),
    node("client|help", 2, &[], help, "Lists the subcommands."),
];

const MAX_LABEL_BYTES: usize = 256;

pub fn parse_name(word: &[u8]) -> CommandResult<String> {
    parse_label(word, "Client names")
}

fn parse_label(word: &[u8], what: &str) -> CommandResult<String> {
    if !word.iter().all(u8::is_ascii_graphic) {
        return fail(format!("ERR {what} cannot contain spaces, newlines or special characters."));
    }
    if word.len() > MAX_LABEL_BYTES {
        return exceed(format!("ERR {what} may take at most {MAX_LABEL_BYTES} bytes"));
    }
    Ok(String::from_utf8_lossy(word).into_owned())
}

fn id(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.integer(context.client.0 as i64);
    Ok(())
}

fn setname(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    context.session().name = parse_name(&args[2])?;
    context.reply.ok();
    Ok(())
}

fn getname(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let name = &context.shared.sessions[&context.client].name;
    context.reply.optional_bulk(Some(name).filter(|name| !name.is_empty()));
    Ok(())
}

fn setinfo(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let (session, attribute) = (context.session(), args[2].excerpt());
    let label = match &*attribute.to_lowercase() {
        "lib-name" => &mut session.library,
        "lib-ver" => &mut session.library_version,
        _ => return fail(format!("ERR Unrecognized option '{attribute}'")),
    };
    *label = parse_label(&args[3], &attribute)?;
    if let Some(library) = ResendingLibrary::named(&session.library) {
        let note = RequestNote::ResendingClient { client: session.fingerprint(), library };
        context.host.note(note);
    }
    context.reply.ok();
    Ok(())
}

fn reply(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let session = context.session();
    session.reply_mode = match &*args[2].excerpt().to_lowercase() {
        "on" => ReplyMode::On,
        "off" => ReplyMode::Off,
        "skip" if session.reply_mode == ReplyMode::Off => ReplyMode::Off,
        "skip" => ReplyMode::SkipNext,
        _ => return fail(SYNTAX),
    };
    context.reply.ok();
    Ok(())
}

/// Takes back the reply from `start` on, for a client whose replies are not on. As in Redis, such a client still
/// hears of changes to its subscriptions.
#[cold]
pub fn withhold_reply(session: &mut ClientSession, out: &mut Vec<u8>, start: usize) {
    let is_error = out.get(start) == Some(&b'-');
    let is_change = session.latest_command.ends_with("subscribe") && session.queue.is_none();
    session.has_withheld_refusal =
        is_error && crate::error_code::Fate::of(&out[start + 1..]).leaves_no_receipt();
    if is_error || !is_change {
        out.truncate(start);
    }
    session.reply_mode = match session.reply_mode {
        ReplyMode::SkipNext => ReplyMode::SkipThis,
        ReplyMode::SkipThis => ReplyMode::On,
        unchanged => unchanged,
    };
}

fn no_touch(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    no_evict(context, args)?;
    context.session().is_no_touch = args[2].is_keyword("on");
    Ok(())
}

fn no_evict(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    context.reply.ok();
    if args[2].is_keyword("on") || args[2].is_keyword("off") { Ok(()) } else { fail(SYNTAX) }
}
