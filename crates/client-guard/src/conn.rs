//! The guards of one connection and of one node, and the questions that take several of them.

use cluster::{HashSlot, LaneId, MonoTime};

use crate::challenges::Challenges;
use crate::habits::ResendingLibrary;
use crate::leaving_lanes::LeavingLanes;
use crate::presence::Presence;
use crate::prompts::{PromptState, RefusalHistory};
use crate::recency::{OwnershipStamp, Recency};
use crate::redirects::PipelineRedirects;
use crate::request::{GuardedRequest, RequestNote};
use crate::resends::{AbandonedWrites, AppliedWrites};

const RESENT_ERROR: &str = "UNCERTAIN this client has just sent the same write, and hung up without its reply: it was not run again";
const BEHIND_RESENT_ERROR: &str = "UNCERTAIN this pipeline may repeat one that its client hung up on: this write was not run again";

/// What a node's guards remember across connections.
#[derive(Default)]
pub struct NodeGuard {
    /// The refusals with `ASK` that have yet to be answered.
    pub challenges: Challenges,
    /// The applied writes that their clients may send again.
    pub abandoned: AbandonedWrites,
    /// The waits for open watches.
    pub leaving_lanes: LeavingLanes,
    /// Whether the node has lately refused anything.
    pub refusal_history: RefusalHistory,
    /// When a request was last redirected or refused.
    pub turned_away_at: MonoTime,
}

impl NodeGuard {
    /// Call this once a second, with the count of all requests that have been refused.
    pub fn handle_second(&mut self, refusals: u64, now: MonoTime) {
        self.challenges.expire(now);
        self.abandoned.handle_second();
        self.refusal_history.handle_second(refusals);
    }
}

/// What the guards know of one connection.
#[derive(Default)]
pub struct ConnGuard {
    /// When the connection was made, at the earliest.
    pub connected: OwnershipStamp,
    /// What proves its requests younger than their lanes' returns.
    pub recency: Recency,
    /// Whether its client still waits.
    pub presence: Presence,
    /// The writes of its latest pipeline.
    pub applied: AppliedWrites,
    /// Where that pipeline's requests have been sent.
    pub redirects: PipelineRedirects,
    /// Whether it has been told of the last failover.
    pub prompts: PromptState,
    /// When the client was seen to close its side, or was last answered after that.
    pub hung_up_at: Option<MonoTime>,
    /// Whether its last refusal by a node that is cut off was an error, and not a redirection.
    pub was_told_of_cut: bool,
}

impl ConnGuard {
    /// The guards of a connection that has just been accepted.
    pub fn new(connected: OwnershipStamp, now: MonoTime) -> Self {
        let (recency, presence) = (Recency::new(connected), Presence::new(now));
        Self { connected, recency, presence, ..Self::default() }
    }

    /// Whether the client has closed its side.
    #[inline]
    pub fn has_hung_up(&self) -> bool {
        self.hung_up_at.is_some()
    }

    /// Whether no guard could have anything to say about a read.
    #[inline]
    pub fn is_ordinary(&self) -> bool {
        !self.has_hung_up() && self.recency.is_plain() && self.redirects.is_empty()
    }

    /// Input has arrived. `has_answered_all` says whether all earlier input has been answered.
    #[inline]
    pub fn handle_input(
        &mut self,
        bytes: usize,
        has_answered_all: impl FnOnce() -> bool,
        now: MonoTime,
    ) {
        if self.applied.is_kept() {
            self.applied.handle_input(bytes, has_answered_all(), now);
        }
        self.presence.handle_input(bytes, now);
    }

    /// Every request that has arrived has run.
    #[inline]
    pub fn handle_input_drained(&mut self) {
        self.presence.handle_input_drained();
        self.redirects.handle_input_drained();
    }

    /// The running request has said what it is.
    pub fn handle_note(&mut self, request: &mut GuardedRequest<'_>, note: RequestNote) {
        match note {
            RequestNote::Asking => self.recency.handle_asking(),
            RequestNote::Multi => self.recency.handle_multi(request.position),
            RequestNote::Unwatch => self.recency.handle_unwatch(),
            RequestNote::ResendingClient { client, library } => {
                self.applied.handle_resending_client(client, library)
            }
            RequestNote::Watch | RequestNote::Exec(_) | RequestNote::Import => {
                request.note = Some(note)
            }
        }
    }

    /// The error for a request in `slot` that may repeat an applied write, or that builds on such a repeat.
    #[inline]
    pub fn refuse_repeat(
        &mut self,
        request: &mut GuardedRequest<'_>,
        slot: HashSlot,
        node: &mut NodeGuard,
    ) -> Option<&'static str> {
        if !node.abandoned.is_empty() && self.check_is_resend(request, node) {
            self.applied.handle_refused_repeat(slot);
            return Some(RESENT_ERROR);
        }
        // The refused write may have been a new one, and half of its pipeline must not run without it.
        (request.depends_on_earlier_writes && self.applied.has_refused_repeat_in(slot))
            .then_some(BEHIND_RESENT_ERROR)
    }

    #[cold]
    fn check_is_resend(&self, request: &mut GuardedRequest<'_>, node: &mut NodeGuard) -> bool {
        request.is_resend = !request.has_ticket
            && self.applied.is_kept()
            && node.abandoned.take_resend(&self.applied, request.fingerprint());
        request.is_resend
    }

    /// Where an earlier request of the pipeline was sent for `lane`. This request must then go there too.
    #[cold]
    pub fn follow_redirect(
        &mut self,
        request: &mut GuardedRequest<'_>,
        (slot, lane): (HashSlot, LaneId),
        node: &mut NodeGuard,
        now: MonoTime,
    ) -> Option<String> {
        let address = self.redirects.get(lane, now)?.to_owned();
        self.recency.handle_redirect(request.keyed(slot), &mut node.challenges);
        request.is_turned_away = true;
        Some(address)
    }

    /// Remembers a request that may write and has been answered, in case its client sends it again. It `has_counted` if
    /// a second run would not leave what the first has.
    pub fn record_write(&mut self, request: &GuardedRequest<'_>, has_counted: bool) {
        let Some(slot) = request.slot else { return };
        // A refused repeat stands for the first try, and may time out too.
        self.applied.record(request.fingerprint(), slot, request.is_resend || has_counted);
    }

    /// The errors after which the client would send its whole pipeline again, if one came first.
    #[inline]
    pub fn errors_that_repeat_pipeline(&self) -> Option<&'static [&'static [u8]]> {
        let is_go_redis = self.applied.library() == Some(ResendingLibrary::GoRedis);
        is_go_redis.then_some(&ResendingLibrary::GO_REDIS_ERRORS)
    }

    /// The errors after which the client would send `request` again behind the rest of its pipeline, which may run first
    /// (journal/1374). `is_followed` says whether some of that has arrived.
    pub fn errors_that_reorder(
        &self,
        request: &GuardedRequest<'_>,
        is_followed: bool,
    ) -> &'static [&'static [u8]] {
        let is_redis_py = self.applied.library() == Some(ResendingLibrary::RedisPy);
        let may_be_followed = is_followed || self.applied.may_continue();
        if is_redis_py && may_be_followed && !request.is_exec() { &[b"-TRYAGAIN "] } else { &[] }
    }

    /// Whether the client refreshes its map only when it is used, so that its silence shows nothing. go-redis meanwhile
    /// sends by the old map, and its transactions and pipelines fail if that names a closed port.
    pub fn may_keep_old_map(&self) -> bool {
        self.applied.library() == Some(ResendingLibrary::GoRedis)
    }

    /// Some request may never be answered. The client will send its writes again, unless it has left of its own accord.
    pub fn abandon_writes(&mut self, node: &mut NodeGuard) {
        if !self.has_hung_up() || self.presence.has_seen_fault() {
            node.abandoned.take_over(&mut self.applied);
        }
    }

    /// The memory that the guards hold for the connection.
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.recency.held_bytes() + self.applied.held_bytes()
    }
}
