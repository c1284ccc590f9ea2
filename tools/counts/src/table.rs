//! The counts of every case: their text, and how two tables differ.

use std::fmt;
use std::str::FromStr;

use anyhow::Context;

/// A count may stray from its pin by this share.
const TOLERANCE: f64 = 0.01;

struct Column {
    heading: &'static str,
    decimals: usize,
    /// A smaller change than this is none. It is what ticks add to a count that is nearly zero.
    resolution: f64,
    /// Whether the count depends on the compiler, the C library and the instruction set.
    is_instructions: bool,
}

const COLUMNS: [Column; 5] = [
    Column { heading: "owner's instructions", decimals: 0, resolution: 9.0, is_instructions: true },
    Column { heading: "each parity's", decimals: 0, resolution: 9.0, is_instructions: true },
    Column { heading: "allocations", decimals: 3, resolution: 0.01, is_instructions: false },
    Column { heading: "packets", decimals: 3, resolution: 0.003, is_instructions: false },
    Column { heading: "bytes to peers", decimals: 0, resolution: 2.0, is_instructions: false },
];

/// What one request costs in one case.
pub struct Row {
    pub name: String,
    pub counts: [f64; COLUMNS.len()],
}

pub struct Table {
    /// The compiler, the C library and the instruction set.
    pub platform: String,
    pub rows: Vec<Row>,
}

impl Table {
    /// A sentence for each count that has strayed from `pinned`. Instructions are compared only
    /// within one platform.
    pub fn changes_from(&self, pinned: &Self) -> Vec<String> {
        if !self.rows.iter().map(|row| &row.name).eq(pinned.rows.iter().map(|row| &row.name)) {
            return vec!["the cases are not those that are pinned".to_owned()];
        }
        let mut changes = Vec::new();
        for (row, pinned_row) in self.rows.iter().zip(&pinned.rows) {
            for ((column, is), was) in COLUMNS.iter().zip(row.counts).zip(pinned_row.counts) {
                let Column { heading, decimals, resolution, is_instructions } = *column;
                let is_comparable = !is_instructions || self.platform == pinned.platform;
                if is_comparable && (is - was).abs() > resolution.max(was * TOLERANCE) {
                    let (name, percent) = (&row.name, 100.0 * (is - was) / was);
                    changes.push(format!(
                        "{name}: {heading} went from {was:.decimals$} to {is:.decimals$} \
                         ({percent:+.1}%)"
                    ));
                }
            }
        }
        changes
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}\n\n{:26}", self.platform, "for one request")?;
        COLUMNS.iter().try_for_each(|column| write!(out, " | {}", column.heading))?;
        for row in &self.rows {
            write!(out, "\n{:26}", row.name)?;
            for (Column { heading, decimals, .. }, count) in COLUMNS.iter().zip(row.counts) {
                write!(out, " | {count:width$.decimals$}", width = heading.len())?;
            }
        }
        writeln!(out)
    }
}

impl FromStr for Table {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let row = |line: &str| {
            let mut cells = line.split('|').map(str::trim);
            let name = cells.next()?.to_owned();
            let counts: Option<Vec<f64>> = cells.map(|cell| cell.parse().ok()).collect();
            Some(Row { name, counts: counts?.try_into().ok()? })
        };
        let platform = text.lines().next().context("the table is empty")?.to_owned();
        let rows = text.lines().skip(3).map(|line| row(line).context(format!("bad row: {line}")));
        Ok(Self { platform, rows: rows.collect::<Result<_, _>>()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(platform: &str, instructions: f64, packets: f64) -> Table {
        let row = Row { name: "SET".into(), counts: [instructions, 900.0, 0.0, packets, 50.0] };
        Table { platform: platform.into(), rows: vec![row] }
    }

    #[test]
    fn a_count_may_not_stray_from_its_pin_by_over_one_percent() {
        let pinned: Table = table("x86", 10_000.0, 5.0).to_string().parse().unwrap();
        let changes = |table: Table| table.changes_from(&pinned);
        assert!(changes(table("x86", 10_090.0, 5.04)).is_empty());
        assert_eq!(
            changes(table("x86", 10_110.0, 5.0)),
            ["SET: owner's instructions went from 10000 to 10110 (+1.1%)"]
        );
        assert_eq!(changes(table("x86", 9_800.0, 5.06)).len(), 2);
        assert_eq!(changes(table("arm", 20_000.0, 5.06)).len(), 1);
        assert_eq!(changes(Table { rows: Vec::new(), ..table("x86", 0.0, 0.0) }).len(), 1);
    }
}
