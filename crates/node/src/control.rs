//! A node's connections to the controllers, and the lease that comes of them.

use std::time::Duration;

use cluster::{FromNode, Instant, LEASE, ToNode, wire};

use crate::buffer::Buffer;
use crate::io::Actions;
use crate::{Action, ConnId, Party};

const REDIAL: Duration = Duration::from_millis(200);
/// A connection that has brought nothing for this long is replaced, in case the fault is its own.
const PATIENCE: Duration = Duration::from_secs(3);
/// A controller that has this much to read is sent no more: each report replaces the last.
const BACKLOG_BYTES: usize = 16 << 10;

pub struct Control {
    lines: Vec<Line>,
    lease_ends: Instant,
}

/// The way to one controller.
struct Line {
    address: String,
    conn: Option<ConnId>,
    /// When the connection is next to be made or replaced.
    dial_at: Instant,
    input: Buffer,
    output: Buffer,
}

impl Control {
    pub fn new(addresses: &[String]) -> Self {
        Self { lines: addresses.iter().cloned().map(Line::new).collect(), lease_ends: Instant(0) }
    }

    #[inline]
    pub fn is_leased(&self, now: Instant) -> bool {
        now < self.lease_ends
    }

    /// A lease runs from the asking, so time that it spent on its way counts against it.
    pub fn take_lease(&mut self, asked: Instant) {
        self.lease_ends = self.lease_ends.max(asked + LEASE);
    }

    /// Connects where it is time to, and says `hello` there. Tells whether it was time anywhere.
    pub fn dial(
        &mut self,
        hello: impl Fn() -> FromNode,
        now: Instant,
        actions: &mut Actions,
    ) -> bool {
        let is_due = self.lines.iter().any(|line| line.dial_at <= now);
        for line in self.lines.iter_mut().filter(|line| line.dial_at <= now) {
            line.hang_up(actions);
            line.conn = Some(actions.dial(Party::Controller, &line.address));
            line.dial_at = now + PATIENCE;
            line.send(&hello(), actions);
        }
        is_due
    }

    /// Closes every connection, and gives up the lease.
    pub fn reset(&mut self, actions: &mut Actions) {
        self.lines.iter_mut().for_each(|line| line.hang_up(actions));
        self.lease_ends = Instant(0);
    }

    pub fn report(&mut self, message: &FromNode, actions: &mut Actions) {
        let lines = self.lines.iter_mut().filter(|line| line.output.len() < BACKLOG_BYTES);
        lines.for_each(|line| line.send(message, actions));
    }

    pub fn reply(&mut self, conn: ConnId, message: &FromNode, actions: &mut Actions) {
        if let Some(line) = self.line(conn).filter(|line| line.output.len() < BACKLOG_BYTES) {
            line.send(message, actions);
        }
    }

    /// The messages that these bytes complete.
    pub fn handle_bytes(
        &mut self,
        conn: ConnId,
        bytes: &[u8],
        now: Instant,
        actions: &mut Actions,
    ) -> Vec<ToNode> {
        let (mut messages, mut malformed) = (Vec::new(), false);
        let Some(line) = self.line(conn) else { return messages };
        line.dial_at = now + PATIENCE;
        line.input.feed(bytes, |input| {
            let mut used = 0;
            while let Ok(Some((message, length))) =
                wire::decode(&input[used..]).inspect_err(|_| malformed = true)
            {
                messages.push(message);
                used += length;
            }
            used
        });
        line.input.tidy();
        if malformed {
            self.handle_close(conn, now, actions);
        }
        messages
    }

    pub fn handle_close(&mut self, conn: ConnId, now: Instant, actions: &mut Actions) {
        if let Some(line) = self.line(conn) {
            line.hang_up(actions);
            line.dial_at = now + REDIAL;
        }
    }

    pub fn output(&self, conn: ConnId) -> &[u8] {
        self.lines
            .iter()
            .find(|line| line.conn == Some(conn))
            .map_or(&[], |line| line.output.bytes())
    }

    pub fn handle_written(&mut self, conn: ConnId, bytes: usize) {
        if let Some(line) = self.line(conn) {
            line.output.consume(bytes);
        }
    }

    fn line(&mut self, conn: ConnId) -> Option<&mut Line> {
        self.lines.iter_mut().find(|line| line.conn == Some(conn))
    }
}

impl Line {
    fn new(address: String) -> Self {
        let (input, output) = Default::default();
        Self { address, conn: None, dial_at: Instant(0), input, output }
    }

    fn send(&mut self, message: &FromNode, actions: &mut Actions) {
        if let Some(conn) = self.conn {
            wire::encode(message, self.output.end());
            actions.push(Action::Write(conn));
        }
    }

    fn hang_up(&mut self, actions: &mut Actions) {
        if let Some(conn) = self.conn {
            actions.push(Action::Close(conn));
        }
        *self = Self::new(std::mem::take(&mut self.address));
    }
}
