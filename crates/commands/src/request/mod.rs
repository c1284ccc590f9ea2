//! What a command is, and what it is given to work on.
//!
//! These types are one module because they are mutually recursive: a command's handler takes a
//! context, the context holds sessions, and a session queues commands after `MULTI`. None of them
//! names a particular command. `COMMAND` and `redis.call` find others through the table that their
//! context carries.

mod context;
mod fork_commit;
mod key_events;
mod once;
mod receipt_channels;
mod rights;
mod session;
mod spec;
mod table;

pub use context::{ClientPause, CommandTxn, RequestContext, SharedState};
pub use once::RequestTicket;
pub use rights::{authorize, missing_right};
pub use session::{ClientSession, MultiQueue, QueueSummary, ReplyMode};
pub use spec::{
    CommandFlag, CommandHandler, CommandSpec, DataFn, KeySpec, container, data, node, same_slot,
};
pub use table::{CommandGroup, CommandTable};

pub use crate::client_id::ClientId;
