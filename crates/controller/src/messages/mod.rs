//! What a controller exchanges with operators and with the map's store. Its messages to and from
//! nodes are in `cluster`, since nodes must know them too.

mod admin;
mod store;

pub use admin::{
    AdminReply, AdminRequest, AdminRequestId, LossList, RestoreFindings, RestoreScope, StripeCount,
    UnverifiedKeys,
};
pub use store::{StoreReply, StoreRequest};
