//! What the nodes refuse or have given up because of bugs, and how to get it back.

use cluster::{BugStats, ClusterMap, LaneId};

use crate::format::{addresses, slots};
use crate::{ClusterStatus, NodeStatus, pluralize};

const MAX_LISTED_RANGES: usize = 24;

impl ClusterStatus {
    pub(crate) fn warn_of_bugs(&self, map: &ClusterMap) -> Vec<String> {
        let slots_of = |lanes: Vec<LaneId>| {
            let ranges = map.slots.iter().filter(|range| lanes.contains(&range.lane));
            slots(&Vec::from_iter(ranges.copied()), MAX_LISTED_RANGES)
        };
        let mut warnings = Vec::new();
        if let Some((nodes, bugs)) = self.nodes_with(|bugs| !bugs.damaged_keys.is_empty()) {
            let (lanes, counts): (_, Vec<u64>) =
                bugs.iter().flat_map(|it| &it.damaged_keys).copied().unzip();
            warnings.push(format!(
                "Slots {} have {}, which the log of {nodes} names. Each is refused, and holds up any \
                 change of the stripes or the code, until it is deleted or replaced. `ZSCAN`, `SSCAN` and \
                 `HSCAN` still list what it holds.",
                slots_of(lanes),
                pluralize(counts.into_iter().fold(0, u64::saturating_add), "damaged key"),
            ));
        }
        if let Some((nodes, bugs)) = self.nodes_with(|bugs| !bugs.unmaintained_lanes.is_empty()) {
            warnings.push(format!(
                "A bug stops the maintenance of slots {} on {nodes}. Their keys are served, but their free \
                 memory is not reclaimed. The node keeps trying. If this stays, `stripewell set stripes` \
                 copies all keys to new lanes.",
                slots_of(bugs.iter().flat_map(|it| &it.unmaintained_lanes).copied().collect()),
            ));
        }
        if let Some((nodes, bugs)) = self.nodes_with(|bugs| !bugs.stuck_journals.is_empty()) {
            warnings.push(format!(
                "A long script's changes to one of the slots {} cannot be applied on {nodes}, so that slot \
                 takes no write. The node keeps trying. It needs a stripe that takes writes, and some \
                 free memory: delete keys of the other slots, or add a host.",
                slots_of(bugs.iter().flat_map(|it| &it.stuck_journals).copied().collect()),
            ));
        }
        if let Some((nodes, bugs)) = self.nodes_with(|bugs| bugs.panics > 0) {
            warnings.push(format!(
                "Bugs have stopped {} of requests or background work on {nodes}. Each was given up, and the \
                 node went on. Please report the lines of its log that say `panicked`. A restart clears this.",
                pluralize(bugs.iter().map(|it| it.panics).fold(0, u64::saturating_add), "step"),
            ));
        }
        warnings
    }

    /// The addresses of the living nodes whose reports pass `test`, with those reports, if there are any.
    fn nodes_with(&self, test: fn(&BugStats) -> bool) -> Option<(String, Vec<&BugStats>)> {
        let living = self.nodes.iter().filter(|node| node.living);
        let reports = living.filter_map(|node| Some((node, &node.stats.as_ref()?.bugs)));
        let (nodes, bugs): (Vec<&NodeStatus>, _) = reports.filter(|(_, bugs)| test(bugs)).unzip();
        (!nodes.is_empty()).then(|| (addresses(&nodes), bugs))
    }
}
