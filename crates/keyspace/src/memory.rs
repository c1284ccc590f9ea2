//! What the keyspace needs of the bytes that it lives in.

use crate::free_map::FreeMap;

/// Why a transaction cannot go on. Whoever owns the memory rolls it back, so pass this up with `?`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TxnAbort {
    /// The bytes are not here yet. The transaction will run again when they are.
    Absent,
    /// There is no room to grow, or the transaction has changed too much.
    Full,
    /// The bytes are of another lane or another format, or their first page is damaged.
    WrongSuperblock,
}

/// What a transaction's answer depends on, or what it altered. Keys go by their hashes.
///
/// Moving a record alters no key. Reclaiming an expired one does.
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

/// How large a transaction has grown. That decides how long it will take to commit or roll back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionSize {
    /// The different pages that it has read or written.
    pub touched_pages: usize,
    /// The bytes that it has changed, as often as it changed them.
    pub changed_bytes: usize,
    /// How many [`KeyAccess`]es it has noted.
    pub key_accesses: usize,
}

/// One transaction on a flat range of bytes, which starts out empty.
///
/// Every byte that changes is sent over the network, and every page that is touched may have to
/// be decoded first: touch few places.
pub trait TxnMemory {
    /// How many bytes there are.
    fn length(&self) -> u32;

    /// The bytes at `offset`, which must lie within the length.
    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort>;

    /// Replaces bytes within the length. Long runs of bytes that stay the same cost nothing.
    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort>;

    /// Grows by zeros, or shrinks. Shrinking costs as much as writing the bytes that go.
    fn resize(&mut self, length: u32) -> Result<(), TxnAbort>;

    /// What is known of the free bytes. It is rolled back with the rest, and must be forgotten if
    /// the bytes change in any other way.
    fn free_map(&mut self) -> &mut FreeMap;

    /// Notes what the transaction meant by its reads and writes.
    fn record_access(&mut self, access: KeyAccess);

    /// How large the transaction has grown. A memory whose commits are free need not count.
    fn transaction_size(&self) -> TransactionSize {
        TransactionSize::default()
    }
}
