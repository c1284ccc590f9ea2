//! Connections that behave as TCP's do, on a bad day.
//!
//! Bytes arrive in order, late and in arbitrary pieces, or else the connection breaks and loses the
//! rest. A stalled path loses nothing. The machine of a paused process still accepts connections
//! and buffers their bytes; a dark machine says nothing at all.

use std::collections::VecDeque;
use std::hash::Hasher;
use std::time::Duration;

use node::Ending;
use rustc_hash::{FxHashMap, FxHasher};

use crate::dice::Dice;
use crate::scheduler::Scheduler;
use crate::site::{Port, Site};
use crate::time::{Agenda, Time, millis};

const DIAL_TIMEOUT: Duration = millis(5000);
const RETRANSMIT: Duration = millis(200);

/// What the network is like when nothing is wrong.
#[derive(Clone, Copy, Debug)]
pub struct Wiring {
    /// The longest that bytes take to arrive.
    pub latency: Duration,
    /// The longest that a process takes to notice them. The longer, the more it sees in one turn.
    pub reaction: Duration,
    /// How many unread bytes a connection holds, each way.
    pub buffer_bytes: usize,
    /// How often only some of the bytes under way arrive.
    pub fragmentation: f64,
}

/// One end of a connection. The two ends differ in the lowest bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Socket(pub usize);

impl Socket {
    fn other(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// Who would answer a dial.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Power {
    Running,
    /// The machine is up, and the process is not.
    #[default]
    Stopped,
    PoweredOff,
}

/// Something for a process to look at.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Readiness {
    Accepted(Socket, Port),
    /// It may have input, room for output, or an ending.
    Ready(Socket),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Connecting,
    Open,
    /// Its process has yet to hear of this, after any input that has arrived.
    Ended(Ending),
    Closed,
}

struct End {
    actor: Site,
    state: State,
    /// What the other end has written and this one has not read.
    input: VecDeque<u8>,
    /// How much of it is here.
    arrived: usize,
    /// An ending that follows the input.
    coming: Option<Ending>,
    carrying: bool,
    wants_room: bool,
}

#[derive(Default)]
struct Machine {
    power: Power,
    ready: Vec<Readiness>,
}

enum Event {
    Connect { socket: Socket, port: Port, give_up: Time },
    Deliver { to: Socket },
}

pub struct Network {
    pub now: Time,
    pub scheduler: Scheduler,
    wiring: Wiring,
    rng: Dice,
    events: Agenda<Event>,
    ends: Vec<End>,
    machines: FxHashMap<Site, Machine>,
    stalled_until: FxHashMap<(Site, Site), Time>,
    digest: FxHasher,
}

impl Network {
    pub fn new(profile: Wiring, rng: Dice) -> Self {
        Self {
            now: Time::ZERO,
            scheduler: Scheduler::default(),
            wiring: profile,
            rng,
            events: Agenda::default(),
            ends: Vec::new(),
            machines: FxHashMap::default(),
            stalled_until: FxHashMap::default(),
            digest: FxHasher::default(),
        }
    }

    /// Lets time pass until it is some site's turn, or until `limit`.
    pub fn next_turn(&mut self, limit: Time) -> Option<Site> {
        loop {
            let horizon = self.events.next_due().map_or(limit, |due| due.min(limit));
            if let Some((due, actor)) = self.scheduler.take_due(horizon) {
                self.now = self.now.max(due);
                return Some(actor);
            }
            self.now = horizon;
            match self.events.take_due(limit)?.1 {
                Event::Connect { socket, port, give_up } => self.connect(socket, port, give_up),
                Event::Deliver { to } => self.carry(to),
            }
        }
    }

    /// Gives `actor` a turn at `at`, or a moment later.
    pub fn wake(&mut self, actor: Site, at: Time) {
        let delay = Duration::from_micros(1) + self.rng.within(self.wiring.reaction);
        self.scheduler.wake(actor, at.max(self.now) + delay);
    }

    /// A hash of every byte written so far, and its time.
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    /// What has happened to the sockets of `actor` since it last asked, in no particular order.
    pub fn poll(&mut self, actor: Site) -> Vec<Readiness> {
        let mut ready = std::mem::take(&mut self.machine(actor).ready);
        self.rng.shuffle(&mut ready);
        ready
    }

    pub fn dial(&mut self, from: Site, to: Site, port: Port) -> Socket {
        let socket = Socket(self.ends.len());
        self.ends.extend([from, to].map(|actor| End {
            actor,
            state: State::Connecting,
            input: VecDeque::new(),
            arrived: 0,
            coming: None,
            carrying: false,
            wants_room: false,
        }));
        let due = self.now + self.latency() + self.latency();
        self.events.add(due, Event::Connect { socket, port, give_up: self.now + DIAL_TIMEOUT });
        socket
    }

    pub fn remote(&self, socket: Socket) -> Site {
        self.ends[socket.other().0].actor
    }

    /// Sends what there is room for, and tells how much that was.
    pub fn write(&mut self, socket: Socket, bytes: &[u8]) -> usize {
        let other = &self.ends[socket.other().0];
        let room = match self.ends[socket.0].state {
            // Nothing may follow bytes that were lost.
            State::Open | State::Ended(Ending::Finished) if other.coming.is_none() => {
                self.wiring.buffer_bytes - other.input.len()
            }
            _ => 0,
        };
        let sent = &bytes[..room.min(bytes.len())];
        self.ends[socket.0].wants_room = sent.len() < bytes.len();
        if !sent.is_empty() {
            self.digest.write_u128(self.now.as_micros());
            self.digest.write(sent);
            self.ends[socket.other().0].input.extend(sent);
            self.start_carrying(socket.other());
        }
        sent.len()
    }

    /// Appends all that has arrived, and tells how the connection ended if it has.
    pub fn read(&mut self, socket: Socket, into: &mut Vec<u8>) -> Option<Ending> {
        let end = &mut self.ends[socket.0];
        let arrived = std::mem::take(&mut end.arrived);
        into.extend(&end.input.make_contiguous()[..arrived]);
        end.input.drain(..arrived);
        if arrived > 0 && self.ends[socket.other().0].wants_room {
            self.stir(socket.other());
        }
        match self.ends[socket.0].state {
            State::Ended(ending) => Some(ending),
            _ => None,
        }
    }

    pub fn close(&mut self, socket: Socket) {
        // Closing with input unread sends a reset, which may overtake the output.
        if !self.ends[socket.0].input.is_empty() {
            self.sever(socket.other(), Some(Ending::Broken));
        } else if self.ends[socket.other().0].coming.is_none() {
            self.ends[socket.other().0].coming = Some(Ending::Finished);
            self.start_carrying(socket.other());
        }
        self.release(socket);
    }

    pub fn machine_state(&self, actor: Site) -> Power {
        self.machines.get(&actor).map_or(Power::Stopped, |machine| machine.power)
    }

    /// Starts or ends the process at `actor`. Any that ran there loses its connections.
    pub fn set_machine_state(&mut self, actor: Site, power: Power) {
        for socket in self.sockets(actor) {
            let farewell = self.rng.pick(&[Ending::Finished, Ending::Broken]);
            self.sever(socket.other(), (power != Power::PoweredOff).then_some(farewell));
            self.release(socket);
        }
        *self.machine(actor) = Machine { power, ready: Vec::new() };
        self.scheduler.forget(actor);
    }

    /// Holds back all that `from` sends `to`.
    pub fn stall(&mut self, from: Site, to: Site, until: Time) {
        let stall = self.stalled_until.entry((from, to)).or_default();
        *stall = until.max(*stall);
    }

    /// Breaks every connection between two sites.
    pub fn reset(&mut self, one: Site, other: Site) {
        for socket in self.sockets(one) {
            if self.remote(socket) == other {
                self.sever(socket, Some(Ending::Broken));
                self.sever(socket.other(), Some(Ending::Broken));
            }
        }
    }

    /// When the path from one site to another is clear again, if it is stalled.
    pub fn stall_ends(&self, from: Site, to: Site) -> Option<Time> {
        self.stalled_until.get(&(from, to)).copied().filter(|until| *until > self.now)
    }

    pub fn is_broken(&self, socket: Socket) -> bool {
        matches!(self.ends[socket.0].state, State::Ended(Ending::Broken | Ending::Refused))
    }

    pub fn was_refused(&self, socket: Socket) -> bool {
        self.ends[socket.0].state == State::Ended(Ending::Refused)
    }

    /// Whether the process at the other end has gone, though this end may not know.
    pub fn is_orphan(&self, socket: Socket) -> bool {
        self.ends[socket.other().0].state == State::Closed
    }

    fn connect(&mut self, socket: Socket, port: Port, give_up: Time) {
        if self.ends[socket.0].state != State::Connecting {
            return self.release(socket.other());
        }
        let (from, to) = (self.ends[socket.0].actor, self.remote(socket));
        let unheard = self.machine_state(to) == Power::PoweredOff
            || self.stall_ends(from, to).or(self.stall_ends(to, from)).is_some();
        if unheard && self.now < give_up {
            return self
                .events
                .add(self.now + RETRANSMIT, Event::Connect { socket, port, give_up });
        }
        if unheard || self.machine_state(to) == Power::Stopped {
            let ending = if unheard { Ending::Broken } else { Ending::Refused };
            self.ends[socket.0].state = State::Ended(ending);
            self.release(socket.other());
        } else {
            self.ends[socket.0].state = State::Open;
            self.ends[socket.other().0].state = State::Open;
            self.notify(to, Readiness::Accepted(socket.other(), port));
        }
        self.stir(socket);
    }

    fn start_carrying(&mut self, to: Socket) {
        if !std::mem::replace(&mut self.ends[to.0].carrying, true) {
            let due = self.now + self.latency();
            self.events.add(due, Event::Deliver { to });
        }
    }

    fn carry(&mut self, to: Socket) {
        let actor = self.ends[to.0].actor;
        if let Some(until) = self.stall_ends(self.remote(to), actor) {
            let due = until + self.latency();
            return self.events.add(due, Event::Deliver { to });
        }
        let sender_waits = self.ends[to.other().0].state != State::Closed;
        if sender_waits && self.machine_state(actor) == Power::PoweredOff {
            return self.events.add(self.now + RETRANSMIT, Event::Deliver { to });
        }
        self.ends[to.0].carrying = false;
        match self.ends[to.0].state {
            State::Open => self.deliver(to),
            State::Closed if sender_waits => self.sever(to.other(), Some(Ending::Broken)),
            _ => {}
        }
    }

    fn deliver(&mut self, to: Socket) {
        let end = &mut self.ends[to.0];
        end.arrived = if self.rng.chance(self.wiring.fragmentation) {
            self.rng.between(end.arrived, end.input.len())
        } else {
            end.input.len()
        };
        if end.arrived < end.input.len() {
            self.start_carrying(to);
        } else if let Some(ending) = end.coming {
            end.state = State::Ended(ending);
        }
        self.stir(to);
    }

    /// Loses some of what is on its way to a socket. The socket then learns of `ending`, if any.
    fn sever(&mut self, to: Socket, ending: Option<Ending>) {
        let end = &mut self.ends[to.0];
        if end.state == State::Ended(Ending::Finished) && ending == Some(Ending::Broken) {
            end.state = State::Ended(Ending::Broken);
            return self.stir(to);
        }
        if end.state == State::Open {
            end.input.truncate(self.rng.between(end.arrived, end.input.len()));
            end.coming = ending.or(end.coming);
            self.start_carrying(to);
        }
    }

    fn release(&mut self, socket: Socket) {
        let end = &mut self.ends[socket.0];
        (end.state, end.input, end.arrived) = (State::Closed, VecDeque::new(), 0);
    }

    fn stir(&mut self, socket: Socket) {
        if self.ends[socket.0].state != State::Closed {
            self.notify(self.ends[socket.0].actor, Readiness::Ready(socket));
        }
    }

    fn notify(&mut self, actor: Site, readiness: Readiness) {
        let ready = &mut self.machine(actor).ready;
        if !ready.contains(&readiness) {
            ready.push(readiness);
            self.wake(actor, self.now);
        }
    }

    /// The sockets that the process at `actor` has, or has yet to accept.
    fn sockets(&self, actor: Site) -> Vec<Socket> {
        let held = |socket: &Socket| match self.ends[socket.0].state {
            State::Closed => false,
            State::Connecting => socket.0.is_multiple_of(2),
            _ => true,
        };
        (0..self.ends.len())
            .filter(|&i| self.ends[i].actor == actor)
            .map(Socket)
            .filter(held)
            .collect()
    }

    fn machine(&mut self, actor: Site) -> &mut Machine {
        self.machines.entry(actor).or_default()
    }

    fn latency(&mut self) -> Duration {
        self.wiring.latency / 4 + self.rng.within(self.wiring.latency * 3 / 4)
    }
}
