//! What each package sends next, and what it tells its application, after each thing that can befall a try.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{TEST_TIMEOUT, TestCluster};

use super::player::{self, Fate, Ledger, Mode, Move};
use super::proxies::Step::{Answer, FallSilent, LoseReply, LoseRequest, Pass, Refuse};
use super::proxies::{Proxies, Step};
use crate::gateway::TestGateway;
use crate::program::small_plan;
use crate::stock_clients::{StockClient, root};

const OWN: &str = "{ada}count";
const SHARED: &str = "{ada}shared";
const HOUR: u64 = 3600;
/// How many increments the move `run` has in flight at once.
const RUN: usize = 8;

macro_rules! at_nodes_and_at_a_gateway {
    ($($name:ident = $library:literal),*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn runs_each_write_once_at_the_nodes() -> Result<()> {
                check_package($library, Mode::Nodes)
            }

            #[test]
            fn runs_each_write_once_at_a_gateway() -> Result<()> {
                check_package($library, Mode::Gateway)
            }

            #[test]
            fn keeps_the_order_of_calls_that_are_in_flight_together() -> Result<()> {
                keeps_a_pipeline_in_order_through_breaks($library, Mode::Nodes)?;
                keeps_a_pipeline_in_order_through_breaks($library, Mode::Gateway)
            }
        }
    )*};
}

at_nodes_and_at_a_gateway!(go_redis = "go-redis", valkey_go = "valkey-go", ioredis = "ioredis");
at_nodes_and_at_a_gateway!(redis_py = "redis-py", asyncio = "asyncio");
at_nodes_and_at_a_gateway!(jedis = "jedis", lettuce = "lettuce");

#[derive(Debug, PartialEq)]
struct Ticket {
    client: u64,
    number: u64,
    fence: u64,
    command: String,
}

struct Table {
    player: StockClient,
    proxies: Arc<Proxies>,
    ledger: Ledger,
    /// A connection that passes no proxy.
    direct: RawClient,
    _servers: (TestGateway, TestCluster),
}

impl Table {
    fn set(library: &str, mode: Mode, unix_seconds: u64) -> Result<Self> {
        let cluster = TestCluster::start(small_plan())?;
        let gateway = TestGateway::start(&cluster, "")?;
        let address = gateway.port.address().to_string();
        let direct = RawClient::connect(&address)?;
        let servers = if mode == Mode::Nodes { cluster.addresses() } else { vec![address] };
        let proxies = Proxies::start(&servers)?;
        proxies.script.lock().unwrap().unix_seconds = Some(unix_seconds);
        let player = player::start(library, mode, &proxies.addresses())?;
        Ok(Self {
            player,
            proxies,
            ledger: Ledger::default(),
            direct,
            _servers: (gateway, cluster),
        })
    }

    /// Plays a move whose requests meet these steps, and returns their tickets.
    fn play(&mut self, played: Move, steps: &[Step], allowed: &[Fate]) -> Result<Vec<Ticket>> {
        let (answer, tickets) = self.ask(&played.line(0, OWN, SHARED), steps)?;
        let fate = self.ledger.judge(played, OWN, SHARED, &answer)?;
        ensure!(allowed.contains(&fate), "{played:?} gave `{answer}` after {tickets:?}");
        ensure!(tickets.len() == steps.len(), "{played:?} gave `{answer}` after only {tickets:?}");
        Ok(tickets)
    }

    fn ask(&mut self, line: &str, steps: &[Step]) -> Result<(String, Vec<Ticket>)> {
        self.proxies.script.lock().unwrap().steps = steps.iter().copied().collect();
        let answer = self.player.ask(line)?;
        let seen = std::mem::take(&mut self.proxies.script.lock().unwrap().seen);
        let parse = |(ticket, command): (String, String)| {
            let fields = ticket.split('.').map(|field| u64::from_str_radix(field, 16));
            let fields = fields.collect::<Result<Vec<_>, _>>()?;
            Ok(Ticket { client: fields[0], number: fields[1], fence: fields[3], command })
        };
        let tickets = seen.into_iter().map(parse).collect::<Result<_>>()?;
        Ok((answer.split_once(' ').context("it names no caller")?.1.to_owned(), tickets))
    }
}

fn unix_seconds() -> Result<u64> {
    Ok(SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?.as_secs())
}

fn check_package(library: &str, mode: Mode) -> Result<()> {
    let forged = unix_seconds()? + HOUR;
    let mut table = Table::set(library, mode, forged)?;
    follows_the_clock_of_the_cluster(&mut table, forged).context("the clock")?;
    repeats_each_kind_of_request(&mut table).context("repeats")?;
    finds_keys_in_any_position(&mut table).context("keys")?;
    loses_no_watch(&mut table).context("watches")?;
    settles_a_script_that_the_next_node_lacks(&mut table).context("scripts")?;
    renumbers_only_what_has_not_run(&mut table).context("new numbers")?;
    reports_no_refusal_after_a_doubt(&mut table).context("refusals")?;
    waits_out_a_blocking_command(&mut table).context("blocking")?;
    let Table { ledger, direct, .. } = &mut table;
    ledger.audit(|key| Ok(direct.call(&["GET", key])?.parse().ok()))
}

/// `TIME` is forged to be an hour ahead, so the nodes refuse the first number.
fn follows_the_clock_of_the_cluster(table: &mut Table, forged: u64) -> Result<()> {
    let (answer, tickets) = table.ask(&Move::Count.line(0, OWN, SHARED), &[Pass; 8])?;
    ensure!(table.ledger.judge(Move::Count, OWN, SHARED, &answer)? == Fate::Done, "{answer}");
    let (first, last) = (&tickets[0], &tickets[tickets.len() - 1]);
    ensure!((forged..forged + HOUR / 2).contains(&(first.number / 1_000_000)), "{tickets:?}");
    ensure!(last.client != first.client && last.number < first.number, "{tickets:?}");
    table.proxies.script.lock().unwrap().unix_seconds = None;
    Ok(())
}

fn repeats_each_kind_of_request(table: &mut Table) -> Result<()> {
    for played in [Move::Count, Move::Buy, Move::Multi] {
        table.play(played, &[], &[Fate::Done])?;
        let tickets = table.play(played, &[LoseRequest, LoseReply, Pass], &[Fate::Done])?;
        ensure!(tickets.iter().all(|it| it.number == tickets[0].number), "{tickets:?}");
    }
    table.play(Move::Pipeline, &[LoseReply, Pass], &[Fate::Done])?;
    for caller in [0, 1] {
        let (answer, _) = table.ask(&Move::Peek.line(caller, OWN, SHARED), &[FallSilent])?;
        ensure!(table.ledger.judge(Move::Peek, OWN, SHARED, &answer)? == Fate::Done, "{answer}");
    }
    let refusals = [Answer("-UNCERTAIN x"), Answer("-NOREPLICAS x"), Answer("-OVERLOADED x")];
    let steps = [&[FallSilent], &refusals[..], &[Answer("-CLUSTERDOWN: x"), Pass]].concat();
    let tickets = table.play(Move::Count, &steps, &[Fate::Done])?;
    ensure!(tickets.iter().all(|it| *it == tickets[0]), "{tickets:?}");
    Ok(())
}

/// `keyless` is a script that takes its key as an argument. `drain` is a pipeline of `LLEN` and `LMPOP`.
fn finds_keys_in_any_position(table: &mut Table) -> Result<()> {
    table.direct.require(&["RPUSH", "jobs", "a"])?;
    for line in ["0 keyless counted -", "0 drain jobs -"] {
        let (answer, tickets) = table.ask(line, &[LoseReply, FallSilent])?;
        ensure!(answer == "ok 1" && tickets.len() == 2, "`{line}` gave `{answer}`, {tickets:?}");
    }
    Ok(())
}

/// The requests of a watched transaction are its `WATCH`, its `GET` and its `EXEC`.
fn loses_no_watch(table: &mut Table) -> Result<()> {
    let either = [Fate::Done, Fate::Conflict];
    // A client that has yet to learn of the key's owner may get a conflict.
    table.play(Move::Watch, &[], &either)?;
    for steps in [&[Pass, Pass, LoseRequest, Pass][..], &[LoseRequest], &[Pass, LoseReply]] {
        let (answer, tickets) = table.ask(&Move::Watch.line(0, OWN, SHARED), steps)?;
        let fate = table.ledger.judge(Move::Watch, OWN, SHARED, &answer)?;
        let is_exec_lost = steps.len() == 4 && tickets[2].command == "EXEC";
        let allowed = if is_exec_lost { &either[1..] } else { &either };
        ensure!(allowed.contains(&fate), "it gave `{answer}` after {tickets:?}");
    }
    table.play(Move::Watch, &[Pass, Pass, LoseReply], &either)?;
    table.play(Move::Watch, &[Pass, Pass, FallSilent], &either).map(drop)
}

/// The first try may have run, so the library must not hear of `NOSCRIPT` and send the script anew.
fn settles_a_script_that_the_next_node_lacks(table: &mut Table) -> Result<()> {
    for first in [LoseReply, LoseRequest] {
        // ioredis sends the body on each new connection, so it never needs to settle anything.
        table.play(Move::Buy, &[], &[Fate::Done])?;
        let (answer, tickets) = table.ask(&Move::Buy.line(0, OWN, SHARED), &[first, Pass])?;
        ensure!(table.ledger.judge(Move::Buy, OWN, SHARED, &answer)? == Fate::Done, "{answer}");
        if tickets[1].command == "EVALSHA" {
            let steps = [first, Answer("-NOSCRIPT No matching script. Please use EVAL."), Pass];
            let tickets = table.play(Move::Buy, &steps, &[Fate::Done])?;
            ensure!(tickets[2].command == "EVAL", "{tickets:?}");
            ensure!(tickets[2].number == tickets[0].number, "{tickets:?}");
        }
    }
    Ok(())
}

fn renumbers_only_what_has_not_run(table: &mut Table) -> Result<()> {
    let forgotten = Answer("-UNCERTAIN forgotten 1 x");
    for steps in [
        &[forgotten, Pass][..],
        &[Answer("-NOREPLICAS x"), forgotten, Pass],
        &[LoseRequest, Answer("-SUPERSEDED x"), Pass],
    ] {
        let tickets = table.play(Move::Count, steps, &[Fate::Done])?;
        ensure!(tickets[steps.len() - 1].number > tickets[0].number, "{tickets:?}");
    }
    for refusal in [forgotten, Answer("-ERR ticket ahead 1 x")] {
        let given_up = table.play(Move::Count, &[LoseReply, refusal], &[Fate::Uncertain])?;
        let next = table.play(Move::Count, &[Pass], &[Fate::Done])?;
        ensure!(next[0].fence == given_up[0].number, "{next:?} follows {given_up:?}");
    }
    Ok(())
}

fn reports_no_refusal_after_a_doubt(table: &mut Table) -> Result<()> {
    table.play(Move::Count, &[Answer("-OVERLOADED nothing was changed")], &[Fate::Refused])?;
    table.play(Move::Count, &[Answer("-NOPERM x")], &[Fate::Refused])?;
    table.play(Move::Count, &[LoseReply, Answer("-NOPERM x")], &[Fate::Uncertain]).map(drop)
}

/// The pop blocks for longer than a try's timeout, and then its reply is lost.
fn waits_out_a_blocking_command(table: &mut Table) -> Result<()> {
    let mut pusher = RawClient::connect(table._servers.0.port.address())?;
    let pushing = thread::spawn(move || {
        thread::sleep(Duration::from_secs(3));
        pusher.require(&["RPUSH", "queue", "7", "8"])
    });
    let (answer, tickets) = table.ask("0 pop queue queue", &[LoseReply, Pass])?;
    pushing.join().expect("it does not panic")?;
    ensure!(answer == "ok 7" && tickets.len() == 2, "it gave `{answer}` after {tickets:?}");
    // A new id for each pop would leave each receipt in the lane for minutes.
    let (answer, next) = table.ask("0 pop queue queue", &[Pass])?;
    ensure!(answer == "ok 8" && next[0].client == tickets[0].client, "`{answer}`, {next:?}");
    Ok(())
}

/// No node refuses anything here, so nothing excuses a swap. Lettuce's and ioredis's calls are asynchronous ones.
fn keeps_a_pipeline_in_order_through_breaks(library: &str, mode: Mode) -> Result<()> {
    let mut table = Table::set(library, mode, unix_seconds()?)?;
    table.proxies.script.lock().unwrap().unix_seconds = None;
    table.play(Move::Count, &[], &[Fate::Done])?;
    let breaks: [&[Step]; 4] =
        [&[LoseRequest], &[LoseReply], &[Pass, LoseRequest], &[LoseRequest, LoseRequest]];
    for round in 0..20 {
        let (answer, tickets) = table.ask(&format!("0 run {OWN} -"), breaks[round % 4])?;
        let counts = (0..RUN).map(|call| format!(" {}", 2 + round * RUN + call));
        let expected = format!("ok{}", String::from_iter(counts));
        ensure!(answer == expected, "round {round} gave `{answer}` after {tickets:?}");
    }
    Ok(())
}

/// A package that took a read for a write would let a repeat of it see the later writes of its pipeline.
#[test]
fn each_package_knows_every_command_that_only_reads() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut node = cluster.target().connect(&cluster.address(0), TEST_TIMEOUT)?;
    let table: Vec<Vec<redis::Value>> = redis::cmd("COMMAND").query(&mut node)?;
    for source in [
        "go/internal/tickets/words.go",
        "python/stripewell/_tickets.py",
        "ioredis/words.js",
        "java/src/main/java/stripewell/Words.java",
    ] {
        let text = std::fs::read_to_string(root().join("clients/packages").join(source))?;
        let words = Vec::from_iter(text.split(|it: char| !it.is_alphanumeric() && it != '_'));
        for entry in &table {
            let name: String = redis::from_redis_value_ref(&entry[0])?;
            let flags: Vec<String> = redis::from_redis_value_ref(&entry[2])?;
            let takes_arguments = entry[1] != redis::Value::Int(1);
            let is_read = takes_arguments && flags.iter().any(|flag| flag == "readonly");
            ensure!(!is_read || words.contains(&name.as_str()), "{source} lacks {name}");
        }
    }
    Ok(())
}

#[test]
fn a_forked_process_of_redis_py_has_tickets_of_its_own() -> Result<()> {
    let mut table = Table::set("redis-py", Mode::Nodes, unix_seconds()?)?;
    table.play(Move::Count, &[], &[Fate::Done])?;
    let (answer, tickets) = table.ask(&format!("0 fork {OWN} {SHARED}"), &[Pass; 2])?;
    assert_eq!(answer, "ok 3");
    assert_ne!(tickets[0].client, tickets[1].client);
    Ok(())
}

/// The first call is refused, and the second runs. To send the first again would undo the second.
#[test]
fn lettuce_sends_no_refused_call_again_behind_a_later_one() -> Result<()> {
    let mut table = Table::set("lettuce", Mode::Nodes, unix_seconds()?)?;
    table.play(Move::Count, &[], &[Fate::Done])?;
    let (answer, _) = table.ask(&format!("0 overwrite {OWN} -"), &[Refuse("-TRYAGAIN x"), Pass])?;
    assert_eq!(table.direct.call(&["GET", OWN])?, "second", "{answer}");
    Ok(())
}

/// The two keys are in neighbouring slots of one lane, where one ticket for both would delete only the first.
#[test]
fn a_command_that_a_library_splits_by_slot_runs_once_in_each() -> Result<()> {
    let [one, other] = [0, 1].map(|slot| commands::tag_of(cluster::HashSlot(slot)));
    for library in ["redis-py", "asyncio", "lettuce"] {
        let mut table = Table::set(library, Mode::Nodes, unix_seconds()?)?;
        table.direct.require(&["MSET", &one, "1", &other, "2"])?;
        let (answer, tickets) = table.ask(&format!("0 delete {one} {other}"), &[LoseReply])?;
        assert_eq!((answer.as_str(), tickets.len()), ("ok 2", 1), "{library}");
    }
    Ok(())
}
