//! Valkey Cluster in Stripewell's place, with two replicas of each master.
//!
//! Its writes wait for no replica, as by default. So a death may lose some, and those count as wrong answers.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::seq::IndexedRandom;
use status::Health;
use testkit::{TEST_TIMEOUT, wait_for};

use super::cluster_status::{DrillStatus, PendingLanes, PlacedNode};
use super::plan::{CLIENT_PORT, DrillPlan};
use super::server::PEER_PORT;

const SLOTS: usize = 16384;
const REPLICAS: usize = 2;
/// The default is 15 s. With much less than this, stolen time alone would start failovers.
const NODE_TIMEOUT_MS: u32 = 2000;
const TIMEOUT: Duration = Duration::from_millis(500);

/// A shell that runs one server's masters and replicas as its children, as `stripewell server` does its nodes.
pub fn server_command(plan: &DrillPlan, program: &Path, dir: &Path) -> Command {
    let start = |process: u16| {
        format!(
            "\"$0\" --bind {ip} --port {port} --cluster-port {bus} --cluster-config-file {port}.conf \
             --dbfilename {port}.rdb --save '' --cluster-enabled yes --cluster-node-timeout {NODE_TIMEOUT_MS} \
             --cluster-announce-hostname {me} --cluster-preferred-endpoint-type hostname \
             --cluster-require-full-coverage no --cluster-allow-replica-migration no --maxclients 50000 \
             --repl-diskless-sync-delay 0 --repl-diskless-load swapdb --repl-backlog-size 256mb \
             --client-output-buffer-limit 'replica 0 0 0' \
             --requirepass \"$STRIPEWELL_PASSWORD\" --primaryauth \"$STRIPEWELL_PASSWORD\" & ",
            ip = plan.listen_ip(),
            me = plan.me,
            port = CLIENT_PORT + process,
            bus = PEER_PORT + process,
        )
    };
    let processes = 0..plan.nodes * (1 + REPLICAS as u16);
    let mut command = Command::new("sh");
    command.arg("-c").arg(String::from_iter(processes.map(start)) + "wait").arg(program);
    command.current_dir(dir);
    command
}

/// Deals out the slots, and puts a server's replicas on as many different servers as it can.
pub fn form(plan: &DrillPlan) -> anyhow::Result<()> {
    let (servers, nodes) = (plan.servers.len(), usize::from(plan.nodes));
    let process = |server: usize, process: usize| {
        address(&plan.servers[server % servers], CLIENT_PORT + process as u16)
    };
    let meet = format!("CLUSTER MEET {} {CLIENT_PORT} {PEER_PORT}", process(0, 0)?.ip());
    let mut pairs = Vec::new();
    for index in 0..servers * nodes {
        let (server, node) = (index / nodes, index % nodes);
        let master = process(server, node)?;
        let [first, end] = [index, index + 1].map(|it| it * SLOTS / (servers * nodes));
        insist(master, &format!("CLUSTER SET-CONFIG-EPOCH {}", index + 1), "OK")?;
        insist(master, &format!("CLUSTER ADDSLOTSRANGE {first} {}", end - 1), "OK")?;
        for nth in node * REPLICAS..(node + 1) * REPLICAS {
            pairs.push((master, process(server + 1 + nth % (servers - 1), nodes + nth)?));
        }
    }
    for &(master, replica) in &pairs {
        insist(master, &meet, "OK")?;
        insist(replica, &meet, "OK")?;
    }
    for &(master, replica) in &pairs {
        insist(replica, &format!("CLUSTER REPLICATE {}", call(master, "CLUSTER MYID")?), "OK")?;
    }
    for &(master, replica) in &pairs {
        insist(replica, "INFO replication", "master_link_status:up")?;
        insist(master, "CLUSTER INFO", &format!("cluster_slots_ok:{SLOTS}"))?;
    }
    Ok(())
}

/// Valkey makes no new replicas, so it counts as protected whenever every slot has a living master.
pub fn status(plan: &DrillPlan) -> anyhow::Result<DrillStatus> {
    let ask = |host: &String| call(address(host, CLIENT_PORT).ok()?, "CLUSTER NODES").ok();
    let mut hosts = plan.servers.choose_multiple(&mut rand::rng(), plan.servers.len());
    Ok(parse_nodes(&hosts.find_map(ask).context("no server answers")?))
}

fn parse_nodes(text: &str) -> DrillStatus {
    let (mut nodes, mut failed_masters) = (Vec::new(), 0);
    for line in text.lines() {
        let words = Vec::from_iter(line.split(' '));
        let [_, addresses, flags, _, _, _, _, _, slots @ ..] = &words[..] else { continue };
        let living = !flags.contains("fail");
        failed_masters += usize::from(!living && !slots.is_empty());
        let host = addresses.split(',').nth(1).unwrap_or_default().to_owned();
        nodes.push(PlacedNode { host, pod: 0, living, unfinished_lanes: 0 });
    }
    let failed = nodes.iter().filter(|it| !it.living).count();
    DrillStatus {
        health: if failed_masters == 0 { Health::Protected } else { Health::Unavailable },
        summary: format!("{failed} processes have failed, and {failed_masters} of them have slots"),
        repair: PendingLanes::default(),
        nodes,
    }
}

fn address(host: &str, port: u16) -> anyhow::Result<SocketAddr> {
    (host, port).to_socket_addrs()?.next().with_context(|| format!("{host} has no address"))
}

/// Sends a command until its reply has `phrase`.
fn insist(node: SocketAddr, words: &str, phrase: &str) -> anyhow::Result<()> {
    wait_for(&format!("{node} to answer {words} with {phrase}"), TEST_TIMEOUT, || {
        let reply = call(node, words)?;
        ensure!(reply.contains(phrase), reply);
        Ok(())
    })
}

fn call(node: SocketAddr, words: &str) -> anyhow::Result<String> {
    let mut connection = super::messages::log_in(&node.ip().to_string(), node.port(), TIMEOUT)?;
    Ok(redis::Cmd::new().arg(Vec::from_iter(words.split(' '))).query(&mut connection)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_master_counts_only_until_its_slots_have_moved() {
        let before = "a 10.0.0.1:7000@7100,s1 master,fail - 0 0 1 disconnected 0-16383\n\
                      b 10.0.0.2:7001@7101,s2 myself,slave a 0 0 1 connected\n";
        let after = "a 10.0.0.1:7000@7100,s1 master,fail - 0 0 1 disconnected\n\
                     b 10.0.0.2:7001@7101,s2 myself,master - 0 0 2 connected 0-16383\n";
        assert_eq!(parse_nodes(before).health, Health::Unavailable);
        let status = parse_nodes(after);
        assert_eq!(status.health, Health::Protected);
        let hosts = status.nodes.iter().map(|it| (it.host.as_str(), it.living));
        assert_eq!(Vec::from_iter(hosts), [("s1", false), ("s2", true)]);
    }
}
