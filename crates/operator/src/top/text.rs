//! Formats the lists of `stripewell top` for the terminal.

use std::fmt::{self, Display, Formatter};

use console::style;
use status::format::{amount, bytes, count, micros, seconds};

use super::TopReport;
use super::node_report::ClientRow;
use crate::report::table;

impl Display for TopReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        clients(out, ("Slow clients", "UNREAD"), &self.slow_clients, |it| bytes(it.unread_bytes))?;
        clients(out, ("Busy clients", "OPS/S"), &self.busy_clients, |it| {
            amount(it.requests_per_s)
        })?;
        clients(out, ("Forgotten clients", "IDLE"), &self.idle_clients, |it| seconds(it.idle_s))?;

        let commands = self.commands.iter().map(|it| {
            let mean = micros(it.total_us / it.calls.max(1));
            [
                it.name.clone(),
                it.worst_node.clone(),
                micros(it.worst_p99_us),
                mean,
                amount(it.calls),
            ]
        });
        section(
            out,
            "Slow commands",
            (["COMMAND", "WORST AT", "P99", "MEAN", "CALLS"], 2),
            commands,
        )?;

        let hot_keys = self.hot_keys.iter().map(|it| {
            let key = &it.key;
            [key.name.clone(), it.node.clone(), key.slot.0.to_string(), amount(key.requests_per_s)]
        });
        section(out, "Hot keys", (["KEY", "NODE", "SLOT", "OPS/S"], 2), hot_keys)?;

        self.memory(out)?;
        let idle_keys = self.keys.idle_keys.iter();
        let idle_keys = idle_keys.map(|it| [it.name.clone(), seconds(it.idle_s), bytes(it.bytes)]);
        section(out, "Idle keys, from a sample", (["KEY", "IDLE", "SIZE"], 1), idle_keys)?;

        if let Some(why) = self.unasked_nodes.values().next() {
            let (mark, nodes) =
                (style("!").yellow().bold(), count(self.unasked_nodes.len(), "node"));
            writeln!(out, "{mark} The clients and commands of {nodes} are left out: {why}")?;
        }
        write!(out, "{}", style("To close a client, send CLIENT KILL ID <ID> to its node.").dim())
    }
}

impl TopReport {
    fn memory(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let row = |name: &str, keys: String, size: u64, idle: cluster::IdleBytes| {
            let [minute, hour, day] = idle.map(|it| bytes(it.min(size)));
            [name.to_owned(), keys, bytes(size), minute, hour, day]
        };
        let prefixes = self.keys.prefixes.iter().map(|it| {
            let name = if it.prefix.is_empty() { "(no prefix)" } else { &it.prefix };
            row(name, amount(it.keys), it.bytes, it.idle_bytes)
        });
        let all = row("(all keys)", String::new(), self.record_bytes, self.keys.idle_bytes);
        let heads = ["PREFIX", "KEYS", "SIZE", "IDLE 1 MIN", "1 HOUR", "1 DAY"];
        section(out, "Memory by prefix, from a sample", (heads, 1), prefixes.chain([all]))
    }
}

fn clients(
    out: &mut Formatter<'_>,
    (title, head): (&str, &str),
    clients: &[ClientRow],
    measure: fn(&ClientRow) -> String,
) -> fmt::Result {
    let rows = clients.iter().map(|it| {
        let labels = [&it.name, &it.user, &it.library].into_iter().filter(|it| !it.is_empty());
        let who = Vec::from_iter(labels.map(String::as_str)).join(" ");
        let [address, command, node] =
            [&it.address, &it.latest_command, &it.node].map(String::clone);
        [address, who, command, node, it.id.to_string(), measure(it)]
    });
    section(out, title, (["CLIENT", "NAME AND USER", "LAST", "NODE", "ID", head], 4), rows)
}

fn section<const N: usize>(
    out: &mut Formatter<'_>,
    title: &str,
    (heads, text_columns): ([&str; N], usize),
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    writeln!(out, "{}", style(title).bold())?;
    match &Vec::from_iter(rows)[..] {
        [] => writeln!(out, "  {}", style("none").dim())?,
        rows => table(out, (heads, text_columns), rows)?,
    }
    writeln!(out)
}
