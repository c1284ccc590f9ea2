//! Tells a node what has become of the client of a watch that has a mark (journal/1339).
//!
//! A node sees only a link, which stays open while the gateway hangs or its client is cut off. So the node assumes the
//! worst, and the gateway reports only good news: that the client is still there, and that it has its reply to `EXEC`.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{
    HEARTBEAT_INTERVAL, LOST_WATCH_MEMORY, SHORTEST_CLIENT_TIMEOUT, WATCH_UNMARK_DELAY,
};

use crate::client_path::{ClientSocket, PeerState};
use crate::clock::Clock;
use crate::link::Link;
use crate::nodes::Nodes;
use crate::retries::RETRY_TIME;
use crate::socket::SocketState;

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
    pub socket: Arc<dyn ClientSocket>,
    pub output: Rc<SocketState>,
    pub end_bytes: u64,
}

impl ReplyPosition {
    /// TLS adds to the unacknowledged bytes, which can only make this late.
    pub fn has_arrived(&self) -> bool {
        self.output.flushed_bytes().saturating_sub(self.socket.unacknowledged_bytes())
            >= self.end_bytes
    }
}

/// One client's receipts that have yet to be sent.
#[derive(Default)]
pub struct Receipts {
    /// It is set once the client's connection has ended. The task of each receipt has a clone.
    deadline: Rc<Cell<Option<MonoTime>>>,
}

impl Receipts {
    pub fn send_at(&self, position: ReplyPosition, link: Rc<Link>, nodes: &Rc<Nodes>) {
        let (deadline, own_nodes) = (self.deadline.clone(), nodes.clone());
        nodes.spawner.spawn(async move {
            let clock = &own_nodes.clock;
            while !position.has_arrived() && link.is_usable() {
                if deadline.get().is_some_and(|deadline| clock.now() > deadline) {
                    return own_nodes.left_watches.keep(link, RECEIPT, &own_nodes);
                }
                clock.sleep(WATCH_UNMARK_DELAY).await;
            }
            drop(position);
            link.ask(RECEIPT).await;
        });
    }

    /// The client's connection has ended.
    pub async fn finish(self, clock: &Clock) {
        let deadline = clock.now() + LAST_RECEIPT_TIME;
        self.deadline.set(Some(deadline));
        // A node that does not answer a receipt must not hold up the gateway's stop.
        while Rc::strong_count(&self.deadline) > 1 && clock.now() < deadline + LAST_RECEIPT_TIME {
            clock.sleep(WATCH_UNMARK_DELAY).await;
        }
    }
}

/// Reports each sign of life of the client whose watch is on `link`. It never returns.
pub async fn report_presence(socket: Arc<dyn ClientSocket>, link: Rc<Link>, clock: Clock) {
    // Nearly every watch has ended by then.
    clock.sleep(HEARTBEAT_INTERVAL).await;
    loop {
        link.ask(&["STRIPEWELL", "GATEWAY", "HEARD"]).await;
        let answered_at = clock.now();
        loop {
            clock.sleep(HEARTBEAT_INTERVAL).await;
            let elapsed = clock.now() - answered_at;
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
pub struct LeftWatches(Rc<()>);

impl LeftWatches {
    /// `ending` is the request that ends the watch or its mark.
    pub fn keep(&self, link: Rc<Link>, ending: &'static [&str], nodes: &Nodes) {
        if Rc::strong_count(&self.0) <= MAX_LEFT_WATCHES {
            let (place, wait) = (self.0.clone(), nodes.clock.sleep(LEFT_WATCH_TIME));
            nodes.spawner.spawn(async move {
                wait.await;
                link.ask(ending).await;
                drop(place);
            });
        }
    }
}
