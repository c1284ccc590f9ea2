//! Shortens `CLUSTER SLOTS` by having two nodes trade data lanes, once their pod has nothing else to move.
//!
//! The lanes of a vacant role go one by one to whichever node is lightest, so each is a range of its own:
//!
//! ```text
//! A A B A A C D C      A gives its last lane for the one of B, and D trades with C.
//! A A A A B C C D
//! ```
//!
//! A trade changes no node's load, leaves no fewer lanes at home, and removes at least one range. So trading ends,
//! and gives the other kinds of move nothing to undo (`journal/1083`).

use std::collections::BTreeSet;
use std::ops::Range;

use cluster::{ClusterMap, NodeId, PodId};
use itertools::Itertools;
use rustc_hash::FxHashMap;

use super::moves::{MAX_MOVES_PER_NODE, can_start_moves};
use super::placement::Fit;
use super::slot_order::next_holder;
use super::{MapBuilder, Placement, PlanInput};

/// Each range that goes costs two moves or more, so trading stops at this many for each master.
const MAX_RANGES_PER_MASTER: usize = 4;
/// Both nodes take part in every move of a trade, and all its moves begin together.
const MAX_TRADED_LANES: usize = MAX_MOVES_PER_NODE / 2;

/// Neighbouring data lanes of one node, by their indexes in the map's slots.
type Span = Range<usize>;

/// Starts trades within these `pods`, while the slot map is too long.
pub(super) fn tidy_slot_map(
    builder: &mut MapBuilder,
    placement: &mut Placement,
    input: &PlanInput,
    pods: &BTreeSet<PodId>,
) {
    if pods.is_empty() {
        return;
    }
    let mut owners = SlotOwners::of(&builder.map);
    let runs = Vec::from_iter(owners.runs());
    let mut runs_by_node = FxHashMap::<NodeId, Vec<Span>>::default();
    runs.iter()
        .for_each(|run| runs_by_node.entry(owners.0[run.start]).or_default().push(run.clone()));
    let mut excess = runs.len().saturating_sub(MAX_RANGES_PER_MASTER * runs_by_node.len());

    let short = runs.into_iter().filter(|run| run.len() <= MAX_TRADED_LANES);
    for run in short.sorted_by_key(Span::len) {
        if excess == 0 {
            return;
        }
        let rules = TradeRules { map: &builder.map, placement, input, pods };
        // A lane at home leaves only in return for one that comes home, and that trade is found from the other side.
        if rules.count_at_home(&run, owners.0[run.start]) == run.len() {
            continue;
        }
        let offers =
            owners.offers(&run, &runs_by_node).map(|it| (owners.ranges_saved(&run, &it), it));
        let allowed = offers.filter(|(saved, other)| *saved > 0 && rules.allow(&run, other));
        let Some((saved, other)) = allowed.max_by_key(|&(saved, _)| saved) else { continue };
        excess = excess.saturating_sub(saved);
        for (one, other) in run.zip(other) {
            owners.0.swap(one, other);
            for (index, from) in [(one, owners.0[other]), (other, owners.0[one])] {
                let (lane, to) = (builder.map.slots[index].lane, owners.0[index]);
                assert!(builder.start_move(lane, to), "only settled lanes are traded");
                placement.record_move(from, to, lane, builder.map.stripe(lane.stripe));
            }
        }
    }
}

/// The node that will have each of the map's ranges of slots, once all moves are over.
struct SlotOwners(Vec<NodeId>);

impl SlotOwners {
    fn of(map: &ClusterMap) -> Self {
        let owners =
            map.slots.iter().map(|it| next_holder(map.stripe(it.lane.stripe), it.lane.place));
        Self(owners.map(|owner| owner.expect("data places are never vacant")).collect())
    }

    fn runs(&self) -> impl Iterator<Item = Span> {
        self.0.chunk_by(|one, next| one == next).scan(0, |end, run| {
            *end += run.len();
            Some(*end - run.len()..*end)
        })
    }

    /// The spans for which a trade could join two ranges: those beside another run of the same node, and the ends
    /// of its neighbours' runs. Some may be out of date.
    fn offers(
        &self,
        run: &Span,
        runs_by_node: &FxHashMap<NodeId, Vec<Span>>,
    ) -> impl Iterator<Item = Span> {
        let length = run.len();
        let runs_at = |index: Option<usize>| {
            index.and_then(|it| runs_by_node.get(self.0.get(it)?)).into_iter().flatten()
        };
        let beside_own = runs_at(Some(run.start))
            .flat_map(move |it| [it.start.checked_sub(length), Some(it.end)]);
        let of_neighbours = runs_at(run.start.checked_sub(1)).chain(runs_at(Some(run.end)));
        let ends = of_neighbours.flat_map(move |it| [Some(it.start), it.end.checked_sub(length)]);
        let spans = beside_own.chain(ends).flatten().map(move |start| start..start + length);
        spans.filter(|span| {
            span.end <= self.0.len() && (span.end <= run.start || run.end <= span.start)
        })
    }

    /// How many fewer ranges there would be, if two spans of one length changed places.
    fn ranges_saved(&self, one: &Span, other: &Span) -> usize {
        let traded = |index: usize| match index {
            _ if one.contains(&index) => self.0[other.start + (index - one.start)],
            _ if other.contains(&index) => self.0[one.start + (index - other.start)],
            _ => self.0[index],
        };
        let mut edges = [one.start, one.end, other.start, other.end];
        edges.sort_unstable();
        let inner = || edges.into_iter().dedup().filter(|edge| (1..self.0.len()).contains(edge));
        let before = inner().filter(|&edge| self.0[edge - 1] != self.0[edge]).count();
        before.saturating_sub(inner().filter(|&edge| traded(edge - 1) != traded(edge)).count())
    }
}

struct TradeRules<'a> {
    map: &'a ClusterMap,
    placement: &'a Placement,
    input: &'a PlanInput<'a>,
    pods: &'a BTreeSet<PodId>,
}

impl TradeRules<'_> {
    fn allow(&self, one: &Span, other: &Span) -> bool {
        let lanes = |span: &Span| self.map.slots[span.clone()].iter().map(|range| range.lane);
        let owner = |span| lanes(span).map(|lane| self.map.owner(lane).node).all_equal_value();
        let (Ok(first), Ok(second)) = (owner(one), owner(other)) else { return false };
        let weight = |span| lanes(span).map(|lane| self.placement.weight(lane.stripe)).sum::<u32>();
        let at_home =
            |[a, b]: [NodeId; 2]| self.count_at_home(one, a) + self.count_at_home(other, b);
        weight(one) == weight(other)
            && self.may_take(second, one)
            && self.may_take(first, other)
            && at_home([second, first]) >= at_home([first, second])
            // A stripe has one move at a time.
            && lanes(one).chain(lanes(other)).map(|lane| lane.stripe).all_unique()
    }

    fn count_at_home(&self, span: &Span, node: NodeId) -> usize {
        let node = self.placement.member_load(node);
        let lanes = self.map.slots[span.clone()].iter().map(|range| range.lane);
        lanes
            .filter(|it| {
                self.placement.fit(node, it.place, self.map.stripe(it.stripe)) == Fit::Home
            })
            .count()
    }

    fn may_take(&self, node: NodeId, span: &Span) -> bool {
        let (placement, taker) = (self.placement, self.placement.member_load(node));
        let suits = self.map.slots[span.clone()].iter().all(|range| {
            let (lane, stripe) = (range.lane, self.map.stripe(range.lane.stripe));
            // Anywhere else, the lane would bar another from its home or its seat.
            let is_out_of_the_way = match placement.fit(taker, lane.place, stripe) {
                Fit::Home => taker.seat == Some(lane.place),
                _ => placement.kind_at_home_on(taker, stripe).is_none(),
            };
            stripe.pod == taker.pod
                && stripe.epoch <= self.map.version()
                && is_out_of_the_way
                && can_start_moves(stripe, self.input)
                && placement.fitting([taker].into_iter(), lane, stripe).next().is_some()
        });
        suits
            && self.pods.contains(&taker.pod)
            && !taker.sheds_lanes
            && taker.moves + 2 * span.len() <= MAX_MOVES_PER_NODE
    }
}
