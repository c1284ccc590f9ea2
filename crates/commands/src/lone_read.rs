//! The short way for a read of one key: past the meter, the observers and the transaction (`journal/950`).
//!
//! It answers only when nothing about the client, the node or the key is [unusual](crate::unusual). Otherwise it does
//! nothing at all, and [`CommandEngine::step`] decides.

use cluster::HashSlot;
use keyspace::{LookupKey, WholeValue};
use resp::{ParseProgress, ReplyWriter};

use crate::cost::MAX_QUICK_REQUEST_BYTES;
use crate::engine::CommandEngine;
use crate::lookahead::PreparedRequest;
use crate::request::ClientId;
use crate::unusual::Unusual;

/// What a lone read needs of the node.
pub trait LoneReadHost {
    /// Shows `answer` what `key` holds, if that can be done here and now with no transaction. If this or `answer`
    /// returns `None`, it is as if nothing had been read.
    fn read(
        &mut self,
        slot: HashSlot,
        key: LookupKey<'_>,
        answer: impl FnOnce(Option<WholeValue<'_>>) -> Option<()>,
    ) -> Option<()>;

    /// The connection's bits that only the node knows. They must stay clear until the connection hangs up, or has a request
    /// take the general way.
    fn find_unusual(&self) -> Unusual;

    /// The time of day.
    fn unix_us(&self) -> u64;
}

impl CommandEngine {
    /// Answers the first request in `input` as [`Self::step`] would, if it is a lone read that has been looked
    /// ahead at. Returns its length.
    #[inline(always)]
    pub fn step_lone_read(
        &mut self,
        client: ClientId,
        input: &[u8],
        host: &mut impl LoneReadHost,
        out: &mut Vec<u8>,
    ) -> Option<usize> {
        let Self { lookahead, meter, shared, .. } = self;
        let session = shared.sessions.get_mut(&client)?;
        let PreparedRequest { args, length, command, only_key, .. } =
            lookahead.first(&session.preparsed_requests, input)?;
        let (command, (slot, key)) = (command?, only_key?);
        let answer = command.lone_read?;
        let observers = &mut shared.observers;
        if session.unusual.is_none() {
            session.unusual = Some(session.find_unusual(client, observers) | host.find_unusual());
        }
        if !(shared.unusual | session.unusual?).is_empty() {
            return None;
        }
        debug_assert_eq!(
            session.find_unusual(client, observers) | host.find_unusual(),
            Unusual::empty()
        );
        // These are of the request itself. The general way times it, asks whether it fits the turn, or tracks it.
        if observers.tracker.is_broadcast(key.bytes())
            || observers.stats.of(command.id).is_sample_due()
            || (length > MAX_QUICK_REQUEST_BYTES)
        {
            return None;
        }

        meter.start(0);
        let mut reply = ReplyWriter::new(out, session.protocol).limited_to(meter.max_bytes());
        let start = reply.mark();
        let mut is_miss = false;
        let outcome = host.read(slot, key, |value| {
            is_miss = value.is_none();
            answer(value, args, &mut reply, meter).filter(|()| !reply.has_overflowed())
        });
        if outcome.is_none() {
            reply.rewind(start);
            return None;
        }
        reply.release_spare_capacity();

        session.progress = ParseProgress::default();
        session.latest_us = host.unix_us();
        session.latest_command = command.name;
        session.random_seed = session.random_seed.wrapping_add(1);
        observers.stats.record_lone_read(command.id, is_miss);
        shared.slot_traffic.record_request(slot, length, reply.mark() - start);
        if shared.hot_keys.is_sample_due() {
            shared.hot_keys.sample([key.bytes()].into_iter());
        }
        lookahead.advance(&mut session.preparsed_requests);
        Some(length)
    }
}
