//! What compression saves, and what would happen if all the data became like the latest writes.

use cluster::{ClusterMap, CompressionMode};
use serde::{Deserialize, Serialize};

use crate::format::bytes;
use crate::stats::{StatsSample, sum};

/// Writes begin to get `OOM` at about this fill in the narrowest pod, since room is kept for rebuilds.
const FULL_SHARE: f64 = 0.7;
/// Less growth than this may be only a difference between what is written and what is kept.
const NOTABLE_GROWTH: f64 = 1.1;
/// Fewer bytes of recent writes than this say too little.
const MIN_RECENT_BYTES: u64 = 16 << 10;

/// Compression, over the living nodes. A *share* is a stored size over the size as written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CompressionStatus {
    /// The cluster's setting.
    pub mode: CompressionMode,
    /// How many fewer bytes the values take than clients wrote, before parity.
    pub saved_bytes: u64,
    /// The bytes of the lanes' dictionaries, before parity.
    pub dictionary_bytes: u64,
    /// The share for all keys and values, if there are any.
    pub stored_share: Option<f64>,
    /// The share for the writes of the last ten seconds or so, if there were enough.
    pub recent_share: Option<f64>,
    /// The part of their memory that the nodes' lanes would fill if all the data had the recent
    /// share. It is known only if that is clearly the worse share, and memory is bounded.
    pub projected_fill: Option<f64>,
}

impl CompressionStatus {
    pub(crate) fn of(map: &ClusterMap, samples: &[&StatsSample]) -> Self {
        let raw_bytes = sum(samples, |it| it.stats.memory.raw);
        let saved_bytes = sum(samples, |it| it.stats.compression.saved_bytes);
        let recent_bytes = sum(samples, |it| it.recent_written_bytes);
        let stored_share = (raw_bytes > 0).then(|| 1.0 - saved_bytes as f64 / raw_bytes as f64);
        let recent_share = (recent_bytes >= MIN_RECENT_BYTES)
            .then(|| sum(samples, |it| it.recent_stored_bytes) as f64 / recent_bytes as f64);

        let growth = recent_share.zip(stored_share).map(|(recent, stored)| recent / stored);
        let is_bounded = samples.iter().all(|it| it.stats.memory.room.is_some());
        let room = sum(samples, |it| it.stats.memory.room.unwrap_or(0)) as f64;
        let part = |part: fn(&StatsSample) -> u64| sum(samples, part) as f64;
        let lanes = part(|it| it.stats.memory.records)
            + part(|it| it.stats.memory.index)
            + part(|it| it.stats.memory.holes)
            + part(|it| it.stats.memory.parity);
        Self {
            mode: map.settings.compression,
            saved_bytes,
            dictionary_bytes: sum(samples, |it| it.stats.compression.dictionary_bytes),
            stored_share,
            recent_share,
            projected_fill: growth
                .filter(|&growth| is_bounded && growth > NOTABLE_GROWTH)
                .map(|growth| growth * lanes / (lanes + room)),
        }
    }

    /// One line, such as `fast, saves 1.3 GiB: data takes 0.31 of its size, recent writes 0.30`.
    pub fn describe(&self) -> String {
        let Some(stored) = self.stored_share.filter(|_| self.saved_bytes > 0) else {
            return format!("{}, nothing is compressed", self.mode);
        };
        let recent = self.recent_share.map(|share| format!(", recent writes {share:.2}"));
        let (mode, saved, recent) =
            (self.mode, bytes(self.saved_bytes), recent.unwrap_or_default());
        format!("{mode}, saves {saved}: data takes {stored:.2} of its size{recent}")
    }

    pub(crate) fn warning(&self) -> Option<String> {
        let percent = 100.0 * self.projected_fill.filter(|&fill| fill > FULL_SHARE)?;
        Some(format!(
            "Recent writes compress worse than the stored data. Once all of it is like them, it will \
             take {percent:.0}% of the nodes' memory, and writes may get OOM: add nodes."
        ))
    }
}
