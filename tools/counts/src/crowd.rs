//! Kestrel's shape: thousands of connections that each send one request at a time, and are often silent.
//!
//! Work that grows with the number of connections, or that a pause sets off, shows in no other case.

use std::time::Duration;

use node::ConnId;

use crate::nodes::Nodes;

const CONNECTIONS: usize = 4_000;
/// After so many requests all connections are silent, for longer than any timer of theirs.
const REQUESTS_BETWEEN_PAUSES: usize = 2_000;
const PAUSE: Duration = Duration::from_millis(1_100);
pub const READ_PERCENT: u32 = 77;

pub struct Crowd {
    conns: Vec<ConnId>,
    sent_requests: usize,
}

impl Crowd {
    pub fn connect(nodes: &mut Nodes) -> Self {
        Self { conns: (0..CONNECTIONS).map(|_| nodes.connect()).collect(), sent_requests: 0 }
    }

    /// Sends each request on the next connection, all before the owner's next turn, and waits for their replies.
    pub fn exchange(&mut self, nodes: &mut Nodes, requests_and_replies: &[[Vec<u8>; 2]]) {
        let mut calls = Vec::new();
        for [request, reply] in requests_and_replies {
            calls.push((self.conns[self.sent_requests % CONNECTIONS], &request[..], &reply[..]));
            self.sent_requests += 1;
        }
        nodes.exchange_among(&calls);
        if self.sent_requests % REQUESTS_BETWEEN_PAUSES < calls.len() {
            nodes.idle(PAUSE);
        }
    }
}
