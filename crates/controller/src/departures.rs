//! The nodes that have failed and been dropped from the map, so that an operator still sees them.
//!
//! Only the status depends on this, so it is kept in this controller's memory alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{ClusterMap, MemberState, MonoTime, NodeProfile};
use status::DepartedNode;

/// A node that nothing has replaced is listed for this long, which is until someone has seen it.
const RETENTION: Duration = Duration::from_secs(24 * 3600);
const MAX_DEPARTURES: usize = 1000;

/// By client address: the node that was there, and when it was first seen to be away.
#[derive(Debug, Default)]
pub(crate) struct Departures(BTreeMap<String, (NodeProfile, MonoTime)>);

impl Departures {
    /// A node that has been drained is expected to stop, and a new one at an address replaces the old.
    pub fn follow_map(&mut self, map: &ClusterMap, now: MonoTime) {
        let (up, away): (Vec<_>, Vec<_>) =
            map.members.values().partition(|member| member.state == MemberState::Up);
        for member in away.into_iter().filter(|member| !member.draining) {
            if self.0.len() < MAX_DEPARTURES {
                let address = member.profile.client_address.clone();
                self.0.entry(address).or_insert_with(|| (member.profile.clone(), now));
            }
        }
        let taken: BTreeSet<_> = up.iter().map(|member| &member.profile.client_address).collect();
        self.0.retain(|address, (_, since)| !taken.contains(address) && now - *since < RETENTION);
    }

    /// Those that the map no longer has.
    pub fn list(&self, map: &ClusterMap, now: MonoTime) -> Vec<DepartedNode> {
        let listed: BTreeSet<_> =
            map.members.values().map(|it| &it.profile.client_address).collect();
        let departed = (self.0.iter())
            .filter(|(address, (_, since))| !listed.contains(address) && now - *since < RETENTION);
        let describe = |(profile, since): &(NodeProfile, MonoTime)| DepartedNode {
            address: profile.client_address.clone(),
            host: profile.host.clone(),
            rack: profile.rack.clone(),
            away_s: (now - *since).as_secs(),
        };
        departed.map(|(_, departure)| describe(departure)).collect()
    }
}
