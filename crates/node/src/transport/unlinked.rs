//! A connection that belongs to no link, for one request of a node that is no member, and its answer.
//!
//! Its preamble is addressed to [`ANY_MEMBER`], and goes one way only. Nothing is sent again, and either end closes
//! it after [`PREAMBLE_TIMEOUT`](super::conn::PREAMBLE_TIMEOUT). An earlier release takes it for a misdirected dial.

use cluster::{ClusterMap, NodeId, ProtocolVersion};

use super::Transport;
use super::conn::PeerConn;
use super::frame::Preamble;
use crate::io::ActionQueue;
use crate::{ConnId, ConnKind};

/// No node has this id, since ids are hashes of 64 bits.
pub(super) const ANY_MEMBER: NodeId = NodeId(u64::MAX);

impl Transport {
    pub fn dial_unlinked(
        &mut self,
        address: &str,
        map: &ClusterMap,
        protocol: ProtocolVersion,
        request: &[u8],
        actions: &mut ActionQueue,
    ) -> ConnId {
        let conn = actions.dial(ConnKind::Peer, address);
        self.conns.insert(conn, PeerConn::unlinked(protocol, self.now));
        let (cluster, version, mut bytes) = (map.cluster, map.version(), Vec::new());
        Preamble { cluster, from: self.local, to: ANY_MEMBER, version, protocol: Some(protocol) }
            .encode(&mut bytes);
        bytes.extend(request);
        self.send_unlinked(conn, &bytes, actions);
        conn
    }

    pub fn send_unlinked(&mut self, conn: ConnId, bytes: &[u8], actions: &mut ActionQueue) {
        if let Some(peer_conn) = self.conns.get_mut(&conn) {
            peer_conn.preamble.tail_mut().extend(bytes);
            actions.write_to_peer(conn);
        }
    }

    pub fn is_open(&self, conn: ConnId) -> bool {
        self.conns.contains_key(&conn)
    }

    /// Whether a map has dropped this peer while there was a link to it.
    pub fn has_forgotten(&self, peer: NodeId) -> bool {
        self.forgotten.contains(&peer)
    }
}
