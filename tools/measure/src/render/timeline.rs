//! Latency through a fault, on a logarithmic scale.

use super::svg::{AMBER, BLUE, MARGIN, Svg, WIDTH};
use crate::results::LatencyTimeline;

const LEFT: f64 = 72.0;
const RIGHT: f64 = WIDTH - MARGIN;
const TOP: f64 = 104.0;
const BOTTOM: f64 = 320.0;
/// From 10 µs up.
const DECADES: [&str; 7] = ["10 µs", "100 µs", "1 ms", "10 ms", "100 ms", "1 s", "10 s"];

pub fn chart(title: &str, timeline: &LatencyTimeline) -> String {
    let LatencyTimeline { interval_s, read_p99_us, write_p99_us, marks } = timeline;
    let load_s = interval_s * read_p99_us.len() as f64;
    let span_s = marks.iter().map(|&(_, at)| at).fold(load_s, f64::max);
    let x = |seconds: f64| LEFT + (RIGHT - LEFT) * seconds / span_s;
    let top_decade = (DECADES.len() - 1) as f64;
    let y = |decade: f64| BOTTOM - (BOTTOM - TOP) * decade.clamp(0.0, top_decade) / top_decade;

    let mut svg = Svg::titled(title);
    svg.legend([("read p99", BLUE), ("write p99", AMBER)]);
    let aside = format!("of the requests answered in each {:.0} ms", interval_s * 1e3);
    svg.text((RIGHT, 54.0), "aside end", &aside);
    for (decade, label) in DECADES.iter().enumerate() {
        svg.rule((LEFT, y(decade as f64)), (RIGHT, y(decade as f64)), "grid");
        svg.text((LEFT - 8.0, y(decade as f64) + 4.0), "aside end", label);
    }
    for second in (0..=span_s as usize).step_by(1 + span_s as usize / 16) {
        svg.text((x(second as f64), BOTTOM + 18.0), "aside middle", &format!("{second} s"));
    }
    for (index, (name, at)) in marks.iter().enumerate() {
        // Each label has a height of its own, since marks may be moments apart.
        let label_y = TOP - 32.0 + 13.0 * index as f64;
        svg.rule((x(*at), label_y - 9.0), (x(*at), BOTTOM), "mark");
        let (shift, class) = if x(*at) > RIGHT - 70.0 { (-4.0, "end") } else { (4.0, "") };
        svg.text((x(*at) + shift, label_y), class, name);
    }
    for (p99s, colour) in [(write_p99_us, AMBER), (read_p99_us, BLUE)] {
        let middles = (0..).map(|index| (f64::from(index) + 0.5) * interval_s);
        let samples: Vec<_> = middles.zip(p99s.iter().copied()).collect();
        // The curve breaks where nothing was answered.
        for piece in samples.split(|&(_, micros)| micros == 0.0).filter(|it| !it.is_empty()) {
            svg.curve(piece.iter().map(|&(at, micros)| (x(at), y(micros.log10() - 1.0))), colour);
        }
    }
    svg.finish(BOTTOM + 34.0)
}
