//! How a lane stores its receipts. The `receipts` module has the rules.
//!
//! The table is an extendible hash table. Its root lies in the lane's first page, and its blocks in the heap.
//!
//! ```text
//! directory | start of a bucket: 4 | ...                           | size: 4 | tag |
//! bucket    | slot: 48 | ... | first hash: 4 | depth: 4            | size: 4 | tag |
//! reply     | client: 8 | number: 8 | a reply too long for its slot | size: 4 | tag |
//! ```
//!
//! A slot's last three bytes hold its [`ReceiptOrigin`], as far as its reply leaves them free. A reader that does not
//! know this ignores them, and zeros say that nothing is known.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::header::WATCH_MARKS_OFFSET;
use crate::index_layout::RECEIPT_ROOTS;
use crate::receipt_budget::ReceiptBytes;

pub const ROOT_BYTES: u32 = size_of::<ReceiptRoot>() as u32;
pub const ROOT_OFFSET: u32 = WATCH_MARKS_OFFSET - ROOT_BYTES;
pub const SLOTS_PER_BUCKET: usize = 21;
pub const SLOT_BYTES: u32 = size_of::<Slot>() as u32;
pub const BUCKET_SLOTS_BYTES: u32 = SLOTS_PER_BUCKET as u32 * SLOT_BYTES;
pub const TRAILER_BYTES: u32 = 5;
pub const BUCKET_BYTES: u32 = BUCKET_SLOTS_BYTES + size_of::<HashRange>() as u32 + TRAILER_BYTES;
pub const REPLY_HEAD_BYTES: u32 = size_of::<ReceiptId>() as u32;
/// Every reply ends with these bytes, so they are not stored.
pub const LINE_END: &[u8] = b"\r\n";
/// This is enough for any integer, and for the id of a stream's entry.
pub const INLINE_REPLY_BYTES: usize = 22;
/// Where the two parts of an origin lie among those bytes.
const HASH_SLOT_OFFSET: usize = INLINE_REPLY_BYTES - 3;
const USER_OFFSET: usize = INLINE_REPLY_BYTES - 1;

/// Clients are divided by their hashes into so many classes, for the floors.
pub const CLIENT_CLASSES: usize = u64::BITS as usize;

const _: () = assert!(ROOT_BYTES == 4 * RECEIPT_ROOTS && SLOT_BYTES == 48 && BUCKET_BYTES <= 1024);

/// Which request a receipt is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct ReceiptId {
    /// A keyed hash of the user and of the number that the client has chosen for itself.
    pub client: u64,
    /// The request's number, which is about the Unix time in microseconds at which it was made.
    pub number: u64,
}

impl ReceiptId {
    /// Where the slot of the client's latest request is.
    #[inline]
    pub(crate) fn latest_hash(self) -> u32 {
        (self.client >> 32) as u32
    }

    /// Where this request's slot is, once it is not the latest.
    #[inline]
    pub(crate) fn earlier_hash(self) -> u32 {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let mixed = (self.client ^ self.number).wrapping_mul(ODD);
        ((mixed ^ mixed >> 32).wrapping_mul(ODD) >> 32) as u32
    }
}

/// The numbers whose receipts the lane may have forgotten. No request with such a number begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct ReceiptFloors {
    /// The highest such number of any client. It follows the clock, so it refuses no new request.
    pub common: u64,
    /// The same for the clients in `fast_clients`, whose numbers were ahead of the clock.
    pub fast: u64,
    /// A bit for each class of clients.
    pub fast_clients: u64,
}

impl ReceiptFloors {
    #[inline]
    pub fn of(self, client: u64) -> u64 {
        let is_fast = self.fast_clients & bit_of(client) != 0;
        if is_fast { self.common.max(self.fast) } else { self.common }
    }

    /// Raises the floor of one client, and of as few others as possible whose numbers are still to come.
    pub fn cover(&mut self, id: ReceiptId, now_us: u64) {
        if id.number <= now_us {
            self.common = self.common.max(id.number);
        } else {
            self.merge(
                Self { common: 0, fast: id.number, fast_clients: bit_of(id.client) },
                now_us,
            );
        }
    }

    pub fn merge(&mut self, other: Self, now_us: u64) {
        if self.fast <= now_us {
            *self = Self { common: self.common.max(self.fast), fast: 0, fast_clients: 0 };
        }
        self.common = self.common.max(other.common);
        self.fast = self.fast.max(other.fast);
        self.fast_clients |= other.fast_clients;
    }
}

fn bit_of(client: u64) -> u64 {
    1 << (client % CLIENT_CLASSES as u64)
}

/// What the lane's first page says of its receipts. It is valid only from lane format 4 on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct ReceiptRoot {
    pub floors: ReceiptFloors,
    /// Where the directory starts, or 0 if the lane has no table.
    pub directory: u32,
    /// How many of a hash's top bits choose a pointer of the directory.
    pub depth: u32,
    pub buckets: u32,
    /// The bytes of the blocks of long replies.
    pub reply_bytes: u32,
}

impl ReceiptRoot {
    #[inline]
    pub fn has_table(&self) -> bool {
        self.directory != 0
    }

    /// Where the directory points to the bucket of `hash`.
    #[inline]
    pub fn pointer_to(&self, hash: u32) -> u32 {
        // A prefetch asks this of a root that has not been verified.
        let entry = hash.unbounded_shr(32_u32.wrapping_sub(self.depth));
        self.directory.wrapping_add(entry.wrapping_mul(4))
    }

    pub fn directory_bytes(&self) -> u32 {
        if self.has_table() { (4 << self.depth) + TRAILER_BYTES } else { 0 }
    }

    pub fn taken(&self) -> ReceiptBytes {
        ReceiptBytes {
            buckets: (self.buckets * BUCKET_BYTES).into(),
            replies: self.reply_bytes.into(),
        }
    }

    /// The bytes of all the table's blocks.
    pub fn bytes(&self) -> u32 {
        self.directory_bytes() + self.buckets * BUCKET_BYTES + self.reply_bytes
    }
}

/// The hashes that one bucket has: those that share their top `depth` bits with `first`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct HashRange {
    pub first: u32,
    pub depth: u32,
}

impl HashRange {
    pub const ALL: Self = Self { first: 0, depth: 0 };

    pub fn last(self) -> u32 {
        self.first | u32::MAX >> self.depth
    }

    pub fn halves(self) -> [Self; 2] {
        [0, 1 << (31 - self.depth)]
            .map(|bit| Self { first: self.first | bit, depth: self.depth + 1 })
    }

    /// The range of which this is the upper half, if it is one.
    pub fn parent_if_upper(self) -> Option<Self> {
        let depth = self.depth.checked_sub(1)?;
        let bit = 1 << (31 - depth);
        (self.first & bit != 0).then_some(Self { first: self.first ^ bit, depth })
    }
}

/// What a client has said of its own earlier requests, or what the lane has forgotten of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientMarks {
    /// The receipts of lower numbers may be gone.
    pub kept_from: u64,
    /// Whether the lane has raised `kept_from`, so that the client may still wait for a lower number.
    pub is_forced: bool,
    /// No request up to this number begins.
    pub fence: u64,
}

impl ClientMarks {
    #[inline]
    pub fn merged(self, other: Self) -> Self {
        let rank = |marks: Self| (marks.kept_from, !marks.is_forced);
        let (lower, higher) = if rank(other) > rank(self) { (self, other) } else { (other, self) };
        // A note outlasts a forced mark, so what its client has said must live on in the fence.
        let hides_oldest = higher.is_forced && !lower.is_forced;
        let passed = if hides_oldest { lower.kept_from.saturating_sub(1) } else { 0 };
        Self { fence: self.fence.max(other.fence).max(passed), ..higher }
    }
}

/// Where a request has come from. A receipt is valid without this, but is then copied to every target of a reshape.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptOrigin {
    /// A short hash of the user's name, by which a full table is shared out. It is 0 for `default`.
    pub user: u8,
    /// The hash slot of the request's keys.
    pub hash_slot: Option<u16>,
    /// Whether the client's marks matter in that hash slot alone, since the lane has seen the client in no other.
    pub is_only_hash_slot: bool,
}

impl ReceiptOrigin {
    const KNOWN_BIT: u16 = 1 << 15;
    const ONLY_BIT: u16 = 1 << 14;

    /// The longest reply that a slot holds beside this origin's user.
    #[inline]
    pub(crate) fn inline_reply_bytes(self) -> usize {
        if self.user == 0 { INLINE_REPLY_BYTES } else { USER_OFFSET }
    }

    /// This origin, for a slot that also has the marks which came from `other`.
    #[inline]
    pub(crate) fn joined_by(self, other: Self) -> Self {
        let is_only_hash_slot =
            self.is_only_hash_slot && other.is_only_hash_slot && self.hash_slot == other.hash_slot;
        Self { is_only_hash_slot, ..self }
    }
}

/// What a slot has of its request's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredReply {
    /// The slot only holds its client's marks.
    Absent,
    /// The request is a blocking command that has not run yet.
    Waiting,
    /// The request has run, but its reply was not kept.
    Dropped,
    Inline([u8; INLINE_REPLY_BYTES], u8),
    Block {
        start: u32,
        size: u32,
    },
}

impl StoredReply {
    pub fn block_bytes(self) -> u64 {
        if let Self::Block { size, .. } = self { size.into() } else { 0 }
    }
}

/// A client's latest request is in a slot that is found by the client alone, and which also has the client's marks.
/// So most writes use one slot. Each earlier request that the client still waits for has a slot of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C, packed)]
pub struct Slot {
    client: u64,
    number: u64,
    /// In a latest slot, how far its two marks are below `number`. In an earlier slot, the first is the Unix time
    /// in seconds until which the slot outlasts the floors, or 0.
    details: [u32; 2],
    role: u8,
    /// The length of `reply`, or one of the forms below.
    reply_form: u8,
    reply: [u8; INLINE_REPLY_BYTES],
}

impl Slot {
    const LATEST: u8 = 1;
    const LATEST_WITH_FORCED_MARK: u8 = 2;
    const EARLIER: u8 = 3;

    const ABSENT: u8 = 252;
    const WAITING: u8 = 253;
    const DROPPED: u8 = 254;
    const BLOCK: u8 = 255;

    pub fn unused() -> Self {
        Self::new_zeroed()
    }

    /// Marks that are over an hour below the number are rounded up, which only makes the lane forget more.
    #[inline]
    pub fn latest(
        id: ReceiptId,
        marks: ClientMarks,
        reply: StoredReply,
        origin: ReceiptOrigin,
    ) -> Self {
        let lag = |mark: u64| u32::try_from(id.number.saturating_sub(mark)).unwrap_or(u32::MAX);
        let details = [lag(marks.kept_from), lag(marks.fence)];
        let is_forced = marks.is_forced || details[0] == u32::MAX;
        let role = if is_forced { Self::LATEST_WITH_FORCED_MARK } else { Self::LATEST };
        Self { client: id.client, number: id.number, details, role, ..Self::unused() }
            .holding(reply, origin)
    }

    #[inline]
    pub fn earlier(
        id: ReceiptId,
        pinned_until_s: u32,
        reply: StoredReply,
        origin: ReceiptOrigin,
    ) -> Self {
        let (details, role) = ([pinned_until_s, 0], Self::EARLIER);
        Self { client: id.client, number: id.number, details, role, ..Self::unused() }
            .holding(reply, origin)
    }

    /// The same slot with another reply.
    pub fn with(self, stored: StoredReply) -> Self {
        self.holding(stored, self.origin())
    }

    #[inline]
    pub fn holding(self, stored: StoredReply, origin: ReceiptOrigin) -> Self {
        let mut reply = [0; INLINE_REPLY_BYTES];
        let reply_form = match stored {
            StoredReply::Absent => Self::ABSENT,
            StoredReply::Waiting => Self::WAITING,
            StoredReply::Dropped => Self::DROPPED,
            StoredReply::Inline(bytes, length) => {
                reply = bytes;
                length
            }
            StoredReply::Block { start, size } => {
                reply[..8].copy_from_slice([start, size].as_bytes());
                Self::BLOCK
            }
        };
        let mut slot = Self { reply, reply_form, ..self };
        if slot.leaves_free(USER_OFFSET) {
            slot.reply[USER_OFFSET] = origin.user;
        }
        if slot.leaves_free(HASH_SLOT_OFFSET) {
            let only_bit = if origin.is_only_hash_slot { ReceiptOrigin::ONLY_BIT } else { 0 };
            let word = origin.hash_slot.map_or(0, |it| it | ReceiptOrigin::KNOWN_BIT | only_bit);
            slot.reply[HASH_SLOT_OFFSET..USER_OFFSET].copy_from_slice(&word.to_le_bytes());
        }
        slot
    }

    /// Whether the reply ends before this offset.
    #[inline]
    fn leaves_free(&self, offset: usize) -> bool {
        usize::from(self.reply_form) <= offset || self.reply_form >= Self::ABSENT
    }

    #[inline]
    pub fn user(&self) -> u8 {
        if self.leaves_free(USER_OFFSET) { self.reply[USER_OFFSET] } else { 0 }
    }

    #[inline]
    pub fn origin(&self) -> ReceiptOrigin {
        let bytes = [self.reply[HASH_SLOT_OFFSET], self.reply[HASH_SLOT_OFFSET + 1]];
        let word = if self.leaves_free(HASH_SLOT_OFFSET) { u16::from_le_bytes(bytes) } else { 0 };
        ReceiptOrigin {
            user: self.user(),
            hash_slot: (word & ReceiptOrigin::KNOWN_BIT != 0)
                .then_some(word % ReceiptOrigin::ONLY_BIT),
            is_only_hash_slot: word & ReceiptOrigin::ONLY_BIT != 0,
        }
    }

    #[inline]
    pub fn id(&self) -> ReceiptId {
        ReceiptId { client: self.client, number: self.number }
    }

    #[inline]
    pub fn is_used(&self) -> bool {
        self.role != 0
    }

    #[inline]
    pub fn is_earlier(&self) -> bool {
        self.role == Self::EARLIER
    }

    #[inline]
    pub fn is_latest(&self) -> bool {
        self.is_used() && !self.is_earlier()
    }

    #[inline]
    pub fn is_latest_of(&self, client: u64) -> bool {
        self.client == client && self.is_latest()
    }

    /// Whether the slot only says that its request has not run.
    #[inline]
    pub fn is_note(&self) -> bool {
        self.reply_form == Self::WAITING
    }

    pub fn hash(&self) -> u32 {
        if self.is_earlier() { self.id().earlier_hash() } else { self.id().latest_hash() }
    }

    #[inline]
    pub fn pinned_until_s(&self) -> u32 {
        if self.is_earlier() { self.details[0] } else { 0 }
    }

    /// The marks of a latest slot.
    #[inline]
    pub fn marks(&self) -> ClientMarks {
        let [kept_lag, fence_lag] = self.details;
        ClientMarks {
            kept_from: self.number - u64::from(kept_lag),
            is_forced: self.role == Self::LATEST_WITH_FORCED_MARK,
            // So low a fence is under `kept_from` anyway.
            fence: if fence_lag == u32::MAX { 0 } else { self.number - u64::from(fence_lag) },
        }
    }

    #[inline]
    pub fn reply(&self) -> StoredReply {
        match self.reply_form {
            Self::ABSENT => StoredReply::Absent,
            Self::WAITING => StoredReply::Waiting,
            Self::DROPPED => StoredReply::Dropped,
            Self::BLOCK => {
                let ([start, size], _) =
                    <[u32; 2]>::read_from_prefix(&self.reply).expect("a slot has room for both");
                StoredReply::Block { start, size }
            }
            length => StoredReply::Inline(self.reply, length),
        }
    }
}
