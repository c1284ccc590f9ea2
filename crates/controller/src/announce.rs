//! Sends nodes the map changes that they lack, and keepalives.
//!
//! The controller that has stored a change sends it at once. The others send it only to a node that stays behind,
//! since a copy from each would fill the links just when a failover needs them (`journal/971`).

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::timeouts::{
    CHANGE_DELIVERY_TIMEOUT, CONTROLLER_KEEPALIVE_INTERVAL, SNAPSHOT_DELIVERY_TIMEOUT,
};
use cluster::{MapUpdate, NodeId, Stripe, StripeId, ToNode};

use crate::sessions::MapRelation;
use crate::{Controller, ControllerOutput, SessionId};

/// A write takes about 10 µs, so these take a few milliseconds.
const ANNOUNCEMENTS_PER_TURN: usize = 256;

/// What a controller has yet to do about a new map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Announcement {
    /// Another controller has stored the map, and sends it.
    LeftToWriter,
    ToEveryNode,
}

impl Controller {
    /// Sends a new map to every node, unless the controller that has stored it does so.
    pub(crate) fn announce_map(&mut self) {
        let Some(announcement) = self.announcement.take() else { return };
        let Some(map) = self.map().cloned() else { return };
        for record in self.nodes.records.values_mut() {
            let is_behind = record.reported_map != Some((map.cluster, map.version()));
            record.session.iter_mut().for_each(|it| it.set_behind(is_behind, self.now));
        }
        if announcement == Announcement::LeftToWriter {
            return;
        }
        // Clients wait for the nodes whose stripes have changed. In a large cluster those are few.
        let changed = map.stripes.iter().filter(|stripe| stripe.epoch == map.version());
        let concerned = BTreeSet::from_iter(changed.flat_map(Stripe::nodes));
        concerned.into_iter().for_each(|node| self.bring_up_to_date(node));
        self.unannounced = self.nodes.records.keys().copied().collect();
        self.announce_to_more();
    }

    /// Whether it is time for [`Self::announce_to_more`]. A vote goes first, since clients may be waiting for it.
    /// Meanwhile each node's heartbeat brings it the map.
    pub(crate) fn may_announce(&self) -> bool {
        !self.unannounced.is_empty() && self.store.is_in_sync() && !self.proposer.is_busy()
    }

    /// Sends the latest map to some more of the nodes whose stripes it does not change. So the next step of a failover
    /// need not wait for thousands of writes, and a node that is late in the line gets several versions in one.
    pub(crate) fn announce_to_more(&mut self) {
        let count = self.unannounced.len().min(ANNOUNCEMENTS_PER_TURN);
        for node in Vec::from_iter(self.unannounced.drain(..count)) {
            self.bring_up_to_date(node);
        }
    }

    /// Answers a heartbeat with the changes that its node lacks, and with a keepalive if one is
    /// due.
    pub(crate) fn answer_heartbeat(&mut self, node: NodeId) {
        if self.store.is_in_sync() && self.is_left_behind(node) {
            self.bring_up_to_date(node);
        }
        let node_session =
            self.nodes.records.get_mut(&node).and_then(|record| record.session.as_mut());
        if let Some(node_session) = node_session.filter(|node_session| {
            self.now - node_session.answered_at >= CONTROLLER_KEEPALIVE_INTERVAL
        }) {
            node_session.answered_at = self.now;
            let keepalive = ToNode::Update(MapUpdate::Changes(Vec::new()));
            self.outputs.push_back(ControllerOutput::Send(node_session.session, keepalive));
        }
    }

    /// Whether a node lacks this controller's version, and nothing that it lacks seems to be on its way.
    fn is_left_behind(&mut self, node: NodeId) -> bool {
        let Some(map) = self.store.map() else { return false };
        let Some(record) = self.nodes.records.get_mut(&node) else { return false };
        let Some(node_session) = &mut record.session else { return false };
        if record.reported_map == Some((map.cluster, map.version())) {
            node_session.set_behind(false, self.now);
            return false;
        }
        let timeout = match self.store.log().update_from(node_session.sent) {
            Some(MapUpdate::Changes(_)) => CHANGE_DELIVERY_TIMEOUT,
            Some(MapUpdate::Snapshot(_)) => SNAPSHOT_DELIVERY_TIMEOUT,
            None => return false,
        };
        // The author has nobody else to wait for.
        self.proposer.is_author() || !node_session.may_be_catching_up(timeout, self.now)
    }

    /// Tells a node which of these `stripes` it may free its dropped pages of.
    pub(crate) fn confirm_epochs(&mut self, session: SessionId, stripes: &[StripeId]) {
        let Some(map) = self.store.map() else { return };
        let confirmed_epoch = |&id: &StripeId| {
            let stripe = map.stripes.get(usize::from(id.0)).filter(|it| !it.halted)?;
            let has_entered = |node| {
                let relation = self.nodes.records.get(&node).map(|it| it.map_relation(Some(map)));
                matches!(relation, Some(MapRelation::Ours(version)) if version >= stripe.epoch)
            };
            let holders = stripe.placed().filter(|(_, it)| it.whole && has_entered(it.node));
            let places = BTreeSet::from_iter(holders.map(|(place, _)| place));
            (places.len() >= stripe.code.k.into()).then_some((id, stripe.epoch))
        };
        let epochs = Vec::from_iter(stripes.iter().filter_map(confirmed_epoch));
        if !epochs.is_empty() {
            self.outputs.push_back(ControllerOutput::Send(session, ToNode::Confirmed(epochs)));
        }
    }

    pub(crate) fn request_maps(&mut self) {
        if !self.timeline.is_store_behind() {
            return;
        }
        let heard = self.nodes.heard(self.now);
        let wanted =
            heard.filter(|(_, it)| !it.is_relayed && self.wants_map_of(it)).map(|(node, _)| node);
        let wanted = BTreeSet::from_iter(wanted);
        if let Some(node) = self.timeline.poll_map_request(|it| wanted.contains(&it), self.now) {
            let session = self.nodes.session(node);
            self.outputs.extend(session.map(|it| ControllerOutput::Send(it, ToNode::RequestMap)));
        }
    }

    /// Sends the map to a node that has none and cannot join yet, since no majority is there to admit it.
    ///
    /// It may be a restarted heir that never learnt of its lane, and only the map lets it offer that empty layer.
    /// And it may be asked to vote, after which it must be able to show that version to a store that has lost it.
    pub(crate) fn show_map_to(&mut self, node: NodeId) {
        let Some(map) = self.store.map().filter(|_| self.store.is_in_sync()) else { return };
        let Some(record) = self.nodes.records.get_mut(&node) else { return };
        // Lanes that have followed some other map must not be offered under this one.
        if record.reported_map.is_none()
            && (!record.has_trace_of_cluster() || record.is_continued_by(map))
        {
            record.is_shown_map = true;
            self.bring_up_to_date(node);
        }
    }

    /// Sends a node the changes that it lacks, if it is on this timeline. A dropped node gets them
    /// too, so that it restarts as a new node. A node that has yet to join does not, unless it is
    /// [shown the map](Self::show_map_to).
    pub(crate) fn bring_up_to_date(&mut self, node: NodeId) {
        let map = self.store.map().map(Arc::as_ref);
        let Some(record) = self.nodes.records.get_mut(&node) else { return };
        let may_follow = match record.map_relation(map) {
            MapRelation::Ours(_) => true,
            MapRelation::NoMap => {
                record.is_shown_map || map.is_some_and(|map| map.members.contains_key(&node))
            }
            MapRelation::Ahead(_) | MapRelation::Forked => false,
        };
        let node_session = record
            .session
            .as_mut()
            .filter(|node_session| may_follow && node_session.heartbeat_at.is_some());
        let Some(node_session) = node_session else { return };
        if let Some(update) = self.store.log().update_from(node_session.sent) {
            node_session.sent = map.map(|map| map.version());
            self.outputs
                .push_back(ControllerOutput::Send(node_session.session, ToNode::Update(update)));
        }
    }
}
