//! Sends nodes the map changes that they lack, and keepalives.

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::timeouts::CONTROLLER_KEEPALIVE_INTERVAL;
use cluster::{MapUpdate, NodeId, StripeId, ToNode};

use crate::sessions::MapRelation;
use crate::{Controller, ControllerOutput, SessionId};

impl Controller {
    /// Sends a new map to every node at once.
    pub(crate) fn announce_map(&mut self) {
        if std::mem::take(&mut self.is_map_unannounced) {
            for node in self.nodes.records.keys().copied().collect::<Vec<_>>() {
                self.bring_up_to_date(node);
            }
        }
    }

    /// Answers a heartbeat with the changes that its node lacks, and with a keepalive if one is
    /// due.
    pub(crate) fn answer_heartbeat(&mut self, node: NodeId) {
        if self.store.is_in_sync() {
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
    fn bring_up_to_date(&mut self, node: NodeId) {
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
