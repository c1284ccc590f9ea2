//! What the vote cannot settle: a store that is set back across a version which the last resort made.
//!
//! No majority chose such a version, so the voters of the one before may never have heard of it (`journal/832`).
//!
//! - If those voters come back to an old store, they could choose a second successor. The controller's record of
//!   the latest version stops that. The restarted voters pass each controller's record to the others (`journal/931`).
//! - If the store is given a copy of a version that the cluster has since done without, no node can follow it. The
//!   controller then writes the nodes' map over it.

use cluster::{
    ClockReading, ClusterId, ClusterMap, MapVersion, NodeId, NodeProfile, ToNode, Voters,
};
use status::ClusterStatus;

use crate::formation::MEMBERS_FILE;
use crate::voting::Turnout;
use crate::{Controller, ControllerOutput, SessionId};

/// The latest version that this controller or another has had, for as long as the map is older.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecordedVersion {
    cluster: ClusterId,
    version: MapVersion,
}

impl RecordedVersion {
    /// Whether `map` is that version or a later one, on any timeline, or is of another cluster.
    pub fn is_passed_by(&self, map: &ClusterMap) -> bool {
        map.cluster != self.cluster || map.version() >= self.version
    }
}

impl Controller {
    /// Gives the controller the [version that it recorded](Self::version_to_record) when it last ran.
    pub fn with_recorded_version(self, recorded: Option<(ClusterId, MapVersion)>) -> Self {
        let recorded_version =
            recorded.map(|(cluster, version)| RecordedVersion { cluster, version });
        Self { recorded_version, ..self }
    }

    /// The version to record outside the store, once there is a map. An old store does not lower it.
    pub fn version_to_record(&self) -> Option<MapVersion> {
        let version = self.map()?.version();
        Some(self.recorded_version.map_or(version, |recorded| recorded.version))
    }

    /// The time to which versions jump. On a slow clock, an accepted loss would get a version below the recorded
    /// one, which would then seem lost for as long as the clock was behind, and stop every change.
    pub(crate) fn clock_for_versions(&self, now: ClockReading) -> ClockReading {
        let recorded_us = self.recorded_version.map_or(0, |it| it.version.0.div_ceil(1000));
        ClockReading { unix_us: now.unix_us.max(recorded_us), ..now }
    }

    /// Tells a node that has kept an earlier process's votes of the latest version. It does not vote until then.
    pub(crate) fn report_latest_version(
        &mut self,
        session: SessionId,
        node: NodeId,
        profile: &NodeProfile,
    ) {
        if profile.vote_id != node.0 {
            let recorded = self.recorded_version.map(|it| (it.cluster, it.version));
            let latest = recorded.or_else(|| self.map().map(|map| (map.cluster, map.version())));
            self.outputs.push_back(ControllerOutput::Send(session, ToNode::LatestVersion(latest)));
        }
    }

    /// Takes another controller's record for its own.
    pub(crate) fn handle_later_version(&mut self, cluster: ClusterId, version: MapVersion) {
        let reported = RecordedVersion { cluster, version };
        let is_ahead = self.map().is_some_and(|map| !reported.is_passed_by(map));
        if is_ahead && self.version_to_record() < Some(version) {
            self.recorded_version = Some(reported);
            // A promise from before that version was chosen could not name it, and would make it seem lost.
            self.proposer.give_up_ballot();
            self.plan_timer.plan_at(self.now);
        }
    }

    /// Why no change may be proposed, if a majority has promised a ballot and knows of no successor, though there
    /// has been one. Had a majority chosen that successor, some promise would have named it.
    pub(crate) fn describe_lost_version(&self) -> Option<String> {
        let RecordedVersion { cluster, version } = self.recorded_version?;
        let is_unknown_to_voters =
            self.turnout == Turnout::Majority && self.proposer.ballot().is_some();
        is_unknown_to_voters.then(|| {
            format!(
                "the map has had version {version}, which neither the store nor the nodes that are heard \
                 know of, so their keys may be out of date. Start the nodes that ran last. Only to go back \
                 to the older keys, stop the controllers and the nodes. Then remove each controller's \
                 {MEMBERS_FILE}, and each node's file {cluster}.loss. That is in the folder \
                 $XDG_STATE_HOME/stripewell or ~/.local/state/stripewell, as are the members files with --etcd"
            )
        })
    }

    /// Replaces the advice to bring nodes back, which are running on their old directories and only kept from joining.
    pub(crate) fn advise_on_lost_version(&self, status: &mut ClusterStatus) {
        if self.describe_lost_version().is_some() && !status.waiting.is_empty() {
            status.summary =
                "The nodes that wait to join are kept out, and serve no keys, because the cluster \
                has since gone on without their state directories. Start the nodes that ran last."
                    .to_owned();
        }
    }

    /// Whether a node has `shown` the map of a later timeline than the store's, on which most voters run, while no
    /// node is heard on the store's own.
    pub(crate) fn has_superseded_stored_map(&self, shown: &ClusterMap) -> bool {
        let Some(stored) = self.map() else { return false };
        let is_later_rival = shown.cluster == stored.cluster
            && shown.version() > stored.version()
            && !shown.descends_from(stored);
        if !is_later_rival || !shown.has_shape_of(stored) || shown.validate().is_err() {
            return false;
        }
        let followers_of = |map: &ClusterMap, rival: &ClusterMap| {
            let follows = |(cluster, version)| {
                cluster == map.cluster
                    && map.history.includes(version)
                    && !rival.history.includes(version)
            };
            let heard = self.nodes.heard(self.now).map(|(_, record)| record);
            Vec::from_iter(
                heard.filter(|it| it.reported_map.is_some_and(follows)).map(|it| &it.profile),
            )
        };
        followers_of(stored, shown).is_empty()
            && Voters::of(shown).is_majority(followers_of(shown, stored))
    }
}
