//! Stock clients with the guide's settings send one node twice what it can serve.
//!
//! A surge program of `clients/` starts a costly increment for each line of its input, and prints that line and
//! `OK` or the error once it has ended. The test sets the pace, and retries within the guide's budget.
//! It prints the goodput, but judges only what does not depend on the machine's speed.

use std::collections::VecDeque;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{TEST_TIMEOUT, TestCluster, wait_for};

use crate::program::small_plan;
use crate::stock_clients::{StockClient, go_redis, java, node, python};

const COUNT_SLOWLY: &str = "for i = 1, 200000 do end return redis.call('INCR', KEYS[1])";
const PROGRAMS: usize = 4;
const REQUESTS_PER_RETRY: usize = 10;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How the libraries say that a request was never sent, since their pool had no connection for it.
const POOL_TIMEOUTS: [&str; 3] =
    ["connection pool timeout", "Too many connections", "Could not get a resource from the pool"];

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    sent: usize,
    retried: usize,
    served: usize,
    refused: usize,
    uncertain: usize,
}

struct Application {
    programs: Vec<StockClient>,
    tally: Tally,
    retries_due: VecDeque<Instant>,
}

impl Application {
    fn send(&mut self) -> Result<()> {
        self.tally.sent += 1;
        self.programs[self.tally.sent % PROGRAMS].send("request")
    }

    fn collect(&mut self) {
        let tally = &mut self.tally;
        for reply in self.programs.iter().flat_map(StockClient::arrived_replies) {
            if reply == "request OK" {
                tally.served += 1;
            } else if reply.contains("OVERLOADED")
                || POOL_TIMEOUTS.iter().any(|it| reply.contains(it))
            {
                tally.refused += 1;
                if (tally.retried + 1) * REQUESTS_PER_RETRY <= tally.sent {
                    tally.retried += 1;
                    self.retries_due.push_back(Instant::now() + RETRY_DELAY);
                }
            } else {
                tally.uncertain += 1;
            }
        }
    }

    /// Sends `rate` requests a second, whatever comes back. Returns how many were served in a second.
    fn offer(&mut self, rate: f64, seconds: f64) -> Result<f64> {
        let (began, served, mut sent) = (Instant::now(), self.tally.served, 0.0);
        while began.elapsed().as_secs_f64() < seconds {
            while sent < rate * began.elapsed().as_secs_f64() {
                sent += 1.0;
                self.send()?;
            }
            while self.retries_due.pop_front_if(|due| *due <= Instant::now()).is_some() {
                self.send()?;
            }
            sleep(Duration::from_millis(2));
            self.collect();
        }
        Ok((self.tally.served - served) as f64 / seconds)
    }

    fn await_replies(&mut self) -> Result<Tally> {
        wait_for("every request to end", TEST_TIMEOUT, || {
            self.collect();
            let Tally { sent, served, refused, uncertain, .. } = self.tally;
            (served + refused + uncertain == sent).then_some(self.tally).context("some are open")
        })
    }
}

/// How many increments a second the node runs, with no library in the way.
fn measure_capacity(client: &mut RawClient, key: &str) -> Result<f64> {
    const REQUESTS: usize = 300;
    let began = Instant::now();
    client.send(&["EVAL", COUNT_SLOWLY, "1", &format!("{{{key}}}trial")], REQUESTS)?;
    client.require_replies(REQUESTS)?;
    Ok(REQUESTS as f64 / began.elapsed().as_secs_f64())
}

fn rides_out_a_surge(program: impl Fn() -> Result<Command>) -> Result<()> {
    let mut cluster = TestCluster::start(small_plan())?;
    let mut observer = RawClient::connect(cluster.address(0))?;
    let key = observer.own_key()?;
    let start = |_| StockClient::start(program()?.args([&cluster.address(0), COUNT_SLOWLY, &key]));
    let programs = (0..PROGRAMS).map(start).collect::<Result<_>>()?;
    let mut application =
        Application { programs, tally: Tally::default(), retries_due: VecDeque::new() };
    // One at a time, so that every connection counts as an interactive one.
    for _ in 0..20 * PROGRAMS {
        application.send()?;
        application.await_replies()?;
    }

    let capacity = measure_capacity(&mut observer, &key)?;
    application.offer(2.0 * capacity, 3.0)?;
    let goodput = application.offer(2.0 * capacity, 3.0)?;
    // A machine that was busy during the measurement may need more.
    let mut rate = 2.0 * capacity;
    wait_for("refusals", TEST_TIMEOUT, || {
        if application.tally.refused == 0 {
            rate *= 1.5;
            application.offer(rate, 1.0)?;
        }
        (application.tally.refused > 0).then_some(()).context("the library hands over no refusal")
    })?;
    let tally = application.await_replies()?;
    println!("{goodput:.0} good answers a second, of a capacity of {capacity:.0}: {tally:?}");

    let tally = wait_for("calm", TEST_TIMEOUT, || {
        let before = application.await_replies()?;
        (0..PROGRAMS).try_for_each(|_| application.send())?;
        let after = application.await_replies()?;
        (after.served == before.served + PROGRAMS).then_some(after).context("some still fail")
    })?;
    let count: usize =
        wait_for("the count", TEST_TIMEOUT, || Ok(observer.call(&["GET", &key])?.parse()?))?;
    ensure!((tally.served..=tally.served + tally.uncertain).contains(&count), "{count}: {tally:?}");
    cluster.check_alive()
}

fn with_word(command: Result<Command>, word: &str) -> Result<Command> {
    let mut command = command?;
    command.arg(word);
    Ok(command)
}

#[test]
fn go_redis_rides_out_a_surge() -> Result<()> {
    rides_out_a_surge(|| with_word(go_redis(), "--surge"))
}

#[test]
fn ioredis_rides_out_a_surge() -> Result<()> {
    rides_out_a_surge(|| node("clients/node/surge.js"))
}

#[test]
fn redis_py_rides_out_a_surge() -> Result<()> {
    rides_out_a_surge(|| python("clients/python/surge.py"))
}

#[test]
fn jedis_rides_out_a_surge() -> Result<()> {
    rides_out_a_surge(|| with_word(java("java", "clients/java/Surge.java"), "jedis"))
}

#[test]
fn lettuce_rides_out_a_surge() -> Result<()> {
    rides_out_a_surge(|| with_word(java("java", "clients/java/Surge.java"), "lettuce"))
}
