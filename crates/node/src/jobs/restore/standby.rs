//! Keeps the lanes of a standby up with its primary's log (journal/3802).
//!
//! A standby is a restore whose lanes stay closed. Once a lane has been written, it takes the primary's deltas as
//! ordinary writes, so after each it is the primary's lane as of some position. Its cursor is only in this owner's memory:
//! a later owner reads the lane from the backup again, as in any restore.
//!
//! A promotion makes it an ordinary restore. A lane that is following then takes one last look, and is reported as
//! loaded. Any other is built key by key.

use std::sync::Arc;

use backup::{ChainCursor, ChainNews, LogLook, SlotSpan, StoreOutcome, StoreTask};
use cluster::{ClusterId, HashSeed, LaneId, MonoTime, RestoreSource, StandbyStats};
use keyspace::Superblock;
use probes::{Rule, follows_rule};
use stripe::TxnError;

use super::{MEMORY_TIMEOUT, read_head};
use crate::jobs::JobTable;
use crate::lanes::LaneHandle;
use crate::lanes::progress::{FollowedLane, RestoreStep};
use crate::lanes::table::LaneTable;

/// The log is looked at this many times in each interval between segments.
const LOOKS_PER_INTERVAL: u32 = 2;
/// The checkpoints are listed once in this many intervals while some lane has stood still for as long.
const INTERVALS_PER_EAGER_CHECK: u32 = 2;
/// Otherwise only a rival of the primary could outrank a chain, and they are listed once in this many.
const INTERVALS_PER_CHECK: u32 = 30;
/// The changes that lanes have yet to take may fill about this part of the node's room, within a bound.
const LOOK_DIVISOR: u64 = 32;
const MAX_LOOK_BYTES: u64 = 64 << 20;

/// The node's part in following one backup.
pub struct LogFollower {
    url: Arc<str>,
    primary: ClusterId,
    pub is_promoted: bool,
    look: Option<Look>,
    looks_at: MonoTime,
    checked_at: MonoTime,
    /// The seed that the primary's lanes have, once a lane here has shown it.
    seed: Option<HashSeed>,
    unix_us: u64,
}

/// A [`LogLook`] that is under way.
struct Look {
    id: u64,
    lanes: Vec<(LaneId, ChainCursor)>,
    /// Whether it began after the promotion, and checks ranks.
    is_last: bool,
    checks_ranks: bool,
}

/// What a lane that follows needs next.
pub enum FollowStep {
    Wait,
    /// It has just made a delta of this size.
    Wrote(usize),
    /// It must be read from the backup again.
    Reload,
    /// It has all that the backup had at the promotion, and that is saved.
    Open,
}

impl LogFollower {
    pub fn new(source: &RestoreSource) -> Self {
        let (url, primary) = (source.url.as_str().into(), source.cluster);
        let (is_promoted, look, looks_at, checked_at, seed, unix_us) = Default::default();
        Self { url, primary, is_promoted, look, looks_at, checked_at, seed, unix_us }
    }

    pub fn deadline(&self) -> Option<MonoTime> {
        Some(self.looks_at).filter(|_| self.look.is_none())
    }

    /// The task that reads one lane as it is, while the cluster is a standby.
    pub fn copy_task(
        &self,
        slots: SlotSpan,
        max_bytes: u32,
        table: &LaneTable,
    ) -> Option<StoreTask> {
        let (cluster, geometry) = (self.primary, table.limits().geometry);
        (!self.is_promoted).then_some(StoreTask::Copy { cluster, geometry, slots, max_bytes })
    }

    /// Takes a lane's next change, if it `may_write` in this turn.
    pub fn advance(
        &mut self,
        followed: &mut FollowedLane,
        lane: &mut LaneHandle<'_>,
        may_write: bool,
        now: MonoTime,
    ) -> FollowStep {
        // Some changes may have been retracted.
        if followed.generation != lane.data().generation() {
            return FollowStep::Reload;
        }
        let Some(change) = followed.changes.front() else { return self.settle(followed, lane) };
        if !may_write || !lane.data().is_writable() || lane.backpressure().is_some() {
            return FollowStep::Wait;
        }
        match change.apply(lane.begin_overwrite()) {
            Ok(()) => {
                (followed.refused_since, followed.error) = (None, None);
                FollowStep::Wrote(followed.changes.pop_front().map_or(0, |it| it.size_bytes()))
            }
            Err(TxnError::Full)
                if now - *followed.refused_since.get_or_insert(now) > MEMORY_TIMEOUT =>
            {
                let slots = SlotSpan::from(lane.data().superblock().slots());
                followed.error = Some(format!("slots {slots}: {}", backup::NO_MEMORY_LEFT));
                FollowStep::Wait
            }
            Err(_) => FollowStep::Wait,
        }
    }

    /// Counts a lane's cursor as reached once its changes are saved.
    fn settle(&mut self, followed: &mut FollowedLane, lane: &mut LaneHandle<'_>) -> FollowStep {
        if !lane.data().is_writable() || !lane.data().has_saved_everything() {
            return FollowStep::Wait;
        }
        followed.saved_moment_us = followed.cursor.moment_us.or(followed.saved_moment_us);
        // The primary may have stored more since the last look began. [standby-looks-last]
        let is_last = followed.is_last || !follows_rule(Rule::StandbyLooksLast);
        let is_over = self.is_promoted && is_last;
        if !is_over && (self.seed.is_some() || (lane.data().owner().length() == 0)) {
            return FollowStep::Wait;
        }
        // A page that is absent has been requested, and a later turn will find it.
        let Ok(head) = read_head(lane) else { return FollowStep::Wait };
        let found = Superblock::read(&head).ok().map(|it| it.hash_seed());
        self.seed = found.map(HashSeed).or(self.seed);
        match head.is_empty() || (found == Some(lane.data().superblock().hash_seed())) {
            _ if !is_over => FollowStep::Wait,
            true => FollowStep::Open,
            // The controllers had not heard of the primary's seed by the promotion.
            false => FollowStep::Reload,
        }
    }

    /// Begins a look for the lanes that have taken all their changes, if one is due.
    pub fn look_if_due(&mut self, table: &mut JobTable<'_>) {
        let (now, interval) = (table.options.now, table.limits().backup_interval);
        self.unix_us = table.options.unix_ms * 1000;
        if self.look.is_some() || (now < self.looks_at) {
            return;
        }
        self.looks_at = now + interval / LOOKS_PER_INTERVAL;
        let idle = following(table).filter(|(_, it)| it.changes.is_empty() && !it.is_last);
        let mut idle = Vec::from_iter(idle.map(|(id, it)| (it.advanced_at, id, it.cursor)));
        // A look may not have room for every lane, so those that have waited longest come first.
        idle.sort_unstable_by_key(|&(advanced_at, id, _)| (advanced_at, id));
        let Some(&(advanced_at, ..)) = idle.first() else { return };
        let is_eager = now - advanced_at >= interval * INTERVALS_PER_EAGER_CHECK;
        let intervals = if is_eager { INTERVALS_PER_EAGER_CHECK } else { INTERVALS_PER_CHECK };
        let checks_ranks = self.is_promoted || (now - self.checked_at >= interval * intervals);
        if checks_ranks {
            self.checked_at = now;
        }
        let room_bytes = table.reservations().restore_limits().total_bytes;
        let untaken = following(table).flat_map(|(_, it)| &it.changes);
        let held_bytes = untaken.map(|change| change.size_bytes() as u64).sum();
        let task = StoreTask::Look(LogLook {
            cluster: self.primary,
            geometry: table.limits().geometry,
            cursors: idle.iter().map(|it| it.2).collect(),
            checks_ranks,
            max_bytes: (room_bytes / LOOK_DIVISOR).min(MAX_LOOK_BYTES).saturating_sub(held_bytes),
        });
        let lanes = idle.into_iter().map(|(_, id, cursor)| (id, cursor)).collect();
        let id = table.store_queue().push(&self.url, task);
        self.look = Some(Look { id, lanes, is_last: self.is_promoted, checks_ranks });
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.look.as_ref().is_some_and(|look| look.id == id)
    }

    /// Gives each lane its news, unless it has been read again meanwhile.
    pub fn handle_look(&mut self, outcome: StoreOutcome, table: &mut JobTable<'_>, now: MonoTime) {
        let Look { lanes, is_last, checks_ranks, .. } = self.look.take().expect("it was awaited");
        let (mut all_news, failure) = match outcome {
            StoreOutcome::Looked(news) => (news.into_iter(), None),
            StoreOutcome::Failed(error) => (Vec::new().into_iter(), Some(error)),
            _ => unreachable!("a look gives news"),
        };
        for (id, asked) in lanes {
            let (news, Some((data, _))) = (all_news.next(), table.data_mut(id)) else { continue };
            let slots = SlotSpan::from(data.superblock().slots());
            let step = &mut data.progress_mut().restore;
            let Some(RestoreStep::Following(followed)) = step else { continue };
            match news {
                _ if followed.cursor != asked => {}
                Some(ChainNews::Changes { changes, cursor, is_all }) => {
                    if cursor.moment_us != asked.moment_us {
                        followed.advanced_at = now;
                    }
                    // A look that does not check ranks cannot tell that an emptied store is whole again.
                    followed.error.take_if(|_| checks_ranks || (cursor != asked));
                    (followed.changes, followed.cursor) = (changes.into(), cursor);
                    followed.is_last = is_last && is_all;
                    if !is_all {
                        self.looks_at = now;
                    }
                }
                Some(ChainNews::Superseded) => *step = Some(RestoreStep::QUEUED),
                Some(ChainNews::Stuck(error)) => followed.error = Some(error.to_string()),
                None => followed.error = failure.as_ref().map(|it| format!("slots {slots}: {it}")),
            }
        }
    }

    /// There are none once the cluster has been promoted.
    pub fn stats(&self, table: &LaneTable) -> Option<StandbyStats> {
        let moments =
            Vec::from_iter(following(table).filter_map(|(id, it)| Some((id, it.saved_moment_us?))));
        let serving = moments.into_iter().filter(|&(id, _)| table.generation(id).is_some());
        let serving = Vec::from_iter(serving);
        (!self.is_promoted).then(|| StandbyStats {
            lanes: serving.len() as u32,
            moment_us: serving.iter().map(|it| it.1).min(),
            unix_us: self.unix_us,
            seed: self.seed,
        })
    }
}

fn following(table: &LaneTable) -> impl Iterator<Item = (LaneId, &FollowedLane)> {
    table.data_lanes().filter_map(|(id, data)| match &data.progress().restore {
        Some(RestoreStep::Following(followed)) => Some((id, &**followed)),
        _ => None,
    })
}
