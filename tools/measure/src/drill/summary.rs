//! A drill's figures as text.

use bench::PROMPT_WITHIN;

use super::counters::Counter;
use super::digest;
use super::link_test::LinkCapacity;
use super::messages::MessageCounts;
use super::outcome::{DrillOutcome, Span};
use super::phases::quantile;
use super::plan::{INTERVAL_MS, Role};
use crate::figure::rounded;

const MAX_KINDS_OF_COMPLAINT: usize = 6;
const COLUMNS: &str = "|act|s|offered|good reads|good writes|good %|read p99 ms|write p99 ms\
    |longest ms|pod ms lost|protected s|misjudged|CPU % server/loader/controller|stolen %|resent %|Mbit/s|";

pub fn text(outcome: &DrillOutcome) -> String {
    let DrillOutcome { conductor, loading, traffic, read_back, .. } = outcome;
    let of_links = |figure: fn(LinkCapacity) -> f64| {
        let figures = || outcome.machines.iter().filter_map(|it| it.link).map(figure);
        let [median, least, most] =
            [0.5, 0.0, 1.0].map(|share| rounded(quantile(figures(), share)));
        format!("{median} ({least} to {most})")
    };
    let messages = |count: fn(MessageCounts) -> usize| {
        outcome.machines.iter().map(|it| count(it.messages)).sum::<usize>()
    };

    let mut lines = vec![
        format!(
            "Plain TCP: {} MiB/s, for {} CPU seconds a GB. Small packets: {} a second, for {} µs each. \
             Formed in {:.1} s, loaded in {:.1} s.",
            of_links(|it| it.bytes_per_s / f64::from(1 << 20)),
            of_links(|it| it.cpu_seconds_per_byte * 1e9),
            of_links(|it| it.packets_per_s),
            of_links(|it| it.cpu_seconds_per_packet * 1e6),
            conductor.forming.seconds(),
            conductor.loading.seconds(),
        ),
        COLUMNS.to_owned(),
    ];
    lines.extend(outcome.spans().map(|span| row(outcome, &span)));
    lines.push(format!(
        "{} answers, {} WRONG, {} given up. {} of {} keys read back. {} hosts misjudged. {:?}",
        traffic.total.answered(),
        loading.wrong + traffic.total.wrong + read_back.wrong,
        traffic.total.unanswered,
        read_back.found,
        conductor.setting.keys,
        outcome.misjudged_hosts(0, u64::MAX).len(),
        traffic.total.errors,
    ));
    lines.extend(
        [loading, &traffic.total, read_back].iter().flat_map(|it| it.wrong_examples.clone()),
    );
    lines.push(format!(
        "Messages: {} published, {} heard, {} missed, {} repeated.",
        messages(|it| it.published),
        messages(|it| it.heard),
        messages(|it| it.missed),
        messages(|it| it.repeated),
    ));
    let kinds = digest::by_kind(outcome.complaints.iter()).into_iter();
    lines.extend(kinds.take(MAX_KINDS_OF_COMPLAINT).map(|(kind, n)| format!("{n} x {kind:.80}")));
    lines.join("\n") + "\n"
}

fn row(outcome: &DrillOutcome, span: &Span) -> String {
    let Span { act, stats, .. } = span;
    let is_server = |role| matches!(role, Role::Server(_));
    let is_loader = |role| matches!(role, Role::Loader(_));
    let cells = [
        act.name.clone(),
        span.seconds.to_string(),
        rounded(act.rate),
        rounded(span.good_reads_per_s()),
        rounded(span.good_writes_per_s()),
        rounded(span.good_percent()),
        rounded(stats.reads.percentiles().p99_us / 1e3),
        rounded(stats.writes.percentiles().p99_us / 1e3),
        rounded(span.longest_wait_ms()),
        rounded(span.pod_time_lost_ms()),
        span.protection_seconds().map_or("-".to_owned(), rounded),
        outcome.misjudged_hosts(act.from_unix_ms, act.to_unix_ms).len().to_string(),
        format!(
            "{:.0}/{:.0}/{:.0}",
            100.0 * span.worst_ratio(is_server, Counter::Busy, Counter::Cores),
            100.0 * span.worst_ratio(is_loader, Counter::Busy, Counter::Cores),
            100.0 * act.controller_cpu_seconds / span.seconds,
        ),
        format!("{:.0}", 100.0 * span.worst_ratio(is_server, Counter::Stolen, Counter::Cores)),
        format!(
            "{:.1}",
            100.0 * span.worst_ratio(is_server, Counter::ResentSegments, Counter::SentSegments)
        ),
        rounded(8.0 * span.worst_ratio(is_server, Counter::SentBytes, Counter::Elapsed)),
    ];
    format!("|{}|", cells.join("|"))
}

/// Every interval of the traffic, as CSV.
pub fn timeline(outcome: &DrillOutcome) -> String {
    let mut text =
        "second,act,reads,writes,late,refused,given_up,read_p50_ms,read_p99_ms,write_p99_ms,longest_ms,unsent_ms\n"
            .to_owned();
    for (index, stats) in outcome.traffic.timeline.iter().enumerate() {
        let since_start_ms = index as u64 * INTERVAL_MS;
        let middle = outcome.traffic.started_unix_ms + since_start_ms + INTERVAL_MS / 2;
        let mut acts = outcome.conductor.acts.iter();
        let act = acts.find(|act| (act.from_unix_ms..act.to_unix_ms).contains(&middle));
        let reads = stats.reads.percentiles();
        let writes = stats.writes.percentiles();
        let prompt =
            stats.reads.count_within(PROMPT_WITHIN) + stats.writes.count_within(PROMPT_WITHIN);
        text += &format!(
            "{:.1},{},{},{},{},{},{},{:.1},{:.1},{:.1},{:.0},{:.0}\n",
            since_start_ms as f64 / 1e3,
            act.map_or(String::new(), |act| act.name.replace(',', "")),
            reads.count,
            writes.count,
            reads.count + writes.count - prompt,
            stats.dropped,
            stats.unanswered,
            reads.p50_us / 1e3,
            reads.p99_us / 1e3,
            writes.p99_us / 1e3,
            stats.read_outage_ms.max(stats.write_outage_ms),
            stats.unsent_ms,
        );
    }
    text
}
