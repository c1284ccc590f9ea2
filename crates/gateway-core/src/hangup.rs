//! Tells a client that has given up on its requests from one that has merely finished sending (journal/1302).
//!
//! A client that times out closes its connection, and goes on over another. A write that it leaves behind could undo
//! later ones, and so must be stopped. But a client that writes and closes at once, or that shuts down only its
//! sending side, expects its writes to run.
//!
//! A hangup is *late* if it comes long after the client's last request, or while a request is held up. A client has
//! given up if its hangup is late and a request is held up, or if it hung up during a pause of the gateway. Its writes
//! are then answered with errors, which it can read if it was only half-closed.
//!
//! So has one whose hangup comes just behind *suspect* input, which the network may have held up. The evidence is a
//! node's: a broken path, or copies of a request.
//!
//! A request is held up once its link has stood still for [`MIN_WAIT`], or its node has refused it for so long. Slowness
//! is no fault, and nor is a wait for a long request. After any other hangup, whatever the client has sent still runs,
//! and `left_writes` keeps that in order.
//!
//! A node also sends a byte of urgent data, to spare a half-closed client. That does not work through a load balancer
//! (journal/1336).

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::PAUSE_THRESHOLD;

use crate::left_writes::{Claims, SLOW_TIME};
use crate::socket::SocketState;

/// A request that takes this long is held up.
pub const MIN_WAIT: Duration = PAUSE_THRESHOLD;

/// What is known of a client's sending side. It only moves down this list.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    #[default]
    Present,
    HungUp,
    HungUpLate,
    GivenUp,
}

/// What a client's session and its calls tell each other.
pub struct ClientStatus {
    pub presence: Cell<Presence>,
    /// Whether all its running requests are long ones, or wait for one. Such a wait is no fault.
    pub awaits_long_request: Cell<bool>,
    /// Until when its running requests are known to have waited with no fault.
    pub excused_at: Cell<MonoTime>,
    /// When its pipeline was first sent to a node. A wait for a login or for others' claims comes before that. A whole
    /// crowd has such waits together, and must not all count as slow for them.
    pub sent_at: Cell<Option<MonoTime>>,
    /// Whether it has hung up only once its pipeline was slow, as a client does that times out.
    pub has_waited: Cell<bool>,
    /// Whether it has claims, and is known to read no reply.
    pub is_unheard: Cell<bool>,
    pub claims: RefCell<Claims>,
    /// Its socket. During a call, the input has just the requests behind that call.
    pub socket: Rc<SocketState>,
}

impl ClientStatus {
    pub fn new(socket: Rc<SocketState>) -> Self {
        let (presence, awaits_long_request, excused_at, sent_at, has_waited, claims) =
            Default::default();
        Self {
            presence,
            awaits_long_request,
            excused_at,
            sent_at,
            has_waited,
            is_unheard: Cell::default(),
            claims,
            socket,
        }
    }

    #[inline]
    pub fn has_claims(&self) -> bool {
        matches!(*self.claims.borrow(), Claims::Made(_))
    }

    /// Whether its writes will run and may yet make claims.
    #[inline]
    pub fn may_claim(&self) -> bool {
        matches!(*self.claims.borrow(), Claims::Unmade)
            && (self.presence.get() != Presence::GivenUp)
    }

    /// Some of its requests go to a node.
    #[inline]
    pub fn handle_send(&self, now: MonoTime) {
        self.sent_at.update(|at| at.or(Some(now)));
    }

    /// From when its pipeline counts as slow.
    #[inline]
    pub fn slow_at(&self) -> Option<MonoTime> {
        self.sent_at.get().map(|at| at + SLOW_TIME)
    }
}

pub struct Hangup {
    heard_at: MonoTime,
    /// Since when the running requests have been waiting for the cluster.
    working_since: Option<MonoTime>,
    /// Set if input was read just after a pause of the gateway. A hangup may be waiting behind it until then.
    stale_until: Option<MonoTime>,
    /// Until when input is suspect since the path has been broken.
    broken_until: MonoTime,
    /// When the path was last seen to be broken.
    broken_at: MonoTime,
    /// Whether the latest input is suspect, and has had no probe.
    is_suspect: bool,
    /// Whether any request has been held up since the input last ran out.
    has_been_held_up: bool,
}

impl Hangup {
    pub fn new(now: MonoTime) -> Self {
        Self {
            heard_at: now,
            working_since: None,
            stale_until: None,
            broken_until: now,
            broken_at: MonoTime(0),
            is_suspect: false,
            has_been_held_up: false,
        }
    }

    /// `aftermath` is when that of a pause ends, if one has just ended.
    pub fn handle_input(&mut self, now: MonoTime, aftermath: Option<MonoTime>) {
        self.is_suspect = self.is_path_in_doubt(now);
        self.heard_at = now;
        self.stale_until = self.stale_until.max(aftermath);
    }

    /// What the connection brings `until` then may have been held up on its way.
    pub fn handle_broken_path(&mut self, until: MonoTime, now: MonoTime) {
        self.broken_at = now;
        self.broken_until = self.broken_until.max(until);
    }

    /// The path has been seen to work, and all the input so far has run. The kernel may have seen input that has yet
    /// to be read, and that stays suspect.
    pub fn handle_sound_path(&mut self) {
        if self.heard_at > self.broken_at {
            self.broken_until = MonoTime(0);
        }
    }

    /// The close shows that the path works, so the input before it has not been held up.
    pub fn handle_unasked_close(&mut self) {
        self.broken_until = MonoTime(0);
        self.is_suspect = false;
    }

    /// All the input so far has run.
    pub fn handle_input_drained(&mut self) {
        self.has_been_held_up = false;
    }

    /// The running requests have been held up, and are now answered.
    pub fn handle_held_up_answer(&mut self) {
        self.has_been_held_up = true;
    }

    /// Whether the path has lately been seen to be broken.
    pub fn is_path_in_doubt(&self, now: MonoTime) -> bool {
        now < self.broken_until
    }

    pub fn is_suspect(&self) -> bool {
        self.is_suspect
    }

    /// No hangup has followed the suspect input in time to have been held up with it.
    pub fn handle_probe_end(&mut self) {
        self.is_suspect = false;
    }

    pub fn stale_until(&self) -> Option<MonoTime> {
        self.stale_until
    }

    pub fn handle_aftermath_end(&mut self) {
        self.stale_until = None;
    }

    /// A wait that has begun already keeps its start.
    pub fn set_working_since(&mut self, since: Option<MonoTime>) {
        self.working_since = since.map(|since| self.working_since.unwrap_or(since));
    }

    /// Whether the next input could run at once.
    pub fn is_calm(&self, now: MonoTime) -> bool {
        !self.is_path_in_doubt(now) && !self.is_suspect && self.stale_until.is_none()
    }

    /// Input has come at `time`, while [all was calm](Self::is_calm).
    pub fn handle_calm_input(&mut self, time: MonoTime) {
        self.heard_at = time;
    }

    pub fn is_working(&self) -> bool {
        self.working_since.is_some()
    }

    /// Whether the running requests have taken long, for whatever reason.
    pub fn has_long_wait(&self, now: MonoTime) -> bool {
        self.working_since.is_some_and(|since| now - since >= MIN_WAIT)
    }

    /// From when the running requests count as held up.
    pub fn held_up_at(&self, status: &ClientStatus) -> Option<MonoTime> {
        self.working_since.map(|since| since.max(status.excused_at.get()) + MIN_WAIT)
    }

    pub fn is_held_up(&self, status: &ClientStatus, now: MonoTime) -> bool {
        self.held_up_at(status).is_some_and(|at| at <= now)
    }

    /// From when a long pipeline must be read to its end. A hangup that is already there is then found in time not to
    /// count as late.
    pub fn read_on_at(&self) -> Option<MonoTime> {
        self.working_since.map(|since| since + MIN_WAIT / 4)
    }

    /// Judges a hangup that has just been read. It `follows_delay` if the gateway or the network has held its input up.
    pub fn judge(&self, status: &ClientStatus, follows_delay: bool, now: MonoTime) -> Presence {
        let awaits_long_request = status.awaits_long_request.get();
        let is_held_up = !awaits_long_request && self.is_held_up(status, now);
        // The client's silence may have been a wait only for its own requests.
        let has_only_been_slow = status.sent_at.get().is_some() && !self.has_been_held_up;
        if follows_delay || self.stale_until.is_some() || is_held_up || self.is_suspect {
            Presence::GivenUp
        } else if awaits_long_request || self.is_talking(now) || has_only_been_slow {
            Presence::HungUp
        } else {
            Presence::HungUpLate
        }
    }

    /// Whether the client has lately sent anything, and so may still be sending.
    pub fn is_talking(&self, now: MonoTime) -> bool {
        now - self.heard_at < MIN_WAIT
    }
}
