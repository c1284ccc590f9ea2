//! The interface between a node and its driver's bulk threads, which move the pages of gathers.

use cluster::ClockReading;
use stripe::PageAdder;

use crate::{BulkEvent, BulkTask, Node};

impl Node {
    /// Says that the driver will carry out each [`Self::poll_bulk_task`]. Otherwise all pages travel on the links.
    pub fn enable_bulk(&mut self) {
        self.lanes.outbox_mut().bulk.is_enabled = true;
    }

    /// Allows no further bulk connection once the node has this many in that direction. The pages of other peers then
    /// travel on the links.
    pub fn limit_bulk_conns(&mut self, most: usize) {
        self.lanes.outbox_mut().bulk.most_conns = Some(most);
    }

    /// An adder for the pages of this node's lanes, to be run by the driver.
    pub fn page_adder(&self) -> PageAdder {
        PageAdder::new(self.lanes.limits().geometry)
    }

    /// The next task for the bulk threads. A turn makes them, and so does writing a connection's output.
    #[inline]
    pub fn poll_bulk_task(&mut self) -> Option<BulkTask> {
        self.lanes.outbox_mut().bulk.poll_task()
    }

    /// Takes news from the bulk threads, however late.
    pub fn handle_bulk_event(&mut self, event: BulkEvent, now: ClockReading) {
        self.set_time(now);
        self.load.pause_requests(now.instant);
        self.lanes.handle_bulk_event(event, now.instant);
    }
}
