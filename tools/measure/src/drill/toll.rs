//! What each fault cost the clients, from its start until they were served as in the calm before it.

use bench::{PROMPT_WITHIN, RequestStats};

use super::outcome::DrillOutcome;
use super::plan::{CALM, INTERVAL_MS};
use crate::figure::rounded;

/// An interval is calm again if its share of bad requests is at most this many times what it was before the fault,
const CALM_FACTOR: f64 = 2.0;
/// or at most this.
const ALWAYS_CALM_SHARE: f64 = 0.001;

/// The requests that ended in some time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Tally {
    ended: u64,
    /// Answered, but not promptly.
    late: u64,
    refused: u64,
    given_up: u64,
}

impl Tally {
    fn of(stats: &RequestStats) -> Self {
        let classes = [&stats.reads, &stats.writes];
        Self {
            ended: stats.answered() + stats.dropped + stats.unanswered,
            late: classes.iter().map(|it| it.count() - it.count_within(PROMPT_WITHIN)).sum(),
            refused: stats.dropped,
            given_up: stats.unanswered,
        }
    }

    fn sum(tallies: &[Self]) -> Self {
        let sum = |count: fn(&Self) -> u64| tallies.iter().map(count).sum();
        Self {
            ended: sum(|it| it.ended),
            late: sum(|it| it.late),
            refused: sum(|it| it.refused),
            given_up: sum(|it| it.given_up),
        }
    }

    fn bad(self) -> u64 {
        self.late + self.refused + self.given_up
    }

    fn bad_share(self) -> f64 {
        self.bad() as f64 / self.ended.max(1) as f64
    }
}

/// How many of the intervals `since_fault` pass until one is calm, not counting the first `healing` of them.
fn intervals_until_calm(before: Tally, since_fault: &[Tally], healing: usize) -> Option<usize> {
    let calm_share = (CALM_FACTOR * before.bad_share()).max(ALWAYS_CALM_SHARE);
    (healing..since_fault.len()).find(|&at| since_fault[at].bad_share() <= calm_share)
}

/// A row for each fault, or nothing if there was none.
pub fn table(outcome: &DrillOutcome) -> String {
    let timeline = Vec::from_iter(outcome.traffic.timeline.iter().map(Tally::of));
    let interval_at = |unix_ms: u64| {
        let since_start =
            (unix_ms + INTERVAL_MS / 2).saturating_sub(outcome.traffic.started_unix_ms);
        ((since_start / INTERVAL_MS) as usize).min(timeline.len())
    };
    let faults = Vec::from_iter(outcome.conductor.acts.iter().filter(|it| !it.victims.is_empty()));
    let mut rows = String::new();
    for (index, act) in faults.iter().enumerate() {
        let start = interval_at(act.from_unix_ms);
        let end = faults.get(index + 1).map_or(timeline.len(), |it| interval_at(it.from_unix_ms));
        let before =
            Tally::sum(&timeline[interval_at(act.from_unix_ms - CALM.as_millis() as u64)..start]);
        let calm_after = act.protected_unix_ms.and_then(|protected| {
            intervals_until_calm(before, &timeline[start..end], interval_at(protected) - start)
        });
        let intervals = calm_after.unwrap_or(end - start);
        let toll = Tally::sum(&timeline[start..start + intervals]);
        let counts = [toll.ended, toll.late, toll.refused, toll.given_up, toll.bad()];
        rows += &format!(
            "|{}|{}{}|{}|{}|\n",
            act.name,
            if calm_after.is_some() { "" } else { "not in " },
            intervals as u64 * INTERVAL_MS / 1000,
            counts.map(|count| rounded(count as f64)).join("|"),
            rounded(before.bad_share() * toll.ended as f64),
        );
    }
    if rows.is_empty() {
        return rows;
    }
    format!(
        "|fault|protected and calm again (s)|requests until then|late|refused|given up|those three|as many in calm|\n\
         |---|---|---|---|---|---|---|---|\n{rows}\n"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calm_comes_after_healing_once_few_requests_are_late_or_refused() {
        let tally = |(late, refused)| Tally { ended: 100, late, refused, given_up: 0 };
        let since_fault = [(50, 0), (0, 0), (9, 0), (0, 9), (2, 2), (50, 0)].map(tally);
        assert_eq!(intervals_until_calm(tally((2, 0)), &since_fault, 2), Some(4));
        assert_eq!(intervals_until_calm(tally((1, 0)), &since_fault, 2), None);
    }
}
