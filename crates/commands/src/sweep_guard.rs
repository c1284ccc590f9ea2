//! Tells a client that lanes may have moved while it went from master to master.
//!
//! A *sweep* is a `FLUSHALL`, a `KEYS` or a whole `SCAN`, which clients send to every master. A lane that
//! moves from a master that has yet to be asked to one that has answered, or that the client does not know
//! of, escapes them all. No node can tell whether a request begins such a round or continues it. So after a
//! move anywhere in the cluster, every node fails each client's next sweep, and serves the one after.
//!
//! A client may connect anew or use a pool, so its host must have been warned. Clients may share a host, so
//! a connection from before the move must have been warned too.

use cluster::timeouts::{SWEEP_BLACKOUT, SWEEP_WARNING_PERIOD};
use rustc_hash::FxHashSet;

use crate::host::LaneMoves;

/// Further hosts are refused until the period is over.
const MAX_WARNED_HOSTS: usize = 1024;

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
    /// Whether the connection has been warned of the last of `moves`, for any kind.
    pub fn has_any_of(self, moves: LaneMoves) -> bool {
        self.0.contains(&moves.count)
    }
}

#[derive(Default)]
pub struct SweepGuard {
    /// The hosts that have been warned since there were `move_count` moves.
    warned_hosts: FxHashSet<(String, SweepKind)>,
    move_count: u64,
}

impl SweepGuard {
    /// Whether a client on `host` may begin a sweep.
    pub fn admits(
        &self,
        kind: SweepKind,
        host: &str,
        warnings: SweepWarnings,
        moves: LaneMoves,
    ) -> bool {
        moves.calm >= SWEEP_WARNING_PERIOD
            || moves.calm >= SWEEP_BLACKOUT
                && self.move_count == moves.count
                && self.warned_hosts.contains(&(host.to_owned(), kind))
                && (!moves.is_connection_older || warnings.0[kind as usize] == moves.count)
    }

    /// Notes that a client is being told to start again.
    pub fn note_warning(
        &mut self,
        kind: SweepKind,
        host: &str,
        warnings: &mut SweepWarnings,
        moves: LaneMoves,
    ) {
        if std::mem::replace(&mut self.move_count, moves.count) != moves.count {
            self.warned_hosts = FxHashSet::default();
        }
        if self.warned_hosts.len() < MAX_WARNED_HOSTS {
            self.warned_hosts.insert((host.to_owned(), kind));
        }
        warnings.0[kind as usize] = moves.count;
    }
}
