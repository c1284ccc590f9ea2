//! When a blocked `XREAD` [is relayed](crate::relayed_reads), and what its client is then told.

use std::time::Duration;

use client_guard::Fingerprint;
use cluster::HashSlot;
use keyspace::StreamId;
use resp::{RequestArgs, RespVersion, encode_request};

use crate::blocked::{Attempt, Awaited, WaitRequest};
use crate::failure::{CommandFailure, CommandResult, fail};
use crate::host::Hold;
use crate::relayed_reads::{Relay, RelayedRead};
use crate::request::{ClientSession, RequestContext};

/// The longest that one relayed read waits at the owner, which is never told that its reader has gone.
const ROUND: Duration = Duration::from_secs(1);
/// A read that has had no answer for this long is relayed again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The same after a refusal, as from a node whose map differs.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A reader gets an error once no node has looked at its streams for this long.
const MAX_BLIND_TIME: Duration = Duration::from_secs(3);
/// The errors after which libraries send a request again.
const RETRIED_ERRORS: [&str; 3] = ["MOVED ", "TRYAGAIN ", "CLUSTERDOWN "];

/// Whether an `XREAD` of so many streams would mean other ids if it were sent again.
pub fn has_relative_ids(args: RequestArgs, streams: usize) -> bool {
    args.skip(args.len() - streams).iter().any(|id| id == b"$" || id == b"+")
}

/// What a request has in common with its repeat at another node.
pub fn reader_of(session: &ClientSession, args: RequestArgs) -> u64 {
    session.fingerprint() ^ Fingerprint::of(args.iter()).0
}

/// The wait that a new request goes on with, if a stopping node has sent its place here.
pub fn take_place(context: &mut RequestContext, args: RequestArgs) -> Option<WaitRequest> {
    let blocked = &context.shared.observers.blocked;
    if blocked.awaited_readers.is_empty() || blocked.contains(context.client) {
        return None;
    }
    let reader = reader_of(context.session(), args);
    let place =
        context.shared.observers.blocked.awaited_readers.take(reader, context.host.now())?;
    Some(WaitRequest {
        awaited: Awaited::Entries,
        keys: place.after_ids.len(),
        timeout: place.timeout_ms.map(Duration::from_millis),
        after_ids: place.after_ids.into_iter().map(|(ms, seq)| StreamId { ms, seq }).collect(),
    })
}

/// Whether a reader that has taken its place must wait for its twins. It is then due again shortly.
pub fn await_twins(context: &mut RequestContext, args: RequestArgs) -> bool {
    let blocked = &context.shared.observers.blocked;
    if blocked.awaited_readers.is_empty() || !blocked.contains(context.client) {
        return false;
    }
    let (reader, now) = (reader_of(context.session(), args), context.host.now());
    let blocked = &mut context.shared.observers.blocked;
    let must_wait = blocked.awaited_readers.awaits_twin(reader, now);
    if must_wait {
        blocked.await_relay(context.client, now + RETRY_DELAY, None);
    }
    must_wait
}

/// Handles the `failure` of a blocking command's attempt. Most stand as they are.
#[cold]
pub fn relay_after(
    context: &mut RequestContext,
    args: RequestArgs,
    slot: HashSlot,
    failure: CommandFailure,
) -> CommandResult {
    let Attempt { after_ids, ends_at, is_last, handed_over_at, .. } =
        context.shared.observers.blocked.attempt.take().expect("it has just begun");
    let is_retried = matches!(&failure, CommandFailure::Reply(error) if RETRIED_ERRORS.iter().any(|it| error.starts_with(it)));
    if !is_retried || !has_relative_ids(args, after_ids.len()) {
        return Err(failure);
    }
    let lane = context.lane_of(slot)?;
    if !context.host.can_relay_reads() {
        return Err(failure);
    }

    let (client, now) = (context.client, context.host.now());
    let blocked = &mut context.shared.observers.blocked;
    if let Some(handed_over_at) = handed_over_at {
        // The reader must not get to the next node before its place does.
        let leaves_at = handed_over_at + RETRY_DELAY;
        if now >= leaves_at {
            return Err(failure);
        }
        blocked.await_relay(client, leaves_at, None);
        context.host.hold(Hold::Keys(lane));
        return Err(CommandFailure::Wait);
    }
    let mut relay = blocked.relay_of(client).and_then(Option::take).unwrap_or_else(|| {
        Box::new(Relay { served_at: now, next_read_at: now, number: 0, is_last, reply: None })
    });
    match relay.reply.take().as_deref() {
        None => {}
        Some([b'-', ..]) => relay.next_read_at = now + RETRY_DELAY,
        Some(b"*-1\r\n" | b"_\r\n") if !relay.is_last => {
            relay.served_at = now;
            relay.next_read_at = now;
        }
        Some(reply) => {
            context.reply.raw(reply);
            return Ok(());
        }
    }
    let gives_up_at = relay.served_at + MAX_BLIND_TIME;
    if now >= gives_up_at {
        let ids = Vec::from_iter(after_ids.iter().map(StreamId::to_string)).join(" ");
        return fail(format!(
            "UNCERTAIN this wait cannot go on here, and a new $ could skip entries: read on from {ids}"
        ));
    }
    if now >= relay.next_read_at {
        let outbox = &mut blocked.relay_outbox;
        outbox.last_number += 1;
        relay.number = outbox.last_number;
        relay.is_last = is_last;
        relay.next_read_at = now + ANSWER_TIMEOUT;
        // After a failure, the reader must soon learn that its streams can be read again.
        let round = if relay.served_at == now { ROUND } else { Duration::ZERO };
        let wait = ends_at.map_or(round, |ends_at| round.min(ends_at.max(now) - now));
        outbox.reads.push(RelayedRead {
            id: (client.0, relay.number),
            slot,
            is_resp3: context.reply.protocol == RespVersion::Resp3,
            request: rewrite(args, &after_ids, wait),
        });
    }
    blocked.await_relay(client, relay.next_read_at.min(gives_up_at), Some(relay));
    context.host.hold(Hold::Keys(lane));
    Err(CommandFailure::Wait)
}

/// The `XREAD` in `args`, with other ids and another timeout.
fn rewrite(args: RequestArgs, after_ids: &[StreamId], wait: Duration) -> Vec<u8> {
    let mut words = Vec::from_iter(args.iter().take(args.len() - after_ids.len()).map(Vec::from));
    // The last `BLOCK` counts, and one of 0 is for ever.
    let streams_at = words.len() - after_ids.len() - 1;
    let wait_ms = wait.as_millis().max(1).to_string();
    words.splice(streams_at..streams_at, ["BLOCK".into(), wait_ms.into()]);
    words.extend(after_ids.iter().map(|id| id.to_string().into()));
    let mut request = Vec::new();
    encode_request(&mut request, &words);
    request
}
