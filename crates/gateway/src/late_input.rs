//! Asks the nodes whether input that ends a silence could undo a later write (journal/1640).
//!
//! That write may have gone through another gateway, so only the owner of its key knows of it.

use std::time::Duration;

use commands::{MIN_PATIENCE, lone_packet_may_write, slot_of};
use resp::RequestParser;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout_at};

use crate::caller::Caller;
use crate::frames;
use crate::nodes::Address;

/// A node that takes longer counts as saying yes, which costs only a test of the client's connection.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(20);

/// Whether `input` can be one late packet, of a client that has been silent `since` then, and would undo a write.
pub async fn may_undo_write(
    caller: &Caller,
    parser: &mut RequestParser,
    input: &[u8],
    since: Instant,
) -> bool {
    let mut keys = FxHashMap::<Address, Vec<Vec<u8>>>::default();
    let has_unknown_keys = lone_packet_may_write(parser, input, |key| {
        let Some(owner) = caller.nodes.owner(slot_of(key)) else { return true };
        keys.entry(owner).or_default().push(key.to_vec());
        false
    });
    if has_unknown_keys {
        return true;
    }
    let now = Instant::now();
    let age_ms = (now - since).saturating_sub(MIN_PATIENCE).as_millis().to_string();
    let questions = Vec::from_iter(keys.into_iter().map(|(owner, keys)| {
        let verb = ["STRIPEWELL", "GATEWAY", "WRITTEN", &age_ms].map(Vec::from);
        let request = frames::request(&Vec::from_iter(verb.into_iter().chain(keys)));
        let link = caller.nodes.shared_link(&owner, &caller.pool, now);
        link.send([&request[..]].into_iter(), 1, None)
    }));
    for question in questions {
        let answer = timeout_at(now + ANSWER_TIMEOUT, question.receive()).await;
        if !answer.is_ok_and(|it| it.replies == [frames::integer(0)]) {
            return true;
        }
    }
    false
}
