//! Tells a client that lanes may have moved while it went from master to master.
//!
//! A *sweep* is a `FLUSHALL`, a `KEYS` or a whole `SCAN`, which clients send to every master. A lane that
//! moves from a master that has yet to be asked to one that has answered, or that the client does not know
//! of, escapes them all. No node can tell whether a request begins such a round or continues it. So it
//! fails one sweep on each connection that a move may have overtaken, and serves the next:
//!
//! - on one that was open when this node lost a lane, however long ago that was;
//! - on any, for a while after a move anywhere in the cluster, since a client may connect as it goes.
//!
//! Some clients connect anew for each try. So a connection that was warned leaves its warning, when it
//! closes, to one new connection of the same host and description (`journal/215`).

use std::hash::BuildHasher;

use cluster::timeouts::{SWEEP_BLACKOUT, SWEEP_WARNING_PERIOD};
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::host::LaneMoves;
use crate::request::ClientSession;
use crate::topology::split_address;

/// Further clients that connect anew are refused until the period is over.
const MAX_LEFT_WARNINGS: usize = 1024;

/// A warning about one kind says nothing to the part of a program that sends another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum SweepKind {
    Flush,
    Keys,
    Scan,
}

/// The count of moves at which a connection was last warned, for each kind of sweep.
#[derive(Clone, Copy, Default)]
pub struct SweepWarnings([u64; 3]);

impl SweepWarnings {
    /// Whether the connection has been warned since there were `move_count` moves.
    pub fn covers(self, kind: SweepKind, move_count: u64) -> bool {
        self.0[kind as usize] >= move_count
    }
}

#[derive(Default)]
pub struct SweepGuard {
    /// The warnings of move number `move_count` that closed connections have left, by [`fingerprint`].
    left_warnings: FxHashSet<u64>,
    move_count: u64,
}

impl SweepGuard {
    /// Whether a client may begin a sweep.
    pub fn admits(
        &mut self,
        kind: SweepKind,
        session: &mut ClientSession,
        moves: LaneMoves,
    ) -> bool {
        if moves.calm >= SWEEP_WARNING_PERIOD {
            return session.sweep_warnings.covers(kind, moves.count_at_last_loss);
        }
        if !session.sweep_warnings.covers(kind, moves.count)
            && !moves.is_connection_older
            && self.move_count == moves.count
            && self.left_warnings.remove(&fingerprint(kind, session))
        {
            self.note_warning(kind, session, moves);
        }
        moves.calm >= SWEEP_BLACKOUT && session.sweep_warnings.covers(kind, moves.count)
    }

    /// Notes that a client is being told to start again.
    pub fn note_warning(&mut self, kind: SweepKind, session: &mut ClientSession, moves: LaneMoves) {
        if std::mem::replace(&mut self.move_count, moves.count) != moves.count {
            self.left_warnings = FxHashSet::default();
        }
        session.sweep_warnings.0[kind as usize] = moves.count;
    }

    /// Keeps the warnings of a connection that has closed, for its client's next.
    pub fn handle_close(&mut self, session: &ClientSession) {
        for kind in [SweepKind::Flush, SweepKind::Keys, SweepKind::Scan] {
            if self.move_count > 0
                && session.sweep_warnings.covers(kind, self.move_count)
                && self.left_warnings.len() < MAX_LEFT_WARNINGS
            {
                self.left_warnings.insert(fingerprint(kind, session));
            }
        }
    }
}

/// All that a client's next connection would have in common with this one.
fn fingerprint(kind: SweepKind, session: &ClientSession) -> u64 {
    let (host, _) = split_address(&session.address);
    FxBuildHasher.hash_one((kind, host, session.user_name(), &session.name, &session.library))
}
