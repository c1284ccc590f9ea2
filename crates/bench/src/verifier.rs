//! Encodes each request, checks its reply, and keeps the stats. It knows nothing of sockets.

use std::time::{Duration, Instant};

use resp::{RespReply, encode_request};

use crate::dataset::KeyRank;
use crate::dial::NodeAddress;
use crate::host_tally::HostTally;
use crate::map::Slot;
use crate::plan::PhasePlan;
use crate::report::RequestStats;
use crate::version_oracle::{Millis, MinVersion, PendingWrite, WriteOutcome, WrongAnswer};
use crate::workload::Workload;

/// The errors that mean *not applied*. After any other, a write may yet land.
const REFUSALS: [&str; 8] =
    ["MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "NOREPLICAS", "OOM", "LOADING", "OVERLOADED"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    Get,
    Set,
    Delete,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BenchRequest {
    pub operation: Operation,
    pub key: KeyRank,
    pub slot: Slot,
    /// When the request should have been sent. Its latency counts from here.
    pub due: Instant,
    pub failures: u32,
    /// The router's pool for the first attempt.
    pub first_pool: u32,
    /// Whether the last attempt was answered with `ASK`, so that the next must follow `ASKING`.
    pub needs_asking: bool,
    /// The write of that attempt. It stays in flight, since the server expects the same bytes again.
    asked_write: Option<PendingWrite>,
}

/// A request on the wire.
pub(crate) enum SentRequest {
    Read(BenchRequest, MinVersion),
    Write(BenchRequest, PendingWrite),
    /// A read or a write of a counter, with the highest count that had been seen when it was sent.
    Counter(BenchRequest, u64),
}

/// A request that needs another attempt.
pub(crate) struct RetryRequest {
    pub request: BenchRequest,
    pub moved_to: Option<NodeAddress>,
}

pub(crate) struct ReplyVerifier<'a> {
    pub workload: &'a Workload,
    pub stats: RequestStats,
    /// The requests of `stats`, by their first pool.
    pub pool_tallies: Vec<HostTally>,
    pub retries: Vec<RetryRequest>,
    /// Requests that are neither answered nor given up.
    pub open: usize,
    pub has_given_up: bool,
    /// An open loop's retries would add to the load, so it drops what an overloaded node refuses.
    drops_overloaded: bool,
    times_from_sending: bool,
    name: Vec<u8>,
    value: Vec<u8>,
}

impl<'a> ReplyVerifier<'a> {
    pub fn new(workload: &'a Workload, plan: &PhasePlan) -> Self {
        Self {
            workload,
            stats: RequestStats::default(),
            pool_tallies: Vec::new(),
            retries: Vec::new(),
            open: 0,
            has_given_up: false,
            drops_overloaded: plan.is_open_loop(),
            times_from_sending: plan.sweep_limit.is_some(),
            name: Vec::new(),
            value: Vec::new(),
        }
    }

    pub fn open(&mut self, operation: Operation, key: KeyRank, due: Instant) -> BenchRequest {
        self.open += 1;
        let slot = Slot::of(self.workload.dataset.name(key, &mut self.name));
        BenchRequest {
            operation,
            key,
            slot,
            due,
            failures: 0,
            first_pool: 0,
            needs_asking: false,
            asked_write: None,
        }
    }

    pub fn encode(
        &mut self,
        mut request: BenchRequest,
        now: Instant,
        out: &mut Vec<u8>,
    ) -> SentRequest {
        let Workload { dataset, oracle, counters, expiry, .. } = self.workload;
        if request.failures == 0 && self.times_from_sending {
            request.due = now;
        } else if request.failures == 0 {
            let unsent_ms = (now - request.due).as_micros() as f64 / 1e3;
            self.stats.unsent_ms = self.stats.unsent_ms.max(unsent_ms);
        }
        let key = request.key;
        let name = dataset.name(key, &mut self.name);
        if let Some(counters) = counters {
            counters.encode(request.operation, name, out);
            return SentRequest::Counter(request, counters.highest_seen(key));
        }
        let begin_write = |until| request.asked_write.unwrap_or_else(|| oracle.begin(key, until));
        match request.operation {
            Operation::Get => {
                encode_request(out, &[b"GET", name]);
                SentRequest::Read(request, oracle.min_version(key))
            }
            Operation::Set => {
                let write = begin_write(self.workload.present_until(now));
                let value = dataset.value(key, write.version, &mut self.value);
                match expiry.words() {
                    None => encode_request(out, &[b"SET", name, value]),
                    Some([unit, time]) => encode_request(out, &[b"SET", name, value, unit, time]),
                }
                SentRequest::Write(request, write)
            }
            Operation::Delete => {
                encode_request(out, &[b"DEL", name]);
                SentRequest::Write(request, begin_write(Millis::START))
            }
        }
    }

    pub fn handle_reply(&mut self, attempt: SentRequest, reply: &RespReply, now: Instant) {
        if let RespReply::Error(error) = reply {
            return self.handle_error(attempt, &String::from_utf8_lossy(error));
        }
        let (request, verdict) = match attempt {
            SentRequest::Read(request, min_version) => {
                (request, self.judge(request.key, min_version, reply, now))
            }
            SentRequest::Write(request, write) => {
                self.workload.oracle.settle(request.key, write, WriteOutcome::Saved);
                let sound = matches!(
                    (request.operation, reply),
                    (Operation::Set, RespReply::Simple(b"OK"))
                        | (Operation::Delete, RespReply::Integer(0 | 1))
                );
                (request, if sound { Ok(()) } else { Err(WrongAnswer::Corrupt) })
            }
            SentRequest::Counter(request, floor) => {
                let counters = self.workload.counters.as_ref().expect("it made the request");
                let count = counters.judge(&request, floor, reply);
                (
                    request,
                    count.map(|it| self.stats.highest_count = self.stats.highest_count.max(it)),
                )
            }
        };
        if let Err(wrong) = verdict {
            let name = self.workload.dataset.name(request.key, &mut self.name);
            self.stats.count_wrong(format!("{}: {wrong}", String::from_utf8_lossy(name)));
        }
        let waited = self.close(request, now);
        self.record(request, waited);
    }

    /// No answer will come, so a write may or may not have been applied.
    pub fn handle_timeout(&mut self, attempt: SentRequest, cause: &str) {
        self.retry(attempt, WriteOutcome::Unknown, cause, None);
    }

    pub fn give_up(&mut self, request: BenchRequest, now: Instant) {
        self.withdraw(request);
        self.stats.unanswered += 1;
        self.tally(request).failed += 1;
        self.has_given_up = true;
        self.close(request, now);
    }

    /// Drops a request that is not in flight, because its sweep's time is up.
    pub fn leave_out(&mut self, request: BenchRequest) {
        self.withdraw(request);
        self.stats.count_errors("left out", 1);
        self.tally(request).left_out += 1;
        self.open -= 1;
    }

    fn withdraw(&self, request: BenchRequest) {
        if let Some(write) = request.asked_write {
            self.workload.oracle.settle(request.key, write, WriteOutcome::Refused);
        }
    }

    fn tally(&mut self, request: BenchRequest) -> &mut HostTally {
        let pool = request.first_pool as usize;
        if self.pool_tallies.len() <= pool {
            self.pool_tallies.resize(pool + 1, HostTally::default());
        }
        &mut self.pool_tallies[pool]
    }

    /// Drops a request that was never sent.
    pub fn skip(&mut self) {
        self.stats.count_errors("skipped", 1);
        self.open -= 1;
    }

    fn handle_error(&mut self, attempt: SentRequest, error: &str) {
        let mut words = error.split(' ');
        let kind = words.next().unwrap_or_default();
        let outcome =
            if REFUSALS.contains(&kind) { WriteOutcome::Refused } else { WriteOutcome::Unknown };
        let moved_to =
            words.nth(1).filter(|_| kind == "MOVED").map(|to| NodeAddress(to.to_owned()));
        // `TRYAGAIN` has many causes, which only its text tells apart.
        let kind = if kind == "TRYAGAIN" { error.split(';').next().unwrap_or(kind) } else { kind };
        self.retry(attempt, outcome, kind, moved_to.filter(|to| !to.host().is_empty()));
    }

    fn retry(
        &mut self,
        attempt: SentRequest,
        outcome: WriteOutcome,
        kind: &str,
        moved_to: Option<NodeAddress>,
    ) {
        let (SentRequest::Read(mut request, _)
        | SentRequest::Write(mut request, _)
        | SentRequest::Counter(mut request, _)) = attempt;
        request.needs_asking = kind == "ASK";
        request.asked_write = None;
        match attempt {
            SentRequest::Write(_, write) if request.needs_asking => {
                request.asked_write = Some(write)
            }
            SentRequest::Write(_, write) => {
                self.workload.oracle.settle(request.key, write, outcome)
            }
            SentRequest::Read(..) | SentRequest::Counter(..) => {}
        }
        self.stats.count_errors(kind, 1);
        if self.drops_overloaded && kind == "OVERLOADED" {
            self.stats.dropped += 1;
            self.tally(request).failed += 1;
            self.open -= 1;
            return;
        }
        request.failures += 1;
        self.retries.push(RetryRequest { request, moved_to });
    }

    fn judge(
        &mut self,
        key: KeyRank,
        min_version: MinVersion,
        reply: &RespReply,
        now: Instant,
    ) -> Result<(), WrongAnswer> {
        let Workload { dataset, oracle, .. } = self.workload;
        let found = match reply {
            RespReply::Null => None,
            RespReply::Bulk(value) => {
                self.stats.found += 1;
                self.stats.found_bytes += (dataset.key_bytes() + value.len()) as u64;
                Some(dataset.version_of(key, value).ok_or(WrongAnswer::Corrupt)?)
            }
            _ => return Err(WrongAnswer::Corrupt),
        };
        oracle.check(key, min_version, found, self.workload.millis(now))
    }

    fn close(&mut self, request: BenchRequest, now: Instant) -> Duration {
        self.open -= 1;
        let waited = now - request.due;
        let outage_ms = match request.operation {
            Operation::Get => &mut self.stats.read_outage_ms,
            Operation::Set | Operation::Delete => &mut self.stats.write_outage_ms,
        };
        *outage_ms = outage_ms.max(waited.as_micros() as f64 / 1e3);
        waited
    }

    fn record(&mut self, request: BenchRequest, waited: Duration) {
        self.tally(request).record(request.operation == Operation::Get, waited);
        let hot = self.workload.hot_key == Some(request.key)
            || self.workload.slots_apart.iter().any(|slots| slots.contains(&request.slot.0));
        match (request.operation, hot) {
            (Operation::Get, false) => self.stats.reads.record(waited),
            (Operation::Get, true) => self.stats.hot_reads.record(waited),
            (_, false) => self.stats.writes.record(waited),
            (_, true) => self.stats.hot_writes.record(waited),
        }
    }
}
