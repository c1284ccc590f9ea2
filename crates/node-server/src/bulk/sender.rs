//! Writes the batches that the node has copied.

use std::collections::VecDeque;
use std::io;

use mio::Interest;
use node::{BulkEvent, BulkTask, ConnId};
use rustc_hash::FxHashMap;

use super::thread::{BulkWork, EventSink, STEP_BYTES};
use crate::channel::{ConnError, ScratchBuffers, SocketChannel};

#[derive(Default)]
pub struct PageSender {
    /// Only the connections that have batches to write.
    queues: FxHashMap<ConnId, SendQueue>,
}

#[derive(Default)]
struct SendQueue {
    batches: VecDeque<Vec<u8>>,
    /// How much of the first has been written.
    written_bytes: usize,
}

impl BulkWork for PageSender {
    const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

    fn handle_task(&mut self, task: BulkTask) {
        if let BulkTask::Send(conn, batch) = task {
            self.queues.entry(conn).or_default().batches.push_back(batch);
        }
    }

    fn transfer<'a>(
        &mut self,
        conn: ConnId,
        channel: &mut SocketChannel,
        scratch: &'a mut ScratchBuffers,
        sink: &EventSink,
    ) -> Result<&'a [u8], ConnError> {
        channel.flush()?;
        if let Some(queue) = self.queues.get_mut(&conn) {
            let rest = &queue.batches[0][queue.written_bytes..];
            queue.written_bytes += channel.send(&rest[..rest.len().min(STEP_BYTES)], scratch)?;
            if let Some(batch) = queue.batches.pop_front_if(|it| it.len() == queue.written_bytes) {
                queue.written_bytes = 0;
                sink.report(BulkEvent::Sent(conn, batch));
            }
            if queue.batches.is_empty() {
                self.queues.remove(&conn);
            }
        }
        // This is only to notice the end of the connection.
        channel.receive(scratch, STEP_BYTES)
    }

    fn handle_input(&mut self, _: ConnId, _: &[u8], _: &EventSink) -> io::Result<()> {
        Err(io::ErrorKind::InvalidData.into())
    }

    fn has_output(&self, conn: ConnId, channel: &SocketChannel) -> bool {
        channel.is_writable() && (channel.has_unsent() || self.queues.contains_key(&conn))
    }

    fn forget_closed(&mut self, is_open: impl Fn(ConnId) -> bool, sink: &EventSink) {
        for (conn, queue) in self.queues.extract_if(|&conn, _| !is_open(conn)) {
            queue.batches.into_iter().for_each(|batch| sink.report(BulkEvent::Sent(conn, batch)));
        }
    }
}
