//! Tells the threads of a live import what the node's map says, and the node how far they have got.

use std::time::Duration;

use auth::Reloaded;
use cluster::{MapVersion, MonoTime};
use mover::ImportWorkers;
use node::Node;

use crate::access::NodeAccess;

/// How often the threads' progress is taken while the map stays the same.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct ImportDriver {
    workers: ImportWorkers,
    /// The map's version at the last poll, and when the next is due, while there is an import.
    polled: Option<(MapVersion, MonoTime)>,
}

impl ImportDriver {
    #[inline]
    pub fn poll(&mut self, node: &mut Node, access: &Reloaded<NodeAccess>, now: MonoTime) {
        let version =
            node.map().filter(|map| map.import_phase().is_some()).map(|map| map.version());
        let is_due = self.polled.is_some_and(|(_, due)| now >= due);
        if is_due || version != self.polled.map(|(version, _)| version) {
            self.polled = version.map(|version| (version, now + POLL_INTERVAL));
            let stats =
                self.workers.follow(node.id(), node.shared_map(), &access.borrow().credentials);
            node.handle_import_stats(stats);
        }
    }
}
