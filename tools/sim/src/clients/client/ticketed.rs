//! The writes of a client with tickets. It sends each again until it has an answer, or at times gives up. It also
//! does on purpose what a network does by accident: it loses replies, and delivers copies late.

use cluster::ClusterMap;

use super::{NodeConn, PendingRequest, SimClient, WatchState};
use crate::actor::NodeAddress;
use crate::checks::{CallOutcome, Op, RecordedCall, Violation};
use crate::clients::key::KeyId;
use crate::clients::resp_codec::{CommandWriter, is_final_refusal};
use crate::clients::tickets::{ClientTickets, TicketVerdict, TicketedCall, ticket_word};
use crate::clients::workload::{LoadLevel, Workload};
use crate::network::SimNetwork;
use crate::time::TrueTime;

const ECHO_CHANCE: f64 = 0.15;
/// The chance that a call is held up until after its client has given up on it.
const HOLD_UP_CHANCE: f64 = 0.01;
/// The chance that a second try is sent at once, and the first one's reply ignored.
const IMPATIENCE_CHANCE: f64 = 0.05;
const GIVE_UP_CHANCE: f64 = 0.02;

impl SimClient {
    fn tickets(&mut self) -> &mut ClientTickets {
        self.tickets.as_mut().expect("only a client with tickets comes here")
    }

    /// The ticket for a `WATCH`, whose number the connection remembers for its `EXEC`.
    pub(super) fn watch_ticket(&mut self, now: TrueTime) -> Option<u64> {
        let ClientTickets { issuers, lag, .. } = self.tickets.as_mut()?;
        Some(issuers[0].next_number(now, *lag))
    }

    /// Sends the first try of a write, on a connection that is open.
    pub(super) fn send_ticketed(
        &mut self,
        node_address: NodeAddress,
        (id, op): (KeyId, Op),
        workload: &mut Workload,
        map: &ClusterMap,
        now: TrueTime,
    ) {
        let tickets = self.tickets.as_mut().expect("the caller has looked");
        let issuer = self.rng.between(0, tickets.issuers.len() - 1);
        let ticket = tickets.issuers[issuer].begin(now, tickets.lag);
        let conn = self.conns.get_mut(&node_address).expect("it is open");
        let mut output = Vec::new();
        let mut commands = CommandWriter::new(&mut output, workload.has_large_collections);
        let key = &mut workload.keys[id.0];
        commands.op(key, &op);
        let watch = conn.watch_number.filter(|_| commands.is_transaction());
        let (count, requests) = (commands.count, commands.add_ticket(&ticket_word(ticket, watch)));
        let call = key.begin(op, conn.stream.socket.0, now);
        key.calls[call].ticket = Some(ticket);
        let ticketed = TicketedCall {
            key: id,
            call,
            issuer,
            ticket,
            requests,
            cluster: map.cluster,
            made: now,
            may_have_run: false,
            is_echo: false,
        };
        if self.rng.chance(HOLD_UP_CHANCE) {
            return self.end_call(ticketed, CallOutcome::Unknown, false, workload);
        }
        let is_impatient = self.rng.chance(IMPATIENCE_CHANCE);
        if is_impatient {
            tickets.retries.push_back(TicketedCall { may_have_run: true, ..ticketed.clone() });
        }
        conn.send_try(TicketedCall { is_echo: is_impatient, ..ticketed }, (&output, count), now);
    }

    /// Sends the calls that wait for another try, and perhaps a late copy of an old one.
    pub(super) fn send_repeats(
        &mut self,
        network: &mut SimNetwork,
        workload: &mut Workload,
        map: &ClusterMap,
    ) {
        let Some(tickets) = &mut self.tickets else { return };
        let is_idle = workload.load_level == LoadLevel::Idle;
        let echo =
            tickets.pick_echo(&mut self.rng).filter(|_| !is_idle && self.rng.chance(ECHO_CHANCE));
        for repeat in std::mem::take(&mut tickets.retries).into_iter().chain(echo) {
            let gives_up =
                is_idle || repeat.cluster != map.cluster || self.rng.chance(GIVE_UP_CHANCE);
            if gives_up {
                if !repeat.is_echo {
                    self.end_call(repeat, CallOutcome::Unknown, false, workload);
                }
                continue;
            }
            if !repeat.is_echo {
                let call = &mut workload.keys[repeat.key.0].calls[repeat.call];
                call.connection = RecordedCall::connection_of_repeat(repeat.call);
            }
            let node_address = self.route(repeat.key, workload, map);
            let (requests, count) = repeat.requests.clone();
            self.conn(node_address, network).send_try(repeat, (&requests, count), network.now);
        }
    }

    /// Handles what has come of one try. Returns whether the call has ended with that `outcome`.
    pub(super) fn handle_try(
        &mut self,
        mut ticketed: TicketedCall,
        (outcome, verdict): (&CallOutcome, Option<TicketVerdict>),
        workload: &mut Workload,
        now: TrueTime,
    ) -> Result<bool, Violation> {
        let key = &workload.keys[ticketed.key.0];
        let complain = |why| {
            Violation::BadReceipt(format!("{}: {:?} {why}", key.name, key.calls[ticketed.call]))
        };
        let is_final = match outcome {
            CallOutcome::Refused(error) => is_final_refusal(error),
            _ => matches!(outcome, CallOutcome::Answered(..)),
        };
        if ticketed.is_echo {
            let is_same = match (&key.calls[ticketed.call].outcome, outcome) {
                (CallOutcome::Answered(first, _), CallOutcome::Answered(again, _)) => {
                    first == again
                }
                (CallOutcome::Answered(..), _) => !is_final,
                (CallOutcome::Refused(_), again) => !matches!(again, CallOutcome::Answered(..)),
                (CallOutcome::Pending | CallOutcome::Unknown, _) => true,
            };
            return if is_same {
                Ok(false)
            } else {
                Err(complain(format!("then got {outcome:?}")))
            };
        }
        let is_lost = matches!(verdict, Some(TicketVerdict::Forgotten | TicketVerdict::Done));
        if is_lost && ticketed.is_surely_remembered(now) && !workload.may_forget_tickets {
            return Err(complain("has lost its receipt for no reason".into()));
        }
        let refusal = || CallOutcome::Refused("the ticket is of no use".into());
        let (ending, is_final) = match (verdict, outcome) {
            (Some(TicketVerdict::Superseded), _) => (refusal(), true),
            (Some(TicketVerdict::Forgotten), _) if !ticketed.may_have_run => (refusal(), false),
            (Some(_), _) => (CallOutcome::Unknown, false),
            _ if is_final => (outcome.clone(), true),
            (None, CallOutcome::Refused(_)) if !ticketed.may_have_run => (outcome.clone(), false),
            _ => {
                ticketed.may_have_run = true;
                self.tickets().retries.push_back(ticketed);
                return Ok(false);
            }
        };
        self.end_call(ticketed, ending, is_final, workload);
        Ok(verdict.is_none())
    }

    fn end_call(
        &mut self,
        ticketed: TicketedCall,
        outcome: CallOutcome,
        is_final: bool,
        workload: &mut Workload,
    ) {
        let (key, call) = (&mut workload.keys[ticketed.key.0], ticketed.call);
        self.tickets().end(ticketed, &outcome, is_final);
        key.end(call, outcome);
        tracing::debug!("{}: {:?}", key.name, key.calls[call]);
    }
}

impl NodeConn {
    fn send_try(
        &mut self,
        ticketed: TicketedCall,
        (requests, count): (&[u8], usize),
        now: TrueTime,
    ) {
        self.stream.output.extend(requests);
        self.waiting.push_back(PendingRequest {
            key: ticketed.key,
            call: ticketed.call,
            sent: now,
            replies_to_come: count,
            watch: WatchState::None,
            is_asked_again: false,
            verdict: None,
            ticketed: Some(ticketed),
        });
    }
}
