//! From the bytes of the data lanes to the memory and the servers of a cluster.

use backup::Retention;
use cluster::{ErasureCode, HashSlot};
use serde::Serialize;

/// A node's memory beside its lanes, at rest (journal 070).
pub const NODE_BASE_BYTES: u64 = 28 << 20;
/// A stripe's parities are as long as its longest lane, and each page has a checksum.
const PARITY_EXCESS: f64 = 1.03;
const CHECKSUM_SHARE: f64 = 1.0 / 256.0;
/// Room for the holes that rewrites leave, as in docs/benchmarks.md.
const CHURN_EXCESS: f64 = 1.05;
/// The part of a server's memory that is given to its nodes, as docs/sizing.md advises.
const NODES_SHARE: f64 = 7.0 / 8.0;
/// A write's deltas take this multiple of its record, with compaction's, and some bytes more (journal 114).
const DELTA_EXCESS: f64 = 1.15;
const DELTA_OVERHEAD_BYTES: f64 = 100.0;
/// Four nodes of 24 each.
const DATA_LANES_PER_SERVER: u64 = 96;

/// What the data takes at one code.
#[derive(Serialize)]
pub struct ClusterSize {
    pub code: String,
    /// The resident memory of all nodes, once the data has been loaded.
    pub memory_bytes: u64,
    pub servers: u64,
    /// Whether the code needs that many servers, however small the data.
    pub is_minimum: bool,
}

impl ClusterSize {
    pub fn new(data_bytes: f64, code: ErasureCode, server_bytes: u64) -> Self {
        let parity_share = f64::from(code.m) / f64::from(code.k) * PARITY_EXCESS;
        let lane_bytes = data_bytes * (1.0 + parity_share);
        let node_bytes = (server_bytes as f64 * NODES_SHARE) as u64;
        let pod_hosts = code.pod_hosts() as u64;
        let room_of =
            |servers: u64| capacity::room_for_lanes(node_bytes, servers.min(pod_hosts)) as f64;
        let needed = |servers| (lane_bytes * CHURN_EXCESS / room_of(servers)).ceil() as u64;
        // A lane is rebuilt only on a server that has no other lane of its stripe.
        let minimum = (code.width() + cluster::SPARE_HOSTS) as u64;
        let servers = (minimum..pod_hosts).find(|&servers| needed(servers) <= servers);
        let servers = servers.unwrap_or(needed(pod_hosts).max(pod_hosts));
        Self {
            code: code.to_string(),
            memory_bytes: (lane_bytes * (1.0 + CHECKSUM_SHARE)) as u64 + servers * NODE_BASE_BYTES,
            servers,
            is_minimum: servers == minimum,
        }
    }
}

/// What a backup takes at the default retention.
#[derive(Serialize)]
pub struct BackupSize {
    pub writes_per_s: u64,
    pub bytes: u64,
}

impl BackupSize {
    /// `keys` keys take `data_bytes` on so many `servers`, and each write replaces an average one.
    pub fn new(data_bytes: f64, keys: u64, servers: u64, writes_per_s: u64) -> Self {
        let delta_bytes = DELTA_EXCESS * data_bytes / keys.max(1) as f64 + DELTA_OVERHEAD_BYTES;
        let lanes = (servers * DATA_LANES_PER_SERVER).min(HashSlot::COUNT.into());
        let log_bytes_per_s = delta_bytes * writes_per_s as f64;
        let bytes = node::backup_bytes(
            data_bytes * CHURN_EXCESS,
            lanes,
            log_bytes_per_s,
            Retention::DEFAULT,
        );
        Self { writes_per_s, bytes: bytes as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// docs/sizing.md says that a server of 64 GiB holds about 30 GiB at 1.4x.
    #[test]
    fn servers_are_as_many_as_the_advice_on_sizing_gives() {
        let servers = |gib: u64| {
            ClusterSize::new((gib << 30) as f64, ErasureCode { k: 6, m: 2 }, 64 << 30).servers
        };
        assert_eq!([1, 300, 6_000].map(servers), [10, 12, 200]);
    }

    #[test]
    fn a_backup_of_six_terabytes_under_heavy_writes_is_about_a_dozen_times_that() {
        let terabytes = |writes_per_s| {
            BackupSize::new(6e12, 5_500_000_000, 200, writes_per_s).bytes / 1_000_000_000_000
        };
        assert_eq!([0, 1_200_000].map(terabytes), [42, 70]);
    }
}
