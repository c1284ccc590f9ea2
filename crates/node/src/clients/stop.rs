//! A planned stop, as it concerns clients (journal/731).
//!
//! A client sends a write again if its connection ends before the reply. Several send a whole pipeline again
//! if any reply is missing. So before the process ends, each request that has run gets its reply, and the
//! rest of its pipeline gets a refusal.

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::OPEN_WATCH_TIMEOUT;

use super::ClientConns;
use super::conn::ClientConn;
use super::pipeline::ClientState;
use crate::Node;

/// Other nodes may have been told to stop at the same moment. Their last writes need this one's parities.
const MIN_FINISHING_TIME: Duration = Duration::from_millis(100);
/// How long the other nodes get to find this one gone. Until then they would send its clients back.
const LEAVING_TIME: Duration = Duration::from_millis(20);
/// The longest pause within one pipeline that is waited for. It covers a lost packet.
const MAX_PIPELINE_PAUSE: Duration = Duration::from_millis(500);
/// Clients and networks cut a pipeline into pieces of at least a packet. So a shorter piece is its last.
const MIN_PIECE_BYTES: usize = 1200;

/// How far a planned stop has come. Each phase leads to the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum StopPhase {
    /// The node has not been told to stop.
    #[default]
    Serving,
    /// Every request runs but a new `WATCH`, until the open watches have ended. ioredis would send such a
    /// transaction to the next owner without its watch.
    EndingWatches,
    /// No request runs. The node goes on as a member until those that have run are saved, and the driver calls
    /// [`Node::leave_cluster`].
    Finishing,
    /// The driver closes the port for peers, and all connections to the cluster. Requests still wait.
    Leaving,
    /// Requests for keys are sent to another node, until every pipeline that has written has ended.
    Redirecting,
    /// The driver closes the port for clients. Each connection closes once its replies are sent.
    Closing,
}

/// Whether a client may be in the middle of a pipeline, of which some has been applied.
#[derive(Default)]
pub struct PipelineProgress {
    /// Whether a request may have written, since the connection was last known to be between pipelines.
    may_have_written: bool,
    /// When the last input arrived, if more of the same pipeline may follow it.
    piece_arrived_at: Option<MonoTime>,
}

impl PipelineProgress {
    #[inline]
    pub fn handle_write(&mut self) {
        self.may_have_written = true;
    }

    /// Input has arrived, `behind` earlier input that has yet to run, or alone. One large request is no piece
    /// of a pipeline, so `bytes` is 0 for that.
    #[inline]
    pub fn handle_input(&mut self, bytes: usize, is_behind: bool, now: MonoTime) {
        let is_piece = bytes >= MIN_PIECE_BYTES || (is_behind && self.piece_arrived_at.is_some());
        self.piece_arrived_at = is_piece.then_some(now);
    }

    fn may_go_on(&self, now: MonoTime) -> bool {
        self.may_have_written
            && self.piece_arrived_at.is_some_and(|at| now - at < MAX_PIPELINE_PAUSE)
    }
}

impl ClientConn {
    /// Whether a close could cut a pipeline that has written. Once it could not, later pipelines do not count
    /// unless they write too.
    fn check_pipeline_is_open(&mut self, now: MonoTime) -> bool {
        let has_input = self.input_bytes() > 0 && self.pipeline.state != ClientState::Closing;
        let progress = &mut self.pipeline.progress;
        progress.may_have_written &= has_input || progress.may_go_on(now);
        progress.may_have_written
    }
}

impl Node {
    /// Whether a stopping node needs the cluster no longer.
    pub fn is_ready_to_leave(&self, now: MonoTime) -> bool {
        self.stop_phase() == StopPhase::Finishing && self.clients.has_finished(now)
    }

    /// Ends [`StopPhase::Finishing`]. The driver chooses the moment, so that a server's nodes leave together.
    pub fn leave_cluster(&mut self, now: MonoTime) {
        assert_eq!(self.stop_phase(), StopPhase::Finishing);
        self.clients.enter_phase(StopPhase::Leaving, now);
    }
}

impl ClientConns {
    #[inline]
    pub fn stop_phase(&self) -> StopPhase {
        self.runner.stop_phase
    }

    pub fn begin_stop(&mut self, now: MonoTime) {
        if self.runner.stop_phase == StopPhase::Serving {
            self.enter_phase(StopPhase::EndingWatches, now);
            self.advance_stop(now);
        }
    }

    /// Goes on to the next phase if this one is over.
    pub fn advance_stop(&mut self, now: MonoTime) {
        let mut has_open_pipeline = false;
        for conn in self.conns.values_mut() {
            has_open_pipeline |= conn.check_pipeline_is_open(now);
        }
        let elapsed = now - self.stop_phase_since;
        let next = match self.runner.stop_phase {
            StopPhase::EndingWatches if elapsed >= OPEN_WATCH_TIMEOUT || !self.has_watches() => {
                StopPhase::Finishing
            }
            StopPhase::Leaving if elapsed >= LEAVING_TIME => StopPhase::Redirecting,
            // The requests that have waited are all sent on, unless costly ones without keys keep coming.
            StopPhase::Redirecting
                if !has_open_pipeline && (!self.has_runnable() || elapsed >= LEAVING_TIME) =>
            {
                StopPhase::Closing
            }
            _ => return,
        };
        self.enter_phase(next, now);
    }

    /// Pauses in pipelines are waited out here if they can be. Once the node has left, the wait would stall
    /// every stripe that it is a parity of, and use up the time that the cluster allows for a restart.
    fn has_finished(&self, now: MonoTime) -> bool {
        let elapsed = now - self.stop_phase_since;
        let may_await_pipelines = elapsed < MIN_FINISHING_TIME + MAX_PIPELINE_PAUSE;
        // A held reply needs no limit here, since it waits for its parities only so long.
        let is_awaited = |ClientConn { pipeline, .. }: &ClientConn| {
            pipeline.replies.held_count() > 0
                || (may_await_pipelines && pipeline.progress.may_go_on(now))
        };
        elapsed >= MIN_FINISHING_TIME && !self.conns.values().any(is_awaited)
    }

    fn has_watches(&self) -> bool {
        self.runner.engine.watched_slots().next().is_some()
    }

    fn enter_phase(&mut self, phase: StopPhase, now: MonoTime) {
        self.runner.stop_phase = phase;
        self.stop_phase_since = now;
        if phase == StopPhase::Leaving {
            // Heirs may change any key from now on, and this node will not hear of it.
            self.runner.engine.tracker_mut().invalidate_all();
        }
        for (&id, conn) in &mut self.conns {
            conn.pipeline.state = match conn.pipeline.state {
                ClientState::Idle if phase == StopPhase::Closing => ClientState::Closing,
                ClientState::Idle => continue,
                ClientState::Waiting { .. } => ClientState::Stopping,
                unchanged => unchanged,
            };
            conn.wake(id, &mut self.woken);
        }
    }
}
