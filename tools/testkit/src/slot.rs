//! Hash slots, and keys that fall in a chosen one.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use crc16::{State, XMODEM};
use serde::Deserialize;

/// One of Redis Cluster's hash slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Slot(pub u16);

impl Slot {
    /// The number of hash slots.
    pub const COUNT: u16 = 16_384;

    /// `count` slots, evenly spaced.
    pub fn spread(count: u16) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self(index * (Self::COUNT / count)))
    }

    /// A key in this slot.
    pub fn key(self, name: &str) -> String {
        static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
            let mut tags = vec![0; Slot::COUNT.into()];
            // These numbers are enough to reach every slot.
            for tag in 0..110_000u32 {
                let hash = State::<XMODEM>::calculate(tag.to_string().as_bytes());
                tags[usize::from(hash % Slot::COUNT)] = tag;
            }
            tags
        });
        format!("{{{}}}{name}", TAGS[usize::from(self.0)])
    }
}

/// A set of slots, as ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(pub Vec<RangeInclusive<Slot>>);

impl SlotSet {
    /// Every slot.
    pub fn all() -> Self {
        Self(vec![Slot(0)..=Slot(Slot::COUNT - 1)])
    }

    /// Whether the set contains `slot`.
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.iter().any(|range| range.contains(&slot))
    }

    /// Every slot in the set.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().flat_map(|range| range.start().0..=range.end().0).map(Slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_has_a_key() {
        for slot in Slot::spread(Slot::COUNT) {
            let tag = slot.key("").replace(['{', '}'], "");
            assert_eq!(State::<XMODEM>::calculate(tag.as_bytes()) % Slot::COUNT, slot.0);
        }
    }
}
