//! The heirs that this node has never heard from, and the revocations that wait for them.
//!
//! A change of the map can take effect long after it was planned, since its controller or the store may fail in
//! between. Its heir may have died by then, and a layer that is gone would keep the former holder from coming back.
//!
//! So nothing is saved with an heir until it has shown that it runs. An owner saves only in an epoch in which k
//! whole holders have revoked, and a holder revokes only once it has heard from every heir of the stripe. If the
//! holders of m other places have never heard from an heir, no epoch of its time has been confirmed. Its layer then
//! has no saved write, and no lease rests on its grants (`journal/830`).
//!
//! The list is kept in the state directory, so that a holder can still testify after a restart (`journal/1407`).

use cluster::{ClusterMap, LaneId, MapVersion, NodeId, StripeId};
use lease::LeaseMessage;

use super::Holding;
use crate::lanes::LaneTable;
use crate::transport::PeerMessage;

/// # Invariants
///
/// - No process with this node's lanes has sent a revocation that waits for a listed heir.
/// - An heir stays listed for as long as its stripe is halted. So a report holds for that whole epoch.
#[derive(Default)]
pub struct UnheardHeirs {
    /// The latest version that has been looked at. `None` until the first map.
    version: Option<MapVersion>,
    /// Sorted by stripe.
    heirs: Vec<UnheardHeir>,
    withheld: Vec<(NodeId, LeaseMessage)>,
}

struct UnheardHeir {
    lane: LaneId,
    origin: MapVersion,
    /// The heir's node, unless the heir has lost its place again.
    holder: Option<NodeId>,
    is_halted: bool,
}

impl Holding {
    /// Looks for new heirs in a map, whether or not that lists this node. Call it before the lanes follow the map.
    pub fn note_heirs(&mut self, map: &ClusterMap) {
        let had_any = !self.unheard_heirs.heirs.is_empty();
        self.unheard_heirs.handle_map(map, self.tenancy.version());
        if had_any || !self.unheard_heirs.heirs.is_empty() {
            self.save_unheard_heirs();
        }
    }

    /// Saves the list under the node's present id.
    pub(super) fn save_unheard_heirs(&self) {
        if let Some(dir) = &self.state_dir {
            dir.save_unheard_heirs(self.unheard_heirs.encode(self.tenancy.node()).as_deref());
        }
    }

    /// Notes that `peer` has entered an `epoch` of some stripe, and sends the revocations that have waited for that.
    pub fn handle_epoch_notice(&mut self, lanes: &mut LaneTable, peer: NodeId, epoch: MapVersion) {
        let heirs = &mut self.unheard_heirs.heirs;
        let count_before = heirs.len();
        // The heir of a halted stripe sends another notice when the halt ends.
        heirs.retain(|it| it.holder != Some(peer) || epoch < it.origin || it.is_halted);
        if heirs.len() == count_before {
            return;
        }
        self.save_unheard_heirs();
        let UnheardHeirs { heirs, withheld, .. } = &mut self.unheard_heirs;
        for (to, revocation) in withheld.extract_if(.., |(_, message)| !must_wait(heirs, message)) {
            lanes.outbox_mut().send(to, &PeerMessage::Lease(revocation));
        }
    }

    /// See [`Heartbeat::unheard_heirs`](cluster::Heartbeat::unheard_heirs).
    pub fn unheard_heirs(
        &self,
        local: NodeId,
        kept: &[(LaneId, MapVersion)],
        map: Option<&ClusterMap>,
    ) -> Vec<(LaneId, MapVersion)> {
        map.map_or_else(Vec::new, |map| self.unheard_heirs.report(local, kept, map))
    }
}

impl UnheardHeirs {
    /// A node's word counts only in the stripes that name it, or of which it has `kept` a lane. All nodes have the other
    /// stripes' heirs listed too, and would fill the controllers' links with them (`journal/4950`).
    fn report(
        &self,
        local: NodeId,
        kept: &[(LaneId, MapVersion)],
        map: &ClusterMap,
    ) -> Vec<(LaneId, MapVersion)> {
        let is_witness = |id: StripeId| {
            let stripe = map.stripes.get(usize::from(id.0));
            stripe.is_some_and(|it| it.nodes().any(|node| node == local))
                || kept.binary_search_by_key(&id, |(lane, _)| lane.stripe).is_ok()
        };
        let halted = self.heirs.iter().filter(|it| it.is_halted && is_witness(it.lane.stripe));
        halted.map(|it| (it.lane, it.origin)).collect()
    }

    /// The record is the id of its `author`, and then each heir's stripe, place and origin, as 64-bit words.
    fn encode(&self, author: NodeId) -> Option<Vec<u8>> {
        let words_of =
            |it: &UnheardHeir| [it.lane.stripe.0.into(), it.lane.place.into(), it.origin.0];
        let words = std::iter::once(author.0).chain(self.heirs.iter().flat_map(words_of));
        (!self.heirs.is_empty()).then(|| words.flat_map(u64::to_le_bytes).collect())
    }

    /// Takes up a saved list, if the directory's `last_tenant` wrote it. A release that keeps no list may have
    /// run here since any other was written, and have heard from those heirs.
    pub fn recover(&mut self, record: &[u8], last_tenant: NodeId) {
        let Some(rest) = record.strip_prefix(&last_tenant.0.to_le_bytes()) else { return };
        let words = Vec::from_iter(rest.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let heirs = words.as_chunks().0.iter().map(|&[stripe, place, origin]| UnheardHeir {
            lane: LaneId { stripe: StripeId(stripe as u16), place: place as u8 },
            origin: MapVersion(origin),
            holder: None,
            is_halted: false,
        });
        self.heirs = heirs.collect();
    }

    /// Follows a new map. The node's lanes have `followed` that version so far, perhaps in an earlier process.
    fn handle_map(&mut self, map: &ClusterMap, followed: MapVersion) {
        // An earlier process may have heard from any heir of its last map that it has not listed.
        let known = self.version.replace(map.version()).unwrap_or(map.version()).max(followed);
        let former = std::mem::take(&mut self.heirs);
        for (id, stripe) in map.stripes_with_ids().filter(|(_, it)| !it.layers.is_empty()) {
            let has_layers = |place| stripe.layers_of(place).next().is_some();
            for (place, holder) in (0..).zip(&stripe.places).filter(|it| has_layers(it.0)) {
                let lane = LaneId { stripe: id, place };
                let is_unheard = |origin: MapVersion| {
                    origin > known || former.iter().any(|it| (it.lane, it.origin) == (lane, origin))
                };
                let heirs = stripe.stack(place).into_iter().skip(1);
                self.heirs.extend(heirs.filter(|it| is_unheard(it.origin)).map(|it| UnheardHeir {
                    lane,
                    origin: it.origin,
                    holder: holder.filter(|holder| holder.origin == it.origin).map(|it| it.node),
                    is_halted: stripe.halted,
                }));
            }
        }
        // A revocation counts in its own epoch only, and the leases send new ones.
        self.withheld.retain(|(_, message)| {
            matches!(message, LeaseMessage::Revoked { lane, epoch, .. } if map.stripe(lane.stripe).epoch == *epoch)
        });
    }

    /// Keeps `message` for later if it must wait for an heir, and returns whether it has.
    #[inline]
    pub fn withhold(&mut self, to: NodeId, message: LeaseMessage) -> bool {
        let must_wait = must_wait(&self.heirs, &message);
        if must_wait {
            self.withheld.push((to, message));
        }
        must_wait
    }

    /// Goes on under a new id, whose peers expect no message of the former one.
    pub fn reset(&mut self) {
        self.withheld.clear();
    }
}

#[inline]
fn must_wait(heirs: &[UnheardHeir], message: &LeaseMessage) -> bool {
    let LeaseMessage::Revoked { lane, .. } = *message else { return false };
    let later = &heirs[heirs.partition_point(|it| it.lane.stripe < lane.stripe)..];
    later.iter().take_while(|it| it.lane.stripe == lane.stripe).any(|it| it.holder.is_some())
}

#[cfg(test)]
mod tests {
    use testkit::samples;

    use super::*;

    #[test]
    fn a_node_reports_the_heirs_of_its_own_halted_stripes_only() {
        let map = samples::map(30, 4);
        let heir = |stripe| UnheardHeir {
            lane: LaneId { stripe: StripeId(stripe), place: 0 },
            origin: MapVersion(9),
            holder: None,
            is_halted: true,
        };
        let heirs = UnheardHeirs { heirs: (0..4).map(heir).collect(), ..UnheardHeirs::default() };
        let (stranger, second) = (NodeId(u64::MAX), (heir(1).lane, MapVersion(9)));
        assert_eq!(heirs.report(stranger, &[], &map), []);
        let kept = (LaneId { stripe: StripeId(1), place: 2 }, MapVersion(1));
        assert_eq!(heirs.report(stranger, &[kept], &map), [second]);
        let holder = map.owner(kept.0).node;
        assert!(heirs.report(holder, &[], &map).contains(&second));
    }
}
