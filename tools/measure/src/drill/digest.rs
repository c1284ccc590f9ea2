//! What the logs of a drill say.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// A warning or an error.
pub struct Complaint {
    pub unix_ms: u64,
    text: String,
}

impl Complaint {
    /// The complaints in a log. A machine that ran no server or controller has none.
    pub fn read_all(log: &Path) -> Vec<Self> {
        let bytes = std::fs::read(log).unwrap_or_default();
        String::from_utf8_lossy(&bytes).lines().filter_map(Self::parse).collect()
    }

    fn parse(line: &str) -> Option<Self> {
        let (start, text) = line.split_once(" WARN ").or_else(|| line.split_once(" ERROR "))?;
        let time = start.split(' ').find_map(|word| humantime::parse_rfc3339(word).ok())?;
        let unix_ms = time.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64;
        Some(Self { unix_ms, text: text.to_owned() })
    }

    /// The host that a controller has called absent or slow, if this is such a verdict.
    pub fn judged_host(&self) -> Option<&str> {
        let verdicts = ["is silent", "is cut off", "is slow", "is dead"];
        let (text, host) = self.text.rsplit_once(" host=")?;
        verdicts.iter().any(|verdict| text.contains(verdict)).then_some(host)
    }
}

/// Each kind of complaint with its count, the commonest first. Words with digits are left out.
pub fn by_kind<'a>(complaints: impl Iterator<Item = &'a Complaint>) -> Vec<(String, usize)> {
    let mut counts = BTreeMap::new();
    for complaint in complaints {
        let words = complaint.text.split(' ').filter(|word| !word.contains(char::is_numeric));
        *counts.entry(Vec::from_iter(words).join(" ")).or_default() += 1;
    }
    let mut kinds = Vec::from_iter(counts);
    kinds.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    kinds
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_verdict_has_a_time_and_a_host() {
        let line = "1970-01-01T00:00:02.500000Z  WARN a:7001 is silent, to its peers too host=a";
        let complaint = Complaint::parse(line).unwrap();
        assert_eq!((complaint.unix_ms, complaint.judged_host()), (2500, Some("a")));
        assert!(Complaint::parse(&line.replace("WARN", "INFO")).is_none());
    }
}
