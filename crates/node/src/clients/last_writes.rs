//! The writes of a client that has closed while a long request, its own or another's, held them up (journal/1901).
//!
//! Nothing tells whether that client has timed out or wants no reply. So its writes run, and their keys are reserved
//! until they have, so that they undo nothing. Where no keys can be reserved, [`super::presence`] decides.

use cluster::MonoTime;
use commands::CommandEngine;

use super::MIN_PATIENCE;
use super::conn::ClientConn;

impl ClientConn {
    /// The client has closed its side. It `has_waited` if that came long after its last request.
    pub(super) fn handle_hangup(
        &mut self,
        has_waited: bool,
        engine: &mut CommandEngine,
        now: MonoTime,
    ) {
        if self.pipeline.hung_up_at.is_some() {
            return;
        }
        let was_path_broken = self.pipeline.presence.is_suspect(now);
        if has_waited {
            self.pipeline.presence.handle_delay(now + MIN_PATIENCE);
        }
        self.pipeline.handle_hangup(engine, now);
        // After a fault, the client's next write may have come before its close.
        self.may_reserve_keys = !was_path_broken
            && (!self.pipeline.presence.may_have_given_up() || self.is_behind_long_request());
        if self.may_reserve_keys {
            self.update_reservation(engine, now);
        }
    }

    /// A wait for a lock or for reserved keys looks like a pause.
    fn is_behind_long_request(&self) -> bool {
        self.pipeline.is_scanning || self.pipeline.wait().is_some_and(|wait| wait.is_for_pause)
    }

    #[cold]
    pub(super) fn update_reservation(&mut self, engine: &mut CommandEngine, now: MonoTime) {
        let (client, start) = (self.pipeline.client, self.pipeline.consumed_bytes());
        let is_behind = self.is_behind_long_request();
        if !is_behind && !engine.has_reserved_keys(client, now) {
            return;
        }
        // The keys of unread input are not known. And as in Redis, a closed client's writes outlast no pause.
        if !self.is_reading || engine.is_paused(now) {
            engine.release_keys(client);
            self.may_reserve_keys = false;
        } else if self.input_closed && self.input().is_empty() {
            engine.handle_last_request(client);
        } else if is_behind {
            self.may_reserve_keys = engine.reserve_keys(client, self.input(), start, now);
        }
    }
}
