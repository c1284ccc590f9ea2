//! What a command that gives lanes up agrees to, if it names no list.
//!
//! That is the last list that an operator was shown. If there was none, the operator has at best looked at
//! the status, some time after the loss began. A node that has fallen silent since may not have been
//! meant, and may only be paused, so the operator's word that nodes have stopped does not cover it.
//! Nor does it cover one that is only silent beside others that have died, which is another kind of fault.

use std::time::Duration;

use cluster::{MonoTime, NodeId, Stripe};

use crate::plan::Liveness;
use crate::{Controller, LossList};

/// A node that falls silent this soon after a loss has begun is part of the same fault.
const SAME_FAULT_WINDOW: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct DefaultConsent {
    /// See [`AdminRequest::NoteShownLoss`](crate::AdminRequest::NoteShownLoss).
    pub shown: Option<LossList>,
    /// Since when this controller has known of a halted stripe or an undecodable lane.
    loss_since: Option<MonoTime>,
}

impl Controller {
    /// Notes when a loss begins, and forgets its list once it is over.
    pub(crate) fn review_loss(&mut self, is_map_new: bool) {
        let Some(map) = self.store.map() else { return };
        let mut samples = self.nodes.records.values().filter_map(|it| it.stats.as_ref());
        if map.stripes.iter().any(|stripe| stripe.halted)
            || samples.any(|it| !it.stats.undecodable_lanes.is_empty())
        {
            self.consent.loss_since.get_or_insert(self.now);
        } else if self.consent.loss_since.take().is_some() || is_map_new {
            self.consent.shown = None;
        }
    }

    /// What limits a command that names no list, if anything does, now that the loss is `list`.
    pub(crate) fn default_consent(&self, list: &LossList) -> Option<LossList> {
        self.consent.shown.clone().or_else(|| {
            let mut limit = list.clone();
            let halted = self.map().into_iter().flat_map(|it| &it.stripes).filter(|it| it.halted);
            let has_deaths = halted.flat_map(Stripe::nodes).any(|node| self.is_dead(node));
            limit.silent_nodes.retain(|&(node, _)| {
                self.is_closed(node) || !has_deaths && !self.fell_silent_during_loss(node)
            });
            (limit != *list).then_some(limit)
        })
    }

    fn is_dead(&self, node: NodeId) -> bool {
        matches!(self.detector.liveness(node), Liveness::Dead { .. })
    }

    /// A closed port or connection is no silence: it bears the operator out.
    fn is_closed(&self, node: NodeId) -> bool {
        self.is_dead(node)
            || self.nodes.records.get(&node).is_none_or(|it| it.session.is_none() && !it.is_relayed)
    }

    fn fell_silent_during_loss(&self, node: NodeId) -> bool {
        let record = self.nodes.records.get(&node).zip(self.consent.loss_since);
        record.is_some_and(|(it, since)| it.heartbeat_at > Some(since + SAME_FAULT_WINDOW))
    }
}
