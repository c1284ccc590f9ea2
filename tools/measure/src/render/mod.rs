//! Tables and charts, from saved results alone.

mod bars;
mod machines;
pub mod published;
mod row;
mod svg;
mod text;
mod timeline;

use std::fs;
use std::path::Path;

pub use text::summary;

use crate::experiment::{Contender, Suite};
use crate::figure::Figure;
use crate::results::{RunResult, SuiteResults};

/// Writes a suite's page and charts beside its saved results, if it has any.
pub fn files(suite: &Suite, folder: &Path) -> anyhow::Result<()> {
    let results = SuiteResults::load(folder, suite.name)?;
    let lines = row::row_summaries(suite, &results);
    if lines.is_empty() {
        return Ok(());
    }
    let mut charts = vec![(format!("{}.svg", suite.name), bars::chart(suite.title, &lines))];
    for experiment in &suite.experiments {
        let runs =
            results.0.get(&experiment.name).and_then(|it| it.runs.get(&Contender::Stripewell));
        if let Some(timeline) = runs.and_then(|runs| worst(runs)?.timeline.as_ref()) {
            let title = format!("Stripewell: {} (the worst run)", experiment.rows[0].case);
            let name = format!("{}-{}.svg", suite.name, experiment.name);
            charts.push((name, timeline::chart(&title, timeline)));
        }
    }
    for (name, chart) in &charts {
        fs::write(folder.join(name), chart)?;
    }
    let pictures: Vec<_> = charts.iter().map(|(name, _)| name.as_str()).collect();
    let page = text::page(suite, &results, &pictures);
    Ok(fs::write(folder.join(format!("{}.md", suite.name)), page)?)
}

/// Writes the charts of the runs on separate machines beside those runs.
pub fn machine_charts(folder: &Path) -> anyhow::Result<()> {
    for (name, chart) in machines::charts(folder)? {
        fs::write(folder.join(name), chart)?;
    }
    Ok(())
}

fn worst(runs: &[RunResult]) -> Option<&RunResult> {
    runs.iter().max_by_key(|run| run.figures.get(&Figure::WriteOutageMs).map(|&ms| ms as u64))
}
