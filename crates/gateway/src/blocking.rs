//! Commands that wait for an element. Each blocks a link of its client's own, so that it holds up nobody else.

use std::time::Duration;

use bytes::Bytes;
use commands::{Route, slot_of};
use resp::{RequestArgs, RespReply};
use tokio::time::{Instant, sleep};

use crate::budget::Holding;
use crate::caller::{Caller, Part, Via};
use crate::frames;

/// Keys of several slots are polled, first at the one interval and at last at the other.
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(2);
const LAST_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub async fn run(caller: &mut Caller, route: &Route, args: RequestArgs<'_>) -> Bytes {
    let is_pop = matches!(route.name, "blpop" | "brpop" | "bzpopmin" | "bzpopmax");
    if is_pop && route.crosses_slots && !caller.nodes.gateway.args.one_slot {
        return poll(caller, args).await;
    }
    caller
        .call(Part::new(route.slot, frames::request_of(args), route.is_repeatable), Via::Own)
        .await
}

/// To block at several nodes at once could take an element from each, where only one can be returned. So the keys
/// are tried in their order, one at a time. In a transaction, a pop does not block.
async fn poll(caller: &mut Caller, args: RequestArgs<'_>) -> Bytes {
    let (keys, timeout) = (args.slice(1..args.len() - 1), &args[args.len() - 1]);
    // The first node refuses a timeout that is no number.
    let seconds = str::from_utf8(timeout).ok().and_then(|text| text.parse().ok());
    let patience =
        seconds.and_then(|it| Duration::try_from_secs_f64(it).ok()).filter(|it| !it.is_zero());
    let (start, mut interval) = (Instant::now(), FIRST_POLL_INTERVAL);
    loop {
        for key in keys.iter() {
            let pop =
                Part::new(Some(slot_of(key)), frames::request(&[&args[0], key, timeout]), false);
            let reply = caller.call(Part::transaction(pop.slot, &[&pop]), Via::Shared).await;
            let reply = frames::items(&reply).and_then(|mut items| items.pop()).unwrap_or(reply);
            if frames::parse(&reply) != RespReply::Null {
                return reply;
            }
            caller.account.set(Holding::Replies, 0);
        }
        let Some(left) =
            patience.map_or(Some(interval), |patience| patience.checked_sub(start.elapsed()))
        else {
            return frames::reply(caller.pool.identity.protocol(), |reply| reply.null_array());
        };
        sleep(interval.min(left)).await;
        interval = LAST_POLL_INTERVAL.min(2 * interval);
    }
}
