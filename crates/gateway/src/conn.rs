//! One real connection, to a client or to a node, and the moving of its bytes to and from the core.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use auth::{BoxedStream, ClientStream, Credentials, DuplexIo};
use futures_util::future::LocalBoxFuture;
use gateway_core::{ConnId, GatewayCore, InputEnd};
use tokio::io::ReadBuf;
use tokio::net::TcpStream;

use crate::client_socket::KernelPath;

/// A link ends if the node's kernel acknowledges nothing for this long.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Conn {
    id: ConnId,
    stream: Stream,
    waker: Waker,
    output: OutputState,
}

enum Stream {
    Opening(LocalBoxFuture<'static, Result<Stream, InputEnd>>),
    /// The core's questions about the path need the socket too.
    Client(Rc<RefCell<Box<dyn ClientStream>>>),
    Node(BoxedStream),
    Failed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OutputState {
    Idle,
    Writing,
    Ended,
}

impl Conn {
    pub fn accept(id: ConnId, socket: TcpStream, credentials: Credentials, waker: Waker) -> Self {
        let stream = Stream::Opening(Box::pin(async move {
            let stream = auth::accept_client(socket, &credentials).await;
            Ok(Stream::Client(Rc::new(stream.or(Err(InputEnd::Broken))?.into())))
        }));
        Self { id, stream, waker, output: OutputState::Idle }
    }

    pub fn dial(id: ConnId, address: Rc<str>, credentials: Credentials, waker: Waker) -> Self {
        let stream = Stream::Opening(Box::pin(async move {
            let socket = connect(&address).await.map_err(|error| match error.kind() {
                ErrorKind::ConnectionRefused => InputEnd::Refused,
                _ => InputEnd::Broken,
            })?;
            let stream = auth::secure_as_client(socket, &address, &credentials).await;
            let stream = stream.inspect_err(|error| tracing::debug!("{error:#}"));
            stream.map(Stream::Node).or(Err(InputEnd::Broken))
        }));
        Self { id, stream, waker, output: OutputState::Idle }
    }

    /// Does all that the connection may have been woken for.
    pub fn serve(&mut self, core: &mut GatewayCore, buffer: &mut [u8]) {
        if let Stream::Opening(opening) = &mut self.stream {
            let context = &mut Context::from_waker(&self.waker);
            let Poll::Ready(outcome) = opening.as_mut().poll(context) else { return };
            match &outcome {
                Ok(Stream::Client(stream)) => {
                    core.handle_client_open(self.id, Box::new(KernelPath::new(stream.clone())));
                }
                Ok(_) => core.handle_connected(self.id),
                Err(end) => core.handle_input_end(self.id, *end),
            }
            self.stream = outcome.unwrap_or(Stream::Failed);
        }
        self.write(core);
        self.read(core, buffer);
    }

    pub fn read(&mut self, core: &mut GatewayCore, buffer: &mut [u8]) {
        let id = self.id;
        self.with_stream(|mut stream, context| {
            while let room @ 1.. = core.input_room(id).min(buffer.len()) {
                let mut input = ReadBuf::new(&mut buffer[..room]);
                match stream.as_mut().poll_read(context, &mut input) {
                    Poll::Pending => return,
                    Poll::Ready(Ok(())) if !input.filled().is_empty() => {
                        core.handle_bytes(id, input.filled());
                    }
                    // TLS reports an unexpected end for a client that shuts its sending side down without a word.
                    Poll::Ready(Err(error)) if error.kind() != ErrorKind::UnexpectedEof => {
                        core.handle_input_end(id, InputEnd::Broken);
                    }
                    Poll::Ready(_) => core.handle_input_end(id, InputEnd::Finished),
                }
            }
        });
    }

    pub fn begin_writing(&mut self, core: &mut GatewayCore) {
        if self.output == OutputState::Idle {
            self.output = OutputState::Writing;
        }
        self.write(core);
    }

    fn write(&mut self, core: &mut GatewayCore) {
        if self.output != OutputState::Writing {
            return;
        }
        let id = self.id;
        match self.with_stream(|stream, context| poll_write_all(stream, context, core, id)) {
            None | Some(Poll::Pending) => {}
            Some(Poll::Ready(Ok(state))) => self.output = state,
            Some(Poll::Ready(Err(_))) => {
                core.handle_write_failure(id);
                self.output = OutputState::Ended;
            }
        }
    }

    /// Runs `work`, if the connection is open.
    fn with_stream<T>(
        &mut self,
        work: impl FnOnce(Pin<&mut dyn DuplexIo>, &mut Context<'_>) -> T,
    ) -> Option<T> {
        let context = &mut Context::from_waker(&self.waker);
        match &mut self.stream {
            Stream::Client(stream) => Some(work(Pin::new(&mut **stream.borrow_mut()), context)),
            Stream::Node(stream) => Some(work(Pin::new(&mut **stream), context)),
            Stream::Opening(_) | Stream::Failed => None,
        }
    }
}

fn poll_write_all(
    mut stream: Pin<&mut dyn DuplexIo>,
    context: &mut Context<'_>,
    core: &mut GatewayCore,
    id: ConnId,
) -> Poll<io::Result<OutputState>> {
    let mut failure = None;
    let is_written = core.poll_output(id, |bytes| {
        match stream.as_mut().poll_write(context, bytes) {
            Poll::Ready(Ok(count @ 1..)) => return count,
            Poll::Ready(Ok(0)) => failure = Some(ErrorKind::WriteZero.into()),
            Poll::Ready(Err(error)) => failure = Some(error),
            Poll::Pending => {}
        }
        0
    });
    if !is_written {
        return failure.map_or(Poll::Pending, |error| Poll::Ready(Err(error)));
    }
    ready!(stream.as_mut().poll_flush(context))?;
    core.handle_flushed(id);
    if core.is_output_ended(id) {
        return stream.poll_shutdown(context).map_ok(|()| OutputState::Ended);
    }
    Poll::Ready(Ok(OutputState::Idle))
}

async fn connect(address: &str) -> io::Result<TcpStream> {
    let socket =
        tokio::time::timeout(auth::HANDSHAKE_TIMEOUT, TcpStream::connect(address)).await??;
    let options = socket2::SockRef::from(&socket);
    // With a reset, the kernel stops sending what the gateway has given up on.
    options.set_linger(Some(Duration::ZERO))?;
    options.set_tcp_user_timeout(Some(UNREACHABLE_TIMEOUT))?;
    let keepalive = socket2::TcpKeepalive::new()
        .with_time(UNREACHABLE_TIMEOUT)
        .with_interval(Duration::from_secs(1));
    options.set_tcp_keepalive(&keepalive)?;
    Ok(socket)
}
