//! Keeps a transfer that needs only one span in flight just under the rate of its fullest link (`journal/960`).
//!
//! All k replies for a span arrive at once, and the spans of all a pod's heirs meet at its fullest link. So
//! even one span for each heir can be a standing queue, and the node *rests* between two spans.
//!
//! The span itself is the probe. It takes about as long as the quickest one so far, until some link on its way
//! is full. Two slow spans in a row cut the rate. The rate then grows again, slowly at first, so that the link
//! is full only for moments, and ever faster, since the next lane may have other sources.

use std::time::Duration;

use cluster::MonoTime;

/// The first rest is this many times the first span's time, up to a limit. That span waits behind a failover's
/// backlog, if there is one, and the backlog should go first.
const FIRST_REST_SPANS: u32 = 3;
const MAX_FIRST_REST_PER_PAGE: Duration = Duration::from_micros(750);
/// Spans that are slow even after rests this long are probably not slow for the node's own rate. Their sources
/// may have long turns, or the path may have changed.
const LONG_REST_PER_PAGE: Duration = Duration::from_micros(1750);
/// All of a pod's heirs together build no queue with this rest.
const MAX_REST_PER_PAGE: Duration = Duration::from_micros(2500);
/// What the node has learnt to bear in that way fades over about this long.
const PATIENCE_MEMORY: Duration = Duration::from_secs(3);
/// So many cuts, with hardly a quick span between them, have drained any queue of the node's own.
const FUTILE_CUTS: u32 = 4;
/// So many quick spans in a row show that a cut has worked.
const RELIEVED_SPANS: u32 = 4;
/// This long after a cut, the rate grows twice as fast as just after it.
const RECOVERY_TIME: Duration = Duration::from_millis(300);

/// A span is slow if it takes this many times the quickest, and the caller's margin.
const SLOW_FACTOR: f32 = 1.5;
/// See [`SpanPacer::leeway`].
const REST_PER_LEEWAY: u32 = 10;
/// What a cut leaves of the rate, if its spans were only just slow and if they were very slow.
const MILDEST_CUT: f32 = 0.88;
const DEEPEST_CUT: f32 = 0.5;
/// The share by which the rate grows in a second, just after a cut.
const GROWTH_PER_S: f32 = 0.8;
/// The share by which one span raises the rate before the first cut, and at most after it.
const MAX_GROWTH_PER_SPAN: f32 = 0.06;

pub struct SpanPacer {
    span_pages: u32,
    phase: Phase,
    /// How long to wait after each span.
    rest: Duration,
    /// Whether the next span is to set the first rest.
    is_first_span: bool,
    /// When the rate was last cut, if it has been in this transfer.
    cut_at: Option<MonoTime>,
    /// How long the last span took, unless it led to a cut.
    last_took: Duration,
    /// The quickest span of this transfer.
    quickest: Duration,
    /// How much of a span's time has outlasted long rests, and so is put down to others.
    patience: Duration,
    /// How many spans in a row have been quick, and how many cuts there have been since one worked.
    quick_spans: u32,
    futile_cuts: u32,
    /// Whether the quickest recent pings met no queue.
    are_pings_prompt: bool,
}

#[derive(Clone, Copy)]
enum Phase {
    Ready,
    Awaiting { since: MonoTime },
    Resting { until: MonoTime },
}

impl SpanPacer {
    /// The pacer of a transfer that begins with rests.
    pub fn resting(span_pages: u32) -> Self {
        Self { is_first_span: true, ..Self::at_full_speed(span_pages) }
    }

    /// The pacer of a transfer that rests only once it has met a full link.
    pub fn at_full_speed(span_pages: u32) -> Self {
        Self {
            span_pages,
            phase: Phase::Ready,
            rest: Duration::ZERO,
            is_first_span: false,
            cut_at: None,
            last_took: Duration::ZERO,
            quickest: Duration::MAX,
            patience: Duration::ZERO,
            quick_spans: 0,
            futile_cuts: 0,
            are_pings_prompt: false,
        }
    }

    /// A copy that is timing no span, and so can be resumed later.
    pub fn between_spans(&self) -> Self {
        Self { phase: Phase::Ready, ..*self }
    }

    /// Begins or ends a rest, if that is due. With no link full, a span may be late by up to `margin`.
    pub fn handle_turn(&mut self, has_pages_in_flight: bool, margin: Duration, now: MonoTime) {
        if let Phase::Awaiting { since } = self.phase
            && !has_pages_in_flight
        {
            self.judge_span(now - since, margin, now);
            self.phase = Phase::Resting { until: now + self.rest };
        }
        if self.rest_ends().is_some_and(|until| until <= now) {
            self.phase = Phase::Ready;
        }
    }

    /// Times what has just been asked for, if it `is_alone`. Spans that overlap wait for each other.
    pub fn handle_request(&mut self, is_alone: bool, now: MonoTime) {
        if !is_alone {
            self.phase = Phase::Ready;
        } else if matches!(self.phase, Phase::Ready) {
            self.phase = Phase::Awaiting { since: now };
        }
    }

    pub fn handle_pings(&mut self, are_prompt: bool) {
        self.are_pings_prompt = are_prompt;
    }

    /// Pings have found a `delay` that is over their target.
    pub fn handle_standing_queue(&mut self, delay: Duration, now: MonoTime) {
        self.scale_rate(MILDEST_CUT, self.quickest.min(delay));
        self.cut_at = Some(now);
    }

    pub fn rest_ends(&self) -> Option<MonoTime> {
        match self.phase {
            Phase::Resting { until } => Some(until),
            Phase::Ready | Phase::Awaiting { .. } => None,
        }
    }

    /// How much more delay this node bears than one that does not rest. So on a shared link the fastest
    /// node is the first to cut, as under Swift's flow scaling.
    pub fn leeway(&self) -> Duration {
        self.rest / REST_PER_LEEWAY
    }

    /// Whether nothing more may be asked for now. Scattered pages arrive one by one, and to replace each at
    /// once would leave no moment for a rest.
    pub fn holds_back(&self) -> bool {
        (self.is_first_span || self.rests()) && !matches!(self.phase, Phase::Ready)
    }

    pub fn rests(&self) -> bool {
        !self.rest.is_zero()
    }

    /// About what share of the time a span is in flight.
    pub fn duty_cycle(&self) -> f32 {
        if self.rests() { self.last_took.div_duration_f32(self.last_took + self.rest) } else { 1.0 }
    }

    /// Whether one more cut would reach the longest rest.
    pub fn is_at_floor(&self) -> bool {
        self.rest >= (self.span_pages * MAX_REST_PER_PAGE).mul_f32(MILDEST_CUT)
    }

    fn judge_span(&mut self, took: Duration, margin: Duration, now: MonoTime) {
        self.quickest = self.quickest.min(took);
        let faded = (took + self.rest).div_duration_f32(PATIENCE_MEMORY).min(1.0);
        self.patience = self.patience.mul_f32(1.0 - faded);
        let limit = self.quickest.mul_f32(SLOW_FACTOR) + margin + self.leeway() + self.patience;
        // One slow span is more often a source's long turn than a queue.
        let lasting = took.min(self.last_took);
        self.last_took = took;
        self.quick_spans = if took <= limit { self.quick_spans.saturating_add(1) } else { 0 };
        if self.quick_spans >= RELIEVED_SPANS {
            self.futile_cuts = 0;
        }
        if std::mem::take(&mut self.is_first_span) {
            self.rest = (FIRST_REST_SPANS * took).min(self.span_pages * MAX_FIRST_REST_PER_PAGE);
        } else if (lasting > limit) && (self.futile_cuts >= FUTILE_CUTS) && self.are_pings_prompt {
            // No link has a standing queue, so a source is short of CPU. The node bears that, and begins again.
            let patience = self.patience.max(lasting * 2);
            *self =
                Self { quickest: self.quickest, patience, ..Self::at_full_speed(self.span_pages) };
        } else if lasting > limit {
            self.futile_cuts += 1;
            if self.rest >= self.span_pages * LONG_REST_PER_PAGE {
                self.patience += (lasting - limit) / 2;
            }
            // The fourth root is mild because every node that shares the link cuts too.
            let cut = MILDEST_CUT * limit.div_duration_f32(lasting).sqrt().sqrt();
            self.scale_rate(cut.max(DEEPEST_CUT), limit);
            self.cut_at = Some(now);
            self.last_took = Duration::ZERO;
        } else if took <= limit {
            self.scale_rate(1.0 + self.growth_in(took + self.rest, now), took);
        }
    }

    /// The share by which the rate grows in an `interval` that had no slow span.
    fn growth_in(&self, interval: Duration, now: MonoTime) -> f32 {
        let Some(cut_at) = self.cut_at else { return MAX_GROWTH_PER_SPAN };
        let calm = (now - cut_at).div_duration_f32(RECOVERY_TIME);
        (GROWTH_PER_S * (1.0 + calm * calm) * interval.as_secs_f32()).min(MAX_GROWTH_PER_SPAN)
    }

    /// Changes the rest so that spans which each take `span_time` come `factor` times as often.
    fn scale_rate(&mut self, factor: f32, span_time: Duration) {
        let interval = (span_time + self.rest).div_f32(factor);
        self.rest = interval.saturating_sub(span_time).min(self.span_pages * MAX_REST_PER_PAGE);
    }
}
