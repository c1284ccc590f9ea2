//! What a request may know of its node.

use cluster::{ClusterMap, MonoTime, NodeId, NodeStats};
use commands::{HostCounters, LaneMoves, NodeView};

use super::{FrontRoute, RequestAttempt};
use crate::stats;

impl NodeView for RequestAttempt<'_, '_, '_> {
    fn map(&self) -> Option<&ClusterMap> {
        self.node.map
    }

    fn id(&self) -> NodeId {
        self.node.id
    }

    fn now(&self) -> MonoTime {
        self.node.txn_options.now
    }

    fn unix_us(&self) -> u64 {
        self.node.unix_us
    }

    fn has_stopped(&self) -> bool {
        self.has_left()
    }

    fn is_cut_off(&self) -> bool {
        self.has_left() || self.node.map.is_some_and(|map| self.node.lanes.outbox().is_cut_off(map))
    }

    fn can_reach(&self, peer: NodeId) -> bool {
        self.node.lanes.outbox().is_reachable(peer)
    }

    fn lane_moves(&self) -> LaneMoves {
        self.node.ownership.moves(self.guard.connected, self.node.txn_options.now)
    }

    fn can_relay_reads(&self) -> bool {
        !self.has_left()
    }

    fn is_front_of(&self, slot: cluster::HashSlot) -> bool {
        self.fronts.forwards(slot)
    }

    fn is_shown_as_owner(&self, slot: cluster::HashSlot) -> bool {
        let is_sent_on =
            matches!(self.terms.front_route, FrontRoute::Forward | FrontRoute::Direct(_));
        is_sent_on && self.fronts.forwards(slot)
    }

    fn stats(&mut self) -> NodeStats {
        containment::exempt(|| stats::gather(self.node, self.stats))
    }

    fn counters(&self) -> HostCounters {
        HostCounters {
            max_clients: self.node.settings.max_clients,
            rejected_connections: self.stats.rejected_connections,
            input_bytes: self.stats.input_bytes,
            output_bytes: self.stats.output_bytes,
            largest_buffer_bytes: self.stats.largest_buffer_bytes,
            expired_keys: self.node.lanes.expired_key_count(),
            evicted_keys: self.node.jobs.evicted_keys(),
            cpu: (self.node.settings.cpu_times)(),
        }
    }

    fn controllers(&self) -> &[String] {
        &self.node.settings.controllers
    }
}
