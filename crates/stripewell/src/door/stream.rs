//! The doors on tokio, for controllers and operator commands.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{Handshake, Keys, MAX_UNFINISHED, PATIENCE, Pass, Role, binding, explain};
use crate::clock;
use crate::logging::Throttle;

/// A connection, with or without TLS. Flush it after writing.
pub type Stream = Box<dyn Duplex>;

/// Bytes both ways.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Duplex for T {}

/// A connection that has shown the cluster secret.
pub struct Admitted {
    /// A node or an operator.
    pub role: Role,
    /// Where it came from.
    pub address: SocketAddr,
    /// What follows the handshake.
    pub stream: Stream,
}

/// A controller's door.
pub struct Listener {
    socket: TcpListener,
    keys: Keys,
    handshakes: JoinSet<anyhow::Result<Admitted>>,
    oldest_first: VecDeque<AbortHandle>,
    complaints: Throttle,
}

impl Listener {
    /// Listens, if the credentials allow it there.
    pub fn bind(address: SocketAddr, keys: Keys) -> anyhow::Result<Self> {
        keys.guard_with_secret(address)?;
        Ok(Self {
            socket: TcpListener::from_std(super::listen(address, "--listen")?)?,
            keys,
            handshakes: JoinSet::new(),
            oldest_first: VecDeque::new(),
            complaints: Throttle::default(),
        })
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The next to get through. The rest are logged and closed. Cancelling this loses nothing.
    pub async fn accept(&mut self) -> Admitted {
        loop {
            tokio::select! {
                biased;
                Some(ended) = self.handshakes.join_next() => match ended {
                    Ok(Ok(admitted)) => return admitted,
                    Ok(Err(error)) => self.complain(&error),
                    Err(_displaced) => {}
                },
                arrival = self.socket.accept() => match arrival {
                    Ok((socket, address)) => self.greet(socket, address),
                    Err(error) => self.make_room(error).await,
                },
            }
        }
    }

    fn greet(&mut self, socket: TcpStream, address: SocketAddr) {
        self.oldest_first.retain(|handshake| !handshake.is_finished());
        if self.oldest_first.len() >= MAX_UNFINISHED {
            self.displace_oldest();
        }
        let keys = self.keys.clone();
        self.oldest_first.push_back(self.handshakes.spawn(async move {
            let admitted = patiently(admit(socket, address, &keys)).await;
            admitted.with_context(|| format!("turned away {address}"))
        }));
    }

    fn displace_oldest(&mut self) {
        if let Some(handshake) = self.oldest_first.pop_front() {
            handshake.abort();
        }
    }

    /// Most likely the process is out of files.
    async fn make_room(&mut self, error: io::Error) {
        self.complain(&anyhow::Error::from(error).context("cannot accept"));
        self.displace_oldest();
        tokio::time::sleep(Duration::from_millis(1)).await;
    }

    fn complain(&mut self, error: &anyhow::Error) {
        // One that merely hangs up is a port probe, or a node that has gone.
        let hung_up = error.downcast_ref::<io::Error>().is_some_and(|error| {
            matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset)
        });
        if !hung_up && self.complaints.allows(clock::instant()) {
            tracing::warn!("{error:#}");
        }
    }
}

async fn admit(socket: TcpStream, address: SocketAddr, keys: &Keys) -> anyhow::Result<Admitted> {
    let (binding, mut stream): (Vec<u8>, Stream) = match keys.tls() {
        Some(tls) => {
            let stream = TlsAcceptor::from(tls.server()).accept(socket).await.map_err(explained)?;
            (binding(stream.get_ref().1)?.into(), Box::new(stream))
        }
        None => (Vec::new(), Box::new(socket)),
    };
    let handshake = Handshake::accept(Role::Controller, keys, &binding);
    let role = finish(handshake, Vec::new(), &mut stream).await?;
    Ok(Admitted { role, address, stream })
}

/// Connects to a controller, as an operator.
pub async fn connect(address: &str, keys: &Keys) -> anyhow::Result<Stream> {
    let connected = patiently(async {
        let (binding, mut stream) = dial(address, keys).await?;
        let mut hello = Vec::new();
        let handshake =
            Handshake::dial(Role::Operator, Role::Controller, keys, &binding, &mut hello);
        finish(handshake, hello, &mut stream).await?;
        Ok(stream)
    });
    connected.await.with_context(|| format!("cannot talk to the controller at {address}"))
}

/// Connects to a node's client port. `AUTH` is left to the caller.
pub async fn connect_as_client(address: &str, keys: &Keys) -> anyhow::Result<Stream> {
    let connected = patiently(dial(address, keys)).await;
    Ok(connected.with_context(|| format!("cannot talk to the node at {address}"))?.1)
}

async fn dial(address: &str, keys: &Keys) -> anyhow::Result<(Vec<u8>, Stream)> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let Some(tls) = keys.tls() else { return Ok((Vec::new(), Box::new(socket))) };
    let (config, name) = tls.client(address)?;
    let stream = TlsConnector::from(config).connect(name, socket).await.map_err(explained)?;
    Ok((binding(stream.get_ref().1)?.into(), Box::new(stream)))
}

fn explained(error: io::Error) -> anyhow::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(cause) => anyhow::Error::msg(explain(cause)),
        None => error.into(),
    }
}

/// Reads no further than the handshake goes, so that nothing need be handed on.
async fn finish(
    mut handshake: Handshake,
    mut output: Vec<u8>,
    stream: &mut Stream,
) -> anyhow::Result<Role> {
    let mut outcome = Ok(None);
    loop {
        let sent = async { stream.write_all(&output).await.and(stream.flush().await) }.await;
        output.clear();
        let pass: Option<Pass> = outcome?;
        sent?;
        if let Some(pass) = pass {
            return Ok(pass.role);
        }
        let mut input = vec![0; handshake.wanted()];
        let length = stream.read(&mut input).await?;
        if length == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it hung up").into());
        }
        outcome = handshake.handle_bytes(&mut &input[..length], &mut output);
    }
}

async fn patiently<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    timeout(PATIENCE, work).await.ok().with_context(|| format!("no answer in {PATIENCE:?}"))?
}
