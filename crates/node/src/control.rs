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
    conns: Vec<Line>,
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
        Self { conns: addresses.iter().cloned().map(Line::new).collect() }
    }

    /// How many controllers have spoken on their present connections.
    pub fn heard_count(&self) -> usize {
        self.conns.iter().filter(|controller| controller.has_spoken).count()
    }

    /// Connects where it is time to, and says `hello` there. Tells whether it was time anywhere.
    pub fn dial(
        &mut self,
        hello: impl Fn() -> FromNode,
        now: Instant,
        actions: &mut Actions,
    ) -> bool {
        let is_due = self.conns.iter().any(|controller| controller.dial_at <= now);
        for controller in self.conns.iter_mut().filter(|controller| controller.dial_at <= now) {
            controller.close(actions);
            controller.conn = Some(actions.dial(Party::Controller, &controller.address));
            controller.dial_at = now + PATIENCE;
            controller.send(&hello(), actions);
        }
        is_due
    }

    /// Closes every connection.
    pub fn reset(&mut self, actions: &mut Actions) {
        self.conns.iter_mut().for_each(|controller| controller.close(actions));
    }

    pub fn broadcast(&mut self, message: &FromNode, actions: &mut Actions) {
        let lines =
            self.conns.iter_mut().filter(|controller| controller.output.len() < BACKLOG_BYTES);
        lines.for_each(|controller| controller.send(message, actions));
    }

    pub fn reply(&mut self, conn: ConnId, message: &FromNode, actions: &mut Actions) {
        if let Some(controller) =
            self.conn_mut(conn).filter(|controller| controller.output.len() < BACKLOG_BYTES)
        {
            controller.send(message, actions);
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
        let Some(controller) = self.conn_mut(conn) else { return messages };
        (controller.dial_at, controller.has_spoken) = (now + PATIENCE, true);
        controller.input.feed(bytes, |input| {
            let mut used = 0;
            while let Ok(Some((message, length))) =
                wire::decode(&input[used..]).inspect_err(|_| malformed = true)
            {
                messages.push(message);
                used += length;
            }
            used
        });
        controller.input.shrink();
        if malformed {
            self.handle_close(conn, now, actions);
        }
        messages
    }

    pub fn handle_close(&mut self, conn: ConnId, now: Instant, actions: &mut Actions) {
        if let Some(controller) = self.conn_mut(conn) {
            controller.close(actions);
            controller.dial_at = now + REDIAL;
        }
    }

    pub fn output(&self, conn: ConnId) -> &[u8] {
        self.conns
            .iter()
            .find(|controller| controller.conn == Some(conn))
            .map_or(&[], |controller| controller.output.bytes())
    }

    pub fn handle_written(&mut self, conn: ConnId, bytes: usize) {
        if let Some(controller) = self.conn_mut(conn) {
            controller.output.consume(bytes);
        }
    }

    fn conn_mut(&mut self, conn: ConnId) -> Option<&mut Line> {
        self.conns.iter_mut().find(|controller| controller.conn == Some(conn))
    }
}

impl Line {
    fn new(address: String) -> Self {
        let (input, output) = Default::default();
        Self { address, conn: None, dial_at: Instant(0), has_spoken: false, input, output }
    }

    fn send(&mut self, message: &FromNode, actions: &mut Actions) {
        if let Some(conn) = self.conn {
            wire::encode(message, self.output.tail_mut());
            actions.push(Action::Write(conn));
        }
    }

    fn close(&mut self, actions: &mut Actions) {
        if let Some(conn) = self.conn {
            actions.push(Action::Close(conn));
        }
        *self = Self::new(std::mem::take(&mut self.address));
    }
}
