//! Which cluster a controller takes for its own when its store is empty.
//!
//! An empty store may be new, or may have lost the map of a cluster whose nodes are away. Nothing in it
//! tells which, and neither does the number of nodes that call. So the controller does not guess (`journal/721`):
//!
//! - It takes a node's map only if that cluster is named: by `--cluster`, by what is left in the store, or by
//!   the record of members that it keeps outside the store.
//! - It forms a cluster only on an operator's word, and even then not while there is any trace of another.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterId, ClusterMap, ErasureCode, LogThrottle, MapVersion, MemberState};
use status::{ClusterStatus, Health, pluralize};
use tracing::{info, warn};

use crate::Controller;
use crate::sessions::{MapRelation, NodeRecord};

pub(crate) const MEMBERS_FILE: &str =
    "--members-file, which by default is DIR.members, beside its --dir";

/// When a controller whose store is empty may form a new cluster. It never does while a node has a map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Formation {
    /// As soon as enough nodes call, since the operator of a trial said so when starting the controller.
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
    /// The latest version of its map. Release 0.1.0 recorded none.
    pub version: Option<MapVersion>,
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
        // The state directory of a dead member has keys too.
        let keeps_lanes = map.members.values().any(|it| it.profile.keeps_lanes);
        let addresses = members.map(|it| it.profile.peer_address.clone()).collect();
        Self {
            cluster: map.cluster,
            version: Some(map.version()),
            k: map.code.k,
            keeps_lanes,
            addresses,
        }
    }
}

/// What a controller finds in its record of members when it starts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum MembersRecord {
    /// There is no record.
    #[default]
    Missing,
    /// The members ran on the controller's own machine, with no state directories. So their end can be seen,
    /// and leaves no keys behind.
    Trial(FormerMembers),
    /// This cluster may have keys, however long it has been silent.
    Lasting(ClusterId),
    /// There is a record, which cannot be used for this reason.
    Unreadable(String),
}

/// What a controller with no map knows of earlier clusters.
#[derive(Clone, Default)]
pub(crate) struct ClusterTraces {
    record: MembersRecord,
    /// See [`Controller::set_running_nodes`].
    running_nodes: BTreeSet<String>,
    /// A cluster whose map some node has had. That node may have stopped calling since.
    last_shown: Option<ClusterId>,
    /// What the log last said that the controller waits for.
    logged_wait: String,
    log_throttle: LogThrottle,
}

impl Controller {
    /// Gives the controller what it recorded when it last ran.
    pub fn with_members_record(mut self, record: MembersRecord) -> Self {
        self.traces.record = record;
        self
    }

    /// Has the controller warn if its cluster turns out to have another code than this.
    pub fn with_expected_code(self, expected_code: Option<ErasureCode>) -> Self {
        Self { expected_code, ..self }
    }

    /// Gives the peer addresses of the nodes on this machine that may be running, whether they call or not.
    /// That matters only while the controller has no map.
    pub fn set_running_nodes(&mut self, peer_addresses: BTreeSet<String>) {
        self.traces.running_nodes = peer_addresses;
    }

    /// The only cluster whose map may fill an empty store.
    pub(crate) fn own_cluster(&self) -> Option<ClusterId> {
        match (self.formation, self.former_cluster, &self.traces.record) {
            (Formation::Formed(cluster), ..) | (_, Some(cluster), _) => Some(cluster),
            (_, None, MembersRecord::Trial(members)) => Some(members.cluster),
            (_, None, MembersRecord::Lasting(cluster)) => Some(*cluster),
            (_, None, MembersRecord::Missing | MembersRecord::Unreadable(_)) => None,
        }
    }

    /// The cluster in whose place no other may form.
    pub(crate) fn awaited_cluster(&self) -> Option<ClusterId> {
        self.own_cluster().filter(|_| self.describe_named_cluster().is_some())
    }

    /// Whether the node's map is worth asking for.
    pub(crate) fn wants_map_of(&self, record: &NodeRecord) -> bool {
        record.reported_map.is_some_and(|(cluster, _)| match self.map() {
            Some(_) => self.formation.allows(cluster),
            None => self.own_cluster() == Some(cluster),
        })
    }

    /// Why no new cluster may form, whoever asks, and what the operator should do about that.
    pub(crate) fn formation_obstacle(&self) -> Option<String> {
        let strangers = self.describe_unnamed_callers();
        match (self.describe_named_cluster(), strangers) {
            (Some(named), Some(strangers)) => Some(format!("{named} {strangers}")),
            (Some(named), None) => Some(named),
            (None, strangers) => {
                let trace = strangers.or_else(|| self.describe_other_trace())?;
                Some(format!("The store has no map. {trace}"))
            }
        }
    }

    fn describe_named_cluster(&self) -> Option<String> {
        let (cluster, source, remedy) =
            match (self.formation, self.former_cluster, &self.traces.record) {
                (Formation::Formed(cluster), ..) => {
                    (cluster, "--cluster", "start them without --cluster".to_owned())
                }
                (_, Some(cluster), _) => {
                    (cluster, "the store", "remove all of the store".to_owned())
                }
                (_, None, MembersRecord::Lasting(cluster)) => {
                    (*cluster, "the --members-file", format!("remove each one's {MEMBERS_FILE}"))
                }
                _ => return None,
            };
        Some(format!(
            "The store has no map, and {source} names cluster {cluster}. Waiting for one of its nodes to \
             show its map: start or reconnect them. To give its keys up for a new and empty cluster, stop \
             the controllers and {remedy}."
        ))
    }

    /// Names the nodes that have the map of a cluster which nothing shows to be this controller's.
    fn describe_unnamed_callers(&self) -> Option<String> {
        let mut callers = self.callers_by_cluster();
        callers.retain(|cluster, _| self.own_cluster() != Some(*cluster));
        let (cluster, nodes) = callers.into_iter().max_by_key(|(_, nodes)| nodes.len())?;
        Some(format!(
            "This controller is called by {} of cluster {cluster}, such as {}, but nothing names that \
             cluster as its own. If it is the right one, start the controllers with `--cluster {cluster}`. \
             Otherwise stop those nodes, or correct their --controller.",
            pluralize(nodes.len(), "node"),
            nodes[0]
        ))
    }

    fn describe_other_trace(&self) -> Option<String> {
        if let MembersRecord::Unreadable(reason) = &self.traces.record {
            return Some(format!(
                "This controller has had a cluster, but {reason}. Start it with `--cluster ID`, or remove \
                 that file for a new and empty cluster."
            ));
        }
        let has_only_lanes =
            |it: &NodeRecord| it.has_trace_of_cluster() && it.reported_map.is_none();
        if let Some((_, keeper)) = self.non_members().find(|(_, it)| has_only_lanes(it)) {
            return Some(format!(
                "{} has lanes of a cluster but not its map. Bring that cluster's other nodes back, or \
                 empty the state directories to give its keys up.",
                keeper.profile.client_address
            ));
        }
        if let Some(cluster) = self.traces.last_shown {
            return Some(format!(
                "Nodes of cluster {cluster} have one, and may have stopped calling. Bring them back. For \
                 a new and empty cluster, restart this controller."
            ));
        }
        let unheard = self.unheard_local_nodes()?;
        Some(format!(
            "This controller does not hear {} on its own machine that may still be running, and may have \
             keys, such as the one with the peer address {}. Resume or reconnect them. For a new and \
             empty cluster, stop them.",
            pluralize(unheard.len(), "node"),
            unheard[0]
        ))
    }

    /// The nodes that run on this machine and do not call, if they are enough to hold a stripe. A stray or two
    /// of an earlier trial must not hold up the next.
    fn unheard_local_nodes(&self) -> Option<Vec<&String>> {
        let heard = self.nodes.heard(self.now).map(|(_, it)| &it.profile.peer_address);
        let heard = BTreeSet::from_iter(heard);
        let unheard =
            Vec::from_iter(self.traces.running_nodes.iter().filter(|it| !heard.contains(it)));
        let k = match &self.traces.record {
            MembersRecord::Trial(members) => members.k.max(1),
            _ => self.bootstrap_config.code.k,
        };
        (unheard.len() >= usize::from(k)).then_some(unheard)
    }

    /// While there is no map, remembers that nodes have had one, and logs what the controller waits for.
    pub(crate) fn review_formation(&mut self) {
        if self.map().is_some() {
            return;
        }
        if let Some((cluster, _)) = self.nodes.records.values().find_map(|it| it.reported_map) {
            self.traces.last_shown = Some(cluster);
        }
        // Until the store has answered, it may have a map.
        if !self.store.is_in_sync() {
            return;
        }
        let wait = self.describe_formation();
        if wait != self.traces.logged_wait && self.traces.log_throttle.allows(self.now) {
            match self.formation_obstacle() {
                Some(_) => warn!("{wait}"),
                None => info!("{wait}"),
            }
            self.traces.logged_wait = wait;
        }
    }

    /// A warning, if the controller was given a code that its cluster does not have.
    pub(crate) fn describe_ignored_code(&self, map: &ClusterMap) -> Option<String> {
        // After a reshape, the flag is merely what the cluster was formed with.
        let is_as_formed =
            map.settings.reshape.is_none() && map.stripes.iter().all(|it| it.born.0 == 0);
        let expected = self.expected_code.filter(|it| *it != map.code && is_as_formed)?;
        Some(format!(
            "This controller has --code {expected}, but the cluster has {}. \
             Correct the setting, or run `stripewell set code {expected}`.",
            map.code
        ))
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
        if let Some(obstacle) = self.formation_obstacle() {
            return obstacle;
        }
        let heard = self.non_members().count();
        match (self.bootstrap_error, self.formation) {
            (Some(error), _) => format!("Cannot form a cluster yet: {error}."),
            (None, Formation::Unasked) => format!(
                "Waiting for {} to form a cluster: {heard} so far.",
                pluralize(self.bootstrap_config.nodes, "node")
            ),
            (None, Formation::OnRequest | Formation::Formed(_)) => format!(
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
