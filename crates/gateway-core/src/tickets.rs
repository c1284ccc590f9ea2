//! The tickets with which a write may be sent again, whatever has become of an earlier try (journal/2253).
//!
//! A ticket's number must be near its node's time of day. The gateway has no such clock. It adds an *offset* to its
//! steady one, which it learns from the nodes. Each offset has its own client in the tickets, so that a client's numbers
//! only rise.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use cluster::MonoTime;
use commands::Ticket;
use rustc_hash::FxHashMap;

use crate::frames;
use crate::nodes::Address;

/// An offset that is this close to the nodes' is kept, since its successor would be a new client in every lane.
const TOLERATED_ERROR_US: u64 = 2_000_000;
/// The refusals of one round of tries arrive within this time.
const ROUND_US: u64 = 100_000;
/// What a node's refusal has taught holds for this long.
const CORRECTION_LIFETIME: Duration = Duration::from_secs(60);

/// The ticket of one part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartTicket {
    client: u64,
    number: u64,
    oldest: u64,
    fence: u64,
    watches: Vec<u64>,
    /// Whether the gateway's client has made it, and so may itself have sent it before, or send it again.
    pub is_clients: bool,
    /// Whether other shares of a divided request have it too. Two may be in one lane, and need a receipt each.
    pub is_share: bool,
}

impl PartTicket {
    /// The ticket in a client's `ONCE`, unless that is malformed.
    pub fn of_client(word: &[u8]) -> Option<Self> {
        let ticket @ Ticket { client, number, oldest, fence, .. } = Ticket::parse(word)?;
        Some(Self {
            client,
            number,
            oldest,
            fence,
            watches: ticket.watches().collect(),
            is_clients: true,
            is_share: false,
        })
    }

    /// The request that tells a node that this ticket's next request is a share.
    pub fn share_request(&self) -> Bytes {
        frames::gateway_request("SHARE", &[self.client.cast_signed(), self.number.cast_signed()])
    }

    /// The ticket for one of the parts of its request. Only a transaction that is whole can have watches.
    pub fn for_part(&self, is_share: bool) -> Self {
        Self { watches: Vec::new(), is_share, ..*self }
    }

    pub fn names_watch(&self) -> bool {
        !self.watches.is_empty()
    }

    /// Names a watch that no link can have. The transaction then gets an earlier try's reply, or else null for good.
    pub fn name_lost_watch(&mut self) {
        self.watches = vec![0];
    }

    /// Appends `request`, with the ticket before its command.
    pub fn write_before(&self, request: &[u8], out: &mut Vec<u8>) {
        let line_end =
            memchr::memchr(b'\r', request).expect("a request begins with its count of words");
        let count = resp::parse_integer(&request[1..line_end]).expect("no request is sent inline");
        resp::ReplyWriter::new(out, resp::RespVersion::Resp2).array(count as usize + 2);
        out.extend_from_slice(b"$4\r\nONCE\r\n");
        self.write(out);
        out.extend_from_slice(&request[line_end + 2..]);
    }

    /// Appends the ticket as one word of a request.
    pub fn write(&self, out: &mut Vec<u8>) {
        let numbers = [self.client, self.number, self.oldest, self.fence];
        let numbers = || numbers.iter().chain(&self.watches);
        let digit_count = |number: u64| number.max(1).ilog2() / 4 + 1;
        let length = numbers().map(|&it| digit_count(it) + 1).sum::<u32>() - 1;
        out.push(b'$');
        out.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
        out.extend_from_slice(b"\r\n");
        for &number in numbers() {
            let digit = |place: u32| b"0123456789abcdef"[(number >> (4 * place)) as usize & 15];
            out.extend((0..digit_count(number)).rev().map(digit));
            out.push(b'.');
        }
        out.pop();
        out.extend(b"\r\n");
    }
}

/// Makes the tickets of one connection, which has one call at a time.
#[derive(Clone, Copy)]
pub struct TicketIssuer {
    client: u64,
    /// The steady time of the last ticket, and of the present call's first. No two tickets have the same.
    latest: MonoTime,
    first_of_call: Option<MonoTime>,
}

impl TicketIssuer {
    /// `client` must be random.
    pub fn new(client: u64) -> Self {
        Self { client, latest: MonoTime(0), first_of_call: None }
    }

    /// No earlier ticket is waited for any more. So the nodes may free their receipts, and must refuse a late try.
    pub fn begin_call(&mut self) {
        self.first_of_call = None;
    }

    pub fn issue(&mut self, offset_us: u64, now: MonoTime) -> PartTicket {
        self.latest = now.max(MonoTime(self.latest.0 + 1));
        let first = *self.first_of_call.get_or_insert(self.latest);
        let number = self.latest.0.wrapping_add(offset_us);
        PartTicket {
            client: self.client ^ offset_us,
            number,
            oldest: number.saturating_sub(self.latest.0 - first.0),
            fence: 0,
            watches: Vec::new(),
            is_clients: false,
            is_share: false,
        }
    }
}

/// What one thread knows of the nodes' time of day.
#[derive(Default)]
pub struct TicketClock {
    /// There is none until the first answer, which comes with the first map.
    offset_us: Cell<Option<u64>>,
    /// By the last three answers. Their median counts, so that one wrong clock misleads nobody.
    samples: Cell<Option<[u64; 3]>>,
}

/// The offset that each node has asked of one login in a refusal, and when. Each user has a floor of its own, so that
/// holds for no other (journal/4140).
#[derive(Default)]
pub struct Corrections(RefCell<FxHashMap<Address, (u64, MonoTime)>>);

impl Corrections {
    pub fn forget_old(&self, now: MonoTime) {
        self.0.borrow_mut().retain(|_, (_, at)| now - *at < CORRECTION_LIFETIME);
    }
}

impl TicketClock {
    /// Whether any node has told the time.
    pub fn is_set(&self) -> bool {
        self.offset_us.get().is_some()
    }

    /// A node has told its time.
    pub fn handle_answer(&self, unix_us: u64, now: MonoTime) {
        let sample = unix_us.wrapping_sub(now.0);
        let [_, older, old] = self.samples.get().unwrap_or([sample; 3]);
        let mut samples = [older, old, sample];
        self.samples.set(Some(samples));
        samples.sort_unstable();
        let is_near = |offset: &u64| offset.abs_diff(samples[1]) <= TOLERATED_ERROR_US;
        self.offset_us.update(|offset| offset.filter(is_near).or(Some(samples[1])));
    }

    /// `node` has refused a number, and named one that it would take.
    pub fn handle_refusal(
        &self,
        node: &Address,
        login: &Corrections,
        accepted: u64,
        now: MonoTime,
    ) {
        let Some(offset_us) = self.offset_at(node, login) else { return };
        // The other refusals of the same round must not each begin a new client.
        let lead_us = now.0.wrapping_add(offset_us).checked_sub(accepted);
        if lead_us.is_none_or(|lead_us| lead_us > ROUND_US) {
            login.0.borrow_mut().insert(node.clone(), (accepted.wrapping_sub(now.0), now));
        }
    }

    pub fn offset_at(&self, node: &Address, login: &Corrections) -> Option<u64> {
        let offset_us = self.offset_us.get()?;
        Some(login.0.borrow().get(node).map_or(offset_us, |(corrected, _)| *corrected))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_is_written_as_it_was_read() {
        for word in ["0.1.0.0", "ffffffffffffffff.10.f.1.0.abc"] {
            let mut out = Vec::new();
            PartTicket::of_client(word.as_bytes()).unwrap().write(&mut out);
            assert_eq!(out, format!("${}\r\n{word}\r\n", word.len()).as_bytes());
        }
    }

    #[test]
    fn one_wrong_clock_moves_only_its_own_node_s_offset() {
        const TIME_US: u64 = 1 << 50;
        let (clock, now) = (TicketClock::default(), MonoTime(1000));
        let (wrong, right) = (Address::from("a:1"), Address::from("b:1"));
        for unix_us in [TIME_US, TIME_US / 2, TIME_US + 5] {
            clock.handle_answer(unix_us, now);
        }
        let login = Corrections::default();
        clock.handle_refusal(&wrong, &login, TIME_US / 2, now);
        assert_eq!(clock.offset_at(&right, &login), Some(TIME_US - 1000));
        assert_eq!(clock.offset_at(&wrong, &login), Some(TIME_US / 2 - 1000));
    }
}
