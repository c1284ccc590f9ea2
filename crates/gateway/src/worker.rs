//! Accepting clients, and the threads that serve them.

use std::collections::VecDeque;
use std::net::TcpStream;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use crate::Gateway;
use crate::nodes::Nodes;
use crate::session::Session;

/// How long a client may take to log in, once the cluster has asked it to. One that sends nothing may stay.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How many of a thread's clients may be waiting to log in. A newer one displaces the oldest.
const MAX_PENDING_CLIENTS: usize = 2048;
/// Those that wait for the cluster cannot be displaced. With this many in all, the thread takes no new client.
const MAX_LOGINS: usize = 4 * MAX_PENDING_CLIENTS;
/// How long a gateway that is told to stop waits for the answers to what it has forwarded. That outlasts
/// the last pipelines, their retries, and the longest that a node takes over the last try.
const STOP_TIMEOUT: Duration = Duration::from_secs(12);

/// Gives each new connection to the next thread.
pub async fn deal_clients(
    listener: std::net::TcpListener,
    inboxes: Vec<mpsc::Sender<TcpStream>>,
) -> anyhow::Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener)?;
    for inbox in inboxes.iter().cycle() {
        match listener.accept().await {
            Ok((socket, _)) => {
                inbox.send(socket.into_std()?).await.ok().context("a thread has failed")?
            }
            // The process may be out of files, until some client leaves.
            Err(_) => sleep(auth::ACCEPT_RETRY).await,
        }
    }
    Ok(())
}

/// Serves the clients that arrive, until no more can.
pub fn run(gateway: Arc<Gateway>, mut arrivals: mpsc::Receiver<TcpStream>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, async {
        let (nodes, mut sessions) = (Rc::new(Nodes::new(gateway)), JoinSet::new());
        let pauses = nodes.pauses.clone();
        tokio::task::spawn_local(async move { pauses.watch().await });
        let own_nodes = nodes.clone();
        tokio::task::spawn_local(async move { own_nodes.close_idle_spares().await });
        // Dropping one of these ends its client, unless that has logged in.
        let mut pending = VecDeque::<oneshot::Sender<()>>::new();
        let logins = Arc::new(Semaphore::new(MAX_LOGINS));
        while let Some(socket) = arrivals.recv().await {
            let permit =
                logins.clone().acquire_owned().await.expect("nothing closes the semaphore");
            while sessions.try_join_next().is_some() {}
            if pending.len() >= 2 * MAX_PENDING_CLIENTS {
                pending.retain(|place| !place.is_closed());
                pending.drain(..pending.len().saturating_sub(MAX_PENDING_CLIENTS));
            }
            let (place, displaced) = oneshot::channel();
            pending.push_back(place);
            sessions.spawn_local(serve(socket, nodes.clone(), displaced, permit));
        }
        drop(pending);
        nodes.stop.begin();
        _ = timeout(STOP_TIMEOUT, sessions.join_all()).await;
    });
    Ok(())
}

/// Whatever goes wrong with a client only closes it.
async fn serve(
    socket: TcpStream,
    nodes: Rc<Nodes>,
    mut displaced: oneshot::Receiver<()>,
    login_permit: OwnedSemaphorePermit,
) -> Option<()> {
    let admit = async {
        socket.set_nodelay(true).ok()?;
        let credentials = nodes.gateway.credentials.borrow().clone();
        let accept =
            auth::accept_client(tokio::net::TcpStream::from_std(socket).ok()?, &credentials);
        Some(Session::new(timeout(LOGIN_TIMEOUT, accept).await.ok()?.ok()?, nodes))
    };
    let mut session = tokio::select! {
        biased;
        session = admit => session?,
        _ = &mut displaced => return None,
    };
    if session.await_login(LOGIN_TIMEOUT, displaced).await {
        drop(login_permit);
        session.run().await;
    }
    Some(())
}
