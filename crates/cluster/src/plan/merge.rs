//! Joins two timelines again.
//!
//! A store that is restored just after a change lets another controller make a different one, and
//! nodes that took the first can never take the second. But stripes know nothing of each other, so
//! unless both timelines altered the same stripe, one map can be the future of both.

use crate::{Map, Stripe, Version};

/// The map at `version` that descends from both, if there is one. Where nothing hangs on the
/// choice, it follows `ours`.
pub(crate) fn merge(ours: &Map, theirs: &Map, version: Version) -> Option<Map> {
    if ours.cluster != theirs.cluster || !ours.has_shape_of(theirs) {
        return None;
    }
    let later = |(our, their): (&Stripe, &Stripe)| {
        let later = if ours.history.includes(their.epoch) {
            our
        } else {
            theirs.history.includes(our.epoch).then_some(their)?
        };
        Some(Stripe { epoch: if our == their { our.epoch } else { version }, ..later.clone() })
    };
    let mut merged = Map {
        history: ours.history.union(&theirs.history).continued(&[], version).ok()?,
        stripes: ours.stripes.iter().zip(&theirs.stripes).map(later).collect::<Option<_>>()?,
        ..ours.clone()
    };
    for node in merged.lane_counts().into_keys() {
        merged.members.entry(node).or_insert_with(|| theirs.members[&node].clone());
    }
    merged.validate().is_ok().then_some(merged)
}
