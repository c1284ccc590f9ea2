//! One row of a table, with its runs gathered and its goals judged.

use std::collections::BTreeMap;

use crate::experiment::{Contender, Goal, GoalBound, ResultRow, Suite};
use crate::figure::{Figure, rounded};
use crate::results::{ExperimentResults, RunResult, SuiteResults};

pub struct RowSummary<'a> {
    pub row: &'a ResultRow,
    pub samples: BTreeMap<Contender, RunValues>,
    /// Whether any of Stripewell's runs failed.
    failed: bool,
}

/// The values of one contender's runs. They are sorted, and there is at least one.
pub struct RunValues(pub Vec<f64>);

/// The rows of the experiments that were run, grouped by figure.
pub fn row_summaries<'a>(suite: &'a Suite, results: &SuiteResults) -> Vec<RowSummary<'a>> {
    let mut lines = Vec::new();
    for experiment in &suite.experiments {
        if let Some(record) = results.0.get(&experiment.name) {
            lines.extend(experiment.rows.iter().map(|row| RowSummary::new(row, record)));
        }
    }
    lines.sort_by_key(|line| line.row.figure);
    lines
}

/// The contenders that appear in any row.
pub fn contenders(lines: &[RowSummary]) -> Vec<Contender> {
    let mut all: Vec<_> = lines.iter().flat_map(|line| line.samples.keys().copied()).collect();
    all.sort();
    all.dedup();
    all
}

impl RunValues {
    /// `None` if no run has the figure.
    pub fn of(runs: &[RunResult], figure: Figure, case: &str) -> Option<Self> {
        let mut values: Vec<_> = runs.iter().filter_map(|run| run.value(figure, case)).collect();
        values.sort_by(f64::total_cmp);
        (!values.is_empty()).then_some(Self(values))
    }

    /// The median, then the least and the greatest if they differ.
    pub fn show(&self, figure: Figure) -> String {
        let median = figure.show(self.median());
        match [self.0[0], self.greatest()].map(rounded) {
            [least, greatest] if least == greatest => median,
            [least, greatest] => format!("{median} ({least}–{greatest})"),
        }
    }

    pub fn median(&self) -> f64 {
        f64::midpoint(self.0[(self.0.len() - 1) / 2], self.0[self.0.len() / 2])
    }

    pub fn greatest(&self) -> f64 {
        self.0[self.0.len() - 1]
    }
}

impl<'a> RowSummary<'a> {
    pub fn new(row: &'a ResultRow, record: &ExperimentResults) -> Self {
        let samples = record.runs.iter().filter_map(|(&contender, runs)| {
            Some((contender, RunValues::of(runs, row.figure, &row.case)?))
        });
        let mut ours = record.runs.get(&Contender::Stripewell).into_iter().flatten();
        Self { row, samples: samples.collect(), failed: ours.any(|run| run.failure.is_some()) }
    }

    /// The value of a goal's bound, or `None` if it depends on a contender that was not measured.
    pub fn limit(&self, goal: Goal) -> Option<f64> {
        match goal.bound() {
            GoalBound::Fixed(limit) => Some(limit),
            GoalBound::Times(factor, other) => Some(factor * self.samples.get(&other)?.median()),
        }
    }

    /// Each goal, and whether it was met.
    pub fn verdicts(&self) -> Vec<String> {
        self.row.goals.iter().map(|&goal| self.verdict(goal)).collect()
    }

    fn verdict(&self, goal: Goal) -> String {
        let sign = if matches!(goal, Goal::AtMost(_)) { '≤' } else { '≥' };
        let aim = match goal.bound() {
            GoalBound::Fixed(0.0) => "none".to_owned(),
            GoalBound::Fixed(limit) => format!("{sign} {}", self.row.figure.show(limit)),
            GoalBound::Times(factor, other) => format!("{sign} {factor}x {}", other.name()),
        };
        if self.failed {
            return format!("{aim}: MISSED, a run failed");
        }
        let Some((ours, limit)) = self.samples.get(&Contender::Stripewell).zip(self.limit(goal))
        else {
            return format!("{aim}: not measured");
        };
        let meets = |value: f64| if sign == '≤' { value <= limit } else { value >= limit };
        let outcome = match ours.0.iter().filter(|&&value| meets(value)).count() {
            _ if !meets(ours.median()) => "MISSED".to_owned(),
            met if met < ours.0.len() => format!("met in {met} of {} runs", ours.0.len()),
            _ => "met".to_owned(),
        };
        match goal.bound() {
            GoalBound::Times(factor, _) => {
                format!("{aim}: {outcome} ({}x)", rounded(factor * ours.median() / limit))
            }
            GoalBound::Fixed(_) => format!("{aim}: {outcome}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(goal: Goal, ours: &[Option<f64>]) -> String {
        let run = |value: &Option<f64>| match value {
            Some(value) => RunResult::default().with(Figure::ReadP99Us, *value),
            None => RunResult { failure: Some("a wrong answer".into()), ..RunResult::default() },
        };
        let runs = [
            (Contender::Stripewell, ours.iter().map(run).collect()),
            (Contender::Redis, vec![run(&Some(100.0))]),
        ];
        let row = ResultRow { figure: Figure::ReadP99Us, case: String::new(), goals: vec![goal] };
        RowSummary::new(&row, &ExperimentResults { setting: String::new(), runs: runs.into() })
            .verdict(goal)
    }

    #[test]
    fn a_goal_is_judged_by_the_median_and_owns_up_to_worse_runs() {
        let goal = Goal::AtMost(GoalBound::Times(1.25, Contender::Redis));
        let of = |runs: [f64; 3]| verdict(goal, &runs.map(Some));
        assert_eq!(of([90.0, 120.0, 110.0]), "≤ 1.25x Redis: met (1.10x)");
        assert_eq!(of([90.0, 130.0, 110.0]), "≤ 1.25x Redis: met in 2 of 3 runs (1.10x)");
        assert_eq!(of([90.0, 130.0, 140.0]), "≤ 1.25x Redis: MISSED (1.30x)");
    }

    #[test]
    fn one_failed_run_misses_every_goal() {
        assert!(verdict(Goal::under(5.0), &[Some(1.0), None, Some(1.0)]).contains("MISSED"));
    }
}
