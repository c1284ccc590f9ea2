//! What a command that gives lanes up agrees to, if it names no list.
//!
//! That is the last list that an operator was shown, and nothing if there was none. The list is only in memory,
//! since a cluster that has a loss may have too few voters to store anything. So a controller that knows of no
//! list cannot tell that none was shown: it may have been restarted, paused or cut off (`journal/1450`).

use std::collections::BTreeSet;

use cluster::{NodeId, StripeId};

use crate::plan::{self, Liveness};
use crate::{Controller, LossList};

#[derive(Clone, Debug, Default)]
pub(crate) struct DefaultConsent {
    /// See [`AdminRequest::NoteShownLoss`](crate::AdminRequest::NoteShownLoss).
    pub shown: Option<LossList>,
    /// Whether this controller knows of a halted stripe or an undecodable lane.
    has_loss: bool,
}

impl Controller {
    /// Forgets the list of a loss once that is over.
    pub(crate) fn review_loss(&mut self, is_map_new: bool) {
        let Some(map) = self.observed_map() else { return };
        let mut samples = self.nodes.records.values().filter_map(|it| it.stats.as_ref());
        let has_loss = map.stripes.iter().any(|stripe| stripe.halted)
            || samples.any(|it| !it.stats.undecodable_lanes.is_empty());
        let had_loss = std::mem::replace(&mut self.consent.has_loss, has_loss);
        if !has_loss && (had_loss || is_map_new) {
            self.consent.shown = None;
        }
    }

    /// The stripes whose surviving lanes may be out of date, as of now.
    pub(crate) fn unverified_stripes(&self) -> BTreeSet<StripeId> {
        let Some(map) = self.map() else { return BTreeSet::new() };
        let is_kept = |lane, origin| {
            self.nodes.heard(self.now).any(|(_, record)| record.kept.contains(&(lane, origin)))
        };
        plan::find_unverified(map, &self.voters, self.electorate(map), is_kept)
    }

    /// The silent nodes of `list` whose ports bear the operator out.
    pub(crate) fn closed_nodes(&self, list: &LossList) -> Vec<NodeId> {
        let nodes = list.silent_nodes.iter().map(|&(node, _)| node);
        nodes.filter(|&it| matches!(self.detector.liveness(it), Liveness::Dead { .. })).collect()
    }
}
