//! What a driver with real sockets may ask and tell a node, beyond the loop's events. No answer of the node's
//! depends on any of it.

use cluster::MemberState;
use stripe::PrefetchQueue;

use crate::{ConnId, Node};

impl Node {
    /// The peer addresses of the nodes that a failover could make this one dial: the living ones of its pod, on
    /// other hosts, that it has no link to. Of two nodes the one with the lower id dials first, so only that
    /// one lists the other.
    pub fn unlinked_pod_peers(&self) -> impl Iterator<Item = String> {
        let map = self.map();
        let own = map.and_then(|map| map.members.get(&self.id));
        let members = map.into_iter().flat_map(|map| &map.members);
        members.filter_map(move |(&peer, member)| {
            let own = own?;
            // A node that is taking its lanes back needs its link for those.
            let may_be_dialled = self.id < peer
                && !(own.is_due_back || member.is_due_back)
                && member.pod == own.pod
                && member.state == MemberState::Up
                && member.profile.host != own.profile.host;
            (may_be_dialled && !self.transport.is_linked_to(peer))
                .then(|| member.profile.peer_address.clone())
        })
    }

    /// Prefetches some clients' state. A node hears from each of a crowd so seldom that none of it is
    /// still in the CPU's cache.
    #[inline]
    pub fn prefetch_clients(
        &self,
        conns: impl Iterator<Item = ConnId> + Clone,
        prefetches: &mut PrefetchQueue,
    ) {
        self.clients.prefetch_conns(conns, prefetches);
    }

    /// The clients that the next `count` actions write to, for prefetching.
    #[inline]
    pub fn clients_to_write(&self, count: usize) -> impl Iterator<Item = ConnId> + Clone {
        self.actions.clients_to_write(count)
    }

    /// Charges the ledger for what the driver holds: its table of sockets, its threads' buffers, and the TLS
    /// sessions with peers.
    pub fn handle_driver_bytes(&mut self, bytes: usize) {
        self.transport.set_driver_bytes(bytes);
    }
}
