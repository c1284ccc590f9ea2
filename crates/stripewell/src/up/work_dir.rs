//! The folder of a cluster's logs and map.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

/// A folder that no other `up` is using.
pub struct WorkDir {
    path: PathBuf,
    _lock: File,
}

impl WorkDir {
    /// Takes a folder, or makes one. A map that an earlier `up` left there is removed: the data
    /// that it describes ended with that cluster.
    pub fn claim(chosen: Option<&Path>) -> anyhow::Result<Self> {
        let path = match chosen {
            Some(path) => path.to_owned(),
            None => tempfile::TempDir::with_prefix("stripewell-")?.keep(),
        };
        let shown = path.display().to_string();
        Self::clear(path).with_context(|| format!("cannot use {shown}: choose another --dir"))
    }

    fn clear(path: PathBuf) -> anyhow::Result<Self> {
        fs::create_dir_all(&path)?;
        let (lock, map) = (path.join("up.lock"), path.join("map"));
        ensure!(lock.exists() || !map.exists(), "it holds a `map` that `up` did not make");
        let lock = File::create(lock)?;
        lock.try_lock().ok().context("another `up` is using it")?;
        if map.exists() {
            fs::remove_dir_all(map)?;
        }
        Ok(Self { path, _lock: lock })
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the controller keeps the map.
    pub fn map(&self) -> PathBuf {
        self.path.join("map")
    }

    /// The log of the process with this name.
    pub fn log(&self, name: &str) -> PathBuf {
        self.path.join(format!("{name}.log"))
    }
}
