//! The connections of nodes and operators, each a task that turns bytes into events.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use auth::{AuthListener, AuthenticatedConn, BoxedStream};
use cluster::wire::MalformedMessage;
use cluster::{FromNode, ProtocolVersion};
use controller::{AdminReply, AdminRequest, SessionId};
use runtime::clock;
use runtime::frames::{EncodedFrame, FramedStream};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use crate::newcomers::{NewcomerCheck, UnknownName};
use crate::reports::{ReadPacer, receive_newest};

/// A node is disconnected if this many messages wait for it, or one waits for [`WRITE_TIMEOUT`]. It
/// reconnects when it can, and is then sent only the changes that it lacks.
const MAX_QUEUED: usize = 1024;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long input is drained before a close. Closing with input unread resets the connection, which
/// could discard the last messages to the node.
const LINGER_TIMEOUT: Duration = Duration::from_secs(1);
/// Enough to send a few small changes together. Larger frames pass straight through.
const WRITE_BUFFER_BYTES: usize = 512;

pub enum SessionEvent {
    /// A new connection, and where its own events are to go.
    Admitted(AuthenticatedConn, mpsc::Sender<SessionEvent>),
    /// All that had arrived, less the reports that later ones supersede.
    Messages(SessionId, Vec<FromNode>),
    /// The node at this address has sent something that is no message. Its session then closes.
    Malformed(SocketAddr),
    /// The session of this node then closes too, and the node calls again.
    UnknownName(UnknownName),
    Closed(SessionId),
    AdminRequest(Box<AdminRequest>, oneshot::Sender<AdminReply>),
}

/// Sends to one node. Dropping the handle closes the connection, once the queued frames are sent.
pub struct SessionHandle {
    address: SocketAddr,
    version: ProtocolVersion,
    queue: mpsc::Sender<EncodedFrame>,
    task: AbortHandle,
}

impl SessionHandle {
    pub fn open(
        session: SessionId,
        address: SocketAddr,
        version: ProtocolVersion,
        stream: BoxedStream,
        events: mpsc::Sender<SessionEvent>,
    ) -> Self {
        let (queue, frames) = mpsc::channel(MAX_QUEUED);
        let task = tokio::spawn(async move {
            let (input, output) = tokio::io::split(stream);
            let ending = tokio::select! {
                ending = read_messages(session, input, version, &events) => ending,
                ending = write_messages(output, frames) => ending,
            };
            tracing::debug!("the connection from {address} has ended: {ending:?}");
            if ending.is_err_and(|error| error.downcast::<MalformedMessage>().is_ok()) {
                let _ = events.send(SessionEvent::Malformed(address)).await;
            }
            let _ = events.send(SessionEvent::Closed(session)).await;
        });
        Self { address, version, queue, task: task.abort_handle() }
    }

    /// The version that frames for this node must be in.
    pub fn version(&self) -> ProtocolVersion {
        self.version
    }

    /// Queues a frame, unless the node is too far behind.
    pub fn try_send(&self, frame: EncodedFrame) -> bool {
        !matches!(self.queue.try_send(frame), Err(TrySendError::Full(_)))
    }

    /// Closes the connection at once, with no event, and returns the node's address.
    pub fn abort(self) -> SocketAddr {
        self.task.abort();
        self.address
    }
}

async fn read_messages(
    session: SessionId,
    input: impl AsyncRead + Unpin,
    version: ProtocolVersion,
    events: &mpsc::Sender<SessionEvent>,
) -> io::Result<()> {
    let mut input = FramedStream::new(input, version);
    let (mut newcomer, mut pacer) = (NewcomerCheck::default(), ReadPacer::default());
    loop {
        let messages = receive_newest(&mut input, version).await?;
        for message in &messages {
            if let Err(error) = newcomer.check(message).await {
                let _ = events.send(SessionEvent::UnknownName(error)).await;
                return Ok(());
            }
        }
        // Each connection has one sender.
        let pause = pacer.pause_after(&messages, events.strong_count(), clock::instant());
        if events.send(SessionEvent::Messages(session, messages)).await.is_err() {
            return Ok(());
        }
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
}

async fn write_messages(
    output: impl AsyncWrite + Unpin,
    mut frames: mpsc::Receiver<EncodedFrame>,
) -> io::Result<()> {
    let mut output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, output);
    while let Some(frame) = frames.recv().await {
        let write = async {
            output.write_all(&frame).await?;
            if frames.is_empty() { output.flush().await } else { Ok(()) }
        };
        timeout(WRITE_TIMEOUT, write).await??;
    }
    timeout(WRITE_TIMEOUT, output.shutdown()).await??;
    sleep(LINGER_TIMEOUT).await;
    Ok(())
}

/// Accepts connections as fast as they come. If the event loop accepted one per turn, a thousand
/// nodes would time out and reconnect before they were reached.
pub async fn accept_loop(listener: AuthListener, events: mpsc::Sender<SessionEvent>) {
    let pass_on = |admitted| async {
        // This fails only once the event loop has ended.
        let _ = events.send(SessionEvent::Admitted(admitted, events.clone())).await;
    };
    listener.run(pass_on).await;
}

/// Serves an operator's admin requests, one at a time.
pub async fn serve_operator(
    mut operator: FramedStream<BoxedStream>,
    events: mpsc::Sender<SessionEvent>,
) -> anyhow::Result<()> {
    loop {
        let (sender, reply) = oneshot::channel();
        events.send(SessionEvent::AdminRequest(operator.receive().await?, sender)).await?;
        timeout(WRITE_TIMEOUT, operator.send(&reply.await?)).await??;
    }
}

#[cfg(test)]
mod tests {
    use cluster::ToNode;
    use runtime::frames::encode;
    use tokio::io::{DuplexStream, duplex};

    use super::*;

    fn connected() -> (SessionHandle, DuplexStream, mpsc::Receiver<SessionEvent>) {
        let ((near, far), (events, inbox)) = (duplex(64), mpsc::channel(1));
        (
            SessionHandle::open(
                SessionId(1),
                ([127, 0, 0, 1], 1).into(),
                ProtocolVersion::NEWEST,
                Box::new(near),
                events,
            ),
            far,
            inbox,
        )
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_stops_reading_has_a_bounded_queue_and_is_hung_up_on() {
        let (handle, _node, mut inbox) = connected();
        let frame = EncodedFrame::from([0; 1000]);
        let taken = (0..2 * MAX_QUEUED).filter(|_| handle.try_send(frame.clone())).count();
        assert_eq!(taken, MAX_QUEUED);
        assert!(matches!(inbox.recv().await, Some(SessionEvent::Closed(SessionId(1)))));
    }

    #[tokio::test]
    async fn last_words_arrive_before_the_close() {
        let (handle, node, _inbox) = connected();
        let words = ToNode::Rejected("no ".repeat(100));
        assert!(handle.try_send(encode(&words, ProtocolVersion::NEWEST).unwrap()));
        drop(handle);
        let mut node = FramedStream::new(node, ProtocolVersion::NEWEST);
        assert_eq!(node.receive::<ToNode>().await.unwrap(), words);
        assert!(node.receive::<ToNode>().await.is_err());
    }

    #[tokio::test]
    async fn garbage_closes_the_connection() {
        let (_handle, mut node, mut inbox) = connected();
        node.write_all(&[0xff; 8]).await.unwrap();
        assert!(matches!(inbox.recv().await, Some(SessionEvent::Malformed(_))));
        assert!(matches!(inbox.recv().await, Some(SessionEvent::Closed(SessionId(1)))));
    }
}
