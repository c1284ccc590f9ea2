//! Formats states and numbers for people, the same way in the terminal and on the page.

use std::collections::BTreeMap;

use cluster::{MemberState, SlotRange};

use crate::{ClusterStatus, Health, NodeStatus};

/// The node that will be the first to refuse writes for lack of memory, if any has a limit.
pub fn fullest_node(status: &ClusterStatus) -> Option<String> {
    let fills = status.nodes.iter().filter_map(|node| Some((node.fill_percent()?, node)));
    let (percent, node) = fills.max_by_key(|&(percent, _)| percent)?;
    Some(format!(
        "{} on {} is {percent}% full, and limits what the cluster holds",
        node.address, node.host
    ))
}

/// How full the cluster is, which is as full as its fullest node.
pub fn fill_percent(status: &ClusterStatus) -> Option<u8> {
    status.nodes.iter().filter_map(NodeStatus::fill_percent).max()
}

/// The answer to "is my data safe?".
pub fn headline(status: &ClusterStatus) -> &'static str {
    match status.health {
        Health::Protected => "Your data is safe.",
        Health::Repairing | Health::Degraded if status.slack <= 0 => {
            "Nothing is lost, but one more failure could lose data."
        }
        Health::Repairing => "Your data is safe, and full protection is coming back.",
        Health::Degraded => "Nothing is lost, but protection is reduced.",
        Health::Unknown => "There is no telling from here whether your data is safe.",
        Health::Unavailable => "Some of your data cannot be reached.",
        Health::Forming => "There is no cluster yet.",
    }
}

/// What the words stripe and lane mean, and pod too if there is more than one.
pub fn explain_terms(status: &ClusterStatus) -> String {
    let Some(code) = status.code else { return String::new() };
    let pods = match status.pod_count() {
        ..=1 => "",
        _ => " A pod is a group of hosts that share stripes.",
    };
    format!(
        "A lane is a piece of a node's memory. A stripe is {} of keys and {} of parity, each on \
         another host, and any {} of them can rebuild the rest.{pods}",
        count(code.k.into(), "lane"),
        code.m,
        code.k
    )
}

/// The release and commit that runs, or each of them with its processes if there are several.
pub fn builds(status: &ClusterStatus) -> Vec<String> {
    let mut nodes = BTreeMap::from([(&status.build, 0)]);
    for stats in status.nodes.iter().filter(|node| node.living).flat_map(|node| &node.stats) {
        *nodes.entry(&stats.build).or_default() += 1;
    }
    nodes.retain(|build, _| !build.is_empty());
    let describe = |(&build, &number): (&&String, &usize)| match (*build == status.build, number) {
        _ if nodes.len() == 1 => build.clone(),
        (true, 0) => format!("{build} on this controller"),
        (true, _) => format!("{build} on this controller and {}", count(number, "node")),
        (false, _) => format!("{build} on {}", count(number, "node")),
    };
    nodes.iter().map(describe).collect()
}

/// A rebuild or the planned moves, in words.
#[derive(Debug, serde::Serialize)]
pub struct RepairProgress {
    /// Which of the two it is.
    pub label: &'static str,
    /// How much is done, unless that is unknown or nothing can be done.
    pub percent: Option<u64>,
    /// Such as `about 40 s left`.
    pub time_left: Option<String>,
    /// What remains, and the rate.
    pub detail: String,
}

impl RepairProgress {
    /// Returns `None` if nothing is under way.
    pub fn of(ClusterStatus { repair, health, .. }: &ClusterStatus) -> Option<Self> {
        let (label, lanes) = match (repair.lanes, repair.moves) {
            (0, 0) => return None,
            (0, moves) => ("Moving", count(moves, "lane")),
            (lanes, _) => ("Rebuild", count(lanes, "lane")),
        };
        let without_progress = |detail| Self { label, percent: None, time_left: None, detail };
        let [pending, rate, limit] =
            [repair.pending_bytes, repair.bytes_per_s, repair.limit_bytes_per_s].map(bytes);
        let detail = match (repair.pending_bytes, repair.bytes_per_s) {
            (_, 0) if *health >= Health::Unknown => {
                return Some(without_progress(format!("of {lanes} waits for the missing nodes")));
            }
            (0, _) => return Some(without_progress(lanes)),
            (_, 0) => format!("{pending} to go in {lanes}"),
            _ => format!("{pending} to go in {lanes}, at {rate}/s (limit {limit}/s a node)"),
        };
        let percent = Some(repair.done_bytes * 100 / (repair.done_bytes + repair.pending_bytes));
        // Lanes that wait for missing nodes count as pending, so no end is in sight.
        let seconds_left = repair.seconds_left.filter(|_| *health < Health::Unknown);
        let time_left = seconds_left.map(|left| format!("about {} left", seconds(left)));
        Some(Self { label, percent, time_left, detail })
    }
}

/// What is being done for nodes that are away, or have come back.
pub fn catch_up_facts(ClusterStatus { repair, memory, .. }: &ClusterStatus) -> Vec<String> {
    let facts = [
        (repair.catching_up_lanes > 0).then(|| {
            format!("{} being given back, with no rebuild", count(repair.catching_up_lanes, "lane"))
        }),
        (memory.dormant > 0)
            .then(|| format!("{} kept for nodes to come back to", bytes(memory.dormant))),
    ];
    facts.into_iter().flatten().collect()
}

/// `host`, or `rack/host`.
pub fn location(host: &str, rack: Option<&str>) -> String {
    rack.map_or_else(|| host.to_owned(), |rack| format!("{rack}/{host}"))
}

/// A node's condition in one word. The variants go from the most urgent to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeCondition {
    /// The node's process has ended.
    Dead,
    /// The node is not heard, but may come back with its data.
    Silent,
    /// The node's peers have found it slow, and it is on probation.
    Slow,
    /// The node has come back with its pages, and is being sent only what it missed.
    CatchingUp,
    /// Some of the node's lanes are not yet whole.
    Rebuilding,
    /// Lanes are being moved off the node.
    Draining,
    /// The node has been emptied, and can be stopped.
    Drained,
    /// Lanes are being moved to the node.
    Filling,
    /// None of the above.
    Up,
}

impl NodeCondition {
    /// The most pressing condition that `node` is in.
    pub fn of(node: &NodeStatus) -> Self {
        match node {
            _ if node.state == MemberState::Dead => Self::Dead,
            _ if !node.living => Self::Silent,
            _ if node.is_drained() => Self::Drained,
            _ if node.draining => Self::Draining,
            _ if node.slowness.is_some() => Self::Slow,
            _ if node.catching_up_lanes > 0 => Self::CatchingUp,
            _ if node.unfinished_lanes > 0 => Self::Rebuilding,
            _ if node.incoming_lanes > 0 => Self::Filling,
            _ => Self::Up,
        }
    }

    /// The word that is shown.
    pub fn name(self) -> &'static str {
        match self {
            Self::Dead => "dead",
            Self::Silent => "silent",
            Self::Slow => "slow",
            Self::CatchingUp => "catching-up",
            Self::Rebuilding => "rebuilding",
            Self::Draining => "draining",
            Self::Drained => "drained",
            Self::Filling => "filling",
            Self::Up => "up",
        }
    }
}

/// `0-63, 128, 200-255`, with neighbours joined and no more than `most` ranges spelled out.
pub fn slots(ranges: &[SlotRange], most: usize) -> String {
    let runs = ranges.chunk_by(|one, next| one.last.0 + 1 == next.first.0);
    let spell = |run: &[SlotRange]| match (run[0].first, run[run.len() - 1].last) {
        (first, last) if first == last => first.to_string(),
        (first, last) => format!("{first}-{last}"),
    };
    let listed = runs.clone().take(most).map(spell).collect::<Vec<_>>().join(", ");
    match runs.count().saturating_sub(most) {
        0 => listed,
        rest => format!("{listed} and {}", count(rest, "more range")),
    }
}

/// The nodes' addresses, with no more than six spelled out.
pub fn addresses(nodes: &[&NodeStatus]) -> String {
    let (listed, rest) = nodes.split_at(nodes.len().min(6));
    let listed = listed.iter().map(|node| &*node.address).collect::<Vec<_>>().join(", ");
    match rest.len() {
        0 => listed,
        rest => format!("{listed} and {}", count(rest, "more node")),
    }
}

/// `1 lane`, `4,096 lanes`.
pub fn count(number: usize, noun: &str) -> String {
    format!("{} {noun}{}", with_commas(number), if number == 1 { "" } else { "s" })
}

fn with_commas(number: usize) -> String {
    match number / 1000 {
        0 => number.to_string(),
        thousands => format!("{},{:03}", with_commas(thousands), number % 1000),
    }
}

/// The start of a key, in quotes.
pub fn key(name: &[u8]) -> String {
    let start = &name[..name.len().min(60)];
    format!("\"{}{}\"", start.escape_ascii(), if start == name { "" } else { "..." })
}

/// The `text` with all that it quotes left out, for readers who may not see a [`key`]. A key's name is often a
/// secret, such as a session's token, and a server's error may quote one too.
pub fn without_keys(text: &str) -> String {
    match text.find('"').zip(text.rfind('"')) {
        Some((first, last)) => format!("{}\"...\"{}", &text[..first], &text[last + 1..]),
        None => text.to_owned(),
    }
}

/// `950`, `17.2k`, `4.00M`.
pub fn amount(number: u64) -> String {
    scaled(number, 1000.0, &["", "k", "M", "G", "T"])
}

/// `512 B`, `1.50 GiB`.
pub fn bytes(number: u64) -> String {
    scaled(number, 1024.0, &[" B", " KiB", " MiB", " GiB", " TiB", " PiB"])
}

/// `64 µs`, `2.05 ms`.
pub fn micros(number: u64) -> String {
    scaled(number, 1000.0, &[" µs", " ms", " s"])
}

/// `0.4 s`, `40 s`, `12 min`.
pub fn millis(number: u64) -> String {
    match number {
        ..10_000 => format!("{:.1} s", number.div_ceil(100) as f64 / 10.0),
        _ => seconds(number.div_ceil(1000)),
    }
}

/// `40 s`, `12 min`, `3.5 h`.
pub fn seconds(number: u64) -> String {
    match number {
        ..120 => format!("{number} s"),
        120..7200 => format!("{} min", number.div_ceil(60)),
        _ => format!("{:.1} h", number as f64 / 3600.0),
    }
}

/// Three significant digits of the largest unit that fits.
fn scaled(number: u64, step: f64, units: &[&str]) -> String {
    let (mut value, mut unit) = (number as f64, 0);
    while value >= 999.5 && unit + 1 < units.len() {
        (value, unit) = (value / step, unit + 1);
    }
    let decimals =
        if unit == 0 { 0 } else { usize::from(value < 99.95) + usize::from(value < 9.995) };
    format!("{value:.decimals$}{}", units[unit])
}

#[cfg(test)]
mod tests {
    use cluster::{HashSlot, LaneId, StripeId};

    use super::*;

    #[test]
    fn figures_keep_three_digits() {
        let spelled = [0, 999, 1000, 17_249, 999_499, 999_500].map(amount);
        assert_eq!(spelled, ["0", "999", "1.00k", "17.2k", "999k", "1.00M"]);
        assert_eq!(bytes(3 << 29), "1.50 GiB");
    }

    #[test]
    fn counts_are_grouped_in_thousands() {
        let spelled = [1, 999, 4096, 1_000_020].map(|number| count(number, "lane"));
        assert_eq!(spelled, ["1 lane", "999 lanes", "4,096 lanes", "1,000,020 lanes"]);
    }

    #[test]
    fn neighbouring_slots_are_joined() {
        let lane = LaneId { stripe: StripeId(0), place: 0 };
        let range =
            |(first, last)| SlotRange { first: HashSlot(first), last: HashSlot(last), lane };
        let ranges = [(0, 3), (4, 9), (11, 11), (20, 29)].map(range);
        assert_eq!(slots(&ranges, 3), "0-9, 11, 20-29");
        assert_eq!(slots(&ranges, 2), "0-9, 11 and 1 more range");
    }
}
