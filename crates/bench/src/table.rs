//! A report, for people.

use std::fmt::{self, Display, Formatter};

use indicatif::{DecimalBytes, HumanCount};

use crate::args::BenchPhase;
use crate::report::{BenchReport, PhaseReport, RequestStats};

const NOTABLE_UNSENT_MS: f64 = 100.0;

pub(crate) struct ReportTable<'a> {
    pub report: &'a BenchReport,
    pub with_timeline: bool,
}

impl Display for ReportTable<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for phase in &self.report.phases {
            write_phase(f, phase)?;
            if self.with_timeline && phase.phase == BenchPhase::Run {
                write_timeline(f, phase)?;
            }
            writeln!(f)?;
        }
        write_verdict(f, &self.report.total())
    }
}

fn write_phase(f: &mut Formatter<'_>, phase: &PhaseReport) -> fmt::Result {
    let PhaseReport { total, seconds, .. } = phase;
    let throughput = HumanCount(phase.throughput as u64);
    writeln!(f, "{}: {throughput} requests a second for {seconds:.1} s", phase.phase.name())?;

    write_row(f, "", ["requests", "p50", "p99", "p99.9", "max"].map(String::from))?;
    for (class, latencies) in total.classes().into_iter().filter(|(_, it)| it.count() > 0) {
        let at = latencies.percentiles();
        let [p50, p99, p999, max] = [at.p50_us, at.p99_us, at.p999_us, at.max_us].map(time);
        write_row(f, class, [HumanCount(at.count).to_string(), p50, p99, p999, max])?;
    }
    if phase.phase == BenchPhase::Verify {
        let (keys, bytes) = (HumanCount(total.found), DecimalBytes(total.found_bytes));
        writeln!(f, "  found {keys} keys, {bytes} with their values")?;
    }
    if phase.phase == BenchPhase::Run && total.unsent_ms > NOTABLE_UNSENT_MS {
        let unsent = time(total.unsent_ms * 1e3);
        writeln!(f, "  that includes up to {unsent} in this benchmark, before a request was sent")?;
    }
    if !total.errors.is_empty() {
        let errors = total.errors.iter().map(|(kind, &n)| format!("{} {kind}", HumanCount(n)));
        writeln!(f, "  errors: {}", errors.collect::<Vec<_>>().join(", "))?;
        let [reads, writes] =
            [total.read_outage_ms, total.write_outage_ms].map(|ms| time(ms * 1e3));
        writeln!(f, "  longest outage of any key: {reads} for reads, {writes} for writes")?;
    }
    Ok(())
}

fn write_timeline(f: &mut Formatter<'_>, phase: &PhaseReport) -> fmt::Result {
    writeln!(f)?;
    write_row(f, "from", ["a second", "read p99", "write p99", "errors"].map(String::from))?;
    for (index, stats) in (0..).zip(&phase.timeline) {
        let from = format!("{:.2} s", (index * phase.interval_ms) as f64 / 1e3);
        let cells = [
            HumanCount(stats.answered() * 1000 / phase.interval_ms).to_string(),
            time(stats.reads.percentiles().p99_us),
            time(stats.writes.percentiles().p99_us),
            HumanCount(stats.errors.values().sum()).to_string(),
        ];
        write_row(f, &from, cells)?;
    }
    Ok(())
}

fn write_verdict(f: &mut Formatter<'_>, total: &RequestStats) -> fmt::Result {
    if total.unanswered > 0 {
        writeln!(f, "{} requests were never answered.", HumanCount(total.unanswered))?;
    }
    if total.dropped > 0 {
        writeln!(f, "{} requests got OVERLOADED, and were dropped.", HumanCount(total.dropped))?;
    }
    if total.wrong == 0 {
        return writeln!(f, "All {} answers were right.", HumanCount(total.answered()));
    }
    writeln!(f, "{} answers were WRONG, among them:", HumanCount(total.wrong))?;
    total.wrong_examples.iter().try_for_each(|example| writeln!(f, "  {example}"))
}

fn write_row<const N: usize>(f: &mut Formatter<'_>, head: &str, cells: [String; N]) -> fmt::Result {
    write!(f, "  {head:<10}")?;
    cells.iter().try_for_each(|cell| write!(f, "{cell:>12}"))?;
    writeln!(f)
}

fn time(micros: f64) -> String {
    match micros {
        ..1e3 => format!("{micros:.0} µs"),
        ..1e6 => format!("{:.1} ms", micros / 1e3),
        _ => format!("{:.2} s", micros / 1e6),
    }
}
