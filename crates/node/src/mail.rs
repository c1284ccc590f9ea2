//! What a node does with its peers' letters.
//!
//! A letter may speak of a map that has not reached us. It is set aside, with all that follows it
//! from that peer, and the peer is asked for the map. So a change that reached any one holder of a
//! stripe reaches them all, even if every controller dies while announcing it.
//!
//! When too much has been set aside, that peer's frames are skipped until the map comes. They are
//! still searched for it, since the answer to our question is behind them in the same stream.

use cluster::NodeId;
use cluster::wire::Malformed;
use probes::{Rule, keeps};

use crate::peers::{Arrival, Letter};
use crate::{ConnId, Ending, Node};

impl Node {
    pub(crate) fn handle_peer_bytes(&mut self, conn: ConnId, bytes: &[u8]) {
        let Some(mut input) = self.peers.input(conn).map(std::mem::take) else { return };
        let mut outcome = Ok(());
        input.feed(bytes, |input| {
            let mut rest = input;
            outcome = self.read_frames(conn, &mut rest);
            input.len() - rest.len()
        });
        // Now, while what the deltas prefetched is still at hand.
        self.flush_lanes();
        match (outcome, self.peers.input(conn)) {
            (Ok(()), Some(place)) => *place = input,
            _ => self.peers.handle_close(conn, Ending::Broken, &mut self.actions),
        }
    }

    pub(crate) fn read_own_letters(&mut self) {
        let letters = self.peers.take_own_letters();
        self.read_letters(self.id(), &letters).expect("a node can read its own letters");
    }

    /// Acts on the letters that the map has now caught up with.
    pub(crate) fn read_early_letters(&mut self) {
        for peer in self.peers.ahead_of_us() {
            while let Some(map) = self.membership.map()
                && let Some(bytes) = self.peers.take_early(peer, map)
            {
                let (letter, _) = Letter::take(&mut &*bytes).expect("it was read once before");
                self.handle_letter(peer, letter);
            }
            self.peers.handle_caught_up(peer, &mut self.actions);
        }
    }

    fn read_frames(&mut self, conn: ConnId, input: &mut &[u8]) -> Result<(), Malformed> {
        loop {
            let map = self.membership.map();
            match self.peers.receive(conn, input, map, &mut self.actions)? {
                Arrival::Nothing => return Ok(()),
                Arrival::Handled(length) => *input = &input[length..],
                Arrival::Letters(length, peer, letters) => {
                    *input = &input[length..];
                    self.read_letters(peer, letters)?;
                }
                Arrival::Skipped(length, peer, letters) => {
                    *input = &input[length..];
                    self.read_map_letters(peer, letters)?;
                }
            }
        }
    }

    /// Acts on just the letters that ask for a map or bring one. Those do no harm a second time.
    fn read_map_letters(&mut self, peer: NodeId, mut letters: &[u8]) -> Result<(), Malformed> {
        while !letters.is_empty() {
            if let (letter @ (Letter::WantMap(_) | Letter::Map(_)), _) = Letter::take(&mut letters)?
            {
                self.handle_letter(peer, letter);
            }
        }
        Ok(())
    }

    fn read_letters(&mut self, peer: NodeId, mut letters: &[u8]) -> Result<(), Malformed> {
        while !letters.is_empty() {
            let (letter, bytes) = Letter::take(&mut letters)?;
            if !self.sets_aside(peer, &letter, bytes) {
                self.handle_letter(peer, letter);
            }
        }
        Ok(())
    }

    fn sets_aside(&mut self, peer: NodeId, letter: &Letter<'_>, bytes: &[u8]) -> bool {
        let (Some(version), Some(map)) = (letter.presumes(), self.membership.map()) else {
            return false;
        };
        // Waiting for the answer's map is the second guard of [answer-in-stream]: an evicted
        // parity learns of its eviction first. So that bug is planted here too.
        if !keeps(Rule::AnswerInStream) && matches!(letter, Letter::Lane(_, it) if it.is_answer()) {
            return false;
        }
        self.peers.sets_aside(peer, version, bytes, map)
    }

    fn handle_letter(&mut self, peer: NodeId, letter: Letter<'_>) {
        match letter {
            Letter::Lane(envelope, message) => {
                self.lanes.handle_message(peer, envelope, message, &mut self.peers);
            }
            Letter::Lease(message) => {
                if let Some(map) = self.membership.map() {
                    self.lanes.leases.handle_message(peer, message, map, self.now.instant);
                }
            }
            Letter::Notice(_) => {}
            Letter::WantMap(version) => {
                if let Some(update) = self.membership.update_from(version) {
                    self.peers.send(peer, &Letter::Map(update));
                }
            }
            Letter::Map(update) => self.handle_update(update),
            Letter::Arriving => self.peers.handle_arriving(peer),
            Letter::Ping => self.peers.acknowledge(peer),
        }
    }
}
