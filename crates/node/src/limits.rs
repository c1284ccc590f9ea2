//! How a node divides its memory, and the other bounds that follow from its settings.

use std::collections::BTreeMap;

use cluster::{Map, NodeId, Presence};
use stripe::Geometry;

use crate::{Scale, Settings};

/// How many lost hosts a pod keeps room to rebuild.
const SPARE_HOSTS: usize = 2;

#[derive(Clone, Copy)]
pub struct Limits {
    pub geometry: Geometry,
    /// A frame takes no more letters once it is this long.
    pub frame_bytes: usize,
    /// Background pages wait while a link has more than this unacknowledged.
    pub window_bytes: usize,
    /// Writes wait while the links to listening peers together have more than this unacknowledged.
    pub backlog_bytes: usize,
    /// A client's requests wait while it has this much to read.
    pub reply_bytes: usize,
    /// With more than this in all clients' buffers, those are not let grow. At twice this, the
    /// largest are closed.
    pub client_bytes: usize,
    /// What all lanes together may take, if memory is bounded.
    pub lane_bytes: Option<u64>,
}

impl Limits {
    pub fn of(settings: &Settings) -> Self {
        let memory = settings.profile.memory_bytes;
        let share = |most: u64| memory.map_or(most, |memory| most.min(memory / 32)) as usize;
        match settings.scale {
            Scale::Real => Self {
                geometry: Geometry::REAL,
                frame_bytes: 64 << 10,
                window_bytes: 128 << 10,
                backlog_bytes: share(32 << 20),
                reply_bytes: 256 << 10,
                client_bytes: share(256 << 20),
                // An eighth for buffers: two shares for clients, and one each for deltas in links
                // and in tails. The rest, less the program itself and the pages' checksums.
                lane_bytes: memory.map(|all| (all / 8 * 7).saturating_sub(16 << 20) / 256 * 255),
            },
            Scale::Miniature => Self {
                geometry: Geometry::MINIATURE,
                frame_bytes: 128,
                window_bytes: 1 << 10,
                backlog_bytes: 8 << 10,
                reply_bytes: 1 << 10,
                client_bytes: 1 << 20,
                lane_bytes: memory,
            },
        }
    }

    /// How far the lanes may grow by writes. The rest is for the lanes of lost hosts, and a
    /// twentieth of slack, since those will not be dealt out evenly.
    pub fn growth_bytes(&self, map: &Map, node: NodeId) -> u64 {
        let (Some(lane_bytes), Some(me)) = (self.lane_bytes, map.members.get(&node)) else {
            return u64::MAX;
        };
        let mut hosts = BTreeMap::<&str, u64>::new();
        for member in map.members.values() {
            if member.pod == me.pod && member.presence != Presence::Dead {
                *hosts.entry(&member.profile.host).or_default() += 1;
            }
        }
        let mut sizes: Vec<u64> = hosts.into_values().collect();
        sizes.sort_unstable();
        let surviving: u64 = sizes.iter().rev().skip(SPARE_HOSTS).sum();
        lane_bytes / 20 * 19 * surviving.max(1) / sizes.iter().sum::<u64>().max(1)
    }
}
