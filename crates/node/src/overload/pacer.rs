//! Lets requests run no faster than the node's links carry their replies and deltas.
//!
//! TCP shares a full link by the connection, so the replies to hundreds of clients starve the few streams
//! of deltas and leases. Only the node can give those their share, by answering less. It sets a *pace* in
//! bytes, which it lowers while its links are congested and raises while they are not.
//!
//! Links are *congested* if even the quickest answers of peers are late, and TCP is *strained*: it loses
//! packets, or cannot send what it has. Delay without strain is a shortage of CPU, which a pace would only
//! make worse. Strain without delay is a lossy network, which a pace would not mend.
//!
//! A failover congests an heir's links with decodes, just as it raises the heir's demand, from nothing if that
//! held only parities. That is no surge of the clients, so the demand is *inherited*, and counts as calm (`journal/1062`).
//!
//! Clients usually yield only as far as they have caused the congestion. But a stripe with no slack cannot wait for them to
//! calm down. On links that are far overfull, its repair then takes its share from them (`journal/4801`).

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::HEARTBEAT_INTERVAL;

/// How far beyond twice the calm round trip the answers may be. That is half of a lease.
const DELAY_MARGIN: Duration = Duration::from_millis(30);
/// While a stripe has no slack, clients give way to a delay that is this far beyond twice the path's, whoever has caused it.
/// That is well over what the repair's own window adds.
const URGENT_DELAY_MARGIN: Duration = Duration::from_millis(200);
/// A pace begins after this many congested ticks in a row.
const MIN_CONGESTED_TICKS: u32 = 3;
/// TCP is strained if it was so in this many of the last 16 ticks.
const MIN_STRAINED_TICKS: u32 = 2;
/// A congested tick lowers the pace by the first share, and by up to the second more as the delay grows.
const MIN_DECREASE: f64 = 0.02;
const MAX_EXTRA_DECREASE: f64 = 0.12;
/// A clear tick raises the pace by this share for each clear tick in a row, up to a number of them.
const INCREASE_PER_CLEAR_TICK: f64 = 0.002;
const MAX_COUNTED_CLEAR_TICKS: u32 = 50;
/// The pace is never under this share of the highest demand.
const MIN_SHARE_OF_DEMAND: f64 = 1.0 / 16.0;
const MIN_BYTES_PER_S: f64 = 32_000.0;
/// How far demand may be over its calm level, and still not be slowed down.
const CALM_HEADROOM: f64 = 1.25;
/// The pace ends once it is this many times the demand.
const AMPLE_FACTOR: f64 = 3.0;
/// Unused credit is kept for this long.
const MAX_SAVED_TIME: Duration = Duration::from_millis(20);
/// The time constants of the moving averages, in ticks.
const DEMAND_TICKS: f64 = 8.0;
const CALM_DEMAND_TICKS: f64 = 32.0;
const CALM_DELAY_TICKS: u32 = 256;
const CALM_DELAY_TICKS_AT_FLOOR: u32 = 32;
/// Clients find an heir, and `demand` follows them, within this many ticks.
const INHERITING_TICKS: u32 = 30;
/// Inherited demand is forgotten with this time constant, since a surge may have come at the same moment.
const INHERITED_DEMAND_TICKS: f64 = 200.0;

/// What the node has seen of its links in one tick.
#[derive(Clone, Copy, Default)]
pub struct LinkReading {
    /// The shortest wait for an answer of a typical peer, if any has answered.
    pub standing_delay: Option<Duration>,
    pub is_strained: bool,
    /// How many lanes serve though they are still being rebuilt.
    pub cold_lanes: usize,
    /// The typical path's round trip with no queue, while the node has a part in repairing a stripe with no slack.
    pub urgent_repair_path: Option<Duration>,
    /// All that clients have sent and been sent, since the node started.
    pub input_bytes: u64,
    pub output_bytes: u64,
}

/// Every rate here is in bytes of requests and replies a second.
#[derive(Default)]
pub struct Pacer {
    pace: Option<Pace>,
    last_reading: LinkReading,
    ticked_at: MonoTime,
    /// The rate if every request were served, and a slower average of it while the links are clear.
    demand: f64,
    calm_demand: f64,
    /// The demand that came with the last failover, and for how many more ticks it may rise.
    inherited_demand: f64,
    inheriting_ticks: u32,
    /// Moving sums over the requests that were served.
    request_bytes: f64,
    reply_bytes: f64,
    /// It falls to any standing delay at once, and rises slowly.
    calm_delay: Option<Duration>,
    last_delay: Duration,
    /// A bit for each recent tick.
    strained_ticks: u16,
    congested_ticks: u32,
    /// Whether the delay has been over [`URGENT_DELAY_MARGIN`] in the present repair of a stripe with no slack.
    is_repair_starved: bool,
}

/// A token bucket. A request's size is known only once it has run, so the credit can go below zero.
struct Pace {
    rate: f64,
    peak_demand: f64,
    clear_ticks: u32,
    credit_bytes: f64,
    refilled_at: MonoTime,
}

impl Pacer {
    pub fn is_on(&self) -> bool {
        self.pace.is_some()
    }

    pub fn calm_delay(&self) -> Duration {
        self.calm_delay.unwrap_or_default()
    }

    pub fn has_credit(&self) -> bool {
        self.pace.as_ref().is_none_or(|pace| pace.credit_bytes > 0.0)
    }

    pub fn credit_due_at(&self) -> MonoTime {
        let Some(pace) = &self.pace else { return self.ticked_at };
        let debt_us = 1e6 * (1.0 - pace.credit_bytes).max(0.0) / pace.rate;
        pace.refilled_at + Duration::from_micros(debt_us.ceil() as u64)
    }

    pub fn refill(&mut self, now: MonoTime) {
        let Some(pace) = &mut self.pace else { return };
        let elapsed = now - std::mem::replace(&mut pace.refilled_at, now);
        pace.credit_bytes = (pace.credit_bytes + pace.rate * elapsed.as_secs_f64())
            .min(pace.rate * MAX_SAVED_TIME.as_secs_f64());
    }

    pub fn spend(&mut self, bytes: usize) {
        let Some(pace) = &mut self.pace else { return };
        // One huge reply must not stop all other clients for as long as it takes to send.
        let most_debt_bytes = pace.rate * HEARTBEAT_INTERVAL.as_secs_f64();
        pace.credit_bytes = (pace.credit_bytes - bytes as f64).max(-most_debt_bytes);
    }

    pub fn refund(&mut self, bytes: usize) {
        if let Some(pace) = &mut self.pace {
            pace.credit_bytes += bytes as f64;
        }
    }

    pub fn handle_served(&mut self, request_bytes: usize, reply_bytes: usize) {
        if self.is_on() {
            self.request_bytes += request_bytes as f64;
            self.reply_bytes += reply_bytes as f64;
            self.spend(request_bytes + reply_bytes);
        }
    }

    pub fn tick(&mut self, reading: LinkReading, now: MonoTime) {
        let has_new_lanes = reading.cold_lanes > self.last_reading.cold_lanes;
        self.measure_demand(reading, now);
        self.follow_inheritance(has_new_lanes);
        self.strained_ticks = (self.strained_ticks << 1) | u16::from(reading.is_strained);
        let is_strained = self.strained_ticks.count_ones() >= MIN_STRAINED_TICKS;
        // Silence may be a dead peer as well as a full link, so it changes nothing.
        if is_strained && reading.standing_delay.is_none() {
            return;
        }
        let delay = reading.standing_delay.unwrap_or_default();
        if reading.standing_delay.is_some() {
            self.learn_calm_delay(delay);
        }
        let mut target = 2 * self.calm_delay() + DELAY_MARGIN;
        let bearable = reading.urgent_repair_path.map(|path| 2 * path + URGENT_DELAY_MARGIN);
        self.is_repair_starved = bearable.is_some_and(|it| self.is_repair_starved || (delay > it));
        if let Some(bearable) = bearable.filter(|_| self.is_repair_starved) {
            target = bearable;
            self.inheriting_ticks = 0;
        }
        if is_strained && delay > target {
            self.slow_down(1.0 - target.div_duration_f64(delay), now);
        } else {
            self.speed_up();
        }
    }

    fn measure_demand(&mut self, reading: LinkReading, now: MonoTime) {
        let last = std::mem::replace(&mut self.last_reading, reading);
        let elapsed = (now - std::mem::replace(&mut self.ticked_at, now)).max(HEARTBEAT_INTERVAL);
        let input_bytes = (reading.input_bytes - last.input_bytes) as f64;
        let mut output_bytes = (reading.output_bytes - last.output_bytes) as f64;
        if self.is_on() {
            // The requests that are held or refused would have replies like those that are served.
            output_bytes = input_bytes * self.reply_bytes / self.request_bytes.max(1.0);
        } else {
            self.request_bytes += input_bytes;
            self.reply_bytes += output_bytes;
        }
        self.request_bytes -= self.request_bytes / CALM_DEMAND_TICKS;
        self.reply_bytes -= self.reply_bytes / CALM_DEMAND_TICKS;
        let demand = (input_bytes + output_bytes) / elapsed.as_secs_f64();
        self.demand += (demand - self.demand) / DEMAND_TICKS;
    }

    fn follow_inheritance(&mut self, has_new_lanes: bool) {
        // Links that clients had filled before the failover are no emptier after it.
        if has_new_lanes && !self.is_on() {
            self.inheriting_ticks = INHERITING_TICKS;
        }
        if self.inheriting_ticks > 0 {
            self.inheriting_ticks -= 1;
            self.inherited_demand = self.inherited_demand.max(self.demand);
        } else {
            self.inherited_demand -= self.inherited_demand / INHERITED_DEMAND_TICKS;
        }
    }

    /// The demand that is no surge.
    fn usual_demand(&self) -> f64 {
        if self.is_repair_starved { 0.0 } else { self.calm_demand.max(self.inherited_demand) }
    }

    /// A delay that the lowest pace does not shorten is not of the clients' making: the path is longer.
    fn learn_calm_delay(&mut self, delay: Duration) {
        let is_at_floor =
            self.pace.as_ref().is_some_and(|pace| pace.rate <= pace.floor(self.usual_demand()));
        let is_draining = delay < std::mem::replace(&mut self.last_delay, delay);
        let ticks =
            if is_at_floor && !is_draining { CALM_DELAY_TICKS_AT_FLOOR } else { CALM_DELAY_TICKS };
        let calm = self.calm_delay.unwrap_or(delay).min(delay);
        // The sockets may hold seconds of replies, and the target must not run away while those drain.
        self.calm_delay = Some(calm + (delay - calm).min(2 * DELAY_MARGIN) / ticks);
    }

    /// `excess` is the share of the delay that is over the target.
    fn slow_down(&mut self, excess: f64, now: MonoTime) {
        self.congested_ticks = self.congested_ticks.saturating_add(1);
        if (self.congested_ticks >= MIN_CONGESTED_TICKS) && (self.inheriting_ticks == 0) {
            self.pace.get_or_insert_with(|| Pace::new(self.demand, now));
        }
        let usual_demand = self.usual_demand();
        let Some(pace) = &mut self.pace else { return };
        pace.clear_ticks = 0;
        pace.peak_demand = pace.peak_demand.max(self.demand);
        let lowered = pace.rate * (1.0 - MIN_DECREASE - MAX_EXTRA_DECREASE * excess);
        pace.rate = lowered.max(pace.floor(usual_demand));
    }

    fn speed_up(&mut self) {
        self.congested_ticks = 0;
        let Some(pace) = &mut self.pace else {
            self.calm_demand += (self.demand - self.calm_demand) / CALM_DEMAND_TICKS;
            return;
        };
        pace.clear_ticks = (pace.clear_ticks + 1).min(MAX_COUNTED_CLEAR_TICKS);
        // The part of the step that does not depend on the rate evens out the nodes that share a link.
        let step = INCREASE_PER_CLEAR_TICK * f64::from(pace.clear_ticks);
        pace.rate += (pace.rate + pace.peak_demand) * step;
        self.pace.take_if(|pace| pace.rate > AMPLE_FACTOR * self.demand);
    }
}

impl Pace {
    fn new(demand: f64, now: MonoTime) -> Self {
        Self {
            rate: demand,
            peak_demand: demand.max(MIN_BYTES_PER_S),
            clear_ticks: 0,
            credit_bytes: 0.0,
            refilled_at: now,
        }
    }

    /// Clients yield only as far as they have caused the congestion. If they ask for no more than in calm,
    /// other traffic has caused it, and would take all that they gave up.
    fn floor(&self, calm_demand: f64) -> f64 {
        let innocent = CALM_HEADROOM * calm_demand * (calm_demand / self.peak_demand).min(1.0);
        innocent.max(MIN_SHARE_OF_DEMAND * self.peak_demand).max(MIN_BYTES_PER_S)
    }
}
