//! Accepting, dialling and the handshake on tokio, for controllers and operator commands.

use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;

use anyhow::Context;
use cluster::ProtocolVersion;
use runtime::clock;
use runtime::frames::FramedStream;
use runtime::logging::LogThrottle;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::handshake::AuthenticatedPeer;
use crate::revocable::RevocableStream;
use crate::{
    AuthArgs, Credentials, HANDSHAKE_TIMEOUT, Handshake, HandshakeError, PortLimits, ProcessRole,
    Reloaded, accept_all, channel_binding, explain,
};

/// A connection, with or without TLS. Flush it after writing.
pub type BoxedStream = Box<dyn DuplexIo>;

/// A byte stream in both directions.
pub trait DuplexIo: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> DuplexIo for T {}

/// A connection that has shown the cluster secret.
pub struct AuthenticatedConn {
    /// A node or an operator.
    pub role: ProcessRole,
    /// The remote address.
    pub address: SocketAddr,
    /// The version that the handshake chose.
    pub version: ProtocolVersion,
    /// What follows the handshake.
    pub stream: BoxedStream,
}

/// A controller's listening port.
pub struct AuthListener {
    socket: TcpListener,
    credentials: Reloaded<Credentials>,
}

impl AuthListener {
    /// Listens, if the credentials are enough for that address.
    pub fn bind(address: SocketAddr, args: &AuthArgs) -> anyhow::Result<Self> {
        let credentials = args.load_and_watch(move |it| it.require_secret(address).map(|()| it))?;
        Ok(Self {
            socket: TcpListener::from_std(super::listen(address, "--listen")?)?,
            credentials,
        })
    }

    /// The bound address, which has the real port if 0 was asked for.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Gives each connection that authenticates to `pass_on`, for ever. The rest are logged and closed.
    pub async fn run<F: Future<Output = ()>>(self, pass_on: impl Fn(AuthenticatedConn) -> F) {
        let (credentials, pass_on, warnings) =
            (&self.credentials, &pass_on, &Mutex::new(LogThrottle::default()));
        let serve = |socket, address| async move {
            let error = match authenticate(socket, address, credentials).await {
                Ok(admitted) => return pass_on(admitted).await,
                Err(error) => error,
            };
            let mut warnings = warnings.lock().expect("nothing panics under this lock");
            if !has_hung_up(&error) && warnings.allows(clock::instant()) {
                tracing::warn!("turned away {address}: {error:#}");
            }
        };
        accept_all(self.socket, PortLimits::controller_port(), serve).await;
    }
}

/// A connection that merely closes is a port probe or a node that has ended, and is not logged.
fn has_hung_up(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| {
        matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset)
    })
}

async fn authenticate(
    socket: TcpStream,
    address: SocketAddr,
    latest: &Reloaded<Credentials>,
) -> anyhow::Result<AuthenticatedConn> {
    let credentials = &latest.borrow().clone();
    let (binding, mut stream): (Vec<u8>, BoxedStream) = match credentials.tls() {
        Some(tls) => {
            let stream =
                TlsAcceptor::from(tls.server()).accept(socket).await.map_err(explain_tls_error)?;
            tls.note_dialler(&stream)?;
            (channel_binding(stream.get_ref().1)?.into(), Box::new(stream))
        }
        None => (Vec::new(), Box::new(socket)),
    };
    let mut handshake = Handshake::accept(ProcessRole::Controller, None, credentials, &binding);
    let AuthenticatedPeer { role, version } =
        finish(&mut handshake, Vec::new(), &mut stream).await?;
    if let Some(key) = handshake.session_key() {
        stream = Box::new(
            TlsAcceptor::from(key.server()).accept(stream).await.map_err(report_interception)?,
        );
    }
    let (secret, credentials) =
        (handshake.secret_ids().next().expect("one was proved"), latest.clone());
    let stream = Box::new(RevocableStream { stream, secret, credentials });
    Ok(AuthenticatedConn { role, address, version, stream })
}

/// Connects to a controller, as an operator.
pub async fn connect(
    address: &str,
    credentials: &Credentials,
) -> anyhow::Result<FramedStream<BoxedStream>> {
    let (stream, version) = connect_as(ProcessRole::Operator, address, credentials).await?;
    Ok(FramedStream::new(stream, version))
}

/// Connects to a controller, and returns the version that the handshake has chosen too.
pub async fn connect_as(
    role: ProcessRole,
    address: &str,
    credentials: &Credentials,
) -> anyhow::Result<(BoxedStream, ProtocolVersion)> {
    let connected = with_handshake_timeout(async {
        let (binding, mut stream) = dial(address, credentials).await?;
        let mut hello = Vec::new();
        let mut handshake = Handshake::dial(
            role,
            ProcessRole::Controller,
            address,
            credentials,
            &binding,
            &mut hello,
        );
        let peer = finish(&mut handshake, hello, &mut stream).await?;
        if let Some((config, name)) = handshake.session_key().map(|key| key.client()) {
            let secured = TlsConnector::from(config).connect(name, stream).await;
            stream = Box::new(secured.map_err(report_interception)?);
        }
        Ok((stream, peer.version))
    });
    connected.await.with_context(|| format!("cannot talk to the controller at {address}"))
}

/// Connects to a node's client port. `AUTH` is left to the caller.
pub async fn connect_as_client(
    address: &str,
    credentials: &Credentials,
) -> anyhow::Result<BoxedStream> {
    let connected = with_handshake_timeout(dial(address, credentials)).await;
    Ok(connected.with_context(|| format!("cannot talk to the node at {address}"))?.1)
}

async fn dial(address: &str, credentials: &Credentials) -> anyhow::Result<(Vec<u8>, BoxedStream)> {
    secure(TcpStream::connect(address).await?, address, credentials).await
}

/// The same as [`connect_as_client`], over a socket that is connected already.
pub async fn secure_as_client(
    socket: TcpStream,
    address: &str,
    credentials: &Credentials,
) -> anyhow::Result<BoxedStream> {
    let secured = with_handshake_timeout(secure(socket, address, credentials)).await;
    Ok(secured.with_context(|| format!("cannot talk to the node at {address}"))?.1)
}

/// A client's connection, with or without TLS. Flush it after writing.
pub trait ClientStream: DuplexIo {
    /// The socket beneath any TLS.
    fn socket(&self) -> &TcpStream;
}

impl ClientStream for TcpStream {
    fn socket(&self) -> &TcpStream {
        self
    }
}

impl ClientStream for tokio_rustls::server::TlsStream<TcpStream> {
    fn socket(&self) -> &TcpStream {
        self.get_ref().0
    }
}

/// Speaks TLS to a client as a node's client port does, if there is a certificate.
pub async fn accept_client(
    socket: TcpStream,
    credentials: &Credentials,
) -> io::Result<Box<dyn ClientStream>> {
    let Some(tls) = credentials.tls() else { return Ok(Box::new(socket)) };
    let stream = TlsAcceptor::from(tls.server_for_clients()).accept(socket).await?;
    tls.note_dialler(&stream)?;
    Ok(Box::new(stream))
}

async fn secure(
    socket: TcpStream,
    address: &str,
    credentials: &Credentials,
) -> anyhow::Result<(Vec<u8>, BoxedStream)> {
    socket.set_nodelay(true)?;
    let Some(tls) = credentials.tls() else { return Ok((Vec::new(), Box::new(socket))) };
    let (config, name) = tls.client(address)?;
    let stream =
        TlsConnector::from(config).connect(name, socket).await.map_err(explain_tls_error)?;
    Ok((channel_binding(stream.get_ref().1)?.into(), Box::new(stream)))
}

fn explain_tls_error(error: io::Error) -> anyhow::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(cause) => anyhow::Error::msg(explain(cause)),
        None => error.into(),
    }
}

fn report_interception(error: io::Error) -> anyhow::Error {
    let is_tls = error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>());
    if is_tls { HandshakeError::Intercepted.into() } else { error.into() }
}

/// Runs the handshake. It reads no byte beyond the end, so no buffered input has to be handed over.
async fn finish(
    handshake: &mut Handshake,
    mut output: Vec<u8>,
    stream: &mut BoxedStream,
) -> anyhow::Result<AuthenticatedPeer> {
    let mut outcome = Ok(None);
    loop {
        let sent = async { stream.write_all(&output).await.and(stream.flush().await) }.await;
        output.clear();
        let peer: Option<AuthenticatedPeer> = outcome?;
        sent?;
        if let Some(peer) = peer {
            return Ok(peer);
        }
        let mut input = vec![0; handshake.bytes_needed()];
        let length = stream.read(&mut input).await?;
        if length == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it hung up").into());
        }
        outcome = handshake.handle_bytes(&mut &input[..length], &mut output);
    }
}

async fn with_handshake_timeout<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let outcome = timeout(HANDSHAKE_TIMEOUT, work).await.ok();
    outcome.with_context(|| format!("no answer in {HANDSHAKE_TIMEOUT:?}"))?
}
