//! Which old stripes are converted together, in which order, and where their successors go.
//!
//! Take the slots as a table with a row for each data place, and a column for each stripe. From 4+2 to 10+2, a *block*
//! is five columns that are a fifth of the table apart:
//!
//! ```text
//! a b c . .   a b c . .   a b c . .   a b c . .   a b c . .      (four such rows)
//! ```
//!
//! The twenty lanes of block `a` make two new stripes, and those of `b` two whose slots follow theirs. So the new
//! stripes come in long runs, as in a new cluster, and `CLUSTER SLOTS` stays small. The table that a block leaves
//! behind has the same form, so no plan needs to be stored (`journal/981`).

use std::collections::BTreeMap;

use cluster::{
    ClusterMap, GroupId, HashSlot, NodeId, NodeSizes, PodId, Stripe, StripeId, StripeStage,
};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::cut::Slots;
use crate::plan::pods::{holds_stripes, staying_members};
use crate::plan::slot_order::stripes_in_order;
use crate::plan::stable_hash;

const ALL_SLOTS: f64 = HashSlot::COUNT as f64;

/// Divides the `waiting` stripes, each with its number of slots, into blocks for lanes of `lane_slots`.
pub(super) fn find_blocks(
    map: &ClusterMap,
    waiting: &BTreeMap<StripeId, u32>,
    lane_slots: f64,
) -> Vec<Vec<StripeId>> {
    let mut tables = BTreeMap::<u8, Vec<StripeId>>::new();
    for id in stripes_in_order(map).filter(|id| waiting.contains_key(id)) {
        tables.entry(map.stripe(id).code.k).or_default().push(id);
    }
    // How many lanes of one stripe are followed by lanes of another.
    let joints = map.slots.iter().map(|range| range.lane.stripe).tuple_windows::<(_, _)>().counts();
    let mut blocks = Vec::new();
    for (k, columns) in tables {
        let (old_k, new_k) = (usize::from(k), usize::from(map.code.k));
        let segments = (1..=new_k).find(|it| (it * old_k).is_multiple_of(new_k)).unwrap_or(new_k);
        let slots: u32 = columns.iter().map(|id| waiting[id]).sum();
        let old_lane_slots = f64::from(slots) / (columns.len() * old_k) as f64;
        // Lanes are merged by taking several neighbouring columns of each segment.
        let width = (lane_slots / old_lane_slots).round().max(1.0) as usize;
        let chains =
            columns.chunk_by(|one, next| 2 * joints.get(&(*one, *next)).unwrap_or(&0) >= old_k);
        let parts = Vec::from_iter(chains.flat_map(|chain| {
            let count = ((chain.len() + width / 2) / width).max(1);
            (0..count)
                .map(move |it| &chain[chain.len() * it / count..chain.len() * (it + 1) / count])
        }));
        let count = parts.len() / segments;
        let block = |index: usize| {
            let parts = parts.iter().skip(index).step_by(count).take(segments);
            Vec::from_iter(parts.copied().flatten().copied())
        };
        blocks.extend((0..count).map(block));
        if count == 0 {
            blocks.push(columns);
        }
    }
    blocks
}

/// How full each node will be once the present batches have ended.
pub(super) struct FutureLoads {
    loads: FxHashMap<NodeId, f64>,
    sizes: NodeSizes,
}

impl FutureLoads {
    pub fn of(map: &ClusterMap) -> Self {
        let mut loads = Self { loads: FxHashMap::default(), sizes: NodeSizes::of(map) };
        for (stripe, weight) in map.stripes.iter().zip(map.stripe_weights()) {
            if !matches!(stripe.stage, StripeStage::Source { .. }) {
                loads.add(map, stripe, weight.into());
            }
        }
        loads
    }

    pub fn add(&mut self, map: &ClusterMap, stripe: &Stripe, weight: f64) {
        for (_, holder) in stripe.placed() {
            let size = self.sizes.size(&map.members[&holder.node].profile);
            *self.loads.entry(holder.node).or_default() += weight / f64::from(size);
        }
    }

    /// The index of the block whose holders are fullest. So every node loses its old lanes as it gets new ones.
    pub fn most_urgent(&self, map: &ClusterMap, blocks: &[Vec<StripeId>]) -> Option<usize> {
        let urgency = |block: &Vec<StripeId>| {
            let holders = || block.iter().flat_map(|&id| map.stripe(id).placed());
            // A high power lets the fullest nodes decide.
            let sum: f64 = holders().map(|(_, holder)| self.loads[&holder.node].powi(8)).sum();
            // Positive floats are in the order of their bits.
            ((sum / holders().count() as f64).to_bits(), stable_hash(block[0]))
        };
        (0..blocks.len()).max_by_key(|&index| urgency(&blocks[index]))
    }
}

/// A pod, and one of its groups if it has any.
pub(super) type Home = (PodId, Option<GroupId>);

/// One home's share of the slots, and how much of it the new stripes have taken.
struct Quota {
    home: Home,
    share: f64,
    taken: f64,
}

/// Chooses the homes of new stripes.
pub(super) struct Homes {
    quotas: Vec<Quota>,
    /// The last stripe's. Stripes with neighbouring slots are best kept together.
    latest: Option<usize>,
}

impl Homes {
    pub fn of(map: &ClusterMap, is_outdated: impl Fn(StripeId) -> bool) -> Self {
        let (sizes, mut quotas) = (NodeSizes::of(map), Vec::new());
        for (pod, members) in staying_members(map) {
            if !holds_stripes(&members, map.code) {
                continue;
            }
            let size: u32 = members.iter().map(|member| sizes.size(&member.profile)).sum();
            let mut groups =
                Vec::from_iter(members.iter().filter_map(|it| it.role).map(|it| Some(it.group)));
            groups.sort_unstable();
            groups.dedup();
            groups.resize(groups.len().max(1), None);
            let share = f64::from(size) / groups.len() as f64;
            quotas.extend(groups.into_iter().map(|group| Quota {
                home: (pod, group),
                share,
                taken: 0.0,
            }));
        }
        let total: f64 = quotas.iter().map(|quota| quota.share).sum();
        quotas.iter_mut().for_each(|quota| quota.share *= ALL_SLOTS / total);
        let slots = map.slots_by_stripe();
        for (id, stripe) in map.stripes_with_ids().filter(|&(id, _)| !is_outdated(id)) {
            if let Ok(index) =
                quotas.binary_search_by_key(&(stripe.pod, stripe.group), |it| it.home)
            {
                quotas[index].taken += f64::from(slots[usize::from(id.0)]);
            }
        }
        Self { quotas, latest: None }
    }

    /// The home for a stripe with these `lanes`, of `k`. That is the `former` home of its keys if they have one, or
    /// else the one that a new cluster would give it. If that is full, it is the last stripe's, or else the emptiest.
    pub fn choose(&mut self, lanes: &[Slots], k: u8, former: Option<Home>) -> Option<Home> {
        let slots = lanes.iter().map(|lane| lane.len()).sum::<usize>() as f64;
        let mut column = (f64::from(lanes[0].start) * f64::from(k)) % ALL_SLOTS + slots / 2.0;
        let by_column = self.quotas.iter().position(|quota| {
            column -= quota.share;
            column < 0.0
        });
        let by_former = self.quotas.iter().position(|quota| Some(quota.home) == former);
        let fill =
            |index: usize| (self.quotas[index].taken + slots / 2.0) / self.quotas[index].share;
        let has_room = |&index: &usize| self.quotas[index].taken < self.quotas[index].share;
        let emptiest = || (0..self.quotas.len()).min_by(|&a, &b| fill(a).total_cmp(&fill(b)));
        let index = by_former
            .or(by_column)
            .into_iter()
            .chain(self.latest)
            .find(has_room)
            .or_else(emptiest)?;
        self.latest = Some(index);
        self.quotas[index].taken += slots;
        Some(self.quotas[index].home)
    }
}
