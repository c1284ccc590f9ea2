//! The few shapes that the charts need.

pub const WIDTH: f64 = 820.0;
pub const MARGIN: f64 = 20.0;
pub const BLUE: &str = "#1f6feb";
pub const AMBER: &str = "#e08a1e";

const STYLE: &str = "\
text{font:12px system-ui,Helvetica,Arial,sans-serif;fill:#24292f}\
.title{font-size:16px;font-weight:600}.heading{font-size:13px;font-weight:600}\
.aside{fill:#6e7781}.end{text-anchor:end}.middle{text-anchor:middle}\
.halo{paint-order:stroke;stroke:#fff;stroke-width:4px}\
.grid{stroke:#e4e8ec}.mark{stroke:#24292f;stroke-dasharray:3 2}";

pub type Point = (f64, f64);

pub struct Svg {
    shapes: Vec<String>,
}

impl Svg {
    pub fn titled(title: &str) -> Self {
        let mut svg = Self { shapes: Vec::new() };
        svg.text((MARGIN, 30.0), "title", title);
        svg
    }

    pub fn text(&mut self, (x, y): Point, class: &str, text: &str) {
        let text = text.replace('&', "&amp;").replace('<', "&lt;");
        self.shapes.push(format!(r#"<text x="{x:.1}" y="{y:.1}" class="{class}">{text}</text>"#));
    }

    pub fn bar(&mut self, (x, y): Point, (width, height): Point, colour: &str) {
        self.shapes.push(format!(
            r#"<rect x="{x:.1}" y="{y:.1}" width="{width:.1}" height="{height}" rx="2" fill="{colour}"/>"#
        ));
    }

    pub fn dot(&mut self, (x, y): Point) {
        self.shapes.push(format!(
            r##"<circle cx="{x:.1}" cy="{y:.1}" r="2.2" fill="#fff" stroke="#24292f"/>"##
        ));
    }

    pub fn rule(&mut self, (x1, y1): Point, (x2, y2): Point, class: &str) {
        self.shapes
            .push(format!(r#"<path d="M{x1:.1} {y1:.1}L{x2:.1} {y2:.1}" class="{class}"/>"#));
    }

    pub fn curve(&mut self, points: impl Iterator<Item = Point>, colour: &str) {
        let points: String = points.map(|(x, y)| format!("{x:.1},{y:.1} ")).collect();
        self.shapes.push(format!(
            r#"<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>"#
        ));
    }

    /// A row of colours and their names, under the title.
    pub fn legend<'a>(&mut self, entries: impl IntoIterator<Item = (&'a str, &'a str)>) {
        let mut x = MARGIN;
        for (name, colour) in entries {
            self.bar((x, 44.0), (11.0, 11.0), colour);
            self.text((x + 16.0, 54.0), "", name);
            x += 34.0 + 6.5 * name.len() as f64;
        }
    }

    /// Returns the SVG, with a white background so that it reads the same on a dark page.
    pub fn finish(self, height: f64) -> String {
        let shapes = self.shapes.join("\n");
        format!(
            r##"<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" viewBox="0 0 {WIDTH} {height}">
<style>{STYLE}</style>
<rect width="100%" height="100%" rx="6" fill="#fff"/>
{shapes}
</svg>
"##
        )
    }
}
