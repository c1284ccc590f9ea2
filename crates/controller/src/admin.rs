//! Operators' orders, from their arrival until the store has them.

use std::time::Duration;

use cluster::{ClusterMap, MemberState, MonoTime, NodeId};

use crate::plan::{self, MapBuilder, PlanInput};
use crate::store_sync::StoreRound;
use crate::{AdminReply, AdminRequest, AdminRequestId};

/// An order that is not in the store by then is refused.
const ADMIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
struct PendingAdminRequest {
    id: AdminRequestId,
    request: AdminRequest,
    received_at: MonoTime,
    /// It is judged against a map that the store held after it was given.
    round: StoreRound,
    /// The reply that is due if the latest draft is stored.
    reply: Option<AdminReply>,
}

#[derive(Debug, Default)]
pub(crate) struct AdminQueue {
    pending: Vec<PendingAdminRequest>,
    confirmed_round: StoreRound,
}

impl AdminQueue {
    pub fn add(
        &mut self,
        id: AdminRequestId,
        request: AdminRequest,
        round: StoreRound,
        now: MonoTime,
    ) {
        self.pending.push(PendingAdminRequest {
            id,
            request,
            received_at: now,
            round,
            reply: None,
        });
    }

    /// Notes that the store agreed with the map in `round`.
    pub fn confirm_round(&mut self, round: StoreRound) {
        self.confirmed_round = round;
    }

    pub fn any_ready(&self) -> bool {
        self.pending.iter().any(|it| it.round <= self.confirmed_round)
    }

    pub fn any_accepts_loss(&self) -> bool {
        self.pending
            .iter()
            .any(|it| it.round <= self.confirmed_round && it.request == AdminRequest::AcceptLoss)
    }

    /// Writes every order into the draft. One that is refused leaves no trace there.
    pub fn apply(&mut self, builder: &mut MapBuilder, input: &PlanInput) {
        for pending in self.pending.iter_mut().filter(|it| it.round <= self.confirmed_round) {
            let mut trial = builder.clone();
            pending.reply = Some(match pending.apply(&mut trial, input) {
                Ok(reply) => {
                    *builder = trial;
                    reply
                }
                Err(reason) => AdminReply::Refused(reason),
            });
        }
    }

    /// Writes only an accepted loss into the draft, and tells whether there was any. The other
    /// orders wait, and so does this one if nothing is yet known to be lost.
    pub fn accept_loss_alone(&mut self, builder: &mut MapBuilder, input: &PlanInput) -> bool {
        let lost = plan::accept_loss(builder, input).filter(|slots| !slots.is_empty());
        for pending in &mut self.pending {
            let slots = lost.as_ref().filter(|_| pending.request == AdminRequest::AcceptLoss);
            pending.reply = slots.cloned().map(AdminReply::LossAccepted);
        }
        lost.is_some()
    }

    /// The replies that are due, since the latest draft is in the store.
    pub fn take_done(&mut self) -> Vec<(AdminRequestId, AdminReply)> {
        let done = self.pending.extract_if(.., |it| it.reply.is_some());
        done.filter_map(|it| Some((it.id, it.reply?))).collect()
    }

    /// The orders that have run out of time, and whether each may yet turn up in the store.
    pub fn take_overdue(&mut self, now: MonoTime) -> Vec<(AdminRequestId, bool)> {
        let overdue =
            self.pending.extract_if(.., |it| now - it.received_at > ADMIN_REQUEST_TIMEOUT);
        overdue.map(|it| (it.id, it.reply.is_some())).collect()
    }
}

impl PendingAdminRequest {
    /// An earlier try may have been stored without the store saying so.
    fn apply(&self, builder: &mut MapBuilder, input: &PlanInput) -> Result<AdminReply, String> {
        match &self.request {
            AdminRequest::Status => unreachable!("the status is given at once"),
            AdminRequest::Scrub => {
                let round = &mut builder.map.settings.scrub_round;
                let is_begun =
                    matches!(self.reply, Some(AdminReply::Scrubbing { round: it }) if it <= *round);
                *round = round.saturating_add(u64::from(!is_begun));
                Ok(AdminReply::Scrubbing { round: *round })
            }
            AdminRequest::SetRepairRate { bytes_per_s: 0 } => {
                Err("the repair rate must be above zero, or nothing is ever rebuilt".to_owned())
            }
            AdminRequest::SetRepairRate { bytes_per_s } => {
                builder.map.settings.repair_bytes_per_s = *bytes_per_s;
                Ok(AdminReply::Done)
            }
            AdminRequest::Drain { address } => drain(address, builder, input),
            AdminRequest::CancelDrain { address } => {
                set_draining(&mut builder.map, address, false).map(|_| AdminReply::Done)
            }
            AdminRequest::AcceptLoss => match (plan::accept_loss(builder, input), &self.reply) {
                (None, _) => Err("no node is up to take the lost lanes: start some".to_owned()),
                (Some(none), Some(tried @ AdminReply::LossAccepted(_))) if none.is_empty() => {
                    Ok(tried.clone())
                }
                (Some(slots), _) => Ok(AdminReply::LossAccepted(slots)),
            },
        }
    }
}

fn drain(address: &str, builder: &mut MapBuilder, input: &PlanInput) -> Result<AdminReply, String> {
    let node = set_draining(&mut builder.map, address, true)?;
    plan::check_drains(builder, input).map_err(|lane| {
        format!(
            "draining {address} would cost protection: lane {lane} has nowhere to go, since every \
             other node is away, full, or shares a host or rack with its stripe. Add a node first"
        )
    })?;
    let lanes = builder.map.lane_counts().get(&node).copied().unwrap_or(0);
    Ok(AdminReply::Draining { node, lanes })
}

fn set_draining(map: &mut ClusterMap, address: &str, draining: bool) -> Result<NodeId, String> {
    let named = map.members.iter_mut().filter(|(_, it)| it.profile.client_address == address);
    let (&node, member) = named
        .min_by_key(|(_, member)| member.state != MemberState::Up)
        .ok_or_else(|| format!("no node takes clients at {address}: see `stripewell status`"))?;
    member.draining = draining;
    Ok(node)
}
