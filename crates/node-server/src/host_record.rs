//! A host's record that its cluster has gone on without most of its voters (`journal/1453`).
//!
//! The state directories that were given up may come back, as after a missing mount. They know nothing of their loss,
//! so the nodes that took their place leave word outside any state directory. It is one file for each cluster, with
//! a version of the map in it.

use std::path::Path;
use std::{fs, io, process};

use anyhow::Context;
use cluster::{ClusterId, MapVersion};
use runtime::{durable_file, user_state};
use tracing::{info, warn};

const EXTENSION: &str = "loss";

/// The record of each cluster that has one on this host.
///
/// A file that cannot be read is only logged. It may be another cluster's, and the controllers have records too.
pub fn load_all() -> Vec<(ClusterId, MapVersion)> {
    let entries = user_state::dir().ok().and_then(|dir| fs::read_dir(dir).ok());
    let paths = entries.into_iter().flatten().flatten().map(|entry| entry.path());
    let records = paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION));
    let load_or_warn = |path: &Path| {
        load(path).inspect_err(|error| warn!("cannot use {}: {error:#}", path.display())).ok()
    };
    records.filter_map(|path| load_or_warn(&path)).collect()
}

fn load(path: &Path) -> anyhow::Result<(ClusterId, MapVersion)> {
    let name = path.file_stem().and_then(|it| it.to_str()?.parse().ok());
    let cluster = name.context("it is not named after a cluster")?;
    Ok((cluster, MapVersion(fs::read_to_string(path)?.trim().parse()?)))
}

/// Records `version`, unless the host has a later one. A node that cannot must still serve, so a failure is only logged.
pub fn save(cluster: ClusterId, version: MapVersion) {
    let saved = user_state::make_dir().and_then(|dir| {
        let path = dir.join(format!("{cluster}.{EXTENSION}"));
        replace(&path, version).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    });
    match saved {
        Ok(path) => info!("recorded in {} that most voters were given up", path.display()),
        Err(error) => warn!("{error:#}. Set XDG_STATE_HOME to a folder that lasts"),
    }
}

fn replace(path: &Path, version: MapVersion) -> io::Result<()> {
    if load(path).is_ok_and(|(_, recorded)| recorded >= version) {
        return Ok(());
    }
    // The host's other nodes write the same file at the same moment.
    let draft = path.with_added_extension(process::id().to_string());
    durable_file::replace(path, &draft, format!("{}\n", version.0).as_bytes())
}
