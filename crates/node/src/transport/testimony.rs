//! A node's answer to a controller's [`Canvass`].

use std::time::Duration;

use cluster::timeouts::{REPLACEMENT_TIMEOUT, TOTAL_SILENCE};
use cluster::{Canvass, ClusterMap, MemberState, NodeId, PeerSilence, Testimony};

use super::{Outbox, Transport};

impl Transport {
    /// Says what the links know of the quiet peers, and pings those that this node works with, for the next answer.
    pub fn testify(
        &mut self,
        Canvass { asked_at, quiet }: Canvass,
        longest_pause: Duration,
        map: &ClusterMap,
        outbox: &mut Outbox,
    ) -> Testimony {
        let host_of = |node: NodeId| map.members.get(&node).map(|it| &it.profile.host);
        for &peer in &quiet {
            let is_stripe_peer = self.links.get(&peer).is_some_and(|it| it.is_stripe_peer);
            if is_stripe_peer || host_of(peer) == host_of(self.local) {
                self.probe(peer, map, outbox);
            }
        }
        let mut testimony = Testimony { asked_at, longest_pause, ..Testimony::default() };
        let is_up = |peer| map.members.get(peer).is_some_and(|it| it.state == MemberState::Up);
        let others = self.pod.iter().filter(|&it| !quiet.contains(it) && is_up(it));
        for &peer in others.filter(|&&it| host_of(it) != host_of(self.local)) {
            let PeerSilence { unheard_for, owed_for, .. } = self.silence_of(peer, outbox);
            if unheard_for < TOTAL_SILENCE {
                testimony.working_links += 1;
            } else if owed_for >= REPLACEMENT_TIMEOUT {
                testimony.stalled_links += 1;
            }
        }
        testimony.quiet = quiet.into_iter().map(|peer| self.silence_of(peer, outbox)).collect();
        testimony
    }

    fn silence_of(&self, peer: NodeId, outbox: &Outbox) -> PeerSilence {
        let link = self.links.get(&peer);
        let heard_at = link.and_then(|it| it.heard_at);
        let waiting_since = link.and_then(|_| outbox.queue(peer).stream.waiting_since());
        PeerSilence {
            peer,
            unheard_for: heard_at.map_or(Duration::MAX, |at| self.now - at),
            owed_for: waiting_since.map_or(Duration::ZERO, |since| self.now - since),
        }
    }
}
