//! What a server does about stock clients that time out, send requests again, or lose their watches.
//!
//! A request with a ticket needs none of this. For the others there is one rule: **in calm, no guard drops, delays or
//! refuses a request** (journal/2150). A guard acts only where the server has seen a fault, or has moved a lane.
//!
//! Each connection has a [`ConnGuard`], and each node a [`NodeGuard`]. They are asked before a [`GuardedRequest`] runs,
//! and told of its answer.
//!
//! |hazard|module|
//! |---|---|
//! |A write runs after its client has given up.|`presence`|
//! |A write is older than its lane's return.|`recency`, `challenges`|
//! |A library sends an applied write again.|`resends`, `hold_budget`|
//! |A request overtakes one that was redirected.|`redirects`|
//! |A lane leaves under an open watch.|`leaving_lanes`|
//! |A client keeps asking a silent node.|`prompts`|
//!
//! Whatever depends on a client's library is a [`Habit`].

mod challenges;
mod conn;
mod habits;
mod hold_budget;
mod leaving_lanes;
mod presence;
mod prompts;
mod recency;
mod redirects;
mod request;
mod resends;

pub use conn::{ConnGuard, NodeGuard};
pub use habits::{Habit, ResendingLibrary};
pub use hold_budget::HoldBudget;
pub use leaving_lanes::{LeavingLanes, WatchKind};
pub use presence::{Hangup, Presence, Probe, ProbeOutcome};
pub use prompts::PROMPTING_TIME;
pub use recency::{InputPosition, KeyedRequest, OwnershipStamp, Verdict};
pub use request::{Fingerprint, GuardedRequest, RequestNote};
pub use resends::{AbandonedWrites, AppliedWrites, MIN_PATIENCE};
