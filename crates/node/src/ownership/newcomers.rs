//! The restarted nodes that have been given their lanes back, and may not know it yet (`journal/1063`).
//!
//! A new process takes some milliseconds longer than the others to read the map that admits it. A connection that
//! is made meanwhile is older than the return of its lanes, so its first write would get `ASK`. The other nodes
//! therefore send no client there until a later map shows that the process has read that one. Only speed depends on this.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{ClusterMap, MonoTime, NodeId};

/// Clients are held for no longer than this.
const MAX_WAIT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Newcomers {
    /// The members of the last map, in order.
    members: Vec<NodeId>,
    awaited_until: BTreeMap<NodeId, MonoTime>,
}

impl Newcomers {
    /// Follows a map, as the node `id`.
    pub fn handle_map(&mut self, map: &ClusterMap, id: NodeId, now: MonoTime) {
        self.awaited_until.retain(|_, until| now < *until);
        // Most maps change no member, and this spares them the search.
        if self.awaited_until.is_empty() && map.members.keys().eq(&self.members) {
            return;
        }
        let known = std::mem::replace(&mut self.members, map.members.keys().copied().collect());
        for stripe in &map.stripes {
            let returned = stripe.placed().filter(|(_, it)| it.has_returned() && (it.node != id));
            for (place, holder) in returned {
                let is_new = known.binary_search(&holder.node).is_err();
                if is_new && !holder.whole && (place < stripe.code.k) {
                    self.awaited_until.insert(holder.node, now + MAX_WAIT);
                } else if !is_new && holder.whole {
                    self.awaited_until.remove(&holder.node);
                }
            }
        }
    }

    /// Until when to hold a request that would be sent on to `node`.
    pub fn wait_for(&self, node: NodeId, now: MonoTime) -> Option<MonoTime> {
        self.awaited_until.get(&node).copied().filter(|&until| now < until)
    }

    /// Until when to hold a request for the slots' owners.
    pub fn wait_for_all(&self, now: MonoTime) -> Option<MonoTime> {
        self.awaited_until.values().copied().max().filter(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use cluster::MapVersion;
    use testkit::samples::{self, node_id};

    use super::*;

    #[test]
    fn a_restarted_node_is_awaited_until_a_lane_is_whole_there_and_not_for_long() {
        let (mut map, mut newcomers) = (samples::map(9, 1), Newcomers::default());
        let (here, new, now) = (node_id(8), node_id(9), MonoTime(0));
        newcomers.handle_map(&map, here, now);
        assert_eq!(newcomers.wait_for_all(now), None);

        map.members.insert(new, samples::member(9));
        let owner = map.stripes[0].places[0].as_mut().unwrap();
        owner.node = new;
        owner.incarnation = MapVersion(owner.origin.0 + 1);
        owner.whole = false;
        newcomers.handle_map(&map, here, now);
        assert_eq!(newcomers.wait_for(new, now), Some(now + MAX_WAIT));
        assert_eq!(newcomers.wait_for(node_id(1), now), None);
        assert_eq!(newcomers.wait_for_all(now + MAX_WAIT), None);

        map.stripes[0].places[0].as_mut().unwrap().whole = true;
        newcomers.handle_map(&map, here, now);
        assert_eq!(newcomers.wait_for_all(now), None);
    }
}
