//! Prints the run's progress and its verdict.

use std::fs;
use std::path::Path;

use anyhow::Result;

use crate::RunRecord;
use crate::timeline::{FaultCategory, RequestCounts};

const FAILURES_SHOWN: usize = 3;

/// One line on how far the run has come.
pub fn progress(record: &RunRecord, news: &str) -> String {
    let (seconds, keys) = (record.now().as_secs(), record.checked_keys());
    let RequestCounts { reads, writes, refused, unknown } = record.timeline().total();
    let faults = record.timeline().marks.len();
    let faults = if faults > 0 { format!("  {faults} faults") } else { String::new() };
    format!(
        "{:3}:{:02}  {news}{faults}  {} answered  {refused} refused  {unknown} unknown  {keys} keys checked",
        seconds / 60,
        seconds % 60,
        reads + writes,
    )
}

/// Prints the verdict, and writes the picture, the faults and any failing histories into `out`.
pub fn print_result(record: &RunRecord, setting: &str, out: &Path) -> Result<()> {
    let (failures, summary) = (record.failures(), summary(record));
    let verdict = if failures.is_empty() { "PASSED" } else { "FAILED" };
    let title = format!("{verdict}: {setting}");
    fs::write(out.join("timeline.svg"), record.timeline().picture(&title, &summary))?;
    fs::write(out.join("faults.txt"), fault_list(record))?;
    for (index, failure) in failures.iter().enumerate() {
        let headline = format!("At {:.3} s, {}\n", failure.at.as_secs_f64(), failure.headline);
        fs::write(
            out.join(format!("failure-{index}.txt")),
            format!("{headline}\n{}", failure.details),
        )?;
        if index < FAILURES_SHOWN {
            println!("\n{headline}");
        }
    }
    println!("\n{summary}\n{}", fault_counts(record));
    println!("The picture is {}, with the evidence beside it.", out.join("timeline.svg").display());
    match failures.len() {
        0 => println!("{title}: no lost write, no wrong answer, no stall."),
        count => println!("{title}: {count} found."),
    }
    Ok(())
}

fn summary(record: &RunRecord) -> String {
    let RequestCounts { reads, writes, refused, unknown } = record.timeline().total();
    format!(
        "{reads} reads and {writes} writes answered, {refused} refused or redirected, {unknown} of \
         unknown outcome. The histories of {} keys are linearizable.",
        record.checked_keys()
    )
}

fn fault_counts(record: &RunRecord) -> String {
    let marks = &record.timeline().marks;
    if marks.is_empty() {
        return "No faults were injected from here.".to_owned();
    }
    let count = |category: FaultCategory| {
        format!("{} {}", category.name(), marks.iter().filter(|it| it.category == category).count())
    };
    format!("{} faults: {}.", marks.len(), FaultCategory::ALL.map(count).join(", "))
}

fn fault_list(record: &RunRecord) -> String {
    let began = humantime::format_rfc3339_micros(std::time::SystemTime::now() - record.now());
    let marks = &record.timeline().marks;
    let lines = marks.iter().map(|mark| {
        format!(
            "{:11.6} {:11.6}  {}\n",
            mark.span.start.as_secs_f64(),
            mark.span.end.as_secs_f64(),
            mark.label
        )
    });
    format!("Times are in seconds from {began}\n{}", lines.collect::<String>())
}
