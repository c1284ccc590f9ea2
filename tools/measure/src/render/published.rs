//! The tables of the README and of `docs/benchmarks.md`. Each is a few rows of one suite, without
//! its goals and baselines, and lies between `<!-- SUITE -->` and `<!-- end -->` in its page.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::Context;

use super::row::RunValues;
use crate::experiment::Contender::{self, *};
use crate::figure::Figure::{self, *};
use crate::results::{RunResult, SuiteResults};

struct Table {
    page: &'static str,
    suite: &'static str,
    columns: &'static [(Contender, &'static str)],
    rows: &'static [Row],
}

struct Row {
    label: &'static str,
    experiment: &'static str,
    figure: Figure,
    /// Which of a run's cases, if it has several.
    case: &'static str,
    /// What to say of a contender that the experiment leaves out, or that has no such figure.
    unmeasured: &'static str,
}

const fn row(label: &'static str, experiment: &'static str, figure: Figure) -> Row {
    Row { label, experiment, figure, case: "", unmeasured: "" }
}

const fn goodput(label: &'static str, case: &'static str) -> Row {
    Row { case, ..row(label, "crowd", GoodAnswersPerSecond) }
}

const BENCHMARKS: &str = "docs/benchmarks.md";

const TABLES: &[Table] = &[
    Table {
        page: "README.md",
        suite: "valkey",
        columns: &[
            (Stripewell, "Stripewell"),
            (Valkey, "Valkey"),
            (ValkeyReplicated, "with two replicas"),
            (ValkeyTuned, "and a 0.5 s timeout"),
        ],
        rows: &[
            row("memory over raw data", "cost", MemoryRatio),
            row("requests per CPU second", "cost", OperationsPerCpuSecond),
            Row {
                unmeasured: "all their keys",
                ..row("two servers die: writes seen lost", "kill", WrongAnswers)
            },
            Row { unmeasured: "no failover", ..row("longest wait", "kill", OutageSeconds) },
            row("pod time lost", "kill", PodTimeLostMs),
            row("protected again after", "kill", ProtectionSeconds),
            Row {
                unmeasured: "no failover",
                ..row("one freezes: longest wait", "freeze", OutageSeconds)
            },
            row("pod time lost", "freeze", PodTimeLostMs),
            row("protected again after", "freeze", ProtectionSeconds),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "memory",
        columns: &[(Stripewell, "Stripewell"), (Valkey, "Valkey, no replicas")],
        rows: &[
            row("loaded", "loaded", MemoryRatio),
            row("after every key is rewritten five times", "churn", MemoryRatio),
            row("20 s after half is deleted", "delete", MemoryRatio),
            row("loaded, at 6+2", "wide", MemoryRatio),
            row("values of 100 B that expire, at 6+2", "small", MemoryRatio),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "peaks",
        columns: &[(Stripewell, "the highest peak")],
        rows: &[
            row("4+2, 8 nodes, 2 GB", "4+2", PeakMemoryRatio),
            row("6+2, 10 nodes, 12 GB", "6+2", PeakMemoryRatio),
            row("10+2, 14 nodes, 4 GB", "10+2", PeakMemoryRatio),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "compression",
        columns: &[(Stripewell, "memory over raw data")],
        rows: &[
            row("JSON inventories and sessions, with random ids", "json-fast", MemoryRatio),
            row("those, MessagePack, protobuf and tokens", "mixed-fast", MemoryRatio),
            row("real records of three games", "real-fast", MemoryRatio),
            row("the same, with `tight`", "real-tight", MemoryRatio),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "plain-cache",
        columns: &[
            (Stripewell, "Stripewell"),
            (Baseline, "0.1.0"),
            (Valkey, "Valkey, no replicas"),
        ],
        rows: &[
            row(
                "requests per CPU second, 3,900 connections a node",
                "crowd",
                OperationsPerCpuSecond,
            ),
            row("the same with TLS", "crowd-tls", OperationsPerCpuSecond),
            row("requests per CPU second, pipelined 16 deep", "pipelined", OperationsPerCpuSecond),
            row("the same with TLS", "pipelined-tls", OperationsPerCpuSecond),
            row("requests a second at the peak", "peak", OperationsPerSecond),
            row("the same with TLS", "peak-tls", OperationsPerSecond),
            row("reads of one key a second", "hot-key", OperationsPerSecond),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "overload",
        columns: &[
            (Stripewell, "Stripewell"),
            (Baseline, "0.1.0"),
            (ValkeyReplicated, "Valkey, two replicas"),
        ],
        rows: &[
            goodput("offered 100k a second", "crowd, offered 100k"),
            goodput("150k", "crowd, offered 150k"),
            goodput("200k", "crowd, offered 200k"),
            goodput("300k", "crowd, offered 300k"),
            goodput("400k", "crowd, offered 400k"),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "kestrel",
        columns: &[
            (Stripewell, "Stripewell"),
            (Redis, "Redis"),
            (Valkey, "Valkey"),
            (ValkeyReplicated, "Valkey, two replicas"),
        ],
        rows: &[
            row("requests per CPU second", "pod", OperationsPerCpuSecond),
            row("the same, pipelined 16 deep", "pod", PipelinedPerCpuSecond),
            row("read p99", "pod", ReadP99Us),
            row("write p99", "pod", WriteP99Us),
            row("memory over raw data", "pod", MemoryRatio),
        ],
    },
];

/// Rewrites every table in the checkout at `root`, from the runs that are saved in `results`.
pub fn write(root: &Path, results: &Path) -> anyhow::Result<()> {
    for table in TABLES {
        fs::write(root.join(table.page), table.refreshed_page(root, results)?)?;
    }
    Ok(())
}

impl Table {
    fn refreshed_page(&self, root: &Path, results: &Path) -> anyhow::Result<String> {
        let page = fs::read_to_string(root.join(self.page))?;
        let (start, end) = (format!("<!-- {} -->\n", self.suite), "<!-- end -->");
        let unmarked = || format!("{} has no place marked for `{}`", self.page, self.suite);
        let (before, rest) = page.split_once(&start).with_context(unmarked)?;
        let (_, after) = rest.split_once(end).with_context(unmarked)?;
        let table = self.markdown(&SuiteResults::load(results, self.suite)?)?;
        Ok(format!("{before}{start}{table}{end}{after}"))
    }

    fn markdown(&self, results: &SuiteResults) -> anyhow::Result<String> {
        let titles: Vec<_> = self.columns.iter().map(|&(_, title)| title).collect();
        let mut text = format!("||{}|\n|---|{}\n", titles.join("|"), "---|".repeat(titles.len()));
        let mut settings = BTreeSet::new();
        for row in self.rows {
            let name = format!("{}/{}", self.suite, row.experiment);
            let record = results.0.get(row.experiment).context(format!("measure {name} first"))?;
            settings.insert(record.setting.as_str());
            text += &format!("|{}|", row.label);
            for (contender, _) in self.columns {
                let lacks_figure = |run: &RunResult| {
                    run.failure.is_none() && run.value(row.figure, row.case).is_none()
                };
                let runs = record.runs.get(contender).filter(|runs| !runs.iter().all(lacks_figure));
                let cell = match runs {
                    None => row.unmeasured.to_owned(),
                    Some(runs) => {
                        // A median of the runs that went well would flatter.
                        let values = RunValues::of(runs, row.figure, row.case);
                        let values = values.filter(|it| it.0.len() == runs.len());
                        values.context(format!("a run of {name} failed"))?.show(row.figure)
                    }
                };
                text += &format!("{cell}|");
            }
            text += "\n";
        }
        let settings = Vec::from_iter(settings).join(". And ");
        Ok(format!("{text}\n<sub>`cargo xtask measure {}`, {settings}.</sub>\n", self.suite))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_published_tables_are_those_of_the_saved_runs() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        for table in TABLES {
            let fresh = table.refreshed_page(&root, &root.join(crate::RESULTS_DIR)).unwrap();
            let is_current = fresh == fs::read_to_string(root.join(table.page)).unwrap();
            assert!(is_current, "{} is stale: run `cargo xtask measure render`", table.page);
        }
    }
}
