//! A planned stop, as it concerns clients (journal/731 and journal/840).
//!
//! A client sends a write again if its connection ends before the reply. Several send a whole pipeline again
//! if any reply is missing. So before the process ends, each request that has run gets its reply, and the
//! rest of its pipeline gets a refusal.
//!
//! A client that finds a port closed soon runs out of tries. So the node first hands its places to heirs, if the
//! controllers can find any, and stays until its clients have followed them (journal/1359).

use std::time::Duration;

use cluster::timeouts::{
    HANDOVER_LINGER, HANDOVER_TIMEOUT, MAX_LINGERING_STOP, REPLACEMENT_TIMEOUT,
};
use cluster::{ClusterMap, MapVersion, MonoTime, StopStage};
use commands::Unusual;

use super::ClientConns;
use super::conn::ClientConn;
use super::pipeline::ClientState;
use crate::Node;
use crate::lanes::LaneTable;

/// Other nodes may have been told to stop at the same moment. The controllers must hear of that before they choose heirs.
const MIN_NOTICE_TIME: Duration = Duration::from_millis(30);
/// How long the heirs get to read the map that this node has. Until then they would send its clients back.
const HEIR_START_TIME: Duration = Duration::from_millis(4);
/// Other nodes may have been told to stop at the same moment. Their last writes need this one's parities.
const MIN_FINISHING_TIME: Duration = Duration::from_millis(100);
/// How long the other nodes get to find this one gone. Until then they would send its clients back.
const LEAVING_TIME: Duration = Duration::from_millis(20);
/// The longest pause within one pipeline that is waited for. It covers a lost packet.
const MAX_PIPELINE_PAUSE: Duration = Duration::from_millis(500);
/// Clients and networks cut a pipeline into pieces of at least a packet. So a shorter piece is its last.
const MIN_PIECE_BYTES: usize = 1200;

/// How far a planned stop has come. Each phase leads to the next, but with no handover there is no
/// [`Self::Lingering`], and a node that has no places needs no [`Self::Finishing`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum StopPhase {
    /// The node has not been told to stop.
    #[default]
    Serving,
    /// Every request runs but a new `WATCH`, until the open watches have ended. ioredis would send such a
    /// transaction to the next owner without its watch.
    EndingWatches,
    /// No request runs. Once those that have run are saved, the node asks the controllers to hand its places over.
    HandingOver,
    /// The node has no places, so it redirects requests as any other node does, until clients have refreshed their maps.
    Lingering,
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

/// The times of a planned stop, whose phase is in the [`RequestRunner`](super::RequestRunner).
#[derive(Default)]
pub struct StopProgress {
    began_at: MonoTime,
    phase_since: MonoTime,
    /// Since when [`StopPhase::HandingOver`] has had no write left to save.
    quiet_since: Option<MonoTime>,
    /// When the node got the map that gives it no place.
    handed_over_at: Option<MonoTime>,
    /// Whether clients' maps may name this node.
    has_owned_lanes: bool,
    /// Whether [`StopPhase::Lingering`] goes on only for the sake of the server's other nodes.
    has_lingered: bool,
    /// The last map that [`ClientConns::note_owners`] has seen.
    noted_version: Option<MapVersion>,
    /// Until when a former owner may need one of this node's parities for its last writes.
    needed_until: MonoTime,
}

/// What a stopping node still is to the cluster.
#[derive(Clone, Copy)]
struct Standing {
    has_places: bool,
    owns_lanes: bool,
    hears_controller: bool,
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
    /// Begins a planned stop. The driver goes on with its turns, and does its part of each [`StopPhase`].
    pub fn begin_stop(&mut self, now: MonoTime) {
        if self.stop_phase() == StopPhase::Serving {
            self.clients.stop.began_at = now;
            self.clients.enter_phase(StopPhase::EndingWatches, now);
            self.clients.runner.guard.leaving_lanes.begin_stop(now);
            self.send_heartbeat();
        }
    }

    pub(crate) fn advance_stop(&mut self, now: MonoTime) {
        let mut standing = Standing {
            has_places: false,
            owns_lanes: false,
            hears_controller: self.controllers.heard_count() > 0,
        };
        if let Some(map) = self.membership.map() {
            for stripe in &map.stripes {
                for (place, _) in stripe.placed().filter(|(_, holder)| holder.node == self.id) {
                    standing.has_places = true;
                    standing.owns_lanes |= place < stripe.code.k;
                }
            }
        }
        let stage = self.clients.stop_stage();
        self.clients.advance_stop(standing, now);
        if matches!(self.stop_phase(), StopPhase::Lingering | StopPhase::Finishing)
            && self.hand_over_readers(now)
            && (self.stop_phase() == StopPhase::Finishing)
        {
            // The places must get out before the links close.
            self.clients.stop.phase_since = now;
        }
        if self.clients.stop_stage() != stage {
            self.send_heartbeat();
        }
    }

    /// Whether a stopping node has no places left, so that no request needs it.
    pub fn has_handed_over(&self) -> bool {
        self.clients.stop.handed_over_at.is_some()
    }

    /// Whether a stopping node needs the cluster no longer.
    pub fn is_ready_to_leave(&self, now: MonoTime) -> bool {
        self.clients.is_in_last_phase_as_member() && self.clients.has_finished(now)
    }

    /// Begins [`StopPhase::Leaving`]. The driver chooses the moment, so that a server's nodes leave together.
    pub fn leave_cluster(&mut self, now: MonoTime) {
        assert!(self.clients.is_in_last_phase_as_member());
        self.clients.enter_phase(StopPhase::Leaving, now);
    }
}

impl ClientConns {
    #[inline]
    pub fn stop_phase(&self) -> StopPhase {
        self.runner.stop_phase
    }

    /// See [`Heartbeat::stop_stage`](cluster::Heartbeat::stop_stage).
    pub fn stop_stage(&self) -> Option<StopStage> {
        match self.runner.stop_phase {
            StopPhase::Serving => None,
            StopPhase::HandingOver if self.stop.quiet_since.is_some() => Some(StopStage::Quiet),
            _ => Some(StopStage::Announced),
        }
    }

    /// Follows each new map. A parity that is handed over just after a lane of its stripe has moved would leave the last
    /// writes of the former owner uncertain (journal/1643).
    pub fn note_owners(&mut self, lanes: &LaneTable, map: &ClusterMap, now: MonoTime) {
        let Some(known) = self.stop.noted_version.replace(map.version()) else { return };
        let has_new_owner = lanes.iter().any(|(id, _)| {
            let stripe = map.stripe(id.stripe);
            // No owner saves anything more once it has an heir.
            let mut owners = stripe
                .placed()
                .filter(|(place, it)| *place < stripe.code.k && (it.whole || it.has_returned()));
            (id.place >= stripe.code.k)
                && owners.any(|(_, it)| it.incarnation > known.max(stripe.born))
        });
        // The controllers make no such change once they have heard of the stop, unless a failure forces it.
        let may_wait = (self.runner.stop_phase == StopPhase::Serving)
            || (now - self.stop.began_at < REPLACEMENT_TIMEOUT);
        if has_new_owner && may_wait {
            self.stop.needed_until = now + REPLACEMENT_TIMEOUT;
        }
    }

    pub fn handle_no_handover(&mut self, now: MonoTime) {
        if self.runner.stop_phase == StopPhase::HandingOver && self.stop.handed_over_at.is_none() {
            tracing::info!("no other nodes can take this one's lanes, so it stops with them");
            self.enter_phase(StopPhase::Finishing, now);
        }
    }

    /// Goes on to the next phase if this one is over.
    fn advance_stop(&mut self, standing: Standing, now: MonoTime) {
        let mut has_open_pipeline = false;
        for conn in self.conns.values_mut() {
            has_open_pipeline |= conn.check_pipeline_is_open(now);
        }
        self.stop.has_owned_lanes |= standing.owns_lanes;
        let elapsed = now - self.stop.phase_since;
        let next = match self.runner.stop_phase {
            StopPhase::EndingWatches
                if self
                    .runner
                    .guard
                    .leaving_lanes
                    .advance_stop(self.runner.engine.watched_slots(), now)
                    && elapsed >= MIN_NOTICE_TIME
                    && now >= self.stop.needed_until =>
            {
                StopPhase::HandingOver
            }
            StopPhase::HandingOver => match self.follow_handover(standing, now) {
                Some(next) => next,
                None => return,
            },
            StopPhase::Lingering if self.stop.has_lingered || self.have_clients_left(now) => {
                self.stop.has_lingered = true;
                // A stripe that falls short can give the node its places back. Otherwise it has no write to finish,
                // and a late client need not be held.
                if !standing.has_places {
                    return;
                }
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

    /// A request for a key shows that some client's map still names this node, however long ago the handover was.
    fn have_clients_left(&self, now: MonoTime) -> bool {
        let is_quiet = (now - self.runner.guard.turned_away_at >= HANDOVER_LINGER)
            && !self.conns.values().any(|it| it.pipeline.guard.may_keep_old_map());
        let is_overdue = now - self.stop.began_at >= MAX_LINGERING_STOP;
        let has_waited = now - self.stop.phase_since >= HANDOVER_LINGER;
        self.conns.is_empty() || (has_waited && (is_quiet || is_overdue))
    }

    fn is_in_last_phase_as_member(&self) -> bool {
        match self.runner.stop_phase {
            StopPhase::Lingering => self.stop.has_lingered,
            phase => phase == StopPhase::Finishing,
        }
    }

    /// Returns the phase that follows [`StopPhase::HandingOver`], once that is over.
    fn follow_handover(&mut self, standing: Standing, now: MonoTime) -> Option<StopPhase> {
        if !standing.has_places {
            let since = *self.stop.handed_over_at.get_or_insert(now);
            let next =
                if self.stop.has_owned_lanes { StopPhase::Lingering } else { StopPhase::Finishing };
            return (now - since >= HEIR_START_TIME).then_some(next);
        }
        if !standing.hears_controller {
            return Some(StopPhase::Finishing);
        }
        // An heir fences this node, and a write that was unsaved then would get `UNCERTAIN`.
        if self.conns.values().all(|it| it.pipeline.replies.held_count() == 0) {
            self.stop.quiet_since.get_or_insert(now);
        }
        let is_overdue = self.stop.quiet_since.is_some_and(|since| now - since >= HANDOVER_TIMEOUT);
        is_overdue.then_some(StopPhase::Finishing)
    }

    /// Pauses in pipelines are waited out here if they can be. Once the node has left, the wait would stall
    /// every stripe that it is a parity of, and use up the time that the cluster allows for a restart.
    fn has_finished(&self, now: MonoTime) -> bool {
        let elapsed = now - self.stop.phase_since;
        let may_await_pipelines = elapsed < MIN_FINISHING_TIME + MAX_PIPELINE_PAUSE;
        // A held reply needs no limit here, since it waits for its parities only so long.
        let is_awaited = |ClientConn { pipeline, .. }: &ClientConn| {
            pipeline.replies.held_count() > 0
                || (may_await_pipelines && pipeline.progress.may_go_on(now))
        };
        elapsed >= MIN_FINISHING_TIME && !self.conns.values().any(|conn| is_awaited(conn))
    }

    fn enter_phase(&mut self, phase: StopPhase, now: MonoTime) {
        self.runner.stop_phase = phase;
        self.runner.engine.set_unusual(Unusual::STOPPING);
        self.stop.phase_since = now;
        if phase == StopPhase::Leaving {
            // Heirs may change any key from now on, and this node will not hear of it.
            self.runner.engine.tracker_mut().invalidate_all();
        }
        for (&id, conn) in self.conns.iter_mut() {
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
