//! Keeps the status from calling a rebuild or a drain finished before the nodes know that it is.
//!
//! The end of either passes a place's vote on. Until most voters have that version, the store may forget it with no
//! trace, and the vote is then the former holder's again. So no operator may count on the new holder before that
//! (`journal/1454`).

use cluster::{ClusterMap, MapVersion, NodeId, StripeId};
use status::ClusterStatus;

use crate::Controller;

/// A place whose vote has gone to another node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PassedVote {
    version: MapVersion,
    cause: Cause,
}

#[derive(Clone, Copy, Debug)]
enum Cause {
    RebuildIn(StripeId),
    MoveFrom(NodeId),
}

impl Controller {
    /// Notes the votes that `map` has passed on since the version `before`, and forgets those that the nodes know of.
    pub(crate) fn follow_passed_votes(&mut self, before: Option<&ClusterMap>, map: &ClusterMap) {
        let Some(before) = before else { return self.passed_votes.clear() };
        self.passed_votes = self.unspread_votes().to_vec();
        for (id, stripe) in map.stripes_with_ids().filter(|(_, it)| it.epoch > before.version()) {
            let was = before.stripes.get(usize::from(id.0));
            let Some(was) = was.filter(|it| it.has_slots() && it.born == stripe.born) else {
                continue;
            };
            for (place, holder) in stripe.placed().filter(|(_, it)| it.whole) {
                let vote_id = map.members[&holder.node].profile.vote_id;
                let whole = was.places[usize::from(place)].filter(|it| it.whole).map(|it| it.node);
                let voter = whole.or_else(|| Some(was.layers_of(place).next()?.node));
                if voter.is_none_or(|it| before.members[&it].profile.vote_id != vote_id) {
                    let cause = whole.map_or(Cause::RebuildIn(id), Cause::MoveFrom);
                    self.passed_votes.push(PassedVote { version: map.version(), cause });
                }
            }
        }
    }

    /// Takes back whatever `status` owes to versions that too few nodes have.
    pub(crate) fn discount_unspread_votes(&self, map: &ClusterMap, status: &mut ClusterStatus) {
        let (mut rebuilt, mut left) = (Vec::new(), Vec::new());
        for vote in self.unspread_votes() {
            match vote.cause {
                Cause::RebuildIn(stripe) => rebuilt.push(stripe),
                Cause::MoveFrom(node) => left.push(node),
            }
        }
        status.add_unconfirmed_rebuilds(map, &rebuilt);
        status.add_unconfirmed_moves(&left);
    }

    /// The votes that were passed on in versions which no majority has reported.
    fn unspread_votes(&self) -> &[PassedVote] {
        let is_spread = |vote: &PassedVote| {
            let records = self.nodes.records.values();
            let informed =
                records.filter(|it| it.reported_map.is_some_and(|it| it.1 >= vote.version));
            self.voters.is_majority(informed.map(|it| &it.profile))
        };
        &self.passed_votes[self.passed_votes.partition_point(is_spread)..]
    }
}
