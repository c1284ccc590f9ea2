//! Refuses the requests that queue here because their clients outrun the nodes (`journal/3404`).
//!
//! A session sends a wave only once the last has been answered, so no node can see that queue. The thread judges it by
//! a node's rules, but gives no shares: its clients do not all wait for the same node.

use std::cell::{Cell, RefCell};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use backlog::{BacklogCause, BacklogSample, Backlogs, SendingHabit, Sharing};
use cluster::MonoTime;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::clock::Clock;
use crate::nodes::Address;
use crate::socket::{ConnId, SocketTable};

/// A shared link that is silent for this long waits for a failover, unless its node says that it is only busy.
const TROUBLED_SILENCE: Duration = Duration::from_millis(400);
/// How often a node is asked that, and for how long its word holds.
pub const BUSY_QUESTION_INTERVAL: Duration = Duration::from_millis(200);
const BUSY_TIME: Duration = Duration::from_millis(500);
/// For this long after a sign of a failure, no queue is put down to load.
const TROUBLE_TIME: Duration = Duration::from_millis(600);
/// What has been forwarded can no longer be refused, so a wave takes about this long at most.
const SHORT_WAVE_TIME: Duration = Duration::from_millis(200);
/// Unless the queues are growing, it may have this many requests, however long the last one took.
const CALM_WAVE_REQUESTS: usize = 16;
const LOOK_INTERVAL: Duration = Duration::from_millis(25);

/// What a survey must know of one client, besides its input.
#[derive(Default)]
pub struct ClientQueue {
    habit: Cell<SendingHabit>,
    /// Whether some of its requests wait for the cluster, and not for an element or for the client itself.
    pub is_working: Cell<bool>,
    /// Whether its latest wave had a read.
    pub has_read: Cell<bool>,
    /// Whether the latest read took all that it was allowed, so that more may wait in the socket.
    pub may_have_more: Cell<bool>,
    /// How often its input has run out, and how much it had sent by the last time.
    drains: Cell<(u64, u64)>,
}

impl ClientQueue {
    #[inline]
    pub fn handle_piece(&self, piece: &[u8], is_first: bool, fills_room: bool, now: MonoTime) {
        let mut habit = self.habit.get();
        habit.handle_piece(piece, is_first && !self.is_working.get(), false, now);
        self.habit.set(habit);
        self.may_have_more.set(fills_room);
    }
}

pub struct Overload {
    backlogs: RefCell<Backlogs<ConnId>>,
    troubled_at: Cell<Option<MonoTime>>,
    /// The nodes whose shared links have lately been silent.
    quiet_nodes: RefCell<FxHashMap<Address, QuietNode>>,
    has_queue: Notify,
}

#[derive(Default)]
struct QuietNode {
    next_question_at: MonoTime,
    busy_until: MonoTime,
}

impl Default for Overload {
    fn default() -> Self {
        Self {
            backlogs: Backlogs::new(Sharing::None).into(),
            troubled_at: Cell::default(),
            quiet_nodes: RefCell::default(),
            has_queue: Notify::new(),
        }
    }
}

impl Overload {
    /// Some client has requests behind those that it waits for.
    pub fn handle_queue(&self) {
        self.has_queue.notify_one();
    }

    pub fn handle_trouble(&self, now: MonoTime) {
        self.troubled_at.set(Some(now));
    }

    /// A shared link to `node` has been silent. Returns whether to ask that node if it is only busy.
    pub fn handle_silence(&self, node: &Address, silence: Duration, now: MonoTime) -> bool {
        let mut nodes = self.quiet_nodes.borrow_mut();
        nodes.retain(|_, it| now < it.next_question_at + BUSY_TIME);
        let quiet = nodes.entry(node.clone()).or_default();
        if (silence >= TROUBLED_SILENCE) && (now >= quiet.busy_until) {
            self.handle_trouble(now);
        }
        let is_due = now >= quiet.next_question_at;
        if is_due {
            quiet.next_question_at = now + BUSY_QUESTION_INTERVAL;
        }
        is_due
    }

    /// `node` has said whether its requests wait for nothing but their turn.
    pub fn handle_answer(&self, node: &Address, is_busy: bool, now: MonoTime) {
        if let Some(quiet) = self.quiet_nodes.borrow_mut().get_mut(node) {
            quiet.busy_until = if is_busy { now + BUSY_TIME } else { now };
        }
    }

    /// Whether a failure may be what the queues wait for.
    pub fn is_troubled(&self, now: MonoTime) -> bool {
        self.troubled_at.get().is_some_and(|at| now - at < TROUBLE_TIME)
    }

    /// A client has no request left, having sent `offset` bytes.
    pub fn handle_drained(&self, conn: ConnId, queue: &ClientQueue, offset: u64) {
        if !queue.may_have_more.get() {
            queue.drains.update(|(count, last)| (count + u64::from(offset > last), offset));
            self.backlogs.borrow_mut().handle_drained(conn);
        }
    }

    /// The most requests for a client's next wave, if its last had so many and `took` so long.
    pub fn most_requests(&self, last_count: usize, took: Duration) -> usize {
        let least = if self.backlogs.borrow().is_under_pressure() { 1 } else { CALM_WAVE_REQUESTS };
        least.max((last_count as f32 * SHORT_WAVE_TIME.div_duration_f32(took)) as usize)
    }

    /// Whether the request that begins at `offset` in a client's input should be refused.
    #[inline]
    pub fn is_surplus(&self, conn: ConnId, offset: u64) -> bool {
        self.backlogs.borrow().refusable(conn).is_some_and(|it| it.surplus(offset, None).is_some())
    }

    pub fn handle_refusals(&self) {
        self.backlogs.borrow_mut().handle_refusal();
    }

    /// Takes surveys for as long as any client has a queue. All threads count the clients that outrun them in `total`.
    pub async fn watch(&self, sockets: &SocketTable, total: &AtomicUsize, clock: &Clock) {
        loop {
            self.has_queue.notified().await;
            self.backlogs.borrow_mut().wants_survey(true, clock.now());
            while self.backlogs.borrow().is_survey_due() {
                clock.sleep(LOOK_INTERVAL).await;
                if self.backlogs.borrow_mut().wants_survey(false, clock.now()) {
                    self.survey(sockets, total, clock.now());
                }
            }
        }
    }

    fn survey(&self, sockets: &SocketTable, total: &AtomicUsize, now: MonoTime) {
        let cause = if self.is_troubled(now) { BacklogCause::Recovery } else { BacklogCause::Cpu };
        let sockets = sockets.by_id.borrow();
        // A client that has sent its last request outruns nobody, and might never learn of a refusal.
        let working = sockets
            .iter()
            .filter(|(_, it)| it.queue.is_working.get() && it.whole_input().is_none());
        let samples = working.filter_map(|(&conn, socket)| {
            let ((offset, bytes), queue) = (socket.unconsumed(), &socket.queue);
            let (drains, drained_offset) = queue.drains.get();
            (bytes > 0).then(|| BacklogSample {
                conn,
                offset,
                bytes,
                cause,
                habit: queue.habit.get(),
                has_read: queue.has_read.get(),
                usual_pipeline_bytes: drained_offset / drains.max(1),
            })
        });
        let mut backlogs = self.backlogs.borrow_mut();
        let was_overloaded = backlogs.is_overloaded();
        let former_count = backlogs.certain_count();
        backlogs.set_certain_elsewhere(total.load(Relaxed) - former_count);
        // Each session looks for its surplus when its wave ends.
        backlogs.handle_survey(samples, Duration::ZERO, now);
        total.fetch_add(backlogs.certain_count().wrapping_sub(former_count), Relaxed);
        if backlogs.is_overloaded() && !was_overloaded {
            tracing::warn!(
                "clients outrun the cluster: requests that have queued too long are refused"
            );
        }
    }
}
