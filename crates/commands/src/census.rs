//! Brings the traffic of connections to `CLIENT LIST`.
//!
//! Only the node knows a connection's buffers, and it cannot look at one connection while it runs another's request.
//! So the request yields, and the node takes a *census* before it is offered again. No other request pays for that
//! (journal/3301).

use rustc_hash::FxHashMap;

use crate::client_id::ClientId;
use crate::client_report::ConnTraffic;

/// The connections whose traffic a request wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CensusScope {
    /// The request's own.
    Caller,
    /// Every one.
    All,
}

/// A client's request, by its number on that connection, and what it wants.
type Question = (u64, CensusScope);

#[derive(Default)]
pub struct Census {
    /// Whether the host takes a census when it is asked to. If not, all traffic reads as 0.
    pub is_served: bool,
    open: FxHashMap<ClientId, Question>,
    answered: FxHashMap<ClientId, Question>,
    traffic: FxHashMap<ClientId, ConnTraffic>,
}

impl Census {
    /// Whether a census has been taken since this request first asked. If not, the request must yield.
    pub fn ask(&mut self, client: ClientId, request: u64, scope: CensusScope) -> bool {
        let covers = |&(answered, widest): &Question| (answered == request) && (widest >= scope);
        let is_ready = !self.is_served || self.answered.get(&client).is_some_and(covers);
        if !is_ready {
            self.open.insert(client, (request, scope));
        }
        is_ready
    }

    #[inline]
    pub fn is_wanted(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn take(
        &mut self,
        everyone: impl Iterator<Item = ClientId>,
        measure: impl Fn(ClientId) -> ConnTraffic,
    ) {
        let measured = |client| (client, measure(client));
        if self.open.values().any(|&(_, scope)| scope == CensusScope::All) {
            self.traffic.extend(everyone.map(measured));
        } else {
            self.traffic.extend(self.open.keys().copied().map(measured));
        }
        self.answered.extend(self.open.drain());
    }

    pub fn traffic_of(&self, client: ClientId) -> ConnTraffic {
        self.traffic.get(&client).copied().unwrap_or_default()
    }

    pub fn forget(&mut self, client: ClientId) {
        self.open.remove(&client);
        self.answered.remove(&client);
        self.traffic.remove(&client);
    }
}
