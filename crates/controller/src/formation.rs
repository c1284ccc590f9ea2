//! Which cluster a controller takes for its own when its store is empty.
//!
//! An empty store may be new, or may have lost the map of a cluster whose nodes are away. Nothing in it
//! tells which. So a new cluster needs an operator's word, and a node's map needs the support of that
//! cluster's members: one stray node of an earlier cluster must not fill the store.
//!
//! A controller also records its members outside the store. While they may be running, it waits for them.
//! Once they have stopped, their state directories may still have keys, so it waits for an operator's word.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cluster::{ClusterId, ClusterMap, MemberState, NodeProfile, Stripe};
use status::{ClusterStatus, Health, pluralize};

use crate::Controller;
use crate::sessions::{MapRelation, NodeRecord};

/// When a controller whose store is empty may form a new cluster. It never does while a node has a map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Formation {
    /// As soon as enough nodes call. That suits a cluster whose keys do not matter.
    Unasked,
    /// On [`AdminRequest::Form`](crate::AdminRequest::Form).
    OnRequest,
    /// Never: the controller is this cluster's, and takes no other's map from a node or from the store.
    Formed(ClusterId),
}

impl Formation {
    pub(crate) fn allows(self, cluster: ClusterId) -> bool {
        !matches!(self, Self::Formed(own) if own != cluster)
    }
}

/// Members of the cluster that a controller had when it last ran.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FormerMembers {
    /// Their cluster.
    pub cluster: ClusterId,
    /// So many of them could hold a whole stripe.
    pub k: u8,
    /// Whether any has a state directory, whose keys outlive its process.
    pub keeps_lanes: bool,
    /// Their peer addresses.
    pub addresses: BTreeSet<String>,
}

impl FormerMembers {
    /// What to record of `map`.
    pub fn of(map: &ClusterMap) -> Self {
        let members = map.members.values().filter(|it| it.state != MemberState::Dead);
        let keeps_lanes = members.clone().any(|it| it.profile.keeps_lanes);
        let addresses = members.map(|it| it.profile.peer_address.clone()).collect();
        Self { cluster: map.cluster, k: map.code.k, keeps_lanes, addresses }
    }
}

/// The latest map of each cluster that nodes have shown to a controller which has none.
pub(crate) type OfferedMaps = BTreeMap<ClusterId, Arc<ClusterMap>>;

fn port(profile: &NodeProfile) -> (&str, &str) {
    (&profile.host, &profile.client_address)
}

impl Controller {
    /// Says which of the recorded members may be running, since their ports are not closed. That matters
    /// only while the controller has no map.
    pub fn set_former_members(&mut self, members: FormerMembers) {
        self.former_members = Some(members);
    }

    /// The recorded members, if enough of them may be running to hold a stripe. A port that is open because
    /// some other node has taken it does not count.
    fn awaited_members(&self) -> Option<(ClusterId, Vec<&str>)> {
        let FormerMembers { cluster, k, addresses, .. } = self.former_members.as_ref()?;
        let heard = self.nodes.heard(self.now).map(|(_, record)| record);
        let others = heard.filter(|it| it.reported_map.is_none_or(|(its, _)| its != *cluster));
        let taken = BTreeSet::from_iter(others.map(|it| &it.profile.peer_address));
        let running = addresses.iter().filter(|it| !taken.contains(it));
        let running = Vec::from_iter(running.map(String::as_str));
        (running.len() >= usize::from(*k).max(1)).then_some((*cluster, running))
    }

    /// A store that has lost only its map is as good as `--cluster`, and so are members that may be running.
    /// Stopped members that have state directories cancel `--nodes`.
    pub(crate) fn formation(&self) -> Formation {
        let former = self.former_cluster.or_else(|| Some(self.awaited_members()?.0));
        let keeps_lanes = self.former_members.as_ref().is_some_and(|it| it.keeps_lanes);
        match (self.formation, former) {
            (Formation::Unasked | Formation::OnRequest, Some(it)) => Formation::Formed(it),
            (Formation::Unasked, None) if keeps_lanes => Formation::OnRequest,
            (formation, _) => formation,
        }
    }

    /// The cluster of the recorded members, unless that is `cluster`.
    fn recorded_instead_of(&self, cluster: ClusterId) -> Option<ClusterId> {
        self.former_members.as_ref().map(|it| it.cluster).filter(|it| *it != cluster)
    }

    /// Whether the node's map is worth asking for.
    pub(crate) fn wants_map_of(&self, record: &NodeRecord) -> bool {
        record.reported_map.is_some_and(|(cluster, version)| {
            self.formation().allows(cluster)
                && self.offered_maps.get(&cluster).is_none_or(|it| it.version() < version)
        })
    }

    /// Takes the offered map that is shown to be this controller's, if there is one.
    pub(crate) fn take_offered_map(&mut self) -> Option<Arc<ClusterMap>> {
        let callers = self.callers_by_cluster();
        let callers_of = |cluster| callers.get(&cluster).map_or(0, Vec::len);
        let is_own = |map: &&Arc<ClusterMap>| {
            let (present, holders) = self.attendance(map);
            let is_largest = callers.values().all(|it| it.len() <= callers_of(map.cluster));
            match self.formation() {
                Formation::Formed(cluster) => cluster == map.cluster,
                _ if self.recorded_instead_of(map.cluster).is_some() => false,
                _ => is_largest && 2 * present >= holders,
            }
        };
        let map = self.offered_maps.values().find(is_own)?.clone();
        self.offered_maps.clear();
        Some(map)
    }

    /// How many of the nodes that hold the lanes of `map` are heard, and how many there are. One that has
    /// been restarted with no map counts by its host and port.
    fn attendance(&self, map: &ClusterMap) -> (usize, usize) {
        let holders = map.stripes.iter().flat_map(Stripe::placed);
        let holders =
            BTreeSet::from_iter(holders.map(|(_, it)| port(&map.members[&it.node].profile)));
        let present = self.non_members().filter(|(_, it)| match it.reported_map {
            Some((cluster, _)) => cluster == map.cluster,
            None => holders.contains(&port(&it.profile)),
        });
        (BTreeSet::from_iter(present.map(|(_, it)| port(&it.profile))).len(), holders.len())
    }

    /// The client addresses of the nodes that are heard, and have the map of some other cluster than this
    /// controller's.
    fn callers_by_cluster(&self) -> BTreeMap<ClusterId, Vec<&str>> {
        let mut callers = BTreeMap::<_, Vec<_>>::new();
        for (_, record) in self.nodes.heard(self.now) {
            if let Some((cluster, _)) = record.reported_map
                && self.map().is_none_or(|map| map.cluster != cluster)
            {
                callers.entry(cluster).or_default().push(&*record.profile.client_address);
            }
        }
        callers
    }

    /// What a controller with no map waits for.
    pub(crate) fn describe_formation(&self) -> String {
        let (callers, heard) = (self.callers_by_cluster(), self.non_members().count());
        let most = callers.iter().max_by_key(|(_, nodes)| nodes.len());
        let keeper = self.non_members().find(|(_, it)| it.has_trace_of_cluster());
        let is_named = self.former_cluster.is_some() || self.formation() == self.formation;
        match (self.formation(), most, self.bootstrap_error) {
            _ if !is_named && let Some((cluster, running)) = self.awaited_members() => format!(
                "The store has lost the map of cluster {cluster}, and {} of it may still be running, such \
                 as the one with the peer address {}. Waiting for one to show its own. For a new and empty \
                 cluster, stop them, or stop this controller and remove its --members-file, which by default \
                 is DIR.members, beside its --dir.",
                pluralize(running.len(), "node"),
                running[0]
            ),
            (formation @ Formation::Formed(cluster), ..) if formation != self.formation => format!(
                "The store has lost the map of cluster {cluster}. Waiting for one of its nodes to show \
                 its own. For a new and empty cluster, stop the controllers and remove all of the store."
            ),
            (Formation::Formed(cluster), ..) => {
                format!(
                    "The store has no map. Waiting for a node of cluster {cluster} to show its own."
                )
            }
            (_, Some((cluster, nodes)), _)
                if let Some(recorded) = self.recorded_instead_of(*cluster) =>
            {
                format!(
                    "The store has no map, and the --members-file names cluster {recorded}, but the \
                     controller is called by {} of cluster {cluster}, such as {}. Check their \
                     --controller. If theirs is the right one, start the controllers with `--cluster \
                     {cluster}`.",
                    pluralize(nodes.len(), "node"),
                    nodes[0]
                )
            }
            (_, Some((cluster, nodes)), _) => format!(
                "The store has no map, and only {} of cluster {cluster} can be heard, such as {}. Bring \
                 its other nodes back. If they are gone and it is the right cluster, start the \
                 controllers with `--cluster {cluster}`.",
                pluralize(nodes.len(), "node"),
                nodes[0]
            ),
            (_, None, _) if let Some((_, it)) = keeper => format!(
                "The store has no map, and {} has lanes of a cluster but not its map. Bring that \
                 cluster's other nodes back, or empty the state directories to give its keys up.",
                it.profile.client_address
            ),
            (_, None, _) if !self.offered_maps.is_empty() => {
                "The store has no map, and the nodes that had one have stopped calling. Bring them \
                 back. For a new and empty cluster, restart this controller."
                    .to_owned()
            }
            (_, None, Some(error)) => format!("Cannot form a cluster yet: {error}."),
            (Formation::Unasked, None, None) => format!(
                "Waiting for {} to form a cluster: {heard} so far.",
                pluralize(self.bootstrap_config.nodes, "node")
            ),
            (Formation::OnRequest, None, None) => format!(
                "The store has no map, nor has any of the {} heard so far. If there was a cluster, \
                 bring its nodes back. For a new and empty one, run `stripewell init`.",
                pluralize(heard, "node")
            ),
        }
    }

    /// Names the nodes that cannot follow `map`. They may have keys that exist nowhere else, so they are
    /// to be restarted only if nothing is missing here.
    pub(crate) fn warn_of_strays(&self, map: &ClusterMap, status: &mut ClusterStatus) {
        for (cluster, nodes) in self.callers_by_cluster() {
            let warning = format!(
                "This controller's cluster is {}, and it is called by {} of cluster {cluster}, such as \
                 {}, which may hold that cluster's keys. Check their --controller. If theirs is the \
                 right one, stop the controllers, empty the store, and start them with `--cluster \
                 {cluster}`.",
                map.cluster,
                pluralize(nodes.len(), "node"),
                nodes[0]
            );
            // So many could hold a whole stripe, and clients would miss its keys here.
            if nodes.len() >= map.code.k.into() && self.formation != Formation::Formed(map.cluster)
            {
                (status.health, status.summary) = (status.health.max(Health::Unknown), warning);
            } else {
                status.warnings.push(warning);
            }
        }
        let heard = self.nodes.heard(self.now).map(|(_, record)| record);
        for record in heard.filter(|it| it.map_relation(Some(map)) == MapRelation::Forked) {
            if record.reported_map.is_some_and(|(cluster, _)| cluster == map.cluster) {
                let advice = match status.health {
                    Health::Protected => "restart it",
                    _ => "leave it running until the cluster is protected",
                };
                let address = &record.profile.client_address;
                status
                    .warnings
                    .push(format!("{address} has the map of another timeline: {advice}."));
            }
        }
    }
}
