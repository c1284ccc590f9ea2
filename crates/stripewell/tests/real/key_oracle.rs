//! Some keys, and a record of what each must hold.

use std::collections::HashMap;
use std::collections::hash_map::Entry::{Occupied, Vacant};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use testkit::raw_client::RawClient;
use testkit::{TEST_TIMEOUT, TestCluster, wait_for};

pub const KEYS: usize = 600;
const NOT_APPLIED: [&str; 4] = ["-TRYAGAIN", "-CLUSTERDOWN", "-NOREPLICAS", "-OOM"];

pub struct KeyOracle {
    addresses: Vec<String>,
    clients: HashMap<String, RawClient>,
    /// For each key, the latest saved value.
    saved: Vec<String>,
    /// Writes whose outcome is unknown.
    doubtful: Vec<(usize, String)>,
    writes: usize,
    /// Requests that ended in an error or a broken connection.
    pub failures: usize,
}

/// Marks the failure that nothing excuses.
#[derive(Debug)]
pub struct WrongAnswer(String);

impl std::fmt::Display for WrongAnswer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

pub fn name(key: usize) -> String {
    format!("key:{key}")
}

impl KeyOracle {
    /// Writes every key.
    pub fn fill(cluster: &TestCluster) -> Result<Self> {
        let mut oracle = Self {
            addresses: cluster.addresses(),
            clients: HashMap::new(),
            saved: vec![String::new(); KEYS],
            doubtful: Vec::new(),
            writes: 0,
            failures: 0,
        };
        oracle.rewrite()?;
        Ok(Self { failures: 0, ..oracle })
    }

    /// Drops its connections, which must be done when their nodes are restarted.
    pub fn disconnect(&mut self) {
        self.clients.clear();
    }

    /// Expects the same keys of another cluster.
    pub fn move_to(&mut self, cluster: &TestCluster) {
        self.addresses = cluster.addresses();
        self.disconnect();
    }

    /// Checks every key, and then gives each a new value.
    pub fn churn(&mut self) -> Result<()> {
        self.check().and_then(|()| self.rewrite())
    }

    /// Checks and rewrites the keys repeatedly while `work` is done, and once more after it.
    pub fn during(&mut self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        struct Finish<'a>(&'a AtomicBool);
        impl Drop for Finish<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let finished = AtomicBool::new(false);
        thread::scope(|scope| {
            let load = scope.spawn(|| {
                while !finished.load(Ordering::Relaxed) {
                    self.churn()?;
                }
                self.churn()
            });
            let finish = Finish(&finished);
            let outcome = work();
            drop(finish);
            load.join().expect("the load does not panic").and(outcome)
        })
    }

    pub fn check(&mut self) -> Result<()> {
        (0..KEYS).try_for_each(|key| self.check_key(key))
    }

    /// A refused request is retried, but a wrong answer fails the test.
    pub fn check_key(&mut self, key: usize) -> Result<()> {
        let value = wait_for("a read", TEST_TIMEOUT, || self.succeed(&["GET", &name(key)]))?;
        let saved = &self.saved[key];
        let is_right = value == *saved || self.doubtful.contains(&(key, value.clone()));
        ensure!(is_right, WrongAnswer(format!("{} holds {value:.20}, not {saved:.20}", name(key))));
        Ok(())
    }

    pub fn rewrite(&mut self) -> Result<()> {
        (0..KEYS).try_for_each(|key| wait_for("a write", TEST_TIMEOUT, || self.write(key)))
    }

    fn write(&mut self, key: usize) -> Result<()> {
        self.writes += 1;
        let value = format!("{},", self.writes).repeat(20 + self.writes * 7 % 300);
        let outcome = self.succeed(&["SET", &name(key), &value]);
        match &outcome {
            Ok(_) => self.saved[key] = value,
            Err(error) if NOT_APPLIED.iter().any(|it| error.to_string().starts_with(it)) => {}
            Err(_) => self.doubtful.push((key, value)),
        }
        outcome.map(drop)
    }

    fn succeed(&mut self, words: &[&str]) -> Result<String> {
        let outcome = match self.call(words) {
            Ok(error) if error.starts_with('-') => Err(anyhow::Error::msg(error)),
            outcome => outcome,
        };
        self.failures += usize::from(outcome.is_err());
        outcome
    }

    /// One request, sent on from node to node as they direct.
    pub fn call(&mut self, words: &[&str]) -> Result<String> {
        let mut address = self.living_address()?;
        for _ in 0..100 {
            let reply = self.client(&address).and_then(|client| client.call(words));
            let reply = reply.inspect_err(|_| drop(self.clients.remove(&address)))?;
            match reply.strip_prefix("-MOVED ").and_then(|it| it.split_once(' ')) {
                Some((_slot, owner)) => address = owner.to_owned(),
                None if reply.starts_with("-ASK ") => _ = self.client(&address)?.call(&["ASKING"]),
                None => return Ok(reply.into()),
            }
        }
        bail!("-TRYAGAIN the nodes send {words:.2?} round in circles")
    }

    fn living_address(&mut self) -> Result<String> {
        let mut addresses = self.addresses.clone().into_iter();
        addresses.find(|address| self.client(address).is_ok()).context("no node is up")
    }

    fn client(&mut self, address: &str) -> Result<&mut RawClient> {
        Ok(match self.clients.entry(address.to_owned()) {
            Occupied(client) => client.into_mut(),
            Vacant(place) => place.insert(RawClient::connect(address)?),
        })
    }
}
