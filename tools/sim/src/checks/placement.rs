//! The placement rules that every version of the map must obey, whatever has failed.

use cluster::{ClusterMap, NodeProfile};

use super::Violation;

/// Checks that the loss of a host would cost a stripe one lane at most, and that of a rack m.
/// Stand-ins are the exception, which is why they take no writes.
pub fn check_spread(map: &ClusterMap) -> Result<(), Violation> {
    for (id, stripe) in map.stripes_with_ids() {
        let proper = stripe.placed().filter(|(_, holder)| !holder.stand_in);
        let homes: Vec<&NodeProfile> =
            proper.map(|(_, it)| &map.members[&it.node].profile).collect();
        for home in &homes {
            let on_host = homes.iter().filter(|other| other.host == home.host).count();
            let in_rack =
                homes.iter().filter(|it| it.rack.is_some() && it.rack == home.rack).count();
            if on_host > 1 || in_rack > usize::from(map.code.m) {
                return Err(Violation::BadPlacement(id, home.host.clone()));
            }
        }
    }
    Ok(())
}
