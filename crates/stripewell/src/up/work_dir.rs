//! The folders of a cluster's logs, map and lanes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use runtime::private_dir;
use tempfile::TempDir;

/// The folders of one run, which no other `up` is using.
pub struct WorkDir {
    logs: PathBuf,
    map: PathBuf,
    /// Removes the logs' folder when it is dropped, if the user chose none.
    temporary: Option<TempDir>,
    _locks: Vec<File>,
}

impl WorkDir {
    /// Takes the folders, or makes them. The map lives as long as the data that it describes: it is
    /// in `state_dir` if there is one, and otherwise beside the logs, where an earlier one is removed.
    pub fn lock(chosen: Option<&Path>, state_dir: Option<&Path>) -> anyhow::Result<Self> {
        let (logs, temporary) = match chosen {
            Some(path) => (path.to_owned(), None),
            None => TempDir::with_prefix("stripewell-").map(|it| (it.path().into(), Some(it)))?,
        };
        let mut locks = vec![lock(&logs, "--dir")?];
        if let Some(state_dir) = state_dir.filter(|&path| path != logs) {
            locks.push(lock(state_dir, "--state-dir")?);
        }
        let map = state_dir.unwrap_or(&logs).join("map");
        if state_dir.is_none() && map.exists() {
            ensure!(
                kept_node_count(&logs) == 0,
                "{} holds a cluster's data: give it as --state-dir, or choose another --dir",
                logs.display()
            );
            fs::remove_dir_all(&map)?;
        }
        if !map.exists() && kept_node_count(state_dir.unwrap_or(&logs)) == 0 {
            // Those members have ended and left no lanes, and any program may have their ports by now.
            _ = fs::remove_file(map.with_added_extension("members"));
        }
        Ok(Self { logs, map, temporary, _locks: locks })
    }

    /// Leaves a temporary folder in place, so that the logs can explain a failure.
    pub fn keep_logs(&mut self) {
        self.temporary.iter_mut().for_each(|folder| folder.disable_cleanup(true));
    }

    /// The folder of the logs.
    pub fn path(&self) -> &Path {
        &self.logs
    }

    /// Where the controller keeps the map.
    pub fn map(&self) -> &Path {
        &self.map
    }

    /// The log of the process with this name.
    pub fn log(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{name}.log"))
    }
}

/// A node's own directory within the `--state-dir` of `up` or `server`.
pub fn node_state_dir(state_dir: &Path, node: usize) -> PathBuf {
    state_dir.join(format!("node{node}"))
}

/// How many nodes have left a directory in `state_dir`.
pub fn kept_node_count(state_dir: &Path) -> usize {
    (0..).take_while(|&node| node_state_dir(state_dir, node).is_dir()).count()
}

fn lock(path: &Path, flag: &str) -> anyhow::Result<File> {
    let attempt = || {
        private_dir::create(path)?;
        let (lock, map) = (path.join("up.lock"), path.join("map"));
        ensure!(lock.exists() || !map.exists(), "it holds a `map` that `up` did not make");
        let lock = File::create(lock)?;
        lock.try_lock().ok().context("another `up` is using it")?;
        Ok(lock)
    };
    attempt().with_context(|| format!("cannot use {}: choose another {flag}", path.display()))
}
