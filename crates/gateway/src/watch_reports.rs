//! Tells a node what has become of the client of a watch that has a mark (journal/1339).
//!
//! A node sees only a link, which stays open while the gateway hangs or its client is cut off. So the node assumes the
//! worst, and the gateway reports only good news: that the client is still there, and that it has its reply to `EXEC`.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cluster::timeouts::{
    HEARTBEAT_INTERVAL, LOST_WATCH_MEMORY, SHORTEST_CLIENT_TIMEOUT, WATCH_UNMARK_DELAY,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::client_socket::{ClientSocket, PeerState};
use crate::link::Link;
use crate::retries::RETRY_TIME;

/// The kernel counts a connection's silence in ticks of up to this length.
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// How long a session that ends waits for its client to acknowledge its last reply. That covers a lost packet.
const LAST_RECEIPT_TIME: Duration = Duration::from_millis(500);
/// How long the watch of a client that has closed is kept. A transaction that comes at the last moment is tried again
/// for a while, and a node may hold its last try. It would run if the watch ended meanwhile (journal/1936).
const LEFT_WATCH_TIME: Duration =
    LOST_WATCH_MEMORY.saturating_add(RETRY_TIME).saturating_add(SHORTEST_CLIENT_TIMEOUT);
/// The most watches that one thread keeps for clients that have closed. Any other counts as lost.
const MAX_LEFT_WATCHES: usize = 256;

/// The request that ends the mark of a transaction that has been answered.
pub const RECEIPT: &[&str] = &["STRIPEWELL", "GATEWAY", "RECEIPT"];

/// The end of the replies that a client has been given so far.
pub struct ReplyPosition {
    pub socket: Arc<ClientSocket>,
    /// How many bytes of replies the kernel has taken, now and later.
    pub flushed_bytes: Rc<Cell<u64>>,
    pub end_bytes: u64,
}

impl ReplyPosition {
    /// TLS adds to the unacknowledged bytes, which can only make this late.
    pub fn has_arrived(&self) -> bool {
        self.flushed_bytes.get().saturating_sub(self.socket.unacknowledged_bytes())
            >= self.end_bytes
    }
}

/// One client's receipts that have yet to be sent. To drop them resets their links, so that their marks count as lost.
#[derive(Default)]
pub struct Receipts {
    /// Each returns its link if the reply has not arrived by `deadline`.
    tasks: JoinSet<Option<Rc<Link>>>,
    deadline: Rc<Cell<Option<Instant>>>,
}

impl Receipts {
    pub fn send_at(&mut self, position: ReplyPosition, link: Rc<Link>) {
        while self.tasks.try_join_next().is_some() {}
        let deadline = self.deadline.clone();
        self.tasks.spawn_local(async move {
            while !position.has_arrived() && link.is_usable() {
                if deadline.get().is_some_and(|deadline| Instant::now() > deadline) {
                    return Some(link);
                }
                sleep(WATCH_UNMARK_DELAY).await;
            }
            link.ask(RECEIPT).await;
            None
        });
    }

    /// The client's connection has ended.
    pub async fn finish(mut self, left_watches: &LeftWatches) {
        self.deadline.set(Some(Instant::now() + LAST_RECEIPT_TIME));
        let keep_unreceived = async {
            while let Some(Ok(unreceived)) = self.tasks.join_next().await {
                unreceived.into_iter().for_each(|link| left_watches.keep(link, RECEIPT));
            }
        };
        // A node that does not answer a receipt must not hold up the gateway's stop.
        _ = timeout(2 * LAST_RECEIPT_TIME, keep_unreceived).await;
    }
}

/// Reports each sign of life of the client whose watch is on `link`. It never returns.
pub async fn report_presence(socket: Arc<ClientSocket>, link: Rc<Link>) {
    // Nearly every watch has ended by then.
    sleep(HEARTBEAT_INTERVAL).await;
    loop {
        link.ask(&["STRIPEWELL", "GATEWAY", "HEARD"]).await;
        let answered_at = Instant::now();
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let elapsed = answered_at.elapsed();
            if matches!(socket.peer_state(), PeerState::Connected { silence, .. } if silence + KERNEL_TICK < elapsed)
            {
                break;
            }
        }
    }
}

/// The watches of connections that have ended, in whatever way. Each stays at its node for as long as its transaction
/// could still come. The node then knows its keys, which it would not of a lost mark.
#[derive(Default)]
pub struct LeftWatches(RefCell<JoinSet<()>>);

impl LeftWatches {
    /// `ending` is the request that ends the watch or its mark.
    pub fn keep(&self, link: Rc<Link>, ending: &'static [&str]) {
        let mut watches = self.0.borrow_mut();
        while watches.try_join_next().is_some() {}
        if watches.len() < MAX_LEFT_WATCHES {
            watches.spawn_local(async move {
                sleep(LEFT_WATCH_TIME).await;
                link.ask(ending).await;
            });
        }
    }
}
