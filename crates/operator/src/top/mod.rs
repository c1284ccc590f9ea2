//! `stripewell top`: the cluster's worst clients, commands and keys.
//!
//! Keys come from the status, since nodes sample them all the time. Clients and commands come from each node's
//! `CLIENT LIST` and `INFO`, since they are too many to report unasked.

mod node_report;
mod text;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::ensure;
use cluster::{HotKey, KeySurvey};
use serde::Serialize;
use tokio::task::JoinSet;

use self::node_report::{ClientRow, CommandRow, NodeReport};
use crate::{TargetArgs, print_line};

/// So many nodes are asked at once, which is well within a process's usual limit on open files.
const MAX_OPEN_NODES: usize = 256;

#[derive(clap::Args)]
pub struct TopArgs {
    /// How many of each kind to list
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    count: u16,
    /// Print the lists as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: TargetArgs,
}

/// Each list has the worst first.
#[derive(Default, Serialize)]
struct TopReport {
    slow_clients: Vec<ClientRow>,
    busy_clients: Vec<ClientRow>,
    idle_clients: Vec<ClientRow>,
    commands: Vec<CommandRow>,
    hot_keys: Vec<HotKeyRow>,
    #[serde(flatten)]
    keys: KeySurvey,
    /// What all keys take, as they are stored.
    record_bytes: u64,
    /// The nodes whose clients and commands are left out, and why.
    unasked_nodes: BTreeMap<String, String>,
}

#[derive(Serialize)]
struct HotKeyRow {
    #[serde(flatten)]
    key: HotKey,
    node: String,
}

/// Fails, once it has printed the rest, if some living node has not answered.
pub async fn run(TopArgs { count, json, target }: TopArgs) -> anyhow::Result<ExitCode> {
    let mut client = target.controller_client().await?;
    let status = client.status().await?;
    ensure!(status.version.is_some(), "there is no cluster yet");
    let hot_keys = status.hot_keys().into_iter();
    let mut report = TopReport {
        hot_keys: Vec::from_iter(
            hot_keys.map(|(key, node)| HotKeyRow { key: key.clone(), node: node.address.clone() }),
        ),
        keys: status.key_survey(),
        record_bytes: status.memory.records,
        ..TopReport::default()
    };

    let (mut living, mut asked) = (status.nodes.iter().filter(|it| it.living), JoinSet::new());
    loop {
        for node in living.by_ref().take(MAX_OPEN_NODES - asked.len()) {
            let (at, credentials) = (node.address.clone(), client.credentials().clone());
            asked.spawn(async move { (NodeReport::ask(&at, &credentials).await, at) });
        }
        match asked.join_next().await.transpose()? {
            Some((Ok(node), _)) => report.add(node, count.into()),
            Some((Err(error), at)) => _ = report.unasked_nodes.insert(at, format!("{error:#}")),
            None => break,
        }
    }
    report.keep_worst(count.into());
    print_line(if json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(if report.unasked_nodes.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl TopReport {
    fn add(&mut self, node: NodeReport, count: usize) {
        let keep = |worst: &mut Vec<ClientRow>, measure: fn(&ClientRow) -> u64| {
            worst.extend(node.clients.iter().filter(|it| measure(it) > 0).cloned());
            worst.sort_by_key(|it| Reverse(measure(it)));
            worst.truncate(count);
        };
        keep(&mut self.slow_clients, |it| it.unread_bytes);
        keep(&mut self.busy_clients, |it| it.requests_per_s);
        keep(&mut self.idle_clients, |it| if it.is_waiting { 0 } else { it.idle_s });
        for command in node.commands {
            match self.commands.iter_mut().find(|it| it.name == command.name) {
                Some(sum) => sum.add(command),
                None => self.commands.push(command),
            }
        }
    }

    fn keep_worst(&mut self, count: usize) {
        self.commands.sort_by_key(|it| Reverse((it.worst_p99_us, it.total_us)));
        self.commands.truncate(count);
        self.hot_keys.truncate(count);
        self.keys.prefixes.truncate(count);
        self.keys.idle_keys.truncate(count);
    }
}
