//! Checks that rests cost a transfer at most half of its rate (`journal/1403`).
//!
//! The pacer takes a slow span for a full link. But a span is as slow if a source is in the middle of a client's
//! pipeline, or waits for a core. An experiment tells these apart: on a full link, a node that drops its rests
//! gains hardly anything. So the node measures its rate with no rests, and does so again whenever they have
//! halved that rate. The first trial is at a fixed time, so that heirs which share a link hold it together.

use super::pacer::SpanPacer;

/// The rate is judged over this many ticks. A failover's backlog has gone before the first trial.
const TICKS_PER_PERIOD: u32 = 3;
/// No further trial begins for this long after pings have shown a queue. On a full link they do so again and again, and a
/// trial would only take the other heirs' share.
const TICKS_AFTER_QUEUE: u32 = 10;
const MAX_SLOWDOWN: u32 = 2;

#[derive(Default)]
pub struct RestAudit {
    ticks: u32,
    ticks_until_doubt: u32,
    /// The pages that have been asked for in this period, and in the last trial if there has been one.
    pages: u32,
    trial_pages: Option<u32>,
    trial: Option<Trial>,
}

/// What a trial has interrupted: the pacer, and the pages of its last period.
struct Trial {
    pacer: SpanPacer,
    paced_pages: u32,
}

impl RestAudit {
    /// Whether the node must take no rests now.
    pub fn is_in_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub fn handle_queue(&mut self) {
        self.ticks_until_doubt = TICKS_AFTER_QUEUE;
    }

    /// Takes the `pages` of one tick. A trial that gains little gives the `pacer` its rests back.
    pub fn tick(&mut self, pages: u32, pacer: &mut SpanPacer) {
        self.ticks_until_doubt = self.ticks_until_doubt.saturating_sub(1);
        self.pages = self.pages.saturating_add(pages);
        self.ticks += 1;
        if self.ticks < TICKS_PER_PERIOD {
            return;
        }
        self.ticks = 0;
        let pages = std::mem::take(&mut self.pages);
        let is_too_slow = |paced: u32, unpaced: u32| paced < unpaced / MAX_SLOWDOWN;
        if let Some(trial) = self.trial.take() {
            self.trial_pages = Some(pages);
            if !is_too_slow(trial.paced_pages, pages) {
                *pacer = trial.pacer;
            }
        } else if self.trial_pages.is_none_or(|unpaced| {
            pacer.rests() && (self.ticks_until_doubt == 0) && is_too_slow(pages, unpaced)
        }) {
            self.trial = Some(Trial { pacer: pacer.between_spans(), paced_pages: pages });
        }
    }
}
