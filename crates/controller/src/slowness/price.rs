//! Keeps the cure of a slow host cheaper than its illness (`journal/3100`).
//!
//! Nobody knows how long a host will stay late, and most are well again within seconds. So **a remedy is taken only
//! once the illness has lasted as long as the remedy would**, as one rents skis until that has cost the price of a pair.
//! Each [`ProbationStage`] lasts as long as it would take to copy the host's lanes. A small host passes through them all
//! at once.

use std::time::Duration;

use cluster::timeouts::HOST_HICCUP_MEMORY;
use cluster::{ClusterMap, NodeStats, ProbationStage};

/// What a busy pod can copy without its clients noticing.
const CHEAP_BYTES_PER_S: u64 = 64 << 20;

/// For how long an illness must have been known, before the lanes of these nodes are worth copying. It has lasted a
/// second by the time that it is named. Lanes that heirs have taken and not yet rebuilt count too.
///
/// No price is over [`HOST_HICCUP_MEMORY`], since the changes that wait at the heirs keep growing, and their pod has no roll
/// calls. That is also the price if some node has yet to tell its size.
pub(crate) fn of_lanes<'a>(
    nodes: impl IntoIterator<Item = Option<&'a NodeStats>>,
    map: &ClusterMap,
) -> Duration {
    let bytes_of = |stats: &NodeStats| {
        let held: u64 = stats.lane_bytes.iter().map(|&(_, bytes)| u64::from(bytes)).sum();
        held + stats.memory.dormant
    };
    let bytes: Option<u64> = nodes.into_iter().map(|stats| stats.map(bytes_of)).sum();
    let bytes_per_s = probes::bound(CHEAP_BYTES_PER_S).min(map.settings.repair_bytes_per_s).max(1);
    bytes.map_or(HOST_HICCUP_MEMORY, |bytes| {
        let copying = Duration::from_millis(bytes.saturating_mul(1000) / bytes_per_s);
        copying.saturating_sub(Duration::from_secs(1)).min(HOST_HICCUP_MEMORY)
    })
}

/// The stage that a host of this `price` has earned after `age` on probation.
///
/// One that `is_late` would still be named. Any other is about to be released, unless it has relapsed and must stay for long.
pub(super) fn earned_stage(age: Duration, price: Duration, is_late: bool) -> ProbationStage {
    if age < (if is_late { price } else { HOST_HICCUP_MEMORY }) {
        ProbationStage::Waiting
    } else if (age < 2 * price) || !is_late {
        ProbationStage::Moving
    } else {
        ProbationStage::Final
    }
}
