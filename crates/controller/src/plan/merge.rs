//! Joins two timelines again.
//!
//! A store that is restored just after a change lets another controller make a different one, and
//! nodes that took the first can never take the second. But stripes know nothing of each other, so
//! one map can be the future of both, if each stripe can take a step that is lawful on both.

use cluster::{ClusterMap, ClusterSettings, Holder, MapVersion, Stripe};
use probes::Rule;

/// Two timelines, and the version that is to follow both.
pub(crate) struct TimelineMerge<'a> {
    /// Followed where nothing hangs on the choice.
    pub ours: &'a ClusterMap,
    pub theirs: &'a ClusterMap,
    pub version: MapVersion,
}

impl TimelineMerge<'_> {
    /// The map that descends from both, if there is one.
    pub fn map(&self) -> Option<ClusterMap> {
        let Self { ours, theirs, version, .. } = *self;
        if ours.cluster != theirs.cluster || !ours.has_shape_of(theirs) {
            return None;
        }
        let pairs = ours.stripes.iter().zip(&theirs.stripes);
        let mut merged = ClusterMap {
            history: ours.history.union(&theirs.history).continued(&[], version).ok()?,
            stripes: pairs.map(|(our, their)| self.stripe(our, their)).collect::<Option<_>>()?,
            // A node passes over any round of scrubbing that is not above the last that it did.
            settings: ClusterSettings {
                scrub_round: ours.settings.scrub_round.max(theirs.settings.scrub_round),
                ..ours.settings
            },
            ..ours.clone()
        };
        for node in merged.lane_counts().into_keys() {
            merged.members.entry(node).or_insert_with(|| theirs.members[&node].clone());
        }
        merged.validate().is_ok().then_some(merged)
    }

    fn stripe(&self, our: &Stripe, their: &Stripe) -> Option<Stripe> {
        if our == their {
            Some(our.clone())
        } else if self.ours.history.includes(their.epoch) {
            Some(Stripe { epoch: self.version, ..our.clone() })
        } else if self.theirs.history.includes(our.epoch) {
            Some(Stripe { epoch: self.version, ..their.clone() })
        } else if their.halted && !our.halted {
            self.merge_conflicting(their, our)
        } else {
            self.merge_conflicting(our, their)
        }
    }

    /// Both have altered the stripe. Each place on which they differ is rebuilt from those on which
    /// they agree, which to either of them is an eviction like any other. The heirs are `our` holders.
    fn merge_conflicting(&self, our: &Stripe, their: &Stripe) -> Option<Stripe> {
        let k = usize::from(self.ours.code.k);
        let agreed = |(a, b): (&Option<Holder>, &Option<Holder>)| {
            let (a, b) =
                a.zip(*b).filter(|(a, b)| (a.node, a.incarnation) == (b.node, b.incarnation))?;
            Some(Holder { whole: a.whole || b.whole, ..a })
        };
        let agreed: Vec<_> = our.places.iter().zip(&their.places).map(agreed).collect();
        let (changes_owner, halted) = (agreed[..k].contains(&None), our.halted || their.halted);
        let whole = agreed.iter().flatten().filter(|holder| holder.whole).count();
        if whole < k {
            return None;
        }

        let restarts = changes_owner && probes::follows_rule(Rule::RestartParity);
        let holder = |place: usize| {
            let kept = agreed[place].filter(|it| it.whole || place < k || !restarts);
            let afresh = |it| Holder { incarnation: self.version, whole: false, ..it };
            kept.or(our.places[place].map(afresh))
        };
        let places = (0..agreed.len()).map(holder).collect();
        Some(Stripe { epoch: self.version, pod: our.pod, places, incoming: None, halted })
    }
}
