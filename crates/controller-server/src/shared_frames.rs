//! Encodes a large message once, however many nodes are sent it.

use std::collections::VecDeque;
use std::sync::Arc;

use cluster::wire::NotInVersion;
use cluster::{MapUpdate, Proposal, ProtocolVersion, ToNode};
use runtime::frames::{self, EncodedFrame};

/// Nodes that are at different versions of the map, or speak different protocols, are sent their updates in turn.
const MAX_FRAMES: usize = 16;

/// The latest updates and proposals, the most recently used first.
#[derive(Default)]
pub struct SharedFrames(VecDeque<(ToNode, ProtocolVersion, EncodedFrame)>);

impl SharedFrames {
    pub fn encode(
        &mut self,
        message: ToNode,
        version: ProtocolVersion,
    ) -> Result<EncodedFrame, NotInVersion> {
        let is_large = match &message {
            ToNode::Update(MapUpdate::Changes(changes)) => !changes.is_empty(),
            ToNode::Update(MapUpdate::Snapshot(_)) => true,
            ToNode::Propose(None, proposal) => proposal.change.is_some(),
            _ => false,
        };
        if !is_large {
            return frames::encode(&message, version);
        }
        let known = self.0.iter().position(|it| it.1 == version && is_same(&it.0, &message));
        let frame = match known.and_then(|index| self.0.remove(index)) {
            Some((.., frame)) => frame,
            None => frames::encode(&message, version)?,
        };
        // An earlier map is never sent again, and would be kept alive here.
        if let ToNode::Update(MapUpdate::Snapshot(_)) = message {
            let is_map = |it: &ToNode| matches!(it, ToNode::Update(MapUpdate::Snapshot(_)));
            self.0.retain(|(other, ..)| !is_map(other) || is_same(other, &message));
        }
        self.0.truncate(MAX_FRAMES - 1);
        self.0.push_front((message, version, frame.clone()));
        Ok(frame)
    }
}

fn is_same(one: &ToNode, other: &ToNode) -> bool {
    match (one, other) {
        (ToNode::Update(MapUpdate::Snapshot(one)), ToNode::Update(MapUpdate::Snapshot(other))) => {
            Arc::ptr_eq(one, other)
        }
        (ToNode::Update(MapUpdate::Changes(one)), ToNode::Update(MapUpdate::Changes(other))) => {
            one.iter().map(Arc::as_ptr).eq(other.iter().map(Arc::as_ptr))
        }
        (ToNode::Propose(None, one), ToNode::Propose(None, other)) => {
            let identity =
                |it: &Proposal| (it.base, it.ballot, it.change.as_ref().map(Arc::as_ptr));
            identity(one) == identity(other)
        }
        _ => false,
    }
}
