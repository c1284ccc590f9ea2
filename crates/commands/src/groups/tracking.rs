//! The subcommands of `CLIENT` that set up client-side caching.

use resp::{RequestArgs, RespVersion};

use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::request::{ClientId, ClientSession, RequestContext};
use crate::tracking::{InvalidationTracker, TrackingClient, TrackingMode};

pub const NEEDS_RESP3: &str =
    "ERR invalidations are sent as RESP3 pushes, so tracking needs HELLO 3";
const NO_REDIRECT: &str =
    "ERR Stripewell has no REDIRECT: use HELLO 3, and invalidations arrive on this connection";

#[derive(Default)]
struct TrackingOptions<'a> {
    broadcast: bool,
    opt_in: bool,
    opt_out: bool,
    no_loop: bool,
    prefixes: Vec<&'a [u8]>,
}

impl<'a> TrackingOptions<'a> {
    fn parse(args: RequestArgs<'a>) -> CommandResult<Self> {
        let (mut options, mut words) = (Self::default(), args.iter());
        while let Some(word) = words.next() {
            match &*word.excerpt().to_lowercase() {
                "bcast" => options.broadcast = true,
                "optin" => options.opt_in = true,
                "optout" => options.opt_out = true,
                "noloop" => options.no_loop = true,
                "prefix" => options.prefixes.push(words.next().ok_or(SYNTAX)?),
                "redirect" => return fail(NO_REDIRECT),
                _ => return fail(SYNTAX),
            }
        }
        Ok(options)
    }

    /// The mode that the options ask for, if a client may change to it from `present`.
    fn mode(&self, present: Option<TrackingMode>) -> CommandResult<TrackingMode> {
        use TrackingMode::{Broadcast, EveryRead, OptIn, OptOut};
        if !self.broadcast && !self.prefixes.is_empty() {
            return fail("ERR PREFIX option requires BCAST mode to be enabled");
        }
        if present.is_some_and(|present| (present == Broadcast) != self.broadcast) {
            return fail("ERR turn tracking off before you switch BCAST mode on or off");
        }
        match (self.broadcast, self.opt_in, self.opt_out, present) {
            (true, false, false, _) => Ok(Broadcast),
            (true, ..) => fail("ERR OPTIN and OPTOUT are not compatible with BCAST"),
            (_, true, true, _) => fail("ERR You can't use both OPTIN and OPTOUT"),
            (_, true, _, Some(OptOut)) | (_, _, true, Some(OptIn)) => {
                fail("ERR turn tracking off before you switch between OPTIN and OPTOUT")
            }
            (_, true, ..) => Ok(OptIn),
            (_, _, true, _) => Ok(OptOut),
            _ => Ok(EveryRead),
        }
    }
}

pub fn tracking(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let mut options = TrackingOptions::parse(args.skip(3))?;
    let (tracker, client) = (&mut context.shared.observers.tracker, context.client);
    if args[2].is_keyword("off") {
        tracker.disable(client);
    } else if !args[2].is_keyword("on") {
        return fail(SYNTAX);
    } else if context.reply.protocol != RespVersion::Resp3 {
        return fail(NEEDS_RESP3);
    } else {
        let mode = options.mode(tracker.client(client).map(|client| client.mode))?;
        if options.broadcast && options.prefixes.is_empty() {
            options.prefixes.push(b"");
        }
        tracker.enable(client, mode, options.no_loop, &options.prefixes)?;
    }
    context.reply.ok();
    Ok(())
}

pub fn caching(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let client = context.shared.observers.tracker.client_mut(context.client);
    let client = client.ok_or("ERR CLIENT CACHING needs tracking on, in OPTIN or OPTOUT mode")?;
    match (&*args[2].excerpt().to_lowercase(), client.mode) {
        ("yes", TrackingMode::OptIn) | ("no", TrackingMode::OptOut) => {}
        ("yes", _) => return fail("ERR CLIENT CACHING YES is only valid in OPTIN mode"),
        ("no", _) => return fail("ERR CLIENT CACHING NO is only valid in OPTOUT mode"),
        _ => return fail(SYNTAX),
    }
    client.has_caching_override = true;
    context.reply.ok();
    Ok(())
}

/// Call this after each of a client's requests. `CLIENT CACHING` applies to the command that follows
/// it, or to a whole transaction if that is `MULTI`.
pub fn end_caching_override(
    session: &ClientSession,
    id: ClientId,
    tracker: &mut InvalidationTracker,
) {
    if let Some(client) = tracker.client_mut(id)
        && session.queue.is_none()
        && !session.latest_command.starts_with("client|")
    {
        client.has_caching_override = false;
    }
}

pub fn trackinginfo(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let client = context.shared.observers.tracker.client(context.client);
    let flags = client.map_or(vec!["off"], flags);
    let mut prefixes = client.map(|client| client.prefixes.clone()).unwrap_or_default();
    prefixes.sort_unstable();
    context.reply.map(3);
    context.reply.key("flags").set(flags.len());
    flags.iter().for_each(|flag| context.reply.bulk(flag));
    context.reply.key("redirect").integer(redirection(client));
    context.reply.key("prefixes").bulks(&prefixes);
    Ok(())
}

pub fn getredir(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.integer(redirection(context.shared.observers.tracker.client(context.client)));
    Ok(())
}

/// Redis says 0 for a client that gets its own invalidations, and -1 for one that gets none.
fn redirection(client: Option<&TrackingClient>) -> i64 {
    client.map_or(-1, |_| 0)
}

fn flags(client: &TrackingClient) -> Vec<&'static str> {
    let of_mode: &[_] = match (client.mode, client.has_caching_override) {
        (TrackingMode::EveryRead, _) => &[],
        (TrackingMode::Broadcast, _) => &["bcast"],
        (TrackingMode::OptIn, false) => &["optin"],
        (TrackingMode::OptIn, true) => &["optin", "caching-yes"],
        (TrackingMode::OptOut, false) => &["optout"],
        (TrackingMode::OptOut, true) => &["optout", "caching-no"],
    };
    ["on"]
        .into_iter()
        .chain(of_mode.iter().copied())
        .chain(client.no_loop.then_some("noloop"))
        .collect()
}
