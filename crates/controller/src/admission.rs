//! Decides which nodes may join the cluster, and rejects those that duplicate an address.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cluster::stored::{self, UnusableMap, unspoken};
use cluster::{NodeId, NodeProfile};

use crate::Controller;
use crate::plan::Liveness;
use crate::sessions::{MapRelation, NodeRecord};
use crate::voting::Turnout;

/// How long a newly connected node has to say whether it has a map. Also, two nodes that send
/// heartbeats from one address for this long are duplicates, not one node restarting.
const NEW_NODE_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A node that has kept lanes waits only this share of the usual time for other changes.
const RESTART_BATCH_DIVISOR: u32 = 8;

impl Controller {
    /// Whether some node has a map or lanes, or has just connected and has yet to say whether it has.
    pub(crate) fn may_know_a_map(&self) -> bool {
        self.nodes.records.values().any(|record| {
            let awaits_heartbeat =
                record.session.is_some_and(|node_session| node_session.heartbeat_at.is_none());
            record.has_trace_of_cluster()
                || awaits_heartbeat && self.now - record.last_heard_at < NEW_NODE_GRACE_PERIOD
        })
    }

    /// The nodes that may join, at most one for each address.
    ///
    /// A node id that was dropped from the map must never return, since peers have forgotten their
    /// links to it. A dropped node takes a new id when it sees the drop, so a node that has seen
    /// the latest drop and keeps its id was not the one dropped.
    pub(crate) fn join_candidates(&self) -> BTreeMap<NodeId, NodeProfile> {
        let map = self.map().map(Arc::as_ref);
        let may_join = |record: &NodeRecord| match record.map_relation(map) {
            MapRelation::NoMap => true,
            MapRelation::Ours(version) => version >= self.last_drop,
            MapRelation::Ahead(_) | MapRelation::Forked => false,
        };
        let mut by_address = BTreeMap::new();
        for (node, record) in
            self.non_members().filter(|(_, it)| may_join(it) && self.check_versions(it).is_ok())
        {
            if self.member_at_same_address(&record.profile).is_none()
                && self.rival_for_clients(record).is_none()
            {
                let rival =
                    by_address.entry(&record.profile.peer_address).or_insert((node, record));
                // The node whose heartbeats began later is the newer process at that address.
                if rival.1.steady_since < record.steady_since {
                    *rival = (node, record);
                }
            }
        }
        by_address.into_values().map(|(node, it)| (node, it.profile.clone())).collect()
    }

    /// The nodes that send heartbeats but are not members.
    pub(crate) fn non_members(&self) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        // Both are in the order of their ids.
        let mut members = self.map().into_iter().flat_map(|map| map.members.keys()).peekable();
        let mut is_member = move |node: &NodeId| {
            while members.next_if(|&member| member < node).is_some() {}
            members.peek() == Some(&node)
        };
        let others = self.nodes.records.iter().filter(move |(node, _)| !is_member(node));
        others
            .filter(|(_, it)| it.is_heard(self.now) && it.heartbeat_at >= Some(self.resynced_at))
            .map(|(&node, record)| (node, record))
    }

    /// The member that has this node's address, and is not known to be dead.
    fn member_at_same_address(&self, profile: &NodeProfile) -> Option<NodeId> {
        let members = self.map()?.members.iter();
        let same = members.filter(|(_, it)| it.profile.peer_address == profile.peer_address);
        let mut same = same.map(|(&node, _)| node);
        same.find(|&node| !matches!(self.detector.liveness(node), Liveness::Dead { .. }))
    }

    /// A member that is heard, and gives clients the same address as this node. Clients can reach only one of them.
    fn rival_for_clients(&self, record: &NodeRecord) -> Option<&NodeRecord> {
        let (members, own) = (&self.map()?.members, &record.profile);
        let mut heard = self.nodes.heard(self.now).filter(|(node, _)| members.contains_key(node));
        let is_rival = |other: &NodeProfile| {
            other.client_address == own.client_address && other.peer_address != own.peer_address
        };
        heard.find(|(_, it)| is_rival(&it.profile)).map(|(_, it)| it)
    }

    /// Forgets departed non-members, schedules joins, and rejects nodes that can never join.
    pub(crate) fn review_non_members(&mut self) {
        self.nodes.forget_departed(self.store.map().map(Arc::as_ref), self.now);
        if self.non_members().next().is_none() {
            return;
        }
        let candidates = self.join_candidates();
        // Clients may be waiting for the lanes that a restarted node has kept. One that has kept only its
        // votes may be the spare that its stripes need.
        let is_restarted = |(node, profile): (&NodeId, &NodeProfile)| {
            !self.nodes.records[node].kept.is_empty()
                || (profile.keeps_lanes && profile.vote_id != node.0)
        };
        if candidates.iter().any(is_restarted) {
            self.plan_timer.plan_soon(self.batch_delay() / RESTART_BATCH_DIVISOR);
        } else if !candidates.is_empty() {
            self.plan_timer.plan_soon(self.batch_delay());
        }
        if self.turnout != Turnout::Majority && self.timeline.is_unchallenged() {
            candidates.into_keys().for_each(|node| self.show_map_to(node));
        }
        let incompatible = self
            .non_members()
            .filter_map(|(_, it)| Some((it.session?.session, self.check_versions(it).err()?)));
        for (session, error) in incompatible.collect::<Vec<_>>() {
            self.reject(session, error.to_string());
        }
        let strays = self.non_members().filter(|(_, record)| self.has_foreign_lanes(record));
        let strays = strays.filter_map(|(_, it)| Some((it.session?.session, it.reported_map?.0)));
        for (session, cluster) in strays.collect::<Vec<_>>() {
            let is_ours = self.map().is_some_and(|map| map.cluster == cluster);
            let fault = if is_ours {
                "from a timeline that its store has lost"
            } else {
                "which is not this one"
            };
            let reason = format!(
                "its state directory holds lanes of cluster {cluster}, {fault}: check --controller, \
                 or empty the directory to give those lanes up"
            );
            self.reject(session, reason);
        }
        let duplicates = self
            .non_members()
            .filter_map(|(_, it)| Some((it.session?.session, self.duplicate_address(it)?)));
        for (session, reason) in duplicates.collect::<Vec<_>>() {
            self.reject(session, reason);
        }
    }

    /// Whether the node was restarted with lanes and the map of another cluster or timeline.
    fn has_foreign_lanes(&self, record: &NodeRecord) -> bool {
        record.profile.keeps_lanes
            && !record.kept.is_empty()
            && record.map_relation(self.map().map(Arc::as_ref)) == MapRelation::Forked
    }

    /// Ends this controller if it was started in a running cluster whose version was never raised to 4. The nodes
    /// have not converted their maps, so a change to the converted map would not fit theirs.
    pub(crate) fn check_conversion(&mut self) {
        let speaks_old_version = |it: &NodeRecord| it.profile.versions.contains(unspoken::NEWEST);
        if self.map().is_some_and(|map| unspoken::is_freshly_converted(map))
            && self.nodes.records.values().any(speaks_old_version)
        {
            self.fatal_error = self.versions.check(unspoken::NEWEST).err();
        }
    }

    /// Checks that the node's build can hold the map and the lanes.
    fn check_versions(&self, record: &NodeRecord) -> Result<(), UnusableMap> {
        let Some(map) = self.map() else { return Ok(()) };
        record.profile.versions.check(map.settings.cluster_version)?;
        stored::check_lane_format(map, record.profile.lane_format)
    }

    /// What is wrong, if the node has just been started, and claims an address from which a member still sends
    /// heartbeats.
    fn duplicate_address(&self, record: &NodeRecord) -> Option<String> {
        let NodeProfile { peer_address, client_address, .. } = &record.profile;
        let occupant =
            self.member_at_same_address(&record.profile).and_then(|it| self.nodes.records.get(&it));
        // A burst of heartbeats that the network has held back may be from a process that has ended since.
        let has_run_alongside = |it: &NodeRecord| {
            it.last_heard_at >= record.steady_since.max(it.steady_since) + NEW_NODE_GRACE_PERIOD
        };
        if record.reported_map.is_some() && record.kept.is_empty() {
            None
        } else if occupant.is_some_and(has_run_alongside) {
            Some(format!("another node has the address {peer_address}: set --peer-advertise"))
        } else if self.rival_for_clients(record).is_some_and(has_run_alongside) {
            Some(format!(
                "another node gives clients the address {client_address}: set --advertise, or a \
                 server's --advertise-host"
            ))
        } else {
            None
        }
    }
}
