//! One data lane's part of the backup. It ends with the lane's owner.

use backup::{CheckpointName, SpareBuffer};
use bytes::Bytes;
use cluster::{LaneBackupStats, LaneId, MapVersion, MonoTime};
use stripe::Owner;

/// A moment at which the lane's lease held. No later owner had served by then, so every write that was
/// acknowledged earlier is among those that this owner has saved. [backup-under-lease]
#[derive(Clone, Copy)]
pub struct LeasedMoment {
    pub instant: MonoTime,
    pub unix_us: u64,
    /// The latest of the operator's rounds that had begun.
    pub round: u64,
}

#[derive(Default)]
pub struct LaneBackup {
    /// A moment that the lease has yet to be shown to cover.
    unleased: Option<LeasedMoment>,
    pub leased: Option<LeasedMoment>,
    pub chain: Option<Chain>,
    /// The latest moment that the lane could be restored to.
    restorable: Option<LeasedMoment>,
    /// The latest round whose segment is stored, and is followed by another. Were that segment the
    /// last, its loss could not be told from an earlier power cut.
    finished_round: u64,
    pub standing: RankStanding,
    /// The least generation for the lane's checkpoints.
    generation: u64,
    /// Whether the store was found to lack this owner's last chain, or to prefer another's to it.
    pub is_void: bool,
    /// Whether the lane was copied, and hardly behind, at the last tick.
    pub was_current: bool,
}

/// Whether a restore would take this owner's checkpoints, rather than some other's.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum RankStanding {
    #[default]
    Unknown,
    /// A listing is under way that began after the lease had held, so it shows all that any earlier
    /// owner has seen.
    Listing,
    /// The last such listing showed no checkpoint above this owner's.
    Highest,
}

/// An unbroken run of the lane's deltas in the node's log.
pub struct Chain {
    pub id: u64,
    pub checkpoint: Option<StoredCheckpoint>,
    /// The size of the deltas that have been logged since the latest checkpoint began.
    pub log_bytes: u64,
    /// The count of keys in the latest segment.
    pub keys: u64,
    /// The moment that the chain's stored segments reach.
    logged: Option<LeasedMoment>,
    spare: SpareBuffer,
}

#[derive(Clone, Copy)]
pub struct StoredCheckpoint {
    pub name: CheckpointName,
    pub taken_at_us: u64,
    pub parts: u32,
    pub part_bytes: u64,
    pub stored_at: MonoTime,
    /// When the last look began that found its manifest and all its parts.
    pub found_at: MonoTime,
}

/// What a segment that is on its way to the store says of one chain.
pub struct SentEntry {
    pub lane: LaneId,
    pub chain: u64,
    pub moment: LeasedMoment,
    pub had_checkpoint: bool,
}

impl Chain {
    /// Takes the deltas that `owner` has logged, in pieces, for a segment that is closed at `unix_us`.
    pub fn take_log(&mut self, owner: &mut Owner, unix_us: u64, reuses_buffer: bool) -> Vec<Bytes> {
        let log_bytes = owner.backup_log_bytes();
        self.log_bytes += log_bytes as u64;
        let mut next = self.spare.take();
        if !reuses_buffer {
            return owner
                .take_backup_log(unix_us, Vec::new())
                .into_iter()
                .map(Bytes::from)
                .collect();
        }
        // Only a log's first piece is kept, so that one must have room for most of the next log.
        next.reserve(log_bytes);
        let mut pieces = owner.take_backup_log(unix_us, next).into_iter();
        let first = pieces.next().map(|it| self.spare.lend(it));
        first.into_iter().chain(pieces.map(Bytes::from)).collect()
    }
}

impl LaneBackup {
    /// The lane's chain, which is started with this id if there is none.
    pub fn chain_or_start(&mut self, id: u64, owner: &mut Owner) -> &mut Chain {
        self.chain.get_or_insert_with(|| {
            owner.start_backup_log();
            Chain {
                id,
                checkpoint: None,
                log_bytes: 0,
                keys: 0,
                logged: None,
                spare: SpareBuffer::default(),
            }
        })
    }

    /// Stops logging. What the chain has stored can still be restored.
    pub fn end_chain(&mut self, owner: &mut Owner) {
        owner.stop_backup_log();
        self.chain = None;
    }

    /// Stops logging, and no longer counts on anything that has been stored.
    pub fn forget(&mut self, owner: &mut Owner) {
        self.end_chain(owner);
        *self =
            Self { generation: self.generation, was_current: self.was_current, ..Self::default() };
    }

    /// The generation of the next checkpoint of an owner of this `incarnation`.
    pub fn generation(&self, incarnation: MapVersion) -> u64 {
        self.generation.max(incarnation.0)
    }

    /// Starts again, above a checkpoint of this `generation`. No checkpoint begins before the lease has
    /// held once more, so an owner that has been replaced never outranks its successor in this way.
    pub fn outrank(&mut self, generation: u64, owner: &mut Owner) {
        self.generation = generation.saturating_add(1);
        self.forget(owner);
        // The listing that showed that checkpoint showed none above it, so no other is needed.
        self.standing = RankStanding::Highest;
    }

    /// Raises [`Self::leased`] to `moment`, or else to an earlier moment that was still awaited, as far
    /// as the lease `covers` them. Returns whether it has risen.
    ///
    /// The earlier one is kept because on a slow link each grant may come too late for the newest.
    pub fn renew(
        &mut self,
        moment: LeasedMoment,
        mut covers: impl FnMut(MonoTime) -> bool,
    ) -> bool {
        let before = self.leased.map(|it| (it.instant, it.round));
        if before == Some((moment.instant, moment.round)) {
            return false;
        }
        if covers(moment.instant) {
            (self.leased, self.unleased) = (Some(moment), None);
        } else {
            self.leased = self.unleased.take_if(|it| covers(it.instant)).or(self.leased);
            self.unleased.get_or_insert(moment);
        }
        self.leased.map(|it| (it.instant, it.round)) != before
    }

    pub fn awaits_lease(&self) -> bool {
        self.unleased.is_some()
    }

    pub fn has_chain(&self, id: u64) -> bool {
        self.chain.as_ref().is_some_and(|chain| chain.id == id)
    }

    pub fn checkpoint(&self) -> Option<StoredCheckpoint> {
        self.chain.as_ref()?.checkpoint
    }

    /// Whether only more segments are needed to finish a round that an operator waits for.
    pub fn is_finishing_round(&self) -> bool {
        self.checkpoint().is_some() && self.leased.is_some_and(|it| it.round > self.finished_round)
    }

    pub fn handle_segment_stored(&mut self, sent: &SentEntry) {
        let Some(chain) = self.chain.as_mut().filter(|chain| chain.id == sent.chain) else {
            return;
        };
        let earlier = chain.logged.replace(sent.moment).filter(|_| sent.had_checkpoint);
        self.finished_round = earlier.map_or(self.finished_round, |moment| moment.round);
        if chain.checkpoint.is_some() {
            self.restorable = chain.logged;
        }
    }

    /// A chain's first checkpoint makes its segments count. A later one changes nothing in how far they reach.
    pub fn handle_checkpoint_stored(&mut self, checkpoint: StoredCheckpoint) {
        if let Some(chain) = &mut self.chain
            && chain.checkpoint.replace(checkpoint).is_none()
        {
            self.restorable = chain.logged;
        }
    }

    /// The lane has saved nothing since its last stored segment, so that segment is still up to date.
    pub fn handle_nothing_to_store(&mut self) {
        if self.checkpoint().is_some() {
            self.restorable = self.leased;
        }
    }

    pub fn stats(&self, lane: LaneId, now: MonoTime) -> Option<LaneBackupStats> {
        let restorable = self.restorable.filter(|_| self.standing == RankStanding::Highest)?;
        let lag_ms = (now - restorable.instant).as_millis() as u64;
        Some(LaneBackupStats { lane, lag_ms, round: self.finished_round })
    }
}

#[cfg(test)]
mod tests {
    use backup::{CheckpointRank, LogName, SlotSpan};
    use cluster::{NodeId, StripeId};

    use super::*;

    #[test]
    fn a_later_checkpoint_does_not_set_an_idle_lanes_lag_back() {
        let lane = LaneId { stripe: StripeId(0), place: 0 };
        let moment = |us| Some(LeasedMoment { instant: MonoTime(us), unix_us: us, round: 0 });
        let name = CheckpointName {
            slots: SlotSpan::ALL,
            rank: CheckpointRank { generation: 1, version: MapVersion(1), number: 0 },
            log: LogName { node: NodeId(1), began: MapVersion(1) },
            first_segment: 0,
        };
        let checkpoint = StoredCheckpoint {
            name,
            taken_at_us: 0,
            parts: 1,
            part_bytes: 0,
            stored_at: MonoTime(0),
            found_at: MonoTime(0),
        };
        let spare = SpareBuffer::default();
        let mut backup = LaneBackup {
            chain: Some(Chain {
                id: 0,
                checkpoint: None,
                log_bytes: 0,
                keys: 0,
                logged: moment(0),
                spare,
            }),
            leased: moment(200_000),
            standing: RankStanding::Highest,
            ..LaneBackup::default()
        };
        let lag_ms = |it: &LaneBackup| it.stats(lane, MonoTime(210_000)).map(|it| it.lag_ms);

        backup.handle_checkpoint_stored(checkpoint);
        assert_eq!(lag_ms(&backup), Some(210));
        backup.handle_nothing_to_store();
        assert_eq!(lag_ms(&backup), Some(10));
        backup.handle_checkpoint_stored(checkpoint);
        assert_eq!(lag_ms(&backup), Some(10));
    }
}
