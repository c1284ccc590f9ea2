//! Keeps the imports among a node's folders running one way.

use std::fs;
use std::path::Path;

/// Each may use only those after it.
const FOLDERS: [&str; 5] = ["clients", "jobs", "lanes", "transport", "memory"];

fn assert_names_none(path: &Path, above: &[&str]) {
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap() {
            assert_names_none(&entry.unwrap().path(), above);
        }
        return;
    }
    let source = fs::read_to_string(path).unwrap();
    for folder in above {
        assert!(!source.contains(&format!("crate::{folder}")), "{} uses {folder}", path.display());
    }
}

#[test]
fn no_folder_uses_one_above_it() {
    for (index, folder) in FOLDERS.iter().enumerate() {
        assert_names_none(&Path::new("src").join(folder), &FOLDERS[..index]);
    }
}
