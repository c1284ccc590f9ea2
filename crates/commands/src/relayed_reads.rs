//! Keeps a blocked `XREAD $` at its node when its lane leaves (journal/1373).
//!
//! A library follows a redirection by sending the same words again, and `$` would then mean a later entry. So the
//! reader goes on waiting where it is, and its node *relays* the read to the lane's owner, with the ids that `$` has
//! stood for. A read may run any number of times, so it is simply asked again if no answer comes.

use std::sync::Arc;
use std::time::Duration;

use cluster::{HashSlot, MonoTime};
use keyspace::StreamId;
use resp::{RequestArgs, RespVersion, encode_request};

use crate::acl::AclUser;
use crate::blocked::Attempt;
use crate::engine::CommandEngine;
use crate::failure::{CommandFailure, CommandResult, fail};
use crate::request::{ClientId, RequestContext};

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

/// A request to run at the owner of a slot, for a client of this node.
pub struct RelayedRead {
    /// The client and the number to give to [`CommandEngine::handle_relayed_reply`].
    pub id: (u64, u64),
    /// The slot of its streams.
    pub slot: HashSlot,
    /// Whether the client speaks RESP3.
    pub is_resp3: bool,
    /// The request, in RESP.
    pub request: Vec<u8>,
}

/// The reads that the node has yet to send.
#[derive(Default)]
pub struct RelayOutbox {
    reads: Vec<RelayedRead>,
    last_number: u64,
}

/// The state of a reader whose own node does not serve its lane.
pub struct Relay {
    /// When it last was known that the streams could be read.
    served_at: MonoTime,
    next_read_at: MonoTime,
    /// The number of the latest read, and whether the client's time was up when that was sent.
    number: u64,
    is_last: bool,
    reply: Option<Vec<u8>>,
}

/// Handles the `failure` of a blocking command's attempt. Most stand as they are.
#[cold]
pub fn relay_after(
    context: &mut RequestContext,
    args: RequestArgs,
    slot: HashSlot,
    failure: CommandFailure,
) -> CommandResult {
    let Attempt { after_ids, ends_at, is_last, .. } =
        context.shared.observers.blocked.attempt.take().expect("it has just begun");
    let is_retried = matches!(&failure, CommandFailure::Reply(error) if RETRIED_ERRORS.iter().any(|it| error.starts_with(it)));
    if !is_retried || args.skip(args.len() - after_ids.len()).iter().all(|id| id != b"$") {
        return Err(failure);
    }
    let lane = context.lane_of(slot)?;
    if !context.host.can_relay_reads(lane) {
        return Err(failure);
    }

    let (client, now) = (context.client, context.host.now());
    let blocked = &mut context.shared.observers.blocked;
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
        let wait = ends_at.map_or(ROUND, |ends_at| ROUND.min(ends_at.max(now) - now));
        outbox.reads.push(RelayedRead {
            id: (client.0, relay.number),
            slot,
            is_resp3: context.reply.protocol == RespVersion::Resp3,
            request: rewrite(args, &after_ids, wait),
        });
    }
    blocked.await_relay(client, relay.next_read_at.min(gives_up_at), relay);
    context.host.block(lane);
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

impl CommandEngine {
    /// Takes the reads to send to other nodes.
    #[inline]
    pub fn take_relayed_reads(&mut self) -> Vec<RelayedRead> {
        std::mem::take(&mut self.shared.observers.blocked.relay_outbox.reads)
    }

    /// Another node has answered the read with this id.
    pub fn handle_relayed_reply(&mut self, (client, number): (u64, u64), reply: Vec<u8>) {
        let blocked = &mut self.shared.observers.blocked;
        if let Some(Some(relay)) = blocked.relay_of(ClientId(client))
            && relay.number == number
        {
            relay.reply = Some(reply);
            blocked.interrupt(ClientId(client), None);
        }
    }

    /// Readies a new session for a read that another node has relayed. That node has checked its client's rights.
    pub fn admit_relayed_read(&mut self, client: ClientId, is_resp3: bool) {
        let session = self.shared.sessions.get_mut(&client).expect("it has just been opened");
        session.protocol = if is_resp3 { RespVersion::Resp3 } else { RespVersion::Resp2 };
        let user = AclUser { name: "(node)".into(), is_unrestricted: true, ..AclUser::default() };
        session.user = Some(Arc::new(user));
    }
}
