//! Adds up the nodes' samples of their keys.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cluster::{IdleBytes, KeySurvey, PrefixUsage};

use crate::ClusterStatus;

impl ClusterStatus {
    /// What the living nodes' samples show together, with the largest prefixes and the idlest keys first.
    pub fn key_survey(&self) -> KeySurvey {
        let (mut all, mut prefixes) = (KeySurvey::default(), BTreeMap::<_, PrefixUsage>::new());
        let living = self.nodes.iter().filter(|node| node.living);
        for survey in living.filter_map(|node| Some(&node.stats.as_ref()?.key_survey)) {
            add(&mut all.idle_bytes, survey.idle_bytes);
            all.idle_keys.extend_from_slice(&survey.idle_keys);
            for usage in &survey.prefixes {
                let sum = prefixes.entry(&usage.prefix).or_default();
                sum.keys += usage.keys;
                sum.bytes += usage.bytes;
                add(&mut sum.idle_bytes, usage.idle_bytes);
            }
        }
        let named = |(prefix, sum): (&String, _)| PrefixUsage { prefix: prefix.clone(), ..sum };
        all.prefixes = prefixes.into_iter().map(named).collect();
        // A prefix says nothing if nearly all its bytes are under one longer prefix.
        let covers = |longer: &PrefixUsage, it: &PrefixUsage| {
            (longer.prefix != it.prefix)
                && longer.prefix.starts_with(&it.prefix)
                && it.prefix.ends_with(':')
                && (longer.bytes >= it.bytes - it.bytes / 100)
        };
        let every = all.prefixes.clone();
        all.prefixes.retain(|it| !every.iter().any(|longer| covers(longer, it)));
        all.prefixes.sort_by_key(|it| Reverse(it.bytes));
        all.idle_keys.sort_by_key(|it| Reverse((it.idle_s, it.bytes)));
        all
    }
}

fn add(sums: &mut IdleBytes, more: IdleBytes) {
    sums.iter_mut().zip(more).for_each(|(sum, bytes)| *sum += bytes);
}
