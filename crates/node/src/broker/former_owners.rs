//! Notices that events of keys may have ended with their node (journal/1340).
//!
//! A write's answer does not wait for its events, and an expiry has no answer. So any owner of a lane may owe this node
//! events at any moment, and its end is a gap for their subscribers. A member that owns no lane is asked to say when
//! it has sent its last events. After that it may end, as in a planned stop, and cost nobody anything.

use std::collections::BTreeMap;

use cluster::{KeyEventScope, MapVersion, NodeId};
use rustc_hash::FxHashSet;

use super::peers::Peers;
use super::questions::Questioner;
use super::silence::SilenceWatch;
use crate::transport::PubSubMessage;

/// Whether a member may have events that this node has yet to get.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Debt {
    /// It owns a lane.
    Growing,
    /// It owns none, but may have.
    #[default]
    Unknown,
    /// The same, and it has been put this question.
    Asked(u64),
    Paid,
}

#[derive(Default)]
struct Debtor {
    debt: Debt,
    silence: SilenceWatch,
}

#[derive(Default)]
pub struct FormerOwners {
    /// The other members that have not ended. It is empty while the nodes share no events.
    members: BTreeMap<NodeId, Debtor>,
    version: Option<MapVersion>,
    latest_serial: u64,
}

impl FormerOwners {
    pub fn handle_map(&mut self, peers: &Peers<'_>) {
        let (map, events) = (peers.map, &peers.map.settings.key_events);
        let is_next =
            self.version.replace(map.version()).is_some_and(|last| last.0 + 1 >= map.version().0);
        if events.scope != KeyEventScope::Cluster || !events.flags.announce_any() {
            self.members.clear();
            return;
        }
        let owners = FxHashSet::from_iter(map.slots.iter().map(|range| map.owner(range.lane).node));
        for node in peers.others().into_iter().filter(|&node| !peers.has_ended(node)) {
            self.members.entry(node).or_default();
        }
        for (node, Debtor { debt, .. }) in &mut self.members {
            if owners.contains(node) {
                *debt = Debt::Growing;
            } else if *debt == Debt::Growing || !is_next {
                // Any member may have owned a lane in a version that this node has skipped.
                *debt = Debt::Unknown;
            }
        }
    }

    /// Returns whether the subscribers to events may have missed one.
    pub fn review(&mut self, has_subscribers: bool, peers: &mut Peers<'_>) -> bool {
        let ended = self.members.extract_if(.., |&node, _| peers.has_ended(node));
        let mut has_gap = ended.filter(|(_, it)| it.debt != Debt::Paid).count() > 0;
        for (&node, Debtor { debt, silence }) in &mut self.members {
            if *debt == Debt::Unknown && has_subscribers && peers.is_responsive(node) {
                self.latest_serial += 1;
                let question = Questioner::FormerOwners.number(self.latest_serial);
                let (version, prefixes) = (peers.map.version(), Vec::new());
                peers.send(
                    node,
                    PubSubMessage::Barrier { question, version, awaits_events: true, prefixes },
                );
                *debt = Debt::Asked(question);
            }
            if *debt == Debt::Paid {
                *silence = SilenceWatch::default();
                continue;
            }
            if has_subscribers && !peers.has_controller {
                silence.probe(node, peers);
            }
            has_gap |= silence.check_is_gap(node, peers);
        }
        has_gap
    }

    pub fn handle_answer(&mut self, node: NodeId, question: u64) {
        if let Some(debtor) =
            self.members.get_mut(&node).filter(|it| it.debt == Debt::Asked(question))
        {
            debtor.debt = Debt::Paid;
        }
    }
}
