//! The cursor of `CLUSTERSCAN`. It has Valkey's form, `STATE-{TAG}-POSITION`, so that clients route it as
//! a key of the tag's slot.
//!
//! A cursor names lanes and hashes, and never a node. A cluster's lanes keep their slots and the seed of
//! their hash for life, so the cursor means the same to every later owner of a lane.
//!
//! `STATE` is a checksum, and then a bit for each later lane that has been read ahead of its turn. The
//! checksum covers the cluster's id. A cursor that has been altered, or is from another cluster, therefore
//! starts again at its slot, as in Valkey. That may repeat keys, and cannot miss any.
//!
//! A reshape replaces lanes. The high half of `POSITION` is the cursor's *layout*, which shows whether that has
//! happened to a lane that it has read from. It is zero in a cluster that has never been reshaped.
//!
//! A gateway's `SCAN` must fit its cursor in a number. It uses a *plain* cursor, whose state is `p`: nothing is
//! read ahead for that, and its position is taken on trust.

use base64::prelude::{BASE64_STANDARD_NO_PAD as BASE64, Engine};
use cluster::{ClusterId, ClusterMap, HashSlot, SlotRange};
use twox_hash::XxHash3_64;

use crate::slot::{slot_of, tag_of};

/// The cursor that begins a scan, and that ends it.
pub const START_AND_END: &[u8] = b"0";

const PLAIN_STATE: &str = "p";

/// Longer than the state of any cursor that a node gives out, which has at most a bit for each slot.
const MAX_STATE_CHARACTERS: usize = 4096;

/// What a scan of the cluster has read. Lanes are numbered in the order of their slots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterCursor {
    /// Every earlier slot has been read.
    pub slot: HashSlot,
    /// How far the lane of `slot` has been read.
    pub position: u32,
    /// A bit for each lane after that of `slot`, which is set if the whole lane has been read. The last
    /// byte is never zero.
    lanes_ahead: Vec<u8>,
    is_plain: bool,
    layout: u32,
}

/// Plain cursors as numbers. A scan begins at zero. From the top, a number has a layout, a slot and a position.
///
/// Some clients keep the number in a double, which is exact only below 2^53. A position is the number of a bucket, so
/// a cursor with a layout leaves the position only the bits that buckets need.
pub mod plain_cursor {
    use super::{ClusterCursor, ClusterId, HashSlot};

    const SLOT_BITS: u32 = HashSlot::COUNT.ilog2();

    /// A way to fit a cursor in a number. The `mark` stands in the bits above the layout.
    struct Form {
        mark: u64,
        layout_bits: u32,
        position_bits: u32,
    }

    /// The first form that a cursor fits is taken.
    const FORMS: [Form; 3] = [
        Form { mark: 0, layout_bits: 0, position_bits: 32 },
        Form { mark: 1, layout_bits: SLOT_BITS, position_bits: 24 },
        Form { mark: 1, layout_bits: SLOT_BITS, position_bits: 32 },
    ];

    /// The cursor for `CLUSTERSCAN`, if some cursor has this number.
    pub fn encode(number: u64) -> Option<String> {
        let form = FORMS
            .iter()
            .find(|it| number >> (it.layout_bits + SLOT_BITS + it.position_bits) == it.mark)?;
        let field = |shift: u32, bits: u32| (number >> shift) & ((1 << bits) - 1);
        let start = ClusterCursor::at(HashSlot(field(form.position_bits, SLOT_BITS) as u16));
        let position = field(0, form.position_bits) as u32;
        // A layout counts from one, and only a position has one.
        let layout = (field(form.position_bits + SLOT_BITS, form.layout_bits) + form.mark) as u32;
        let cursor = ClusterCursor { position, is_plain: true, layout, ..start };
        (layout == 0 || position != 0).then(|| cursor.encode(ClusterId(0)))
    }

    /// The number of a cursor that `CLUSTERSCAN` has returned.
    pub fn decode(word: &[u8]) -> Option<u64> {
        let ClusterCursor { slot, position, layout, .. } =
            ClusterCursor::parse(word, ClusterId(0))?;
        let (position, layout) = (u64::from(position), u64::from(layout));
        let fits = |it: &&Form| it.mark == layout.min(1) && position >> it.position_bits == 0;
        let form = FORMS.iter().find(fits)?;
        let top = (form.mark << form.layout_bits) | (layout - form.mark);
        Some((((top << SLOT_BITS) | u64::from(slot.0)) << form.position_bits) | position)
    }

    #[test]
    fn a_cursor_of_a_reshaped_cluster_is_exact_in_a_double() {
        let last = HashSlot(HashSlot::COUNT - 1);
        for (layout, position) in [(0, u32::MAX), (1, 1), (16384, (1 << 24) - 1), (77, 1 << 24)] {
            let cursor =
                ClusterCursor { position, layout, is_plain: true, ..ClusterCursor::at(last) };
            let word = cursor.encode(ClusterId(0));
            let number = decode(word.as_bytes()).unwrap();
            assert!(number < 1 << 53 || (layout, position) == (77, 1 << 24));
            assert_eq!(encode(number), Some(word));
        }
    }
}

impl ClusterCursor {
    /// The cursor that has read nothing of `slot`, or of any later one.
    pub fn at(slot: HashSlot) -> Self {
        Self { slot, position: 0, lanes_ahead: Vec::new(), is_plain: false, layout: 0 }
    }

    pub fn is_plain(&self) -> bool {
        self.is_plain
    }

    /// Reads a client's cursor, unless it has the wrong form.
    pub fn parse(word: &[u8], cluster: ClusterId) -> Option<Self> {
        let mut parts = word.splitn(3, |&byte| byte == b'-');
        let (state, tag, position) = (parts.next()?, parts.next()?, parts.next()?);
        let position: u64 = str::from_utf8(position).ok()?.trim_ascii_start().parse().ok()?;
        let slot = slot_of(tag);
        if state == PLAIN_STATE.as_bytes() {
            return Some(Self {
                position: position as u32,
                layout: (position >> 32) as u32,
                is_plain: true,
                ..Self::at(slot)
            });
        }
        Some(Self::verify(state, slot, position, cluster).unwrap_or(Self::at(slot)))
    }

    /// The cursor with these parts, if a node of `cluster` has given it out.
    fn verify(state: &[u8], slot: HashSlot, position: u64, cluster: ClusterId) -> Option<Self> {
        if state.len() > MAX_STATE_CHARACTERS {
            return None;
        }
        let state = BASE64.decode(state).ok()?;
        let (checksum, lanes_ahead) = state.split_first_chunk()?;
        let cursor = Self {
            slot,
            position: position as u32,
            layout: (position >> 32) as u32,
            lanes_ahead: lanes_ahead.to_vec(),
            is_plain: false,
        };
        (cursor.checksum(cluster) == *checksum).then_some(cursor)
    }

    /// Call this after moving the cursor by the lanes of `map`.
    pub fn note_layout(&mut self, map: &ClusterMap) {
        self.layout = self.layout_in(map);
    }

    /// Whether the cursor means in `map` what it did when it was last moved.
    pub fn fits_layout(&self, map: &ClusterMap) -> bool {
        self.layout == self.layout_in(map)
    }

    fn layout_in(&self, map: &ClusterMap) -> u32 {
        let is_reshaped = |range: &SlotRange| map.stripe(range.lane.stripe).born.0 > 0;
        let own = map.slots.partition_point(|range| range.last < self.slot);
        if self.lanes_ahead.is_empty() {
            // A position holds in any lane that ends at the same slot.
            let range = Some(map.slots[own]).filter(|it| self.position != 0 && is_reshaped(it));
            return range.map_or(0, |it| u32::from(it.last.0) + 1);
        }
        if !map.slots.iter().any(is_reshaped) {
            return 0;
        }
        let read = (0..8 * self.lanes_ahead.len()).filter(|&it| it == 0 || self.has_read_ahead(it));
        read.filter_map(|distance| map.slots.get(own + distance)).fold(0, |hash, range| {
            let bounds = [range.first.0, range.last.0].map(u16::to_le_bytes);
            XxHash3_64::oneshot_with_seed(hash, bounds.as_flattened())
        }) as u32
    }

    pub fn encode(&self, cluster: ClusterId) -> String {
        let state = match *self == Self::at(self.slot) {
            true => "0".to_owned(),
            false if self.is_plain => PLAIN_STATE.to_owned(),
            false => BASE64.encode([&self.checksum(cluster), &self.lanes_ahead[..]].concat()),
        };
        format!(
            "{state}-{{{}}}-{}",
            tag_of(self.slot),
            (u64::from(self.layout) << 32) | u64::from(self.position)
        )
    }

    fn checksum(&self, cluster: ClusterId) -> [u8; 6] {
        let fields =
            [&self.slot.0.to_le_bytes()[..], &self.position.to_le_bytes(), &self.lanes_ahead];
        let [checksum @ .., _, _] =
            XxHash3_64::oneshot_with_seed(cluster.0 ^ u64::from(self.layout), &fields.concat())
                .to_le_bytes();
        checksum
    }

    /// Whether the lane has been read that is `distance` lanes after the cursor's own.
    pub fn has_read_ahead(&self, distance: usize) -> bool {
        self.lanes_ahead.get(distance / 8).is_some_and(|byte| byte & (1 << (distance % 8)) != 0)
    }

    /// Records that the lane has been read that is `distance` lanes after the cursor's own.
    pub fn note_read_ahead(&mut self, distance: usize) {
        assert!(distance > 0, "the cursor's own lane is read in its turn");
        self.lanes_ahead.resize(self.lanes_ahead.len().max(distance / 8 + 1), 0);
        self.lanes_ahead[distance / 8] |= 1 << (distance % 8);
    }

    /// How many lanes after the cursor's own the next unread one is.
    pub fn distance_to_unread(&self) -> usize {
        (1..).find(|&distance| !self.has_read_ahead(distance)).expect("the bits have an end")
    }

    /// The cursor at the start of the next unread lane, whose first slot is `slot`.
    pub fn at_next_lane(&self, slot: HashSlot) -> Self {
        let mut next = Self { is_plain: self.is_plain, ..Self::at(slot) };
        let skipped = self.distance_to_unread();
        for distance in (skipped..8 * self.lanes_ahead.len()).filter(|&it| self.has_read_ahead(it))
        {
            next.note_read_ahead(distance - skipped);
        }
        next
    }
}
