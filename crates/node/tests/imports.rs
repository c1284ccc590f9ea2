//! Keeps the imports among a node's folders running one way, and each folder a fraction of the whole.

use std::fs;
use std::path::{Path, PathBuf};

/// Each may use only those after it.
const FOLDERS: [&str; 6] = ["clients", "jobs", "holding", "lanes", "transport", "memory"];

/// The path and the text of each file under `path`.
fn sources(path: &Path) -> Vec<(PathBuf, String)> {
    if path.is_dir() {
        fs::read_dir(path).unwrap().flat_map(|entry| sources(&entry.unwrap().path())).collect()
    } else {
        vec![(path.to_owned(), fs::read_to_string(path).unwrap())]
    }
}

fn line_count(path: &Path) -> usize {
    sources(path).iter().map(|(_, source)| source.lines().count()).sum()
}

#[test]
fn no_folder_uses_one_above_it() {
    for (index, folder) in FOLDERS.iter().enumerate() {
        for (path, source) in sources(&Path::new("src").join(folder)) {
            for above in &FOLDERS[..index] {
                assert!(
                    !source.contains(&format!("crate::{above}")),
                    "{} uses {above}",
                    path.display()
                );
            }
        }
    }
}

#[test]
fn no_job_may_change_the_table() {
    for (path, source) in sources(Path::new("src/jobs")) {
        let product = source.split("#[cfg(test)]").next().unwrap();
        let is_lent = path.ends_with("job.rs") || !product.contains("mut LaneTable");
        assert!(is_lent, "{} should take a JobTable", path.display());
    }
}

#[test]
fn no_folder_has_over_a_third_of_the_node() {
    let all_lines = line_count(Path::new("src"));
    for folder in FOLDERS {
        let lines = line_count(&Path::new("src").join(folder));
        assert!(3 * lines <= all_lines, "{folder} has {lines} of {all_lines} lines");
    }
}
