//! Carries the [relayed reads](commands::RelayedRead) of blocked clients between nodes.
//!
//! The owner runs each on a connection with no socket. So it waits for leases, pages and unsaved writes as any
//! client's request does.

use cluster::{MonoTime, NodeId};
use commands::RelayedRead;

use super::host::next_node_after;
use crate::transport::{BatchReplies, PeerMessage, RelayMessage};
use crate::{ConnId, ConnKind, Node};

/// A link between nodes carries no longer reply. Its reader gets an error, with the ids to read on from.
const MAX_REPLY_BYTES: usize = 16 << 20;
const TOO_LONG_ERROR: &[u8] = b"-ERR the reply is too long to relay\r\n";

/// What a connection with no socket runs.
pub enum RelayOrigin {
    /// One read, whose reply goes to this node.
    Reader { node: NodeId, id: (u64, u64) },
    /// A front's batch.
    Front,
}

impl Node {
    /// Sends this turn's relayed reads, and its replies to other nodes' reads.
    #[inline]
    pub(crate) fn send_relayed_reads(&mut self) {
        for read in self.clients.runner.engine.take_relayed_reads() {
            let RelayedRead { id, slot, is_resp3, request } = read;
            let owner = self.membership.map().map(|map| map.owner(map.lane_of(slot)).node);
            if let Some(owner) = owner.filter(|&owner| owner != self.id) {
                self.send_relay_message(owner, RelayMessage::Read { id, is_resp3, request });
            }
        }
        while let Some(conn) = self.clients.answered_relays.pop() {
            let origin = self.clients.conns.get(&conn).and_then(|it| it.relay_origin.as_deref());
            let Some(&RelayOrigin::Reader { node, id }) = origin else { continue };
            let output = self.clients.output(conn);
            let reply =
                if output.len() > MAX_REPLY_BYTES { TOO_LONG_ERROR } else { output }.to_vec();
            self.clients.close(conn, &mut self.actions);
            self.send_relay_message(node, RelayMessage::Reply { id, reply });
        }
    }

    /// Sends each reader's place to the node that it will be redirected to. Returns whether it has sent any.
    pub(super) fn hand_over_readers(&mut self, now: MonoTime) -> bool {
        let Some(map) = self.membership.map() else { return false };
        let (engine, mut places) = (&mut self.clients.runner.engine, Vec::new());
        let next_of = |slot| next_node_after(self.id, map.lane_of(slot), map);
        for conn in self.clients.conns.values_mut() {
            if conn.pipeline.settle_place(engine, &self.lanes).is_none()
                && let Some((next, place)) =
                    engine.hand_over_reader(conn.pipeline.client, conn.input(), next_of, now)
            {
                places.push((next, place));
            }
        }
        let has_any = !places.is_empty();
        for (next, place) in places {
            self.send_relay_message(next, RelayMessage::Place(place));
        }
        has_any
    }

    pub(super) fn send_relay_message(&mut self, to: NodeId, message: RelayMessage) {
        if let Some(map) = self.membership.map() {
            self.transport.link_for_messages(to, map, self.lanes.outbox_mut());
            if matches!(message, RelayMessage::Forward(_) | RelayMessage::Replies(_)) {
                self.transport.insist_on_socket(to);
            }
            self.lanes.outbox_mut().send(to, &PeerMessage::Relay(message));
        }
    }

    pub(crate) fn handle_relay_message(&mut self, peer: NodeId, message: RelayMessage) {
        match message {
            RelayMessage::Reply { id, reply } => {
                self.clients.runner.engine.handle_relayed_reply(id, reply)
            }
            RelayMessage::Place(place) => {
                self.clients.runner.engine.await_reader(place, self.now.instant)
            }
            RelayMessage::Read { id, is_resp3, request } => {
                let Some(conn) = self.accept_relay(peer, RelayOrigin::Reader { node: peer, id })
                else {
                    return;
                };
                let (clients, mut context, actions) = self.split_borrows();
                let client_conn = clients.conns.get(&conn).expect("it has just been accepted");
                clients.runner.engine.admit_relayed_read(client_conn.pipeline.client, is_resp3);
                clients.handle_bytes(conn, &request, &mut context, actions);
            }
            RelayMessage::Forward(batch) => self.handle_forwarded_batch(peer, batch),
            RelayMessage::Replies(BatchReplies { id, replies, end }) => {
                // Only the replies to writes came in several messages.
                let Some((end, _)) = end else { return };
                self.clients.runner.fronts.batches.handle_replies(peer, id, replies, end);
                self.clients.wake_riders();
            }
            RelayMessage::Fronting((slot, load)) => {
                self.clients.runner.fronts.heat.handle_report((slot, peer), load, self.now.instant)
            }
        }
    }

    /// Opens a connection with no socket for a member's requests, if there is room for one.
    pub(super) fn accept_relay(&mut self, peer: NodeId, origin: RelayOrigin) -> Option<ConnId> {
        let has_room = match origin {
            RelayOrigin::Reader { .. } => self.clients.headroom() > 0,
            // Its clients have their places at the front, and must be served even if this node has none left.
            RelayOrigin::Front => self.clients.running_batches.len() < self.clients.max_clients,
        };
        let member = self.membership.map()?.members.get(&peer).filter(|_| has_room)?;
        let (address, stamp) = (member.profile.peer_address.clone(), self.ownership_stamp());
        let conn = self.actions.next_conn_id(ConnKind::Client, self.clients.vacant_index());
        let (clients, context, _) = self.split_borrows();
        clients.open(conn, &address, stamp, &context);
        let client_conn = self.clients.conns.get_mut(&conn).expect("it has just been accepted");
        client_conn.relay_origin = Some(origin.into());
        Some(conn)
    }
}
