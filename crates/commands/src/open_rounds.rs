//! Keeps a master that has died in the map of a redis-py that may be in the middle of a round (journal/1903).
//!
//! After a broken connection, that library refreshes its map, and asks the masters that have yet to answer. If the dead
//! master's lanes have gone to those that have answered, it would ask none, and miss their keys with no error. So it is
//! still shown that master, with no slots, until it has run out of tries.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{ClusterMap, MemberState, MonoTime, NodeId};

use crate::topology::{MasterAddresses, hash_of_address, split_address};

/// This covers the rest of a round, and ten tries that each time out after a second or two.
const ROUND_LIFETIME: Duration = Duration::from_secs(30);
const MAX_ROUNDS: usize = 1024;

#[derive(Default)]
pub struct OpenRounds {
    /// When each client last began a sweep here, and which masters there were then, by its fingerprint.
    rounds: BTreeMap<u64, (MonoTime, MasterAddresses)>,
    /// When each node was last seen to give its lanes away by design. It warns its clients itself.
    handovers: BTreeMap<NodeId, MonoTime>,
    /// The nodes that do so in the latest map.
    leaving: Vec<NodeId>,
}

impl OpenRounds {
    pub fn handle_sweep(&mut self, fingerprint: u64, masters: MasterAddresses, now: MonoTime) {
        self.rounds.retain(|_, (began, _)| now - *began < ROUND_LIFETIME);
        if (self.rounds.len() < MAX_ROUNDS) || self.rounds.contains_key(&fingerprint) {
            self.rounds.insert(fingerprint, (now, masters));
        }
    }

    pub fn handle_map(&mut self, map: &ClusterMap, now: MonoTime) {
        self.handovers.retain(|_, seen_at| now - *seen_at < ROUND_LIFETIME);
        self.handovers.extend(self.leaving.drain(..).map(|node| (node, now)));
        let leaving = map.members.iter().filter(|(_, it)| {
            (it.state == MemberState::Up) && (it.sheds_lanes() || it.is_due_back)
        });
        self.leaving.extend(leaving.map(|(&node, _)| node));
    }

    /// The masters that have failed since a client's latest sweep, and whose addresses have no slots now.
    pub fn failed_masters(
        &self,
        fingerprint: u64,
        map: &ClusterMap,
        masters: &MasterAddresses,
        now: MonoTime,
    ) -> Vec<NodeId> {
        let round = self.rounds.get(&fingerprint).filter(|it| now - it.0 < ROUND_LIFETIME);
        let Some((began, earlier_masters)) = round else { return Vec::new() };
        let failed = map.members.iter().filter(|(node, member)| {
            let address = || hash_of_address(split_address(&member.profile.client_address));
            (member.state != MemberState::Up)
                && self.handovers.get(node).is_none_or(|seen_at| seen_at < began)
                && earlier_masters.contains(&address())
                && !masters.contains(&address())
        });
        failed.map(|(&node, _)| node).collect()
    }
}
