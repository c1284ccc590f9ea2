//! Starts Redis as a cluster, with no persistence and otherwise as it comes.

use std::path::Path;

use anyhow::ensure;
use redis::Connection;
use testkit::{PATIENCE, Port, Process, wait_for};

use crate::lab::Trial;

const SLOTS: usize = 16384;

/// The masters come first; each process has two ports in a row, for clients and for gossip.
pub fn start(
    trial: &Trial,
    masters: usize,
    ports: &[Port],
    dir: &Path,
) -> anyhow::Result<Vec<Process>> {
    let (pairs, _) = ports.as_chunks();
    let processes = pairs.iter().map(|pair| spawn(trial, pair, dir));
    let processes = processes.collect::<anyhow::Result<Vec<_>>>()?;
    let nodes = pairs.iter().map(|[client, _]| connect(client));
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
        call(node, "CONFIG SET cluster-node-timeout 15000")?;
    }
    Ok(processes)
}

fn spawn(trial: &Trial, [client, bus]: &[Port; 2], dir: &Path) -> anyhow::Result<Process> {
    let (client, bus) = (client.number(), bus.number());
    // The short timeout hastens gossip while the cluster forms. Replicas must stay where they are
    // put, or some master would never have the two that WAIT asks for.
    let flags = format!(
        "--bind 127.0.0.1 --port {client} --cluster-port {bus} --cluster-enabled yes \
         --cluster-config-file {client}.conf --dbfilename {client}.rdb \
         --repl-diskless-sync-delay 0 --cluster-node-timeout 1000 \
         --cluster-allow-replica-migration no --cluster-replica-no-failover yes"
    );
    let mut command = trial.server_cores.command("redis-server");
    command.args(flags.split(' ')).args(["--save", ""]).current_dir(dir);
    Process::spawn(command, &dir.join(format!("{client}.log")))
}

fn replicate(nodes: &mut [Connection], masters: usize) -> anyhow::Result<()> {
    let (masters, replicas) = nodes.split_at_mut(masters);
    let replicas_each = replicas.len() / masters.len();
    for (index, replica) in replicas.iter_mut().enumerate() {
        let master = call(&mut masters[index / replicas_each], "CLUSTER MYID")?;
        let order = format!("CLUSTER REPLICATE {master}");
        wait_for("a replica to meet its master", PATIENCE, || call(replica, &order))?;
    }
    for master in masters {
        wait_to_hear(master, "INFO replication", "state=online", replicas_each)?;
    }
    Ok(())
}

fn connect(port: &Port) -> anyhow::Result<Connection> {
    let client = redis::Client::open(format!("redis://{port}"))?;
    wait_for("redis-server to listen", PATIENCE, || Ok(client.get_connection()?))
}

fn wait_to_hear(
    node: &mut Connection,
    question: &str,
    phrase: &str,
    times: usize,
) -> anyhow::Result<()> {
    wait_for(&format!("Redis to say {phrase}"), PATIENCE, || {
        let answer = call(node, question)?;
        ensure!(answer.matches(phrase).count() == times, "it says {answer}");
        Ok(())
    })
}

fn call(node: &mut Connection, words: &str) -> anyhow::Result<String> {
    Ok(redis::Cmd::new().arg(words.split(' ').collect::<Vec<_>>()).query(node)?)
}
