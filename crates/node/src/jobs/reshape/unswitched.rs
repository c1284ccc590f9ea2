//! Lets a source that has stayed closed serve reads, by proof that its targets have taken no write (`journal/2127`).
//!
//! A sealed owner cannot tell whether its slots have switched, and with half of the votes lost nobody can tell it. But
//! a target acknowledges no write until k of its holders have the map with the switch. Any m+1 holders include one of
//! those. So if m+1 say that they lack that map, after a read has arrived, the source still had the latest value when
//! the read arrived. That rests on no clock. [read-while-unswitched]

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{ClusterMap, HashSlot, MonoTime, NodeId, ReshapeBatchId, Stripe, StripeId};
use probes::{Rule, follows_rule};

use crate::transport::SwitchQuestion;

/// Nobody is asked until a batch has been closed for this long. Nearly every switch is over sooner.
const PATIENCE: Duration = HEARTBEAT_INTERVAL;
/// The reads that arrive within this time share one round of questions.
const ROUND_INTERVAL: Duration = Duration::from_millis(1);

/// What the holders of one target have been asked, and have said.
struct Target {
    batch: ReshapeBatchId,
    closed_at: MonoTime,
    asked_at: Option<MonoTime>,
    /// Whether a read waits for the next round.
    is_wanted: bool,
    /// For each holder that has answered, a time at which it had yet to hear of the switch.
    unswitched_at: BTreeMap<NodeId, MonoTime>,
}

/// The targets of the closed batches.
#[derive(Default)]
pub struct UnswitchedTargets(BTreeMap<StripeId, Target>);

/// Whether a read may run on a closed source.
pub enum SwitchProof {
    Unswitched,
    /// Not yet. The read should ask again at this time, unless an answer or a new map wakes it first.
    Pending(Option<MonoTime>),
}

impl UnswitchedTargets {
    pub fn handle_map(&mut self, map: &ClusterMap, now: MonoTime) {
        self.0.retain(|&id, target| map.stripe(id).stage.batch() == Some(target.batch));
        if map.settings.reshape.is_none() {
            return;
        }
        let closed = map.stripes.iter().filter(|stripe| stripe.is_closed());
        for batch in closed.filter_map(|stripe| stripe.stage.batch()) {
            for (id, _) in map.stripes_with_ids().filter(|(_, it)| is_target_in(batch, it)) {
                self.0.entry(id).or_insert_with(|| Target {
                    batch,
                    closed_at: now,
                    asked_at: None,
                    is_wanted: false,
                    unswitched_at: BTreeMap::new(),
                });
            }
        }
    }

    /// Judges a read in a closed `slot` that had `arrived` by some time, and has the holders asked if that is needed.
    pub fn check(
        &mut self,
        slot: HashSlot,
        arrived: MonoTime,
        now: MonoTime,
        map: &ClusterMap,
    ) -> SwitchProof {
        let gets_slot = |stripe: &Stripe| {
            stripe.future_slots().iter().any(|range| (range.first..=range.last).contains(&slot))
        };
        let Some((&id, target)) = self.0.iter_mut().find(|(id, _)| gets_slot(map.stripe(**id)))
        else {
            return SwitchProof::Pending(None);
        };
        if now < target.closed_at + PATIENCE {
            return SwitchProof::Pending(Some(target.closed_at + PATIENCE));
        }
        let vouchers = target.unswitched_at.values().filter(|&&at| at > arrived).count();
        if vouchers > usize::from(map.stripe(id).code.m) || !follows_rule(Rule::ReadWhileUnswitched)
        {
            return SwitchProof::Unswitched;
        }
        // A holder that could not answer one round may answer the next.
        let interval = if target.asked_at > Some(arrived) { PATIENCE } else { ROUND_INTERVAL };
        let due_at = target.asked_at.map_or(now, |at| at + interval);
        target.is_wanted |= due_at <= now;
        SwitchProof::Pending(Some(due_at.max(now + ROUND_INTERVAL)))
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The questions that reads wait for. Each goes to every holder of its target.
    pub fn take_questions(&mut self, now: MonoTime) -> Vec<SwitchQuestion> {
        let mut questions = Vec::new();
        for (&id, target) in self.0.iter_mut().filter(|(_, it)| it.is_wanted) {
            target.is_wanted = false;
            target.asked_at = Some(now);
            questions.push(SwitchQuestion { batch: target.batch, target: id, asked_us: now.0 });
        }
        questions
    }

    /// A `holder` of the question's target had not heard of the switch when the question reached it.
    pub fn handle_answer(&mut self, holder: NodeId, question: SwitchQuestion) {
        let target = self.0.get_mut(&question.target).filter(|it| it.batch == question.batch);
        if let Some(target) = target {
            target.unswitched_at.insert(holder, MonoTime(question.asked_us));
        }
    }
}

impl SwitchQuestion {
    /// Whether `node` may say that the slots have not switched, by its own `map`.
    pub fn is_unswitched_at(&self, node: NodeId, map: &ClusterMap) -> bool {
        let stripe = map.stripes.get(usize::from(self.target.0));
        stripe.is_some_and(|it| is_target_in(self.batch, it) && it.nodes().any(|it| it == node))
    }
}

fn is_target_in(batch: ReshapeBatchId, stripe: &Stripe) -> bool {
    stripe.stage.batch() == Some(batch) && !stripe.has_slots()
}

#[cfg(test)]
mod tests {
    use cluster::{LaneId, MapVersion};
    use lease::{LeaseMode, LeaseTable};
    use testkit::samples;

    use super::*;

    /// No source has sent such an owner a key, so the switch has not waited for it to get any map.
    #[test]
    fn an_owner_that_first_hears_of_its_lane_in_the_switch_waits_for_k_holders_too() {
        let (mut map, lane) = (samples::map(8, 1), LaneId { stripe: StripeId(0), place: 0 });
        let born = map.stripes[0].epoch;
        map.stripes[0].born = born;
        for (epoch, is_confirmed) in [(born, true), (MapVersion(born.0 + 2), false)] {
            map.stripes[0].epoch = epoch;
            let mut leases = LeaseTable::new(map.owner(lane).node, LeaseMode::Timed);
            leases.handle_map(&map, MonoTime(0));
            assert_eq!(leases.is_epoch_confirmed(lane), is_confirmed);
        }
    }
}
