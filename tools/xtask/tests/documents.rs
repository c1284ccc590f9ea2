//! Checks that what the documents cite exists: tests, rules, types, files and journal entries.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use probes::Rule;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(root().join(path)).unwrap()
}

/// Every file with `extension` under `folder`, at any depth.
fn files(folder: impl AsRef<Path>, extension: &str) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for entry in fs::read_dir(root().join(folder)).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            found.extend(files(&path, extension));
        } else if path.extension().is_some_and(|it| it == extension) {
            found.push(path);
        }
    }
    found
}

/// The documents that describe the present code. Journal entries describe the code of their day.
fn documents() -> Vec<PathBuf> {
    let front_pages =
        ["README.md", "ARCHITECTURE.md", "CONTRIBUTING.md", "SECURITY.md", "CHANGELOG.md"];
    let front_pages = front_pages.map(|name| root().join(name));
    files("docs", "md").into_iter().chain(front_pages).collect()
}

fn sources() -> impl Iterator<Item = String> {
    ["crates", "tools"].into_iter().flat_map(|folder| files(folder, "rs")).map(read)
}

/// The spans of inline code, outside fenced blocks.
fn code_spans(markdown: &str) -> impl Iterator<Item = &str> {
    markdown.split("```").step_by(2).flat_map(|prose| prose.split('`').skip(1).step_by(2))
}

fn identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// What a link may have after its `#`.
fn anchors(markdown: &str) -> impl Iterator<Item = String> {
    markdown.lines().filter(|line| line.starts_with('#')).map(|heading| {
        let title = heading.trim_start_matches(['#', ' ']).to_lowercase().replace(' ', "-");
        title.replace(|c: char| !c.is_alphanumeric() && c != '-' && c != '_', "")
    })
}

/// The names in brackets that are not the text of a link.
fn cited_rules(markdown: &str) -> BTreeSet<&str> {
    let bracketed = markdown.split('[').skip(1).filter_map(|rest| rest.split_once(']'));
    let is_name = |name: &str| name.chars().all(|c| c.is_ascii_lowercase() || c == '-');
    bracketed
        .filter(|(name, after)| is_name(name) && !after.starts_with('('))
        .map(|(name, _)| name)
        .collect()
}

/// The name of the first function after each test attribute.
fn test_names() -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    for source in sources() {
        for after_attribute in
            ["#[test]", "#[tokio::test"].iter().flat_map(|it| source.split(it).skip(1))
        {
            let name = identifiers(after_attribute).skip_while(|&word| word != "fn").nth(1);
            names.extend(name.map(String::from));
        }
    }
    names
}

#[test]
fn every_cited_test_exists() {
    // Tests are named by sentences. Metrics and settings are the only other names so long.
    let is_test_name = |span: &&str| {
        span.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_')
            && span.matches('_').count() >= 2
            && !span.starts_with("stripewell_")
    };
    let (tests, text) = (test_names(), read("docs/promises.md") + &read("docs/design.md"));
    let cited: Vec<_> = code_spans(&text).filter(is_test_name).collect();
    assert!(cited.len() > 50, "only {} citations were recognized", cited.len());
    let missing: Vec<_> = cited.into_iter().filter(|&name| !tests.contains(name)).collect();
    assert!(missing.is_empty(), "the documents cite tests that do not exist: {missing:#?}");
}

#[test]
fn the_known_issues_name_every_test_of_an_open_bug_and_no_other() {
    let is_of_bug = |name: &&str| name.starts_with("known_bug_");
    let (tests, page) = (test_names(), read("docs/known-issues.md"));
    let tests: BTreeSet<_> = tests.iter().map(String::as_str).filter(is_of_bug).collect();
    assert_eq!(BTreeSet::from_iter(code_spans(&page).filter(is_of_bug)), tests);
}

#[test]
fn the_design_names_every_rule_and_no_document_cites_another() {
    let rules: BTreeSet<_> = Rule::ALL.iter().map(|rule| rule.name()).collect();
    assert_eq!(cited_rules(&read("docs/design.md")), rules);
    for path in ["docs/promises.md", "docs/glossary.md"] {
        let text = read(path);
        let unknown = &cited_rules(&text) - &rules;
        assert!(unknown.is_empty(), "{path} cites rules that do not exist: {unknown:?}");
    }
}

#[test]
fn the_glossary_names_only_items_that_are_in_the_code() {
    let code: String = sources().collect();
    let (known, glossary): (BTreeSet<_>, _) =
        (identifiers(&code).collect(), read("docs/glossary.md"));
    let last_cells = glossary.lines().filter_map(|row| row.rsplit('|').nth(1));
    let names = last_cells.flat_map(code_spans).flat_map(identifiers);
    let missing: Vec<_> = names.filter(|name| !known.contains(name)).collect();
    assert!(missing.is_empty(), "the glossary names items that do not exist: {missing:?}");
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let mut broken = Vec::new();
    for page in documents().into_iter().chain(files("journal", "md")) {
        let text = read(&page);
        let targets = text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        let is_broken = |target: &&str| {
            let (file, anchor) = target.split_once('#').unwrap_or((target, ""));
            let file = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            let is_there = || anchor.is_empty() || anchors(&read(&file)).any(|it| it == anchor);
            !(target.contains("://") || file.exists() && is_there())
        };
        broken.extend(targets.filter(is_broken).map(|it| format!("{}: {it}", page.display())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_cited_source_path_exists() {
    let is_path = |span: &&str| {
        span.starts_with("crates/") || span.starts_with("tools/") || span.contains("/src/")
    };
    let exists =
        |path: &str| ["", "crates"].iter().any(|base| root().join(base).join(path).exists());
    let text: String = documents().iter().map(read).collect();
    let missing: Vec<_> = code_spans(&text).filter(is_path).filter(|path| !exists(path)).collect();
    assert!(missing.is_empty(), "the documents cite paths that do not exist: {missing:#?}");
}

#[test]
fn the_runbook_has_every_alert_and_no_other() {
    let (rules, runbook) = (read("deploy/alerts.yml"), read("docs/runbook.md"));
    let alerts = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: Stripewell"));
    let rows = runbook.lines().skip_while(|line| !line.starts_with("|alert|"));
    let first_cells = rows.map_while(|row| row.split('|').nth(1));
    assert_eq!(BTreeSet::from_iter(first_cells.flat_map(code_spans)), alerts.collect());
}
