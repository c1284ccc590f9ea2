//! When a long script is taken to have no end.

use std::collections::VecDeque;
use std::time::Duration;

use client_guard::Fingerprint;
use cluster::MonoTime;

use crate::settings::RequestLimits;

/// Some commands take far longer here than in Valkey, and so does everything on a slow core. So a script that has
/// not yet done more than Valkey would may take this many times as long as any other.
const GRACE_RATIO: u64 = 10;
/// A runaway is remembered for this many times as long as it has run.
const MEMORY_RATIO: u32 = 2;
const MAX_RUNAWAYS: usize = 64;

/// Whether to stop a script that has used `used_us` of CPU time, on work that takes Valkey at least `reference_us`.
pub fn is_endless(limits: RequestLimits, used_us: u64, reference_us: u64) -> bool {
    let patience_us = limits.long_script_us;
    (used_us > patience_us && reference_us > patience_us * 3 / 4)
        || (used_us > GRACE_RATIO * patience_us)
}

/// The requests that have lately been stopped, and until when each gets only one turn. Otherwise a client that
/// repeats such a request would keep its slot locked for good.
#[derive(Default)]
pub struct Runaways(VecDeque<(Fingerprint, MonoTime)>);

impl Runaways {
    pub fn record(&mut self, request: Fingerprint, took: Duration, now: MonoTime) {
        self.0.truncate(MAX_RUNAWAYS - 1);
        self.0.push_front((request, now + MEMORY_RATIO * took));
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn expire(&mut self, now: MonoTime) {
        self.0.retain(|&(_, until)| now < until);
    }

    pub fn contains(&self, request: Fingerprint, now: MonoTime) -> bool {
        self.0.iter().any(|&(it, until)| it == request && now < until)
    }
}
