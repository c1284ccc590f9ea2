//! The room that a node keeps for lost lanes that the racks leave little choice for.
//!
//! A rack holds at most m lanes of a stripe. At 6+2 in four racks, a lost lane can so go only to its own
//! rack, however much room the others have (`journal/206`). A node finds the hosts whose loss would bring
//! it the most, if each lost lane were shared by size among the nodes that may take it, and keeps room for that.
//!
//! Every node needs that for every map. So it is worked out again only if a lane or a member has changed places,
//! and a stripe's racks are then counted once for all the hosts that are tried (`journal/345`).

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use arrayvec::ArrayVec;
use cluster::{ClusterMap, ErasureCode, NodeId, NodeSizes, Stripe};
use rustc_hash::{FxHashMap, FxHasher};

const MAX_WIDTH: usize = (ErasureCode::MAX_K + ErasureCode::MAX_M) as usize;

/// Remembers what a node may inherit, with a hash of all that it depends on.
#[derive(Default)]
pub struct RackReserve(Option<(u64, f64)>);

impl RackReserve {
    pub(crate) fn inherited_slots(
        &mut self,
        map: &ClusterMap,
        node: NodeId,
        weights: &[u32],
        spare_hosts: usize,
    ) -> f64 {
        // A member's host and rack never change.
        let mut hasher = FxHasher::default();
        (node, weights, spare_hosts).hash(&mut hasher);
        for (id, member) in &map.members {
            (id, member.pod, member.is_staying()).hash(&mut hasher);
        }
        map.settings.departures.values().for_each(|it| (&it.host, it.pod).hash(&mut hasher));
        for stripe in &map.stripes {
            stripe.pod.hash(&mut hasher);
            let proper = stripe.places.iter().flatten().filter(|it| !it.stand_in);
            proper.for_each(|it| it.node.hash(&mut hasher));
        }
        let hash = hasher.finish();
        self.0.take_if(|known| known.0 != hash);
        self.0.get_or_insert_with(|| (hash, inherited_slots(map, node, weights, spare_hosts))).1
    }
}

/// The slots' worth of lanes that `node` would inherit, at worst, if `spare_hosts` hosts of its pod had
/// failed. Those that have failed lately are among them. It is zero if no rack is large enough to matter.
fn inherited_slots(map: &ClusterMap, node: NodeId, weights: &[u32], spare_hosts: usize) -> f64 {
    let Some(layout) = Layout::around(map, node, weights) else { return 0.0 };
    let pod = map.members[&node].pod;
    let departed = map.settings.departures.values().filter(|it| it.pod == pod);
    let gone = departed.map(|it| it.host.as_str()).filter(|it| !layout.numbers.contains_key(it));

    let (mut lost, mut worst) = (Vec::new(), 0.0_f64);
    let mut spare_hosts = spare_hosts.saturating_sub(BTreeSet::from_iter(gone).len());
    loop {
        let (slots, with_each_host) = layout.inherited_slots(&lost, spare_hosts > 0);
        let next = with_each_host.into_iter().max_by(|one, other| one.1.total_cmp(&other.1));
        worst = worst.max(slots).max(next.map_or(0.0, |(_, slots)| slots));
        let Some((host, _)) = next.filter(|_| spare_hosts > 1) else { return worst };
        lost.push(host);
        spare_hosts -= 1;
    }
}

/// The nodes that stay, by host and rack, and the stripes of one node's pod. Each node counts by its
/// [size](NodeSizes).
struct Layout<'a> {
    numbers: BTreeMap<&'a str, usize>,
    hosts: Vec<Host>,
    nodes_by_rack: Vec<usize>,
    own_host: usize,
    own_size: u32,
    /// The hosts of each stripe's proper holders that stay, and the stripe's weight and code.
    stripes: Vec<(ArrayVec<usize, MAX_WIDTH>, u32, ErasureCode)>,
}

#[derive(Clone, Copy)]
struct Host {
    rack: usize,
    nodes: usize,
}

/// What one stripe has of a rack.
#[derive(Clone, Copy, Default)]
struct RackUse {
    lanes: usize,
    /// The nodes on the hosts of those lanes, and on the rack's lost hosts.
    nodes: usize,
}

impl<'a> Layout<'a> {
    /// It is `None` unless some rack has more hosts than a stripe may use.
    fn around(map: &'a ClusterMap, node: NodeId, weights: &[u32]) -> Option<Self> {
        let sizes = NodeSizes::of(map);
        let (mut numbers, mut racks) = (BTreeMap::new(), BTreeMap::new());
        let (mut hosts, mut host_of) = (Vec::new(), FxHashMap::default());
        for (&id, member) in map.members.iter().filter(|(_, it)| it.is_staying()) {
            let host = *numbers.entry(member.profile.host.as_str()).or_insert_with(|| {
                let name = member.profile.rack.as_ref().ok_or(&member.profile.host);
                let next = racks.len();
                hosts.push(Host { rack: *racks.entry(name).or_insert(next), nodes: 0 });
                hosts.len() - 1
            });
            hosts[host].nodes += sizes.size(&member.profile) as usize;
            host_of.insert(id, host);
        }
        let (mut hosts_by_rack, mut nodes_by_rack) = (vec![0; racks.len()], vec![0; racks.len()]);
        for host in &hosts {
            hosts_by_rack[host.rack] += 1;
            nodes_by_rack[host.rack] += host.nodes;
        }
        let least_m = map.stripes_with_ids().map(|(_, stripe)| stripe.code.m).min()?;
        hosts_by_rack.into_iter().max().filter(|&most| most > least_m.into())?;

        let hosts_of = |stripe: &Stripe| {
            let proper = stripe.placed().filter(|(_, it)| !it.stand_in);
            proper.filter_map(|(_, it)| host_of.get(&it.node).copied()).collect()
        };
        let (own_host, pod) = (*host_of.get(&node)?, map.members[&node].pod);
        let in_pod = map.stripes.iter().zip(weights).filter(|(stripe, _)| stripe.pod == pod);
        let stripes =
            in_pod.map(|(stripe, &weight)| (hosts_of(stripe), weight, stripe.code)).collect();
        let own_size = sizes.size(&map.members[&node].profile);
        Some(Self { numbers, hosts, nodes_by_rack, own_host, own_size, stripes })
    }

    /// What the node would inherit if these hosts were `lost`. If it `tries_more`, also what it would with each
    /// other host of the stripes lost too.
    ///
    /// Other pods count as takers, since they get the lanes that a stripe's own has no room for.
    fn inherited_slots(&self, lost: &[usize], tries_more: bool) -> (f64, Vec<(usize, f64)>) {
        let own = self.hosts[self.own_host];
        let nodes: usize = self.nodes_by_rack.iter().sum();
        // A host takes one lane of a stripe at most.
        let share = |lanes: usize, barred: usize| {
            lanes as f64 * f64::from(self.own_size)
                / nodes.saturating_sub(barred).max(lanes * own.nodes).max(1) as f64
        };

        let mut racks = vec![RackUse::default(); self.nodes_by_rack.len()];
        lost.iter().for_each(|&it| racks[self.hosts[it].rack].nodes += self.hosts[it].nodes);
        let lost_nodes: usize = lost.iter().map(|&it| self.hosts[it].nodes).sum();

        let mut is_tried = vec![false; self.hosts.len()];
        self.stripes.iter().flat_map(|it| &it.0).for_each(|&it| is_tried[it] = tries_more);
        lost.iter().chain([&self.own_host]).for_each(|&it| is_tried[it] = false);
        let tried = Vec::from_iter((0..self.hosts.len()).filter(|&it| is_tried[it]));

        let (mut total, mut gains) = (0.0, vec![0.0; self.hosts.len()]);
        for (hosts, weight, code) in self.stripes.iter().filter(|it| !it.0.contains(&self.own_host))
        {
            let m = usize::from(code.m);
            let barred_in = |rack: usize, it: RackUse| match it.lanes < m {
                true => it.nodes,
                false => self.nodes_by_rack[rack],
            };
            let left = || hosts.iter().copied().filter(|host| !lost.contains(host));
            let (mut lanes, mut barred) = (code.width(), lost_nodes);
            for Host { rack, nodes } in left().map(|it| self.hosts[it]) {
                let was = racks[rack];
                racks[rack] = RackUse { lanes: was.lanes + 1, nodes: was.nodes + nodes };
                barred = barred + barred_in(rack, racks[rack]) - barred_in(rack, was);
                lanes -= 1;
            }
            let (weight, own_lanes) = (f64::from(*weight), racks[own.rack].lanes);
            let now = if own_lanes < m { share(lanes, barred) } else { 0.0 };
            total += weight * now;
            for host in left() {
                let rack = self.hosts[host].rack;
                if own_lanes < m + usize::from(rack == own.rack) {
                    let then = RackUse { lanes: racks[rack].lanes - 1, ..racks[rack] };
                    let barred = barred + barred_in(rack, then) - barred_in(rack, racks[rack]);
                    gains[host] += weight * (share(lanes + 1, barred) - now);
                }
            }
            // The loss of any other host leaves fewer takers.
            for &host in tried.iter().take_while(|_| now > 0.0) {
                let Host { rack, nodes } = self.hosts[host];
                if racks[rack].lanes < m && !hosts.contains(&host) {
                    gains[host] += weight * (share(lanes, barred + nodes) - now);
                }
            }
            for Host { rack, nodes } in left().map(|it| self.hosts[it]) {
                racks[rack] = RackUse { lanes: 0, nodes: racks[rack].nodes - nodes };
            }
        }
        (total, tried.into_iter().map(|host| (host, total + gains[host])).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::time::Instant;

    use cluster::MemberState;

    use super::*;
    use crate::growth::tests::{SIX_TWO, first_map};

    /// The same as [`Layout::inherited_slots`], by listing the takers of each stripe.
    fn counted_slots(layout: &Layout, lost: &[usize]) -> f64 {
        let slots = layout.stripes.iter().map(|(hosts, weight, code)| {
            let left = Vec::from_iter(hosts.iter().filter(|it| !lost.contains(it)));
            let may_take = |host: &usize| {
                let is_near = |it: &&&usize| layout.hosts[***it].rack == layout.hosts[*host].rack;
                left.iter().filter(is_near).count() < code.m.into()
                    && !hosts.contains(host)
                    && !lost.contains(host)
            };
            let takers = (0..layout.hosts.len()).filter(may_take).map(|it| layout.hosts[it].nodes);
            let even = (code.width() - left.len()) as f64 / takers.sum::<usize>() as f64;
            let most = 1.0 / layout.hosts[layout.own_host].nodes as f64;
            if may_take(&layout.own_host) { f64::from(*weight) * even.min(most) } else { 0.0 }
        });
        slots.sum::<f64>() * f64::from(layout.own_size)
    }

    #[test]
    fn each_trial_agrees_with_a_count_of_the_takers() {
        for (racks, nodes_per_host) in [(&[4; 4][..], 1), (&[8, 6, 5, 4], 2), (&[3, 3, 3, 2, 1], 3)]
        {
            let mut map = first_map(SIX_TWO, racks, nodes_per_host);
            let (weights, nodes) =
                (map.stripe_weights(), Vec::from_iter(map.members.keys().copied()));
            map.members.get_mut(&nodes[0]).unwrap().state = MemberState::Silent;
            for &node in &nodes[1..] {
                let layout = Layout::around(&map, node, &weights).unwrap();
                for lost in [&[][..], &[(layout.own_host + 1) % layout.hosts.len()]] {
                    let (slots, with_each_host) = layout.inherited_slots(lost, true);
                    assert!((slots - counted_slots(&layout, lost)).abs() < 1e-6);
                    assert_eq!(with_each_host.len(), layout.hosts.len() - 1 - lost.len());
                    for (host, slots) in with_each_host {
                        let counted = counted_slots(&layout, &[lost, &[host]].concat());
                        assert!(
                            (slots - counted).abs() < 1e-6,
                            "{racks:?}: {slots}, not {counted}"
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn the_reserve_is_kept_until_a_lane_or_a_member_changes_places() {
        let map = first_map(SIX_TWO, &[8, 6, 5, 4], 1);
        let (weights, &node) = (map.stripe_weights(), map.members.keys().next().unwrap());
        let is_kept_after = |change: &dyn Fn(&mut ClusterMap)| {
            let (mut reserve, mut map) = (RackReserve::default(), map.clone());
            reserve.inherited_slots(&map, node, &weights, 2);
            reserve.0.as_mut().unwrap().1 = -1.0;
            change(&mut map);
            reserve.inherited_slots(&map, node, &weights, 2) < 0.0
        };
        assert!(is_kept_after(&|map| map.stripes[3].places[0].as_mut().unwrap().whole = false));
        assert!(!is_kept_after(&|map| map.stripes[3].places[0].as_mut().unwrap().stand_in = true));
        assert!(!is_kept_after(&|map| map.stripes[3].places[7] = None));
        assert!(!is_kept_after(
            &|map| map.members.last_entry().unwrap().get_mut().state = MemberState::Dead
        ));
    }

    /// Both are timed in turn, at their best, so a busy machine changes little.
    #[test]
    #[allow(clippy::disallowed_methods, reason = "the test reads the clock")]
    fn the_reserve_in_a_pod_of_960_nodes_takes_little_longer_than_a_count_of_their_lanes() {
        let map = first_map(SIX_TWO, &[12, 8, 6, 4], 32);
        let (weights, &node) = (map.stripe_weights(), map.members.keys().next().unwrap());
        let time = |work: &dyn Fn()| {
            let began = Instant::now();
            work();
            began.elapsed()
        };
        let times = Vec::from_iter((0..100).map(|_| {
            let reserve = time(&|| _ = black_box(inherited_slots(&map, node, &weights, 2)));
            (reserve, time(&|| _ = black_box(map.lane_counts())))
        }));
        let reserve = times.iter().map(|it| it.0).min().unwrap();
        let count = times.iter().map(|it| it.1).min().unwrap();
        assert!(reserve < 3 * count, "{reserve:?} against {count:?}");
    }
}
