//! The Redis wire format, RESP2 and RESP3. Knows nothing of commands.
//!
//! A server reads with [`RequestParser`] and answers with [`ReplyWriter`]. A client asks with
//! [`encode_request`] and reads with [`RespReply::parse`].

mod args;
mod framer;
mod inline;
mod integer;
mod reply;
mod request;
mod skipper;
mod writer;

pub use args::{ArgPositions, OwnedArgs, RequestArgs};
pub use framer::ReplyFramer;
pub use integer::parse_integer;
pub use reply::{BadReply, RespReply};
pub use request::{BadRequest, ParseLimits, ParseProgress, ParsedRequest, RequestParser};
pub use skipper::RequestSkipper;
pub use writer::{ReplyWriter, RespVersion, encode_request};
