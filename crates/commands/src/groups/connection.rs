//! Commands that set up, authenticate and close a connection.

use resp::{RequestArgs, RespVersion, parse_integer};

use super::client::parse_name;
use super::tracking::NEEDS_RESP3;
use crate::acl::{DEFAULT_USER, Denial, DenialContext, DenialReason};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail, wrong_arity};
use crate::request::CommandFlag::{Fast, NoAuth, NoMulti, Unqueued};
use crate::request::{
    ClientSession, CommandSpec, CommandTxn, ReplyMode, RequestContext, data, node,
};
use crate::settings::REDIS_VERSION;

// AUTH and HELLO carry the password. The flags `Fast` and `NoAuth` together keep them out of the slow log.
pub const COMMANDS: &[CommandSpec] = &[
    node("auth", -2, &[Fast, NoAuth], auth, "Gives a password, and perhaps a user's name.")
        .with_difference(
            "Where there are several users, the tenth wrong password closes the connection.",
        ),
    node(
        "hello",
        -1,
        &[Fast, NoAuth, NoMulti],
        hello,
        "Chooses the protocol, and may give the password.",
    ),
    data("ping", -1, &[Fast], ping, "Returns `PONG`, or its argument.")
        .keyless()
        .tips(&["request_policy:all_shards", "response_policy:all_succeeded"]),
    data("echo", 2, &[Fast], echo, "Returns its argument.").keyless(),
    data("select", 2, &[Fast], select, "Accepts database 0.").keyless(),
    node("reset", 1, &[Fast, NoAuth, Unqueued], reset, "Makes the connection as new."),
    node("quit", -1, &[Fast, NoAuth, Unqueued], quit, "Closes the connection."),
];

/// A client that has authenticated is not delayed for a wrong password, so it must be kept from
/// guessing at another user's.
const MAX_WRONG_PASSWORDS: u8 = 10;

fn auth(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    match args.len() {
        2 if !context.shared.access.users.requires_login() => fail(
            "ERR AUTH <password> called without any password configured for the default user. \
             Are you sure your configuration is correct?",
        ),
        2 => log_in(context, DEFAULT_USER.as_bytes(), &args[1]),
        3 => log_in(context, &args[1], &args[2]),
        _ => fail(SYNTAX),
    }?;
    context.reply.ok();
    Ok(())
}

fn log_in(context: &mut RequestContext, name: &[u8], password: &[u8]) -> CommandResult {
    let has_other_users = context.shared.access.users.iter().len() > 1;
    let is_locked_out =
        |session: &ClientSession| has_other_users && session.wrong_passwords >= MAX_WRONG_PASSWORDS;
    let user =
        context.shared.access.users.for_login(name).filter(|user| user.accepts(password)).cloned();
    let session = context.session();
    // One `EXEC` could make thousands of guesses before its connection is closed.
    if user.is_some() && !is_locked_out(session) {
        session.user = user.clone();
        // As when its rules change, a subscriber is closed if it may no longer listen.
        let subscriptions = &context.shared.observers.pubsub.subscriptions;
        context.closing |=
            user.is_some_and(|it| !it.may_keep_topics(subscriptions, context.client));
        return Ok(());
    }
    session.wrong_passwords = session.wrong_passwords.saturating_add(1);
    context.closing = is_locked_out(session);
    let denial = Denial {
        reason: DenialReason::Auth,
        context: DenialContext::TopLevel,
        object: "AUTH".into(),
        user: name.excerpt().into_owned(),
    };
    context.shared.access.denials.get_mut().record(denial, context.client, context.now_us);
    fail("WRONGPASS invalid username-password pair or user is disabled.")
}

fn hello(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let protocol = args.get(1).map_or(Ok(context.reply.protocol), parse_protocol)?;
    let is_tracking = context.shared.observers.tracker.client(context.client).is_some();
    if is_tracking && protocol != RespVersion::Resp3 {
        return fail(NEEDS_RESP3);
    }
    let (mut credentials, mut name) = (None, None);
    let mut words = args.skip(2).iter();
    while let Some(word) = words.next() {
        if word.is_keyword("auth") && words.len() >= 2 {
            credentials = words.next().zip(words.next());
        } else if word.is_keyword("setname") && words.len() >= 1 {
            name = words.next().map(parse_name).transpose()?;
        } else {
            return fail(format!("ERR Syntax error in HELLO option '{}'", word.excerpt()));
        }
    }
    if let Some((user, password)) = credentials {
        log_in(context, user, password)?;
    }
    let session = context.session();
    if session.user.is_none() {
        return fail(
            "NOAUTH HELLO must be called with the client already authenticated, otherwise the \
             HELLO AUTH <user> <pass> option can be used to authenticate the client and select \
             the RESP protocol version at the same time",
        );
    }
    if let Some(name) = name {
        session.name = name;
    }
    session.protocol = protocol;
    write_hello(context, protocol);
    Ok(())
}

fn parse_protocol(word: &[u8]) -> CommandResult<RespVersion> {
    match parse_integer(word) {
        Some(2) => Ok(RespVersion::Resp2),
        Some(3) => Ok(RespVersion::Resp3),
        Some(_) => fail("NOPROTO unsupported protocol version"),
        None => fail("ERR Protocol version is not an integer or out of range"),
    }
}

fn write_hello(context: &mut RequestContext, protocol: RespVersion) {
    let reply = &mut context.reply;
    reply.protocol = protocol;
    reply.map(7);
    reply.key("server").bulk("redis");
    reply.key("version").bulk(REDIS_VERSION);
    reply.key("proto").integer(protocol as i64);
    reply.key("id").integer(context.client.0 as i64);
    reply.key("mode").bulk("cluster");
    reply.key("role").bulk("master");
    reply.key("modules").array(0);
}

fn ping(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    match args.len() {
        1 => txn.reply.simple("PONG"),
        2 => txn.reply.bulk(&args[1]),
        _ => return wrong_arity("ping"),
    }
    Ok(())
}

fn echo(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    txn.reply.bulk(&args[1]);
    Ok(())
}

fn select(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if args[1].integer()? != 0 {
        return fail("ERR SELECT is not allowed in cluster mode");
    }
    txn.reply.ok();
    Ok(())
}

fn reset(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.shared.end_transaction(context.client);
    context.shared.observers.tracker.disable(context.client);
    context.shared.observers.pubsub.subscriptions.remove_client(context.client);
    context.shared.observers.monitor.remove(context.client);
    let user = context.shared.access.users.anonymous().cloned();
    let session = context.session();
    session.user = user;
    session.protocol = RespVersion::Resp2;
    session.reply_mode = ReplyMode::On;
    session.is_no_touch = false;
    session.name.clear();
    context.reply.simple("RESET");
    Ok(())
}

fn quit(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    // The program gives its watches up, so they are not lost with the connection.
    context.shared.end_transaction(context.client);
    context.closing = true;
    context.reply.ok();
    Ok(())
}
