//! Reads other nodes' batches, and has them added up.

use std::io;

use mio::Interest;
use node::{BulkEvent, BulkTask, ConnId};
use rustc_hash::FxHashMap;
use stripe::{PageAdder, RecordReader};

use super::thread::{BulkWork, EventSink, STEP_BYTES};
use crate::channel::{ConnError, ScratchBuffers, SocketChannel};

pub struct PageReceiver {
    adder: PageAdder,
    readers: FxHashMap<ConnId, RecordReader>,
}

impl PageReceiver {
    pub fn new(adder: PageAdder) -> Self {
        Self { adder, readers: FxHashMap::default() }
    }
}

impl BulkWork for PageReceiver {
    const INTEREST: Interest = Interest::READABLE;

    fn handle_task(&mut self, task: BulkTask) {
        match task {
            BulkTask::Start(id, plan) => self.adder.start(id, plan),
            BulkTask::Cancel(id) => self.adder.cancel(id),
            _ => {}
        }
    }

    fn transfer<'a>(
        &mut self,
        _: ConnId,
        channel: &mut SocketChannel,
        scratch: &'a mut ScratchBuffers,
        _: &EventSink,
    ) -> Result<&'a [u8], ConnError> {
        channel.receive(scratch, STEP_BYTES)
    }

    fn handle_input(&mut self, conn: ConnId, input: &[u8], sink: &EventSink) -> io::Result<()> {
        let outcome = self.adder.handle_bytes(self.readers.entry(conn).or_default(), input);
        while let Some((id, place)) = self.adder.poll_delivery() {
            sink.report_without_waking(BulkEvent::Delivered(id, place));
        }
        while let Some((id, sums)) = self.adder.poll_sums() {
            sink.report(BulkEvent::Sums(id, sums));
        }
        outcome.map_err(|_| io::ErrorKind::InvalidData.into())
    }

    fn has_output(&self, _: ConnId, _: &SocketChannel) -> bool {
        false
    }

    fn forget_closed(&mut self, is_open: impl Fn(ConnId) -> bool, _: &EventSink) {
        self.readers.retain(|&conn, _| is_open(conn));
    }
}
