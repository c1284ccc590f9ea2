//! Clears the marks of ended watches from the lanes. [`commands::LostWatches`] says what the marks are for.

use cluster::timeouts::WATCH_UNMARK_DELAY;

use super::{ClientConns, NodeContext};

impl ClientConns {
    pub fn handle_switch_of_slots(&mut self) {
        self.runner.engine.lost_watches().handle_switch_of_slots();
    }

    /// Call this once in each turn, after the requests have run.
    #[inline]
    pub fn unmark_watches(&mut self, node: &mut NodeContext<'_>) {
        if !self.runner.engine.lost_watches().has_outdated_lanes() {
            self.unmark_at = None;
            return;
        }
        let now = node.txn_options.now;
        if now >= *self.unmark_at.get_or_insert(now + WATCH_UNMARK_DELAY) {
            self.store_outdated_marks(node);
            // A lane that could take no write is tried again.
            self.unmark_at = Some(now + WATCH_UNMARK_DELAY);
        }
    }

    #[inline(never)]
    fn store_outdated_marks(&mut self, node: &mut NodeContext<'_>) {
        let lost_watches = self.runner.engine.lost_watches();
        for (lane, generation, update) in lost_watches.outdated_lanes(node.unix_us) {
            // In a later generation, the marks in the lane's bytes may be another owner's.
            let handle = node.lanes.lane(lane).filter(|it| it.data().generation() == generation);
            let Some(mut handle) = handle else {
                lost_watches.forget_lane(lane, generation);
                continue;
            };
            if handle.transact(node.txn_options, &mut |keys| update.store(keys)).is_ok() {
                lost_watches.handle_stored(lane);
            }
        }
    }
}
