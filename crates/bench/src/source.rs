//! Which request comes next, and when.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use crate::args::{BenchArgs, BenchPhase};
use crate::dataset::KeyRank;
use crate::plan::{LoadMode, PhasePlan};
use crate::popularity::Popularity;
use crate::rate_steps::{RateStep, step_at};
use crate::verifier::Operation;
use crate::workload::Workload;

/// One thread's share of a phase.
pub(crate) enum RequestSource<'a> {
    Sweep(Operation, Box<dyn Iterator<Item = KeyRank> + Send + 'a>),
    Mix(Box<RequestMix<'a>>),
}

pub(crate) enum NextRequest {
    Due(Operation, KeyRank, Instant),
    NotBefore(Instant),
    Done,
}

pub(crate) struct RequestMix<'a> {
    pace: LoadMode,
    popularity: Popularity,
    step_popularities: &'a [Popularity],
    read_share: f64,
    hot: Option<(KeyRank, f64)>,
    steps: Vec<RateStep>,
    start: Instant,
    next_due: Instant,
    end: Instant,
    should_end: &'a AtomicBool,
    rng: SmallRng,
}

impl<'a> RequestSource<'a> {
    pub fn new(
        phase: BenchPhase,
        args: &BenchArgs,
        workload: &'a Workload,
        plan: &PhasePlan,
        thread: usize,
        start: Instant,
    ) -> Self {
        let (count, stride) = (u64::from(args.data.keys.get()), plan.stride);
        let steps = (thread as u64..count).step_by(plan.threads);
        let keys = steps.map(move |step| KeyRank((step * stride % count) as u32));
        let delete_share = args.data.delete_share;
        match phase {
            BenchPhase::Load => Self::Sweep(Operation::Set, Box::new(keys)),
            BenchPhase::Verify => Self::Sweep(Operation::Get, Box::new(keys)),
            BenchPhase::Delete => {
                let doomed =
                    keys.filter(move |&key| workload.dataset.stable_hash(key) < delete_share);
                Self::Sweep(Operation::Delete, Box::new(doomed))
            }
            BenchPhase::Run => Self::Mix(Box::new(RequestMix {
                pace: plan.mode,
                popularity: workload.popularity,
                step_popularities: &workload.step_popularities,
                read_share: args.traffic.read_share,
                hot: workload.hot_key.map(|key| (key, args.traffic.hot_share)),
                steps: args.traffic.steps.clone(),
                start,
                next_due: start,
                end: start + args.traffic.duration,
                should_end: &workload.should_end_run,
                rng: SmallRng::from_os_rng(),
            })),
        }
    }

    pub fn next(&mut self, now: Instant) -> NextRequest {
        match self {
            Self::Sweep(operation, keys) => {
                keys.next().map_or(NextRequest::Done, |key| NextRequest::Due(*operation, key, now))
            }
            Self::Mix(mix) => mix.next(now),
        }
    }
}

impl RequestMix<'_> {
    fn next(&mut self, now: Instant) -> NextRequest {
        let due = if self.pace == LoadMode::ClosedLoop { now } else { self.next_due };
        if due >= self.end || self.should_end.load(Ordering::Relaxed) {
            return NextRequest::Done;
        }
        if due > now {
            return NextRequest::NotBefore(due);
        }
        let (step_factor, popularity) = match step_at(&self.steps, due - self.start) {
            Some(step) => (self.steps[step].factor, &self.step_popularities[step]),
            None => (1.0, &self.popularity),
        };
        if let LoadMode::OpenLoop { thread_rate } = self.pace {
            // Requests from independent users arrive as a Poisson process.
            let rate = thread_rate * popularity.rate_factor() * step_factor;
            self.next_due += Duration::from_secs_f64(self.rng.sample::<f64, _>(Exp1) / rate);
        }
        let key = match self.hot {
            Some((key, share)) if self.rng.random_bool(share) => key,
            _ => popularity.sample(&mut self.rng),
        };
        let is_read = self.rng.random_bool(self.read_share);
        NextRequest::Due(if is_read { Operation::Get } else { Operation::Set }, key, due)
    }
}
