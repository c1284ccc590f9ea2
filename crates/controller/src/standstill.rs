//! Tells operators and clients of a disaster that has left too few voters to write it into the map.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::timeouts::CONTROLLER_KEEPALIVE_INTERVAL;
use cluster::{ClusterMap, MemberState, MonoTime, NodeId, Standstill, ToNode};

use crate::{Controller, ControllerOutput, MapQuorum, SessionId, plan};

/// What a controller with no quorum has found.
#[derive(Clone)]
pub(crate) struct StandstillReport {
    standstill: Arc<Standstill>,
    /// See [`Standstill::view_of`].
    view: ClusterMap,
    announced_at: MonoTime,
}

impl Controller {
    /// The map, with the absences and halts that no quorum is left to record.
    pub(crate) fn observed_map(&self) -> Option<&ClusterMap> {
        let map = self.map()?;
        let view = self.standstill.as_ref().map(|report| &report.view);
        Some(view.filter(|view| view.version() == map.version()).unwrap_or(map))
    }

    /// Tells the nodes of each change in the standstill, and of its end. Meanwhile it is repeated, since a
    /// node forgets one whose controller has gone.
    pub(crate) fn review_standstill(&mut self, map: &ClusterMap) {
        let standstill = self.find_standstill(map);
        let is_due = self.standstill.as_ref().map_or(!standstill.states.is_empty(), |last| {
            *last.standstill != standstill
                || self.now - last.announced_at >= CONTROLLER_KEEPALIVE_INTERVAL
        });
        if !is_due {
            return;
        }
        let standstill = Arc::new(standstill);
        let mut view = standstill.view_of(map);
        // A member that the map calls away may be cut off together with this controller, from a majority that
        // goes on. It must still send its clients there. But an owner that is back must know which of its
        // holders are away, in order to report the lanes that it can get no lease for.
        let is_up = |map: &ClusterMap, node| map.members[&node].state == MemberState::Up;
        let owners = BTreeSet::from_iter(map.slots.iter().map(|range| map.owner(range.lane).node));
        let is_told = |&node: &NodeId| {
            is_up(map, node)
                || (owners.contains(&node) && view.as_ref().is_some_and(|it| is_up(it, node)))
        };
        let told = map.members.keys().copied().filter(is_told);
        for session in told.filter_map(|node| self.nodes.session(node)) {
            self.outputs
                .push_back(ControllerOutput::Send(session, ToNode::Standstill(standstill.clone())));
        }
        // With a node at every socket, the missing votes are not merely out of reach.
        if let Some(view) = &mut view
            && map.unaccounted_members(self.electorate(map)).is_empty()
        {
            view.settings.unverified_stripes = self.unverified_stripes();
        }
        self.standstill =
            view.map(|view| StandstillReport { standstill, view, announced_at: self.now });
    }

    /// Ends a node's standstill if this controller hears a quorum. The one that began it may have died.
    pub(crate) fn refute_standstill(&mut self, session: SessionId) {
        let Some(map) = self.map().filter(|_| self.hears_quorum()) else { return };
        let ended = Standstill { base: (map.cluster, map.version()), states: Vec::new() };
        self.outputs.push_back(ControllerOutput::Send(session, ToNode::Standstill(ended.into())));
    }

    /// Whether nothing but the lack of a quorum keeps this controller from changing the map. Otherwise the
    /// missing nodes may well be serving, under a map that it cannot see.
    pub(crate) fn lacks_only_votes(&self) -> bool {
        !self.hears_quorum()
            && self.map_quorum == MapQuorum::Confirmed
            && self.timeline.is_unchallenged()
            && !self.detector.is_overruled()
            && !self.hears_only_absent_members()
            && !self.store.is_unreachable(self.now)
            && self.is_store_writable()
    }

    /// Whether the map calls every member away that this controller hears. The others have then gone on without
    /// these, and it is most likely this side that is cut off.
    fn hears_only_absent_members(&self) -> bool {
        let Some(map) = self.map() else { return false };
        let heard = self.nodes.heard(self.now).filter_map(|(node, _)| map.members.get(&node));
        let mut heard = heard.peekable();
        heard.peek().is_some() && heard.all(|member| member.state != MemberState::Up)
    }

    fn find_standstill(&self, map: &ClusterMap) -> Standstill {
        let lacks_only_votes = self.lacks_only_votes();
        let mut states = Vec::new();
        for (&node, member) in map.members.iter().take_while(|_| lacks_only_votes) {
            let state = plan::next_state(member.state, self.detector.liveness(node));
            // A member that is back counts too, since owners may need it for a lease.
            if state != member.state {
                states.push((node, state));
            }
        }
        Standstill { base: (map.cluster, map.version()), states }
    }
}
