//! One copy of each version of the map, and of each large message, for all phantoms.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use cluster::wire::{self, MalformedMessage};
use cluster::{
    ClusterMap, Holder, LaneId, MapLog, MapUpdate, MapVersion, NodeId, ProtocolVersion, ToNode,
};

use crate::fleet::NODES_PER_HOST;

/// A phantom that is more versions behind than this waits for a later one.
const KEPT_VERSIONS: usize = 64;
/// A shorter frame is quicker to decode than to look up.
const MIN_SHARED_BYTES: usize = 96;
const KEPT_FRAMES: usize = 32;

/// One version of the map, with each node's lanes.
pub struct View {
    pub map: Arc<ClusterMap>,
    lanes: HashMap<NodeId, Vec<(LaneId, Holder)>>,
    sentries: HashMap<NodeId, NodeId>,
}

impl View {
    fn of(map: Arc<ClusterMap>) -> Self {
        let mut lanes = HashMap::<_, Vec<_>>::new();
        for (stripe, it) in map.stripes_with_ids() {
            for (place, holder) in it.holders() {
                lanes.entry(holder.node).or_default().push((LaneId { stripe, place }, holder));
            }
        }
        let sentry = |&node: &NodeId| {
            let first = node.0 - node.0 % NODES_PER_HOST as u64;
            let host = map.members.range(NodeId(first)..).take(NODES_PER_HOST);
            Some((node, map.sentry_among(node, host)?))
        };
        let sentries = map.members.keys().filter_map(sentry).collect();
        Self { map, lanes, sentries }
    }

    pub fn sentry_of(&self, node: NodeId) -> Option<NodeId> {
        self.sentries.get(&node).copied()
    }

    pub fn lanes_of(&self, node: NodeId) -> &[(LaneId, Holder)] {
        self.lanes.get(&node).map_or(&[], Vec::as_slice)
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.lanes.keys().copied()
    }
}

#[derive(Default)]
pub struct SharedMaps {
    log: MapLog,
    views: BTreeMap<MapVersion, Rc<View>>,
    /// The latest first.
    frames: VecDeque<(Vec<u8>, ToNode)>,
}

impl SharedMaps {
    pub fn latest(&self) -> Option<&Rc<View>> {
        self.views.values().next_back()
    }

    pub fn view(&self, version: MapVersion) -> Option<&Rc<View>> {
        self.views.get(&version)
    }

    /// The first message of `input` and its length, if all of it has come.
    pub fn decode(
        &mut self,
        input: &[u8],
        version: ProtocolVersion,
    ) -> Result<Option<(ToNode, usize)>, MalformedMessage> {
        if let Some((frame, message)) = self.frames.iter().find(|it| input.starts_with(&it.0)) {
            return Ok(Some((message.clone(), frame.len())));
        }
        let decoded = wire::decode_frame::<ToNode>(input, version)?;
        if let Some((message, length)) = decoded.as_ref().filter(|it| it.1 >= MIN_SHARED_BYTES) {
            self.frames.truncate(KEPT_FRAMES - 1);
            self.frames.push_front((input[..*length].to_vec(), message.clone()));
        }
        Ok(decoded)
    }

    /// Applies an update, and returns the versions in it that no phantom has had before.
    pub fn apply(&mut self, update: MapUpdate) -> Vec<Rc<View>> {
        let steps = match update {
            MapUpdate::Changes(changes) => {
                changes.into_iter().map(|it| MapUpdate::Changes(vec![it])).collect()
            }
            snapshot => vec![snapshot],
        };
        let mut new = Vec::new();
        for step in steps {
            if self.log.apply(step) == Ok(true) {
                let view = Rc::new(View::of(self.log.map().expect("it has advanced").clone()));
                self.views.insert(view.map.version(), view.clone());
                new.push(view);
            }
        }
        while self.views.len() > KEPT_VERSIONS {
            self.views.pop_first();
        }
        new
    }
}
