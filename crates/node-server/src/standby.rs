//! Connections that are opened ahead of need, so that a failover waits for no handshake (journal/871).
//!
//! Any node of a pod may inherit a dead node's lanes, and then needs links to dozens of strangers at once. So
//! a node keeps an authenticated connection to each of them, on which nothing has been said. When the node
//! next dials that address, it gets that connection. The other end gives it to its node at the first byte.
//! To both nodes, that is an ordinary dial that happens to be quick.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::MonoTime;
use mio::Token;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Nothing waits for these dials, so they are spread out. A pod of a hundred nodes takes a few seconds.
const DIALS_PER_REVIEW: usize = 3;
const REVIEW_INTERVAL_WHILE_DIALLING: Duration = Duration::from_millis(100);
/// A connection that has ended may be the first sign of a death, which is no time to dial.
const REDIAL_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
enum StandbyState {
    /// A dial is due at this time.
    Wanted(MonoTime),
    /// The name is being looked up, or the connection is opening.
    Dialling,
    Ready(Token),
}

/// The standby connections that this node dials, by address.
pub struct StandbyConns {
    capacity: usize,
    by_address: BTreeMap<String, StandbyState>,
    review_at: MonoTime,
}

/// What a review asks for.
#[derive(Default)]
pub struct StandbyChanges {
    pub dials: Vec<String>,
    pub closes: Vec<Token>,
}

impl StandbyConns {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, by_address: BTreeMap::new(), review_at: MonoTime::default() }
    }

    /// When [`Self::review`] is due. The node's ticks wake the loop often enough for that.
    pub fn review_at(&self) -> MonoTime {
        self.review_at
    }

    /// Takes the addresses that should have a connection.
    pub fn review(
        &mut self,
        wanted: impl Iterator<Item = String>,
        now: MonoTime,
    ) -> StandbyChanges {
        let mut earlier = std::mem::take(&mut self.by_address);
        let mut changes = StandbyChanges::default();
        for address in wanted.take(self.capacity) {
            // Two members have one address while the map has yet to drop a process that has been restarted.
            if self.by_address.contains_key(&address) {
                continue;
            }
            let mut state = earlier.remove(&address).unwrap_or(StandbyState::Wanted(now));
            let is_due = matches!(state, StandbyState::Wanted(at) if at <= now);
            if is_due && changes.dials.len() < DIALS_PER_REVIEW {
                changes.dials.push(address.clone());
                state = StandbyState::Dialling;
            }
            self.by_address.insert(address, state);
        }
        for state in earlier.into_values() {
            if let StandbyState::Ready(token) = state {
                changes.closes.push(token);
            }
        }
        let is_dialling = changes.dials.len() == DIALS_PER_REVIEW;
        self.review_at =
            now + if is_dialling { REVIEW_INTERVAL_WHILE_DIALLING } else { REVIEW_INTERVAL };
        changes
    }

    /// A dial has got through its handshakes. Returns whether the connection is still wanted.
    pub fn handle_ready(&mut self, address: &str, token: Token) -> bool {
        let state = self.by_address.get_mut(address).filter(|it| **it == StandbyState::Dialling);
        state.map(|state| *state = StandbyState::Ready(token)).is_some()
    }

    /// A dial has failed, or the connection `token` has ended.
    pub fn handle_loss(&mut self, address: &str, token: Option<Token>, now: MonoTime) {
        let is_lost = |state: &StandbyState| match *state {
            StandbyState::Ready(ready) => Some(ready) == token,
            StandbyState::Dialling => true,
            StandbyState::Wanted(_) => false,
        };
        if let Some(state) = self.by_address.get_mut(address).filter(|state| is_lost(state)) {
            *state = StandbyState::Wanted(now + REDIAL_DELAY);
        }
    }

    /// Takes the connection to `address`, if one is ready.
    pub fn take(&mut self, address: &str) -> Option<Token> {
        let StandbyState::Ready(token) = *self.by_address.get(address)? else { return None };
        self.by_address.remove(address);
        Some(token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dials_are_spread_out_and_a_lost_connection_is_not_dialled_at_once() {
        let (mut standby, now) = (StandbyConns::new(100), MonoTime(0));
        let wanted = |count| (0..count).map(|port| format!("host:{port}"));
        let dials = [(); 3].map(|()| standby.review(wanted(5), now).dials.len());
        assert_eq!(dials, [DIALS_PER_REVIEW, 5 - DIALS_PER_REVIEW, 0]);
        assert_eq!(standby.take("host:0"), None);

        assert!((0..3).all(|port| standby.handle_ready(&format!("host:{port}"), Token(port))));
        standby.handle_loss("host:0", Some(Token(0)), now);
        let changes = standby.review(wanted(2), now + REDIAL_DELAY / 2);
        assert_eq!((changes.dials.len(), changes.closes), (0, vec![Token(2)]));
        assert!(!standby.handle_ready("host:3", Token(3)));
        assert_eq!(standby.review(wanted(2), now + REDIAL_DELAY).dials, ["host:0"]);
        assert_eq!([(); 2].map(|()| standby.take("host:1")), [Some(Token(1)), None]);
    }
}
