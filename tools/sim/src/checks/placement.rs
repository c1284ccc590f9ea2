//! The placement rules that every version of the map must obey, whatever has failed.

use cluster::{ClusterMap, NodeProfile, Stripe};

use super::Violation;

/// Checks that the loss of a host would cost a stripe one lane at most, and that of a rack m.
/// Stand-ins are the exception, which is why they take no writes. So are racks that the operator lets be crowded.
pub fn check_spread(map: &ClusterMap) -> Result<(), Violation> {
    for (id, stripe) in map.stripes_with_ids() {
        let homes = proper_homes(stripe, map);
        let may_crowd = map.settings.rebuilds_lost_racks;
        for home in &homes {
            let on_host = homes.iter().filter(|other| other.host == home.host).count();
            if on_host > 1 || (is_in_crowded_rack(home, &homes, stripe) && !may_crowd) {
                return Err(Violation::BadPlacement(id, home.host.clone()));
            }
        }
    }
    Ok(())
}

/// Whether some rack has more than m lanes of the stripe.
pub fn is_crowded(stripe: &Stripe, map: &ClusterMap) -> bool {
    let homes = proper_homes(stripe, map);
    homes.iter().any(|home| is_in_crowded_rack(home, &homes, stripe))
}

fn proper_homes<'a>(stripe: &Stripe, map: &'a ClusterMap) -> Vec<&'a NodeProfile> {
    let proper = stripe.placed().filter(|(_, holder)| !holder.stand_in);
    proper.map(|(_, it)| &map.members[&it.node].profile).collect()
}

fn is_in_crowded_rack(home: &NodeProfile, homes: &[&NodeProfile], stripe: &Stripe) -> bool {
    let in_rack = homes.iter().filter(|it| it.rack.is_some() && it.rack == home.rack);
    in_rack.count() > usize::from(stripe.code.m)
}
