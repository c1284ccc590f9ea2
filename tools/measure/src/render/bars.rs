//! A table as bars from zero. Rows of one figure share a scale.

use super::row::{RowSummary, contenders};
use super::svg::{AMBER, BLUE, MARGIN, Svg, WIDTH};
use crate::experiment::Contender;

const LEFT: f64 = 320.0;
const RIGHT: f64 = WIDTH - 80.0;
const BAR: f64 = 12.0;
const PITCH: f64 = 15.0;
const GAP: f64 = 11.0;

pub fn chart(title: &str, lines: &[RowSummary]) -> String {
    let mut svg = Svg::titled(title);
    svg.legend(contenders(lines).into_iter().map(|it| (it.name(), colour(it))));
    let has_goals = lines.iter().any(|line| !line.row.goals.is_empty());
    let key =
        format!("bar: median · dot: one run{}", if has_goals { " · dashes: goal" } else { "" });
    svg.text((WIDTH - MARGIN, 54.0), "aside end", &key);

    let mut y = 68.0;
    for group in lines.chunk_by(|a, b| a.row.figure == b.row.figure) {
        let values = group.iter().flat_map(|line| line.samples.values().map(|it| it.greatest()));
        let greatest = values.fold(0.0, f64::max);
        // Counts of what must never happen make no picture.
        if greatest == 0.0 {
            continue;
        }
        let full = group.iter().flat_map(limits).fold(greatest, f64::max);
        svg.rule((MARGIN, y), (WIDTH - MARGIN, y), "grid");
        svg.text((MARGIN, y + 20.0), "heading", group[0].row.figure.title());
        y += 32.0;
        for line in group.iter().filter(|line| !line.samples.is_empty()) {
            y += draw(&mut svg, line, y, full) + GAP;
        }
    }
    svg.finish(y + GAP)
}

/// Returns the height that it took.
fn draw(svg: &mut Svg, line: &RowSummary, top: f64, full: f64) -> f64 {
    let x = |value: f64| LEFT + (RIGHT - LEFT) * value / full;
    let height = PITCH * line.samples.len() as f64;
    svg.text((LEFT - 10.0, top + height / 2.0 + 2.5), "end", &line.row.case);

    let tops = || (0..).map(|index| top + PITCH * f64::from(index));
    for ((&contender, sample), y) in line.samples.iter().zip(tops()) {
        svg.bar((LEFT, y), (x(sample.median()) - LEFT, BAR), colour(contender));
        sample.0.iter().for_each(|&value| svg.dot((x(value), y + BAR / 2.0)));
    }
    for limit in limits(line) {
        svg.rule((x(limit), top - 3.0), (x(limit), top + height), "mark");
    }
    for (sample, y) in line.samples.values().zip(tops()) {
        let label = line.row.figure.show(sample.median());
        // A goal just beyond the bar would cross the label.
        let end = x(sample.greatest());
        let clear = limits(line).map(x).filter(|at| *at < end + 55.0).fold(end, f64::max);
        svg.text((clear + 7.0, y + BAR - 2.0), "halo", &label);
    }
    height
}

fn limits(line: &RowSummary) -> impl Iterator<Item = f64> {
    line.row.goals.iter().filter_map(|&goal| line.limit(goal))
}

fn colour(contender: Contender) -> &'static str {
    match contender {
        Contender::Stripewell => BLUE,
        Contender::ProfileGuided => "#0a3a80",
        Contender::StripewellTls => "#1a9e8f",
        Contender::Baseline => "#a9c7f5",
        Contender::Redis => "#8c959f",
        Contender::Valkey => "#8a6fd1",
        Contender::RedisWait => AMBER,
        Contender::ValkeyReplicated => "#5b3fa8",
        Contender::ValkeyTuned => "#c9b8f0",
    }
}
