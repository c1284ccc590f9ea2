//! Adds up the deadlines that each host has missed, from its peers' reports.
//!
//! A wait is as long at both ends of a link, so a sick host finds its healthy peers late too. The hosts are therefore
//! taken in the order of how widely they are accused, and the word of one that is in doubt counts against no later one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{LatePeer, NodeId};

use crate::evidence::Evidence;

/// A host is late if it has missed this many deadlines, as two other hosts have each counted them. A host that keeps
/// one in fifteen of its peers' questions waiting misses about as many.
const MIN_MISSES: u32 = 18;
/// They must be spread over this many ticks. One stop makes two to four, since peers report it at their own ticks.
const MIN_LATE_TICKS: u32 = 9;
/// Half as many misses will do if they are in this many of the window's 40 ticks. Short stops miss few deadlines each.
const MOST_TICKS: u32 = 24;
/// A host that hardly runs is late sooner: with its misses in this many ticks of the last second.
const BURST_TICKS: u32 = 7;
const BURST_SPAN: Duration = Duration::from_secs(1);
/// The last miss must be this recent, or the spell may be over.
const LAST_MISS_AGE: Duration = Duration::from_millis(500);
/// A host is still in doubt with this fraction of those. It then has few questions to answer.
const DOUBT_DIVISOR: u32 = 3;

/// What the other hosts have lately seen of one host.
#[derive(Debug, Default)]
pub(super) struct Lateness {
    /// The deadlines that it has missed by the count of two other hosts. Or else by the count of both ends of one link,
    /// since either's absence takes that link out of use.
    pub misses: u32,
    /// See [`LatePeer::ticks`].
    ticks: u64,
    /// The longest wait of the median witness.
    pub wait: Duration,
    /// See [`LatePeer::is_erratic`].
    pub is_erratic: bool,
    /// Its nodes that have missed at least half as many deadlines as its worst.
    pub accused: Vec<NodeId>,
    /// Whether it has only just been released. Half of the evidence then shows a relapse, which is still more than one stop.
    pub is_on_parole: bool,
}

impl Lateness {
    /// Whether the host is late, counting only the ticks of the last `span`.
    pub fn is_late_within(&self, span: Duration) -> bool {
        let late_ticks = self.late_ticks_within(span);
        let weight = if self.is_on_parole { 2 } else { 1 };
        let has_missed_enough = (weight * self.misses >= MIN_MISSES
            && weight * late_ticks >= MIN_LATE_TICKS)
            || (2 * self.misses >= MIN_MISSES && late_ticks >= MOST_TICKS)
            || (self.is_erratic
                && self.misses >= MIN_MISSES
                && self.late_ticks_within(span.min(BURST_SPAN)) >= BURST_TICKS);
        has_missed_enough && self.late_ticks_within(LAST_MISS_AGE) > 0
    }

    /// Whether it has shown some lateness in the last `span`.
    pub fn is_in_doubt_within(&self, span: Duration) -> bool {
        self.misses * DOUBT_DIVISOR >= MIN_MISSES
            && self.late_ticks_within(span) * DOUBT_DIVISOR >= MIN_LATE_TICKS
    }

    fn late_ticks_within(&self, span: Duration) -> u32 {
        let count = (span.div_duration_f32(HEARTBEAT_INTERVAL) as u32).min(u64::BITS - 1);
        (self.ticks % (1 << count)).count_ones()
    }

    /// `misses_of` gives the deadlines that a witness's own host has missed, by this host's count.
    fn of(witnesses: &[(&str, &Testimony)], misses_of: impl Fn(&str) -> u32) -> Self {
        let mut worst = Vec::from_iter(witnesses.iter().map(|(_, it)| it.worst()));
        worst.sort_unstable_by_key(|it| Reverse(it.misses));
        let Some(most) = worst.first().map(|it| it.misses) else { return Self::default() };
        let by_two = worst.get(1).map_or(0, |it| it.misses.into());
        let by_both_ends = witnesses.iter().map(|(host, it)| it.misses().min(misses_of(host)));
        let misses = by_both_ends.fold(by_two, u32::max);

        worst.retain(|it| 2 * u32::from(it.misses) >= misses);
        worst.sort_unstable_by_key(|it| it.longest_wait);
        let reports = || witnesses.iter().flat_map(|(_, it)| &it.0);
        let accused = reports().filter(|it| it.misses >= most / 2).map(|it| it.peer);
        Self {
            misses,
            ticks: reports().fold(0, |all, it| all | it.ticks),
            wait: worst[(worst.len() - 1) / 2].longest_wait,
            is_erratic: 2 * worst.iter().filter(|it| it.is_erratic).count() > worst.len(),
            accused: accused.collect(),
            is_on_parole: false,
        }
    }
}

/// The reports of one host's nodes about another's. There is at least one.
#[derive(Default)]
struct Testimony(Vec<LatePeer>);

impl Testimony {
    fn worst(&self) -> &LatePeer {
        self.0.iter().max_by_key(|it| it.misses).expect("there is at least one")
    }

    fn misses(&self) -> u32 {
        self.worst().misses.into()
    }
}

/// Whether a report is enough to have other peers time that node.
pub(crate) fn is_worth_a_probe(report: &LatePeer) -> bool {
    2 * u32::from(report.misses) >= MIN_MISSES
}

/// Whether a host could be [in doubt](Lateness::is_in_doubt_within) with no worse report than this.
pub(super) fn may_raise_doubt(report: &LatePeer) -> bool {
    u32::from(report.misses) * DOUBT_DIVISOR >= MIN_MISSES
}

/// The lateness of each host that some other has reported. Of two that are accused as widely, the one that is greater
/// by `preference` is taken first.
pub(super) fn tally<'a, P: Ord>(
    evidence: &Evidence<'a>,
    preference: impl Fn(&str) -> P,
) -> BTreeMap<&'a str, Lateness> {
    let host_of = |node| Some(evidence.map.members.get(node)?.profile.host.as_str());
    let mut testimonies = BTreeMap::<&str, BTreeMap<&str, Testimony>>::new();
    for (reporter, record) in evidence.heard.iter().filter(|(_, it)| !it.has_old_reports()) {
        for report in &record.latency.late_peers {
            let ends = host_of(&report.peer).zip(host_of(reporter));
            if let Some((host, witness)) = ends.filter(|(host, witness)| host != witness) {
                testimonies.entry(host).or_default().entry(witness).or_default().0.push(*report);
            }
        }
    }
    let mut order = Vec::from_iter(testimonies.iter());
    order.sort_by_cached_key(|&(&host, witnesses)| {
        let breadth: u32 = witnesses.values().map(|it| it.misses().min(MIN_MISSES)).sum();
        Reverse((breadth, preference(host), host))
    });

    let (mut tally, mut discredited) = (BTreeMap::new(), BTreeSet::new());
    for (&host, witnesses) in order {
        let credible = witnesses.iter().filter(|(witness, _)| !discredited.contains(*witness));
        let misses_of = |witness: &str| {
            let testimony = testimonies.get(witness).and_then(|it| it.get(host));
            testimony.map_or(0, Testimony::misses)
        };
        let lateness = Lateness::of(&Vec::from_iter(credible.map(|(&it, by)| (it, by))), misses_of);
        if lateness.misses * DOUBT_DIVISOR >= MIN_MISSES {
            discredited.insert(host);
        }
        tally.insert(host, lateness);
    }
    tally
}
