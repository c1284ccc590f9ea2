//! The table of where a drill's time went.

use std::collections::BTreeMap;

use bench::LatencyRecorder;

use super::counters::{Counter, Counts};
use super::limits::{ClientLoad, Hardware, PARITY_LANES};
use super::outcome::{DrillOutcome, stats_of_act};
use super::phases::{self, Delay, MachinePart, Phase, PhaseKind, pending_at_end, quantile};
use super::record::HostCounts;
use crate::figure::rounded;
use crate::load::MEAN_PAIR_BYTES;

const COLUMNS: [&str; 11] = [
    "phase",
    "result",
    "limit",
    "servers done: half, 90%, last (s)",
    "read, write, echo: p50 / p99 / p99.9 (ms)",
    "late: requests, echoes (%)",
    "cores: nodes, tunnel, other, stolen, disk, idle (%)",
    "loops: computing, kernel, queued, asleep (%)",
    "in the node, read and write: p50 / p99 (ms)",
    "sent by a server: MB/s, packets/s, resent (%)",
    "the last tenth of the servers",
];

pub fn text(outcome: &DrillOutcome) -> String {
    let mut rows = vec![COLUMNS.join("|"), COLUMNS.map(|_| "---").join("|")];
    rows.extend(phases::all(outcome).iter().map(|phase| row(outcome, phase).join("|")));
    rows.iter().map(|row| format!("|{row}|\n")).collect()
}

fn row(outcome: &DrillOutcome, phase: &Phase) -> [String; COLUMNS.len()] {
    let mut sum = Counts::default();
    phase.servers.iter().for_each(|part| sum.add(&part.growth));
    let mut all = HostCounts::default();
    phase.loaders.iter().for_each(|part| all.add(&part.counts));
    let (result, limit) = result_and_limit(outcome, phase);
    let in_node = |bucket| {
        let bound = |share| Some(rounded(sum.bound_us(bucket, share)? / 1e3));
        bound(0.5).zip(bound(0.99)).map_or("-".to_owned(), |(p50, p99)| format!("{p50} / {p99}"))
    };
    let latencies = [&phase.stats.reads, &phase.stats.writes, &phase.echoes].map(percentiles_ms);
    let traffic = [
        sum.per_second(Counter::SentBytes) / 1e6,
        sum.per_second(Counter::SentPackets),
        100.0 * sum.ratio(Counter::ResentSegments, Counter::SentSegments),
    ];
    let late_echoes = all.echoes.late() as f64 / all.echoes.ended().max(1) as f64;
    let late = [all.late_share(), late_echoes].map(|share| rounded(100.0 * share)).join(", ");
    [
        phase.act.name.clone(),
        result,
        limit,
        finishes(phase),
        latencies.join(", "),
        if phase.kind == PhaseKind::Forming { "-".to_owned() } else { late },
        cores(&sum),
        loops(&sum),
        format!("{}, {}", in_node(Counter::Reads), in_node(Counter::Writes)),
        traffic.map(rounded).join(", "),
        last_servers(phase),
    ]
}

fn result_and_limit(outcome: &DrillOutcome, phase: &Phase) -> (String, String) {
    let Phase { act, stats, servers, .. } = phase;
    let hardware = Hardware::of(phase);
    let seconds = |seconds| format!("{} s", rounded(seconds));
    let gigabytes = |bytes: f64| format!("{} GB", rounded(bytes / 1e9));
    match phase.kind {
        PhaseKind::Forming => (seconds(act.seconds()), "-".to_owned()),
        PhaseKind::Loading | PhaseKind::ReadingBack => {
            let is_loading = phase.kind == PhaseKind::Loading;
            let bytes = if is_loading {
                MEAN_PAIR_BYTES as f64 * stats.answered() as f64
            } else {
                stats.found_bytes as f64
            };
            let copies = if is_loading { 1.0 + PARITY_LANES } else { 1.0 };
            let last_unix_ms = servers.iter().map(|it| it.counts.last_unix_ms).max().unwrap_or(0);
            let result = format!(
                "{} in {}, {}% of the keys",
                gigabytes(bytes),
                seconds(last_unix_ms.saturating_sub(act.from_unix_ms) as f64 / 1e3),
                rounded(100.0 * stats.answered() as f64 / outcome.conductor.setting.keys as f64),
            );
            (result, seconds(hardware.seconds_to_send(copies * bytes)))
        }
        PhaseKind::Step => {
            let answered = rounded(stats.answered() as f64 / act.seconds());
            let mut result = format!("{answered} of {} a second", rounded(act.rate));
            if let Some(cooler) = outcome.cooler_traffic.as_ref().filter(|_| act.zipf > 0.0) {
                let cooler = stats_of_act(cooler, act);
                let [reads, writes] = [&cooler.reads, &cooler.writes].map(percentiles_ms);
                result += &format!("; the cooler keys' reads took {reads}, and writes {writes}");
            }
            (result, hardware.serving().describe(rounded))
        }
        PhaseKind::Fault => {
            let done = servers.iter().map(|it| it.repaired_bytes(act)).sum::<u64>() as f64;
            let left = servers.iter().map(|it| pending_at_end(act, it.record)).sum::<u64>() as f64;
            let end = act.protected_unix_ms.unwrap_or(act.to_unix_ms);
            let took = seconds(end.saturating_sub(act.from_unix_ms) as f64 / 1e3);
            if done + left == 0.0 {
                return (format!("no rebuild in {}", seconds(act.seconds())), "-".to_owned());
            }
            let result =
                format!("{} of {} rebuilt in {took}", rounded(done / 1e9), gigabytes(done + left));
            let limits = hardware.rebuilding(done + left, &ClientLoad::before(phase));
            let time =
                |limit: f64| if limit.is_finite() { seconds(limit) } else { "never".to_owned() };
            (result, limits.describe(time))
        }
    }
}

/// In place of the time of a server that had not finished, a sweep gives how far it had got.
fn finishes(phase: &Phase) -> String {
    let finish = |share| match (phase.finished_seconds(share), phase.kind) {
        (seconds, _) if seconds.is_finite() => format!("{seconds:.0}"),
        (_, PhaseKind::Loading | PhaseKind::ReadingBack) => {
            let swept = -quantile(phase.servers.iter().map(|it| -it.swept_share()), share);
            format!("at {}%", rounded(100.0 * swept))
        }
        _ => "not".to_owned(),
    };
    if phase.kind == PhaseKind::Step {
        "-".to_owned()
    } else {
        [0.5, 0.9, 1.0].map(finish).join(", ")
    }
}

pub fn percentiles_ms(latencies: &LatencyRecorder) -> String {
    let percentiles = latencies.percentiles();
    match percentiles.count {
        0 => "-".to_owned(),
        _ => [percentiles.p50_us, percentiles.p99_us, percentiles.p999_us]
            .map(|us| rounded(us / 1e3))
            .join(" / "),
    }
}

fn percents<const N: usize>(parts: [f64; N], whole: f64) -> String {
    parts.map(|part| format!("{:.0}", 100.0 * part.max(0.0) / whole.max(1.0))).join(", ")
}

fn cores(sum: &Counts) -> String {
    use Counter::{Busy, Cores, DiskWait, Helpers, LoopsComputing, LoopsInKernel, Stolen, Tunnel};
    let nodes = sum.get(LoopsComputing) + sum.get(LoopsInKernel) + sum.get(Helpers);
    let [whole, busy, tunnel, stolen, disk] =
        [Cores, Busy, Tunnel, Stolen, DiskWait].map(|it| sum.get(it));
    let other = (busy - nodes - tunnel).max(0.0);
    percents(
        [nodes, tunnel, other, stolen, disk, whole - nodes - tunnel - other - stolen - disk],
        whole,
    )
}

fn loops(sum: &Counts) -> String {
    use Counter::{Loops, LoopsComputing, LoopsInKernel, LoopsQueued};
    let [whole, computing, kernel, queued] =
        [Loops, LoopsComputing, LoopsInKernel, LoopsQueued].map(|it| sum.get(it));
    percents([computing, kernel, queued, whole - computing - kernel - queued], whole)
}

fn last_servers(phase: &Phase) -> String {
    if phase.kind == PhaseKind::Forming
        && phase.finished_seconds(0.5) == phase.finished_seconds(1.0)
    {
        return "-".to_owned();
    }
    let last = phase.last_servers();
    let mut delays = BTreeMap::<Delay, usize>::new();
    last.iter().for_each(|part| *delays.entry(phase.delay_of(part)).or_default() += 1);
    let delays = delays.iter().map(|(delay, count)| format!("{count} {}", describe(*delay)));
    let mut text = Vec::from_iter(delays).join(", ");

    let median_stolen =
        |parts: &[&MachinePart]| quantile(parts.iter().map(|it| it.stolen_share()), 0.5);
    text += &format!("; {:.0}% stolen", 100.0 * median_stolen(&last));
    let late = |parts: &[&MachinePart]| {
        parts.iter().map(|it| it.counts.requests.late()).sum::<u64>() as f64
    };
    let all = Vec::from_iter(&phase.servers);
    match phase.kind {
        PhaseKind::Step => {
            text +=
                &format!("; {:.0}% of the late requests", 100.0 * late(&last) / late(&all).max(1.0))
        }
        PhaseKind::Fault => {
            let mut pods = HostCounts::default();
            phase.servers.iter().for_each(|part| pods.add(&part.counts));
            let [victims, others] =
                [phase.to_victims, pods].map(|it| rounded(100.0 * it.late_share()));
            text += &format!(". Late: {victims}% at the victims, {others}% at their neighbours");
            pods.add(&phase.to_victims);
            if phase.to_other_pods.requests.ended() > 0 {
                let [here, elsewhere] =
                    [pods, phase.to_other_pods].map(|it| rounded(100.0 * it.late_share()));
                text += &format!(". Late: {here}% in the struck pods, {elsewhere}% in the others");
            }
        }
        PhaseKind::Forming | PhaseKind::Loading | PhaseKind::ReadingBack => {}
    }
    text
}

fn describe(delay: Delay) -> &'static str {
    match delay {
        Delay::Fault => "called slow or absent",
        Delay::SlowerMachine => "slower",
        Delay::MoreWork => "with more work",
        Delay::WaitingForItsPod => "in a pod with such a server",
        Delay::Unknown => "unexplained",
    }
}

/// Each server and loader in each phase, as CSV. Times are in percent of one core.
pub fn machines(outcome: &DrillOutcome) -> String {
    use Counter::*;
    const TIMES: [Counter; 10] = [
        Busy,
        Stolen,
        LoopsComputing,
        LoopsInKernel,
        LoopsQueued,
        BusiestLoop,
        Helpers,
        Drill,
        Tunnel,
        BusiestTunnelThread,
    ];
    const RATES: [Counter; 8] = [
        SentBytes,
        ReceivedBytes,
        SentPackets,
        ResentSegments,
        RepairedBytes,
        RepairSentBytes,
        CpuRefusals,
        LinkRefusals,
    ];
    let mut text =
        "phase,machine,pod,judged,finished_s,link_bytes_per_s,link_packets_per_s,reads,late_reads,writes,late_writes,\
                    failed,left_out,echoes,late_echoes,node_write_p50_us,node_write_p99_us"
            .to_owned();
    text.extend(TIMES.iter().chain(&RATES).map(|counter| format!(",{counter:?}")));
    for (number, phase) in phases::all(outcome).iter().enumerate() {
        for part in phase.servers.iter().chain(&phase.loaders) {
            let MachinePart { record, growth, counts: HostCounts { requests, echoes, .. }, .. } =
                part;
            let pod = part.pod.map_or(String::new(), |pod| pod.to_string());
            text +=
                &format!("\n{number} {},{:?},{pod}", phase.act.name.replace(',', ""), record.role);
            let counts = [
                requests.reads,
                requests.late_reads,
                requests.writes,
                requests.late_writes,
                requests.failed,
                requests.left_out,
                echoes.ended(),
                echoes.late(),
            ];
            let cells = [
                f64::from(part.is_judged),
                part.finished_seconds,
                part.link().bytes_per_s,
                part.link().packets_per_s,
            ]
            .into_iter()
            .chain(counts.map(|count| count as f64))
            .chain([0.5, 0.99].map(|share| growth.bound_us(Writes, share).unwrap_or(0.0)))
            .chain(TIMES.map(|counter| 100.0 * growth.ratio(counter, Elapsed)))
            .chain(RATES.map(|counter| growth.per_second(counter)));
            text.extend(cells.map(|cell| format!(",{cell:.0}")));
        }
    }
    text + "\n"
}
