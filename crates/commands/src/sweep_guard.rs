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

use cluster::timeouts::{SWEEP_BLACKOUT, SWEEP_WARNING_PERIOD};
use rustc_hash::FxHashSet;

use crate::host::LaneMoves;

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
    /// The warnings of move number `move_count` that closed connections have left, with their fingerprints.
    left_warnings: FxHashSet<(u64, SweepKind)>,
    move_count: u64,
}

impl SweepGuard {
    /// Whether a client may begin a sweep.
    pub fn admits(
        &mut self,
        kind: SweepKind,
        fingerprint: u64,
        warnings: &mut SweepWarnings,
        moves: LaneMoves,
    ) -> bool {
        if moves.calm >= SWEEP_WARNING_PERIOD {
            return warnings.covers(kind, moves.count_at_last_loss);
        }
        if !warnings.covers(kind, moves.count)
            && !moves.is_connection_older
            && self.move_count == moves.count
            && self.left_warnings.remove(&(fingerprint, kind))
        {
            self.note_warning(kind, warnings, moves);
        }
        moves.calm >= SWEEP_BLACKOUT && warnings.covers(kind, moves.count)
    }

    /// Notes that a client is being told to start again.
    pub fn note_warning(
        &mut self,
        kind: SweepKind,
        warnings: &mut SweepWarnings,
        moves: LaneMoves,
    ) {
        if std::mem::replace(&mut self.move_count, moves.count) != moves.count {
            self.left_warnings = FxHashSet::default();
        }
        warnings.0[kind as usize] = moves.count;
    }

    /// Keeps the warnings of a connection that has closed, for its client's next.
    pub fn handle_close(&mut self, fingerprint: u64, warnings: SweepWarnings) {
        for kind in [SweepKind::Flush, SweepKind::Keys, SweepKind::Scan] {
            if self.move_count > 0
                && warnings.covers(kind, self.move_count)
                && self.left_warnings.len() < MAX_LEFT_WARNINGS
            {
                self.left_warnings.insert((fingerprint, kind));
            }
        }
    }
}
