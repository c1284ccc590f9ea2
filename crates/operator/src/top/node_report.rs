//! What one node says of its clients and its commands.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use auth::Credentials;
use runtime::resp_stream::command;
use serde::Serialize;

use crate::node_client;

/// A client's rate is measured over this long.
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// The name of this command's own connections, which are not listed.
const OWN_NAME: &str = "stripewell-top";
/// What this command itself sends, and what is sent to set connections up or to watch a node.
const UNLISTED_COMMANDS: [&str; 4] = ["client|list", "client|setname", "info", "stripewell|"];

pub struct NodeReport {
    pub clients: Vec<ClientRow>,
    pub commands: Vec<CommandRow>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ClientRow {
    pub node: String,
    /// What `CLIENT KILL ID` takes at that node.
    pub id: u64,
    pub address: String,
    pub name: String,
    pub user: String,
    pub library: String,
    pub latest_command: String,
    pub unread_bytes: u64,
    pub requests_per_s: u64,
    pub idle_s: u64,
    /// Whether it is idle by design, as a subscriber, a monitor, a blocked client or a gateway's link is.
    pub is_waiting: bool,
}

/// Counts run from the node's start, or from `CONFIG RESETSTAT`.
#[derive(Debug, Serialize)]
pub struct CommandRow {
    pub name: String,
    pub calls: u64,
    pub total_us: u64,
    /// The highest 99th percentile of any node, and that node.
    pub worst_p99_us: u64,
    pub worst_node: String,
}

impl CommandRow {
    pub fn add(&mut self, other: Self) {
        self.calls += other.calls;
        self.total_us += other.total_us;
        if other.worst_p99_us > self.worst_p99_us {
            self.worst_p99_us = other.worst_p99_us;
            self.worst_node = other.worst_node;
        }
    }
}

impl NodeReport {
    pub async fn ask(at: &str, credentials: &Credentials) -> anyhow::Result<Self> {
        let ask = async |line: &str| {
            let commands = [command(&format!("CLIENT SETNAME {OWN_NAME}")), command(line)];
            node_client::ask_as_client(at, credentials, &commands).await
        };
        let (earlier, began) = (ask("CLIENT LIST").await?, Instant::now());
        tokio::time::sleep(RATE_PERIOD).await;
        let (later, elapsed) = (ask("CLIENT LIST").await?, began.elapsed());
        let info = ask("INFO commandstats latencystats").await?;
        Ok(Self {
            clients: clients(at, [&earlier, &later], elapsed),
            commands: commands(at, &info),
        })
    }
}

/// The `name=value` pairs of one line. A node of an earlier release lacks some, which then count as empty.
struct Fields<'a>(HashMap<&'a str, &'a str>);

impl<'a> Fields<'a> {
    fn of(line: &'a str, separator: char) -> Self {
        Self(line.split(separator).filter_map(|field| field.split_once('=')).collect())
    }

    fn text(&self, name: &str) -> &'a str {
        self.0.get(name).copied().unwrap_or_default()
    }

    fn number(&self, name: &str) -> u64 {
        self.text(name).parse::<f64>().unwrap_or_default() as u64
    }
}

/// The clients of the later list, with their rates since the earlier.
fn clients(node: &str, [earlier, later]: [&str; 2], elapsed: Duration) -> Vec<ClientRow> {
    let earlier = earlier.lines().map(|line| Fields::of(line, ' '));
    let before: HashMap<_, _> =
        earlier.map(|it| (it.number("id"), it.number("tot-cmds"))).collect();
    let row = |it: Fields<'_>| {
        let id = it.number("id");
        let requests = it.number("tot-cmds").saturating_sub(*before.get(&id).unwrap_or(&0));
        ClientRow {
            node: node.to_owned(),
            id,
            address: it.text("addr").to_owned(),
            name: it.text("name").to_owned(),
            user: it.text("user").to_owned(),
            library: it.text("lib-name").to_owned(),
            latest_command: it.text("cmd").to_owned(),
            unread_bytes: it.number("omem"),
            requests_per_s: (requests as f64 / elapsed.as_secs_f64()).round() as u64,
            idle_s: it.number("idle"),
            is_waiting: it.text("flags").contains(['P', 'O', 'b'])
                || (it.text("lib-name") == "stripewell-gateway"),
        }
    };
    let later = later.lines().map(|line| Fields::of(line, ' '));
    later.filter(|it| it.text("name") != OWN_NAME).map(row).collect()
}

fn commands(node: &str, info: &str) -> Vec<CommandRow> {
    let section = |prefix: &'static str| {
        let lines = info.lines().filter_map(move |line| line.strip_prefix(prefix)?.split_once(':'));
        lines.map(|(name, fields)| (name, Fields::of(fields, ',')))
    };
    let percentiles: HashMap<_, _> = section("latency_percentiles_usec_").collect();
    let is_listed = |name: &str| !UNLISTED_COMMANDS.iter().any(|it| name.starts_with(it));
    let row = |(name, stats): (&str, Fields<'_>)| CommandRow {
        name: name.to_owned(),
        calls: stats.number("calls"),
        total_us: stats.number("usec"),
        worst_p99_us: percentiles.get(name).map_or(0, |it| it.number("p99")),
        worst_node: node.to_owned(),
    };
    section("cmdstat_").filter(|it| is_listed(it.0)).map(row).filter(|it| it.calls > 0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_is_the_growth_of_a_count_and_a_new_client_begins_at_none() {
        let earlier = "id=1 name=old tot-cmds=1000\n";
        let later = "id=1 name=old tot-cmds=1400\nid=2 name=a=b tot-cmds=60 flags=P\nid=3 name=stripewell-top\n";
        let rows = clients("n:1", [earlier, later], Duration::from_secs(2));
        let shown =
            Vec::from_iter(rows.iter().map(|it| (&*it.name, it.requests_per_s, it.is_waiting)));
        assert_eq!(shown, [("old", 200, false), ("a=b", 30, true)]);
    }
}
