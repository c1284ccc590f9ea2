//! Which of the requests that wait at a node or a gateway are an overload, and so are refused.
//!
//! `backlog` dates one connection's requests, and `habit` says whether it is a loader's. `backlogs` tells an overload from
//! a burst, and sets each connection's share.

mod backlog;
mod backlogs;
mod habit;

pub use backlog::{Backlog, BacklogCause, BacklogSample, FULL_BYTES, Surplus};
pub use backlogs::{Backlogs, Sharing};
pub use habit::SendingHabit;

/// The reply to a request that is refused.
pub const OVERLOADED_ERROR: &str = "OVERLOADED nothing was changed";
