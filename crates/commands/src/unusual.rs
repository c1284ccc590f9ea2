//! Why a read may not take [the short way](crate::lone_read).
//!
//! The node has one word of these bits, in which each feature sets and clears its own. So does each connection, but its
//! word is forgotten whenever a request takes the general way, and is worked out again for the next lone read. So a
//! feature that changes a session in some request cannot leave the word stale (journal/2153).

use crate::engine::CommandEngine;
use crate::observers::TxnObservers;
use crate::request::{ClientId, ClientSession, ReplyMode};

bitflags::bitflags! {
    /// A read takes the short way only if the node's word and its connection's are both empty.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Unusual: u16 {
        /// The node has been told to stop.
        const STOPPING = 1 << 0;
        /// `CLIENT PAUSE` may be in force.
        const PAUSED = 1 << 1;
        /// The node announces events of keys, among them misses.
        const KEY_EVENTS = 1 << 2;
        /// A long script may have locked a slot, or have left memory to free.
        const LONG_SCRIPT = 1 << 9;

        /// The connection has not logged in, or its user lacks some right.
        const RESTRICTED = 1 << 3;
        /// It is between `MULTI` and `EXEC`, or in a gateway's batch.
        const IN_BATCH = 1 << 4;
        /// It has turned its replies off.
        const SILENT = 1 << 5;
        /// It has subscriptions.
        const SUBSCRIBED = 1 << 6;
        /// It tracks the keys that it reads.
        const TRACKING = 1 << 7;
        /// Its first request has been tried before, or is behind one that has waited.
        const DELAYED = 1 << 8;
        /// It has hung up, or some guard has its eye on it.
        const GUARDED = 1 << 9;
    }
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
            shown_masters: _,
            request_bytes: _,
            random_seed: _,
            recent_runs: _,
            latest_command: _,
            latest_us: _,
            opened_us: _,
            address: _,
            name: _,
            library: _,
            library_version: _,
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
        unusual.set(Unusual::GUARDED, *has_hung_up);
        unusual
    }
}

impl CommandEngine {
    /// Sets some bits of the node's word, for good.
    pub fn set_unusual(&mut self, bits: Unusual) {
        self.shared.unusual.insert(bits);
    }
}
