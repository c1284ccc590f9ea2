//! Holds a subscription's reply until every publisher would find the subscription, or can be held to account for it.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cluster::{MonoTime, NodeId};
use commands::{TopicKind, TopicName};

use super::inquiries::Sharers;
use super::lookups::{Asker, Subject, Waiters};
use super::peers::{Peers, TopicHome};
use super::recent_channels::ChannelPrefixes;
use super::{BatchId, Broker, Publication};
use crate::ConnId;

/// The most subscriptions that share their questions.
const MAX_SHARERS: usize = 128;

/// What is left of a request's topics, until their homes are asked.
pub struct Unconfirmed {
    homes: BTreeSet<TopicHome>,
    prefixes: ChannelPrefixes,
    patterns: Vec<TopicName>,
}

impl Broker {
    /// Returns the ticket of a reply that waits until the publishers of these topics know of this node's interest.
    pub fn confirm(
        &mut self,
        conn: ConnId,
        topics: Vec<(TopicKind, TopicName)>,
        now: MonoTime,
    ) -> BatchId {
        let id = self.batches.add(Publication { conn: Some(conn), ..Publication::default() }, now);
        let homes = topics.iter().map(|(kind, name)| TopicHome::of(*kind, name)).collect();
        let prefixes = ChannelPrefixes::of(&topics);
        let patterns = topics.into_iter().filter(|(kind, _)| *kind == TopicKind::Pattern);
        let patterns = patterns.map(|(_, name)| name).collect();
        self.unconfirmed.insert(id, Unconfirmed { homes, prefixes, patterns });
        id
    }

    /// Puts a subscription's questions. The next ones with the same homes wait with it. Returns about how many questions
    /// that has been the work of.
    pub(super) fn ask_homes(&mut self, id: BatchId, peers: &mut Peers<'_>) -> usize {
        let Unconfirmed { homes, mut prefixes, mut patterns } =
            self.unconfirmed.remove(&id).expect("only subscriptions are confirmable");
        let mut ids = vec![id];
        while ids.len() < MAX_SHARERS
            && let Some(next) =
                self.confirmable.pop_front_if(|it| self.unconfirmed[it].homes == homes)
        {
            let sharer = self.unconfirmed.remove(&next).expect("it has just been compared");
            prefixes.extend(&sharer.prefixes);
            patterns.extend(sharer.patterns);
            ids.push(next);
        }
        let sharers = Sharers { ids: Rc::from(ids), prefixes: Rc::new(prefixes) };
        let mut lanes = BTreeSet::from_iter(homes.iter().map(|&it| peers.lane_of_home(it)));
        let mut questions = 0;
        if peers.do_publishers_match_patterns() && lanes.remove(&None) {
            let announced = &mut self.interests.patterns;
            let has_events = homes.iter().any(|&it| peers.is_event_of_cluster(it));
            let change = patterns.iter().map(|name| announced.change_of(name)).max();
            let change = change.filter(|_| !has_events).unwrap_or_else(|| announced.next_change());
            let members = self.interests.members_without(change, peers);
            questions += members.len() + peers.map.members.len() / 8;
            self.inquire(sharers.clone(), members, peers);
        }
        let mut subjects = Vec::from_iter(lanes.iter().flatten().map(|&it| Subject::Listed(it)));
        // A former owner may still be answering, by an older map. The present one may become that during the wait.
        let mut nodes = BTreeSet::new();
        for &lane in &lanes {
            nodes.extend(self.strangers.members().map(|node| (node, lane)));
            if let Some(lane) = lane {
                nodes.extend(self.interests.listers_of(lane).map(|node| (node, Some(lane))));
            } else {
                let owners = self.lookups.homes.owners(peers.map).iter().copied();
                nodes.extend(owners.chain(self.interests.callers()).map(|node| (node, None)));
            }
        }
        nodes.retain(|&(node, _)| node != peers.local);
        subjects.extend(nodes.into_iter().map(|(node, lane)| Subject::Reached(node, lane)));
        let Self { batches, directory, lookups, .. } = self;
        let asker = &mut Asker { batches, directory, peers };
        subjects.iter().for_each(|&it| lookups.ask(Waiters::Several(sharers.clone()), it, asker));
        sharers.ids.iter().for_each(|&id| batches.complete(id));
        let shared_work = (subjects.len() + homes.len()) * sharers.ids.len() + patterns.len();
        questions + subjects.len() + shared_work / 8
    }

    /// Has the subscriptions that a former home could not be told of wait until no other member asks that home.
    pub(super) fn bypass_former_homes(&mut self, peers: &mut Peers<'_>) {
        let (sharers, members) = self.lookups.take_bypassing(peers);
        self.inquire(sharers.clone(), members, peers);
        sharers.ids.iter().for_each(|&id| self.batches.complete(id));
    }

    pub(super) fn handle_inquiry_answer(
        &mut self,
        peer: NodeId,
        question: u64,
        quiet_time: Duration,
        peers: &mut Peers<'_>,
    ) {
        let Self { inquiries, batches, in_doubt, .. } = self;
        let proof = inquiries.handle_answer(peer, question, batches).or_else(|| {
            inquiries.latecomers.handle_answer((peer, question), quiet_time, in_doubt, peers.now)
        });
        let Some(proof) = proof else { return };
        self.interests.patterns.handle_proof(peer, proof.change);
        if proof.version == peers.map.version() {
            self.lookups.handle_caught_up(peer);
            self.interests.handle_caught_up(peer, peers);
        }
    }

    fn inquire(&mut self, sharers: Sharers, members: Vec<NodeId>, peers: &mut Peers<'_>) {
        let change = self.interests.patterns.latest_change();
        self.inquiries.begin(sharers, members, change, &mut self.batches, peers);
    }
}
