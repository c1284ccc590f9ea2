//! Simulated TCP connections, with faults.
//!
//! Bytes arrive in order, late and in arbitrary pieces, or else the connection breaks and loses the
//! rest. A stalled path loses nothing. The machine of a paused process still accepts connections
//! and buffers their bytes. A machine that is powered off sends nothing, not even a reset.

use std::collections::VecDeque;
use std::hash::Hasher;
use std::time::Duration;

use cluster::{ProtocolVersion, VersionRange};
use node::CloseReason;
use rustc_hash::{FxHashMap, FxHasher};

use crate::actor::{ActorId, PortKind};
use crate::rng::SimRng;
use crate::scheduler::Scheduler;
use crate::time::{EventQueue, TrueTime, millis};

const DIAL_TIMEOUT: Duration = millis(5000);
const RETRANSMIT_DELAY: Duration = millis(200);
/// Nodes lower TCP's least timeout to this on their connections to each other.
const PEER_RETRANSMIT_DELAY: Duration = millis(8);

/// The network's parameters when there is no fault.
#[derive(Clone, Copy, Debug)]
pub struct NetworkProfile {
    /// The longest that bytes take to arrive.
    pub latency: Duration,
    /// The longest that a process takes to notice new input. A longer time batches more into one
    /// turn.
    pub reaction: Duration,
    /// How many unread bytes a connection holds, each way.
    pub buffer_bytes: usize,
    /// The probability that a delivery includes only some of the bytes in flight.
    pub fragmentation: f64,
}

/// One end of a connection. The two ends differ in the lowest bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SocketId(pub usize);

impl SocketId {
    fn other(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// The state of a machine, which decides how a connection attempt to it ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MachineState {
    Running,
    /// The machine is up, and the process is not.
    #[default]
    Stopped,
    PoweredOff,
}

/// An event on one of a process's sockets, as epoll would report it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Readiness {
    Accepted(SocketId, PortKind),
    /// The socket may have input or room for output, or may have been closed.
    Ready(SocketId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SocketState {
    Connecting,
    Open,
    /// The connection has ended. The process learns that after reading the input that has arrived.
    Ended(CloseReason),
    Closed,
}

struct SocketEnd {
    actor: ActorId,
    state: SocketState,
    version: ProtocolVersion,
    /// What the other end has written and this one has not read.
    input: VecDeque<u8>,
    /// How many bytes of `input` have been delivered.
    arrived: usize,
    /// When `input` was last written to while it was empty.
    input_since: TrueTime,
    /// How the connection will end, once all of `input` is delivered.
    coming: Option<CloseReason>,
    delivery_scheduled: bool,
    wants_room: bool,
}

#[derive(Default)]
struct Machine {
    power: MachineState,
    ready: Vec<Readiness>,
}

enum NetworkEvent {
    Connect { socket: SocketId, port: PortKind, give_up: TrueTime },
    Deliver { to: SocketId },
}

pub struct SimNetwork {
    pub now: TrueTime,
    pub scheduler: Scheduler,
    pub profile: NetworkProfile,
    rng: SimRng,
    events: EventQueue<NetworkEvent>,
    ends: Vec<SocketEnd>,
    machines: FxHashMap<ActorId, Machine>,
    stalled_until: FxHashMap<(ActorId, ActorId), TrueTime>,
    /// Until when a firewall refuses the dials of each path.
    rejected_until: FxHashMap<(ActorId, ActorId), TrueTime>,
    /// The extra latency of each slow path, and until when it is slow.
    delays: FxHashMap<(ActorId, ActorId), (Duration, TrueTime)>,
    /// The share of each lossy machine's packets that are lost, and until when.
    losses: FxHashMap<ActorId, (f64, TrueTime)>,
    /// The narrow links out of machines: their bytes a second, and when their queues will be empty.
    uplinks: FxHashMap<ActorId, (u64, TrueTime)>,
    /// Until when each machine has a slow path or a queue, in which its TCP would lose packets.
    strained_until: FxHashMap<ActorId, TrueTime>,
    /// The paths that carry nothing until they are released, and the sockets that wait for them.
    held_paths: Vec<(ActorId, ActorId)>,
    held_sockets: Vec<SocketId>,
    /// Whether every hop takes the same time, and a connection that breaks loses all that is in flight.
    is_lockstep: bool,
    /// How often one node has written to another.
    pub peer_writes: u64,
    /// How many bytes that has been.
    pub peer_bytes: u64,
    digest: FxHasher,
    /// The protocol versions of the process that last started at each actor.
    pub releases: FxHashMap<ActorId, VersionRange>,
}

impl SimNetwork {
    pub fn new(profile: NetworkProfile, rng: SimRng) -> Self {
        Self {
            now: TrueTime::ZERO,
            scheduler: Scheduler::default(),
            profile,
            rng,
            events: EventQueue::default(),
            ends: Vec::new(),
            machines: FxHashMap::default(),
            stalled_until: FxHashMap::default(),
            rejected_until: FxHashMap::default(),
            delays: FxHashMap::default(),
            losses: FxHashMap::default(),
            uplinks: FxHashMap::default(),
            strained_until: FxHashMap::default(),
            held_paths: Vec::new(),
            held_sockets: Vec::new(),
            is_lockstep: false,
            peer_writes: 0,
            peer_bytes: 0,
            digest: FxHasher::default(),
            releases: FxHashMap::default(),
        }
    }

    pub fn in_lockstep(self) -> Self {
        Self { is_lockstep: true, ..self }
    }

    pub fn is_lockstep(&self) -> bool {
        self.is_lockstep
    }

    /// Advances time until it is some actor's turn, or until `limit`.
    pub fn next_turn(&mut self, limit: TrueTime) -> Option<ActorId> {
        loop {
            let horizon = self.events.next_due().map_or(limit, |due| due.min(limit));
            if let Some((due, actor)) = self.scheduler.take_due(horizon) {
                self.now = self.now.max(due);
                return Some(actor);
            }
            self.now = horizon;
            match self.events.take_due(limit)?.1 {
                NetworkEvent::Connect { socket, port, give_up } => {
                    self.connect(socket, port, give_up)
                }
                NetworkEvent::Deliver { to } => self.try_deliver(to),
            }
        }
    }

    /// Gives `actor` a turn at `at`, or a moment later.
    pub fn wake(&mut self, actor: ActorId, at: TrueTime) {
        let delay = Duration::from_micros(1) + self.rng.within(self.profile.reaction);
        self.scheduler.wake(actor, at.max(self.now) + delay);
    }

    /// A hash of every byte written so far, and its time.
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    /// The events on the sockets of `actor` since its last poll, in random order.
    pub fn poll(&mut self, actor: ActorId) -> Vec<Readiness> {
        let mut ready = std::mem::take(&mut self.machine(actor).ready);
        self.rng.shuffle(&mut ready);
        ready
    }

    pub fn dial(&mut self, from: ActorId, to: ActorId, port: PortKind) -> SocketId {
        let socket = SocketId(self.ends.len());
        let version = self.release_at(from).newest.min(self.release_at(to).newest);
        self.ends.extend([from, to].map(|actor| SocketEnd {
            actor,
            state: SocketState::Connecting,
            version,
            input: VecDeque::new(),
            arrived: 0,
            input_since: self.now,
            coming: None,
            delivery_scheduled: false,
            wants_room: false,
        }));
        let due = self.now + self.latency() + self.latency();
        self.events
            .add(due, NetworkEvent::Connect { socket, port, give_up: self.now + DIAL_TIMEOUT });
        socket
    }

    /// The version that the connection's handshake chooses. It is fixed at the dial, so an acceptor
    /// that has since been restarted with another release must check that it supports the version.
    pub fn version(&self, socket: SocketId) -> ProtocolVersion {
        self.ends[socket.0].version
    }

    pub fn release_at(&self, actor: ActorId) -> VersionRange {
        self.releases.get(&actor).copied().unwrap_or(VersionRange::SUPPORTED)
    }

    /// Whether the two have a connection that is open at `one`.
    #[cfg(test)]
    pub fn are_connected(&self, one: ActorId, other: ActorId) -> bool {
        self.ends.chunks(2).any(|ends| {
            let is_open = |end: &SocketEnd| end.actor == one && end.state == SocketState::Open;
            ends.iter().any(is_open) && ends.iter().any(|end| end.actor == other)
        })
    }

    pub fn remote(&self, socket: SocketId) -> ActorId {
        self.ends[socket.other().0].actor
    }

    /// Whom the socket of this number has dialled, if there is such a socket.
    pub fn acceptor(&self, socket: usize) -> Option<ActorId> {
        self.ends.get(socket ^ 1).map(|end| end.actor)
    }

    /// Sends as many bytes as there is room for, and returns how many.
    pub fn write(&mut self, socket: SocketId, bytes: &[u8]) -> usize {
        let other = &self.ends[socket.other().0];
        let room = match self.ends[socket.0].state {
            // Nothing may follow bytes that were lost.
            SocketState::Open | SocketState::Ended(CloseReason::Finished)
                if other.coming.is_none() =>
            {
                self.profile.buffer_bytes - other.input.len()
            }
            _ => 0,
        };
        let sent = &bytes[..room.min(bytes.len())];
        self.ends[socket.0].wants_room = sent.len() < bytes.len();
        if !sent.is_empty() {
            self.digest.write_u128(self.now.as_micros());
            self.digest.write(sent);
            let path = (self.ends[socket.0].actor, self.remote(socket));
            if let (ActorId::Node(_), ActorId::Node(_)) = path {
                self.peer_writes += 1;
                self.peer_bytes += sent.len() as u64;
            }
            if let Some((bytes_per_s, empty_at)) = self.uplinks.get_mut(&path.0) {
                let sending = Duration::from_micros(1_000_000 * sent.len() as u64 / *bytes_per_s);
                *empty_at = self.now.max(*empty_at) + sending;
                self.strained_until.insert(path.0, *empty_at);
            }
            let other = &mut self.ends[socket.other().0];
            if other.input.is_empty() {
                other.input_since = self.now;
            }
            other.input.extend(sent);
            self.schedule_delivery(socket.other());
        }
        sent.len()
    }

    /// How long ago the oldest input that has yet to be read may have been sent.
    pub fn input_age(&self, socket: SocketId) -> Duration {
        let end = &self.ends[socket.0];
        if end.input.is_empty() { Duration::ZERO } else { self.now - end.input_since }
    }

    /// Appends the bytes that have arrived to `into`. Returns how the connection ended, if it has.
    pub fn read(&mut self, socket: SocketId, into: &mut Vec<u8>) -> Option<CloseReason> {
        let end = &mut self.ends[socket.0];
        let arrived = std::mem::take(&mut end.arrived);
        into.extend(&end.input.make_contiguous()[..arrived]);
        end.input.drain(..arrived);
        if arrived > 0 && self.ends[socket.other().0].wants_room {
            self.notify_ready(socket.other());
        }
        match self.ends[socket.0].state {
            SocketState::Ended(ending) => Some(ending),
            _ => None,
        }
    }

    pub fn close(&mut self, socket: SocketId) {
        // Closing with input unread sends a reset, which may overtake the output.
        if !self.ends[socket.0].input.is_empty() {
            self.sever(socket.other(), Some(CloseReason::Broken));
        } else if self.ends[socket.other().0].coming.is_none() {
            self.ends[socket.other().0].coming = Some(CloseReason::Finished);
            self.schedule_delivery(socket.other());
        }
        self.release(socket);
    }

    pub fn machine_state(&self, actor: ActorId) -> MachineState {
        self.machines.get(&actor).map_or(MachineState::Stopped, |machine| machine.power)
    }

    /// Sets the state of the machine of `actor`. A process that ran there loses its connections.
    pub fn set_machine_state(&mut self, actor: ActorId, power: MachineState) {
        for socket in self.sockets(actor) {
            let reason = self.rng.pick(&[CloseReason::Finished, CloseReason::Broken]);
            self.sever(socket.other(), (power != MachineState::PoweredOff).then_some(reason));
            self.release(socket);
        }
        *self.machine(actor) = Machine { power, ready: Vec::new() };
        self.scheduler.forget(actor);
    }

    /// Delays everything that `from` sends to `to`, until `until`.
    pub fn stall(&mut self, from: ActorId, to: ActorId, until: TrueTime) {
        let stall = self.stalled_until.entry((from, to)).or_default();
        *stall = until.max(*stall);
    }

    /// Delays everything that `from` sends to `to`, until [`Self::release_holds`].
    pub fn hold(&mut self, from: ActorId, to: ActorId) {
        self.held_paths.push((from, to));
    }

    pub fn release_holds(&mut self) {
        self.held_paths.clear();
        for to in std::mem::take(&mut self.held_sockets) {
            let due = self.now + self.latency();
            self.events.add(due, NetworkEvent::Deliver { to });
        }
    }

    /// Makes what `from` sends to `to` take `delay` longer, until `until`.
    pub fn delay(&mut self, from: ActorId, to: ActorId, delay: Duration, until: TrueTime) {
        self.delays.insert((from, to), (delay, until));
        self.strained_until.insert(from, until);
    }

    /// Loses this share of the packets to and from `actor`, until `until`.
    pub fn lose_packets(&mut self, actor: ActorId, share: f64, until: TrueTime) {
        self.losses.insert(actor, (share, until));
        self.strained_until.insert(actor, until);
    }

    /// Makes all that `actor` sends share one queue, which drains at this rate.
    #[cfg(test)]
    pub fn limit_uplink(&mut self, actor: ActorId, bytes_per_s: u64) {
        self.uplinks.insert(actor, (bytes_per_s, self.now));
    }

    pub fn is_strained(&self, actor: ActorId) -> bool {
        self.strained_until.get(&actor).is_some_and(|&until| until > self.now)
    }

    /// The bytes that have arrived at a socket, unless the other end has left it no room to write.
    pub fn unread_bytes(&self, socket: SocketId) -> Option<usize> {
        let end = &self.ends[socket.0];
        (!end.wants_room).then_some(end.arrived)
    }

    /// Resets every connection between two actors.
    pub fn reset(&mut self, one: ActorId, other: ActorId) {
        for socket in self.sockets(one) {
            if self.remote(socket) == other {
                self.sever(socket, Some(CloseReason::Broken));
                self.sever(socket.other(), Some(CloseReason::Broken));
            }
        }
    }

    /// Resets the connections between two actors, and refuses their dials until `until`.
    pub fn reject(&mut self, one: ActorId, other: ActorId, until: TrueTime) {
        self.reset(one, other);
        for path in [(one, other), (other, one)] {
            let rejected = self.rejected_until.entry(path).or_default();
            *rejected = until.max(*rejected);
        }
    }

    /// When the last firewall between two actors ends or has ended, if there ever was one.
    pub fn rejection_ends(&self, one: ActorId, other: ActorId) -> Option<TrueTime> {
        self.rejected_until.get(&(one, other)).copied()
    }

    /// When the stall of the path from one actor to another ends, if there is one.
    pub fn stall_ends(&self, from: ActorId, to: ActorId) -> Option<TrueTime> {
        self.stalled_until.get(&(from, to)).copied().filter(|until| *until > self.now)
    }

    /// Whether no path is stalled or slow, and no process paused.
    pub fn is_clear(&self) -> bool {
        let slow_until = self.delays.values().map(|(_, until)| until);
        let slow_until = slow_until.chain(self.losses.values().map(|(_, until)| until));
        let cut_until = self.stalled_until.values().chain(self.rejected_until.values());
        cut_until.chain(slow_until).all(|&until| until <= self.now)
            && self.scheduler.paused_until() <= self.now
    }

    pub fn is_broken(&self, socket: SocketId) -> bool {
        matches!(
            self.ends[socket.0].state,
            SocketState::Ended(CloseReason::Broken | CloseReason::Refused)
        )
    }

    pub fn was_refused(&self, socket: SocketId) -> bool {
        self.ends[socket.0].state == SocketState::Ended(CloseReason::Refused)
    }

    /// Whether the process at the other end has gone, though this end may not know.
    pub fn is_orphan(&self, socket: SocketId) -> bool {
        self.ends[socket.other().0].state == SocketState::Closed
    }

    fn connect(&mut self, socket: SocketId, port: PortKind, give_up: TrueTime) {
        if self.ends[socket.0].state != SocketState::Connecting {
            return self.release(socket.other());
        }
        let (from, to) = (self.ends[socket.0].actor, self.remote(socket));
        let unheard = self.machine_state(to) == MachineState::PoweredOff
            || self.stall_ends(from, to).or(self.stall_ends(to, from)).is_some()
            || [(from, to), (to, from)].iter().any(|path| self.held_paths.contains(path));
        if unheard && self.now < give_up {
            return self
                .events
                .add(self.now + RETRANSMIT_DELAY, NetworkEvent::Connect { socket, port, give_up });
        }
        let is_rejected = self.rejection_ends(from, to).is_some_and(|until| until > self.now);
        if unheard || is_rejected || self.machine_state(to) == MachineState::Stopped {
            let ending = if unheard { CloseReason::Broken } else { CloseReason::Refused };
            self.ends[socket.0].state = SocketState::Ended(ending);
            self.release(socket.other());
        } else {
            self.ends[socket.0].state = SocketState::Open;
            self.ends[socket.other().0].state = SocketState::Open;
            self.notify(to, Readiness::Accepted(socket.other(), port));
        }
        self.notify_ready(socket);
    }

    fn schedule_delivery(&mut self, to: SocketId) {
        if !std::mem::replace(&mut self.ends[to.0].delivery_scheduled, true) {
            let path = (self.remote(to), self.ends[to.0].actor);
            let (delay, until) = self.delays.get(&path).copied().unwrap_or_default();
            let sent_at = self.uplinks.get(&path.0).map_or(self.now, |it| it.1.max(self.now));
            let sent_at = sent_at.max(self.end_of_retransmissions(path));
            let due = (self.now + delay).min(until).max(sent_at) + self.latency();
            self.events.add(due, NetworkEvent::Deliver { to });
        }
    }

    /// When a packet that is sent now gets through. The timeout doubles with each loss.
    fn end_of_retransmissions(&mut self, (from, to): (ActorId, ActorId)) -> TrueTime {
        let loss = |actor| self.losses.get(&actor).copied().filter(|it| it.1 > self.now);
        let Some((share, until)) = loss(from).or(loss(to)) else { return self.now };
        let is_between_peers = matches!((from, to), (ActorId::Node(_), ActorId::Node(_)));
        let mut timeout = if is_between_peers { PEER_RETRANSMIT_DELAY } else { RETRANSMIT_DELAY };
        let mut sent_at = self.now;
        while sent_at < until && self.rng.chance(share) {
            sent_at += timeout;
            timeout *= 2;
        }
        sent_at.min(until)
    }

    fn try_deliver(&mut self, to: SocketId) {
        let actor = self.ends[to.0].actor;
        if self.held_paths.contains(&(self.remote(to), actor)) {
            return self.held_sockets.push(to);
        }
        if let Some(until) = self.stall_ends(self.remote(to), actor) {
            let due = until + self.latency();
            return self.events.add(due, NetworkEvent::Deliver { to });
        }
        let sender_waits = self.ends[to.other().0].state != SocketState::Closed;
        if sender_waits && self.machine_state(actor) == MachineState::PoweredOff {
            return self.events.add(self.now + RETRANSMIT_DELAY, NetworkEvent::Deliver { to });
        }
        self.ends[to.0].delivery_scheduled = false;
        match self.ends[to.0].state {
            SocketState::Open => self.deliver(to),
            SocketState::Closed if sender_waits => {
                self.sever(to.other(), Some(CloseReason::Broken))
            }
            _ => {}
        }
    }

    fn deliver(&mut self, to: SocketId) {
        let end = &mut self.ends[to.0];
        end.arrived = if self.rng.chance(self.profile.fragmentation) {
            self.rng.between(end.arrived, end.input.len())
        } else {
            end.input.len()
        };
        if end.arrived < end.input.len() {
            self.schedule_delivery(to);
        } else if let Some(ending) = end.coming {
            end.state = SocketState::Ended(ending);
        }
        self.notify_ready(to);
    }

    /// Drops a random suffix of the bytes in flight to a socket. The socket then sees `ending`, if
    /// any.
    fn sever(&mut self, to: SocketId, ending: Option<CloseReason>) {
        let end = &mut self.ends[to.0];
        if end.state == SocketState::Ended(CloseReason::Finished)
            && ending == Some(CloseReason::Broken)
        {
            end.state = SocketState::Ended(CloseReason::Broken);
            return self.notify_ready(to);
        }
        if end.state == SocketState::Open {
            let most = if self.is_lockstep { end.arrived } else { end.input.len() };
            end.input.truncate(self.rng.between(end.arrived, most));
            end.coming = ending.or(end.coming);
            self.schedule_delivery(to);
        }
    }

    fn release(&mut self, socket: SocketId) {
        let end = &mut self.ends[socket.0];
        (end.state, end.input, end.arrived) = (SocketState::Closed, VecDeque::new(), 0);
    }

    fn notify_ready(&mut self, socket: SocketId) {
        if self.ends[socket.0].state != SocketState::Closed {
            self.notify(self.ends[socket.0].actor, Readiness::Ready(socket));
        }
    }

    fn notify(&mut self, actor: ActorId, readiness: Readiness) {
        let ready = &mut self.machine(actor).ready;
        if !ready.contains(&readiness) {
            ready.push(readiness);
            self.wake(actor, self.now);
        }
    }

    /// The sockets that the process at `actor` has, or has yet to accept.
    fn sockets(&self, actor: ActorId) -> Vec<SocketId> {
        let held = |socket: &SocketId| match self.ends[socket.0].state {
            SocketState::Closed => false,
            SocketState::Connecting => socket.0.is_multiple_of(2),
            _ => true,
        };
        (0..self.ends.len())
            .filter(|&i| self.ends[i].actor == actor)
            .map(SocketId)
            .filter(held)
            .collect()
    }

    fn machine(&mut self, actor: ActorId) -> &mut Machine {
        self.machines.entry(actor).or_default()
    }

    fn latency(&mut self) -> Duration {
        if self.is_lockstep {
            return self.profile.latency;
        }
        self.profile.latency / 4 + self.rng.within(self.profile.latency * 3 / 4)
    }
}
