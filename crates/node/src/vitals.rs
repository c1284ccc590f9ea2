//! Gathering a node's figures.

use cluster::Vitals;

use crate::callers::{Premises, Tally};

pub fn gather(premises: &mut Premises<'_>, tally: &Tally) -> Vitals {
    let Premises {
        settings, controllers: control, lanes, peers, txn_options: terms, started, ..
    } = premises;
    let mut vitals = lanes.stats(*terms, peers);
    vitals.memory.buffers += (peers.buffer_bytes() + tally.buffer_bytes) as u64;
    vitals.memory.resident = (settings.resident_bytes)();
    Vitals {
        uptime_s: (terms.now - *started).as_secs(),
        clients: tally.clients as u64,
        reads: tally.reads,
        writes: tally.writes,
        refusals: tally.refusals,
        controllers_heard: control.heard_count() as u64,
        ..vitals
    }
}
