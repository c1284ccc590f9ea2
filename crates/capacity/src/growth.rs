//! One node's limits on writes.

use std::collections::BTreeSet;

use cluster::{
    COVERED_LANES, ClusterMap, ErasureCode, LANE_OVERHEAD_BYTES, NodeId, NodeSizes, PodId,
    SPARE_HOSTS, Stripe, fillable_share, lane_share, nodes_after_losses,
};
use itertools::Itertools;

use crate::pod_hosts::PodHosts;
use crate::pod_stripes::PodStripes;
use crate::rack_reserve::RackReserve;

/// How far a node's lanes may grow by writes.
#[derive(Clone, Copy)]
pub struct GrowthLimits {
    /// The bound on all its lanes together.
    pub total_bytes: u64,
    /// The bound on one lane. A lost lane must fit into the spare memory of one other node, beside
    /// other lost lanes. So a lane may take the even share of its slots, and a quarter of that memory
    /// besides, for a few large keys.
    pub lane_bytes: u64,
    /// The part of the total that parity lanes may take. See `parity_share`.
    pub parity_bytes: u64,
}

impl GrowthLimits {
    /// The limits of a node whose memory has no bound.
    pub const UNBOUNDED: Self =
        Self { total_bytes: u64::MAX, lane_bytes: u64::MAX, parity_bytes: u64::MAX };

    /// These limits and one part in `divisor` more, within the `room_bytes` that the node has for all lanes.
    pub fn raised(self, divisor: u64, room_bytes: u64) -> Self {
        let raise = |bytes: u64| bytes.saturating_add(bytes / divisor);
        Self {
            total_bytes: raise(self.total_bytes).min(room_bytes),
            lane_bytes: raise(self.lane_bytes),
            parity_bytes: raise(self.parity_bytes),
        }
    }
}

/// The memory that a node has for lanes.
#[derive(Clone, Copy)]
pub struct LaneRoom {
    /// What all its lanes together may take.
    pub bytes: u64,
    /// What is charged for each lane beyond the [`COVERED_LANES`].
    pub overhead_bytes: u64,
}

/// What so many lanes take beyond their pages, their files and a node's fixed costs.
pub fn lane_overhead(lanes: u64, bytes_each: u64) -> u64 {
    lanes.saturating_sub(COVERED_LANES) * bytes_each
}

impl LaneRoom {
    /// The room of a node that has this bound on its memory.
    pub fn of(memory_bytes: u64) -> Self {
        Self { bytes: lane_share(memory_bytes), overhead_bytes: LANE_OVERHEAD_BYTES }
    }

    /// Lanes may grow only so far that the rest of the pod could rebuild the lanes of its
    /// [`SPARE_HOSTS`] largest hosts. A further twentieth is kept free, since lost lanes will not
    /// be spread evenly. Where racks narrow the choice of heirs, the `reserve` keeps more.
    ///
    /// Hosts that have failed lately still count, and their lanes take their share of the limit with
    /// them to their heirs. So the pod takes as much data after those failures as before.
    ///
    /// The overhead of the lanes that the node would have by then is kept free too. So it is writes that
    /// pay for that, and no rebuild waits for it (journal/590).
    pub fn growth(self, map: &ClusterMap, node: NodeId, reserve: &mut RackReserve) -> GrowthLimits {
        if !map.members.contains_key(&node) {
            return GrowthLimits::UNBOUNDED;
        }
        self.growth_and_slot_bytes(map, node, reserve).0
    }

    /// A member's limits, and what they allow a lane for each of its slots if all slots take the same.
    pub(crate) fn growth_and_slot_bytes(
        self,
        map: &ClusterMap,
        node: NodeId,
        reserve: &mut RackReserve,
    ) -> (GrowthLimits, u64) {
        let me = &map.members[&node];
        let own_size = u64::from(NodeSizes::of(map).size(&me.profile));
        // Slots seldom divide evenly: in a large cluster a few lanes have two where the others have one.
        let mut weights = map.stripe_weights();
        let stripes = PodStripes::of(map, me.pod, &weights);
        let code = stripes.mean_code();
        let hosts = PodHosts::of(map, me.pod, code);
        let sizes = hosts.sizes();
        let survivors = &sizes[..sizes.len().saturating_sub(SPARE_HOSTS)];
        let surviving: u64 = survivors.iter().sum();
        let pod_size = sizes.iter().sum::<u64>().max(own_size);
        let most_lanes = lanes_after_losses(map, node, own_size, &sizes);
        let room_bytes = self.bytes.saturating_sub(lane_overhead(most_lanes, self.overhead_bytes));
        let usable_bytes = fillable_share(room_bytes);
        let bytes_per_size = usable_bytes as f64 / own_size as f64;

        // What this node could hold if lost lanes were shared out in proportion to size.
        let pod_bytes = usable_bytes * surviving.max(own_size) / pod_size;
        let has_groups = map.stripes.iter().any(|it| it.pod == me.pod && it.group.is_some());
        let even_bytes = stripes.mean(|code| {
            let share = hosts.share_beside_a_group(code.width()).filter(|_| has_groups);
            share.map_or(pod_bytes, |it| pod_bytes.min((usable_bytes as f64 * it) as u64))
        });
        let packed_bytes = hosts.packed_bytes(room_bytes, pod_lanes(map, me.pod));
        let even_bytes = even_bytes.min(packed_bytes * surviving.max(own_size) / pod_size);
        // Unequal hosts and racks may rule that out. Every node of the pod then cuts its limit by the same factor,
        // or the lanes of the large ones would grow beyond what the small ones can inherit.
        let wanted_size = even_bytes as f64 / bytes_per_size * pod_size as f64 / own_size as f64;
        let wanted_size = wanted_size / code.width;
        let place_size = hosts.place_limit(code, wanted_size);
        let even_bytes = (even_bytes as f64 * (place_size / wanted_size)) as u64;
        let slot_bytes = even_bytes * pod_size / own_size / stripes.lane_weight();
        let sharing_size = hosts.size_per_place(&me.profile.host, code);
        let own_part = sharing_size.map_or(1.0, |size| own_size as f64 / size);
        let even_bytes = even_bytes.min((place_size * bytes_per_size * own_part).ceil() as u64);

        let most_slots =
            held_lanes(map, node, &weights).iter().map(|lane| lane.weight).max().unwrap_or(1);
        map.unlimited_targets().for_each(|stripe| weights[usize::from(stripe.0)] = 0);
        let lanes = held_lanes(map, node, &weights);
        let held_slots = lanes.iter().map(|lane| lane.weight).sum::<u64>().max(1);
        let mut total_bytes = (slot_bytes * held_slots).clamp(even_bytes, room_bytes);
        let inherited_slots = reserve.inherited_slots(map, node, &weights, SPARE_HOSTS);
        if inherited_slots > 0.0 {
            let own_part = held_slots as f64 / (held_slots as f64 + inherited_slots);
            total_bytes = total_bytes.min((usable_bytes as f64 * own_part) as u64);
        }
        let slot_bytes = slot_bytes.min(total_bytes / held_slots);

        let share_bytes = total_bytes * most_slots / held_slots;
        let heir_size = hosts.surest_heir(code.width.ceil() as usize).unwrap_or(own_size);
        let spare_bytes = (room_bytes - pod_bytes) * heir_size.min(own_size) / own_size;
        let lane_bytes = (share_bytes + share_bytes.max(spare_bytes) / 4).min(spare_bytes);
        let parity_size = lanes.iter().filter(|lane| lane.is_parity).map(|lane| {
            let part = lane.weight as f64 / stripes.place_weight_at(lane.code);
            part * parity_share(lane.code, survivors) as f64
        });
        let parity_bytes = (parity_size.sum::<f64>() * bytes_per_size) as u64;
        // The sums follow the slots that the node holds. One that has only a few lanes, as after a return, would
        // refuse a large key while it was all but empty (`journal/1723`). The floor is beyond what heirs are sure to
        // have room for, so it must not reach a node that has anything like its share of lanes.
        let least_bytes = lane_bytes.min(even_bytes / 16);
        let limits = GrowthLimits {
            total_bytes: total_bytes.max(least_bytes),
            lane_bytes,
            parity_bytes: parity_bytes.max(least_bytes),
        };
        (limits, slot_bytes)
    }
}

/// The limits that a member of `map` sets itself.
pub fn growth_limits(map: &ClusterMap, node: NodeId) -> GrowthLimits {
    let room = map.members[&node].profile.memory_bytes.map(LaneRoom::of);
    room.map_or(GrowthLimits::UNBOUNDED, |it| it.growth(map, node, &mut RackReserve::default()))
}

/// How many nodes of a member's pod have failed, have not been replaced, and are no longer members.
pub fn nodes_lost_for_good(map: &ClusterMap, node: NodeId) -> usize {
    let pod = map.members.get(&node).map(|member| member.pod);
    let departed = map.settings.departures.iter().filter(|(_, it)| Some(it.pod) == pod);
    departed.filter(|(address, _)| !is_member(map, address)).count()
}

/// The parts of a member's limits, in thousandths, that would leave its pod room to rebuild two more hosts, and one more.
/// A loss that no spare host could repair needs no room, and is left out. So is one for which the limits leave room.
pub fn permilles_for_further_losses(map: &ClusterMap, node: NodeId, room: LaneRoom) -> Vec<u64> {
    let slot_bytes =
        |map: &ClusterMap| room.growth_and_slot_bytes(map, node, &mut RackReserve::default()).1;
    let (pod, now) = (map.members[&node].pod, slot_bytes(map));
    let code = PodStripes::of(map, pod, &map.stripe_weights()).mean_code();
    let lost = map.settings.departures.iter();
    let lost = lost.filter(|(address, it)| it.pod == pod && !is_member(map, address));
    let lost_hosts = Vec::from_iter(lost.map(|(_, it)| &it.host).unique());
    // Limits leave room for two losses, so each lost host that is still counted stands for one of those.
    let permille_with = |counted: &[&String]| {
        let mut smaller = map.clone();
        (smaller.settings.departures)
            .retain(|address, it| is_member(map, address) || counted.contains(&&it.host));
        let hosts = PodHosts::of(&smaller, pod, code).sizes().len();
        let is_repairable = hosts.saturating_sub(SPARE_HOSTS) as f64 >= code.width;
        (1000 * slot_bytes(&smaller)).checked_div(now).filter(|&it| is_repairable && it < 1000)
    };
    (0..SPARE_HOSTS).filter_map(|count| permille_with(lost_hosts.get(..count)?)).collect()
}

fn is_member(map: &ClusterMap, client_address: &str) -> bool {
    map.members.values().any(|member| member.profile.client_address == client_address)
}

/// A lane that takes up a node's memory.
pub(crate) struct HeldLane {
    code: ErasureCode,
    pub is_parity: bool,
    pub weight: u64,
}

pub(crate) fn held_lanes(map: &ClusterMap, node: NodeId, weights: &[u32]) -> Vec<HeldLane> {
    let stripes = map.stripes.iter().zip(weights).filter(|(stripe, _)| is_in(stripe, node));
    let lanes = stripes.flat_map(|(stripe, &weight)| {
        let code = stripe.code;
        let lane =
            move |place| HeldLane { code, is_parity: place >= code.k, weight: weight.into() };
        places_in(stripe, node).map(lane)
    });
    lanes.collect()
}

fn is_in(stripe: &Stripe, node: NodeId) -> bool {
    stripe.places.iter().flatten().any(|it| it.node == node)
        || stripe.incoming.is_some_and(|it| it.holder.node == node)
        || stripe.layers.iter().any(|it| it.node == node)
}

/// The place of each lane that takes up a node's memory. A layer counts as the lane that it was, or else
/// a node that has been given only some of its lanes back would have no room for those to grow.
fn places_in(stripe: &Stripe, node: NodeId) -> impl Iterator<Item = u8> + use<> {
    let held = stripe.holders().map(|(place, it)| (place, it.node));
    let kept =
        stripe.layers.iter().filter(|it| it.recorded.is_none()).map(|it| (it.place, it.node));
    let places = held.chain(kept).filter(|&(_, it)| it == node).map(|(place, _)| place);
    BTreeSet::from_iter(places).into_iter()
}

fn pod_lanes(map: &ClusterMap, pod: PodId) -> u64 {
    map.stripes.iter().filter(|it| it.pod == pod).map(|it| it.places.len() as u64).sum()
}

/// How many lanes a node has to reckon with: its share of its pod's after the loss of [`SPARE_HOSTS`], or
/// those that it has now if they are more.
fn lanes_after_losses(map: &ClusterMap, node: NodeId, own_size: u64, host_sizes: &[u64]) -> u64 {
    let pod = map.members[&node].pod;
    let held = map.stripes.iter().filter(|it| is_in(it, node)).flat_map(|it| places_in(it, node));
    (pod_lanes(map, pod) * own_size)
        .div_ceil(nodes_after_losses(host_sizes, map.code))
        .max(held.count() as u64)
}

/// The [size](NodeSizes) that one parity of each of a pod's stripes may take together, given that of each of the hosts
/// that the pod would be left with, the smallest first.
///
/// With just k+m hosts left there is no choice of placement. Each host must hold one lane of every
/// stripe, and that may be the longest lane of each, however much room the other hosts have. A
/// parity is as long as the longest lane. So every lost lane fits if no node's parities take more
/// than their stripes' share of the smallest host. Each further host is another choice, so a wide pod never
/// meets this bound.
fn parity_share(code: ErasureCode, survivors: &[u64]) -> u64 {
    let choices = 1 + survivors.len().saturating_sub(code.width());
    survivors.iter().take(choices).sum::<u64>().max(1)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::BTreeMap;

    use cluster::{CompressionMode, MapVersion, NodeProfile};
    use controller::BootstrapConfig;
    use testkit::samples;

    use super::*;

    pub const SIX_TWO: ErasureCode = ErasureCode { k: 6, m: 2 };
    const NODE_BYTES: u64 = 14 << 30;

    /// A new cluster, with so many hosts in each of its `racks`.
    pub fn first_map(code: ErasureCode, racks: &[usize], nodes_per_host: usize) -> ClusterMap {
        let hosts = racks.iter().enumerate().flat_map(|(rack, &hosts)| vec![rack; hosts]);
        let nodes = hosts.enumerate().flat_map(|host| vec![host; nodes_per_host]);
        let node = |(index, (host, rack))| {
            let (host, rack) = (format!("host-{host}"), Some(format!("rack-{rack}")));
            (samples::node_id(index), NodeProfile { host, rack, ..samples::member(index).profile })
        };
        let nodes = BTreeMap::from_iter(nodes.enumerate().map(node));
        let config = BootstrapConfig {
            code,
            nodes: nodes.len(),
            stripes: None,
            pod_hosts: code.pod_hosts(),
            repair_bytes_per_s: None,
            compression: CompressionMode::Fast,
            hash_key: 1,
        };
        config.first_map(&nodes, 1, MapVersion(1)).unwrap()
    }

    /// What each slot can take if all take the same, and what any one can take beyond that.
    fn room_of_a_slot(map: &ClusterMap) -> (u64, u64) {
        let weights = map.stripe_weights();
        let nodes = Vec::from_iter(map.members.keys().map(|&node| {
            let stripes = map.stripes.iter().zip(&weights);
            let held = stripes.filter(|(it, _)| it.placed().any(|(_, it)| it.node == node));
            let slots = Vec::from_iter(held.map(|(_, &slots)| u64::from(slots)));
            let limits = LaneRoom::of(NODE_BYTES).growth(map, node, &mut RackReserve::default());
            (limits, slots.iter().sum::<u64>().max(1), slots.into_iter().max().unwrap_or(1))
        }));
        let even =
            nodes.iter().map(|(it, all, most)| (it.total_bytes / all).min(it.lane_bytes / most));
        let even = even.min().unwrap();
        (even, nodes.iter().map(|(it, _, most)| it.lane_bytes - most * even).min().unwrap())
    }

    #[test]
    fn six_terabytes_and_a_few_large_keys_fit_on_240_servers() {
        for racks in [&[24; 10][..], &[60; 4]] {
            let (even_bytes, more_bytes) = room_of_a_slot(&first_map(SIX_TWO, racks, 4));
            assert!(even_bytes * 16_384 > 7_000_000_000_000, "a slot takes {even_bytes} bytes");
            assert!(more_bytes > 300_000_000, "a lane takes only {more_bytes} bytes more");
        }
    }

    #[test]
    fn a_pod_keeps_room_only_for_the_losses_that_its_spare_hosts_could_repair() {
        let after_two_losses = |hosts: usize| {
            let mut map = first_map(ErasureCode { k: 3, m: 2 }, &vec![1; hosts], 1);
            let (&node, member) = map.members.first_key_value().unwrap();
            let pod = member.pod;
            for host in ["lost", "gone"].map(str::to_owned) {
                let departure = cluster::Departure {
                    host: host.clone(),
                    rack: None,
                    pod,
                    since_unix_s: 0,
                    memory_bytes: None,
                };
                map.settings.departures.insert(host, departure);
            }
            permilles_for_further_losses(&map, node, LaneRoom::of(NODE_BYTES))
        };
        // The limits are for the hosts that are left. Each further loss takes one of those.
        for (hosts, survivors) in [(5, &[][..]), (6, &[5]), (7, &[5, 6])] {
            let permilles = after_two_losses(hosts);
            assert_eq!(permilles.len(), survivors.len(), "{hosts} hosts: {permilles:?}");
            for (permille, left) in permilles.iter().zip(survivors) {
                assert!(permille.abs_diff(1000 * left / hosts as u64) < 20, "{permilles:?}");
            }
        }
    }

    /// Fills every slot evenly, and gives the lanes of the `lost` hosts to the emptiest nodes that may have
    /// them. Returns how many bytes the fullest then holds.
    fn fullest_without(map: &ClusterMap, slot_bytes: u64, lost: [&str; 2]) -> u64 {
        let profile = |node: &NodeId| &map.members[node].profile;
        let is_left = |node: &NodeId| !lost.contains(&profile(node).host.as_str());
        let stripes = map.stripes.iter().zip(map.stripe_weights()).map(|(stripe, slots)| {
            let nodes = Vec::from_iter(stripe.placed().map(|(_, it)| it.node).filter(is_left));
            (nodes, u64::from(slots) * slot_bytes)
        });
        let (stripes, mut held) = (Vec::from_iter(stripes), BTreeMap::<NodeId, u64>::new());
        for (nodes, bytes) in &stripes {
            nodes.iter().for_each(|node| *held.entry(*node).or_default() += bytes);
        }
        for (mut nodes, bytes) in stripes {
            while nodes.len() < map.code.width() {
                let is_allowed = |heir: &NodeId| {
                    let in_rack = nodes.iter().filter(|it| profile(it).rack == profile(heir).rack);
                    in_rack.count() < map.code.m.into()
                        && nodes.iter().all(|it| profile(it).host != profile(heir).host)
                };
                let heir =
                    held.keys().copied().filter(is_allowed).min_by_key(|it| held[it]).unwrap();
                *held.get_mut(&heir).unwrap() += bytes;
                nodes.push(heir);
            }
        }
        held.into_values().max().unwrap()
    }

    #[test]
    fn a_full_cluster_has_room_for_any_two_hosts_whatever_its_racks() {
        let four_two = ErasureCode { k: 4, m: 2 };
        for (code, racks, nodes_per_host) in [
            (SIX_TWO, &[4; 4][..], 1),
            (SIX_TWO, &[6; 4], 1),
            (SIX_TWO, &[6; 4], 4),
            (SIX_TWO, &[8, 6, 5, 4], 1),
            (SIX_TWO, &[3; 5], 1),
            (SIX_TWO, &[5; 5], 1),
            (SIX_TWO, &[4; 6], 2),
            (four_two, &[4; 3], 1),
        ] {
            let map = first_map(code, racks, nodes_per_host);
            let (slot_bytes, _) = room_of_a_slot(&map);
            let hosts = BTreeSet::from_iter(map.members.values().map(|it| &*it.profile.host));
            let mut worst_bytes = 0;
            for &one in &hosts {
                for &other in hosts.range(..one) {
                    worst_bytes = worst_bytes.max(fullest_without(&map, slot_bytes, [one, other]));
                }
            }
            let fullness = worst_bytes as f64 / lane_share(NODE_BYTES) as f64;
            let data_bytes = slot_bytes * 16_384 * code.width() as u64 / u64::from(code.k);
            let at_rest = data_bytes as f64 / (map.members.len() as u64 * NODE_BYTES) as f64;
            println!(
                "{code} in {racks:?} with {nodes_per_host} a host: {at_rest:.2}, {fullness:.2}"
            );
            assert!((0.8..=1.0).contains(&fullness), "{racks:?}: a node is {fullness:.2} full");
        }
    }

    #[test]
    fn writes_leave_room_for_the_overhead_of_the_lanes_that_a_node_would_have_after_two_losses() {
        let limits = LaneRoom::of(256 << 20);
        let all_bytes = limits.bytes;
        for stripes in [40, 1000, 4000] {
            let map = samples::map(10, stripes);
            let growth = |&node| limits.growth(&map, node, &mut RackReserve::default()).total_bytes;
            let lanes = (stripes * map.code.width()) as u64 / 8;
            let page_bytes = map.members.keys().map(growth).sum::<u64>() / 8;
            let fullness =
                (page_bytes + lane_overhead(lanes, LANE_OVERHEAD_BYTES)) as f64 / all_bytes as f64;
            assert!((0.9..=1.0).contains(&fullness), "{stripes} stripes: {fullness:.2} full");
        }
    }

    #[test]
    fn a_node_with_one_lane_has_room_for_a_large_key() {
        for racks in [&[3; 4][..], &[1; 9]] {
            let mut map = first_map(SIX_TWO, racks, 1);
            let holder = map.stripes[0].places[7].as_mut().unwrap();
            let neighbour = std::mem::replace(&mut holder.node, samples::node_id(99));
            let mut newcomer = map.members[&neighbour].clone();
            newcomer.profile.host = "new".to_owned();
            map.members.insert(samples::node_id(99), newcomer);
            let limits = LaneRoom::of(NODE_BYTES).growth(
                &map,
                samples::node_id(99),
                &mut RackReserve::default(),
            );
            let key_bytes = limits.lane_bytes.min(limits.total_bytes).min(limits.parity_bytes);
            assert!(key_bytes > NODE_BYTES / 40, "{racks:?}: a key may take {key_bytes} bytes");
        }
    }

    #[test]
    fn a_node_has_as_much_room_for_its_lanes_while_they_are_layers() {
        let mut map = samples::map(10, 40);
        let node = map.stripes[0].places[0].unwrap().node;
        let room = |map: &ClusterMap| {
            let limits = LaneRoom::of(1 << 30).growth(map, node, &mut RackReserve::default());
            (limits.total_bytes, limits.lane_bytes, limits.parity_bytes)
        };
        let usual = room(&map);

        let held = map.stripes.clone();
        for stripe in &mut map.stripes {
            let Some((place, _)) = stripe.placed().find(|(_, it)| it.node == node) else {
                continue;
            };
            stripe.layers.extend(stripe.stack(place));
            stripe.places[usize::from(place)] = None;
        }
        assert_eq!(room(&map), usual, "before any is given back");

        map.stripes.iter_mut().zip(held).for_each(|(stripe, held)| stripe.places = held.places);
        assert_eq!(room(&map), usual, "while all catch up");
    }

    #[test]
    fn a_request_for_a_wider_code_lowers_no_limit_while_the_stripes_have_the_old_one() {
        for (hosts, nodes_per_host) in [(10, 1), (11, 2), (14, 1)] {
            let mut map = first_map(ErasureCode { k: 4, m: 2 }, &vec![1; hosts], nodes_per_host);
            let limits = |map: &ClusterMap| {
                let of_node = |&node| {
                    let limits = LaneRoom::of(NODE_BYTES);
                    let growth = limits.growth(map, node, &mut RackReserve::default());
                    (growth.total_bytes, growth.lane_bytes, growth.parity_bytes)
                };
                Vec::from_iter(map.members.keys().map(of_node))
            };
            let before = limits(&map);
            map.code = SIX_TWO;
            assert_eq!(limits(&map), before, "{hosts} hosts of {nodes_per_host}");
        }
    }
}
