//! Tells a node what has become of the client of a watch that has a mark (journal/1339).
//!
//! A node sees only a link, which stays open while the gateway hangs or its client is cut off. So the node assumes the
//! worst, and the gateway reports only good news: that the client is still there, and that it has its reply to `EXEC`.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cluster::timeouts::{HEARTBEAT_INTERVAL, LOST_WATCH_MEMORY, WATCH_UNMARK_DELAY};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::client_socket::{ClientSocket, PeerState};
use crate::link::Link;

/// The kernel counts a connection's silence in ticks of up to this length.
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// How long a session that ends waits for its client to acknowledge its last reply. That covers a lost packet.
const LAST_RECEIPT_TIME: Duration = Duration::from_millis(500);
/// The most watches that one thread keeps for clients that have closed. Any other counts as lost.
const MAX_LEFT_WATCHES: usize = 256;

/// The end of the replies that a client has been given so far.
pub struct ReplyPosition {
    pub socket: Arc<ClientSocket>,
    /// How many bytes of replies the kernel has taken, now and later.
    pub flushed_bytes: Rc<Cell<u64>>,
    pub end_bytes: u64,
}

impl ReplyPosition {
    /// TLS adds to the unacknowledged bytes, which can only make this late.
    fn has_arrived(&self) -> bool {
        self.flushed_bytes.get().saturating_sub(self.socket.unacknowledged_bytes())
            >= self.end_bytes
    }
}

/// One client's receipts that have yet to be sent. To drop them resets their links, so that their marks count as lost.
#[derive(Default)]
pub struct Receipts(JoinSet<()>);

impl Receipts {
    pub fn send_at(&mut self, position: ReplyPosition, link: Rc<Link>) {
        while self.0.try_join_next().is_some() {}
        self.0.spawn_local(async move {
            while !position.has_arrived() && link.is_usable() {
                sleep(WATCH_UNMARK_DELAY).await;
            }
            link.ask(&["STRIPEWELL", "GATEWAY", "RECEIPT"]).await;
        });
    }

    pub async fn finish(self) {
        _ = timeout(LAST_RECEIPT_TIME, self.0.join_all()).await;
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

/// The watches of clients that have closed in good order. The program may have given its watch up, or a load balancer
/// may have closed the connection. So the watch stays for as long as its transaction could still come.
#[derive(Default)]
pub struct LeftWatches(RefCell<JoinSet<()>>);

impl LeftWatches {
    pub fn keep(&self, link: Rc<Link>) {
        let mut watches = self.0.borrow_mut();
        while watches.try_join_next().is_some() {}
        if watches.len() < MAX_LEFT_WATCHES {
            watches.spawn_local(async move {
                sleep(LOST_WATCH_MEMORY).await;
                link.ask(&["UNWATCH"]).await;
            });
        }
    }
}
