//! The Redis commands that Stripewell speaks.
//!
//! Each command is declared once, beside its code in `groups`. A *data command* sees only a
//! `CommandTxn` on one slot's keys, so it runs the same alone, in `EXEC` and in a script. A *node
//! command* sees the `RequestContext`: its client's session, the map and the host.
//!
//! The modules form layers. Each uses only those that come later in this list:
//!
//! 1. `screening`, `forwarding`, `route`, `unblocking`, `late_write`, `dry_run`, `lone_read`, `refusal`, `inspection`, `dispatch`,
//!    `dropped_request`, `pubsub_moves`, `engine`, `acl_file`, `lookahead` and `manual`: the entry
//!    points.
//! 2. `long_script` runs a script on a fork of its lane, and `groups` has the commands themselves, and the table of them all.
//! 3. `left_keys` says what a closed client's writes claim, `script_runner` compiles and runs a script within a transaction, and `long_request` runs a command in slices.
//! 4. `request`: what a command is, and what it is given to work on.
//! 5. `entry_reply`, `list_search`,
//!    `typed_keyspace`, `key_gate`, `observers`, `long_plan`, `fork_outcome`, `runaways`, `acl`, `key_locks`, `wide_claims`, `tracking`, `change_log`, `pubsub`, `statistics`,
//!    `latency`, `monitor`, `census`, `client_report`,
//!    `script_cache`, `script_source`,
//!    `sweep_guard`, `scan_progress`, `cluster_cursor`, `blocked`, `relayed_reads`, `watch`, `lost_watches`, `slowlog`, `cost`, `topology`, `glob`,
//!    `hot_keys`, `crowds`, `slot_traffic`, `score`, `scratch_bytes` and `long_double`: state and algorithms that know of no command.
//! 6. `meter`, `fork_link` and `coroutine`: the time and memory of the running request, and how it is suspended.
//! 7. `unsupported`, `arg`, `failure`, `host`, `settings`, `category`, `client_id`, `gateway_link`, `error_code`, `ticket`, `unusual`, `slot` and
//!    `random`: the basic types.

mod acl;
mod acl_file;
mod arg;
mod blocked;
mod category;
mod census;
mod change_log;
mod client_id;
mod client_report;
mod cluster_cursor;
mod coroutine;
mod cost;
mod crowds;
mod dispatch;
mod dropped_request;
mod dry_run;
mod engine;
mod entry_reply;
mod error_code;
mod failure;
mod fork_link;
mod fork_outcome;
mod forwarding;
mod gateway_link;
mod glob;
mod groups;
mod host;
mod hot_keys;
mod inspection;
mod key_gate;
mod key_locks;
mod late_write;
mod latency;
mod left_keys;
mod list_search;
mod lone_read;
mod long_double;
mod long_plan;
mod long_request;
mod long_script;
mod lookahead;
mod lost_watches;
mod manual;
mod meter;
mod monitor;
mod observers;
mod pubsub;
mod pubsub_moves;
mod random;
mod refusal;
mod relayed_reads;
mod request;
mod route;
mod runaways;
mod scan_progress;
mod score;
mod scratch_bytes;
mod screening;
mod script_cache;
mod script_runner;
mod script_source;
mod settings;
mod slot;
mod slot_traffic;
mod slowlog;
mod statistics;
mod sweep_guard;
mod ticket;
mod topology;
mod tracking;
mod typed_keyspace;
mod unblocking;
mod unsupported;
mod unusual;
mod watch;
mod wide_claims;

pub use acl::{IMPORT_USER, UserTable};
pub use acl_file::AclFileError;
pub use client_guard::{
    AbandonedWrites, AppliedWrites, Fingerprint, MIN_PATIENCE, ResendingLibrary,
};
pub use client_id::ClientId;
pub use client_report::{ClientFilter, ClientReport, ConnTraffic, SessionCounts};
pub use cluster_cursor::plain_cursor;
pub use crowds::{Crowd, KeyHash, MAX_FORWARDED_REPLY_BYTES, load_of};
pub use dispatch::StepResult;
pub use dropped_request::DroppedRequest;
pub use dry_run::{DryRunCursor, DryRunFn};
pub use engine::CommandEngine;
pub use error_code::{Fate, Refusal, SCRIPT_ERROR_PREFIX, ScriptErrorMarks};
pub use failure::{CROSS_SLOT, NOTHING_POPPED, TOO_MANY_CLIENTS_ERROR, refused_exec_error};
pub use forwarding::{Forwardable, ForwardedLogin};
pub use gateway_link::{GatewayLinkId, MAX_KEPT_READ_BYTES, PublisherStamp, UNKEPT, UNRUN};
pub use groups::{CLEARED_POSITION, PIECE_WORD, has_command, keys_of_write, slot_of_write};
pub use host::{
    CommandHost, GuardHost, Hold, HostCounters, HostError, LaneMoves, NodeView, Scheduler, TxnBody,
};
pub use hot_keys::HotKeys;
pub use key_locks::LOCK_TIMEOUT;
pub use late_write::ClaimedInput;
pub use late_write::SecondRun;
pub use lone_read::LoneReadHost;
pub use lookahead::PeekedKey;
pub use lost_watches::{LOST_WATCH_ERROR, LostWatches, MarkUpdate, can_lose_watch};
pub use manual::manual;
pub use monitor::MonitorOutput;
pub use pubsub::{
    InterestChange, KEYEVENT_PREFIX, ListedTopics, Message, MessageOrigin, PubSubAction,
    Subscriptions, TopicKind, TopicMatch, TopicName, TopicTable, write_change,
};
pub use refusal::{Refusable, RefusalTerms};
pub use relayed_reads::{ReaderPlace, RelayedRead};
pub use route::{Route, route, written_keys};
pub use screening::ScreeningResult;
pub use script_source::MAX_SCRIPT_BYTES;
pub use settings::{CommandSettings, MAX_REQUEST_BYTES, REDIS_VERSION, RequestLimits};
pub use slot::{slot_of, tag_of};
pub use ticket::{AHEAD_PREFIX, DONE, FORGOTTEN_PREFIX, INVALID_TICKET, SUPERSEDED, Ticket};
pub use tracking::{InvalidationTracker, NULL_INVALIDATION};
pub use unusual::Unusual;
pub use wide_claims::WriteReach;
