//! The golden files of a release say what users have stored, so none may change or go.
//!
//! `released.sha256` lists them as `sha256sum` does, so the check needs no git history. A release adds
//! lines to the list, and nothing removes one.

use std::fs;
use std::path::Path;

use ring::digest::{SHA256, digest};
use stripewell_golden::hex;

const RELEASED: &str = include_str!("../released.sha256");

/// The files of `list` that are missing under `root`, or have other bytes.
fn altered<'a>(root: &Path, list: &'a str) -> Vec<&'a str> {
    let is_intact = |sum: &str, path: &str| {
        fs::read(root.join(path)).is_ok_and(|bytes| hex(digest(&SHA256, &bytes).as_ref()) == sum)
    };
    let entries = list.lines().map(|line| line.split_once("  ").expect("a sum and a path"));
    entries.filter(|(sum, path)| !is_intact(sum, path)).map(|(_, path)| path).collect()
}

#[test]
fn no_golden_file_of_a_release_has_changed_or_gone() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    assert!(RELEASED.lines().count() >= 123, "lines have been taken out of released.sha256");
    let altered = altered(&root, RELEASED);
    assert!(altered.is_empty(), "put these back, and see docs/testing.md: {altered:?}");
}

#[test]
fn a_changed_file_and_a_missing_file_are_both_noticed() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join("kept"), "bytes").unwrap();
    fs::write(root.path().join("changed"), "bytes\n").unwrap();
    let sum = hex(digest(&SHA256, b"bytes").as_ref());
    let list = format!("{sum}  kept\n{sum}  changed\n{sum}  gone\n");
    assert_eq!(altered(root.path(), &list), ["changed", "gone"]);
}
