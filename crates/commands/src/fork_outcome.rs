//! What a long script has come to on its fork, until one transaction on the lane makes that real.

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

use cluster::HashSlot;
use keyspace::{DraftKey, JournalBatch, Snapshot};
use resp::OwnedArgs;

use crate::acl::DenialLog;
use crate::pubsub::ForkMessages;
use crate::script_cache::ScriptCache;
use crate::statistics::RequestStats;
use crate::tracking::InvalidationTracker;

/// What the coroutine returns from a script that has run to its end.
pub struct ForkRun {
    pub reply: RefCell<Vec<u8>>,
    /// Where in the reply to an `EXEC` those of its node commands go.
    pub node_reply_offsets: Vec<usize>,
    /// The error with which the script has ended, in place of a reply. As in Redis, its writes still count.
    pub error: Option<Cow<'static, str>>,
    /// All the changes, if they are so few that they need no journal.
    pub only_batch: Option<JournalBatch>,
    /// Whether the changes take more memory than they free.
    pub has_grown: bool,
    /// The latest expiry that has kept a write from storing anything, as it had passed already.
    pub passed_deadline_ms: Option<u64>,
    pub messages: ForkMessages,
    /// The coroutine's own observers, whose notes the node's take over.
    pub tracker: InvalidationTracker,
    pub stats: RequestStats,
    pub calls: crate::monitor::NestedCalls,
    pub denials: DenialLog,
    pub scripts: ScriptCache,
}

/// What the request has prepared on the lane meanwhile.
pub struct ForkBase {
    /// The locked slot and the snapshot of its lane, unless the script has used no key.
    pub slot: Option<(HashSlot, Rc<Snapshot>)>,
    pub draft: DraftKey,
    pub has_staged: bool,
    /// The changed keys that some client watches, or is blocked on. Only the commit may tell of those.
    pub watched_keys: OwnedArgs,
    /// Whether a transaction has found the snapshot or the draft gone, so that the request must start again.
    pub is_stale: Cell<bool>,
}

pub struct ForkOutcome {
    pub run: ForkRun,
    pub base: ForkBase,
    /// Whether the latest transaction has come to commit this. One whose watch has broken does not.
    pub is_wanted: Cell<bool>,
    /// Whether the latest transaction has left the reply out, for its length.
    pub is_reply_withheld: Cell<bool>,
}
