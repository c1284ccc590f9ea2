//! The estimate, as figures and as text.

use std::collections::BTreeMap;
use std::fmt;

use cluster::ErasureCode;
use serde::Serialize;
use status::format::{amount, bytes, count, key};

use crate::footprint::StoredBytes;
use crate::sizing::{BackupSize, ClusterSize, NODE_BASE_BYTES};
use crate::survey::{SampledKey, Survey};

const CODES: [ErasureCode; 4] = [
    ErasureCode { k: 4, m: 2 },
    ErasureCode { k: 6, m: 2 },
    ErasureCode { k: 8, m: 2 },
    ErasureCode { k: 10, m: 2 },
];
/// If the sampled keys account for less than this share of what the servers say that their data takes,
/// then a few large keys have probably been missed. Small servers say too little to judge by.
const MIN_EXPLAINED_SHARE: f64 = 0.7;
const MIN_JUDGED_BYTES_PER_MASTER: u64 = 8 << 20;
/// The highest rate that a backup's size is given for rewrites every key in no less than this many seconds.
const SHORTEST_TURNOVER_S: u64 = 100;

#[derive(Serialize)]
pub struct Estimate {
    masters: usize,
    keys: u64,
    sampled_keys: usize,
    /// What the servers use now, without their replicas.
    present_bytes: u64,
    /// The keys and values that Stripewell can hold.
    raw_bytes: u64,
    /// The true size is within this share of `raw_bytes`, 19 times in 20.
    sampling_error: f64,
    /// By the setting of `--compress`.
    stored_bytes: StoredBytes,
    server_bytes: u64,
    /// With the default compression.
    clusters: Vec<ClusterSize>,
    /// At several rates of writes.
    backups: Vec<BackupSize>,
    /// By what is wrong with the keys.
    unsupported: BTreeMap<String, UnsupportedKeys>,
    keys_in_other_databases: u64,
    may_have_missed_large_keys: bool,
}

#[derive(Serialize)]
struct UnsupportedKeys {
    keys: u64,
    present_bytes: u64,
    example: String,
}

/// What a quantity adds up to over all keys, as judged by the samples.
fn total<'a>(
    samples: impl IntoIterator<Item = &'a SampledKey>,
    quantity: impl Fn(&SampledKey) -> f64,
) -> f64 {
    samples.into_iter().map(|sample| quantity(sample) * sample.weight).sum()
}

fn raw_bytes_of(sample: &SampledKey) -> f64 {
    let size = |value: &keyspace::Value| value.raw_bytes() as f64 * sample.scale;
    sample.value.as_ref().map_or(0.0, |value| sample.name.len() as f64 + size(value))
}

/// Twice the standard error of the total, over the total.
fn sampling_error(survey: &Survey, raw_bytes: f64) -> f64 {
    let mean = raw_bytes / survey.keys as f64;
    let variance = total(&survey.samples, |it| it.weight * (raw_bytes_of(it) - mean).powi(2));
    if survey.is_random && raw_bytes > 0.0 { 2.0 * variance.sqrt() / raw_bytes } else { 0.0 }
}

fn unsupported_keys(samples: &[SampledKey]) -> BTreeMap<String, UnsupportedKeys> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (reason, sample) in samples.iter().filter_map(|it| Some((it.value.as_ref().err()?, it))) {
        groups.entry(reason.clone()).or_default().push(sample);
    }
    let describe = |group: Vec<&SampledKey>| UnsupportedKeys {
        keys: total(group.clone(), |_| 1.0).round() as u64,
        present_bytes: total(group.clone(), |it| it.used_bytes as f64) as u64,
        example: key(&group[0].name),
    };
    groups.into_iter().map(|(reason, group)| (reason, describe(group))).collect()
}

impl Estimate {
    pub fn new(survey: &Survey, server_bytes: u64) -> Self {
        let raw_bytes = total(&survey.samples, raw_bytes_of);
        let stored_bytes = StoredBytes::of(&survey.samples, raw_bytes);
        let explained_bytes = total(&survey.samples, |sample| sample.used_bytes as f64);
        let can_judge = survey.is_random
            && survey.keys_in_other_databases == 0
            && survey.dataset_bytes > MIN_JUDGED_BYTES_PER_MASTER * survey.masters as u64;
        let data_bytes = stored_bytes.fast as f64;
        let clusters = Vec::from(CODES.map(|it| ClusterSize::new(data_bytes, it, server_bytes)));
        // The sample does not tell the busiest hour's rate, so the reader is given several.
        let most = 10_u64.pow((survey.keys / SHORTEST_TURNOVER_S).max(100).ilog10());
        let backup = |rate| BackupSize::new(data_bytes, survey.keys, clusters[0].servers, rate);
        let backups = [most / 100, most / 10, most].map(backup).into();
        Self {
            masters: survey.masters,
            keys: survey.keys,
            sampled_keys: survey.samples.len(),
            present_bytes: survey.used_bytes,
            raw_bytes: raw_bytes as u64,
            sampling_error: sampling_error(survey, raw_bytes),
            stored_bytes,
            server_bytes,
            clusters,
            backups,
            unsupported: unsupported_keys(&survey.samples),
            keys_in_other_databases: survey.keys_in_other_databases,
            may_have_missed_large_keys: can_judge
                && explained_bytes < MIN_EXPLAINED_SHARE * survey.dataset_bytes as f64,
        }
    }

    fn write_sizes(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let share = |part: u64| part as f64 / self.raw_bytes as f64;
        let StoredBytes { none, fast, tight } = self.stored_bytes;
        write!(out, "Keys and values: {}", bytes(self.raw_bytes))?;
        if self.sampling_error > 0.0 {
            write!(out, ", give or take {:.0}%", (100.0 * self.sampling_error).ceil())?;
        }
        writeln!(out, ".\nStored and indexed: {:.2}x that.", share(fast))?;
        let (tight, none) = (share(tight), share(none));
        writeln!(out, "With `--compress tight` it is {tight:.2}x, and with `none` {none:.2}x.\n")?;
        let server = bytes(self.server_bytes);
        writeln!(out, "code   memory, with parity   over raw   servers of {server}")?;
        for ClusterSize { code, memory_bytes, servers, is_minimum } in &self.clusters {
            let (memory, ratio) = (bytes(*memory_bytes), share(*memory_bytes));
            let remark = if *is_minimum { " (the fewest for this code)" } else { "" };
            writeln!(out, "{code:<6} {memory:>19} {ratio:>9.2}x   {servers}{remark}")?;
        }
        if fast < self.clusters[0].servers * NODE_BASE_BYTES {
            writeln!(out, "\nThe data is so small that much of this is what an empty node takes.")?;
        }
        writeln!(
            out,
            "\nEach code survives any two failures at once, and needs no replicas. The servers have"
        )?;
        writeln!(
            out,
            "room for rewrites and for rebuilding two of them. Their CPU time is not considered."
        )?;
        writeln!(out, "\nwrites a second   backup, at the default retention")?;
        self.backups.iter().try_for_each(|it| {
            writeln!(out, "{:>15}   {}", amount(it.writes_per_s), bytes(it.bytes))
        })
    }
}

impl fmt::Display for Estimate {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (masters, present) = (count(self.masters, "master"), bytes(self.present_bytes));
        let (keys, sampled) = (count(self.keys as usize, "key"), self.sampled_keys as u64);
        writeln!(out, "Found {keys} on {masters}, in {present}, and read {}.\n", amount(sampled))?;
        if self.raw_bytes > 0 {
            self.write_sizes(out)?;
            writeln!(out)?;
        }
        if self.may_have_missed_large_keys {
            writeln!(
                out,
                "The servers hold much more than these keys explain, so the estimate may be too low."
            )?;
            writeln!(
                out,
                "Look for a few large keys with `redis-cli --memkeys`, or raise --samples.\n"
            )?;
        }
        if self.unsupported.is_empty() && self.keys_in_other_databases == 0 {
            return write!(out, "Stripewell can hold every key that was read.");
        }
        write!(out, "Left out, since Stripewell cannot hold them (see docs/data.md):")?;
        for (reason, UnsupportedKeys { keys, present_bytes, example }) in &self.unsupported {
            let (keys, size) = (count(*keys as usize, "key"), bytes(*present_bytes));
            write!(out, "\n  about {keys} {reason}, in {size}, such as {example}")?;
        }
        match self.keys_in_other_databases as usize {
            0 => Ok(()),
            keys => write!(out, "\n  {} in databases other than 0", count(keys, "key")),
        }
    }
}

#[cfg(test)]
mod tests {
    use keyspace::Value;

    use super::*;

    /// A million keys that Redis holds in 100 MB, on servers whose data takes `dataset_bytes`.
    fn report_on(dataset_bytes: u64) -> String {
        let sample = |number: u32| SampledKey {
            name: number.to_string().into(),
            kind: "string".to_owned(),
            has_expiry: false,
            used_bytes: 100,
            weight: 10_000.0,
            value: Ok(Value::String(vec![0; 20])),
            scale: 1.0,
        };
        let (samples, keys) = ((0..100).map(sample).collect(), 1_000_000);
        let survey = Survey {
            masters: 1,
            keys,
            dataset_bytes,
            samples,
            is_random: true,
            ..Survey::default()
        };
        Estimate::new(&survey, 64 << 30).to_string()
    }

    #[test]
    fn the_backup_is_sized_for_rates_that_suit_the_number_of_keys() {
        let report = report_on(110_000_000);
        let (_, table) = report.split_once("backup, at the default retention\n").unwrap();
        let rates = table.lines().take(3).filter_map(|line| line.split_whitespace().next());
        assert_eq!(Vec::from_iter(rates), ["100", "1.00k", "10.0k"]);
    }

    #[test]
    fn memory_that_the_sample_does_not_explain_gets_a_warning() {
        assert!(!report_on(110_000_000).contains("may be too low"));
        assert!(report_on(200_000_000).contains("may be too low"));
    }
}
