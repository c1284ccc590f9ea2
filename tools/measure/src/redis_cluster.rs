//! Starts Redis or Valkey as a cluster, with no persistence and otherwise mostly default settings.

use std::path::Path;

use anyhow::ensure;
use testkit::raw_client::RawClient;
use testkit::{ChildProcess, ReservedPort, TEST_TIMEOUT, redis_server, wait_for};

use crate::environment::Trial;
use crate::experiment::Contender;

const SLOTS: usize = 16384;
const DEFAULT_TIMEOUT_MS: u32 = 15_000;
/// As long as Stripewell waits for a silent node.
const TUNED_TIMEOUT_MS: u32 = 500;

/// The masters come first; each process has two ports in a row, for clients and for gossip. `flags` gives
/// each one's own flags, by its index.
pub fn start(
    trial: &Trial,
    masters: usize,
    ports: &[ReservedPort],
    dir: &Path,
    flags: impl Fn(usize) -> String,
) -> anyhow::Result<Vec<ChildProcess>> {
    let (pairs, _) = ports.as_chunks();
    let processes =
        pairs.iter().enumerate().map(|(index, pair)| spawn(trial, pair, dir, &flags(index)));
    let processes = processes.collect::<anyhow::Result<Vec<_>>>()?;
    let nodes = pairs.iter().map(|[client, _]| RawClient::connect(client.address()));
    let mut nodes = nodes.collect::<anyhow::Result<Vec<_>>>()?;

    for (index, node) in nodes.iter_mut().enumerate() {
        call(node, &format!("CLUSTER SET-CONFIG-EPOCH {}", index + 1))?;
        if index < masters {
            let (first, end) = (index * SLOTS / masters, (index + 1) * SLOTS / masters);
            call(node, &format!("CLUSTER ADDSLOTSRANGE {first} {}", end - 1))?;
        }
        for [client, bus] in &pairs[..index] {
            call(node, &format!("CLUSTER MEET 127.0.0.1 {} {}", client.number(), bus.number()))?;
        }
    }
    replicate(&mut nodes, masters)?;
    for node in &mut nodes {
        wait_to_hear(node, "CLUSTER INFO", "cluster_state:ok", 1)?;
        wait_to_hear(node, "CLUSTER NODES", "slave", pairs.len() - masters)?;
    }
    let is_tuned = trial.contender == Contender::ValkeyTuned;
    let timeout_ms = if is_tuned { TUNED_TIMEOUT_MS } else { DEFAULT_TIMEOUT_MS };
    for node in &mut nodes {
        call(node, &format!("CONFIG SET cluster-node-timeout {timeout_ms}"))?;
        if trial.contender.promotes_replicas() {
            call(node, "CONFIG SET cluster-replica-no-failover no")?;
        }
    }
    Ok(processes)
}

/// Returns once `count` replicas have acknowledged all that `master` had sent them at the call.
pub fn wait_for_replicas(master: &ReservedPort, count: usize) -> anyhow::Result<()> {
    let mut master = RawClient::connect(master.address())?;
    let offsets = |info: &str, name: &str| -> Vec<u64> {
        let digits = |rest: &str| rest.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok();
        info.split(name).skip(1).filter_map(digits).collect()
    };
    let sent = offsets(&call(&mut master, "INFO replication")?, "master_repl_offset:");
    wait_for("the replicas to catch up", TEST_TIMEOUT, || {
        let info = call(&mut master, "INFO replication")?;
        let held = offsets(&info, "state=online,offset=");
        ensure!(held.iter().filter(|&held| Some(held) >= sent.first()).count() == count, info);
        Ok(())
    })
}

/// The flags for threads besides the main one, and for a port that speaks TLS with a certificate.
pub fn network_flags(io_threads: usize, tls: Option<(&Path, &ReservedPort)>) -> String {
    let tls = tls.map(|(certificate, port)| {
        format!(
            "--tls-port {} --tls-auth-clients no --tls-cert-file {} --tls-key-file {}",
            port.number(),
            certificate.display(),
            certificate.with_extension("key").display()
        )
    });
    format!("--io-threads {} {}", 1 + io_threads, tls.unwrap_or_default())
}

fn spawn(
    trial: &Trial,
    ports: &[ReservedPort; 2],
    dir: &Path,
    own_flags: &str,
) -> anyhow::Result<ChildProcess> {
    // The short timeout hastens gossip while the cluster forms. Replicas must stay where they are
    // put, or some master would never have the two that WAIT asks for.
    let flags = "--repl-diskless-sync-delay 0 --cluster-node-timeout 1000 \
                 --cluster-allow-replica-migration no --cluster-replica-no-failover yes";
    let server = if matches!(trial.contender, Contender::Redis | Contender::RedisWait) {
        trial.server_cores.command("redis-server")
    } else {
        // This build lacks jemalloc, which is Valkey's default. Debian's Redis has installed it.
        let mut valkey = trial.server_cores.command(trial.valkey);
        valkey.env("LD_PRELOAD", "libjemalloc.so.2");
        valkey
    };
    redis_server::start(server, ports, dir, &format!("{flags} {own_flags}"))
}

fn replicate(nodes: &mut [RawClient], masters: usize) -> anyhow::Result<()> {
    let (masters, replicas) = nodes.split_at_mut(masters);
    let replicas_each = replicas.len() / masters.len();
    for (index, replica) in replicas.iter_mut().enumerate() {
        let master = call(&mut masters[index / replicas_each], "CLUSTER MYID")?;
        let order = format!("CLUSTER REPLICATE {master}");
        wait_for("a replica to meet its master", TEST_TIMEOUT, || call(replica, &order))?;
    }
    for master in masters {
        wait_to_hear(master, "INFO replication", "state=online", replicas_each)?;
    }
    Ok(())
}

fn wait_to_hear(
    node: &mut RawClient,
    question: &str,
    phrase: &str,
    times: usize,
) -> anyhow::Result<()> {
    wait_for(&format!("Redis to say {phrase}"), TEST_TIMEOUT, || {
        let answer = call(node, question)?;
        ensure!(answer.matches(phrase).count() == times, "it says {answer}");
        Ok(())
    })
}

fn call(node: &mut RawClient, words: &str) -> anyhow::Result<String> {
    let reply = node.call(&words.split(' ').collect::<Vec<_>>())?;
    ensure!(!reply.starts_with('-'), "Redis answers `{words}` with {reply}");
    Ok(reply.into())
}
