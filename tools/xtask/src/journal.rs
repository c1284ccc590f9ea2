//! Writes the journal's index from the subject, kind and state at the top of each entry.
//!
//! Each subject has a page of its decisions in `subjects`, and a page of its bugs in `bugs`.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

/// The index follows this line of the journal's README.
const MARK: &str = "<!-- generated -->\n";

/// Each subject and its heading, in the order of the index.
const SUBJECTS: &[(&str, &str)] = &[
    ("protocol", "The idea, and the stripe's protocol"),
    ("failures", "Nodes that fail, pause and come back"),
    ("files", "State directories"),
    ("rebuilding", "Rebuilding"),
    ("map", "The map and placement"),
    ("memory", "Memory"),
    ("speed", "Speed"),
    ("overload", "Overload"),
    ("clients", "Commands and clients"),
    ("security", "Credentials and hostile input"),
    ("backups", "Backups, and moving in"),
    ("formats", "Stored formats and upgrades"),
    ("operating", "Operating"),
    ("testing", "Testing and measuring"),
    ("machines", "Runs on separate machines"),
    ("code", "The code and its documents"),
];

type Number = u32;

enum State {
    Current,
    Open,
    Replaced(Vec<Number>),
    PartlyReplaced(Vec<Number>),
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Decision,
    Bug,
}

impl Kind {
    fn folder(self) -> &'static str {
        match self {
            Self::Decision => "subjects",
            Self::Bug => "bugs",
        }
    }
}

struct Entry {
    file: String,
    /// Begins with the entry's number.
    title: String,
    subject: String,
    kind: Kind,
    state: State,
    replaces: Vec<Number>,
    summary: String,
}

impl Entry {
    fn parse(file: String, text: &str) -> Result<Self> {
        let paragraphs: Vec<_> = text.split("\n\n").take(3).collect();
        let [title, header, summary] = paragraphs[..] else {
            bail!("it needs a title, a line with its subject and state, and a summary");
        };
        let sentences = header.trim_end_matches('.').split(". ");
        let fields: BTreeMap<_, _> = sentences.filter_map(|it| it.split_once(": ")).collect();
        let subject = *fields.get("Subject").context("it has no subject")?;
        ensure!(SUBJECTS.iter().any(|it| it.0 == subject), "`{subject}` is not a subject");
        let kind = match fields.get("Kind") {
            None => Kind::Decision,
            Some(&"bug") => Kind::Bug,
            Some(other) => bail!("`{other}` is not a kind"),
        };
        let state = *fields.get("State").context("it has no state")?;
        let state = match state.split_once(" by ").unwrap_or((state, "")) {
            ("current", "") => State::Current,
            ("open", "") => State::Open,
            ("replaced", later) => State::Replaced(parse_numbers(later)?),
            ("replaced in part", later) => State::PartlyReplaced(parse_numbers(later)?),
            _ => bail!("`{state}` is not a state"),
        };
        Ok(Self {
            file,
            title: title.strip_prefix("# ").context("it has no title")?.into(),
            subject: subject.into(),
            kind,
            state,
            replaces: fields.get("Replaces").map_or(Ok(Vec::new()), |it| parse_numbers(it))?,
            summary: summary.trim().replace('\n', " "),
        })
    }
}

fn parse_numbers(list: &str) -> Result<Vec<Number>> {
    list.split(", ").map(|it| it.parse().with_context(|| format!("`{it}` is no number"))).collect()
}

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../journal")
}

/// Reads every entry, and marks those that a later entry says it replaces.
fn read_entries() -> Result<BTreeMap<Number, Entry>> {
    let mut entries = BTreeMap::new();
    for found in fs::read_dir(folder())? {
        let file = found?.file_name().to_string_lossy().into_owned();
        let Some(Ok(number)) = file.split_once('-').map(|it| it.0.parse()) else { continue };
        let text = fs::read_to_string(folder().join(&file))?;
        let entry = Entry::parse(file.clone(), &text).with_context(|| format!("journal/{file}"))?;
        ensure!(entries.insert(number, entry).is_none(), "two entries have the number {number}");
    }
    let replacements = Vec::from_iter(entries.iter().map(|(&at, it)| (at, it.replaces.clone())));
    for (later, replaced) in replacements {
        for number in replaced {
            let entry = entries.get_mut(&number);
            match &mut entry.with_context(|| format!("{later} replaces no entry {number}"))?.state {
                State::Replaced(by) => by.push(later),
                state => *state = State::Replaced(vec![later]),
            }
        }
    }
    Ok(entries)
}

/// An entry's line in a page that is one folder below the entries.
fn line_of(entry: &Entry, entries: &BTreeMap<Number, Entry>) -> Result<String> {
    let links = |numbers: &[Number]| -> Result<String> {
        let links = numbers.iter().map(|number| {
            let entry = entries.get(number).with_context(|| format!("no entry is {number}"))?;
            Ok(format!("[{number:03}](../{})", entry.file))
        });
        Ok(links.collect::<Result<Vec<_>>>()?.join(" and "))
    };
    let state = match &entry.state {
        State::Current => String::new(),
        State::Open => " *Open.*".into(),
        State::Replaced(by) => format!(" *Replaced by {}.*", links(by)?),
        State::PartlyReplaced(by) => format!(" *Replaced in part by {}.*", links(by)?),
    };
    let summary = entry.summary.replace("](", "](../");
    Ok(format!("- [{}](../{}). {summary}{state}\n", entry.title, entry.file))
}

/// The text of every page of the index, by its path in the journal.
fn index_pages() -> Result<BTreeMap<String, String>> {
    let entries = read_entries()?;
    let readme = fs::read_to_string(folder().join("README.md"))?;
    let (introduction, _) = readme.split_once(MARK).context("the index has lost its mark")?;
    let mut readme = format!("{introduction}{MARK}\n|subject|decisions|bugs|\n|---|---|---|\n");
    let mut pages = BTreeMap::new();
    for (subject, heading) in SUBJECTS {
        write!(readme, "|{heading}|")?;
        for (kind, name) in [(Kind::Decision, "decisions"), (Kind::Bug, "bugs")] {
            let listed = entries.values().filter(|it| it.subject == *subject && it.kind == kind);
            let lines = listed.map(|it| line_of(it, &entries)).collect::<Result<Vec<_>>>()?;
            if !lines.is_empty() {
                let path = format!("{}/{subject}.md", kind.folder());
                write!(readme, "[{}]({path})", lines.len())?;
                pages.insert(path, format!("# {heading}: {name}\n\n{MARK}\n{}", lines.concat()));
            }
            readme.push('|');
        }
        readme.push('\n');
    }
    pages.insert("README.md".into(), readme);
    Ok(pages)
}

/// Rewrites the subjects' pages, and the generated part of the journal's README.
pub fn write_index() -> Result<()> {
    index_pages()?
        .into_iter()
        .try_for_each(|(path, text)| Ok(fs::write(folder().join(path), text)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_journals_index_is_current() -> Result<()> {
        for (path, text) in index_pages()? {
            let is_current = fs::read_to_string(folder().join(&path)).is_ok_and(|it| it == text);
            ensure!(is_current, "journal/{path} is stale: run `cargo xtask journal`");
        }
        Ok(())
    }
}
