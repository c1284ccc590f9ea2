//! How far a live import, or its way back, has got.

use cluster::{ClusterMap, ImportPhase, ShardProgress, ShardState};
use serde::{Deserialize, Serialize};

use crate::{ClusterStatus, format};

/// The state of a live import.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImportStatus {
    /// The address that the import was started from.
    pub source: String,
    /// How far the move has got.
    pub phase: ImportPhase,
    /// Each shard of the source, in order. One whose node is not heard counts as connecting.
    pub shards: Vec<ShardProgress>,
}

impl ClusterStatus {
    /// The warnings, as a reader with no credential may see them. Only an import's can name a key.
    pub fn public_warnings(&self) -> Vec<String> {
        let problem = self.import.as_ref().and_then(ImportStatus::problem);
        let hide = |warning: &String| match &problem {
            Some(problem) => warning.replace(problem, &format::without_keys(problem)),
            None => warning.clone(),
        };
        self.warnings.iter().map(hide).collect()
    }
}

impl ImportStatus {
    pub(crate) fn of(map: &ClusterMap, status: &ClusterStatus) -> Option<Self> {
        let job = map.settings.import.as_ref()?;
        let progress_of = |shard: usize| {
            let worker = job.source.shards[shard].worker(map).to_string();
            let node = status.nodes.iter().find(|node| node.id == worker && node.living)?;
            let stats = node.stats.as_ref()?.import.as_ref();
            let stats = stats.filter(|it| it.began == job.began && it.revision >= job.revision)?;
            stats.shards.iter().find(|it| it.shard == shard).cloned()
        };
        let shards = (0..job.source.shards.len()).map(|shard| {
            progress_of(shard).unwrap_or(ShardProgress { shard, ..Default::default() })
        });
        Some(Self {
            source: job.source.address.clone(),
            phase: job.phase,
            shards: shards.collect(),
        })
    }

    /// How many shards are in `state`.
    pub fn count(&self, state: ShardState) -> usize {
        self.shards.iter().filter(|shard| shard.state == state).count()
    }

    /// How far behind the worst shard is, once every shard has been copied.
    pub fn lag_ms(&self) -> Option<u64> {
        let lags = self.shards.iter().map(|shard| shard.lag_ms);
        lags.max().filter(|_| self.count(ShardState::Streaming) == self.shards.len())
    }

    /// The keys that have been copied, and all that are to be.
    pub fn copied_keys(&self) -> (u64, u64) {
        let sum =
            |of: fn(&ShardProgress) -> u64| self.shards.iter().map(of).fold(0, u64::saturating_add);
        (sum(|it| it.copied_keys.min(it.total_keys)), sum(|it| it.total_keys))
    }

    /// The first of the worst problems, with the master that it is about.
    pub fn problem(&self) -> Option<String> {
        let troubled = self.shards.iter().filter(|shard| shard.problem.is_some());
        let shard = troubled.min_by_key(|shard| shard.state)?;
        let name = if shard.master.is_empty() { &self.source } else { &shard.master };
        Some(format!("{name}: {}", shard.problem.as_ref()?))
    }

    /// One line on the progress, the lag and the time left.
    pub fn describe(&self) -> String {
        let (source, shards) = (&self.source, format::count(self.shards.len(), "shard"));
        let streaming = self.count(ShardState::Streaming);
        match (self.phase, self.lag_ms()) {
            (ImportPhase::Checking, _) => format!("about to copy {source}"),
            (ImportPhase::GoneBack, _) => format!("gone back to {source}"),
            (phase, Some(lag_ms)) if phase.sends_back() => {
                format!("sending changes back to {source}, {} behind", format::millis(lag_ms))
            }
            (phase, None) if phase.sends_back() => {
                format!("sending keys back to {source}: {streaming} of {shards} up to date")
            }
            (_, Some(lag_ms)) => format!("following {source}, {} behind", format::millis(lag_ms)),
            (_, None) => {
                let (copied, total) = self.copied_keys();
                let seconds_left = self.shards.iter().filter_map(|shard| shard.seconds_left).max();
                let left = seconds_left.map(|it| format!(", {} left", format::seconds(it)));
                format!(
                    "copying {source}: {} of {} keys, {streaming} of {shards} done{}",
                    format::amount(copied),
                    format::amount(total),
                    left.unwrap_or_default()
                )
            }
        }
    }

    pub(crate) fn warnings(&self) -> Vec<String> {
        let closure = match self.phase {
            ImportPhase::Checking => Some(
                "Every key is refused while an import starts. If that lasts, run `stripewell import` \
                 again, or add --cancel.",
            ),
            ImportPhase::Following => {
                Some("Every key is refused during the import, until `stripewell cut-over`.")
            }
            ImportPhase::CuttingOver => Some(
                "A cut-over is under way, and the source may be refusing its clients too. If that \
                 lasts, run `stripewell cut-over` again.",
            ),
            ImportPhase::WayBack => None,
            ImportPhase::GoingBack => Some(
                "Every key is refused while the clients go back. If that lasts, run `stripewell \
                 go-back` again.",
            ),
            ImportPhase::GoneBack => Some(
                "Every key is refused, since the clients have gone back, or a loss has ended the way back. \
                 `stripewell import --cancel` opens the cluster. After a plain `go-back`, it deletes the keys first.",
            ),
        };
        let problem = self.problem().map(|problem| match self.count(ShardState::Stopped) {
            0 if self.phase.sends_back() => format!("The way back is held up at {problem}."),
            0 => format!("The import is held up at {problem}."),
            _ => format!(
                "The import has stopped at {problem}. Remove the cause, and run `stripewell import` again."
            ),
        });
        closure.map(str::to_owned).into_iter().chain(problem).collect()
    }
}
