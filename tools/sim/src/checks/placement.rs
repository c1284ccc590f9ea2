//! The placement rules that every version of the map must obey, whatever has failed.

use std::collections::BTreeSet;

use cluster::{ClusterMap, LaneId, Layer, MapVersion, MemberState, NodeProfile, Stripe, StripeId};
use itertools::Itertools;

use super::{FailureRecord, Violation};

/// Checks where each version of the map has put the stripes' pages.
#[derive(Default)]
pub struct SpreadCheck {
    /// The copies that failures have left of a recording, by their origins, with any that have been added since.
    remnants: BTreeSet<(LaneId, BTreeSet<MapVersion>)>,
}

impl SpreadCheck {
    pub fn check(
        &mut self,
        before: Option<&ClusterMap>,
        map: &ClusterMap,
        failures: &FailureRecord,
    ) -> Result<(), Violation> {
        for (id, stripe) in map.stripes_with_ids() {
            let former = before.and_then(|it| it.stripes.get(usize::from(id.0)));
            for &layer in stripe.layers.iter().filter(|it| it.recorded.is_some()) {
                let began = |it: &Layer| it.recorded.map(|it| it.began);
                let mut stack = former.into_iter().flat_map(|it| it.stack(layer.place));
                let was = stack.find(|it| began(it) == began(&layer)).unwrap_or(layer);
                let (lane, origins) = copy_set(id, layer);
                let mut dropped =
                    was.copies().filter(|it| !origins.contains(&it.origin)).peekable();
                // Only a node that is up can say that it has lost a copy. An absent one's is dropped by choice.
                let is_up =
                    |node| map.members.get(&node).is_some_and(|it| it.state == MemberState::Up);
                let is_remnant = match dropped.peek() {
                    None => self.remnants.contains(&copy_set(id, was)),
                    Some(_) => dropped.any(|it| is_up(it.node) && failures.has_failed(lane, it)),
                };
                if is_remnant || origins.len() == 1 {
                    self.remnants.insert((lane, origins));
                }
            }
            check_recorders(id, stripe, map, |it| self.remnants.contains(&copy_set(id, it)))?;
        }
        check_holders(before, map)
    }
}

/// Checks that the copies which failures have left of each recording would do by themselves, as they must once there
/// has been time to renew them.
pub fn check_recordings_renewed(
    map: &ClusterMap,
    failures: &FailureRecord,
) -> Result<(), Violation> {
    for (id, stripe) in map.stripes_with_ids() {
        let mut left = Stripe { layers: Vec::new(), recordings: Vec::new(), ..stripe.clone() };
        for place in stripe.provisional_places() {
            let lane = LaneId { stripe: id, place };
            for layer in
                stripe.stack(place).into_iter().filter(|_| failures.machines(lane).is_some())
            {
                let is_left = |it| layer.recorded.is_none() || !failures.has_failed(lane, it);
                let layer = layer.keeping_copies(is_left).expect("the place has not failed");
                let mut racks = layer.keepers().map(|it| &map.members[&it.node].profile.rack);
                if layer.recorded.is_some() && racks.all_equal() {
                    let host = map.members[&layer.node].profile.host.clone();
                    return Err(Violation::BadPlacement(id, host));
                }
                left.layers.push(layer);
            }
        }
        check_recorders(id, &left, map, |_| false)?;
    }
    Ok(())
}

fn copy_set(stripe: StripeId, layer: Layer) -> (LaneId, BTreeSet<MapVersion>) {
    (LaneId { stripe, place: layer.place }, layer.keepers().map(|it| it.origin).collect())
}

/// Checks that the loss of a host would cost a stripe one lane at most, and that of a rack m.
/// Stand-ins are the exception, which is why they take no writes. So are racks that the operator lets be crowded, but
/// such a rack may gain a lane only while no other way is left. It keeps those that it had in the version `before`.
fn check_holders(before: Option<&ClusterMap>, map: &ClusterMap) -> Result<(), Violation> {
    let up = map.members.values().filter(|member| member.state == MemberState::Up);
    let hosts_up =
        Vec::from_iter(BTreeSet::from_iter(up.map(|it| (&it.profile.rack, &it.profile.host))));
    for (id, stripe) in map.stripes_with_ids() {
        let homes = proper_homes(stripe, map);
        let racks = hosts_up.chunk_by(|one, next| one.0 == next.0);
        let places: usize = racks.map(|hosts| hosts.len().min(stripe.code.m.into())).sum();
        let lacks_racks = places < stripe.code.width();
        for home in &homes {
            let has_gained = count_in_rack(home, &homes)
                > before.map_or(0, |it| places_with_pages(home, id, it));
            let may_crowd = map.settings.rebuilds_lost_racks && (lacks_racks || !has_gained);
            let on_host = homes.iter().filter(|other| other.host == home.host).count();
            if on_host > 1 || (is_in_crowded_rack(home, &homes, stripe) && !may_crowd) {
                return Err(Violation::BadPlacement(id, home.host.clone()));
            }
        }
    }
    Ok(())
}

/// Tries every set of up to m hosts of a stripe that has recordings: none may take more places than it has hosts. A
/// recording that has lost a copy has already met a failure, and is left out.
fn check_recorders(
    id: StripeId,
    stripe: &Stripe,
    map: &ClusterMap,
    is_remnant: impl Fn(Layer) -> bool,
) -> Result<(), Violation> {
    let places = || 0..stripe.places.len() as u8;
    if !places().any(|place| stripe.has_been_recorded(place)) {
        return Ok(());
    }
    let host = |node| &map.members[&node].profile.host;
    let hosts = BTreeSet::from_iter(stripe.nodes().map(host));
    let mut stacks = Vec::from_iter(places().map(|place| stripe.stack(place)));
    stacks.iter_mut().for_each(|stack| stack.retain(|&it| !it.stand_in && !is_remnant(it)));
    for failed in (1..=stripe.code.m.into()).flat_map(|count| hosts.iter().combinations(count)) {
        let has_failed = |node| failed.contains(&&host(node));
        let is_lost = |&place: &u8| {
            let holder = stripe.places[usize::from(place)].filter(|it| !it.stand_in);
            let mut layers = stacks[usize::from(place)].iter();
            holder.is_some_and(|it| has_failed(it.node))
                || layers.any(|layer| layer.copies().all(|it| has_failed(it.node)))
        };
        if places().filter(is_lost).count() > failed.len() {
            return Err(Violation::BadPlacement(id, failed.iter().join(" and ")));
        }
    }
    Ok(())
}

/// Whether some rack has more than m lanes of the stripe.
pub fn is_crowded(stripe: &Stripe, map: &ClusterMap) -> bool {
    let homes = proper_homes(stripe, map);
    homes.iter().any(|home| is_in_crowded_rack(home, &homes, stripe))
}

/// How many places of a stripe have pages in the rack of `home`. A holder that comes back adds none.
fn places_with_pages(home: &NodeProfile, id: StripeId, map: &ClusterMap) -> usize {
    let Some(stripe) = map.stripes.get(usize::from(id.0)) else { return 0 };
    let holders = stripe.placed().map(|(place, it)| (place, it.node, it.stand_in));
    let layers = stripe
        .layers
        .iter()
        .filter(|it| it.recorded.is_none())
        .map(|it| (it.place, it.node, it.stand_in));
    let in_rack = holders
        .chain(layers)
        .filter(|(_, node, stand_in)| !stand_in && map.members[node].profile.rack == home.rack);
    BTreeSet::from_iter(in_rack.map(|(place, ..)| place)).len()
}

fn proper_homes<'a>(stripe: &Stripe, map: &'a ClusterMap) -> Vec<&'a NodeProfile> {
    let proper = stripe.placed().filter(|(_, holder)| !holder.stand_in);
    proper.map(|(_, it)| &map.members[&it.node].profile).collect()
}

fn is_in_crowded_rack(home: &NodeProfile, homes: &[&NodeProfile], stripe: &Stripe) -> bool {
    count_in_rack(home, homes) > usize::from(stripe.code.m)
}

fn count_in_rack(home: &NodeProfile, homes: &[&NodeProfile]) -> usize {
    homes.iter().filter(|it| it.rack.is_some() && it.rack == home.rack).count()
}
