//! Accepting clients, and the threads that serve them. Each drives one [`GatewayCore`].

use std::future::poll_fn;
use std::net::TcpStream;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use anyhow::Context as _;
use gateway_core::{ClientOrigin, ConnId, GatewayCore, IoAction};
use runtime::clock;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep};

use crate::GatewayProcess;
use crate::conn::Conn;
use crate::readiness::ReadyConns;

/// The most that one system call reads.
const READ_BYTES: usize = 64 << 10;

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
pub fn run(
    process: Arc<GatewayProcess>,
    arrivals: mpsc::Receiver<TcpStream>,
) -> anyhow::Result<()> {
    containment::set_enabled(true);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let seed = runtime::process::random();
        let mut worker = Worker {
            core: GatewayCore::new(process.gateway.clone(), seed, clock::instant()),
            process,
            arrivals: Some(arrivals),
            conns: FxHashMap::default(),
            ready: ReadyConns::default(),
            buffer: vec![0; READ_BYTES],
            alarm: Box::pin(sleep(std::time::Duration::ZERO)),
            alarm_us: 0,
        };
        // Each connection's room for input bounds a turn. Tokio's own budget would cut it short.
        tokio::task::unconstrained(poll_fn(|context| worker.take_turn(context))).await;
    });
    Ok(())
}

struct Worker {
    core: GatewayCore,
    process: Arc<GatewayProcess>,
    /// There are none once the gateway is stopping.
    arrivals: Option<mpsc::Receiver<TcpStream>>,
    conns: FxHashMap<ConnId, Conn>,
    ready: ReadyConns,
    buffer: Vec<u8>,
    alarm: Pin<Box<Sleep>>,
    /// The core's deadline that `alarm` is set for.
    alarm_us: u64,
}

impl Worker {
    /// It is ready once the core has stopped.
    fn take_turn(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.accept_clients(context);
        for id in self.ready.take(context) {
            if let Some(conn) = self.conns.get_mut(&id) {
                conn.serve(&mut self.core, &mut self.buffer);
            }
        }
        let now = clock::instant();
        self.core.handle_turn(now);
        while let Some(action) = self.core.poll_action() {
            self.act(action);
        }
        if self.core.has_stopped() {
            return Poll::Ready(());
        }
        let deadline = self.core.deadline();
        if deadline.0 < self.alarm_us || self.alarm.is_elapsed() {
            self.alarm.as_mut().reset(Instant::now() + (deadline - now));
            self.alarm_us = deadline.0;
        }
        let can_accept = self.arrivals.as_ref().is_some_and(|it| !it.is_empty() || it.is_closed());
        if self.alarm.as_mut().poll(context).is_ready()
            || self.core.has_work()
            || (can_accept && self.core.wants_clients())
        {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn accept_clients(&mut self, context: &mut Context<'_>) {
        for _ in 0..auth::ACCEPTS_PER_TURN {
            let Some(arrivals) = self.arrivals.as_mut() else { return };
            if !self.core.wants_clients() && !arrivals.is_closed() {
                return;
            }
            match arrivals.poll_recv(context) {
                // A client that has gone already is simply dropped.
                Poll::Ready(Some(socket)) => _ = self.accept(socket),
                Poll::Ready(None) => {
                    self.arrivals = None;
                    self.core.begin_stop(clock::instant());
                }
                Poll::Pending => return,
            }
        }
    }

    fn accept(&mut self, socket: TcpStream) -> std::io::Result<()> {
        socket.set_nodelay(true)?;
        let credentials = self.process.credentials.borrow().clone();
        let local = socket.local_addr()?;
        // A client that has written and then reset its connection has no address any more.
        let peer = socket.peer_addr().unwrap_or(local);
        let is_exposed = credentials.require_password(self.process.listen, true).is_err();
        let socket = tokio::net::TcpStream::from_std(socket)?;
        let id = self.core.handle_accept(ClientOrigin { peer, local, is_exposed });
        self.conns.insert(id, Conn::accept(id, socket, credentials, self.ready.add(id)));
        Ok(())
    }

    fn act(&mut self, action: IoAction) {
        match action {
            IoAction::Dial { conn, address } => {
                let credentials = self.process.credentials.borrow().clone();
                let waker = self.ready.add(conn);
                self.conns.insert(conn, Conn::dial(conn, address, credentials, waker));
            }
            IoAction::Write(id) => {
                if let Some(conn) = self.conns.get_mut(&id) {
                    conn.begin_writing(&mut self.core);
                }
            }
            IoAction::Read(id) => {
                if let Some(conn) = self.conns.get_mut(&id) {
                    conn.read(&mut self.core, &mut self.buffer);
                }
            }
            IoAction::Close(id) => _ = self.conns.remove(&id),
        }
    }
}
