//! Commands that wait for an element. Each blocks a link of its client's own, so that it holds up nobody else.

use std::time::Duration;

use bytes::Bytes;
use commands::{Route, slot_of};
use resp::{RequestArgs, RespReply};

use crate::budget::Holding;
use crate::caller::{Caller, Via};
use crate::frames;
use crate::part::{ABANDONED, Part, PartKind};
use crate::split::Dividing;
use crate::tickets::PartTicket;
use crate::wait_limit::WaitLimit;

/// Keys of several slots are polled, first at the one interval and at last at the other.
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(2);
const LAST_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A repeat could find an element in another slot than the one that has the first try's receipt.
const TICKETED_POLL: &str =
    "CROSSSLOT a blocking pop with a ticket must keep to one slot: give its keys one hash tag";

/// Whether this is a blocking command whose element is lost if nobody reads its reply. A stream keeps what is read.
pub fn takes_element(route: &Route) -> bool {
    route.may_block && route.slot.is_some() && !matches!(route.name, "xread" | "xreadgroup")
}

pub async fn run(
    caller: &mut Caller,
    route: &Route,
    args: RequestArgs<'_>,
    ticket: Option<PartTicket>,
) -> Bytes {
    let is_pop = matches!(route.name, "blpop" | "brpop" | "bzpopmin" | "bzpopmax");
    if is_pop && route.crosses_slots && caller.nodes.gateway.settings.divide != Dividing::Nothing {
        return if ticket.is_some() {
            frames::error(TICKETED_POLL)
        } else {
            poll(caller, args).await
        };
    }
    let wait_limit = WaitLimit::of(route.name, args, caller.nodes.clock.now()).map(Box::new);
    let request = match route.name {
        "xread" => match with_last_ids(caller, args).await {
            Ok(request) => request,
            Err(error) => return error,
        },
        _ => frames::request_of(args),
    };
    let part = Part {
        wait_limit,
        ticket: ticket.filter(|_| !route.is_repeatable).map(|it| it.for_part(false)),
        ..Part::of(route, args, request, &caller.nodes.gateway.scripts)
    };
    caller.call(part, Via::Blocking).await
}

/// An `XREAD` in which each `$` is replaced by the id of its stream's last entry. The request may have to be sent
/// again after a move or a failover, and `$` would then skip the entries that came in between. So would `+`, which
/// waits only if its stream is empty.
async fn with_last_ids(caller: &mut Caller, args: RequestArgs<'_>) -> Result<Bytes, Bytes> {
    let mut words = Vec::from_iter(args.iter().map(<[u8]>::to_vec));
    // Each option before `STREAMS` has one operand. A request of any other form is left for a node to refuse.
    let keyword = (1..args.len()).step_by(2).find(|&at| args[at].eq_ignore_ascii_case(b"streams"));
    let count = keyword.map_or(0, |at| (args.len() - at - 1) / 2);
    for at in (args.len() - count..args.len()).filter(|&at| matches!(&args[at], b"$" | b"+")) {
        let key = &args[at - count];
        let request = frames::request(&[b"XREAD", &b"STREAMS"[..], key, b"+"]);
        let reply = caller.call(Part::new(Some(slot_of(key)), request, true), Via::Shared).await;
        if frames::is_error(&reply) {
            return Err(reply);
        }
        match first_id(&frames::parse(&reply)) {
            None => words[at] = b"0".to_vec(),
            Some(last) if args[at] == *b"$" => words[at] = last.to_vec(),
            Some(_) => {}
        }
    }
    Ok(frames::request(&words))
}

/// The id of the first entry in a reply to `XREAD`.
fn first_id<'r>(reply: &RespReply<'r>) -> Option<&'r [u8]> {
    let entries = match reply {
        RespReply::Map(streams) => &streams.first()?.1,
        _ => reply.as_array()?.first()?.as_array()?.get(1)?,
    };
    entries.as_array()?.first()?.as_array()?.first()?.as_bytes()
}

/// A pop that finds nothing saves a receipt all the same, so an idle worker only reads.
async fn is_absent(caller: &mut Caller, key: &[u8]) -> bool {
    let look = Part::new(Some(slot_of(key)), frames::request(&[b"EXISTS", key]), true);
    let reply = caller.call(look, Via::Shared).await;
    caller.account.set(Holding::Replies, 0);
    reply == frames::integer(0)
}

/// To block at several nodes at once could take an element from each, where only one can be returned. So the keys
/// are tried in their order, one at a time. In a batch, a pop does not wait.
async fn poll(caller: &mut Caller, args: RequestArgs<'_>) -> Bytes {
    let (keys, timeout) = (args.slice(1..args.len() - 1), &args[args.len() - 1]);
    let seconds = str::from_utf8(timeout).ok().and_then(|text| text.parse().ok());
    // The first node refuses a timeout that is no number.
    let patience = seconds.and_then(|it| Duration::try_from_secs_f64(it).ok());
    let patience = patience.filter(|it| !it.is_zero());
    let (start, mut interval) = (caller.nodes.clock.now(), FIRST_POLL_INTERVAL);
    loop {
        for key in keys.iter() {
            if interval > FIRST_POLL_INTERVAL {
                let is_absent = is_absent(caller, key).await;
                // As at a node, a client that has hung up takes only what was there when it asked.
                if caller.may_not_wait() {
                    return caller.abandon_wait();
                }
                if is_absent {
                    continue;
                }
            }
            let request = frames::request(&[&args[0], key, timeout]);
            // A shared link can be reset for another client's sake, and the element would then be lost.
            let pop = Part {
                kind: PartKind::Poll,
                needs_own_link: true,
                takes_ticket: true,
                ..Part::new(Some(slot_of(key)), request, false)
            };
            let reply = caller.call(pop, Via::Shared).await;
            if reply.is_empty() || reply == frames::error(ABANDONED) {
                return caller.abandon_wait();
            }
            // To the node each poll is a new request, but the client has been waiting since the first.
            let is_put_off = (interval > FIRST_POLL_INTERVAL) && reply.starts_with(b"-OVERLOADED");
            if frames::parse(&reply) != RespReply::Null && !is_put_off {
                return reply;
            }
            caller.account.set(Holding::Replies, 0);
        }
        let Some(left) = patience.map_or(Some(interval), |patience| {
            patience.checked_sub(caller.nodes.clock.now() - start)
        }) else {
            return frames::reply(caller.pool.identity.protocol(), |reply| reply.null_array());
        };
        caller.nodes.clock.sleep(interval.min(left)).await;
        interval = LAST_POLL_INTERVAL.min(2 * interval);
    }
}
