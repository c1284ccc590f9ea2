//! Which of a call's parts go in one try, and how much of one slot a wave may have.

use cluster::HashSlot;
use probes::{Rule, follows_rule};
use rustc_hash::FxHashMap;

use crate::part::{Part, Skipping};

/// Each turn from reading a slot to writing it takes a further try. A long call would look held up.
const MAX_TURNS_PER_SLOT: u8 = 8;
/// A lane has room for only so many receipts, and those of a whole wave must last until it has been answered.
const MAX_WRITES_PER_SLOT: u8 = 128;
/// Slots that share a counter only end a wave sooner.
const COUNTERS: usize = 512;

/// How the parts of one slot are sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// Together. Their node skips those behind one that it refuses.
    Batched,
    /// Since a node that refuses each in turn would otherwise skip all the rest each time.
    OneInEachSlot,
    /// Together, and none is skipped. No try may follow.
    Unordered,
}

impl Pace {
    pub fn after(self, skipping: Skipping) -> Self {
        if skipping == Skipping::BehindRefusal { Self::OneInEachSlot } else { self }
    }
}

/// What one try has of a slot so far.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SlotUse {
    Writes,
    Read,
    /// A part has been held back, so all the later ones are too.
    Closed,
}

/// The slots of the parts so far that a later message must follow.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Predecessors {
    #[default]
    None,
    In(Option<HashSlot>),
    InSeveralSlots,
}

impl Predecessors {
    pub fn add(&mut self, part: &Part) {
        if part.precedes_messages() {
            *self =
                if self.are_all_in(part.slot) { Self::In(part.slot) } else { Self::InSeveralSlots };
        }
    }

    /// Whether a message in `slot` may go with them, since their node keeps it behind them.
    pub fn are_all_in(self, slot: Option<HashSlot>) -> bool {
        (self == Self::None) || (self == Self::In(slot))
    }
}

/// The indexes of the parts that the next try sends. The other open ones are held back.
///
/// A read has no receipt. If its reply were lost with that of a later write in its slot, its second try could see that
/// write. So a write that may be sent again waits for the earlier reads of its slot, unless those have been
/// [given tickets](crate::part::keep_reads) too. [gateway-reads-first]
///
/// Messages of two nodes have no order, and a script may turn out to publish in any try. So a message waits for every
/// earlier part of another slot that [it must follow](Part::precedes_messages).
pub fn choose_parts(parts: &mut [Part], pace: Pace) -> Vec<usize> {
    let waits_for_reads = |part: &Part| part.takes_ticket && follows_rule(Rule::GatewayReadsFirst);
    let may_hold = pace == Pace::OneInEachSlot
        || parts.iter().skip(1).any(|part| part.has_message)
        || parts.iter().skip_while(|part| !part.is_repeatable).any(waits_for_reads);
    let mut predecessors = Predecessors::None;
    let (mut uses, mut chosen) = (FxHashMap::default(), Vec::with_capacity(parts.len()));
    for (index, part) in parts.iter_mut().enumerate().filter(|(_, part)| part.is_open()) {
        if may_hold {
            let earlier = uses.get(&part.slot).copied();
            let is_held = match earlier {
                _ if part.has_message && !predecessors.are_all_in(part.slot) => true,
                None => false,
                Some(_) if pace == Pace::OneInEachSlot => true,
                Some(SlotUse::Writes) => false,
                Some(SlotUse::Read) => waits_for_reads(part),
                Some(SlotUse::Closed) => pace != Pace::Unordered || !part.is_repeatable,
            };
            predecessors.add(part);
            let own = if part.is_repeatable { SlotUse::Read } else { SlotUse::Writes };
            let so_far = earlier.filter(|it| *it != SlotUse::Writes).unwrap_or(own);
            uses.insert(part.slot, if is_held { SlotUse::Closed } else { so_far });
            if is_held {
                part.hold_back();
                continue;
            }
        }
        chosen.push(index);
    }
    chosen
}

/// How much of each slot a wave has.
pub struct SlotLoads {
    loads: [SlotLoad; COUNTERS],
    /// Whether reads may be given tickets, so that a turn costs receipts and no try.
    keeps_reads: bool,
    has_turns: bool,
}

#[derive(Clone, Copy, Default)]
struct SlotLoad {
    parts: u8,
    writes: u8,
    turns: u8,
    is_reading: bool,
}

impl SlotLoads {
    pub fn new(keeps_reads: bool) -> Self {
        Self { loads: [SlotLoad::default(); COUNTERS], keeps_reads, has_turns: false }
    }

    /// Whether some reads of the wave may be worth keeping.
    pub fn calls_for_kept_reads(&self) -> bool {
        self.keeps_reads && self.has_turns
    }

    /// Notes the `parts` of one request, and returns whether the wave has room for another.
    pub fn add(&mut self, parts: &[Part]) -> bool {
        let mut has_room = true;
        for (part, HashSlot(slot)) in parts.iter().filter_map(|part| Some((part, part.slot?))) {
            let load = &mut self.loads[usize::from(slot) % COUNTERS];
            if part.takes_ticket {
                load.writes = load.writes.saturating_add(1);
                load.turns = load.turns.saturating_add(load.is_reading.into());
            }
            load.is_reading = part.is_repeatable;
            load.parts = load.parts.saturating_add(1);
            self.has_turns |= load.turns > 1;
            has_room &= if self.keeps_reads && (load.turns > 0) {
                load.parts < MAX_WRITES_PER_SLOT
            } else {
                (load.writes < MAX_WRITES_PER_SLOT) && (load.turns < MAX_TURNS_PER_SLOT)
            };
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::part::NextTry;

    #[test]
    fn a_write_waits_only_for_the_earlier_reads_of_its_own_slot() {
        let part = |slot, is_read: bool| Part {
            takes_ticket: !is_read,
            ..Part::new(Some(HashSlot(slot)), Bytes::new(), is_read)
        };
        let pairs = (0..3).flat_map(|slot| [part(slot, true), part(slot, false)]);
        let mut parts = Vec::from_iter(pairs.chain([part(0, true), part(9, false), part(9, true)]));
        for expected in [&[0, 2, 4, 7, 8][..], &[1, 3, 5, 6]] {
            let chosen = choose_parts(&mut parts, Pace::Batched);
            assert_eq!(chosen, expected);
            chosen.into_iter().for_each(|index| parts[index].next = NextTry::None);
        }
    }
}
