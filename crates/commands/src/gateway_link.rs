//! What a node and a gateway agree on, so that the gateway never has to guess what has run (journal/1300).
//!
//! A gateway declares each of its links with `STRIPEWELL GATEWAY`. The reply names the node's process. On such a link:
//!
//! - An error that comes from a script begins with [`SCRIPT_ERROR_PREFIX`](crate::SCRIPT_ERROR_PREFIX). So every other code is the node's own.
//! - A `MULTI` that is refused still queues what follows, and its `EXEC` runs nothing.
//! - A *batch* is some requests of one client. Once one of them gets a [`Refusal`], the later ones for its slot are
//!   skipped, so that all can be sent again in their order. No request of a batch waits for an element.
//! - If the link is shared, a request that would hold it up for long is refused, and comes again on another link.
//!   So is a command whose costly runs have had their share of the node's time.
//! - `MARK` says that the next `WATCH` or `EXEC` is of a client that [can lose its watch](crate::lost_watches). That
//!   `EXEC` is then the first of the client's connection, whose age `MARK` gives in milliseconds.
//! - `HEARD` says that the client of the link's watch has shown a sign of life since the reply to the last `HEARD`.
//! - `RECEIPT` says that a client has the reply to the link's oldest `EXEC` with a mark. The mark stays until then.
//! - `FOLLOW` names another link, whose unsent messages go before the later ones of this link. `SUCCEED` also closes
//!   that link, so that nothing more of it runs (journal/1342).
//! - A request with a ticket has the later ones skipped after any error that leaves no receipt. Its first try could
//!   otherwise run in a second, behind them (journal/2253).
//! - A read with a ticket gets a receipt too. If its reply is long, that receipt is the refusal [`UNKEPT`].
//! - `TICKETS` asks for the node's time in microseconds.
//! - `BUSY` asks whether the node's requests wait for nothing but their turn.
//! - `VERSION` asks for the version of the node's map. The reply is null if the routes could change without it.
//! - `SETTLE` gives a ticket's receipt in a slot. If there is none it saves [`UNRUN`], so that no try can run later.
//! - `SHARE` says that the next request with some ticket is one slot's share of a divided request. It gets a receipt of
//!   its own, and yet obeys and raises its client's `oldest` and `fence`.
//! - `OPTIONAL` says that the next request with a ticket needs no receipt if it changes nothing. A stripe that takes no
//!   writes can then answer it.
//! - `CLAIM` makes the link the [agent](crate::key_locks) of a client that has hung up, and claims some keys until
//!   `RELEASE`, or the link's end. It gives the client's rank, and the reply is the agent's ticket. `FOR` says that a link's next requests
//!   are that client's.
//! - `UNHEARD` says that an agent's client reads no reply.
//! - `OWED` asks which nodes have yet to get a message that this one has answered. `GAP` has such nodes close their
//!   subscribers to the user's channels, before they get any later message of this one (journal/2250).
//! - `STAMP` gives the [`PublisherStamp`] of the messages that the next request publishes. After the word `QUIET`, that
//!   request is rolled back and refused if it would publish any.
//! - Every user may read the map, and send the gateway's own pings.
//!
//! Any user can declare a link. So each verb acts only within that user's rights, and takes no longer than a `GET`.

use std::collections::BTreeSet;

use cluster::{HashSlot, MonoTime};
use serde::{Deserialize, Serialize};

/// The receipt that `SETTLE` saves.
pub const UNRUN: &str = "UNRUN this request has not run, and never will";

/// The receipt of a read whose reply takes over [`MAX_KEPT_READ_BYTES`].
pub const UNKEPT: &str = "UNKEPT this reply is too long for a receipt";
/// To save a longer reply would cost more than the round trip that it spares.
pub const MAX_KEPT_READ_BYTES: usize = 1 << 10;

pub(crate) const SKIPPED: &str = "SKIPPED an earlier request for this slot was refused";
pub(crate) const LONG_REQUEST: &str = "LONGREQUEST send this request on a link of its own";
pub(crate) const WATCH_IN_DOUBT: &str =
    "WATCHDOUBT a watch on another link may be this transaction's";
pub(crate) const UNDECLARED: &str =
    "UNDECLARED this request publishes, and was sent as one that does not";
pub(crate) const LEAVING: &str = "LEAVING this node is stopping, and has sent its last message";

/// The random number by which a gateway has declared a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GatewayLinkId(pub i64);

impl GatewayLinkId {
    /// What the argument of the gateway's own `PING` begins with on this link. Its clients cannot know that.
    pub fn own_ping_prefix(self) -> String {
        format!("gateway:{}:", self.0)
    }
}

/// Where a message stands among those of a gateway's client, which may publish at several nodes (journal/1344).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PublisherStamp {
    /// A random number of the gateway's process.
    pub gateway: i64,
    /// The number of the client's connection there.
    pub connection: i64,
    /// It rises with each request of the whole gateway that can publish.
    pub serial: i64,
}

/// What a node remembers of a connection that is a gateway's link.
#[derive(Default)]
pub struct GatewayLink {
    pub id: GatewayLinkId,
    pub stamp: Option<PublisherStamp>,
    /// Whether that stamp came with `QUIET`.
    pub is_quiet: bool,
    /// The client and the number of the last `SHARE`.
    pub share: Option<(u64, u64)>,
    /// Whether `OPTIONAL` has been sent since the last request with a ticket.
    pub is_receipt_optional: bool,
    /// Whether it carries the requests of several clients.
    pub is_shared: bool,
    /// If `MARK` has been sent since the last `WATCH` or `EXEC`, a time by which its client had connected.
    pub marked_client_since: Option<MonoTime>,
    /// How many requests of the batch have yet to be answered.
    pub batch_left: u32,
    /// The slots in which a request of the batch has been refused. `None` stands for the requests with no keys.
    pub refused_slots: BTreeSet<Option<HashSlot>>,
}
