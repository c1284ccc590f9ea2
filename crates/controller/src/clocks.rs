//! The median of the hosts' clocks, by which nodes date their backups. One host's wrong clock cannot move
//! it, and nor can this controller's own. The median of the dates that the nodes give is reported too, for a
//! node that has no good time of its own to go on from.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{ClockReading, ClusterMap, MemberState, MonoTime, NodeId, Stripe, TimeReport};

/// Nodes report about once a second.
const OFFSET_LIFETIME: Duration = Duration::from_secs(3);
/// Every node asks, so the median is worked out at most this often, and more seldom in a large cluster.
const MEDIAN_LIFETIME: Duration = Duration::from_millis(50);
const MEDIAN_LIFETIME_PER_NODE: Duration = Duration::from_micros(200);

/// How far a clock is ahead of this controller's, at least and at most.
type ClockOffset = (i64, i64);

#[derive(Clone, Default)]
pub(crate) struct HostClocks {
    last_reading: ClockReading,
    /// When this controller's own clock was last set. What was measured against it before is void.
    stepped_at: MonoTime,
    /// Each node's clock, and the correction that dates its backup.
    offsets: BTreeMap<NodeId, (MonoTime, ClockOffset, Option<i64>)>,
    /// The median of the clocks, and that of the dates.
    medians: Option<(MonoTime, [Option<ClockOffset>; 2])>,
}

impl HostClocks {
    pub fn advance(&mut self, now: ClockReading) {
        if now.step_since(std::mem::replace(&mut self.last_reading, now)).is_some() {
            (self.stepped_at, self.medians) = (now.instant, None);
        }
    }

    pub fn record(
        &mut self,
        node: NodeId,
        sent_at: MonoTime,
        offset: ClockOffset,
        correction_us: Option<i64>,
    ) {
        self.offsets.insert(node, (sent_at.min(self.last_reading.instant), offset, correction_us));
    }

    pub fn report(&mut self, requested_at: MonoTime, map: Option<&ClusterMap>) -> TimeReport {
        let ClockReading { instant: now, unix_us } = self.last_reading;
        let lifetime = MEDIAN_LIFETIME.max(MEDIAN_LIFETIME_PER_NODE * self.offsets.len() as u32);
        if self.medians.is_none_or(|(at, _)| now - at > lifetime) {
            self.offsets.retain(|_, (at, ..)| *at > self.stepped_at && now - *at < OFFSET_LIFETIME);
            self.medians = Some((now, map.map_or([None; 2], |map| self.medians_in(map))));
        }
        let [median_ahead_us, dating_ahead_us] = self.medians.map_or([None; 2], |(_, it)| it);
        TimeReport { requested_at, sent_at: now, unix_us, median_ahead_us, dating_ahead_us }
    }

    /// The latest that the median clock may show now, or this controller's own if too few hosts have reported.
    pub fn median_unix_us(&mut self, map: &ClusterMap) -> u64 {
        let report = self.report(self.last_reading.instant, Some(map));
        report.unix_us.saturating_add_signed(report.median_ahead_us.map_or(0, |(_, most)| most))
    }

    /// The nodes of a host share a clock, so each host counts once. This controller's clock breaks a tie
    /// between clocks, and their median one between dates.
    fn medians_in(&self, map: &ClusterMap) -> [Option<ClockOffset>; 2] {
        let mut hosts = BTreeMap::<_, [Option<ClockOffset>; 2]>::new();
        for (node, member) in map.members.iter().filter(|(_, it)| it.state == MemberState::Up) {
            let [clock, date] = hosts.entry(&member.profile.host).or_default();
            if let Some(&(_, (least, most), correction_us)) = self.offsets.get(node) {
                let corrected = |by| (least.saturating_add(by), most.saturating_add(by));
                (*clock, *date) =
                    (clock.or(Some((least, most))), date.or(correction_us.map(corrected)));
            }
        }
        let [clocks, dates] =
            [0, 1].map(|kind| Vec::from_iter(hosts.values().filter_map(|it| it[kind])));
        if 2 * clocks.len() <= hosts.len() {
            return [None; 2];
        }
        let (is_of_most, clock) = (are_most_holders(clocks.len(), map), median(clocks, (0, 0)));
        [is_of_most.then_some(clock), (!dates.is_empty()).then(|| median(dates, clock))]
    }
}

/// Whether so many hosts are over half as many as the map gives lanes, up or not. After a power cut the first
/// to return is all that is up, and its clock must not set the time.
fn are_most_holders(count: usize, map: &ClusterMap) -> bool {
    let are_most_of = |nodes: &mut dyn Iterator<Item = NodeId>| {
        let members = nodes.filter_map(|node| map.members.get(&node));
        2 * count > BTreeSet::from_iter(members.map(|it| &it.profile.host)).len()
    };
    // The first is quicker, and nearly always enough.
    are_most_of(&mut map.members.keys().copied())
        || are_most_of(&mut map.stripes.iter().flat_map(Stripe::nodes))
}

fn median(mut offsets: Vec<ClockOffset>, tie_breaker: ClockOffset) -> ClockOffset {
    offsets.extend(offsets.len().is_multiple_of(2).then_some(tie_breaker));
    let middle = |mut ends: Vec<i64>| *ends.select_nth_unstable(offsets.len() / 2).1;
    let (least, most) = offsets.iter().copied().unzip();
    (middle(least), middle(most))
}
