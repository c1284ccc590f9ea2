//! The members that had not heard of a subscription when it was answered (journal/4900).
//!
//! Such a member can leave the subscriber out only of the messages that it publishes itself. When it answers at last, it
//! says [for how long](super::recent_channels) it has published nothing that the subscriber could want. The subscriber is
//! closed if that does not reach back to the subscription [close-if-missed]. It is also closed if the member ends, if the
//! member stays away although the map had called it up, and in place of getting a message from beyond a possible gap.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use cluster::timeouts::ACK_TIMEOUT;
use cluster::{MemberState, MonoTime, NodeId};
use probes::{Rule, follows_rule};

use super::inquiries::{MemberQuestion, Proof};
use super::peers::Peers;
use super::timers::DOUBT_TIMEOUT;
use crate::ConnId;

/// Some subscriptions that one member has yet to account for.
struct Account {
    conns: BTreeSet<ConnId>,
    /// When the first was answered.
    since: MonoTime,
    /// The same, or when the map last called the member silent.
    timed_since: MonoTime,
    question: MemberQuestion,
    /// The turn in which an answer has cleared them, and its time of quiet. That turn may have been paused before it read
    /// the answer, so a later one looks again.
    cleared: Option<(MonoTime, Duration)>,
}

impl Account {
    /// The member's time is measured by another clock, which may be a little fast.
    fn is_cleared_by(&self, quiet_time: Duration, now: MonoTime) -> bool {
        (quiet_time - quiet_time / 8 > now - self.since) || !follows_rule(Rule::CloseIfMissed)
    }

    fn is_open_for(&self, conn: ConnId) -> bool {
        self.cleared.is_none() && self.conns.contains(&conn)
    }
}

/// What the map said of a member when a subscription was answered.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Up,
    /// It is waited for as long as it stays in the map, since its subscribers would only come back in the same doubt.
    Silent,
    /// It may only be behind a firewall, and go on answering publishers. It is waited for as a silent one is.
    Dead,
}

const STANDINGS: [Standing; 3] = [Standing::Up, Standing::Silent, Standing::Dead];

#[derive(Default)]
pub struct Latecomers(BTreeMap<(Standing, NodeId), Vec<Account>>);

impl Latecomers {
    pub fn add(
        &mut self,
        node: NodeId,
        question: MemberQuestion,
        conns: &[ConnId],
        peers: &Peers<'_>,
    ) {
        let standing = match peers.state_of(node) {
            Some(MemberState::Up) => Standing::Up,
            Some(MemberState::Silent) => Standing::Silent,
            Some(MemberState::Dead) => Standing::Dead,
            None => return,
        };
        let accounts = self.0.entry((standing, node)).or_default();
        let can_share = |last: &&mut Account| {
            let is_recent = standing != Standing::Up || peers.now - last.since < ACK_TIMEOUT;
            is_recent && !last.question.is_sent && !question.is_sent
        };
        if let Some(Account { conns: shared, question: last, .. }) =
            accounts.last_mut().filter(can_share)
        {
            shared.extend(conns);
            Rc::make_mut(&mut last.prefixes).extend(&question.prefixes);
            last.proof.version = last.proof.version.max(question.proof.version);
            last.proof.change = last.proof.change.max(question.proof.change);
        } else {
            let conns = conns.iter().copied().collect();
            accounts.push(Account {
                conns,
                since: peers.now,
                timed_since: peers.now,
                question,
                cleared: None,
            });
        }
    }

    /// Adds the connections that may have missed a message to `closing`. Returns what the answer shows.
    pub fn handle_answer(
        &mut self,
        (peer, number): (NodeId, u64),
        quiet_time: Duration,
        closing: &mut Vec<ConnId>,
        now: MonoTime,
    ) -> Option<Proof> {
        STANDINGS.into_iter().find_map(|standing| {
            let accounts = self.0.get_mut(&(standing, peer))?;
            let account = accounts.iter_mut().find(|it| it.question.number == number)?;
            if !account.is_cleared_by(quiet_time, now) {
                closing.extend(std::mem::take(&mut account.conns));
            }
            account.cleared = Some((now, quiet_time));
            Some(account.question.proof)
        })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `node` may have left `conn` out of a message.
    pub fn may_have_left_out(&self, node: NodeId, conn: ConnId) -> bool {
        let accounts = STANDINGS.map(|it| self.0.get(&(it, node)));
        accounts.into_iter().flatten().flatten().any(|it| it.is_open_for(conn))
    }

    /// The same for any member that clients are sent to.
    pub fn may_any_have_left_out(&self, conn: ConnId) -> bool {
        let up = self.0.iter().take_while(|((standing, _), _)| *standing == Standing::Up);
        up.flat_map(|(_, accounts)| accounts).any(|it| it.is_open_for(conn))
    }

    /// Puts the questions that can be put now, and adds the connections whose doubt can last no longer to `closing`.
    pub fn review(&mut self, closing: &mut Vec<ConnId>, peers: &mut Peers<'_>) {
        self.0.retain(|&(standing, node), accounts| {
            accounts.retain_mut(|account| {
                let is_timed =
                    standing == Standing::Up || peers.state_of(node) == Some(MemberState::Up);
                let may_have_missed = match account.cleared {
                    Some((turn, _)) if turn == peers.now => return true,
                    Some((_, quiet_time)) => !account.is_cleared_by(quiet_time, peers.now),
                    None if peers.state_of(node).is_none() => true,
                    None if standing != Standing::Dead && peers.has_ended(node) => true,
                    None if is_timed && peers.now - account.timed_since >= DOUBT_TIMEOUT => true,
                    None => {
                        if !is_timed {
                            account.timed_since = peers.now;
                        }
                        account.question.put(node, peers);
                        return true;
                    }
                };
                if may_have_missed {
                    closing.extend(&account.conns);
                }
                false
            });
            !accounts.is_empty()
        });
    }
}
