//! One client's requests, in their order.
//!
//! Those that only need forwarding are gathered into a *wave*, which goes to all its nodes at once. Any other
//! request runs by itself, once the wave before it has been answered.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use auth::BoxedStream;
use bytes::Bytes;
use commands::{MAX_REQUEST_BYTES, Route};
use resp::{OwnedArgs, ParseLimits, ParseProgress, ParsedRequest, RequestArgs, RequestParser};

use crate::budget::{Account, Holding};
use crate::caller::{Part, Via};
use crate::client_io::{ClientIo, Reading};
use crate::connection::{self, Connection};
use crate::nodes::Nodes;
use crate::split::{Joining, split};
use crate::subscriber::{Delivery, Subscriber};
use crate::transaction::Transaction;
use crate::{blocking, every_node, frames};

/// These are no more than a node's, so no client can make a node close a link that others share.
const LIMITS: ParseLimits = ParseLimits { bytes: MAX_REQUEST_BYTES as u32, words: 1 << 20 };
const LIMITS_BEFORE_LOGIN: ParseLimits = ParseLimits { bytes: 16 << 10, words: 16 };
/// A wave has as many requests as would get this much in replies, going by the wave before it.
const WAVE_BYTES: usize = 1 << 20;
const FIRST_WAVE_REQUESTS: usize = 16;
const MAX_WAVE_REQUESTS: usize = 1024;

const NO_CLUSTER: &str = "ERR This instance has cluster support disabled";
const NOT_IN_TRANSACTION: &str = "ERR Command not allowed inside a transaction";

pub struct Session {
    io: ClientIo,
    parser: RequestParser,
    progress: ParseProgress,
    account: Rc<Account>,
    commands: SessionCommands,
    subscriber: Option<Subscriber>,
    wave: Wave,
    is_closing: bool,
}

/// What the requests that run by themselves work on.
struct SessionCommands {
    connection: Connection,
    transaction: Transaction,
}

#[derive(Default)]
struct Wave {
    /// Each request, and how many of `parts` are its own.
    requests: Vec<(Joining, usize)>,
    parts: Vec<Part>,
    most_requests: usize,
    /// Whether one has run since the input was last found to have no complete request.
    has_run: bool,
}

/// What comes after a wave.
enum NextStep {
    /// More requests may be complete.
    AnotherWave,
    Read,
    Refuse(String),
    RunAlone(Route, OwnedArgs),
}

impl Session {
    pub fn new(stream: BoxedStream, nodes: Rc<Nodes>) -> Self {
        let (account, has_hung_up) =
            (Rc::new(Account::open(&nodes.gateway.budget)), Rc::<Cell<_>>::default());
        let connection = Connection::new(nodes, account.clone(), has_hung_up.clone());
        Self {
            io: ClientIo::new(stream, account.clone(), has_hung_up),
            parser: RequestParser::default(),
            progress: ParseProgress::default(),
            account,
            commands: SessionCommands { connection, transaction: Transaction::default() },
            subscriber: None,
            wave: Wave { most_requests: FIRST_WAVE_REQUESTS, ..Wave::default() },
            is_closing: false,
        }
    }

    /// Serves the client until it has logged in, and returns whether it did within `time` of its first byte.
    pub async fn await_login(&mut self, time: Duration) -> bool {
        if self.io.transfer(Reading::ForRequest).await.is_err() {
            return false;
        }
        let log_in = async {
            // If no password is needed, the first request may be as long as any. An error is met again by that request.
            _ = self.commands.connection.log_in_anonymously().await;
            while self.commands.connection.caller.is_none() && !self.is_closing {
                self.step().await?;
            }
            self.flush_if_closing().await
        };
        matches!(tokio::time::timeout(time, log_in).await, Ok(Ok(()))) && !self.is_closing
    }

    /// A gateway that is told to stop answers what it has forwarded, and runs no more.
    pub async fn run(mut self) {
        self.io.handle_login();
        let caller = self.commands.connection.caller.as_ref().expect("the client has logged in");
        let mut stopping = caller.nodes.gateway.stopping.clone();
        let mut stop = std::pin::pin!(stopping.wait_for(|is_stopping| *is_stopping));
        while !self.is_closing {
            let outcome = match self.run_requests().await {
                Ok(Some(reading)) => tokio::select! {
                    biased;
                    _ = &mut stop => break,
                    outcome = self.await_event(reading) => outcome,
                },
                outcome => outcome.map(drop),
            };
            if outcome.is_err() {
                return;
            }
        }
        self.is_closing = true;
        _ = self.flush_if_closing().await;
    }

    async fn step(&mut self) -> io::Result<()> {
        match self.run_requests().await? {
            Some(reading) => self.await_event(reading).await,
            None => Ok(()),
        }
    }

    async fn flush_if_closing(&mut self) -> io::Result<()> {
        while self.is_closing && self.io.has_output() {
            self.io.transfer(Reading::Ahead).await?;
        }
        Ok(())
    }

    /// Runs a wave, and the request after it. Returns what to wait for, unless more can be run at once.
    async fn run_requests(&mut self) -> io::Result<Option<Reading>> {
        if self.io.is_output_full() {
            return Ok(Some(Reading::Ahead));
        }
        let next = self.gather_wave();
        if !self.wave.parts.is_empty() {
            self.run_wave().await?;
        }
        self.account.set(Holding::Replies, 0);
        self.is_closing |=
            self.commands.connection.caller.as_ref().is_some_and(|caller| caller.is_logged_out());
        match next {
            NextStep::AnotherWave => {}
            NextStep::Read if self.io.has_hung_up() || self.is_closing => self.is_closing = true,
            // More may have arrived during the wave.
            NextStep::Read
                if std::mem::take(&mut self.wave.has_run) && !self.io.input().is_empty() => {}
            NextStep::Read => return Ok(Some(Reading::ForRequest)),
            NextStep::Refuse(error) => {
                self.commands.transaction.mark_dirty();
                self.io.push(frames::error(&error));
            }
            NextStep::RunAlone(route, args) => {
                Box::pin(self.run_alone(&route, args.as_args())).await?
            }
        }
        Ok(None)
    }

    /// Waits for the client, or for a message to it.
    async fn await_event(&mut self, reading: Reading) -> io::Result<()> {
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

    fn gather_wave(&mut self) -> NextStep {
        let Self { io, parser, progress, commands, wave, .. } = self;
        let caller = commands.connection.caller.as_ref();
        let limits = if caller.is_some() { LIMITS } else { LIMITS_BEFORE_LOGIN };
        let is_plain = !commands.transaction.is_open()
            && !self.subscriber.as_ref().is_some_and(Subscriber::is_restricted);
        let (input, mut used) = (io.input(), 0);
        let next = loop {
            if wave.requests.len() >= wave.most_requests || used >= WAVE_BYTES {
                break NextStep::AnotherWave;
            }
            let ParsedRequest { args, length } =
                match parser.parse(&input[used..], progress, limits) {
                    Ok(Some(request)) => request,
                    Ok(None) => break NextStep::Read,
                    Err(bad) => {
                        self.is_closing = true;
                        break NextStep::Refuse(format!("ERR Protocol error: {bad}"));
                    }
                };
            let request = &input[used..used + length];
            used += length;
            if args.is_empty() {
                continue;
            }
            let route = match commands::route(args) {
                Ok(route) => route,
                Err(error) => {
                    // A web page can make a browser send HTTP to loopback, with commands in its body.
                    self.is_closing = args[0].eq_ignore_ascii_case(b"post")
                        || args[0].eq_ignore_ascii_case(b"host:");
                    break NextStep::Refuse(error);
                }
            };
            let Some(caller) = caller.filter(|_| is_plain && !runs_alone(&route)) else {
                let mut owned = OwnedArgs::default();
                args.iter().for_each(|word| owned.push(word));
                break NextStep::RunAlone(route, owned);
            };
            // A message must follow the writes before it, and a script with no declared key may use any.
            if wave.parts.last().is_some_and(|last| last.slot.is_some() != route.slot.is_some()) {
                used -= length;
                break NextStep::AnotherWave;
            }
            let gateway = &caller.nodes.gateway;
            if matches!(route.name, "eval" | "eval_ro") {
                gateway.scripts.remember(&args[1]);
            }
            let part_count = wave.parts.len();
            let joining = split(
                &route,
                args,
                Bytes::copy_from_slice(request),
                gateway.args.divide,
                &mut wave.parts,
            );
            wave.requests.push((joining, wave.parts.len() - part_count));
        };
        io.consume(used);
        self.account.set(Holding::Replies, used);
        next
    }

    async fn run_wave(&mut self) -> io::Result<()> {
        let Self { io, commands, wave, .. } = self;
        let caller = commands.connection.caller.as_mut().expect("the client has logged in");
        beside_transfers(io, false, caller.call_all(&mut wave.parts, Via::Shared)).await?;
        let (mut parts, count, mut reply_bytes) = (&mut wave.parts[..], wave.requests.len(), 1);
        for (joining, part_count) in wave.requests.drain(..) {
            let reply = joining
                .join(parts.split_off_mut(..part_count).expect("each request has its parts"));
            reply_bytes += reply.len();
            io.push(reply);
        }
        wave.most_requests = (count * WAVE_BYTES / reply_bytes)
            .clamp(1, MAX_WAVE_REQUESTS.min(FIRST_WAVE_REQUESTS * count));
        wave.has_run = true;
        wave.parts.clear();
        wave.parts.shrink_to(FIRST_WAVE_REQUESTS);
        wave.requests.shrink_to(FIRST_WAVE_REQUESTS);
        Ok(())
    }

    async fn run_alone(&mut self, route: &Route, args: RequestArgs<'_>) -> io::Result<()> {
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
            _ if is_restricted || (subscribes && !self.commands.transaction.is_open()) => {
                return self.run_as_subscriber(args).await;
            }
            _ => {
                beside_transfers(&mut self.io, route.may_block, self.commands.run(route, args))
                    .await?
            }
        };
        self.io.push(reply);
        Ok(())
    }

    async fn run_as_subscriber(&mut self, args: RequestArgs<'_>) -> io::Result<()> {
        let caller = self.commands.connection.caller.as_mut().expect("the client has logged in");
        let subscriber = match self.subscriber.take() {
            Some(subscriber) => subscriber,
            None => Subscriber::open(caller).await,
        };
        let subscriber = self.subscriber.insert(subscriber);
        subscriber.send(&frames::request_of(args));
        loop {
            while self.io.is_output_full() {
                self.io.transfer(Reading::Ahead).await?;
            }
            match beside_transfers(&mut self.io, true, subscriber.receive()).await? {
                Some(Delivery::ForClient(frame)) => self.io.push(frame),
                Some(Delivery::EndOfCommand) => return Ok(()),
                None => return Err(io::ErrorKind::ConnectionAborted.into()),
            }
        }
    }
}

/// Whether a request needs more than to be forwarded over a shared link.
fn runs_alone(route: &Route) -> bool {
    if route.slot.is_some() {
        return route.may_block || matches!(route.name, "watch" | "ssubscribe" | "sunsubscribe");
    }
    // A command that changes its connection must never reach a shared link, so this lists those that do not.
    let command = route.name.split('|').next().unwrap_or(route.name);
    !matches!(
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
            | "acl"
            | "stripewell"
            | "clusterscan"
            | "spublish"
    )
}

/// Runs `work`, and meanwhile writes to the client and reads ahead. Work that `ends_at_hangup` may wait for ever.
async fn beside_transfers<T>(
    io: &mut ClientIo,
    ends_at_hangup: bool,
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let mut work = std::pin::pin!(work);
    while !(ends_at_hangup && io.has_hung_up()) {
        tokio::select! {
            biased;
            outcome = &mut work => return Ok(outcome),
            outcome = io.transfer(Reading::Ahead) => outcome?,
        }
    }
    Err(io::ErrorKind::ConnectionAborted.into())
}

impl SessionCommands {
    async fn run(&mut self, route: &Route, args: RequestArgs<'_>) -> Bytes {
        let Self { connection, transaction } = self;
        let command = route.name.split('|').next().unwrap_or(route.name);
        match command {
            _ if transaction.is_open() => {}
            "auth" => return connection.auth(args).await,
            "hello" => return connection.hello(args).await,
            "client" => return connection.client(route.name, args),
            _ => {}
        }
        let caller = connection.caller.as_mut().expect("the client has logged in");
        if matches!(route.name, "eval" | "eval_ro") {
            caller.nodes.gateway.scripts.remember(&args[1]);
        }
        match route.name {
            "multi" => transaction.begin(),
            "exec" => transaction.execute(caller).await,
            "discard" => transaction.discard(caller).await,
            "watch" => transaction.watch(caller, route, args).await,
            _ if transaction.is_open() && (route.may_block || !runs_alone(route)) => {
                transaction.enqueue(caller, route, args)
            }
            _ if transaction.is_open() => {
                transaction.mark_dirty();
                frames::error(NOT_IN_TRANSACTION)
            }
            "unwatch" => transaction.unwatch(caller).await,
            "info" => connection::info(caller, args).await,
            "scan" => every_node::scan(caller, args).await,
            "keys" => every_node::list_keys(caller, args).await,
            "dbsize" => every_node::count_keys(caller, args).await,
            "randomkey" => every_node::random_key(caller, args).await,
            "flushall" | "flushdb" => every_node::flush(caller, args).await,
            "script|load" => every_node::load_script(caller, args).await,
            "script|flush" => every_node::flush_scripts(caller, args).await,
            "script|exists" => {
                let exists = |digest| {
                    frames::integer(caller.nodes.gateway.scripts.get(digest).is_some().into())
                };
                frames::array(&Vec::from_iter(args.skip(2).iter().map(exists)))
            }
            _ if matches!(command, "cluster" | "asking" | "readonly" | "readwrite") => {
                frames::error(NO_CLUSTER)
            }
            _ if route.may_block => blocking::run(caller, route, args).await,
            name if runs_alone(route) => connection::unsupported(name),
            // This is the request that the client was logged in for.
            _ => {
                let mut parts = Vec::new();
                let joining = split(
                    route,
                    args,
                    frames::request_of(args),
                    caller.nodes.gateway.args.divide,
                    &mut parts,
                );
                caller.call_all(&mut parts, Via::Shared).await;
                joining.join(&mut parts)
            }
        }
    }
}
