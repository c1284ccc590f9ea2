//! A node's connections to the controllers.

use std::time::Duration;

use cluster::{FromNode, Instant, ToNode, wire};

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
}

/// The way to one controller.
struct Line {
    address: String,
    conn: Option<ConnId>,
    /// When the connection is next to be made or replaced.
    dial_at: Instant,
    has_spoken: bool,
    input: Buffer,
    output: Buffer,
}

impl Control {
    pub fn new(addresses: &[String]) -> Self {
        Self { lines: addresses.iter().cloned().map(Line::new).collect() }
    }

    /// How many controllers have spoken on their present connections.
    pub fn heard_count(&self) -> usize {
        self.lines.iter().filter(|line| line.has_spoken).count()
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

    /// Closes every connection.
    pub fn reset(&mut self, actions: &mut Actions) {
        self.lines.iter_mut().for_each(|line| line.hang_up(actions));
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
        (line.dial_at, line.has_spoken) = (now + PATIENCE, true);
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
        Self { address, conn: None, dial_at: Instant(0), has_spoken: false, input, output }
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
