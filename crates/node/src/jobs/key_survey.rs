//! Keeps the marks of use in time, and estimates from a sample of keys which prefixes take the memory, and how much of
//! it nobody uses.
//!
//! Each tick reads a few keys of a few lanes. A *round* visits every lane equally often, and its sums are the report.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cluster::{IDLE_THRESHOLDS_S, IdleKey, KeySurvey, LaneId, PrefixUsage, shown_key};
use keyspace::{KeyspaceUsage, SampledKey};

use crate::jobs::{Job, JobTable};

/// A round has at least this many visits.
const VISITS_PER_ROUND: usize = 64;
const VISITS_PER_TICK: usize = 2;
/// How many prefixes of each depth a round counts. Those that are met first are likely to be the commonest.
const MAX_COUNTED_PREFIXES: usize = 128;
const MAX_REPORTED_PREFIXES: usize = 8;
const MAX_REPORTED_KEYS: usize = 3;
const MAX_PREFIX_BYTES: usize = 48;
/// With this many bytes of marks for each key, nearly every idle time is right (journal/3351).
const MARK_BYTES_PER_KEY: u64 = 8;
/// The marks take no more than one byte for so many of the records, which the ledger's overhead pays for.
const RECORD_BYTES_PER_MARK_BYTE: u64 = 256;
/// The same while eviction goes by them. The ledger is then charged for them.
const RECORD_BYTES_PER_FULL_MARK_BYTE: u64 = 16;

#[derive(Default)]
pub struct KeySurveyor {
    /// The visits that this round has yet to make.
    pending: Vec<LaneId>,
    visits_per_lane: usize,
    round: RoundSums,
    pub report: KeySurvey,
    /// Whether eviction goes by the marks, so that they are worth more memory.
    pub has_full_marks: bool,
}

#[derive(Default)]
struct RoundSums {
    /// The prefixes of one part, and those of two.
    prefixes: [BTreeMap<Vec<u8>, Estimate>; 2],
    all: Estimate,
    idlest: Vec<IdleKey>,
}

#[derive(Clone, Copy, Default)]
struct Estimate {
    keys: f64,
    bytes: f64,
    idle_bytes: [f64; IDLE_THRESHOLDS_S.len()],
}

impl Job for KeySurveyor {
    fn tick(&mut self, table: &mut JobTable<'_>) {
        tick_marks(table, self.has_full_marks);
        if self.pending.is_empty() {
            self.report = std::mem::take(&mut self.round).into_report();
            let lanes = Vec::from_iter(table.data_lanes().map(|(id, _)| id));
            self.visits_per_lane = VISITS_PER_ROUND.div_ceil(lanes.len().max(1));
            self.pending = lanes.repeat(self.visits_per_lane);
        }
        for id in self.pending.split_off(self.pending.len().saturating_sub(VISITS_PER_TICK)) {
            self.visit(table, id);
        }
    }
}

fn tick_marks(table: &mut JobTable<'_>, is_full: bool) {
    let now = table.options.now;
    let (mut keys, mut record_bytes, mut least_bytes) = (0, 0, 0);
    let small_node_bytes = table.limits().use_mark_bytes;
    for (_, data) in table.data_lanes_mut() {
        data.age_marks(now);
        keys += data.progress().usage.keys;
        record_bytes += data.progress().usage.record_bytes;
        least_bytes = small_node_bytes;
    }
    let divisor =
        if is_full { RECORD_BYTES_PER_FULL_MARK_BYTE } else { RECORD_BYTES_PER_MARK_BYTE };
    let wanted_bytes = (keys * MARK_BYTES_PER_KEY).min(record_bytes / divisor);
    table.use_marks_mut().tick(now, least_bytes.max(wanted_bytes as usize));
}

impl KeySurveyor {
    /// A lane that lacks pages is left out, since a sample is not worth their decodes.
    fn visit(&mut self, table: &mut JobTable<'_>, id: LaneId) {
        let (options, count) = (table.options, table.limits().surveyed_keys);
        let Some(mut lane) = table.lane(id) else { return };
        let data = lane.data();
        let KeyspaceUsage { keys: lane_keys, record_bytes, .. } = data.progress().usage;
        if lane_keys == 0 || !data.has_clients() || !data.owner().is_whole() {
            return;
        }
        let cursor = data.progress().survey_cursor;
        // The names lie end to end, so that no key takes an allocation of its own.
        let mut names = Vec::new();
        let mut sample = Vec::with_capacity(2 * count);
        let mut progress = None;
        let outcome = lane.transact(options, &mut |keys| {
            let mut keep = |key: SampledKey<'_>| {
                let start = names.len();
                names.extend_from_slice(key.name);
                sample.push((start..names.len(), SampledKey { name: &[], ..key }));
            };
            keys.sample_keys(cursor, count, &mut keep).map(|it| progress = Some(it))
        });
        let Some(progress) = progress.filter(|_| outcome.is_ok()) else { return };
        lane.data_mut().progress_mut().survey_cursor = progress.cursor;

        let share = 1.0 / self.visits_per_lane as f64;
        let weight = lane_keys as f64 / f64::from(progress.records.max(1));
        for (name, key) in sample {
            // One huge key must not stand for more bytes than its lane has.
            let bytes = (f64::from(key.bytes) * weight).min(record_bytes as f64);
            self.round.add(SampledKey { name: &names[name], ..key }, weight * share, bytes * share);
        }
    }
}

impl RoundSums {
    /// Counts a key as standing for so many `keys` and `bytes`.
    fn add(&mut self, key: SampledKey<'_>, keys: f64, bytes: f64) {
        let idle_s = key.idle_ms / 1000;
        self.all.add(keys, bytes, idle_s);
        let mut buffer = [0; MAX_PREFIX_BYTES];
        for (counted, prefix) in self.prefixes.iter_mut().zip(prefixes_of(key.name, &mut buffer)) {
            if let Some(estimate) = counted.get_mut(prefix) {
                estimate.add(keys, bytes, idle_s);
            } else if counted.len() < MAX_COUNTED_PREFIXES {
                counted.entry(prefix.to_vec()).or_default().add(keys, bytes, idle_s);
            }
        }
        let rank = self.idlest.partition_point(|it| it.idle_s >= idle_s);
        if idle_s > 0 && rank < MAX_REPORTED_KEYS {
            let name = shown_key(key.name);
            if self.idlest.iter().all(|it| it.name != name) {
                self.idlest.insert(rank, IdleKey { name, idle_s, bytes: key.bytes.into() });
                self.idlest.truncate(MAX_REPORTED_KEYS);
            }
        }
    }

    fn into_report(self) -> KeySurvey {
        let all = self.prefixes.into_iter().flatten();
        let mut prefixes = Vec::from_iter(all.map(|(prefix, it)| it.of(shown_key(&prefix))));
        prefixes.sort_by_key(|it| Reverse(it.bytes));
        prefixes.truncate(MAX_REPORTED_PREFIXES);
        let idle_bytes = self.all.of(String::new()).idle_bytes;
        KeySurvey { prefixes, idle_bytes, idle_keys: self.idlest }
    }
}

impl Estimate {
    fn add(&mut self, keys: f64, bytes: f64, idle_s: u64) {
        self.keys += keys;
        self.bytes += bytes;
        let passed = self.idle_bytes.iter_mut().zip(IDLE_THRESHOLDS_S).filter(|it| idle_s >= it.1);
        passed.for_each(|(sum, _)| *sum += bytes);
    }

    fn of(self, prefix: String) -> PrefixUsage {
        let whole = |number: f64| number.round() as u64;
        let idle_bytes = self.idle_bytes.map(whole);
        PrefixUsage { prefix, keys: whole(self.keys), bytes: whole(self.bytes), idle_bytes }
    }
}

/// A key's first part, and its first two if the second also names a kind of key.
///
/// Parts end with a colon. A digit or a hash tag's content is taken for the start of an id, so `user7` counts under
/// `user`, and `{ada}:gold` under `{*}:` and `{*}:gold`. The prefixes are written into `buffer`.
fn prefixes_of<'b>(
    key: &[u8],
    buffer: &'b mut [u8; MAX_PREFIX_BYTES],
) -> impl Iterator<Item = &'b [u8]> {
    let position = |byte| key.iter().position(|it| *it == byte);
    let tag = position(b'{').zip(position(b'}')).filter(|(open, close)| open < close);
    let pieces: &[&[u8]] = match tag {
        Some((open, close)) => &[&key[..=open], b"*", &key[close..]],
        None => &[key],
    };
    let mut length = 0;
    for piece in pieces {
        let taken = piece.len().min(MAX_PREFIX_BYTES - length);
        buffer[length..length + taken].copy_from_slice(&piece[..taken]);
        length += taken;
    }
    let key = &buffer[..length];
    let id_start = key.iter().position(u8::is_ascii_digit);
    let mut parts = key[..id_start.unwrap_or(key.len())].split_inclusive(|byte| *byte == b':');
    let first = parts.next().unwrap_or_default();
    // With no tag, the last part is the key's own name.
    let second = parts.next().filter(|it| it.ends_with(b":") || first.contains(&b'}'));
    [first].into_iter().chain(second.map(|it| &key[..first.len() + it.len()]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_leaves_out_what_looks_like_an_id() {
        let long_key = "x".repeat(2 * MAX_PREFIX_BYTES) + "{ada}:gold";
        let cases: [(&str, &[&str]); 9] = [
            (&long_key, &[&long_key[..MAX_PREFIX_BYTES]]),
            ("session:42", &["session:"]),
            ("session:ada", &["session:"]),
            ("game:player:42:gold", &["game:", "game:player:"]),
            ("user7", &["user"]),
            ("{ada7}:gold", &["{*}:", "{*}:gold"]),
            ("cart:{ada}:3", &["cart:", "cart:{*}:"]),
            ("12345", &[""]),
            ("}{", &["}{"]),
        ];
        for (key, prefixes) in cases {
            let mut buffer = [0; MAX_PREFIX_BYTES];
            let found = prefixes_of(key.as_bytes(), &mut buffer);
            assert_eq!(Vec::from_iter(found.map(|it| str::from_utf8(it).unwrap())), prefixes);
        }
    }
}
