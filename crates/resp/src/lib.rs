//! The Redis wire format, RESP2 and RESP3. Knows nothing of commands.
//!
//! A server reads with [`Parser`] and answers with [`Writer`]. A client asks with
//! [`encode_request`] and reads with [`Reply::parse`].

mod args;
mod inline;
mod integer;
mod reply;
mod request;
mod writer;

pub use args::{Args, OwnedArgs};
pub use integer::parse_integer;
pub use reply::{BadReply, Reply};
pub use request::{BadRequest, Limits, Parser, Progress, Request};
pub use writer::{Protocol, Writer, encode_request};
