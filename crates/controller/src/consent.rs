//! What a command that gives lanes up agrees to, if it names no list.
//!
//! That is the last list that an operator was shown. If there was none, the operator may not have meant a
//! node that is only silent, which may be paused. So the word that nodes have stopped then covers only
//! those whose ports are closed.
//!
//! The list is only in memory, since a cluster that has a loss may have too few voters to store anything. So a
//! controller that has not seen the loss begin cannot tell that no list was shown, and assumes a shorter one.

use std::collections::BTreeSet;

use cluster::{NodeId, StripeId};

use crate::plan::{self, Liveness};
use crate::voting::Turnout;
use crate::{Controller, LossList};

#[derive(Debug, Default)]
pub(crate) struct DefaultConsent {
    /// See [`AdminRequest::NoteShownLoss`](crate::AdminRequest::NoteShownLoss).
    pub shown: Option<LossList>,
    /// Whether this controller knows of a halted stripe or an undecodable lane.
    has_loss: bool,
    witness: Witness,
}

/// What a controller has seen of the cluster since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Witness {
    #[default]
    NoMap,
    /// Its first map had a loss, which an earlier controller may have listed.
    FoundLoss,
    /// Its first map had none, but it has yet to hear most nodes. So there may be one that could not be stored.
    Unsure,
    /// It has seen the cluster with no loss, and so knows of every list that has been shown since.
    SawNoLoss,
}

impl DefaultConsent {
    /// The most that a command with no list of its own may agree to, out of the present `list`.
    pub fn bound_on(&self, list: &LossList) -> Option<LossList> {
        self.shown.clone().or_else(|| match self.witness {
            Witness::SawNoLoss => None,
            Witness::Unsure => Some(LossList { silent_nodes: Vec::new(), ..list.clone() }),
            Witness::NoMap | Witness::FoundLoss => Some(LossList::default()),
        })
    }
}

impl Controller {
    /// Forgets the list of a loss once that is over.
    pub(crate) fn review_loss(&mut self, is_map_new: bool) {
        let Some(map) = self.observed_map() else { return };
        let mut samples = self.nodes.records.values().filter_map(|it| it.stats.as_ref());
        let has_loss = map.stripes.iter().any(|stripe| stripe.halted)
            || samples.any(|it| !it.stats.undecodable_lanes.is_empty());
        self.consent.witness = match self.consent.witness {
            _ if !has_loss && self.turnout == Turnout::Majority => Witness::SawNoLoss,
            Witness::NoMap if has_loss => Witness::FoundLoss,
            Witness::NoMap => Witness::Unsure,
            known => known,
        };
        let had_loss = std::mem::replace(&mut self.consent.has_loss, has_loss);
        if !has_loss && (had_loss || is_map_new) {
            self.consent.shown = None;
        }
    }

    /// The stripes whose surviving lanes may be out of date, as of now.
    pub(crate) fn unverified_stripes(&self) -> BTreeSet<StripeId> {
        let Some(map) = self.map() else { return BTreeSet::new() };
        plan::find_unverified(map, &self.voters, self.electorate(map))
    }

    /// The silent nodes of `list` whose ports bear the operator out.
    pub(crate) fn closed_nodes(&self, list: &LossList) -> Vec<NodeId> {
        let nodes = list.silent_nodes.iter().map(|&(node, _)| node);
        nodes.filter(|&it| matches!(self.detector.liveness(it), Liveness::Dead { .. })).collect()
    }
}
