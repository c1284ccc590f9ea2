//! What a controller would write into the map, if enough voters were left to change it.

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ClusterMap, MapVersion, MemberState, NodeId};

/// The members that a controller with no quorum has found to be away, or to be back.
///
/// No vote has chosen this, so it is never stored, and it only decides which requests are refused at once. The status and
/// the errors that clients get then tell of a disaster, as they do when the map has recorded one (`journal/702`).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standstill {
    /// The version at which the map stands still.
    pub base: (ClusterId, MapVersion),
    /// Each member whose state is not what that version says, with its present state.
    pub states: Vec<(NodeId, MemberState)>,
}

impl Standstill {
    /// `map` with those states, and with every stripe halted that is then short of k places. Returns
    /// `None` if that tells nothing new of `map`.
    pub fn view_of(&self, map: &ClusterMap) -> Option<ClusterMap> {
        if self.base != (map.cluster, map.version()) || self.states.is_empty() {
            return None;
        }
        let mut view = map.clone();
        for &(node, state) in &self.states {
            view.members.entry(node).and_modify(|member| member.state = state);
        }
        let is_up = |node| view.members[&node].state == MemberState::Up;
        for stripe in &mut view.stripes {
            stripe.halted |= stripe.is_short(is_up);
        }
        Some(view)
    }
}
