//! Why a read may not take [the short way](crate::lone_read).
//!
//! The node has one word of these bits, in which each feature sets and clears its own. So does each connection, but its
//! word is forgotten whenever a request takes the general way, and is worked out again for the next lone read. So a
//! feature that changes a session in some request cannot leave the word stale (journal/2153).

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
        const LONG_SCRIPT = 1 << 3;
        /// Some client may be running `MONITOR`.
        const MONITORED = 1 << 11;
        /// The node owns a slot that has fronts, and steers its readers to them.
        const HAS_FRONTS = 1 << 12;

        /// The connection has not logged in, or its user lacks some right.
        const RESTRICTED = 1 << 4;
        /// It is between `MULTI` and `EXEC`, or in a gateway's batch.
        const IN_BATCH = 1 << 5;
        /// It has turned its replies off.
        const SILENT = 1 << 6;
        /// It has subscriptions.
        const SUBSCRIBED = 1 << 7;
        /// It tracks the keys that it reads.
        const TRACKING = 1 << 8;
        /// Its first request has been tried before, or is behind one that has waited.
        const DELAYED = 1 << 9;
        /// It has hung up, or some guard has its eye on it.
        const GUARDED = 1 << 10;
        /// Its reads count as no use of their keys.
        const NO_TOUCH = 1 << 15;
    }
}
