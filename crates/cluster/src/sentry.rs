//! In a large cluster, one node of each host sends the heartbeats that show the host to be running (`journal/3052`).
//!
//! That node is the host's **sentry**. Each other node **rests** while it has nothing to report: it sends a
//! heartbeat only once in a [`REST_INTERVAL`], and names its sentry there. A controller counts the sentry's heartbeats
//! as those of the resting nodes too, so it misses a silent host as soon as ever. The sentry pings those nodes, and
//! reports one that hangs alone.
//!
//! A node ends its rest by itself when it has any news. A controller that has any doubt of it sends
//! [`ToNode::Wake`](crate::ToNode::Wake). Either way, the node is then judged by its own heartbeats.

use crate::timeouts::{HEARTBEAT_INTERVAL, REST_INTERVAL, WAKE_PERIOD};
use crate::{
    ClusterId, ClusterMap, Heartbeat, LatePeer, LatencyReport, MapVersion, Member, MemberState,
    MonoTime, NodeId,
};

/// A controller hears this many nodes with a small part of a core. So no node of such a cluster rests.
const MOST_MEMBERS_WITHOUT_REST: usize = 1000;
/// Some node of a busy pod has always missed a deadline or two, and no verdict rests on that.
const MOST_STRAY_MISSES: u16 = 2;
const TICKS_PER_REST: u64 = (REST_INTERVAL.as_micros() / HEARTBEAT_INTERVAL.as_micros()) as u64;

impl ClusterMap {
    /// The node that speaks for `node` while that rests. There is none if `node` may not rest.
    pub fn sentry_of(&self, node: NodeId) -> Option<NodeId> {
        self.sentry_among(node, self.members.iter())
    }

    /// The same, given some members in order that include all those of the node's host.
    pub fn sentry_among<'a>(
        &self,
        node: NodeId,
        mut members: impl Iterator<Item = (&'a NodeId, &'a Member)>,
    ) -> Option<NodeId> {
        let is_large =
            self.members.len() > MOST_MEMBERS_WITHOUT_REST || probes::rests_at_any_size();
        if !is_large {
            return None;
        }
        let is_well = |it: &Member| it.state == MemberState::Up && it.slowness.is_none();
        let own = self.members.get(&node).filter(|it| is_well(it))?;
        let is_beside = |it: &Member| it.pod == own.pod && it.profile.host == own.profile.host;
        let (&first, _) = members.find(|(_, it)| is_beside(it) && is_well(it))?;
        (first != node).then_some(first)
    }
}

impl Heartbeat {
    /// Whether it says only that its node runs, with which map and under what load.
    fn is_routine(&self) -> bool {
        // Every field is named, so that a new one cannot be left to wait for the end of a rest by mistake.
        let Self {
            number: _,
            sequence: _,
            sentry: _,
            map: _,
            followed,
            whole,
            kept,
            unheard_heirs,
            lacks_room_to_return,
            has_open_vote,
            is_in_standstill,
            unwatched_lanes,
            stop_stage,
            dropped,
            copies,
            suspects,
            latency,
        } = self;
        let has_lanes = [whole, kept, unheard_heirs].iter().any(|lanes| !lanes.is_empty())
            || unwatched_lanes.as_ref().is_some_and(|lanes| !lanes.is_empty())
            || !dropped.is_empty()
            || !copies.is_empty();
        let is_unsettled = followed.is_some()
            || *lacks_room_to_return
            || *has_open_vote
            || *is_in_standstill
            || stop_stage.is_some();
        !has_lanes && !is_unsettled && suspects.is_empty() && is_prompt(latency)
    }
}

/// The other figures cover the last few seconds, and may be a rest old.
fn is_prompt(latency: &LatencyReport) -> bool {
    let is_stray = |it: &LatePeer| it.misses <= MOST_STRAY_MISSES;
    latency.longest_wait.is_none() && latency.late_peers.iter().all(is_stray)
}

/// What a routine heartbeat tells a controller that must not be out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct RestingState {
    sentry: NodeId,
    map: Option<(ClusterId, MapVersion)>,
    has_watchers: bool,
}

/// Decides which of one node's heartbeats are left out.
#[derive(Debug, Default)]
pub struct Rest {
    /// What the last heartbeat said, if it named a sentry.
    reported: Option<RestingState>,
    awake_until: MonoTime,
}

impl Rest {
    /// A controller has sent [`ToNode::Wake`](crate::ToNode::Wake), and is owed a heartbeat at once.
    pub fn wake(&mut self, now: MonoTime) {
        self.awake_until = now + WAKE_PERIOD;
    }

    /// Returns whether the `heartbeat` is to be sent, and names the node's `sentry` in it if the node may rest
    /// after it. `tick` is the number of the node's tick, if nothing else calls for a heartbeat.
    pub fn admit(
        &mut self,
        heartbeat: &mut Heartbeat,
        sentry: Option<NodeId>,
        tick: Option<u64>,
        now: MonoTime,
    ) -> bool {
        heartbeat.sentry = sentry.filter(|_| now >= self.awake_until && heartbeat.is_routine());
        let (map, has_watchers) = (heartbeat.map, heartbeat.unwatched_lanes.is_some());
        let state = heartbeat.sentry.map(|sentry| RestingState { sentry, map, has_watchers });
        let is_known = std::mem::replace(&mut self.reported, state) == state && state.is_some();
        !is_known || tick.is_none_or(|tick| tick.is_multiple_of(TICKS_PER_REST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PeerFailure;

    /// For each of 30 ticks, `r` if a heartbeat names the sentry, `a` if it names none, and `.` if there is none.
    fn heartbeats(mut at_tick: impl FnMut(u64, &mut Heartbeat, &mut Rest, MonoTime)) -> String {
        let mut rest = Rest::default();
        String::from_iter((1..=30).map(|tick| {
            let now = MonoTime(0) + HEARTBEAT_INTERVAL * tick as u32;
            let mut heartbeat = Heartbeat::default();
            heartbeat.latency.cpu_percent = tick as u8;
            at_tick(tick, &mut heartbeat, &mut rest, now);
            match (rest.admit(&mut heartbeat, Some(NodeId(1)), Some(tick), now), heartbeat.sentry) {
                (false, _) => '.',
                (true, Some(_)) => 'r',
                (true, None) => 'a',
            }
        }))
    }

    #[test]
    fn news_is_sent_at_the_next_tick_and_so_is_its_end() {
        let sent = heartbeats(|tick, heartbeat, _, _| {
            heartbeat
                .suspects
                .extend((7..9).contains(&tick).then_some((NodeId(2), PeerFailure::Gone)));
            heartbeat.map = Some((ClusterId(1), MapVersion(u64::from(tick >= 17))));
            heartbeat.unwatched_lanes = (tick >= 23).then(Vec::new);
        });
        assert_eq!(sent, "r...r.aarr....r.r..r..r.r....r");
    }

    #[test]
    fn a_woken_node_sends_every_heartbeat_for_a_while() {
        let sent = heartbeats(|tick, _, rest, now| {
            if tick == 3 {
                rest.wake(now);
            }
        });
        assert_eq!(sent, "r.aaaaaaaaaaaaaaaaaaaar.r....r");
    }
}
