//! Spares a plan the search for moves in the pods that nothing has touched. In a large cluster that search would
//! take most of each plan's time, and a failover would wait behind it (`journal/1084`).

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use cluster::{ClusterMap, PodId};
use rustc_hash::FxHasher;

use super::Placement;

/// The pods in which the last search found no move to start, each with its [`fingerprints`] entry at that time.
#[derive(Clone, Debug, Default)]
pub(crate) struct SettledPods {
    pods: BTreeMap<PodId, u64>,
    last_forgotten: Option<PodId>,
}

impl SettledPods {
    /// Each plan searches one pod afresh, in turn, since a fingerprint leaves out the nodes' free memory.
    pub(super) fn forget_one(&mut self) {
        let later = self.pods.keys().filter(|&&pod| Some(pod) > self.last_forgotten);
        self.last_forgotten = later.chain(self.pods.keys()).next().copied();
        self.last_forgotten.inspect(|pod| _ = self.pods.remove(pod));
    }

    pub(super) fn contains(&self, pod: PodId, fingerprint: u64) -> bool {
        self.pods.get(&pod) == Some(&fingerprint)
    }

    pub(super) fn insert(&mut self, pod: PodId, fingerprint: u64) {
        self.pods.insert(pod, fingerprint);
    }
}

/// For each pod that takes lanes, a number that changes with its stripes and its members.
pub(super) fn fingerprints(map: &ClusterMap, placement: &Placement) -> BTreeMap<PodId, u64> {
    let mut hashers = BTreeMap::<PodId, FxHasher>::new();
    for &pod in placement.pods.keys() {
        let hasher = hashers.entry(pod).or_default();
        for it in placement.pod_nodes(pod) {
            (it.node, it.role, it.living, it.sheds_lanes, it.moves, it.total()).hash(hasher);
        }
    }
    for (id, stripe) in map.stripes_with_ids() {
        hashers
            .entry(stripe.pod)
            .and_modify(|hasher| (id, stripe.epoch, stripe.group).hash(hasher));
    }
    hashers.into_iter().map(|(pod, hasher)| (pod, hasher.finish())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pod_is_searched_in_turn_though_nothing_has_touched_it() {
        let mut settled = SettledPods::default();
        let searches = Vec::from_iter((0..5).map(|_| {
            settled.forget_one();
            let due = Vec::from_iter((0..3).filter(|&it| !settled.contains(PodId(it), 7)));
            due.iter().for_each(|&it| settled.insert(PodId(it), 7));
            due
        }));
        assert_eq!(searches, [&[0, 1, 2][..], &[0], &[1], &[2], &[0]]);
        assert!(!settled.contains(PodId(2), 8));
    }
}
