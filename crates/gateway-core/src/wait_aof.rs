//! `WAITAOF`. A client's writes go over shared links, so its gateway knows their slots, and asks those slots' owners.

use bytes::Bytes;
use cluster::HashSlot;
use commands::StoreWait;
use resp::RequestArgs;

use crate::budget::Holding;
use crate::caller::{Caller, Via};
use crate::frames;
use crate::part::Part;

pub async fn run(caller: &mut Caller, args: RequestArgs<'_>) -> Bytes {
    let request = match StoreWait::parse(args) {
        Ok(request) => request,
        Err(error) => return frames::error(error),
    };
    let began = caller.nodes.clock.now();
    if let Some(denial) = caller.denial_of(None, &Vec::from_iter(args.iter())).await {
        return denial;
    }
    let mut is_stored = false;
    let outcome = loop {
        if !is_stored {
            match look(caller).await {
                Err(error) if request.wants_backup => break Err(error),
                outcome => is_stored = outcome.unwrap_or(false),
            }
        }
        let waited = caller.nodes.clock.now() - began;
        if request.is_over(is_stored, waited) || caller.may_not_wait() {
            break Ok(is_stored);
        }
        caller.nodes.clock.sleep(request.pause(waited)).await;
    };
    caller.unstored.borrow_mut().end_wait();
    outcome.map_or_else(frames::error, |is_stored| {
        frames::reply(caller.pool.identity.protocol(), |it| StoreWait::write_reply(it, is_stored))
    })
}

/// Asks one owner after another, until all the client's writes are known to be stored, or one is not.
async fn look(caller: &mut Caller) -> Result<bool, &'static str> {
    loop {
        let all_slots = || vec![0..=HashSlot::COUNT - 1];
        let question = caller.unstored.borrow_mut().question(caller.nodes.clock.now(), all_slots);
        let Some(question) = question else { return Ok(true) };
        let part = Part::new(Some(question.slot), question.request().into(), true);
        let reply = caller.call(part, Via::Shared).await;
        caller.account.set(Holding::Replies, 0);
        if !caller.unstored.borrow_mut().handle_reply(&frames::parse(&reply))? {
            return Ok(false);
        }
    }
}
