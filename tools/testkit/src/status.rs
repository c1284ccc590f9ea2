//! The parts of `status --json` that tests need.

use std::ops::RangeInclusive;

use serde::Deserialize;

use crate::{Slot, SlotSet};

/// The cluster's status.
#[derive(Clone, Debug, Deserialize)]
pub struct StatusJson {
    /// `protected`, or something worse.
    pub health: String,
    /// A sentence that explains the health.
    pub summary: String,
    /// How many more failures the worst stripe can survive.
    pub slack: i8,
    /// The controller that answered, if one did.
    pub controller: Option<String>,
    /// The members.
    pub nodes: Vec<NodeJson>,
    /// The stripes.
    pub stripes: Vec<StripeJson>,
    repair: RepairJson,
    lost_slots: Vec<SlotRange>,
    #[serde(default)]
    stranded_slots: Vec<SlotRange>,
}

/// A node in the map.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeJson {
    /// The node's id, which no other process has had.
    pub id: String,
    /// Its client address.
    pub address: String,
    /// Whether a controller hears from it.
    pub living: bool,
    /// Whether an operator has asked for it to be emptied.
    pub draining: bool,
    /// How many data lanes it owns.
    pub data_lanes: usize,
    /// How many parity lanes it holds.
    pub parity_lanes: usize,
    stats: Option<NodeStatsJson>,
}

/// The holders of one stripe.
#[derive(Clone, Debug, Deserialize)]
pub struct StripeJson {
    /// The data places, then the parity places.
    pub places: Vec<Option<LaneJson>>,
    /// Whether one of its lanes is being moved, or taken back.
    #[serde(default)]
    pub moving: bool,
}

/// The holder of one lane.
#[derive(Clone, Debug, Deserialize)]
pub struct LaneJson {
    /// The holder's client address.
    pub address: String,
    /// Whether the holder has all its bytes.
    pub whole: bool,
    /// Whether the holder shares a host with another lane of the stripe.
    pub stand_in: bool,
    /// Its slots, as first and last.
    pub slots: Vec<(Slot, Slot)>,
}

#[derive(Clone, Debug, Deserialize)]
struct RepairJson {
    limit_bytes_per_s: u64,
}

#[derive(Clone, Debug, Deserialize)]
struct SlotRange {
    first: Slot,
    last: Slot,
}

#[derive(Clone, Debug, Deserialize)]
struct NodeStatsJson {
    damaged_data_pages: u64,
    damaged_parity_pages: u64,
}

impl StatusJson {
    /// The slots whose keys are refused.
    pub fn lost_slots(&self) -> SlotSet {
        SlotSet(self.lost_slots.iter().map(|range| range.first..=range.last).collect())
    }

    /// The slots that are refused although their owners are alive.
    pub fn stranded_slots(&self) -> SlotSet {
        SlotSet(self.stranded_slots.iter().map(|range| range.first..=range.last).collect())
    }

    /// The most that one node may send for repair, in bytes a second.
    pub fn repair_rate(&self) -> u64 {
        self.repair.limit_bytes_per_s
    }

    /// The living member at `address`.
    pub fn living_at(&self, address: &str) -> Option<&NodeJson> {
        self.nodes.iter().find(|member| member.living && member.address == address)
    }
}

impl LaneJson {
    /// The lane's slots.
    pub fn slot_ranges(&self) -> impl Iterator<Item = RangeInclusive<Slot>> {
        self.slots.iter().map(|&(first, last)| first..=last)
    }
}

impl NodeJson {
    /// How many lanes it holds.
    pub fn lanes(&self) -> usize {
        self.data_lanes + self.parity_lanes
    }

    /// How many pages it has found damaged since it started.
    pub fn damaged_pages(&self) -> u64 {
        self.stats.as_ref().map_or(0, |it| it.damaged_data_pages + it.damaged_parity_pages)
    }
}
