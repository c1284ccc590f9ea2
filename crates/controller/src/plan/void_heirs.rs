//! Finds the heirs that can have saved nothing, so that a former holder may come back without their layers.
//!
//! A write is saved with an heir only if k whole holders of the other places have heard from it. So the word of m
//! of those k+m-1 places is proof, whatever has become of the heir itself (`journal/830`).

use std::collections::BTreeSet;

use cluster::{ClusterMap, LaneId, MapVersion, Stripe};

use super::PlanInput;
use super::layers::LayerFinder;

/// The lanes and origins of those heirs. Nodes vouch for that only while a stripe is halted.
pub(crate) fn find_void_heirs(
    map: &ClusterMap,
    input: &PlanInput,
) -> BTreeSet<(LaneId, MapVersion)> {
    let mut void = BTreeSet::new();
    let mut halted = map.stripes_with_ids().filter(|(_, stripe)| stripe.halted).peekable();
    if halted.peek().is_none() {
        return void;
    }
    let finder = LayerFinder::of(input);
    for (id, stripe) in halted {
        let lanes = || (0..stripe.places.len() as u8).map(|place| LaneId { stripe: id, place });
        for lane in lanes() {
            // A holder that has begun to take a layer in cannot do without the rest of it.
            for heir in stripe.stack(lane.place).iter().skip(1).filter(|it| it.may_resume) {
                let heir = (lane, heir.origin);
                let others = lanes().filter(|&other| other != lane);
                let witnesses =
                    others.filter(|&other| has_never_heard(other, heir, stripe, &finder, input));
                if witnesses.count() >= stripe.code.m.into() {
                    void.insert(heir);
                }
            }
        }
    }
    void
}

/// Whether no whole holder of the place of `lane` has heard from the `heir`, or will in this epoch.
fn has_never_heard(
    lane: LaneId,
    heir: (LaneId, MapVersion),
    stripe: &Stripe,
    finder: &LayerFinder,
    input: &PlanInput,
) -> bool {
    // If the last whole pages are older than the heir, no others have been whole there in its time.
    let last_whole = stripe.stack(lane.place).first().copied().filter(|it| it.origin < heir.1);
    let Some(node) = last_whole.map(|layer| finder.locate(lane, layer).node) else { return false };
    let report = input.reports.get(&node).filter(|_| input.is_living(node));
    report
        .is_some_and(|it| it.map_version >= Some(stripe.epoch) && it.unheard_heirs.contains(&heir))
}
