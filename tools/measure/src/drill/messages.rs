//! Numbered messages, published through one node and heard through another while a drill runs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use redis::{Connection, RedisResult};
use serde::{Deserialize, Serialize};

use super::plan::{CLIENT_PORT, DrillPlan};

const PUBLISH_INTERVAL: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MessageCounts {
    /// Messages whose `PUBLISH` was answered without an error.
    pub published: usize,
    pub heard: usize,
    /// Published messages that a connection did not get, though it had subscribed before, and got a later one.
    pub missed: usize,
    pub repeated: usize,
}

pub struct MessageCheck {
    endpoints: Arc<Endpoints>,
    publisher: JoinHandle<BTreeSet<u64>>,
    subscriber: JoinHandle<Vec<Hearing>>,
}

/// What one connection heard.
struct Hearing {
    /// The first number that was sent after the subscription was answered. The lowest that was heard will
    /// not do, since a paused node publishes a message long after its client has given up.
    first_due: u64,
    numbers: Vec<u64>,
}

struct Endpoints {
    servers: Vec<String>,
    channel_prefix: String,
    channels: u64,
    next_number: AtomicU64,
    should_end: AtomicBool,
}

impl MessageCheck {
    pub fn start(plan: &DrillPlan, loader: usize) -> Self {
        let endpoints = Arc::new(Endpoints {
            servers: plan.servers.clone(),
            channel_prefix: format!("drill{loader}:"),
            channels: plan.channels,
            next_number: AtomicU64::new(0),
            should_end: AtomicBool::new(false),
        });
        let first = loader * plan.servers.len() / plan.loaders.len();
        let far = first + plan.servers.len() / 2;
        let shared = endpoints.clone();
        let publisher = thread::spawn(move || shared.publish(first));
        let shared = endpoints.clone();
        let subscriber = thread::spawn(move || shared.listen(far));
        Self { endpoints, publisher, subscriber }
    }

    pub fn finish(self) -> MessageCounts {
        self.endpoints.should_end.store(true, Ordering::Relaxed);
        let published = self.publisher.join().expect("the publisher does not panic");
        count(&published, &self.subscriber.join().expect("the subscriber does not panic"))
    }
}

impl Endpoints {
    /// Returns the numbers that were published without an error.
    fn publish(&self, first_server: usize) -> BTreeSet<u64> {
        let mut published = BTreeSet::new();
        self.with_each_server(first_server, |connection| {
            while self.is_running() {
                let number = self.next_number.fetch_add(1, Ordering::SeqCst);
                let channel = format!("{}{}", self.channel_prefix, number % self.channels);
                redis::cmd("PUBLISH").arg(channel).arg(number).exec(connection)?;
                published.insert(number);
                thread::sleep(PUBLISH_INTERVAL);
            }
            Ok(())
        });
        published
    }

    fn listen(&self, first_server: usize) -> Vec<Hearing> {
        let mut heard = Vec::new();
        self.with_each_server(first_server, |connection| {
            let mut subscription = connection.as_pubsub();
            subscription.psubscribe(format!("{}*", self.channel_prefix))?;
            let index = heard.len();
            let first_due = self.next_number.load(Ordering::SeqCst);
            heard.push(Hearing { first_due, numbers: Vec::new() });
            while self.is_running() {
                heard[index].numbers.push(subscription.get_message()?.get_payload()?);
            }
            Ok(())
        });
        heard
    }

    /// Runs `work` on a connection to one server, and to the next whenever it fails.
    fn with_each_server(
        &self,
        first: usize,
        mut work: impl FnMut(&mut Connection) -> RedisResult<()>,
    ) {
        for server in self.servers.iter().cycle().skip(first).take_while(|_| self.is_running()) {
            let connection = log_in(server, CLIENT_PORT, TIMEOUT);
            if connection.and_then(|mut it| Ok(work(&mut it)?)).is_err() {
                thread::sleep(10 * PUBLISH_INTERVAL);
            }
        }
    }

    fn is_running(&self) -> bool {
        !self.should_end.load(Ordering::Relaxed)
    }
}

/// A connection that has given the clients' password.
pub fn log_in(host: &str, port: u16, timeout: Duration) -> anyhow::Result<Connection> {
    let password = std::env::var("STRIPEWELL_PASSWORD").context("set STRIPEWELL_PASSWORD")?;
    let mut connection = redis::Client::open((host, port))?.get_connection_with_timeout(timeout)?;
    connection.set_read_timeout(Some(timeout))?;
    redis::cmd("AUTH").arg(password).exec(&mut connection)?;
    Ok(connection)
}

fn count(published: &BTreeSet<u64>, connections: &[Hearing]) -> MessageCounts {
    let mut counts = MessageCounts { published: published.len(), ..MessageCounts::default() };
    for Hearing { first_due, numbers } in connections {
        let distinct = BTreeSet::from_iter(numbers);
        let due = published.range(first_due..).take_while(|number| Some(number) < distinct.last());
        counts.heard += distinct.len();
        counts.repeated += numbers.len() - distinct.len();
        counts.missed += due.filter(|number| !distinct.contains(number)).count();
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_published_message_within_one_connection_can_be_missed() {
        let published = BTreeSet::from([1, 2, 3, 5, 6, 7, 8]);
        let connections = [(1, vec![3, 5, 5]), (6, vec![]), (8, vec![8, 4])];
        let connections = connections.map(|(first_due, numbers)| Hearing { first_due, numbers });
        let counts = count(&published, &connections);
        assert_eq!(counts, MessageCounts { published: 7, heard: 4, missed: 2, repeated: 1 });
    }
}
