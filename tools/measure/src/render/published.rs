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

impl Row {
    const fn of(self, case: &'static str) -> Self {
        Self { case, ..self }
    }
}

const fn goodput(label: &'static str, case: &'static str) -> Row {
    row(label, "crowd", GoodAnswersPerSecond).of(case)
}

const fn command(label: &'static str, family: &'static str, case: &'static str) -> Row {
    row(label, family, PipelinedPerCpuSecond).of(case)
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
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "plain-cache",
        columns: &[
            (Stripewell, "Stripewell"),
            (Valkey, "Valkey"),
            (ValkeyReplicated, "with two replicas"),
        ],
        rows: &[
            row(
                "requests per CPU second, 3,900 connections a node",
                "plain",
                OperationsPerCpuSecond,
            )
            .of("a crowd"),
            row("the same with TLS", "tls", OperationsPerCpuSecond).of("a crowd, TLS"),
            row("requests per CPU second, pipelined 16 deep", "plain", OperationsPerCpuSecond)
                .of("16 deep"),
            row("the same with TLS", "tls", OperationsPerCpuSecond).of("16 deep, TLS"),
            row("median read", "plain", ReadP50Us),
            row("read p99", "plain", ReadP99Us),
            row("median write", "plain", WriteP50Us),
            row("write p99", "plain", WriteP99Us),
            row("requests a second at the peak", "threads", OperationsPerSecond).of("the peak"),
            row("the same with TLS", "threads-tls", OperationsPerSecond).of("the peak, TLS"),
            row("reads of one key a second", "threads", OperationsPerSecond).of("reads of one key"),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "commands",
        columns: &[(Stripewell, "Stripewell"), (Valkey, "Valkey")],
        rows: &[
            command("`GET` of 200 B", "strings", "200 B: `GET @`"),
            command("`SET` of 200 B", "strings", "200 B: `SET @ *200`"),
            command("`HGETALL` of an inventory", "inventories", "an inventory: `HGETALL @`"),
            command("`HINCRBY` of its gold", "inventories", "an inventory: `HINCRBY @ gold 3`"),
            command("`HSET` of an item", "inventories", "an inventory: `HSET @ slot:#18 ITEM`"),
            command(
                "a purchase, as a script of three calls",
                "inventories",
                "an inventory: `EVALSHA SCRIPT 1 @ 2`",
            ),
            command(
                "`ZRANGE` of the top ten of 50",
                "boards",
                "50 scores: `ZRANGE @ 0 9 REV WITHSCORES`",
            ),
            command("`ZINCRBY`", "boards", "50 scores: `ZINCRBY @ 5 player:#50`"),
            command(
                "`RPUSH` and `LPOP`, 20 elements",
                "lists",
                "20 elements: `RPUSH @ *40; LPOP @`",
            ),
            command("`PFCOUNT`", "sketches", "10,000 visitors: `PFCOUNT @`"),
            command("`GET` of 100 KB", "long-strings", "100 KB: `GET @`"),
            command("`SET` of 100 KB", "long-strings", "100 KB: `SET @ *100000`"),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "recovery",
        columns: &[(Stripewell, "Stripewell")],
        rows: &[
            row("one node dies: longest wait", "real", OutageSeconds),
            row("protected again after", "real", ProtectionSeconds),
            row("median read meanwhile, over calm", "real", RebuildReadP50OverCalm),
            row("read p99 meanwhile, over calm", "real", RebuildReadP99OverCalm),
            row("read p99 in calm", "real", CalmReadP99Us),
            row("the busiest source sends", "real", BusiestSourceMbPerS),
            row("CPU for each GiB rebuilt", "real", CpuSecondsPerGib),
            row("two die at once: longest wait", "two", OutageSeconds),
            row("protected again after", "two", ProtectionSeconds),
            row("read p99 meanwhile, over calm", "two", RebuildReadP99OverCalm),
        ],
    },
    Table {
        page: BENCHMARKS,
        suite: "overload",
        columns: &[(Stripewell, "Stripewell"), (ValkeyReplicated, "Valkey, two replicas")],
        rows: &[
            goodput("offered 100k a second", "crowd, offered 100k"),
            goodput("150k", "crowd, offered 150k"),
            goodput("200k", "crowd, offered 200k"),
            goodput("300k", "crowd, offered 300k"),
            goodput("400k", "crowd, offered 400k"),
            row("300k, over only 6 connections a node", "few", GoodAnswersPerSecond)
                .of("few, offered 300k"),
            row("400k, over those", "few", GoodAnswersPerSecond).of("few, offered 400k"),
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
