//! A suite's results as a Markdown page, and in brief for the terminal.

use std::collections::BTreeSet;

use super::row::{RowSummary, contenders, row_summaries};
use crate::experiment::{Contender, Suite};
use crate::results::SuiteResults;

pub fn page(suite: &Suite, results: &SuiteResults, pictures: &[&str]) -> String {
    let Suite { name, title, note, .. } = suite;
    let settings: BTreeSet<_> = results.0.values().map(|record| &record.setting).collect();
    let mut blocks = vec![
        format!("# {title}"),
        format!(
            "{note}\n\nMade by `cargo xtask measure {name}`. Each cell is the median of its runs, \
             then the least and the greatest; [{name}.json]({name}.json) has every run."
        ),
        table(&row_summaries(suite, results)),
    ];
    blocks.extend(failures(results));
    blocks.extend(pictures.iter().map(|file| format!("![{title}]({file})")));
    blocks.extend(settings.iter().map(|setting| format!("Measured on {setting}.")));
    blocks.join("\n\n") + "\n"
}

pub fn summary(suite: &Suite, results: &SuiteResults) -> String {
    let lines = row_summaries(suite, results);
    let contenders = contenders(&lines);
    let mut out = Vec::new();
    for group in lines.chunk_by(|a, b| a.row.figure == b.row.figure) {
        let figure = group[0].row.figure;
        let names: Vec<_> = contenders.iter().map(|it| it.name()).collect();
        let legend = if out.is_empty() {
            format!("{} [{}]\n", suite.name, names.join(" | "))
        } else {
            String::new()
        };
        out.push(format!("{legend} {}", figure.title()));
        for line in group {
            let median =
                |who| line.samples.get(who).map_or("-".into(), |it| figure.show(it.median()));
            let medians: Vec<_> = contenders.iter().map(median).collect();
            let verdicts: String = line.verdicts().iter().map(|it| format!("  [{it}]")).collect();
            out.push(format!("  {}: {}{verdicts}", line.row.case, medians.join(" | ")));
        }
    }
    out.extend(failures(results));
    out.join("\n") + "\n"
}

fn table(lines: &[RowSummary]) -> String {
    let contenders = contenders(lines);
    let has_goals = lines.iter().any(|line| !line.row.goals.is_empty());
    let row = |first: &str, cells: Vec<String>, last: &str| {
        let last = if has_goals { format!(" {last} |") } else { String::new() };
        format!("| {first} | {} |{last}", cells.join(" | "))
    };
    let each = |cell: &dyn Fn(Contender) -> String| contenders.iter().map(|&it| cell(it)).collect();

    let mut rows = vec![
        row("", each(&|contender| contender.name().into()), "goal"),
        row("---", each(&|_| "---".into()), "---"),
    ];
    for group in lines.chunk_by(|a, b| a.row.figure == b.row.figure) {
        rows.push(row(&format!("**{}**", group[0].row.figure.title()), each(&|_| "".into()), ""));
        rows.extend(group.iter().map(|line| {
            let verdicts = line.verdicts().join("; ").replace("MISSED", "**missed**");
            row(&line.row.case, each(&|contender| cell(line, contender)), &verdicts)
        }));
    }
    rows.join("\n")
}

fn cell(line: &RowSummary, contender: Contender) -> String {
    line.samples.get(&contender).map_or_else(String::new, |sample| sample.show(line.row.figure))
}

fn failures(results: &SuiteResults) -> impl Iterator<Item = String> {
    results.failures().map(|(experiment, contender, reason)| {
        let reason = reason.lines().next().unwrap_or_default();
        format!("A run of `{experiment}` FAILED for {}: {reason}", contender.name())
    })
}
