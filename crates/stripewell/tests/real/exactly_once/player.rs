//! An application that plays the moves it is told to, and a ledger of what they must give.
//!
//! A player reads lines of `CALLER MOVE OWN SHARED`, the last two being keys, and plays them concurrently. It answers
//! with `CALLER` and one of `ok NUMBER...`, `conflict`, `uncertain WHY` and `error WHY`.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};

use crate::stock_clients::{StockClient, installed, java, root};

pub const LIBRARIES: [&str; 7] =
    ["go-redis", "valkey-go", "redis-py", "asyncio", "ioredis", "jedis", "lettuce"];

/// What a purchase takes from `OWN:gold`.
const PRICE: i64 = 60;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mode {
    /// With the package, at the nodes.
    Nodes,
    /// With the package, at a gateway.
    Gateway,
    /// At the library's defaults, at a gateway.
    Plain,
}

/// Each move adds to the caller's own counter, and gives the counter's new values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    Count,
    /// A script, sent by its hash.
    Buy,
    /// Two increments.
    Pipeline,
    /// A read and an increment in a pipeline. It gives the value that it read, too.
    Peek,
    /// Two increments in a transaction.
    Multi,
    /// Also adds one to the shared key by reading it under a watch, and gives the value that it wrote.
    Watch,
}

impl Move {
    pub const ALL: [Self; 6] =
        [Self::Count, Self::Buy, Self::Pipeline, Self::Peek, Self::Multi, Self::Watch];

    fn increments(self) -> i64 {
        if matches!(self, Self::Pipeline | Self::Multi) { 2 } else { 1 }
    }

    /// The line for a player.
    pub fn line(self, caller: usize, own: &str, shared: &str) -> String {
        format!("{caller} {} {own} {shared}", format!("{self:?}").to_lowercase())
    }
}

pub fn start(library: &str, mode: Mode, addresses: &[String]) -> Result<StockClient> {
    let mut command = match library {
        "go-redis" | "valkey-go" => Command::new(installed("packages/go")?.join("player")),
        "redis-py" | "asyncio" => interpreted("python3", "python/tests/player.py"),
        "ioredis" => interpreted("node", "ioredis/tests/player.js"),
        _ => java("packages/java", "Player")?,
    };
    command.env("PYTHONPATH", installed("packages/python")?);
    command.env("NODE_PATH", installed("packages/ioredis")?.join("node_modules"));
    command.env("JDK_JAVA_OPTIONS", "-Xmx200m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC");
    StockClient::start(command.args([library, &format!("{mode:?}").to_lowercase()]).args(addresses))
}

fn interpreted(interpreter: &str, script: &str) -> Command {
    let mut command = Command::new(interpreter);
    command.arg(root().join("clients/packages").join(script));
    command
}

/// What became of a move, by its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Done,
    Conflict,
    Refused,
    Uncertain,
}

/// What a counter may hold. Only an uncertain move leaves a choice.
#[derive(Clone, Copy, Default)]
struct Bounds {
    least: i64,
    most: i64,
}

#[derive(Default)]
pub struct Ledger {
    counters: BTreeMap<String, Bounds>,
    /// The values that watched transactions have written to each shared key.
    written: BTreeMap<String, Vec<i64>>,
}

impl Ledger {
    /// Fails if no run of each move exactly once can give this answer, which is without its caller.
    pub fn judge(&mut self, played: Move, own: &str, shared: &str, answer: &str) -> Result<Fate> {
        let (kind, rest) = answer.split_once(' ').unwrap_or((answer, ""));
        let fate = match kind {
            "ok" => Fate::Done,
            "conflict" if played == Move::Watch => Fate::Conflict,
            "error" => Fate::Refused,
            "uncertain" => Fate::Uncertain,
            _ => bail!("{played:?} cannot give `{answer}`"),
        };
        // The error of a pipeline is that of one command, and the other may have run.
        let is_pipeline = matches!(played, Move::Pipeline | Move::Peek);
        let may_have_run = fate == Fate::Uncertain || (fate == Fate::Refused && is_pipeline);
        if fate == Fate::Done || may_have_run {
            let runs = i64::from(fate == Fate::Done);
            self.add(own, runs * played.increments(), played.increments());
            match played {
                Move::Buy => self.add(&format!("{own}:gold"), -PRICE, -PRICE * runs),
                Move::Watch => self.add(shared, runs, 1),
                _ => {}
            }
        }
        if fate == Fate::Done {
            let numbers = rest.split(' ').map(str::parse).collect::<Result<Vec<i64>, _>>();
            self.check_numbers(played, own, shared, numbers.context("it has no numbers")?)
                .with_context(|| format!("{played:?} of {own} gave `{answer}`"))?;
        }
        Ok(fate)
    }

    fn add(&mut self, key: &str, least: i64, most: i64) {
        let bounds = self.counters.entry(key.to_owned()).or_default();
        bounds.least += least;
        bounds.most += most;
    }

    fn check_numbers(
        &mut self,
        played: Move,
        own: &str,
        shared: &str,
        mut numbers: Vec<i64>,
    ) -> Result<()> {
        if played == Move::Watch {
            let value = numbers.pop().context("it has no shared value")?;
            let written = self.written.entry(shared.to_owned()).or_default();
            ensure!(!written.contains(&value), "two transactions have written {value} to {shared}");
            written.push(value);
        }
        if played == Move::Peek {
            let seen = numbers.remove(0);
            ensure!(numbers == [seen + 1], "the read has seen the write that follows it");
        }
        // If a node refuses the first command of a pipeline and the replies are lost, the two may swap places.
        if played == Move::Pipeline {
            numbers.sort_unstable();
        }
        let last = *numbers.last().context("it has no count")?;
        let Bounds { least, most } = self.counters[own];
        // The ledger follows the store, so that one wrong answer is reported once.
        self.counters.insert(own.to_owned(), Bounds { least: last, most: last + most - least });
        ensure!((least..=most).contains(&last), "the count should be from {least} to {most}");
        ensure!(numbers == Vec::from_iter(last - played.increments() + 1..=last), "it has a gap");
        Ok(())
    }

    /// Checks every key against what the store holds in the end.
    pub fn audit(&self, mut read: impl FnMut(&str) -> Result<Option<i64>>) -> Result<()> {
        for (key, &Bounds { least, most }) in &self.counters {
            let value = read(key)?.unwrap_or(0);
            ensure!((least..=most).contains(&value), "{key} is {value}, not {least} to {most}");
        }
        Ok(())
    }
}

#[test]
fn the_ledger_catches_a_double_a_false_refusal_and_a_lost_watch() {
    let judge = |moves: &[(Move, &str, &str)]| {
        let mut ledger = Ledger::default();
        moves
            .iter()
            .all(|&(played, own, answer)| ledger.judge(played, own, "shared", answer).is_ok())
    };
    assert!(judge(&[(Move::Count, "a", "uncertain"), (Move::Multi, "a", "ok 2 3")]));
    assert!(!judge(&[(Move::Count, "a", "ok 1"), (Move::Buy, "a", "ok 3")]));
    assert!(!judge(&[(Move::Count, "a", "error OOM"), (Move::Count, "a", "ok 2")]));
    assert!(!judge(&[(Move::Peek, "a", "ok 1 1")]));
    assert!(!judge(&[(Move::Watch, "a", "conflict"), (Move::Count, "a", "ok 2")]));
    assert!(!judge(&[(Move::Watch, "a", "ok 1 1"), (Move::Watch, "b", "ok 1 1")]));
}
