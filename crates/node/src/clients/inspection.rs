//! The node's part in what operators ask of it: `CLIENT LIST`, `MONITOR`, `CONFIG SET` and the closing of idle clients.

use cluster::{FromNode, MonoTime};
use commands::{ClientId, ConnTraffic, MonitorOutput};
use rustc_hash::FxHashMap;

use super::ClientConns;
use super::conn::ClientConn;
use super::host::NodeContext;
use super::pipeline::ClientState;
use crate::io::ActionQueue;
use crate::slab::Slab;
use crate::{ConnId, Node};

#[derive(Default)]
pub struct Inspection {
    /// The map's `timeout`.
    timeout_s: u32,
    /// The clients that had nothing under way at the last look.
    idle: FxHashMap<ClientId, IdleClient>,
    /// The revision of the settings that the controllers have been asked to change, since the last tick.
    asked_revision: Option<u64>,
}

#[derive(Clone, Copy)]
struct IdleClient {
    /// All that its socket had read and written.
    moved_bytes: u64,
    /// These are counted and not timed, so that a pause of the node is not taken for its clients' silence.
    looks: u32,
}

impl ClientConn {
    fn traffic(&self) -> ConnTraffic {
        ConnTraffic {
            input_bytes: self.input_bytes(),
            output_bytes: self.pipeline.replies.len(),
            held_bytes: self.buffer_bytes(),
            read_bytes: self.pipeline.consumed_bytes() + self.input_bytes() as u64,
            written_bytes: self.receipt.written_bytes(),
        }
    }

    /// Whether nothing more happens unless the client sends or reads.
    fn is_up_to_client(&self) -> bool {
        matches!(self.pipeline.state, ClientState::Idle | ClientState::OutputFull)
            && (self.pipeline.replies.held_count() == 0)
    }
}

struct MonitorConns<'a> {
    conns: &'a mut Slab<ConnId, Box<ClientConn>>,
    conn_ids: &'a FxHashMap<ClientId, ConnId>,
    most_bytes: usize,
    now: MonoTime,
    touched: Vec<ConnId>,
}

impl MonitorOutput for MonitorConns<'_> {
    fn room_bytes(&self, monitor: ClientId) -> usize {
        let pipeline = &self.conns[&self.conn_ids[&monitor]].pipeline;
        // The monitor's own requests, such as `RESET`, run only once its output has shrunk.
        if matches!(pipeline.state, ClientState::OutputFull | ClientState::Closing) {
            return 0;
        }
        self.most_bytes.saturating_sub(pipeline.replies.len())
    }

    fn send(&mut self, monitor: ClientId, lines: &[u8]) {
        let conn = self.conn_ids[&monitor];
        let client_conn = self.conns.get_mut(&conn).expect("an open client has a connection");
        client_conn.pipeline.replies.add_message(lines, self.now);
        self.touched.push(conn);
    }
}

impl ClientConns {
    /// Call this once a second.
    pub fn review_clients(&mut self, now: MonoTime) {
        let Self { conns, runner, inspection, .. } = self;
        runner.engine.update_rates(runner.stats.input_bytes, runner.stats.output_bytes, now);
        let (mut largest_bytes, were_idle) = ([0; 2], std::mem::take(&mut inspection.idle));
        for (_, client_conn) in conns.iter() {
            largest_bytes[0] = client_conn.input_bytes().max(largest_bytes[0]);
            largest_bytes[1] = client_conn.pipeline.replies.len().max(largest_bytes[1]);
            if (inspection.timeout_s == 0) || !client_conn.is_up_to_client() {
                continue;
            }
            let (client, traffic) = (client_conn.pipeline.client, client_conn.traffic());
            let moved_bytes = traffic.read_bytes + traffic.written_bytes;
            let before = were_idle.get(&client).filter(|it| it.moved_bytes == moved_bytes);
            let looks = before.map_or(0, |it| it.looks + 1);
            if looks < inspection.timeout_s {
                inspection.idle.insert(client, IdleClient { moved_bytes, looks });
            } else if runner.engine.can_time_out(client) {
                runner.engine.kill(client);
            }
        }
        runner.stats.largest_buffer_bytes = largest_bytes;
    }

    fn serve_inspectors(&mut self, node: &NodeContext<'_>, actions: &mut ActionQueue) {
        let Self { conns, conn_ids, runner, .. } = self;
        runner.engine.take_census(|client| conns[&conn_ids[&client]].traffic());
        let (most_bytes, now) = (runner.reply_bytes(), node.txn_options.now);
        let mut output = MonitorConns { conns, conn_ids, most_bytes, now, touched: Vec::new() };
        runner.engine.feed_monitors(&mut output, node.unix_us);
        output.touched.into_iter().for_each(|conn| self.after_progress(conn, node, actions));
    }
}

impl Node {
    /// Call this for each new map that has this node as a member.
    pub(crate) fn follow_config(&mut self) {
        let Some(map) = self.membership.map() else { return };
        self.clients.inspection.timeout_s = map.settings.config.timeout_s;
        self.clients.runner.engine.set_config(&map.settings.config);
    }

    /// Call this in each turn, after the requests have run.
    #[inline]
    pub(crate) fn run_inspection(&mut self, is_tick: bool) {
        if is_tick {
            self.clients.inspection.asked_revision = None;
        }
        if self.clients.runner.engine.has_inspection() {
            self.run_busy_inspection();
        }
    }

    #[cold]
    fn run_busy_inspection(&mut self) {
        let (clients, context, actions) = self.split_borrows();
        clients.serve_inspectors(&context, actions);
        let Some(change) = clients.runner.engine.take_wanted_config() else { return };
        if std::mem::replace(&mut clients.inspection.asked_revision, change.revision)
            != change.revision
        {
            self.controllers.broadcast(&FromNode::ChangeConfig(change), &mut self.actions);
        }
    }
}
