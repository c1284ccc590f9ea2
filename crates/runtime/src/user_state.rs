//! This program's folder in the user's state folder, as the XDG Base Directory Specification places that.

use std::path::PathBuf;
use std::{env, fs};

use anyhow::Context;

/// Where the folder is, whether or not it exists.
pub fn dir() -> anyhow::Result<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let usual = || Some(env::home_dir()?.join(".local/state"));
    Ok(named.or_else(usual).context("this user has no home folder")?.join("stripewell"))
}

/// Makes the folder, unless it exists.
pub fn make_dir() -> anyhow::Result<PathBuf> {
    let dir = dir()?;
    fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    Ok(dir)
}
