//! The timeline as an SVG picture: faults above, then latency, then throughput.

use std::ops::Range;

use super::{FaultCategory, RequestCounts, Timeline, TimelineColumn};

const WIDTH: f64 = 1400.0;
const HEIGHT: f64 = 720.0;
const X_RANGE: Range<f64> = 110.0..1380.0;
const FAULTS_TOP: f64 = 62.0;
const FAULT_ROW: f64 = 16.0;
const LATENCY: Range<f64> = 210.0..500.0;
const THROUGHPUT: Range<f64> = 545.0..685.0;
/// The latency axis, in powers of ten of a microsecond.
const DECADES: Range<f64> = 1.0..7.4;

const INK: &str = "#24292f";
const GRID: &str = "#e4e7eb";
const QUANTILES: [(&str, f64, &str); 3] =
    [("slowest", 1.0, "#e8a15a"), ("p99", 0.99, "#8250df"), ("median", 0.5, "#0969da")];
type CountFn = fn(&RequestCounts) -> u64;
/// Each layer is drawn over the one before.
const LAYERS: [(&str, CountFn, &str); 3] = [
    ("answered", |it| it.unknown + it.refused + it.reads + it.writes, "#9fd3ae"),
    ("refused or redirected", |it| it.unknown + it.refused, "#d4a72c"),
    ("outcome unknown", |it| it.unknown, "#cf222e"),
];

impl Timeline {
    /// The picture, under a title and a line of detail.
    pub fn picture(&self, title: &str, detail: &str) -> String {
        let seconds = (self.column_span.as_secs_f64() * self.columns.len() as f64).max(1.0);
        let mut canvas = Canvas { timeline: self, seconds, shapes: Vec::new() };
        canvas.text(X_RANGE.start, 24.0, r#"font-size="17" font-weight="600""#, title);
        canvas.text(X_RANGE.start, 44.0, "", detail);
        canvas.time_axis();
        canvas.faults();
        canvas.latency();
        canvas.throughput();
        format!(
            "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 {WIDTH} {HEIGHT}\" \
             font-family=\"sans-serif\" font-size=\"12\" fill=\"{INK}\">\n\
             <rect width=\"100%\" height=\"100%\" fill=\"white\"/>\n{}\n</svg>\n",
            canvas.shapes.join("\n")
        )
    }
}

struct Canvas<'a> {
    timeline: &'a Timeline,
    seconds: f64,
    shapes: Vec<String>,
}

impl Canvas<'_> {
    fn time_axis(&mut self) {
        let steps = [1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1800];
        let step =
            steps.into_iter().find(|&step| self.seconds / step as f64 <= 14.0).unwrap_or(7200);
        for second in (0..=self.seconds as usize).step_by(step) {
            let x = self.x(second as f64);
            self.path(&format!("M{x:.1} {FAULTS_TOP}V{}", THROUGHPUT.end), GRID, "none");
            let label = format!("{}:{:02}", second / 60, second % 60);
            self.text(x, THROUGHPUT.end + 18.0, r#"text-anchor="middle""#, &label);
        }
    }

    fn faults(&mut self) {
        for category in FaultCategory::ALL {
            let top = FAULTS_TOP + FAULT_ROW * f64::from(category as u8);
            self.text(X_RANGE.start - 8.0, top + 10.0, r#"text-anchor="end""#, category.name());
            for mark in self.timeline.marks.iter().filter(|mark| mark.category == category) {
                let x = self.x(mark.span.start.as_secs_f64());
                let width = (self.x(mark.span.end.as_secs_f64()) - x).max(1.0);
                self.shapes.push(format!(
                    r#"<rect x="{x:.1}" y="{top}" width="{width:.1}" height="12" fill="{}" opacity="0.7"><title>{}</title></rect>"#,
                    colour(category),
                    escape(&mark.label),
                ));
            }
        }
    }

    fn latency(&mut self) {
        let y = |decade: f64| {
            let share = ((decade - DECADES.start) / (DECADES.end - DECADES.start)).clamp(0.0, 1.0);
            LATENCY.end - share * (LATENCY.end - LATENCY.start)
        };
        for (decade, label) in
            (1..).zip(["10 µs", "100 µs", "1 ms", "10 ms", "100 ms", "1 s", "10 s"])
        {
            self.level(y(f64::from(decade)), label);
        }
        for (_, share, colour) in QUANTILES {
            let line = self.line('M', |column| Some(y(column.quantile_us(share)?.log10())));
            self.path(&line, colour, "none");
        }
        self.legend(
            LATENCY.start,
            "Latency of answered requests",
            &QUANTILES.map(|it| (it.0, it.2)),
        );
    }

    fn throughput(&mut self) {
        let per_s = |count: u64| count as f64 / self.timeline.column_span.as_secs_f64();
        let (_, all, _) = LAYERS[0];
        let peak =
            self.timeline.columns.iter().map(|it| per_s(all(&it.counts))).fold(1.0, f64::max);
        let top = (peak / 1000.0).ceil() * 1000.0;
        let y = |rate: f64| THROUGHPUT.end - rate / top * (THROUGHPUT.end - THROUGHPUT.start);
        let layers = LAYERS.map(|(_, count, colour)| {
            (self.line('L', |it| Some(y(per_s(count(&it.counts))))), colour)
        });
        for rate in [0.0, top / 2.0, top] {
            self.level(y(rate), &format!("{rate:.0}"));
        }
        for (line, colour) in layers {
            let outline =
                format!("M{} {}{line}V{}Z", X_RANGE.start, THROUGHPUT.end, THROUGHPUT.end);
            self.path(&outline, "none", colour);
        }
        self.legend(THROUGHPUT.start, "Requests a second", &LAYERS.map(|it| (it.0, it.2)));
    }

    fn x(&self, second: f64) -> f64 {
        X_RANGE.start + (second / self.seconds).min(1.0) * (X_RANGE.end - X_RANGE.start)
    }

    /// A line through the columns, broken at those that have no height. `pen` begins it.
    fn line(&self, mut pen: char, height: impl Fn(&TimelineColumn) -> Option<f64>) -> String {
        let span = self.timeline.column_span.as_secs_f64();
        let step = |(index, column)| {
            let (x, y) = (self.x((index as f64 + 0.5) * span), height(column));
            let pen = std::mem::replace(&mut pen, if y.is_some() { 'L' } else { 'M' });
            Some(format!("{pen}{x:.1} {:.1}", y?))
        };
        self.timeline.columns.iter().enumerate().filter_map(step).collect()
    }

    fn level(&mut self, y: f64, label: &str) {
        self.path(&format!("M{} {y:.1}H{}", X_RANGE.start, X_RANGE.end), GRID, "none");
        self.text(X_RANGE.start - 8.0, y + 4.0, r#"text-anchor="end""#, label);
    }

    fn legend(&mut self, top: f64, heading: &str, keys: &[(&str, &str)]) {
        self.text(X_RANGE.start, top - 10.0, r#"font-weight="600""#, heading);
        for (index, (name, colour)) in (0..).zip(keys) {
            let x = X_RANGE.start + 240.0 + 170.0 * f64::from(index);
            self.path(&format!("M{x} {}h10v10h-10Z", top - 19.0), "none", colour);
            self.text(x + 15.0, top - 10.0, "", name);
        }
    }

    fn path(&mut self, outline: &str, stroke: &str, fill: &str) {
        self.shapes.push(format!(r#"<path d="{outline}" stroke="{stroke}" fill="{fill}"/>"#));
    }

    fn text(&mut self, x: f64, y: f64, style: &str, text: &str) {
        self.shapes.push(format!(r#"<text x="{x:.1}" y="{y:.1}" {style}>{}</text>"#, escape(text)));
    }
}

fn colour(category: FaultCategory) -> &'static str {
    match category {
        FaultCategory::Kill => "#cf222e",
        FaultCategory::Pause => "#bc4c00",
        FaultCategory::Link => "#0969da",
        FaultCategory::Control => "#8250df",
        FaultCategory::BeyondParity => INK,
        FaultCategory::Membership => "#1a7f37",
        FaultCategory::Flip => "#bf3989",
        FaultCategory::StateDir => "#9a6700",
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
