//! Takes new clients in, bounds those that have yet to log in, and keeps files free for links.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::client_path::ClientOrigin;
use crate::nodes::Nodes;
use crate::session::Session;
use crate::short_way::ShortWay;
use crate::socket::Socket;
use crate::tasks::contained;

/// How long a client may take to log in, once the cluster has asked it to. One that sends nothing may stay.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How many of a thread's clients may be waiting to log in. A newer one displaces the oldest.
const MAX_PENDING_CLIENTS: usize = 2048;
/// Those that wait for the cluster cannot be displaced. With this many in all, the thread takes no new client.
const MAX_LOGINS: usize = 4 * MAX_PENDING_CLIENTS;
/// How long a client that is being refused may take over its handshake.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Admission {
    short_way: Rc<ShortWay>,
    /// Dropping one of these ends its client, unless that has logged in.
    pending: VecDeque<oneshot::Sender<()>>,
    /// Each client has a clone of the one until it has logged in, and of the other until its session ends.
    logins: Rc<()>,
    sessions: Rc<()>,
}

impl Admission {
    pub fn new(short_way: Rc<ShortWay>) -> Self {
        let (pending, logins, sessions) = Default::default();
        Self { short_way, pending, logins, sessions }
    }

    pub fn has_room(&self) -> bool {
        Rc::strong_count(&self.logins) <= MAX_LOGINS
    }

    pub fn has_sessions(&self) -> bool {
        Rc::strong_count(&self.sessions) > 1
    }

    pub fn admit(&mut self, socket: Socket, origin: ClientOrigin, nodes: &Rc<Nodes>) {
        if self.pending.len() >= 2 * MAX_PENDING_CLIENTS {
            self.pending.retain(|place| !place.is_closed());
            self.pending.drain(..self.pending.len().saturating_sub(MAX_PENDING_CLIENTS));
        }
        let Some(file) = nodes.gateway.client_files.take_for_connection() else { return };
        if nodes.gateway.client_files.are_short() && !self.displace_oldest() {
            let clock = nodes.clock.clone();
            return nodes.spawner.spawn(async move {
                clock.within(REFUSAL_TIMEOUT, refuse(socket)).await;
                drop(file);
            });
        }
        let (place, displaced) = oneshot::channel();
        self.pending.push_back(place);
        let (login, session) = (self.logins.clone(), self.sessions.clone());
        let (own_nodes, short_way) = (nodes.clone(), self.short_way.clone());
        nodes.spawner.spawn(async move {
            // A panic drops the session, which closes its socket.
            contained(pin!(serve(socket, origin, own_nodes, short_way, displaced, login))).await;
            drop((session, file));
        });
    }

    /// Ends the client that has waited longest to log in, and returns whether there is one.
    fn displace_oldest(&mut self) -> bool {
        std::iter::from_fn(|| self.pending.pop_front()).any(|place| !place.is_closed())
    }

    /// Ends the clients that have yet to log in.
    pub fn displace_all(&mut self) {
        self.pending.clear();
    }
}

async fn refuse(socket: Socket) {
    if socket.await_open().await.is_ok() {
        socket.push_copy(commands::TOO_MANY_CLIENTS_ERROR);
        socket.flush();
        poll_fn(|_| if socket.check_is_flushed() { Poll::Ready(()) } else { Poll::Pending }).await;
    }
}

/// Whatever goes wrong with a client only closes it.
async fn serve(
    socket: Socket,
    origin: ClientOrigin,
    nodes: Rc<Nodes>,
    short_way: Rc<ShortWay>,
    mut displaced: oneshot::Receiver<()>,
    login: Rc<()>,
) -> Option<()> {
    tokio::select! {
        biased;
        outcome = nodes.clock.within(LOGIN_TIMEOUT, socket.await_open()) => outcome?.ok()?,
        _ = &mut displaced => return None,
    };
    let mut session = Session::new(socket, origin, nodes, short_way);
    if session.await_login(LOGIN_TIMEOUT, displaced).await {
        drop(login);
        session.run().await;
    }
    Some(())
}
