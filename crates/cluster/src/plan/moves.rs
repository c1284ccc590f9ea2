//! Which planned moves to start: off stand-ins and draining nodes, into place, and towards even.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::layout::{Kind, Site};
use super::{Draft, Layout, Outlook};
use crate::{Holder, Incoming, LaneId, NodeId, PodId, Stripe};

/// The most moves that a node takes part in at once. Each costs a copy of a lane.
const MOVES_PER_NODE: usize = 4;
/// A node this near to its pod's mean is left alone.
const TOLERANCE: f64 = 0.03;

/// Whether a move may start in the stripe.
pub(super) fn is_calm(stripe: &Stripe, outlook: &Outlook) -> bool {
    let is_sound = |holder: Holder| holder.whole && outlook.is_living(holder.node);
    !stripe.halted && stripe.incoming.is_none() && stripe.placed().all(|(_, it)| is_sound(it))
}

/// Starts as many moves as are called for and allowed.
pub(crate) fn start_moves(draft: &mut Draft, outlook: &Outlook) {
    let mut mover = Mover { layout: Layout::of(&draft.map, outlook), draft };
    let mut movable: BTreeMap<NodeId, Vec<LaneId>> = BTreeMap::new();
    let mut troubled = outlook.congested.clone();
    for id in mover.draft.stripe_ids() {
        let stripe = mover.draft.map.stripe(id);
        if is_calm(stripe, outlook) {
            for (place, holder) in stripe.placed() {
                movable.entry(holder.node).or_default().push(LaneId { stripe: id, place });
            }
        } else if stripe.incoming.is_none() && !stripe.halted {
            troubled.insert(stripe.pod);
        }
    }

    for (&node, lanes) in &movable {
        lanes.iter().for_each(|&lane| mover.correct(node, lane));
    }
    // Evenness can wait until a pod has its protection back, and a calm network.
    let pods = mover.layout.pods.keys().filter(|pod| !troubled.contains(pod));
    for pod in pods.copied().collect::<Vec<_>>() {
        let is_quiet = mover.layout.pod_sites(pod).all(|site| site.moves == 0);
        for kind in [Kind::Data, Kind::Parity] {
            while mover.even_out(pod, kind, is_quiet, &movable) {}
        }
    }
}

/// Finds a lane of a draining node that has nowhere to go, if there is one.
pub(crate) fn check_drains(draft: &Draft, outlook: &Outlook) -> Result<(), LaneId> {
    let mut layout = Layout::of(&draft.map, outlook);
    for (id, stripe) in draft.map.each_stripe() {
        let mut drained = stripe.clone();
        for (place, holder) in stripe.placed() {
            if layout.site(holder.node).draining {
                let lane = LaneId { stripe: id, place };
                let heir = layout.replacement(lane, &drained);
                let heir = heir.filter(|&node| !layout.site(node).draining).ok_or(lane)?;
                layout.book(heir, lane, &drained);
                drained.places[usize::from(place)] = Some(draft.tenure(heir));
            }
        }
    }
    Ok(())
}

struct Mover<'a> {
    draft: &'a mut Draft,
    layout: Layout,
}

impl Mover<'_> {
    /// Moves a lane that is where it should not be.
    fn correct(&mut self, from: NodeId, lane: LaneId) {
        let (stripe, site) = (self.draft.map.stripe(lane.stripe), self.layout.site(from));
        if stripe.incoming.is_some() || !is_free(site) {
            return;
        }
        let is_stand_in = stripe.places[usize::from(lane.place)].is_some_and(|it| it.stand_in);
        let to = if is_stand_in || site.draining {
            self.layout.replacement(lane, stripe).map(|node| self.layout.site(node))
        } else if !self.layout.is_well_placed(from, lane, stripe) {
            self.layout.destination(lane, stripe)
        } else {
            None
        };
        if let Some(to) = to.filter(|to| is_free(to) && (is_stand_in || !to.draining)) {
            self.start(lane, from, to.node);
        }
    }

    /// Moves one lane from a heavy node to a light one, and tells whether it found one to move.
    ///
    /// Each such move lowers the sum of the squares of this kind's loads, or keeps that and lowers
    /// the same of the totals, so they come to an end. While others are under way only nodes above
    /// the mean give, or a light node would give in place of a busy one and later have to take.
    fn even_out(
        &mut self,
        pod: PodId,
        kind: Kind,
        is_quiet: bool,
        movable: &BTreeMap<NodeId, Vec<LaneId>>,
    ) -> bool {
        let mut sites: Vec<_> = self.layout.pod_sites(pod).collect();
        sites.sort_by_key(|site| Reverse((site.load(kind), site.total())));
        let load = |site: &Site| f64::from(site.load(kind));
        let mean = sites.iter().map(|site| load(site)).sum::<f64>() / sites.len() as f64;
        let is_worth = |from: &Site, to: &Site, lane: LaneId| {
            let weight = self.layout.weight(lane.stripe);
            (from.load(kind), from.total()) > (to.load(kind) + weight, to.total() + weight)
                && (load(from) - mean).max(mean - load(to)) > mean * TOLERANCE
        };
        let Some(lightest) = sites.iter().rev().find(|site| is_free(site)) else { return false };

        let mut givers = sites.iter().filter(|it| is_free(it) && (is_quiet || load(it) > mean));
        let found = givers.find_map(|from| {
            let lanes = movable.get(&from.node)?.iter().copied();
            let mut lanes = lanes.filter(|lane| self.layout.kind(lane.place) == kind);
            lanes.find_map(|lane| {
                let stripe = self.draft.map.stripe(lane.stripe);
                let is_open = stripe.incoming.is_none() && stripe.pod == pod;
                let hopeful = is_open && is_worth(from, lightest, lane);
                let to = hopeful.then(|| self.layout.destination(lane, stripe))??;
                let is_due = is_quiet || load(to) < mean;
                (is_free(to) && is_due && is_worth(from, to, lane))
                    .then_some((lane, from.node, to.node))
            })
        });
        found.map(|(lane, from, to)| self.start(lane, from, to)).is_some()
    }

    fn start(&mut self, lane: LaneId, from: NodeId, to: NodeId) {
        let incoming = Incoming { place: lane.place, holder: self.draft.tenure(to) };
        let stripe = self.draft.alter(lane.stripe);
        stripe.incoming = Some(incoming);
        self.layout.book_move(from, to, lane, stripe);
    }
}

fn is_free(site: &Site) -> bool {
    site.moves < MOVES_PER_NODE
}
