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
use crate::observers::TxnObservers;
use crate::request::{ClientId, ClientSession, ReplyMode};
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

impl ClientSession {
    /// The bits that follow from the session. Every field is named, so that a new one must be judged here.
    #[inline]
    pub(crate) fn find_unusual(&self, client: ClientId, observers: &TxnObservers) -> Unusual {
        let Self {
            user,
            queue,
            gateway_link,
            reply_mode,
            retries,
            scan,
            has_hung_up,
            is_no_touch,
            progress: _,
            preparsed_requests: _,
            protocol: _,
            unusual: _,
            is_relayed: _,
            uses_tickets: _,
            wrong_passwords: _,
            is_broken: _,
            has_left_a_wait: _,
            watches: _,
            had_stray_watches: _,
            last_exec: _,
            sweep_warnings: _,
            has_kept_old_map: _,
            scans_by_epoch: _,
            shown_masters: _,
            request_bytes: _,
            requests: _,
            random_seed: _,
            recent_runs: _,
            latest_command: _,
            latest_us: _,
            opened_us: _,
            address: _,
            name: _,
            library: _,
            library_version: _,
            has_withheld_refusal: _,
        } = self;
        let is_in_batch =
            queue.is_some() || gateway_link.as_ref().is_some_and(|it| it.batch_left > 0);
        let mut unusual = Unusual::empty();
        unusual.set(Unusual::RESTRICTED, !user.as_ref().is_some_and(|user| user.is_unrestricted));
        unusual.set(Unusual::IN_BATCH, is_in_batch);
        unusual.set(Unusual::SILENT, *reply_mode != ReplyMode::On);
        unusual.set(Unusual::SUBSCRIBED, observers.pubsub.subscriptions.is_subscriber(client));
        unusual.set(Unusual::TRACKING, observers.tracker.client(client).is_some());
        unusual.set(Unusual::DELAYED, (*retries > 0) || scan.is_some());
        unusual.set(Unusual::NO_TOUCH, *is_no_touch);
        unusual.set(Unusual::GUARDED, *has_hung_up);
        unusual
    }
}

impl CommandEngine {
    /// Sets some bits of the node's word, for good.
    pub fn set_unusual(&mut self, bits: Unusual) {
        self.shared.unusual.insert(bits);
    }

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
        let PreparedRequest { args, length, command, only_key, ticket } =
            lookahead.first(&session.preparsed_requests, input)?;
        let (command, (slot, key)) = (command?, only_key?);
        let answer = command.lone_read.filter(|_| ticket.is_none())?;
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
        session.requests += 1;
        observers.stats.record_lone_read(command.id, is_miss);
        shared.slot_traffic.record_request(slot, length, reply.mark() - start);
        if shared.hot_keys.is_sample_due() {
            let reader = Some((client, reply.mark() - start));
            shared.hot_keys.sample([key.bytes()].into_iter(), reader, session.latest_us);
        }
        lookahead.advance(&mut session.preparsed_requests);
        Some(length)
    }
}
