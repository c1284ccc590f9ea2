//! Notices that a node which may owe messages has fallen silent (journal/2052).
//!
//! A host that has lost its power is never called dead, and with no controller the map does not even call it silent. So
//! this node's own link to it counts too.

use cluster::{MonoTime, NodeId};

use super::peers::Peers;
use super::questions::PROBE;
use super::timers::{DOUBT_TIMEOUT, SENDER_PROBE_INTERVAL};

#[derive(Clone, Copy, Default)]
enum Silence {
    #[default]
    None,
    Since(MonoTime),
    /// It has been taken for a gap. A node that only the map calls silent may go on answering publishers, so it is
    /// another gap if its link fails later.
    Reported {
        was_reachable: bool,
    },
}

#[derive(Default)]
pub struct SilenceWatch {
    silence: Silence,
    probed_at: Option<MonoTime>,
}

impl SilenceWatch {
    /// Keeps the link to `node` from being idle.
    pub fn probe(&mut self, node: NodeId, peers: &mut Peers<'_>) {
        let probed_at = self.probed_at.get_or_insert(peers.now);
        if peers.now - *probed_at >= SENDER_PROBE_INTERVAL
            && peers.is_reachable(node)
            && !peers.has_ended(node)
        {
            *probed_at = peers.now;
            peers.send_barrier(node, PROBE);
        }
    }

    /// Returns true once for each long silence of `node`.
    pub fn check_is_gap(&mut self, node: NodeId, peers: &Peers<'_>) -> bool {
        let is_reachable = peers.is_reachable(node);
        match self.silence {
            _ if peers.is_responsive(node) => self.silence = Silence::None,
            Silence::None => self.silence = Silence::Since(peers.now),
            Silence::Since(since) if peers.now - since >= DOUBT_TIMEOUT => {
                self.silence = Silence::Reported { was_reachable: is_reachable };
                return true;
            }
            Silence::Since(_) => {}
            Silence::Reported { was_reachable: true } if !is_reachable => {
                self.silence = Silence::Since(peers.now)
            }
            Silence::Reported { .. } => {
                self.silence = Silence::Reported { was_reachable: is_reachable }
            }
        }
        false
    }
}
