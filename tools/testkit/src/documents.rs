//! Reads the project's documents, for the tests that hold them to the code.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

/// The file at `path` in this checkout.
pub fn read(path: &str) -> Result<String> {
    fs::read_to_string(in_checkout(path)).with_context(|| format!("cannot read {path}"))
}

/// The commands in each of a page's `sh` blocks.
pub fn shell_blocks(markdown: &str) -> Vec<String> {
    let fenced = markdown.split("```").skip(1).step_by(2);
    fenced.filter_map(|block| block.strip_prefix("sh\n")).map(String::from).collect()
}

/// Fails unless this page of `docs/reference` is `generated`. Under `cargo xtask reference`, writes it.
pub fn expect_reference(page: &str, generated: &str) -> Result<()> {
    let path = format!("docs/reference/{page}");
    if std::env::var_os("UPDATE_DOCS").is_some() {
        fs::write(in_checkout(&path), generated)?;
    }
    ensure!(read(&path)? == generated, "{path} is stale: run `cargo xtask reference`");
    Ok(())
}

fn in_checkout(path: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../..", path].iter().collect()
}
