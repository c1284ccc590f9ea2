//! [`PendingConnections`] on tokio.
//!
//! Each connection has a future, which is polled here and not spawned. Tokio would run every ready
//! task before it came back to the rest of the process, and each might make a TLS signature.

use std::collections::HashMap;
use std::future::{pending, poll_fn};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use runtime::clock;
use runtime::logging::LogThrottle;
use tokio::io::ReadBuf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::{ACCEPT_RETRY, ACCEPTS_PER_TURN, PendingConnections, PortLimits, is_out_of_files};

/// Runs `serve` for each connection, for ever. A future that breaks the `limits` is dropped.
pub async fn accept_all<F: Future<Output = ()>>(
    listener: TcpListener,
    limits: PortLimits,
    serve: impl Fn(TcpStream, SocketAddr) -> F,
) {
    // Tokio's cooperative budget would wake connections that have no input. The time slices of
    // `PendingConnections` bound the work instead.
    unconstrained(run(listener, limits, serve)).await;
}

async fn run<F: Future<Output = ()>>(
    listener: TcpListener,
    limits: PortLimits,
    serve: impl Fn(TcpStream, SocketAddr) -> F,
) {
    // A future is woken once for each time that it is polled, which bounds this channel.
    let (wakes, mut woken) = unbounded_channel();
    let mut acceptor = AsyncAcceptor {
        pending: PendingConnections::new(limits),
        futures: HashMap::new(),
        next_id: 0,
        wakes,
        warnings: LogThrottle::default(),
    };
    loop {
        let mut arrival = tokio::select! {
            biased;
            arrival = listener.accept() => Poll::Ready(arrival),
            Some(id) = woken.recv() => {
                acceptor.pending.mark_ready(id);
                Poll::Pending
            }
            () = sleep_until(acceptor.pending.deadline()) => Poll::Pending,
        };
        for count in 1.. {
            match arrival {
                Poll::Ready(Ok((socket, from))) => acceptor.add(socket, from, &serve),
                Poll::Ready(Err(error)) if acceptor.recovers_from(&error) => {}
                Poll::Ready(Err(_)) => {
                    sleep(ACCEPT_RETRY).await;
                    break;
                }
                Poll::Pending => break,
            }
            if count == ACCEPTS_PER_TURN {
                break;
            }
            arrival = poll_fn(|context| Poll::Ready(listener.poll_accept(context))).await;
        }
        while let Ok(id) = woken.try_recv() {
            acceptor.pending.mark_ready(id);
        }
        while let Some(id) = acceptor.pending.next_ready(clock::instant()) {
            acceptor.poll(id);
        }
        acceptor.enforce_limits();
        yield_now().await;
    }
}

async fn sleep_until(deadline: Option<cluster::MonoTime>) {
    match deadline.map(|deadline| deadline - clock::instant()) {
        // Tokio would round this up to a millisecond.
        Some(Duration::ZERO) => {}
        Some(wait) => sleep(wait).await,
        None => pending().await,
    }
}

struct AsyncAcceptor<F> {
    pending: PendingConnections,
    futures: HashMap<usize, (Pin<Box<F>>, Waker)>,
    next_id: usize,
    wakes: UnboundedSender<usize>,
    warnings: LogThrottle,
}

impl<F: Future<Output = ()>> AsyncAcceptor<F> {
    /// The future is first polled in its turn, once the socket has input.
    fn add(
        &mut self,
        socket: TcpStream,
        from: SocketAddr,
        serve: impl Fn(TcpStream, SocketAddr) -> F,
    ) {
        self.next_id += 1;
        let id = self.next_id;
        let waker = Arc::new(ConnectionWaker { id, wakes: self.wakes.clone() }).into();
        self.pending.insert(id, from.ip(), clock::instant());
        let context = &mut Context::from_waker(&waker);
        if socket.poll_peek(context, &mut ReadBuf::new(&mut [0])).is_ready() {
            self.pending.mark_ready(id);
        }
        self.futures.insert(id, (Box::pin(serve(socket, from)), waker));
        self.enforce_limits();
    }

    fn poll(&mut self, id: usize) {
        let (future, waker) = self.futures.get_mut(&id).expect("a pending connection has a future");
        if future.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
            self.remove(id);
        }
    }

    /// Handles an error from `accept`, and returns whether to try again at once.
    fn recovers_from(&mut self, error: &io::Error) -> bool {
        if error.kind() == io::ErrorKind::ConnectionAborted {
            return true;
        }
        if self.warnings.allows(clock::instant()) {
            tracing::warn!("cannot accept a connection: {error}");
        }
        let surplus = self.pending.surplus().filter(|_| is_out_of_files(error));
        surplus.map(|id| self.remove(id)).is_some()
    }

    fn enforce_limits(&mut self) {
        while let Some(id) = self.pending.next_to_close(clock::instant(), 0) {
            self.remove(id);
        }
    }

    fn remove(&mut self, id: usize) {
        self.pending.remove(id);
        self.futures.remove(&id);
    }
}

struct ConnectionWaker {
    id: usize,
    wakes: UnboundedSender<usize>,
}

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        // This fails only when the runtime is being dropped.
        let _ = self.wakes.send(self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn costly_handshakes_make_way_for_other_tasks() {
        const CLIENTS: usize = 100;
        static SERVED: AtomicUsize = AtomicUsize::new(0);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connect = |_| {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.write_all(b"hello").unwrap();
            client
        };
        let _clients: Vec<_> = (0..CLIENTS).map(connect).collect();
        let serve = |mut socket: TcpStream, _| async move {
            socket.read_u8().await.unwrap();
            std::thread::sleep(Duration::from_millis(1));
            SERVED.fetch_add(1, Relaxed);
        };
        tokio::spawn(accept_all(listener, PortLimits::controller_port(), serve));

        let mut seen = 0;
        while seen < CLIENTS {
            yield_now().await;
            let in_a_row = SERVED.load(Relaxed) - seen;
            assert!(in_a_row <= 4, "{in_a_row} were served in a row");
            seen += in_a_row;
        }
    }
}
