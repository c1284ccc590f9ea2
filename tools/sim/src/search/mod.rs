//! An exhaustive search of the life cycle of a place, on the real controller and nodes.
//!
//! Seeds draw faults at random. This tries *every* history within some [`Bounds`]: each fault that the
//! bounds allow, on each machine or link of one small stripe, at each moment. A running cluster cannot
//! be copied, so every history is played from the start. That is exact, since the network runs in
//! lockstep and nothing is left to chance.
//!
//! A history is judged by what a client was told (`record`), and by the stripe getting protected again
//! once the faults end (`trial`). Playing it also yields the faults that could come next. Shorter
//! histories are played first, so a failure is reported in its shortest form.

mod bounds;
mod record;
mod trial;

use std::fmt;
use std::ops::ControlFlow;

use probes::{RarePath, Rule};

pub use self::bounds::Bounds;
use self::trial::{Fault, Trial};
use crate::checks::Violation;
use crate::run::catch_panic;
use crate::sweep::in_parallel;
use crate::time::TrueTime;

/// Some faults, each with its moment.
#[derive(Clone, Debug, Default)]
pub struct History(Vec<(TrueTime, Fault)>);

/// The outcome of a search.
#[derive(Debug)]
pub struct SearchReport {
    /// How many histories were played.
    pub histories: u64,
    /// How many of them reached each of [`RarePath::ALL`].
    pub reached: [u64; RarePath::ALL.len()],
    /// The histories that failed. They are not continued.
    pub failures: Vec<(History, Violation)>,
}

/// Plays every history within `bounds`, or stops once `max_failures` have failed. `bug` is a rule to
/// switch off. `progress` is told how many have been played, and how many are known of so far.
pub fn search(
    bounds: &Bounds,
    bug: Option<Rule>,
    threads: usize,
    max_failures: usize,
    mut progress: impl FnMut(u64, u64),
) -> SearchReport {
    let mut report =
        SearchReport { histories: 0, reached: [0; RarePath::ALL.len()], failures: Vec::new() };
    let mut level = vec![History::default()];
    while !level.is_empty() && report.failures.len() < max_failures {
        let (mut next_level, known) = (Vec::new(), report.histories + level.len() as u64);
        let play = |index| (&level[index as usize], level[index as usize].play(bounds, bug));
        in_parallel(0..level.len() as u64, threads, play, |(history, outcome)| {
            report.histories += 1;
            match outcome {
                Ok(Passed { sequels, reached }) => {
                    next_level.extend(sequels.into_iter().map(|next| history.followed_by(next)));
                    reached.into_iter().for_each(|path| report.reached[path as usize] += 1);
                }
                Err(violation) => report.failures.push((history.clone(), violation)),
            }
            progress(report.histories, known + next_level.len() as u64);
            let is_enough = report.failures.len() >= max_failures;
            if is_enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        level = next_level;
    }
    report
}

/// What playing a history has shown, if it has broken no promise.
struct Passed {
    /// Every fault that could come next, with its moment.
    sequels: Vec<(TrueTime, Fault)>,
    reached: Vec<RarePath>,
}

impl History {
    /// Plays the history once more, for the sake of its log.
    pub fn replay(&self, bounds: &Bounds, bug: Option<Rule>) -> Result<(), Violation> {
        self.play(bounds, bug).map(drop)
    }

    fn play(&self, bounds: &Bounds, bug: Option<Rule>) -> Result<Passed, Violation> {
        probes::plant_bug(bug);
        probes::take_reached();
        let outcome = catch_panic(|| {
            let mut trial = Trial::begin(bounds)?;
            for &(moment, fault) in &self.0 {
                trial.run_until(moment)?;
                trial.inject(fault);
            }
            let sequels = trial.settle(bounds.steps.get(self.0.len()))?;
            trial.judge().map(|reached| Passed { sequels, reached })
        });
        probes::plant_bug(None);
        outcome.unwrap_or_else(|text| Err(Violation::Panic(text)))
    }

    fn followed_by(&self, next: (TrueTime, Fault)) -> Self {
        Self([&self.0[..], &[next]].concat())
    }
}

impl fmt::Display for History {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let step =
            |(moment, fault): &(TrueTime, _)| format!("{fault:?} at {} ms", moment.as_millis());
        write!(out, "[{}]", Vec::from_iter(self.0.iter().map(step)).join(", "))
    }
}
