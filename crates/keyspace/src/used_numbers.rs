//! What is left of a lane's receipts when a flush or a restore replaces the lane: how high their numbers went.

use zerocopy::{FromBytes, IntoBytes};

use crate::header::{HEAP_START, KeyspaceHeader};
use crate::receipt_layout::{CLIENT_CLASSES, ROOT_OFFSET, ReceiptFloors, ReceiptId, ReceiptRoot};
use crate::superblock::{FORMAT_OFFSET, FORMAT_WITH_RECEIPTS, Superblock};

/// For each class of clients, the highest number that may have run. So the floors that follow from this need no clock
/// to be safe, and a client with a fast clock raises only those of its own class.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UsedNumbers([u64; CLIENT_CLASSES]);

impl Default for UsedNumbers {
    fn default() -> Self {
        Self([0; _])
    }
}

impl UsedNumbers {
    /// How many of a lane's first bytes [`Self::under_floors_in`] needs.
    pub const HEAD_BYTES: u32 = HEAP_START;

    pub(crate) fn under(floors: ReceiptFloors) -> Self {
        Self(std::array::from_fn(|class| floors.of(class as u64)))
    }

    /// The numbers under the floors of the lane that starts with `head`, which a restore may have half written.
    pub fn under_floors_in(head: &[u8]) -> Self {
        let format =
            head.get(FORMAT_OFFSET as usize..).and_then(|it| u32::read_from_prefix(it).ok());
        let root =
            head.get(ROOT_OFFSET as usize..).and_then(|it| ReceiptRoot::read_from_prefix(it).ok());
        match format.zip(root) {
            Some(((FORMAT_WITH_RECEIPTS.., _), (root, _))) => Self::under(root.floors),
            _ => Self::default(),
        }
    }

    pub(crate) fn add(&mut self, id: ReceiptId) {
        let highest = &mut self.0[id.client as usize % CLIENT_CLASSES];
        *highest = id.number.max(*highest);
    }

    pub(crate) fn add_for_all(&mut self, number: u64) {
        self.0.iter_mut().for_each(|highest| *highest = number.max(*highest));
    }

    /// Adds the numbers of another lane.
    pub fn merge(&mut self, other: &Self) {
        other.ids().for_each(|id| self.add(id));
    }

    fn ids(&self) -> impl Iterator<Item = ReceiptId> {
        (0..).zip(self.0).map(|(client, number)| ReceiptId { client, number })
    }

    pub(crate) fn floors(&self, now_us: u64) -> ReceiptFloors {
        let mut floors = ReceiptFloors::default();
        self.ids().for_each(|id| floors.cover(id, now_us));
        floors
    }

    /// Makes a lane that has just been built, and so has no receipts, refuse these numbers.
    pub fn shut_out_of(&self, lane: &mut Vec<u8>, superblock: Superblock, now_us: u64) {
        if *self == Self::default() {
            return;
        }
        if lane.is_empty() {
            *lane = [superblock.as_bytes(), KeyspaceHeader::EMPTY.as_bytes()].concat();
            lane.resize(HEAP_START as usize, 0);
        }
        let root = ReceiptRoot { floors: self.floors(now_us), ..ReceiptRoot::default() };
        let mut put = |offset: u32, bytes: &[u8]| {
            lane[offset as usize..][..bytes.len()].copy_from_slice(bytes)
        };
        put(FORMAT_OFFSET, FORMAT_WITH_RECEIPTS.as_bytes());
        put(ROOT_OFFSET, root.as_bytes());
    }
}
