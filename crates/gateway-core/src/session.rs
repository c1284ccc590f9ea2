//! One client's requests, in their order.
//!
//! Those that only need forwarding are gathered into a *wave*, which goes to all its nodes at once. Any other
//! request runs by itself, once the wave before it has been answered.

use std::cell::LazyCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use commands::{
    INVALID_TICKET, MAX_KEPT_READ_BYTES, NOTHING_POPPED, Refusable, Route, refused_exec_error,
};
use resp::{OwnedArgs, ParseLimits, ParseProgress, ParsedRequest, RequestArgs, RequestParser};
use tokio::sync::oneshot;

use crate::budget::{Account, Holding};
use crate::caller::{Caller, Via};
use crate::client_io::{ClientIo, Dropped, Reading};
use crate::client_path::ClientOrigin;
use crate::connection::{self, Connection};
use crate::hangup::ClientStatus;
use crate::nodes::Nodes;
use crate::pacing::{Predecessors, SlotLoads};
use crate::part::{LIMITS, PART_BYTES, Part, Publishing, keep_reads};
use crate::short_way::{Loan, ShortWay};
use crate::socket::Socket;
use crate::split::{Joining, share_ticket, split};
use crate::subscriber::{Delivery, Subscriber, replies_with_no_subscription};
use crate::tickets::PartTicket;
use crate::transaction::{Guard, Transaction};
use crate::watch_reports::Receipts;
use crate::wide_reads::{MIN_SLICE_KEYS, can_be_sliced, read_in_slices};
use crate::{blocking, every_node, frames};

const LIMITS_BEFORE_LOGIN: ParseLimits = ParseLimits { bytes: 16 << 10, words: 16 };
/// A wave has as many requests as would get this much in replies, going by the wave before it.
const WAVE_BYTES: usize = 1 << 20;
const FIRST_WAVE_REQUESTS: usize = 16;
const MAX_WAVE_REQUESTS: usize = 1024;
/// A gateway that is told to stop lets a pipeline or a transaction go on for this long. A library would send all of
/// a pipeline again that was cut, or a transaction without its watch.
const STOP_GRACE: Duration = Duration::from_secs(1);
/// It waits this long for the next piece of a pipeline. A library that timed out in that time would repeat it all.
const NEXT_PIECE_TIME: Duration = Duration::from_millis(50);

const NOT_IN_TRANSACTION: &str = "ERR Command not allowed inside a transaction";

pub struct Session {
    nodes: Rc<Nodes>,
    short_way: Rc<ShortWay>,
    io: ClientIo,
    parser: RequestParser,
    progress: ParseProgress,
    account: Rc<Account>,
    commands: SessionCommands,
    subscriber: Option<Subscriber>,
    receipts: Receipts,
    wave: Wave,
    /// How many requests have been taken since the session last waited for one.
    pipeline_requests: usize,
    /// Whether more than one had been taken before that wait.
    was_pipelining: bool,
    is_closing: bool,
}

/// What the requests that run by themselves work on.
struct SessionCommands {
    connection: Connection,
    transaction: Transaction,
    /// The ticket that the client has sent with the running request.
    ticket: Option<PartTicket>,
}

#[derive(Default)]
struct Wave {
    /// Each request, and how many of `parts` are its own. One with none is the same read as the request before it.
    requests: Vec<(Joining, usize)>,
    parts: Vec<Part>,
    predecessors: Predecessors,
    most_requests: usize,
    /// Whether the last wave had a reply that its lane would not have kept for a read.
    had_long_reply: bool,
}

/// What the start of the input calls for.
enum NextStep {
    RunWave,
    Read,
    Refuse(String),
    /// As in Redis, this ends the transaction, and drops the watches even if there is no `MULTI`.
    RefuseExec(String),
    RunAlone(Route, OwnedArgs),
}

impl Session {
    pub fn new(
        socket: Socket,
        origin: ClientOrigin,
        nodes: Rc<Nodes>,
        short_way: Rc<ShortWay>,
    ) -> Self {
        let account = Rc::new(Account::open(&nodes.gateway.budget));
        let status = Rc::new(ClientStatus::new(socket.state().clone()));
        let connection = Connection::new(nodes.clone(), account.clone(), status.clone(), origin);
        Self {
            io: ClientIo::new(
                socket,
                account.clone(),
                status,
                connection.forwarded.clone(),
                &nodes,
            ),
            nodes,
            short_way,
            pipeline_requests: 0,
            was_pipelining: false,
            parser: RequestParser::default(),
            progress: ParseProgress::default(),
            account,
            commands: SessionCommands {
                connection,
                transaction: Transaction::default(),
                ticket: None,
            },
            subscriber: None,
            receipts: Receipts::default(),
            wave: Wave { most_requests: FIRST_WAVE_REQUESTS, ..Wave::default() },
            is_closing: false,
        }
    }

    /// Serves the client until it has logged in, and returns whether it did. It is closed once it is `displaced`, or
    /// `time` after its first byte, but never while it waits for the cluster.
    pub async fn await_login(
        &mut self,
        time: Duration,
        mut displaced: oneshot::Receiver<()>,
    ) -> bool {
        tokio::select! {
            biased;
            outcome = self.io.transfer(Reading::ForRequest) => if outcome.is_err() {
                return false;
            },
            _ = &mut displaced => return false,
        }
        // If no password is needed, the first request may be as long as any. An error is met again by that request.
        let without_password = self.commands.connection.log_in_anonymously();
        if beside_transfers(&mut self.io, Reading::Ahead, without_password).await.is_err() {
            return false;
        }
        let clock = self.nodes.clock.clone();
        let mut expulsion = std::pin::pin!(clock.until(clock.now() + time, displaced));
        while self.commands.connection.caller.is_none() {
            let Ok(reading) = self.run_requests().await else { return false };
            if self.commands.connection.caller.is_some() {
                break;
            }
            let await_client = async {
                match reading {
                    _ if self.is_closing => self.io.close().await,
                    Some(reading) => self.await_event(reading).await,
                    None => Ok(()),
                }
            };
            let may_go_on = tokio::select! {
                biased;
                _ = &mut expulsion => false,
                outcome = await_client => outcome.is_ok(),
            };
            if !may_go_on || self.is_closing {
                return false;
            }
        }
        true
    }

    /// Serves the client to the end. Whatever has been forwarded is answered, unless the client has given up on it.
    pub async fn run(mut self) {
        self.io.handle_login();
        let outcome = self.serve().await;
        // The node must not go on counting a subscriber that is only being read to its end.
        self.subscriber = None;
        self.io.drop_claims();
        let nodes = self.nodes.clone();
        let receipts = std::mem::take(&mut self.receipts);
        let open_link = std::mem::take(&mut self.commands.transaction).leave(&receipts, &nodes);
        let end_marks = receipts.finish(open_link, self.io.has_left_in_calm(), &nodes.clock);
        let close = async move {
            if outcome.is_ok() {
                _ = self.io.close().await;
            }
            let forwarded = self.commands.connection.forwarded.clone();
            drop(self);
            forwarded.await_crossed_reset().await;
        };
        // The box keeps this from doubling the memory of every session.
        Box::pin(async { tokio::join!(biased; end_marks, close) }).await;
    }

    async fn serve(&mut self) -> Result<(), Dropped> {
        let nodes = self.nodes.clone();
        let mut stop = std::pin::pin!(nodes.stop.wait());
        let stop_deadline = || nodes.stop.began().map(|began| began + STOP_GRACE);
        while !self.is_closing
            && stop_deadline().is_none_or(|deadline| nodes.clock.now() < deadline)
        {
            let Some(reading) = self.run_requests().await? else { continue };
            let is_idle = !self.io.has_input() && !self.commands.transaction.is_under_way();
            match stop_deadline() {
                None if let Some(loan) = self.lend_socket(reading) => {
                    tokio::select! {
                        biased;
                        () = self.io.await_return(&loan) => {}
                        () = &mut stop => {}
                    }
                    self.take_back(loan).await?;
                }
                None => tokio::select! {
                    biased;
                    () = &mut stop => {}
                    outcome = self.await_event(reading) => outcome?,
                },
                // The last replies are kept back meanwhile, so that the client begins no further pipeline.
                Some(_)
                    if is_idle
                        && self.was_pipelining
                        && self.commands.connection.forwarded.may_continue() =>
                {
                    self.is_closing = !self.io.read_within(NEXT_PIECE_TIME).await?;
                }
                Some(_) if is_idle => break,
                Some(deadline) => tokio::select! {
                    biased;
                    () = nodes.clock.sleep_until(deadline) => {}
                    outcome = self.await_event(reading) => outcome?,
                },
            }
        }
        Ok(())
    }

    /// Leaves the next requests to the short way, if they are likely to come alone and need nothing of the session.
    fn lend_socket(&mut self, reading: Reading) -> Option<Loan> {
        let is_plain = (reading == Reading::ForRequest)
            && !self.was_pipelining
            && self.subscriber.is_none()
            && !self.commands.transaction.is_open();
        let caller = self.commands.connection.caller.as_ref().filter(|_| is_plain)?;
        Some(self.short_way.lend(caller.terms(self.io.idle_socket()?)))
    }

    /// Finishes the request that the short way has sent, if there is one.
    async fn take_back(&mut self, loan: Loan) -> Result<(), Dropped> {
        let outcome = loan.end();
        self.io.handle_return(&outcome);
        let caller = self.commands.connection.caller.as_mut().expect("the client has logged in");
        caller.restore_tickets(outcome.tickets);
        if let Some(first_try) = outcome.first_try {
            assert!(matches!(self.gather_wave(), NextStep::RunWave), "it has been forwarded");
            let caller = self.commands.connection.caller.as_mut().expect("it has lent its socket");
            let call = Box::pin(caller.take_up(&mut self.wave.parts, first_try));
            beside_transfers(&mut self.io, Reading::Ahead, call).await?;
            self.answer_wave();
            self.handle_step_end();
        }
        Ok(())
    }

    /// Runs a wave, or else one request by itself. Returns what to wait for, unless more can be run at once.
    async fn run_requests(&mut self) -> Result<Option<Reading>, Dropped> {
        self.io.settle_doubt().await?;
        // The commands of an open transaction are no longer in the input, so the claims wait for its end.
        if !self.commands.transaction.is_open() && self.io.has_left_slow_pipeline() {
            Box::pin(self.claim_left_writes()).await?;
        }
        if self.io.is_output_full() {
            let has_advanced = Box::pin(self.io.review_claims()).await?;
            return Ok((!has_advanced).then_some(Reading::Ahead));
        }
        if self.refuse_surplus() {
            return Ok(None);
        }
        let next = self.gather_wave();
        self.note_queue(&next);
        if self.io.is_suspect() && self.may_write(&next) {
            Box::pin(self.io.probe()).await?;
        }
        match next {
            NextStep::RunWave if self.account.is_evicted() => return Err(Dropped),
            NextStep::RunWave => self.run_wave().await?,
            NextStep::Read if self.io.has_hung_up() => self.is_closing = true,
            NextStep::Read => {
                if !self.io.has_input() {
                    if self.pipeline_requests > 0 {
                        self.was_pipelining = self.pipeline_requests > 1;
                    }
                    self.pipeline_requests = 0;
                    self.io.handle_input_drained();
                    self.commands.connection.forwarded.handle_pipeline_end();
                }
                return Ok(Some(Reading::ForRequest));
            }
            NextStep::Refuse(error) => {
                self.commands.transaction.mark_dirty();
                self.io.push(frames::error(&error));
            }
            NextStep::RefuseExec(error) => {
                if let Some(caller) = &mut self.commands.connection.caller {
                    let ending = Box::pin(self.commands.transaction.end(caller));
                    beside_transfers(&mut self.io, Reading::Ahead, ending).await?;
                }
                self.io.push(frames::error(&refused_exec_error(&error)));
            }
            NextStep::RunAlone(route, args) => {
                let entry = self.commands.connection.entry.clone();
                entry.is_blocked.set(route.may_block);
                Box::pin(self.run_alone(&route, args.as_args())).await?;
                entry.is_blocked.set(false);
                entry.is_subscriber.set(self.subscriber.is_some());
                entry.is_queueing.set(self.commands.transaction.is_open());
                self.is_closing |= entry.must_close.get();
                if matches!(
                    route.name,
                    "auth" | "hello" | "reset" | "client|setname" | "client|setinfo"
                ) {
                    self.commands.connection.update_labels();
                }
            }
        }
        self.handle_step_end();
        Ok(None)
    }

    async fn claim_left_writes(&mut self) -> Result<(), Dropped> {
        match &self.commands.connection.caller {
            Some(caller) if self.io.read_to_end().await? => {
                beside_transfers(&mut self.io, Reading::Ahead, caller.claim_left_writes(&[]))
                    .await?
            }
            _ => self.io.drop_claims(),
        }
        Ok(())
    }

    /// Answers the first requests with `OVERLOADED`, if they have queued too long. Returns whether it has.
    fn refuse_surplus(&mut self) -> bool {
        let Self { io, parser, progress, commands, nodes, .. } = self;
        let (conn, (offset, _)) = (io.socket().id, io.socket().state().unconsumed());
        if !nodes.overload.is_surplus(conn, offset)
            || commands.connection.caller.is_none()
            || commands.transaction.is_under_way()
            || self.subscriber.is_some()
        {
            return false;
        }
        *progress = ParseProgress::default();
        let (input, mut used, mut replies) = (io.input(), 0, Vec::new());
        let forwarded = Some(&commands.connection.forwarded).filter(|it| it.is_needed());
        while nodes.overload.is_surplus(conn, offset + used as u64)
            && let Some(refused) = Refusable::find(parser, &input[used..], forwarded.is_some())
            && (forwarded.zip(refused.slot).filter(|_| refused.is_bare_write))
                .is_none_or(|(forwarded, slot)| forwarded.admit_refusal(refused.input, slot))
        {
            refused.write_replies(backlog::OVERLOADED_ERROR, &mut replies);
            used += refused.input.len();
            self.pipeline_requests += refused.requests as usize;
        }
        drop(input);
        if used > 0 {
            io.consume(used);
            io.push(replies.into());
            nodes.overload.handle_refusals();
        }
        used > 0
    }

    /// Tells the surveys what the client's input now waits for.
    fn note_queue(&self, next: &NextStep) {
        let (socket, overload) = (self.io.socket(), &self.nodes.overload);
        let queue = &socket.state().queue;
        match next {
            NextStep::RunWave => {
                queue.has_read.set(self.wave.parts.iter().any(|part| part.is_repeatable));
            }
            NextStep::RunAlone(route, _) if !route.may_block => {}
            NextStep::Read => {
                return overload.handle_drained(socket.id, queue, socket.state().unconsumed().0);
            }
            _ => return,
        }
        queue.is_working.set(true);
        if self.io.has_input() {
            overload.handle_queue();
        }
    }

    fn handle_step_end(&mut self) {
        self.io.socket().state().queue.is_working.set(false);
        if self.io.has_input() {
            self.nodes.overload.handle_queue();
        }
        self.account.set(Holding::Replies, 0);
        self.is_closing |= self.commands.connection.caller.as_ref().is_some_and(Caller::must_close);
    }

    fn may_write(&self, step: &NextStep) -> bool {
        match step {
            NextStep::RunWave => self.wave.parts.iter().any(|part| !part.is_repeatable),
            NextStep::RunAlone(route, _) => !route.is_repeatable || route.name == "exec",
            NextStep::Read | NextStep::Refuse(_) | NextStep::RefuseExec(_) => false,
        }
    }

    /// Whether the latest request came by itself, so that a library that tries it again repeats nothing else.
    fn is_lone_request(&self) -> bool {
        self.pipeline_requests == 1 && !self.io.has_input()
    }

    /// Waits for the client, or for a message to it.
    async fn await_event(&mut self, reading: Reading) -> Result<(), Dropped> {
        let Some(subscriber) = self.subscriber.as_mut().filter(|_| !self.io.is_output_full())
        else {
            return self.io.transfer(reading).await;
        };
        let mut delivery = tokio::select! {
            biased;
            outcome = self.io.transfer(reading) => return outcome,
            delivery = subscriber.receive() => delivery,
        };
        while let Some(Delivery::ForClient(message)) = delivery {
            self.io.push(message);
            if !subscriber.has_more() || self.io.is_output_full() {
                return Ok(());
            }
            delivery = subscriber.receive().await;
        }
        self.is_closing = true;
        Ok(())
    }

    /// Takes the first request from the input, along with those that can be in one wave with it.
    fn gather_wave(&mut self) -> NextStep {
        let Self { io, parser, progress, commands, wave, .. } = self;
        let caller = commands.connection.caller.as_ref();
        let limits = if caller.is_some() { LIMITS } else { LIMITS_BEFORE_LOGIN };
        let is_plain = !commands.transaction.is_open()
            && !self.subscriber.as_ref().is_some_and(Subscriber::is_restricted);
        let (input, mut used) = (io.input(), 0);
        let mut has_met_ticket = false;
        let most_parts = LazyCell::new(|| self.nodes.gateway.budget.spare_bytes() / PART_BYTES);
        let mut loads = SlotLoads::new(!wave.had_long_reply);
        let next = loop {
            let is_first = wave.parts.is_empty();
            let is_long = wave.requests.len() >= wave.most_requests || used >= WAVE_BYTES;
            let is_costly =
                wave.parts.len() >= FIRST_WAVE_REQUESTS && wave.parts.len() >= *most_parts;
            if !is_first && (is_long || is_costly) {
                break NextStep::RunWave;
            }
            let ParsedRequest { args, length } =
                match parser.parse(&input[used..], progress, limits) {
                    Ok(Some(request)) => request,
                    Ok(None) if is_first => break NextStep::Read,
                    Ok(None) => break NextStep::RunWave,
                    Err(_) if !is_first => {
                        *progress = ParseProgress::default();
                        break NextStep::RunWave;
                    }
                    Err(bad) => {
                        self.is_closing = true;
                        break NextStep::Refuse(format!("ERR Protocol error: {bad}"));
                    }
                };
            if args.is_empty() {
                used += length;
                continue;
            }
            let (ticket, args) = args.split_ticket();
            let (route, ticket) = match ticket.map(PartTicket::of_client) {
                Some(None) => (Err(INVALID_TICKET.to_owned()), None),
                ticket => (commands::route(args), ticket.flatten()),
            };
            has_met_ticket |= ticket.is_some();
            let is_too_wide = |route: &Route| {
                args.len() > MIN_SLICE_KEYS
                    && can_be_sliced(route, &self.nodes.gateway)
                    && args.len() > *most_parts
            };
            let is_forwarded = |route: &Route| {
                caller.is_some() && is_plain && is_only_forwarded(route) && !is_too_wide(route)
            };
            if !is_first
                && !route.as_ref().is_ok_and(|it| {
                    is_forwarded(it)
                        && wave.admits(it, Publishing::of(it, args, &self.nodes.gateway.scripts))
                })
            {
                break NextStep::RunWave;
            }
            let request = &input[used..used + length];
            used += length;
            self.pipeline_requests += 1;
            io.activity().count_request();
            io.activity().command.set(route.as_ref().ok().map(|route| route.name));
            let route = match route {
                Ok(route) if is_forwarded(&route) => route,
                Ok(route) => {
                    let mut owned = OwnedArgs::default();
                    args.iter().for_each(|word| owned.push(word));
                    commands.ticket = ticket;
                    break NextStep::RunAlone(route, owned);
                }
                Err(error) if args[0].eq_ignore_ascii_case(b"exec") => {
                    break NextStep::RefuseExec(error);
                }
                Err(error) => {
                    // A web page can make a browser send HTTP to loopback, with commands in its body.
                    self.is_closing = args[0].eq_ignore_ascii_case(b"post")
                        || args[0].eq_ignore_ascii_case(b"host:");
                    break NextStep::Refuse(error);
                }
            };
            if wave.parts.last().is_some_and(|it| it.is_shareable() && (it.request == request)) {
                wave.requests.push((Joining::Whole, 0));
                continue;
            }
            let is_bare = ticket.is_none() && request.starts_with(b"*");
            let request =
                if is_bare { Bytes::copy_from_slice(request) } else { frames::request_of(args) };
            let part_count = wave.parts.len();
            let joining = split(&route, args, request, &self.nodes.gateway, &mut wave.parts);
            let parts = &mut wave.parts[part_count..];
            share_ticket(ticket.as_ref(), parts);
            parts.iter().for_each(|part| wave.predecessors.add(part));
            let is_full = !loads.add(parts);
            wave.requests.push((joining, wave.parts.len() - part_count));
            if is_full {
                break NextStep::RunWave;
            }
        };
        drop(input);
        if loads.calls_for_kept_reads() {
            keep_reads(&mut wave.parts);
        }
        io.consume(used);
        if has_met_ticket {
            io.handle_ticket();
        }
        self.account.set(Holding::Replies, used + wave.parts.len() * PART_BYTES);
        next
    }

    async fn run_wave(&mut self) -> Result<(), Dropped> {
        let caller = self.commands.connection.caller.as_mut().expect("the client has logged in");
        let (count, began) = (self.wave.requests.len(), self.nodes.clock.now());
        beside_transfers(
            &mut self.io,
            Reading::Ahead,
            caller.call_all(&mut self.wave.parts, Via::Shared),
        )
        .await?;
        self.answer_wave();
        let most_requests =
            self.nodes.overload.most_requests(count, self.nodes.clock.now() - began);
        self.wave.most_requests = self.wave.most_requests.min(most_requests);
        Ok(())
    }

    fn answer_wave(&mut self) {
        let is_lone = self.is_lone_request();
        let Self { io, commands, wave, .. } = self;
        let (mut parts, count, mut reply_bytes) = (&mut wave.parts[..], wave.requests.len(), 1);
        wave.had_long_reply = false;
        let (mut requests, mut copied) = (wave.requests.drain(..).peekable(), None);
        while let Some((joining, part_count)) = requests.next() {
            let own = parts.split_off_mut(..part_count).expect("each request has its parts");
            let reply = copied.take().unwrap_or_else(|| joining.join(own));
            copied = requests.peek().filter(|(_, count)| *count == 0).map(|_| reply.clone());
            reply_bytes += reply.len();
            wave.had_long_reply |= reply.len() > MAX_KEPT_READ_BYTES;
            io.push(if is_lone { reply } else { commands.connection.prevent_resend(reply) });
        }
        drop(requests);
        wave.most_requests = (count * WAVE_BYTES / reply_bytes)
            .clamp(1, MAX_WAVE_REQUESTS.min(FIRST_WAVE_REQUESTS * count));
        wave.parts.clear();
        wave.predecessors = Predecessors::None;
        wave.parts.shrink_to(FIRST_WAVE_REQUESTS);
        wave.requests.shrink_to(FIRST_WAVE_REQUESTS);
    }

    async fn run_alone(&mut self, route: &Route, args: RequestArgs<'_>) -> Result<(), Dropped> {
        let (Self { io, commands, .. }, name) = (&mut *self, route.name);
        if commands.connection.caller.is_none()
            && !matches!(name, "auth" | "hello" | "quit" | "reset")
            && let Err(error) = commands.connection.log_in_anonymously().await
        {
            io.push(error);
            return Ok(());
        }
        let subscribes =
            matches!(name, "subscribe" | "psubscribe" | "unsubscribe" | "punsubscribe");
        let is_restricted = self.subscriber.as_ref().is_some_and(Subscriber::is_restricted);
        if matches!(name, "quit" | "reset") {
            self.commands.give_up_watch().await;
        }
        let reply = match name {
            "quit" => {
                self.is_closing = true;
                frames::OK
            }
            "reset" => {
                self.subscriber = None;
                self.commands.transaction = Transaction::default();
                self.commands.connection.reset();
                _ = self.commands.connection.log_in_anonymously().await;
                self.account.set(Holding::Queue, 0);
                Bytes::from_static(b"+RESET\r\n")
            }
            "unsubscribe" | "punsubscribe"
                if self.subscriber.is_none() && !self.commands.transaction.is_open() =>
            {
                replies_with_no_subscription(name, args, self.commands.connection.protocol())
            }
            _ if is_restricted || (subscribes && !self.commands.transaction.is_open()) => {
                return self.run_as_subscriber(args).await;
            }
            _ if blocking::takes_element(route)
                && !self.commands.transaction.is_open()
                && self.io.may_be_gone().await? =>
            {
                frames::error(NOTHING_POPPED)
            }
            _ if route.may_block && self.subscriber.is_some() => {
                self.wait_as_subscriber(route, args).await?
            }
            _ => {
                let reading = if route.may_block { Reading::BehindWait } else { Reading::Ahead };
                beside_transfers(&mut self.io, reading, self.commands.run(route, args)).await?
            }
        };
        if let Some((subscriber, caller)) =
            self.subscriber.as_mut().zip(self.commands.connection.caller.as_ref())
            && subscriber.follow_login(&caller.pool)
        {
            self.await_end_of_command().await?;
        }
        if !self.is_lone_request() {
            self.io.push(self.commands.connection.prevent_resend(reply));
        } else if route.may_block && reply.starts_with(b"-UNCERTAIN") {
            // A close means the same, and is what a worker for a single Redis recovers from (journal/1312).
            self.is_closing = true;
        } else {
            self.io.push(reply);
        }
        self.commands.transaction.start_reports(&mut self.io, &self.receipts, &self.nodes);
        if name == "client|setinfo" {
            self.commands.connection.forwarded.set_socket(|| self.io.shared_socket());
        }
        Ok(())
    }

    /// Runs a blocking command, and passes messages on meanwhile, as RESP3 allows.
    async fn wait_as_subscriber(
        &mut self,
        route: &Route,
        args: RequestArgs<'_>,
    ) -> Result<Bytes, Dropped> {
        let Self { io, commands, subscriber, is_closing, .. } = self;
        let subscriber = subscriber.as_mut().expect("the client has subscribed");
        let mut wait = std::pin::pin!(commands.run(route, args));
        io.set_working(true);
        loop {
            let takes_messages = !*is_closing && !io.is_output_full();
            tokio::select! {
                biased;
                reply = &mut wait => {
                    io.set_working(false);
                    return Ok(reply);
                }
                outcome = io.transfer(Reading::BehindWait) => if let Err(error) = outcome {
                    wait.await;
                    return Err(error);
                },
                delivery = subscriber.receive(), if takes_messages => match delivery {
                    Some(Delivery::ForClient(message)) => io.push(message),
                    Some(Delivery::EndOfCommand) | None => {
                        *is_closing = true;
                        io.end_waits();
                    }
                },
            }
        }
    }

    async fn run_as_subscriber(&mut self, args: RequestArgs<'_>) -> Result<(), Dropped> {
        let caller = self.commands.connection.caller.as_mut().expect("the client has logged in");
        let subscriber = match self.subscriber.take() {
            Some(subscriber) => subscriber,
            None => Subscriber::open(caller).await,
        };
        self.subscriber.insert(subscriber).send(&frames::request_of(args));
        self.await_end_of_command().await?;
        self.subscriber.take_if(|it| !it.has_subscriptions());
        Ok(())
    }

    async fn await_end_of_command(&mut self) -> Result<(), Dropped> {
        let subscriber = self.subscriber.as_mut().expect("it has been sent a command");
        loop {
            while self.io.is_output_full() {
                self.io.transfer(Reading::Ahead).await?;
            }
            match beside_transfers(&mut self.io, Reading::Ahead, subscriber.receive()).await? {
                Some(Delivery::ForClient(frame)) => self.io.push(frame),
                Some(Delivery::EndOfCommand) => return Ok(()),
                None => {
                    self.is_closing = true;
                    return Ok(());
                }
            }
        }
    }
}

impl Wave {
    /// Whether a request that only needs forwarding may go out together with those that the wave has.
    fn admits(&self, route: &Route, publishing: Publishing) -> bool {
        let Some(last) = self.parts.last() else { return true };
        // A message must follow the writes before it, and a script with no declared key may use any.
        match (last.slot, route.slot) {
            (Some(_), Some(_)) => {
                (publishing != Publishing::Likely) || self.predecessors.are_all_in(route.slot)
            }
            (None, None) => !last.is_script() && !route.name.starts_with("eval"),
            _ => false,
        }
    }
}

/// `PUBSUB` asks every node, but in a transaction it can only ask that transaction's.
fn is_only_forwarded(route: &Route) -> bool {
    !runs_alone(route) && !route.name.starts_with("pubsub|")
}

/// Whether a request needs more than to be forwarded over a shared link.
fn runs_alone(route: &Route) -> bool {
    if route.slot.is_some() {
        return route.may_block || matches!(route.name, "watch" | "ssubscribe" | "sunsubscribe");
    }
    // A command that changes its connection must never reach a shared link, so this lists those that do not.
    let command = route.name.split('|').next().unwrap_or(route.name);
    route.name == "stripewell|gateway"
        || !matches!(
            command,
            "ping"
                | "echo"
                | "time"
                | "select"
                | "publish"
                | "pubsub"
                | "eval"
                | "evalsha"
                | "eval_ro"
                | "evalsha_ro"
                | "wait"
                | "role"
                | "command"
                | "config"
                | "memory"
                | "object"
                | "slowlog"
                | "latency"
                | "acl"
                | "stripewell"
                | "clusterscan"
                | "spublish"
        )
}

/// Runs `work`, and meanwhile writes to the client and reads ahead.
async fn beside_transfers<T>(
    io: &mut ClientIo,
    reading: Reading,
    work: impl Future<Output = T>,
) -> Result<T, Dropped> {
    let mut work = std::pin::pin!(work);
    io.set_working(true);
    loop {
        tokio::select! {
            biased;
            outcome = &mut work => {
                io.set_working(false);
                return Ok(outcome);
            }
            outcome = io.transfer(reading) => if let Err(error) = outcome {
                // To drop the work would reset links that others share, even if it was about to end.
                work.await;
                return Err(error);
            },
        }
    }
}

impl SessionCommands {
    /// A program may well give a watch up by closing its client.
    async fn give_up_watch(&mut self) {
        if let Some(caller) = &mut self.connection.caller {
            self.transaction.unwatch(caller).await;
        }
    }

    async fn run(&mut self, route: &Route, args: RequestArgs<'_>) -> Bytes {
        let Self { connection, transaction, ticket } = self;
        let ticket = ticket.take();
        let command = route.name.split('|').next().unwrap_or(route.name);
        match command {
            _ if transaction.is_open() => {}
            "auth" | "hello" => {
                let before = connection.identity();
                let reply = match command {
                    "auth" => connection.auth(args).await,
                    _ => connection.hello(args).await,
                };
                if connection.identity() != before {
                    transaction.handle_new_login();
                }
                return reply;
            }
            "cluster" => return connection.cluster(route.name, args).await,
            "client" => return connection.client(route.name, args).await,
            _ => {}
        }
        let marked_since = connection.marked_since(args).filter(|_| ticket.is_none());
        let caller = connection.caller.as_mut().expect("the client has logged in");
        match route.name {
            "multi" => transaction.begin(),
            "exec" => transaction.execute(caller, Guard { marked_since, ticket }).await,
            "discard" => transaction.discard(caller).await,
            "watch" => transaction.watch(caller, route, args, Guard { marked_since, ticket }).await,
            _ if transaction.is_open()
                && (route.may_block || route.name == "unwatch" || !runs_alone(route)) =>
            {
                transaction.enqueue(caller, route, args).await
            }
            _ if transaction.is_open() => {
                transaction.mark_dirty();
                frames::error(NOT_IN_TRANSACTION)
            }
            "unwatch" => transaction.unwatch(caller).await,
            "info" => connection::info(caller, args).await,
            "scan" => every_node::scan(caller, args).await,
            "keys" => every_node::list_keys(caller, args).await,
            "pubsub|channels" | "pubsub|shardchannels" => {
                every_node::list_channels(caller, args).await
            }
            "pubsub|numsub" | "pubsub|shardnumsub" => {
                every_node::count_subscribers(caller, args).await
            }
            "dbsize" | "pubsub|numpat" => every_node::add_up(caller, args).await,
            "randomkey" => every_node::random_key(caller, args).await,
            "flushall" | "flushdb" => every_node::flush(caller, args).await,
            "script|load" => every_node::load_script(caller, args).await,
            "script|flush" => every_node::flush_scripts(caller, args).await,
            "script|exists" => every_node::find_scripts(caller, args).await,
            "asking" | "readonly" | "readwrite" => frames::OK,
            _ if route.may_block => blocking::run(caller, route, args, ticket).await,
            name if runs_alone(route) => connection::unsupported(name),
            _ if can_be_sliced(route, &caller.nodes.gateway) => {
                read_in_slices(caller, route, args).await
            }
            // This is the request that the client was logged in for.
            _ => {
                let mut parts = Vec::new();
                let joining =
                    split(route, args, frames::request_of(args), &caller.nodes.gateway, &mut parts);
                share_ticket(ticket.as_ref(), &mut parts);
                caller.call_all(&mut parts, Via::Shared).await;
                joining.join(&mut parts)
            }
        }
    }
}
