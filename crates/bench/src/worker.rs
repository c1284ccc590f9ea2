//! One thread's event loop.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use mio::{Events, Poll};

use crate::map::SlotMapWatcher;
use crate::plan::{LoadMode, PhasePlan};
use crate::pool::ConnPool;
use crate::report::RequestStats;
use crate::router::RequestRouter;
use crate::source::{NextRequest, RequestSource};
use crate::verifier::{BenchRequest, ReplyVerifier, RetryRequest};
use crate::workload::Workload;

const TICK: Duration = Duration::from_millis(5);
/// A request's first retry goes at once, and each later one after this pause.
const RETRY_DELAY: Duration = Duration::from_millis(10);
/// The poller's timer has a resolution of 1 ms, so shorter waits than this busy-wait instead.
const SPIN_BELOW: Duration = Duration::from_millis(2);

/// One thread's requests that ended in one interval of the timeline.
pub(crate) struct IntervalStats {
    pub index: usize,
    pub stats: RequestStats,
}

/// Why no more requests were made in this turn.
#[derive(Clone, Copy, PartialEq)]
enum PauseReason {
    WindowFull,
    Until(Instant),
    Done,
}

pub(crate) struct Worker<'a> {
    plan: &'a PhasePlan,
    watch: &'a SlotMapWatcher,
    router: RequestRouter<'a>,
    verifier: ReplyVerifier<'a>,
    poll: Poll,
    events: Events,
    /// Retries, each with its time, earliest first.
    delayed_retries: VecDeque<(Instant, BenchRequest)>,
    /// How many requests may be open.
    window: usize,
    next_tick: Instant,
}

impl<'a> Worker<'a> {
    /// Returns once every node has answered a greeting or failed to, so that no request is charged
    /// for a handshake.
    pub fn connect(
        plan: &'a PhasePlan,
        workload: &'a Workload,
        watch: &'a SlotMapWatcher,
    ) -> io::Result<Self> {
        let mut worker = Self {
            plan,
            watch,
            router: RequestRouter::new(plan, watch.latest()),
            verifier: ReplyVerifier::new(workload, plan),
            poll: Poll::new()?,
            events: Events::with_capacity(1024),
            delayed_retries: VecDeque::new(),
            window: 0,
            next_tick: Instant::now(),
        };
        worker.tick(Instant::now());
        let deadline = Instant::now() + plan.timeout;
        let is_opening = |pool: &ConnPool| pool.is_filling || pool.is_greeting();
        while worker.router.pools.iter().any(is_opening) && Instant::now() < deadline {
            worker.receive(TICK)?;
            let is_filling = worker.router.pools.iter().any(|pool| pool.is_filling);
            if is_filling && Instant::now() >= worker.next_tick {
                worker.tick(Instant::now());
            }
        }
        Ok(worker)
    }

    /// Returns when every request of `source` is answered or given up.
    pub fn run(
        mut self,
        mut source: RequestSource,
        start: Instant,
        out: &Sender<IntervalStats>,
    ) -> io::Result<()> {
        let mut index = 0;
        let mut next_send = start;
        loop {
            let now = Instant::now();
            if now >= self.next_tick {
                self.tick(now);
            }
            self.retry(now);
            let pause = self.make_requests(&mut source, now);
            if self.plan.sweep_limit.is_some_and(|limit| now - start >= limit) {
                let queued = self.router.pools.iter_mut().flat_map(|pool| pool.queue.drain(..));
                queued.for_each(|request| self.verifier.leave_out(request));
            }
            let whole_batches =
                self.plan.mode == LoadMode::ClosedLoop && pause != PauseReason::Done;
            let least = if whole_batches { self.plan.pipeline } else { 1 };
            let is_lingering = now < next_send;
            if !is_lingering {
                self.router.send(least, &mut self.verifier, now);
                next_send = now + self.plan.linger;
            }

            let finished = pause == PauseReason::Done && self.verifier.open == 0;
            let current = (now - start).div_duration_f64(self.plan.interval) as usize;
            if finished || current != index {
                _ = out.send(IntervalStats { index, stats: self.take_stats() });
                index = current;
            }
            match pause {
                _ if finished => return Ok(()),
                _ if is_lingering => self.spin()?,
                PauseReason::Until(due) if due - now < SPIN_BELOW => self.spin()?,
                PauseReason::Until(due) => self.receive(TICK.min(due - now - SPIN_BELOW / 2))?,
                PauseReason::WindowFull if self.plan.spins => self.spin()?,
                PauseReason::WindowFull | PauseReason::Done => self.receive(TICK)?,
            }
        }
    }

    fn take_stats(&mut self) -> RequestStats {
        let mut stats = std::mem::take(&mut self.verifier.stats);
        for (pool, tally) in self.router.pools.iter().zip(self.verifier.pool_tallies.drain(..)) {
            stats.hosts.entry(pool.address().host().to_owned()).or_default().add(&tally);
        }
        stats
    }

    fn make_requests(&mut self, source: &mut RequestSource, now: Instant) -> PauseReason {
        // The sweep has failed, and to wait out each window of the rest could take hours.
        let is_unlimited = self.plan.mode == LoadMode::Sweep && self.plan.sweep_limit.is_none();
        if is_unlimited && self.verifier.has_given_up {
            return PauseReason::Done;
        }
        for _ in self.verifier.open..self.window {
            let request = match source.next(now) {
                NextRequest::Due(operation, key, due) => self.verifier.open(operation, key, due),
                NextRequest::NotBefore(due) => return PauseReason::Until(due),
                NextRequest::Done => return PauseReason::Done,
            };
            // Otherwise a closed loop's whole window would soon be waiting on the one dead node.
            if self.plan.mode == LoadMode::ClosedLoop && self.router.is_stalled(&request) {
                self.verifier.skip();
            } else {
                self.router.enqueue(request);
            }
        }
        PauseReason::WindowFull
    }

    fn retry(&mut self, now: Instant) {
        if !self.verifier.retries.is_empty() {
            self.watch.request_refresh(|| self.router.stalled_nodes());
        }
        for RetryRequest { request, moved_to } in std::mem::take(&mut self.verifier.retries) {
            if let Some(owner) = moved_to {
                self.router.redirect(request.slot, &owner);
            }
            if now - request.due > self.plan.give_up_after {
                self.verifier.give_up(request, now);
            } else if request.failures == 1 {
                self.router.enqueue(request);
            } else {
                self.delayed_retries.push_back((now + RETRY_DELAY, request));
            }
        }
        while let Some((_, request)) = self.delayed_retries.pop_front_if(|(until, _)| *until <= now)
        {
            self.router.enqueue(request);
        }
    }

    fn tick(&mut self, now: Instant) {
        self.next_tick = now + TICK;
        self.router.adopt(self.watch.latest());
        self.router.check_timeouts(self.poll.registry(), &mut self.verifier, now);

        let pools = || self.router.pools.iter().filter(|pool| pool.in_map);
        let stalled = || pools().filter(|pool| pool.stalled);
        if stalled().next().is_some() {
            self.watch.request_refresh(|| self.router.stalled_nodes());
        }
        self.window = match self.plan.mode {
            // Requests that are stuck on a stalled node do not count against the window.
            LoadMode::ClosedLoop => {
                let flowing = (pools().count() - stalled().count()).max(1);
                self.plan.window(flowing) + stalled().map(|pool| pool.load()).sum::<usize>()
            }
            LoadMode::Sweep | LoadMode::OpenLoop { .. } => self.plan.window(pools().count()),
        };
    }

    fn spin(&mut self) -> io::Result<()> {
        self.receive(Duration::ZERO)?;
        if self.events.is_empty() {
            std::thread::yield_now();
        }
        Ok(())
    }

    fn receive(&mut self, timeout: Duration) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in &self.events {
            self.router.handle_ready(event.token(), &mut self.verifier);
        }
        Ok(())
    }
}
