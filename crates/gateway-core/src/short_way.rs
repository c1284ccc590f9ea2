//! Forwards a client's lone, plain requests, and their replies, without waking its session (journal/2804).
//!
//! With thousands of clients, a session's memory is cold at each request, and to run it costs more than the system calls.
//! So an idle session with nothing unusual about it *lends* its socket to the short way.
//!
//! The short way decides nothing. It sends a first try, and passes on a reply that is no error. At any other event it
//! gives the socket back. The request is then still in the input, and the session takes it up with that try under way.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use bytes::Bytes;
use cluster::{HashSlot, MonoTime};
use commands::Route;
use resp::{ParseProgress, RequestArgs, RequestParser};
use tokio::sync::oneshot;

use crate::budget::{Account, Holding, STEP_BYTES};
use crate::frames;
use crate::link::{Link, PendingReplies, Replies, ReplyTaker};
use crate::nodes::{Address, LinkPool, Nodes};
use crate::part::{LIMITS, is_harmless_twice};
use crate::resends::ForwardedWrites;
use crate::shared_reads::{LONE_READ_HEAT, Rider, WantedRead};
use crate::socket::{InputTaker, SocketHandle};
use crate::tickets::{PartTicket, TicketIssuer};

/// Every client is charged this much anyway, so its account need not be told of a shorter request or reply.
const MAX_BYTES: usize = STEP_BYTES;

/// What the short way needs of a session.
pub struct Terms {
    pub socket: SocketHandle,
    pub pool: Rc<LinkPool>,
    pub account: Rc<Account>,
    /// Set if the client's library sends writes again.
    pub forwarded: Option<Rc<ForwardedWrites>>,
    /// There is none while the client's writes need its session.
    pub tickets: Option<TicketIssuer>,
}

/// The session's side. To drop this leaves the socket to the session again.
pub struct Loan(Rc<LentClient>);

/// What has happened during a loan.
pub struct LoanOutcome {
    pub heard_at: Option<MonoTime>,
    pub tickets: Option<TicketIssuer>,
    pub first_try: Option<FirstTry>,
}

/// A try that has been sent for the request at the start of the input.
pub struct FirstTry {
    pub request_bytes: usize,
    pub node: Address,
    pub link: Rc<Link>,
    pub ticket: Option<PartTicket>,
    pub pending: PendingReplies,
}

struct LentClient {
    socket: SocketHandle,
    pool: Rc<LinkPool>,
    account: Rc<Account>,
    forwarded: Option<Rc<ForwardedWrites>>,
    tickets: Cell<Option<TicketIssuer>>,
    /// The session must look at its client's path before any later request runs.
    look_at: Cell<MonoTime>,
    heard_at: Cell<Option<MonoTime>>,
    stage: RefCell<Stage>,
    queue: Rc<ShortWay>,
}

enum Stage {
    Idle,
    Sent(SentRequest),
    /// Its read, of so many bytes, rides with a shared request.
    Sharing(usize),
    /// The session must go on. It takes the try, to which the link's outcome is relayed.
    Ended(Option<Box<FirstTry>>, Option<oneshot::Sender<Replies>>),
}

struct SentRequest {
    bytes: usize,
    is_write: bool,
    node: Address,
    link: Rc<Link>,
    ticket: Option<PartTicket>,
    at: MonoTime,
}

/// The lent clients of one thread that have new input.
#[derive(Default)]
pub struct ShortWay {
    ready: RefCell<Vec<Rc<LentClient>>>,
    task: RefCell<Option<std::task::Waker>>,
}

impl ShortWay {
    pub fn lend(self: &Rc<Self>, terms: Terms) -> Loan {
        let Terms { socket, pool, account, forwarded, tickets } = terms;
        let client = Rc::new(LentClient {
            socket,
            pool,
            account,
            forwarded,
            tickets: tickets.into(),
            look_at: Cell::default(),
            heard_at: Cell::default(),
            stage: Stage::Idle.into(),
            queue: self.clone(),
        });
        client.socket.divert_input(Some(client.clone()));
        Loan(client)
    }

    /// It never returns.
    pub async fn run(&self, nodes: &Rc<Nodes>) {
        let (mut clients, mut parser) = (Vec::new(), RequestParser::default());
        poll_fn(|context| {
            self.task.borrow_mut().get_or_insert_with(|| context.waker().clone());
            let now = nodes.clock.now();
            std::mem::swap(&mut clients, &mut *self.ready.borrow_mut());
            let is_calm = nodes.pauses.aftermath(now).is_none() && nodes.stop.began().is_none();
            for client in clients.drain(..) {
                if !is_calm || client.forward(&mut parser, nodes).is_none() {
                    client.end();
                }
            }
            Poll::Pending
        })
        .await
    }
}

impl Loan {
    pub fn has_ended(&self) -> bool {
        matches!(*self.0.stage.borrow(), Stage::Ended(..))
    }

    pub fn set_next_look(&self, at: MonoTime) {
        self.0.look_at.set(at);
    }

    pub fn end(self) -> LoanOutcome {
        self.0.leave_stage();
        let Stage::Ended(first_try, _) = &mut *self.0.stage.borrow_mut() else {
            unreachable!("it has just ended")
        };
        LoanOutcome {
            heard_at: self.0.heard_at.get(),
            tickets: self.0.tickets.get(),
            first_try: first_try.take().map(|it| *it),
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.leave_stage();
        // A link and its waiters refer to each other.
        if let Stage::Ended(first_try, _) = &mut *self.0.stage.borrow_mut() {
            *first_try = None;
        }
    }
}

/// The slot of a request that is one part, and needs nothing before it but a ticket.
fn slot_if_plain(route: &Route) -> Option<HashSlot> {
    route.slot.filter(|_| route.is_plain && !route.crosses_slots && !route.may_block)
}

impl LentClient {
    /// Sends the request that is all of the input. It returns nothing, and has done nothing, if that needs the session.
    fn forward(self: &Rc<Self>, parser: &mut RequestParser, nodes: &Rc<Nodes>) -> Option<()> {
        let (socket, now) = (&self.socket, nodes.clock.now());
        let request = socket.input();
        let is_usual = matches!(*self.stage.borrow(), Stage::Idle)
            && socket.is_open_both_ways()
            && (socket.output_bytes() == 0)
            && (now < self.look_at.get())
            && (socket.state().reviewed_pause.get() == Some(nodes.pauses.woke_at()))
            && (request.len() <= MAX_BYTES)
            && request.starts_with(b"*");
        if !is_usual {
            return None;
        }
        let parsed = parser.parse(&request, &mut ParseProgress::default(), LIMITS).ok()??;
        let args =
            Some(parsed.args).filter(|it| !it.is_empty() && parsed.length == request.len())?;
        let route = commands::route(args).ok().filter(|_| args.split_ticket().0.is_none())?;
        let slot = slot_if_plain(&route)?;
        let node = nodes.owner(slot)?;
        let mut ticket = None;
        if !route.is_repeatable {
            ticket = self.admit_write((&request, &route, args), slot, &node, nodes)?;
        } else {
            self.forwarded.iter().for_each(|it| it.handle_input(request.len()));
        }
        self.heard_at.set(Some(now));
        socket.state().activity.command.set(Some(route.name));
        let read = WantedRead { request: &request, slot, pool: &self.pool, account: &self.account };
        if route.is_shareable()
            && let Some(key) = nodes.shared_reads.count(&read, LONE_READ_HEAT, now)
            && nodes.shared_reads.board(key, &read, self.clone())
        {
            self.stage.replace(Stage::Sharing(request.len()));
            return Some(());
        }
        let link = nodes.shared_link(&node, &self.pool);
        let write = |out: &mut Vec<u8>| match &ticket {
            Some(ticket) => ticket.write_before(&request, out),
            None => out.extend_from_slice(&request),
        };
        link.send_for(write, self.clone());
        let (bytes, is_write) = (request.len(), !route.is_repeatable);
        self.stage.replace(Stage::Sent(SentRequest {
            bytes,
            is_write,
            node,
            link,
            ticket,
            at: now,
        }));
        Some(())
    }

    /// The write's ticket, once a node has told the time. It returns nothing if the write needs the session.
    fn admit_write(
        &self,
        (request, route, args): (&[u8], &Route, RequestArgs<'_>),
        slot: HashSlot,
        node: &Address,
        nodes: &Rc<Nodes>,
    ) -> Option<Option<PartTicket>> {
        let mut tickets = self.tickets.get()?;
        if let Some(forwarded) = &self.forwarded
            && !forwarded.admit_lone_write(request, slot, is_harmless_twice(route, args))
        {
            return None;
        }
        tickets.begin_call();
        let offset_us = nodes.ticket_offset_at(node, &self.pool);
        let ticket = offset_us.map(|offset_us| tickets.issue(offset_us, nodes.clock.now()));
        self.tickets.set(Some(tickets));
        Some(ticket)
    }

    /// Whether the client has done nothing since it sent a request of so many bytes.
    fn still_awaits(&self, request_bytes: usize) -> bool {
        (self.socket.input().len() == request_bytes) && self.socket.is_open_both_ways()
    }

    fn finish_request(&self) {
        self.socket.state().activity.count_request();
        self.socket.end_exchange();
        self.forwarded.iter().for_each(|it| it.handle_pipeline_end());
    }

    fn end(&self) {
        self.leave_stage();
        self.socket.wake();
    }

    fn leave_stage(&self) {
        let mut stage = self.stage.borrow_mut();
        *stage = match std::mem::replace(&mut *stage, Stage::Idle) {
            ended @ Stage::Ended(..) => return *stage = ended,
            Stage::Idle | Stage::Sharing(_) => Stage::Ended(None, None),
            Stage::Sent(SentRequest { bytes, is_write, node, link, ticket, at }) => {
                let (relay, pending) = link.relayed_replies(at);
                let pending = pending.closing_if_dropped(is_write);
                let first_try = FirstTry { request_bytes: bytes, node, link, ticket, pending };
                Stage::Ended(Some(first_try.into()), Some(relay))
            }
        };
        self.socket.divert_input(None);
    }
}

impl InputTaker for LentClient {
    fn handle_input(self: Rc<Self>) {
        let queue = self.queue.clone();
        let mut ready = queue.ready.borrow_mut();
        if ready.is_empty() {
            queue.task.borrow().iter().for_each(|task| task.wake_by_ref());
        }
        ready.push(self);
    }
}

impl Rider for LentClient {
    fn handle_shared_reply(&self, reply: Option<&Bytes>) {
        let Stage::Sharing(request_bytes) = *self.stage.borrow() else { return };
        let Some(reply) = reply.filter(|_| self.still_awaits(request_bytes)) else {
            return self.end();
        };
        self.stage.replace(Stage::Idle);
        self.socket.push(reply.clone());
        self.finish_request();
        if self.socket.output_bytes() > MAX_BYTES {
            self.account.set(Holding::Output, self.socket.output_bytes());
            self.end();
        }
    }
}

impl ReplyTaker for LentClient {
    fn take_reply(&self, reply: &[u8]) -> bool {
        let mut stage = self.stage.borrow_mut();
        let Stage::Sent(sent) = &*stage else { return false };
        let is_usual =
            frames::is_final(reply) && (reply.len() <= MAX_BYTES) && self.still_awaits(sent.bytes);
        if is_usual {
            *stage = Stage::Idle;
            self.socket.push_copy(reply);
            self.finish_request();
        }
        is_usual
    }

    fn handle_outcome(&self, outcome: Replies) {
        self.end();
        if let Stage::Ended(_, relay) = &mut *self.stage.borrow_mut()
            && let Some(relay) = relay.take()
        {
            _ = relay.send(outcome);
        }
    }

    fn account(&self) -> &Account {
        &self.account
    }
}
