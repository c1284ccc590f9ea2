//! The hot slots whose clients are spread over other nodes, their *fronts* (journal/3000).
//!
//! The map says only which slots have fronts, and how many. Each node works out the same fronts from it, so a front that
//! fails is replaced with no further change. No answer's correctness rests on any of this, since a front only forwards.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, HashSlot, LaneRoute, MemberState, NodeId, ProtocolVersion, stable_hash};

/// Every node ranks all masters for each of these slots, at each version of the map.
const MAX_FRONTED_SLOTS: usize = 64;
/// The map names direct clients by so many groups of hosts, which bounds its size.
const HOST_GROUPS: u64 = 1024;

/// A slot that has fronts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrontedSlot {
    /// How many fronts its owner has asked for.
    pub front_count: u16,
    /// The [groups](ClientHost::group) of the clients that stay with the owner, since they send what no front forwards.
    pub direct_groups: BTreeSet<u16>,
}

/// What a node asks of the controllers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrontsChange {
    /// Give the slot at least so many fronts.
    Raise(HashSlot, u16),
    /// Leave these groups of clients with the slot's owner.
    KeepDirect(HashSlot, BTreeSet<u16>),
    /// The slot has cooled.
    End(HashSlot),
    /// These groups of clients may go to fronts again.
    Release(HashSlot, BTreeSet<u16>),
}

/// A client's machine. All its connections are shown the same map, whichever node they ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClientHost(u64);

/// The fronts of one slot, under one version of the map.
#[derive(Clone, Debug)]
pub struct SlotFronts {
    /// The slot.
    pub slot: HashSlot,
    /// Its owner.
    pub owner: NodeId,
    /// Its fronts, of which there is at least one.
    pub fronts: Vec<NodeId>,
    /// See [`FrontedSlot::direct_groups`].
    pub direct_groups: BTreeSet<u16>,
}

impl FrontsChange {
    /// Makes the change, as far as there is room for it. To make it twice changes nothing more.
    pub fn apply(&self, map: &mut ClusterMap) {
        let slots = &mut map.settings.fronted_slots;
        match self {
            Self::Raise(slot, count)
                if slots.contains_key(slot) || map_has_room(slots.len(), *slot) =>
            {
                let fronted = slots.entry(*slot).or_default();
                fronted.front_count = fronted.front_count.max(*count);
            }
            Self::Raise(..) => {}
            Self::KeepDirect(slot, groups) => {
                if let Some(fronted) = slots.get_mut(slot) {
                    fronted.direct_groups.extend(groups.range(..HOST_GROUPS as u16));
                }
            }
            Self::Release(slot, groups) => {
                if let Some(fronted) = slots.get_mut(slot) {
                    fronted.direct_groups.retain(|group| !groups.contains(group));
                }
            }
            Self::End(slot) => _ = slots.remove(slot),
        }
    }
}

fn map_has_room(fronted_slots: usize, slot: HashSlot) -> bool {
    (fronted_slots < MAX_FRONTED_SLOTS) && (slot.0 < HashSlot::COUNT)
}

impl ClientHost {
    /// The machine with this IP address.
    pub fn at(ip: &str) -> Self {
        // A node that listens on IPv6 sees the same client in another form.
        Self(stable_hash(ip.strip_prefix("::ffff:").unwrap_or(ip)))
    }

    /// The hosts of one group go to the owner together, if one of them must.
    pub fn group(self) -> u16 {
        ((self.0 >> 32) % HOST_GROUPS) as u16
    }
}

impl SlotFronts {
    /// Whether a client stays with the owner.
    pub fn is_direct(&self, host: ClientHost) -> bool {
        self.direct_groups.contains(&host.group())
    }

    /// A client's front, unless it is direct. When a front comes or goes, only its own clients move.
    pub fn front_for(&self, host: ClientHost) -> NodeId {
        *self.fronts.iter().max_by_key(|front| stable_hash((host, front))).expect("there is one")
    }

    /// The node that a client is told has the slot.
    pub fn node_for(&self, host: ClientHost) -> NodeId {
        if self.is_direct(host) { self.owner } else { self.front_for(host) }
    }
}

impl ClusterMap {
    /// A node of release 0.4.0 asks for fronts by default, and steers writes to them, which a later front sends back.
    /// So no slot has fronts while such a node may be a member (journal/5104).
    pub fn may_have_fronts(&self) -> bool {
        self.settings.cluster_version >= ProtocolVersion(5)
    }

    /// The fronts of each slot that has any.
    ///
    /// They are masters, and the owner must keep some slot. So every client sees the same masters as without fronts, and
    /// its rounds of `SCAN` or `FLUSHALL` miss nothing.
    pub fn fronts(&self) -> Vec<SlotFronts> {
        let slots = &self.settings.fronted_slots;
        if slots.is_empty() || self.import_phase().is_some() {
            return Vec::new();
        }
        let owner_of = |lane| match self.route(lane) {
            LaneRoute::Owner(node) => Some(node),
            LaneRoute::Lost => None,
        };
        let has_plain_slot = |range: &&crate::SlotRange| {
            slots.range(range.first..=range.last).count()
                <= usize::from(range.last.0 - range.first.0)
        };
        let ranges = self.slots.iter().filter(has_plain_slot);
        let masters = BTreeSet::from_iter(ranges.filter_map(|range| owner_of(range.lane)));
        let fit = Vec::from_iter(masters.iter().filter_map(|node| {
            let member = &self.members[node];
            let is_fit =
                (member.state == MemberState::Up) && !member.sheds_lanes() && !member.is_due_back;
            is_fit.then_some((*node, &member.profile.host))
        }));
        let fronts_of = |(&slot, fronted): (&HashSlot, &FrontedSlot)| {
            let owner = owner_of(self.lane_of(slot)).filter(|it| masters.contains(it))?;
            // The owner's host has the link that is to be relieved.
            let others = fit.iter().filter(|(_, host)| **host != self.members[&owner].profile.host);
            let mut ranked =
                Vec::from_iter(others.map(|(node, _)| (stable_hash((slot, node)), *node)));
            let count = usize::from(fronted.front_count);
            if count < ranked.len() {
                ranked.select_nth_unstable(count);
                ranked.truncate(count);
            }
            let mut fronts = Vec::from_iter(ranked.into_iter().map(|(_, node)| node));
            fronts.sort_unstable();
            let direct_groups = fronted.direct_groups.clone();
            (!fronts.is_empty()).then_some(SlotFronts { slot, owner, fronts, direct_groups })
        };
        slots.iter().filter_map(fronts_of).collect()
    }
}
