//! The stripes that take writes without some of their nodes, because others record what those miss.

use cluster::{ClusterMap, Layer, MemberState, NodeStats, Recording, RecordingLimit, Stripe};
use serde::{Deserialize, Serialize};

use crate::{format, pluralize};

/// What is being recorded for absent nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordingStatus {
    /// The stripes that take writes for all their keys only thanks to recorders.
    pub stripes: usize,
    /// The memory that the recorded changes take.
    pub bytes: u64,
    /// How many nodes have had writes refused, since they may take no more memory.
    pub full_nodes: usize,
}

impl RecordingStatus {
    pub(crate) fn of<'a>(
        map: &ClusterMap,
        stats: impl Iterator<Item = &'a NodeStats> + Clone,
    ) -> Self {
        let is_recorded = |stripe: &&Stripe| {
            !stripe.recordings.is_empty() && (0..stripe.code.k).all(|it| stripe.takes_writes(it))
        };
        Self {
            stripes: map.stripes.iter().filter(is_recorded).count(),
            bytes: stats.clone().map(|it| it.recorded_bytes).sum(),
            full_nodes: stats.filter(|it| it.is_recording_full).count(),
        }
    }

    /// What to say if these are the only stripes that lack a host.
    pub(crate) fn summary(&self) -> String {
        let writes = match self.full_nodes {
            0 => "Writes go on",
            _ => "Some writes are refused",
        };
        format!(
            "A rack is short of hosts for {}. {writes}, and the other racks record what it misses ({} so far). \
             Bring its hosts back, or add others there.",
            pluralize(self.stripes, "stripe"),
            format::bytes(self.bytes)
        )
    }

    pub(crate) fn warnings(&self, map: &ClusterMap) -> impl Iterator<Item = String> + use<> {
        self.warning_of_limit(map).into_iter().chain(warning_of_single_copies(map))
    }

    fn warning_of_limit(&self, map: &ClusterMap) -> Option<String> {
        let remedy = match map.settings.recording_limit {
            RecordingLimit::Promise => {
                "`stripewell set lost-rack record-all` lets them use all the memory that they have"
            }
            RecordingLimit::Room | RecordingLimit::Nothing => "Add hosts",
        };
        (self.full_nodes > 0).then(|| {
            format!(
                "Writes are refused, since {} can hold no more in place of the missing hosts. {remedy}. \
                 `stripewell set lost-rack rebuild` gives the missing hosts' memory up instead.",
                pluralize(self.full_nodes, "node")
            )
        })
    }
}

/// Tells of the recordings that one more failure could take.
fn warning_of_single_copies(map: &ClusterMap) -> Option<String> {
    let is_single = |layer: &Layer| {
        let is_up = |node| map.members[&node].state == MemberState::Up;
        layer.recorded.is_some() && layer.keepers().filter(|it| is_up(it.node)).count() == 1
    };
    let has_single = |stripe: &&Stripe| {
        stripe.provisional_places().any(|place| stripe.stack(place).iter().any(is_single))
    };
    let count = map.stripes.iter().filter(has_single).count();
    let outlook = match map.settings.cluster_version >= Recording::COPIED_SINCE {
        true => "They are copied again within seconds, if the map can change and a node has room",
        false => "They are copied again only at cluster version 5",
    };
    (count > 0).then(|| {
        format!(
            "In {}, only one node that is up has the changes that a missing host needs. {outlook}.",
            pluralize(count, "stripe")
        )
    })
}
