//! The median of the hosts' clocks, by which nodes date their backups. One host's wrong clock cannot move
//! it, and nor can this controller's own.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{ClockReading, ClusterMap, MemberState, MonoTime, NodeId, TimeReport};

/// Nodes report about once a second.
const OFFSET_LIFETIME: Duration = Duration::from_secs(3);
/// Every node asks, so the median is worked out at most this often.
const MEDIAN_LIFETIME: Duration = Duration::from_millis(50);

/// How far a clock is ahead of this controller's, at least and at most.
type ClockOffset = (i64, i64);

#[derive(Default)]
pub(crate) struct HostClocks {
    last_reading: ClockReading,
    /// When this controller's own clock was last set. What was measured against it before is void.
    stepped_at: MonoTime,
    offsets: BTreeMap<NodeId, (MonoTime, ClockOffset)>,
    median: Option<(MonoTime, Option<ClockOffset>)>,
}

impl HostClocks {
    pub fn advance(&mut self, now: ClockReading) {
        if now.step_since(std::mem::replace(&mut self.last_reading, now)) != 0 {
            (self.stepped_at, self.median) = (now.instant, None);
        }
    }

    pub fn record(&mut self, node: NodeId, sent_at: MonoTime, offset: ClockOffset) {
        self.offsets.insert(node, (sent_at.min(self.last_reading.instant), offset));
    }

    pub fn report(&mut self, requested_at: MonoTime, map: Option<&ClusterMap>) -> TimeReport {
        let ClockReading { instant: now, unix_us } = self.last_reading;
        if self.median.is_none_or(|(at, _)| now - at > MEDIAN_LIFETIME) {
            self.offsets.retain(|_, (at, _)| *at > self.stepped_at && now - *at < OFFSET_LIFETIME);
            self.median = Some((now, map.and_then(|map| self.median_in(map))));
        }
        let median_ahead_us = self.median.and_then(|(_, median)| median);
        TimeReport { requested_at, sent_at: now, unix_us, median_ahead_us }
    }

    /// The nodes of a host share a clock, so each host counts once. This controller's clock breaks a tie.
    fn median_in(&self, map: &ClusterMap) -> Option<ClockOffset> {
        let mut hosts = BTreeMap::<_, Option<ClockOffset>>::new();
        for (node, member) in map.members.iter().filter(|(_, it)| it.state == MemberState::Up) {
            let offset = hosts.entry(&member.profile.host).or_default();
            *offset = offset.or(self.offsets.get(node).map(|&(_, offset)| offset));
        }
        let mut offsets: Vec<_> = hosts.values().flatten().copied().collect();
        if 2 * offsets.len() <= hosts.len() {
            return None;
        }
        offsets.extend(offsets.len().is_multiple_of(2).then_some((0, 0)));
        let median = |mut ends: Vec<i64>| *ends.select_nth_unstable(offsets.len() / 2).1;
        let (least, most) = offsets.iter().copied().unzip();
        Some((median(least), median(most)))
    }
}
