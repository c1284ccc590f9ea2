//! The interface to the transactional memory that a keyspace is stored in.

mod snapshot;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::snapshot::{Snapshot, SnapshotLink};
use crate::free_map::FreeMap;
use crate::receipt_budget::ReceiptBudget;
use crate::receipt_layout::ReceiptId;

/// Why a transaction cannot go on. Pass it up with `?`, and the memory's owner will roll back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TxnAbort {
    /// A page is absent. The transaction will run again when the page has been decoded.
    Absent,
    /// There is no room to grow, or the transaction has changed too much.
    Full,
    /// The bytes are of another lane or another format, or their first page is damaged.
    WrongSuperblock,
    /// A value or its dictionary is damaged, although its pages pass their checksums.
    DamagedValue,
    /// A collection that an earlier release made has yet to be checked to its end. Each try gets further.
    Unchecked,
    /// A long script is in the way: the lane has a [journal](crate::journal), a firm snapshot is full, or a scan
    /// has met an expired key that the script may yet prolong. The transaction will run again.
    Busy,
    /// The work has panicked. Only the memory's owner says this, once it has caught the panic.
    Panicked,
}

/// A key that a transaction's answer depends on, or that the transaction changed. Keys are
/// identified by their hashes.
///
/// Moving a record changes no key, but reclaiming an expired record does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyAccess {
    /// The answer depends on this key, or on its absence.
    Read(u64),
    /// This key was written or removed.
    Changed(u64),
    /// This key was removed because it had expired.
    Expired(u64),
    /// The answer depends on every key.
    ReadAll,
    /// Every key was removed.
    ChangedAll,
}

/// What has expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExpiredItem {
    /// A whole key.
    Key,
    /// One or more fields of a hash.
    Field,
    /// A whole key, which has not expired but is [evicted](crate::Keyspace::evict).
    EvictedKey,
}

/// How large a transaction has grown. That decides how long it will take to commit or roll back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionSize {
    /// The number of distinct pages that the transaction has read or written.
    pub touched_pages: usize,
    /// The number of bytes changed. A byte that is changed twice counts twice.
    pub changed_bytes: usize,
    /// The number of [`KeyAccess`]es recorded.
    pub key_accesses: usize,
}

/// A lane's bytes, whether in a transaction or bare.
pub(crate) trait LaneBytes {
    fn size(&self) -> u32;
    fn bytes_at(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort>;
}

impl LaneBytes for dyn TxnMemory + '_ {
    #[inline]
    fn size(&self) -> u32 {
        self.length()
    }

    #[inline]
    fn bytes_at(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        self.read(offset, length)
    }
}

impl LaneBytes for [u8] {
    #[inline]
    fn size(&self) -> u32 {
        self.len() as u32
    }

    #[inline]
    fn bytes_at(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        self.get(offset as usize..offset as usize + length as usize).ok_or(TxnAbort::DamagedValue)
    }
}

/// One entry of a [change log](TxnMemory::change_log).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyChange {
    /// Anything about this key may have changed.
    Whole(Vec<u8>),
    /// This key holds a large collection. Its expiry and the members with these names may have changed, and
    /// fields may have expired.
    Members(Vec<u8>, Vec<Vec<u8>>),
    /// This key held a large list or stream, which has been edited so. Such an entry is right only if
    /// its transaction commits.
    Sequence(Vec<u8>, SequenceChange),
    /// This key held a large sorted set, which has lost every member of this range. The entry is right only if its
    /// transaction commits, and a copy must follow it before it takes anything later.
    Trimmed(Vec<u8>, TrimmedRange),
    /// What the lane knows of this ticket has changed.
    Receipt(ReceiptId),
    /// Every key may have been removed.
    All,
}

/// A stretch of a sorted set's order in which a trim has left no member.
///
/// A copy that lags may have other members there than the original had. Each of those has changed, and so is sent
/// again in any case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimmedRange {
    pub(crate) start: TrimBound,
    /// It is not part of the range.
    pub(crate) end: TrimBound,
}

/// The bits of a score, and a name. `None` is beyond every member.
pub(crate) type TrimBound = Option<(u64, Vec<u8>)>;

/// What an edit has done to a list or a stream. Any edit may also have changed its state and its expiry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SequenceChange {
    /// Nothing else has changed.
    State,
    /// One after another, the elements with these ranks were replaced by so many others.
    Splices(Vec<(Range<usize>, usize)>),
    /// These keys of the side table may have changed.
    SideKeys(Vec<Vec<u8>>),
}

impl SequenceChange {
    /// A copy that differs in more places than this begins again, since each edit takes time for each place.
    pub(crate) const MAX_PLACES: usize = 2048;

    pub(crate) fn splices(
        splices: impl IntoIterator<Item = (Range<usize>, usize)>,
    ) -> Option<Self> {
        let splices = Vec::from_iter(splices.into_iter().take(Self::MAX_PLACES + 1));
        (splices.len() <= Self::MAX_PLACES).then_some(Self::Splices(splices))
    }
}

/// One transaction on a flat range of bytes, which starts out empty.
///
/// Every changed byte is sent over the network, and every page that is accessed may have to be
/// decoded first. Callers should therefore access as few pages as they can.
pub trait TxnMemory {
    /// The length of the memory in bytes.
    fn length(&self) -> u32;

    /// A length that the memory has never exceeded. Only an audit asks.
    fn greatest_length(&self) -> u32 {
        u32::MAX
    }

    /// The bytes at `offset`, which must lie within the length. After an absent page a caller may
    /// go on reading, to have more pages decoded at once, but it must then pass the abort up.
    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort>;

    /// Whether the bytes at `offset` can be read with no decode. This starts none.
    fn is_present(&self, _offset: u32, _length: u32) -> bool {
        true
    }

    /// Whether the bytes at `offset` are present. Those that are absent are decoded, as after a read
    /// that fails, but the transaction may go on.
    fn request(&self, _offset: u32, _length: u32) -> bool {
        true
    }

    /// Says that these bytes, which are free, are about to be allocated and written. It is only a hint.
    fn prefetch(&mut self, _offset: u32, _length: u32) {}

    /// Replaces bytes within the length. Long runs of bytes that stay the same cost nothing.
    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort>;

    /// The same, for bytes that the caller has in two parts.
    fn write_joined(&mut self, offset: u32, [head, tail]: [&[u8]; 2]) -> Result<(), TxnAbort> {
        self.write(offset, head)?;
        self.write(offset + head.len() as u32, tail)
    }

    /// Grows by zeros, or shrinks. Shrinking costs as much as writing the bytes that go.
    fn resize(&mut self, length: u32) -> Result<(), TxnAbort>;

    /// Says whether the writes that follow lead to memory being freed, and so may take a little beyond its limit.
    fn allow_overdraft(&mut self, _is_allowed: bool) {}

    /// Whether such writes have made the memory longer than its limit.
    fn is_overdrawn(&self) -> bool {
        false
    }

    /// The budget that the lane's receipts share with those of other lanes. With none, the lane has a whole one.
    fn receipt_budget(&mut self) -> Option<&mut ReceiptBudget> {
        None
    }

    /// Fails if a page that the transaction has accessed is corrupt, and has that page repaired.
    fn verify(&mut self) -> Result<(), TxnAbort> {
        Ok(())
    }

    /// The memory's free map. It is rolled back with the transaction, and must be reset if the
    /// bytes change outside a transaction.
    fn free_map(&mut self) -> &mut FreeMap;

    /// Records an access to a key, from which the node decides which unsaved writes the reply must
    /// wait for.
    fn record_access(&mut self, access: KeyAccess);

    /// For at least how long no client has used the key with this hash.
    fn idle_ms(&self, _hash: u64) -> u64 {
        0
    }

    /// Where to list the keys that change, while the lane is being copied. Entries must be rolled back with
    /// their transaction, as a `ChangeLog` does.
    fn change_log(&mut self) -> Option<&mut Vec<KeyChange>> {
        None
    }

    /// The link to the lane's snapshot, if it can have one. The memory must then keep that true.
    fn snapshot_link(&mut self) -> Option<&mut SnapshotLink> {
        None
    }

    /// Whether a key that has expired by `now_ms` may be reclaimed only when a request names it.
    fn holds_expired_keys(&mut self, now_ms: u64) -> bool {
        self.snapshot_link().is_some_and(|link| link.latest_background_ms() < now_ms)
    }

    /// Says that one command of a script or a transaction has ended, or one piece of it, and another may follow.
    fn end_command(&mut self) {}

    /// Records that `key`, or a field of it, is being removed because it has expired.
    fn record_expiry(&mut self, _key: &[u8], _item: ExpiredItem) {}

    /// Records that a client's write gives a key or a field this expiry.
    fn record_deadline(&mut self, _at_ms: u64) {}

    /// Records that a client's write stores nothing, because its expiry has already passed.
    fn record_passed_deadline(&mut self, _at_ms: u64) {}

    /// How large the transaction has grown. A memory whose commits are free need not count.
    fn transaction_size(&self) -> TransactionSize {
        TransactionSize::default()
    }
}
