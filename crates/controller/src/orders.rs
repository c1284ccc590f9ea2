//! Operators' orders, from their arrival until the store has them.

use std::time::Duration;

use cluster::{Instant, Map, NodeId, Presence};

use crate::ledger::Round;
use crate::plan::{self, Draft, Outlook};
use crate::{Order, Reply, Ticket};

/// An order that is not in the store by then is refused.
const TIME_LIMIT: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct Pending {
    id: Ticket,
    request: Order,
    received_at: Instant,
    /// It is judged against a map that the store held after it was given.
    round: Round,
    /// The reply that is due if the latest draft is stored.
    reply: Option<Reply>,
}

#[derive(Debug, Default)]
pub(crate) struct Orders {
    pending: Vec<Pending>,
    confirmed_round: Round,
}

impl Orders {
    pub fn add(&mut self, id: Ticket, request: Order, round: Round, now: Instant) {
        self.pending.push(Pending { id, request, received_at: now, round, reply: None });
    }

    /// Notes that the store agreed with the map in `round`.
    pub fn confirm_round(&mut self, round: Round) {
        self.confirmed_round = round;
    }

    pub fn any_ready(&self) -> bool {
        self.pending.iter().any(|it| it.round <= self.confirmed_round)
    }

    pub fn any_accepts_loss(&self) -> bool {
        self.pending
            .iter()
            .any(|it| it.round <= self.confirmed_round && it.request == Order::AcceptLoss)
    }

    /// Writes every order into the draft. One that is refused leaves no trace there.
    pub fn apply(&mut self, builder: &mut Draft, input: &Outlook) {
        for pending in self.pending.iter_mut().filter(|it| it.round <= self.confirmed_round) {
            let mut trial = builder.clone();
            pending.reply = Some(match pending.apply(&mut trial, input) {
                Ok(reply) => {
                    *builder = trial;
                    reply
                }
                Err(reason) => Reply::Refused(reason),
            });
        }
    }

    /// Writes only an accepted loss into the draft, and tells whether there was any. The other
    /// orders wait, and so does this one if nothing is yet known to be lost.
    pub fn accept_loss_alone(&mut self, builder: &mut Draft, input: &Outlook) -> bool {
        let lost = plan::accept_loss(builder, input).filter(|slots| !slots.is_empty());
        for pending in &mut self.pending {
            let slots = lost.as_ref().filter(|_| pending.request == Order::AcceptLoss);
            pending.reply = slots.cloned().map(Reply::LossAccepted);
        }
        lost.is_some()
    }

    /// The replies that are due, since the latest draft is in the store.
    pub fn take_done(&mut self) -> Vec<(Ticket, Reply)> {
        let done = self.pending.extract_if(.., |it| it.reply.is_some());
        done.filter_map(|it| Some((it.id, it.reply?))).collect()
    }

    /// The orders that have run out of time, and whether each may yet turn up in the store.
    pub fn take_overdue(&mut self, now: Instant) -> Vec<(Ticket, bool)> {
        let overdue = self.pending.extract_if(.., |it| now - it.received_at > TIME_LIMIT);
        overdue.map(|it| (it.id, it.reply.is_some())).collect()
    }
}

impl Pending {
    /// An earlier try may have been stored without the store saying so.
    fn apply(&self, builder: &mut Draft, input: &Outlook) -> Result<Reply, String> {
        match &self.request {
            Order::Status => unreachable!("the status is given at once"),
            Order::Scrub => {
                let round = &mut builder.map.settings.scrub_round;
                let is_begun =
                    matches!(self.reply, Some(Reply::Scrubbing { round: it }) if it <= *round);
                *round = round.saturating_add(u64::from(!is_begun));
                Ok(Reply::Scrubbing { round: *round })
            }
            Order::SetRepairRate { bytes_per_s: 0 } => {
                Err("the repair rate must be above zero, or nothing is ever rebuilt".to_owned())
            }
            Order::SetRepairRate { bytes_per_s } => {
                builder.map.settings.repair_bytes_per_s = *bytes_per_s;
                Ok(Reply::Done)
            }
            Order::Drain { address } => drain(address, builder, input),
            Order::CancelDrain { address } => {
                set_draining(&mut builder.map, address, false).map(|_| Reply::Done)
            }
            Order::AcceptLoss => match (plan::accept_loss(builder, input), &self.reply) {
                (None, _) => Err("no node is up to take the lost lanes: start some".to_owned()),
                (Some(none), Some(tried @ Reply::LossAccepted(_))) if none.is_empty() => {
                    Ok(tried.clone())
                }
                (Some(slots), _) => Ok(Reply::LossAccepted(slots)),
            },
        }
    }
}

fn drain(address: &str, builder: &mut Draft, input: &Outlook) -> Result<Reply, String> {
    let node = set_draining(&mut builder.map, address, true)?;
    plan::check_drains(builder, input).map_err(|lane| {
        format!(
            "draining {address} would cost protection: lane {lane} has nowhere to go, since every \
             other node is away, full, or shares a host or rack with its stripe. Add a node first"
        )
    })?;
    let lanes = builder.map.lane_counts().get(&node).copied().unwrap_or(0);
    Ok(Reply::Draining { node, lanes })
}

fn set_draining(map: &mut Map, address: &str, draining: bool) -> Result<NodeId, String> {
    let named = map.members.iter_mut().filter(|(_, it)| it.profile.client_address == address);
    let (&node, member) = named
        .min_by_key(|(_, member)| member.state != Presence::Up)
        .ok_or_else(|| format!("no node takes clients at {address}: see `stripewell status`"))?;
    member.draining = draining;
    Ok(node)
}
