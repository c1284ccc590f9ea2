//! What a client with tickets remembers: its numbers, the calls that it must send again, and old tries that the
//! network may yet deliver.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cluster::ClusterId;

use super::key::KeyId;
use crate::checks::{CallOutcome, CallTicket};
use crate::rng::SimRng;
use crate::time::{TrueTime, unix_us};

/// So many ended calls are kept, to be sent once more as if a copy had been held up.
const MAX_ECHOES: usize = 64;
/// A ticket that is younger than this is forgotten only for a reason that the simulator knows of.
const SURE_RETENTION: Duration = Duration::from_secs(90);

/// One client, as the nodes tell them apart.
#[derive(Default)]
pub struct TicketIssuer {
    client: u64,
    last: u64,
    waiting: BTreeSet<u64>,
    fence: u64,
}

impl TicketIssuer {
    pub fn new(client: u64) -> Self {
        Self { client, ..Self::default() }
    }

    /// The number of a request that is never sent again.
    pub fn next_number(&mut self, time: TrueTime, lag: Duration) -> u64 {
        self.last = (self.last + 1).max(unix_us(time) - lag.as_micros() as u64);
        self.last
    }

    pub fn begin(&mut self, time: TrueTime, lag: Duration) -> CallTicket {
        let number = self.next_number(time, lag);
        self.waiting.insert(number);
        let oldest = *self.waiting.first().expect("it has just been inserted");
        CallTicket { client: self.client, number, oldest, fence: self.fence }
    }

    pub fn end(&mut self, ticket: CallTicket, is_given_up: bool) {
        self.waiting.remove(&ticket.number);
        if is_given_up {
            self.fence = self.fence.max(ticket.number);
        }
    }
}

/// The ticket as it is sent, with the number of a `WATCH` if it is a transaction's.
pub fn ticket_word(ticket: CallTicket, watch: Option<u64>) -> String {
    let CallTicket { client, number, oldest, fence } = ticket;
    let watch = watch.map(|it| format!(".{it:x}")).unwrap_or_default();
    format!("{client:x}.{number:x}.{oldest:x}.{fence:x}{watch}")
}

/// What an error says of a call with a ticket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TicketVerdict {
    /// No try has run, and none will.
    Superseded,
    /// This try has not run. The same ticket would get no further.
    Forgotten,
    /// Some try has run.
    Done,
}

impl TicketVerdict {
    pub fn of(error: &[u8]) -> Option<Self> {
        let verdicts = [
            (commands::SUPERSEDED, Self::Superseded),
            (commands::FORGOTTEN_PREFIX, Self::Forgotten),
            (commands::AHEAD_PREFIX, Self::Forgotten),
            (commands::DONE, Self::Done),
        ];
        verdicts.into_iter().find(|(text, _)| error.starts_with(text.as_bytes())).map(|it| it.1)
    }
}

/// A call with a ticket, of which several tries may be sent.
#[derive(Clone)]
pub struct TicketedCall {
    pub key: KeyId,
    pub call: usize,
    pub issuer: usize,
    pub ticket: CallTicket,
    /// The requests of one try, and how many they are.
    pub requests: (Vec<u8>, usize),
    pub cluster: ClusterId,
    pub made: TrueTime,
    /// Whether a try has been sent whose fate is unknown.
    pub may_have_run: bool,
    /// Whether the call has ended, so that this try is only a late copy.
    pub is_echo: bool,
}

impl TicketedCall {
    pub fn is_surely_remembered(&self, now: TrueTime) -> bool {
        !self.is_echo && now - self.made < SURE_RETENTION
    }
}

pub struct ClientTickets {
    pub issuers: Vec<TicketIssuer>,
    /// How far the numbers are behind the true time. No node's clock is further behind.
    pub lag: Duration,
    pub retries: VecDeque<TicketedCall>,
    echoes: VecDeque<TicketedCall>,
}

impl ClientTickets {
    /// Some clients stand for many, so that a lane's table grows.
    pub fn new(lag: Duration, rng: &mut SimRng) -> Self {
        let issuers = (0..rng.pick(&[1, 1, 40])).map(|_| TicketIssuer::new(rng.seed())).collect();
        Self { issuers, lag, retries: VecDeque::new(), echoes: VecDeque::new() }
    }

    /// A call that was only refused may still run, so it leaves no echo.
    pub fn end(&mut self, call: TicketedCall, outcome: &CallOutcome, is_final: bool) {
        let is_given_up = *outcome == CallOutcome::Unknown;
        self.issuers[call.issuer].end(call.ticket, is_given_up);
        if is_final || is_given_up {
            self.echoes.push_front(TicketedCall { is_echo: true, ..call });
            self.echoes.truncate(MAX_ECHOES);
        }
    }

    /// The recent ones are the likeliest.
    pub fn pick_echo(&self, rng: &mut SimRng) -> Option<TicketedCall> {
        (!self.echoes.is_empty())
            .then(|| self.echoes[rng.magnitude(1, self.echoes.len()) - 1].clone())
    }
}
