//! A cluster of equal servers, and the map with which it forms.

use cluster::{
    ClusterMap, CompressionMode, ErasureCode, MapVersion, NodeId, NodeProfile, VersionRange,
};
use controller::BootstrapConfig;

/// What `stripewell server` gives the nodes of a machine with 64 GiB.
const HOST_MEMORY_BYTES: u64 = 56 << 30;

#[derive(Clone, Copy)]
pub struct Fleet {
    pub hosts: usize,
    pub racks: usize,
    pub nodes_per_host: usize,
}

impl Fleet {
    pub fn host_of(self, node: NodeId) -> usize {
        node.0 as usize / self.nodes_per_host
    }

    pub fn rack_of(self, host: usize) -> usize {
        host % self.racks
    }

    pub fn first_map(self, code: ErasureCode) -> anyhow::Result<ClusterMap> {
        code.check_allowed(Some(self.hosts))?;
        let nodes = self.hosts * self.nodes_per_host;
        let config = BootstrapConfig {
            code,
            nodes,
            stripes: None,
            pod_hosts: code.pod_hosts(),
            repair_bytes_per_s: None,
            compression: CompressionMode::Fast,
            hash_key: 0,
        };
        let profiles = (0..nodes as u64).map(NodeId).map(|node| (node, self.profile_of(node)));
        Ok(config.first_map(&profiles.collect(), 0, MapVersion(1))?)
    }

    fn profile_of(self, node: NodeId) -> NodeProfile {
        let host = self.host_of(node);
        NodeProfile {
            client_address: format!("node-{}:7000", node.0),
            peer_address: format!("node-{}:17000", node.0),
            host: format!("host-{host}"),
            rack: Some(format!("rack-{}", self.rack_of(host))),
            memory_bytes: Some(HOST_MEMORY_BYTES / self.nodes_per_host as u64),
            versions: VersionRange::SUPPORTED,
            keeps_lanes: false,
            socket_id: node.0,
            vote_id: node.0,
            lane_format: keyspace::LANE_FORMAT,
        }
    }
}
