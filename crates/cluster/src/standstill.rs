//! What a controller would write into the map, if enough voters were left to change it.

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ClusterMap, MapVersion, MemberState, NodeId};

/// The members that a controller with no quorum has found to be away.
///
/// No vote has chosen this, so it is never stored, and it can only have requests refused. The status and
/// the errors that clients get then tell of a disaster, as they do when the map has recorded one (`journal/702`).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standstill {
    /// The version at which the map stands still.
    pub base: (ClusterId, MapVersion),
    /// Each member that is worse off than that version says, with its present state.
    pub away: Vec<(NodeId, MemberState)>,
}

impl Standstill {
    /// `map` with those members away, and with every stripe halted that is then short of k places. Returns
    /// `None` if that tells nothing new of `map`.
    pub fn view_of(&self, map: &ClusterMap) -> Option<ClusterMap> {
        if self.base != (map.cluster, map.version()) || self.away.is_empty() {
            return None;
        }
        let mut view = map.clone();
        for &(node, state) in &self.away {
            view.members.entry(node).and_modify(|member| member.state = state);
        }
        let is_up = |node| view.members[&node].state == MemberState::Up;
        for stripe in &mut view.stripes {
            stripe.halted |= stripe.is_short(map.code, is_up);
        }
        Some(view)
    }
}
