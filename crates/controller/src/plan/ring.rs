//! A first layout in which each node has few peers, and yet a rebuild reads from many.
//!
//! The nodes stand in a ring. A stripe's parities are on neighbours, and its data lanes are at the
//! same distances on either side. Every node is the first parity of as many stripes.
//!
//! ```text
//! . . . D D D . . . P Q . . . D D D . . .      one stripe at 6+2
//! ```
//!
//! Since the pattern is symmetric, the nodes that a node sends deltas to are also those that it
//! gets them from: eight at 6+2. But it shares stripes with nearly all of a ring of 24, and all of
//! those send pages for its rebuild (`journal/089`).
//!
//! Where hosts run several nodes, the nth nodes of a pod's hosts make a ring of their own, a
//! *plane*. Each plane orders the hosts differently, so that a host's rebuild spreads wider still.

use std::collections::BTreeMap;

use cluster::{ClusterMap, ErasureCode, NodeId, NodeProfile, PodId};
use itertools::Itertools;

use super::domains::{RackId, lanes_per_rack};
use super::stable_hash;

/// About the furthest that a data lane is from the parities, which bounds the search for a pattern.
const MAX_GAP: usize = 12;

type PlaneMember<'a> = (NodeId, &'a NodeProfile);

/// For each of a pod's `stripes`, a node for each place. Where racks are uneven, some of these
/// crowd a rack, and a plane that is too small to hold a stripe is left out.
pub(super) fn suggest_holders(map: &ClusterMap, pod: PodId, stripes: usize) -> Vec<Vec<NodeId>> {
    let mut patterns = Vec::new();
    for (index, plane) in planes(map, pod).into_iter().enumerate() {
        let Ok(per_rack) = lanes_per_rack(plane.iter().map(|it| it.1), map.code) else { continue };
        let ring = ring_order(plane, stable_hash((map.cluster.0, index)));
        let offsets = best_offsets(&ring, map.code, per_rack);
        for first in 0..ring.len() {
            patterns.push(turned(&ring, &offsets, first).map(|it| it.0).collect::<Vec<_>>());
        }
    }
    // The stripes of the last, partial round are spaced evenly, so that no node has many of them.
    let (count, extra) = (patterns.len(), stripes.checked_rem(patterns.len()).unwrap_or(0));
    let last_round = (0..extra).map(|nth| &patterns[nth * count / extra]);
    patterns.iter().cycle().take(stripes - extra).chain(last_round).cloned().collect()
}

fn planes(map: &ClusterMap, pod: PodId) -> Vec<Vec<PlaneMember<'_>>> {
    let (mut planes, mut seen) = (Vec::<Vec<_>>::new(), BTreeMap::new());
    for (&node, member) in map.members.iter().filter(|(_, member)| member.pod == pod) {
        let earlier: &mut usize = seen.entry(&member.profile.host).or_default();
        planes.resize_with(planes.len().max(*earlier + 1), Vec::new);
        planes[*earlier].push((node, &member.profile));
        *earlier += 1;
    }
    planes
}

/// A random order in which each rack's hosts are evenly spaced.
fn ring_order(mut plane: Vec<PlaneMember<'_>>, seed: u64) -> Vec<PlaneMember<'_>> {
    plane.sort_by_key(|&(node, _)| stable_hash((seed, node)));
    let mut racks: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for member in plane {
        racks.entry(RackId::of(member.1)).or_default().push(member);
    }
    let mut angles = Vec::new();
    for (rack, members) in racks {
        let angle = |nth: usize| ((2 * nth + 1) << 16) / members.len();
        let tiebreak = stable_hash((seed, rack));
        angles.extend(members.iter().enumerate().map(|(nth, &it)| ((angle(nth), tiebreak), it)));
    }
    angles.sort_by_key(|&(angle, _)| angle);
    angles.into_iter().map(|(_, member)| member).collect()
}

/// Each place's distance from the first parity. Of the patterns that suit the racks, this is the one
/// with the fewest peers, among those that need no node for over two thirds of another's rebuild.
fn best_offsets(ring: &[PlaneMember], code: ErasureCode, per_rack: usize) -> Vec<usize> {
    let (size, k, m) = (ring.len(), usize::from(code.k), usize::from(code.m));
    let with_gaps = |gaps: Vec<usize>| -> Vec<usize> {
        let data = gaps.into_iter().flat_map(|gap| [m + gap, size - 1 - gap]);
        data.take(k).chain(0..m).collect()
    };
    let rank = |offsets: &Vec<usize>| {
        let (data, parities) = offsets.split_at(k);
        let peers = distances(data, parities, size).chain(distances(parities, data, size));
        // A node shares a stripe with the one at some distance as often as that distance occurs.
        let shared = distances(offsets, offsets, size).filter(|&it| it > 0).sorted();
        let shared: Vec<_> = shared.dedup_with_count().map(|(count, _)| count).collect();
        let most_shared = shared.iter().copied().fold(2 * code.width() / 3, usize::max);
        let unevenness: usize = shared.iter().map(|count| count * count).sum();
        (most_shared, peers.sorted().dedup().count(), unevenness)
    };
    let crowded_stripes = |offsets: &[usize]| {
        let is_crowded = |&first: &usize| {
            let racks = turned(ring, offsets, first).map(|it| RackId::of(it.1));
            racks.sorted().dedup_with_count().any(|(lanes, _)| lanes > per_rack)
        };
        (0..size).filter(is_crowded).count()
    };
    let gaps = 0..(size - m).div_ceil(2).min(MAX_GAP.max(k));
    let patterns = gaps.combinations(k.div_ceil(2)).map(with_gaps);
    let mut patterns: Vec<_> =
        patterns.filter(|offsets| offsets.iter().sorted().dedup().count() == k + m).collect();
    patterns.sort_by_cached_key(rank);
    let fitting = patterns.iter().find(|offsets| crowded_stripes(offsets) == 0);
    let best = fitting.or_else(|| patterns.iter().min_by_key(|offsets| crowded_stripes(offsets)));
    best.expect("the plane can hold a stripe").clone()
}

fn distances(from: &[usize], to: &[usize], size: usize) -> impl Iterator<Item = usize> {
    from.iter().flat_map(move |from| to.iter().map(move |to| (to + size - from) % size))
}

/// The holders of the stripes whose first parity is at `first`.
fn turned<'a>(
    ring: &[PlaneMember<'a>],
    offsets: &[usize],
    first: usize,
) -> impl Iterator<Item = PlaneMember<'a>> {
    offsets.iter().map(move |offset| ring[(first + offset) % ring.len()])
}
