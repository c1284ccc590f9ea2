//! Holds back the stripes whose surviving lanes may be out of date (`journal/722`).
//!
//! If most votes have lost their memory, the map goes on by the vote's last resort. The lost voters may have
//! chosen later versions before that, which the store has forgotten too. In those, any k of a stripe's places
//! could have replaced the other holders and saved writes, and nothing is left that could tell.
//!
//! Such a stripe is **unverified**. It is halted, and otherwise stays exactly as it is. Its survivors are then
//! too few for a lease, so they serve nothing until enough holders are back with their memory, or an operator
//! says whether to keep or drop their lanes.

use std::collections::BTreeSet;

use cluster::{
    ClusterMap, Holder, LaneId, Layer, MapVersion, NodeId, NodeProfile, Stripe, StripeId, Voters,
};

use super::MapBuilder;

/// The stripes of `map` that are unverified, if just these processes are `heard`. `is_kept` tells whether one of them
/// has the pages of a lane and an origin.
pub(crate) fn find_unverified<'a>(
    map: &ClusterMap,
    voters: &Voters,
    heard: impl IntoIterator<Item = &'a NodeProfile>,
    is_kept: impl Fn(LaneId, MapVersion) -> bool,
) -> BTreeSet<StripeId> {
    let heard = Vec::from_iter(heard);
    // Exactly half of the votes are no quorum, but neither were the other half.
    let may_lack_versions = 2 * voters.count(heard.iter().copied()) < voters.total_votes();
    // The next version may have other voters, whose majority says nothing of this one. So the doubt is stored.
    let mut stripes = map.settings.unverified_stripes.clone();
    if may_lack_versions {
        stripes.extend(map.stripes_with_ids().map(|(id, _)| id));
    }
    let memories = BTreeSet::from_iter(heard.iter().map(|profile| profile.vote_id));
    let is_forgotten = |node: NodeId| !memories.contains(&map.members[&node].profile.vote_id);
    stripes.retain(|&id| {
        let is_kept = |it: Layer| is_kept(LaneId { stripe: id, place: it.place }, it.origin);
        count_forgotten_places(map.stripe(id), is_forgotten, is_kept)
            >= map.stripe(id).code.k.into()
    });
    stripes
}

/// Records the `unverified` stripes, and halts them.
pub(crate) fn halt_unverified(builder: &mut MapBuilder, unverified: BTreeSet<StripeId>) {
    for &id in &unverified {
        // Unlike other halts, this leaves a planned move in the map. Its target may have taken the place over,
        // and a lease needs the grants of both.
        if !builder.map.stripe(id).halted {
            builder.stripe_mut(id).halted = true;
        }
    }
    builder.map.settings.unverified_stripes = unverified;
}

/// How many places could have served in a later version with only forgotten nodes knowing of it.
fn count_forgotten_places(
    stripe: &Stripe,
    is_forgotten: impl Fn(NodeId) -> bool,
    is_kept: impl Fn(Layer) -> bool,
) -> usize {
    // A stand-in becomes a place's holder only on a node of its own, or once a layer below it is lost (`journal/4311`).
    let stays_a_stand_in = |place, holder: Holder| {
        stripe.is_provisional(place)
            && stripe.placed().any(|(_, it)| it.node == holder.node && !it.stand_in)
            && stripe.layers_of(place).all(|layer| layer.copies().any(&is_kept))
    };
    let holders = stripe.holders();
    let holders =
        holders.filter(|&(place, it)| is_forgotten(it.node) && !stays_a_stand_in(place, it));
    let mut places = BTreeSet::from_iter(holders.map(|(place, _)| place));
    // A former holder needs its heir in order to return, but it does not need a stand-in.
    let could_return = |&place: &u8| {
        stripe.layers_of(place).all(|layer| layer.copies().any(|it| is_forgotten(it.node)))
    };
    places.extend(stripe.provisional_places().filter(could_return));
    places.len()
}

#[cfg(test)]
mod tests {
    use cluster::{PlannedMove, PodId};

    use super::*;

    fn holder(node: u64) -> Holder {
        let version = MapVersion(1);
        Holder {
            node: NodeId(node),
            incarnation: version,
            whole: true,
            has_resumed: false,
            stand_in: false,
            origin: version,
        }
    }

    /// Node 6 is about to take the first place from node 0, or has been given it.
    #[test]
    fn a_place_is_forgotten_if_its_forgotten_nodes_could_have_served_it_alone() {
        let plain = Stripe {
            epoch: MapVersion(1),
            pod: PodId(0),
            group: None,
            places: (0..6).map(|node| Some(holder(node))).collect(),
            layers: Vec::new(),
            incoming: None,
            recordings: Vec::new(),
            halted: false,
            code: cluster::ErasureCode { k: 4, m: 2 },
            born: Default::default(),
            stage: Default::default(),
        };
        let replaced = |stand_in| {
            let Holder { node, incarnation, origin, .. } = holder(0);
            let mut stripe = plain.clone();
            stripe.layers.push(Layer {
                place: 0,
                node,
                incarnation,
                origin,
                recorded: None,
                stand_in: false,
                may_resume: false,
            });
            stripe.places[0] = Some(Holder { whole: false, stand_in, ..holder(6) });
            stripe
        };
        let moving =
            Stripe { incoming: Some(PlannedMove { place: 0, holder: holder(6) }), ..plain.clone() };
        let counts = |stripe: &Stripe| {
            [0, 6].map(|it| count_forgotten_places(stripe, |node| node.0 == it, |_| true))
        };
        assert_eq!(counts(&plain), [1, 0]);
        assert_eq!(counts(&moving), [1, 1]);
        assert_eq!(counts(&replaced(false)), [0, 1]);
        assert_eq!(counts(&replaced(true)), [1, 1]);

        let mut doubled = replaced(true);
        doubled.places[0] = Some(Holder { whole: false, stand_in: true, ..holder(5) });
        let count = |is_kept| count_forgotten_places(&doubled, |node| node.0 == 5, |_| is_kept);
        assert_eq!(
            [true, false].map(count),
            [1, 2],
            "one node is one place, while the layer lasts"
        );
    }
}
