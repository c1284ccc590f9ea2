//! Tells a node what has become of the client of a watch that has a mark (journal/1339).
//!
//! A node sees only a link, which stays open while the gateway hangs or its client is cut off. So the gateway reports
//! that the client is still there, and that it has its reply to `EXEC`. The node doubts the watch if the reports stop,
//! and counts it as lost if the link ends. A client that leaves in calm has given its watch up (journal/2252).

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::{HEARTBEAT_INTERVAL, WATCH_UNMARK_DELAY};

use crate::client_path::{ClientSocket, PeerState};
use crate::clock::Clock;
use crate::link::Link;
use crate::nodes::Nodes;
use crate::socket::SocketState;

/// The kernel counts a connection's silence in ticks of up to this length.
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// How long a session that ends waits for its client to acknowledge its last reply. That covers a lost packet.
const LAST_RECEIPT_TIME: Duration = Duration::from_millis(500);
/// How long it waits in all, with the node's answers.
const LAST_ANSWER_TIME: Duration = Duration::from_secs(3);

/// The request that ends the mark of a transaction that has been answered.
const RECEIPT: &[&str] = &["STRIPEWELL", "GATEWAY", "RECEIPT"];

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

/// One client's marks that have yet to be ended. One whose link is dropped instead counts as lost.
#[derive(Default)]
pub struct Receipts {
    /// It is set once the client's connection has ended. The task of each mark has a clone.
    departure: Rc<Cell<Option<Departure>>>,
}

#[derive(Clone, Copy)]
struct Departure {
    at: MonoTime,
    is_calm: bool,
}

impl Receipts {
    /// Ends the mark of a transaction once the replies up to `position` have arrived, or their client has left in calm.
    pub fn send_at(&self, position: Option<ReplyPosition>, link: Rc<Link>, nodes: &Nodes) {
        let (departure, clock) = (self.departure.clone(), nodes.clock.clone());
        nodes.spawner.spawn(async move {
            while !position.as_ref().is_some_and(ReplyPosition::has_arrived) && link.is_usable() {
                match departure.get() {
                    Some(Departure { is_calm: true, .. }) => break,
                    Some(Departure { at, .. }) if clock.now() - at > LAST_RECEIPT_TIME => {
                        return link.reset();
                    }
                    _ => clock.sleep(WATCH_UNMARK_DELAY).await,
                }
            }
            drop(position);
            link.ask(RECEIPT).await;
        });
    }

    /// The client's connection has ended, with the marked watch of `open_link` if there is one.
    pub async fn finish(self, open_link: Option<Rc<Link>>, is_calm: bool, clock: &Clock) {
        self.departure.set(Some(Departure { at: clock.now(), is_calm }));
        let end_marks = async {
            match &open_link {
                Some(link) if is_calm => _ = link.ask(&["UNWATCH"]).await,
                Some(link) => link.reset(),
                None => {}
            }
            while Rc::strong_count(&self.departure) > 1 {
                clock.sleep(WATCH_UNMARK_DELAY).await;
            }
        };
        // A node that does not answer must not hold up the gateway's stop.
        clock.within(LAST_ANSWER_TIME, end_marks).await;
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
