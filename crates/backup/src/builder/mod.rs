//! Puts keys into a new lane, away from any node's event loop.
//!
//! The lane comes out compressed, or a cluster would need more memory to be restored than it took to
//! run. A value from a backup is compressed with the dictionary that it had, and so takes the bytes that
//! it took. A lane that is given no dictionary, as in an import, trains one on its own keys (journal 104).

use std::sync::Mutex;

use compression::{Codec, Dictionary, Samples};
use keyspace::{
    FreeMap, KeyAccess, Keyspace, MaintenanceBacklog, MaintenanceState, RepackState, Superblock,
    TrainedDictionary, TxnAbort, TxnMemory, Unmetered, ValueCompressor, ValueError,
};

use crate::{BackupError, KeyPiece};

/// A dictionary is trained on a stretch of the lane that is this long, or else at its end.
const SAMPLED_BYTES: usize = 2 << 20;
/// A dictionary takes one part in this many of the lane that it was trained on, as a node's does.
const DATA_PER_DICTIONARY: usize = 64;
const SAMPLES_PER_DICTIONARY: usize = 24;
const MIN_DICTIONARY_BYTES: usize = 1 << 10;
/// A dictionary is used only if it stores the samples in less than this share of their size.
const MAX_STORED_SHARE: f64 = 0.95;

/// What all the lanes of one restore on one node share.
pub(crate) struct LaneFormat {
    pub codec: Option<Codec>,
    /// The last dictionary that was of use, and the size that it was allowed.
    pub trained: Mutex<Option<(Vec<u8>, usize)>>,
}

pub(crate) struct LaneBuilder<'a> {
    format: &'a LaneFormat,
    memory: NewLane,
    superblock: Superblock,
    now_ms: u64,
    compressor: ValueCompressor,
    training: Training,
}

/// How far a lane is with a dictionary of its own. The numbers are lengths of the lane.
#[derive(Clone, Copy)]
enum Training {
    SamplesFrom(usize),
    SamplingUntil(usize),
    Done,
}

impl<'a> LaneBuilder<'a> {
    /// An empty lane, which will leave out the keys and fields that have expired by `now_ms`, and grow
    /// to no more than `capacity_bytes`.
    pub fn new(
        format: &'a LaneFormat,
        superblock: Superblock,
        now_ms: u64,
        capacity_bytes: u32,
    ) -> Self {
        let mut compressor = ValueCompressor::default();
        (compressor.codec, compressor.is_thorough) = (format.codec, true);
        let (bytes, free_map) = Default::default();
        let memory = NewLane { bytes, capacity_bytes, free_map };
        let training = format.codec.map_or(Training::Done, |_| Training::SamplesFrom(0));
        Self { format, memory, superblock, now_ms, compressor, training }
    }

    pub fn add(&mut self, piece: KeyPiece<'_>) -> Result<(), BackupError> {
        if piece.expires_at_ms.is_some_and(|at| at < self.now_ms) {
            return Ok(());
        }
        let length = self.memory.bytes.len();
        match self.training {
            Training::SamplesFrom(start) if length >= start => {
                // A sampler takes half of what it is asked for from writes.
                let bytes = 2 * SAMPLED_BYTES / DATA_PER_DICTIONARY * SAMPLES_PER_DICTIONARY;
                self.compressor.sampler.begin(bytes);
                self.training = Training::SamplingUntil(length + SAMPLED_BYTES);
            }
            Training::SamplingUntil(end) if length >= end => self.end_sampling()?,
            _ => {}
        }
        // An empty lane can hold no dictionary, so its first value is compressed at a second try.
        if length == 0 && piece.dictionary.is_some() {
            self.write(piece)?;
        }
        self.write(KeyPiece { is_first: piece.is_first && length > 0, ..piece })
    }

    /// The lane's bytes, and its number of keys.
    pub fn finish(mut self) -> Result<(Vec<u8>, u64), BackupError> {
        if let Training::SamplingUntil(_) = self.training {
            self.end_sampling()?;
        }
        self.compact()?;
        let keys = self.transact(|keys| keys.usage())?.keys;
        Ok((self.memory.bytes, keys))
    }

    fn write(&mut self, piece: KeyPiece<'_>) -> Result<(), BackupError> {
        let KeyPiece { key, is_first, value, expires_at_ms, dictionary, .. } = piece;
        let dictionary = dictionary.filter(|_| self.format.codec.is_some());
        self.transact(|keys| {
            // An RDB file may have a key twice. The later one counts, as a string would anyway.
            if is_first && value.member_count() > 0 {
                keys.remove(key)?;
            }
            dictionary.map_or(Ok(()), |it| keys.use_dictionary(it))?;
            keys.write_piece(key, value, expires_at_ms, &Unmetered)
        })
    }

    /// A stretch that does not compress says nothing of the later ones, so the lane tries again each
    /// time that it has doubled.
    fn end_sampling(&mut self) -> Result<(), BackupError> {
        let samples = self.compressor.sampler.finish();
        self.training = Training::Done;
        if self.transact(|keys| keys.usage())?.dictionary_bytes > 0 {
            return Ok(());
        }
        let Some(dictionary) = self.dictionary_for(&samples) else {
            self.training = Training::SamplesFrom(2 * self.memory.bytes.len());
            return Ok(());
        };
        self.compressor.newest = Some(TrainedDictionary { dictionary, trained_ms: self.now_ms });
        let mut repack = RepackState::default();
        while self.transact(|keys| keys.repack(&mut repack))? == MaintenanceBacklog::Urgent {}
        self.compact()
    }

    fn compact(&mut self) -> Result<(), BackupError> {
        let mut state = MaintenanceState::default();
        while self.transact(|keys| keys.maintain(&mut state))? == MaintenanceBacklog::Urgent {}
        Ok(())
    }

    /// Slots are mostly alike, so one training serves every lane that it suits, and that is not much
    /// longer than its own.
    fn dictionary_for(&self, samples: &Samples) -> Option<Dictionary> {
        let max_bytes = self.memory.bytes.len().min(SAMPLED_BYTES) / DATA_PER_DICTIONARY;
        let codec = self.format.codec.filter(|_| max_bytes >= MIN_DICTIONARY_BYTES)?;
        let is_useful =
            |it: &Dictionary| samples.score(codec, it).stored_share() < MAX_STORED_SHARE;
        let trained = || self.format.trained.lock().expect("nothing panics under this lock");
        let shared = trained().clone().filter(|(_, allowed_bytes)| max_bytes < 2 * allowed_bytes);
        shared.map(|(bytes, _)| Dictionary::new(&bytes)).filter(is_useful).or_else(|| {
            let dictionary = compression::train(samples, max_bytes).filter(is_useful)?;
            *trained() = Some((dictionary.bytes().to_vec(), max_bytes));
            Some(dictionary)
        })
    }

    fn transact<T, E: Into<ValueError>>(
        &mut self,
        work: impl FnOnce(&mut Keyspace<'_>) -> Result<T, E>,
    ) -> Result<T, BackupError> {
        let keys = Keyspace::new(&mut self.memory, self.superblock, self.now_ms);
        let outcome = work(&mut keys.with_compressor(&mut self.compressor));
        self.memory.free_map.commit();
        outcome.map_err(|error| match error.into() {
            ValueError::Aborted(TxnAbort::Full) => {
                BackupError::LaneFull(self.memory.capacity_bytes)
            }
            _ => BackupError::UnstorableKey,
        })
    }
}

/// A lane that is being built. It keeps no undo log, since it is dropped after any failure.
struct NewLane {
    bytes: Vec<u8>,
    capacity_bytes: u32,
    free_map: FreeMap,
}

impl TxnMemory for NewLane {
    fn length(&self) -> u32 {
        self.bytes.len() as u32
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], TxnAbort> {
        Ok(&self.bytes[offset as usize..][..length as usize])
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), TxnAbort> {
        self.bytes[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }

    fn resize(&mut self, length: u32) -> Result<(), TxnAbort> {
        if length > self.capacity_bytes {
            return Err(TxnAbort::Full);
        }
        // Capacity that is never touched takes no memory, and each move of the bytes takes as much again.
        if length as usize > self.bytes.capacity() {
            let capacity = length.saturating_mul(8).min(self.capacity_bytes) as usize;
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.resize(length as usize, 0);
        Ok(())
    }

    fn free_map(&mut self) -> &mut FreeMap {
        &mut self.free_map
    }

    fn record_access(&mut self, _: KeyAccess) {}
}

#[cfg(test)]
mod tests;
