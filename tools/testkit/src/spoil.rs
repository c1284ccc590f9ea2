//! Ways to spoil a state directory behind its node's back.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fastrand::Rng;

/// The contents of a state directory's files at one moment.
#[derive(Debug, PartialEq, Eq)]
pub struct DirSnapshot(BTreeMap<OsString, Vec<u8>>);

impl DirSnapshot {
    /// Reads a directory, whose node must be paused or dead.
    pub fn take(dir: &Path) -> Result<Self> {
        let read = |entry: fs::DirEntry| Ok((entry.file_name(), fs::read(entry.path())?));
        Ok(Self(fs::read_dir(dir)?.map(|entry| read(entry?)).collect::<Result<_>>()?))
    }

    /// Writes the files into a directory, as `cp` does: those that exist keep their inodes, and any
    /// others there stay.
    pub fn copy_into(&self, dir: &Path) -> Result<()> {
        fs::create_dir_all(dir)?;
        Ok(self.0.iter().try_for_each(|(name, bytes)| fs::write(dir.join(name), bytes))?)
    }

    /// Puts the lanes' files back exactly as they were, and leaves the others. Nothing in the
    /// directory then shows that it is old.
    pub fn roll_back(&self, dir: &Path) -> Result<()> {
        self.mirror_into(dir, |name| name.extension().is_some())
    }

    /// Makes the chosen files those of the snapshot, as `rsync --inplace --delete` does.
    pub fn mirror_into(&self, dir: &Path, is_chosen: impl Fn(&Path) -> bool) -> Result<()> {
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if is_chosen(entry.file_name().as_ref()) && !self.0.contains_key(&entry.file_name()) {
                fs::remove_file(entry.path())?;
            }
        }
        let mut files = self.0.iter().filter(|(name, _)| is_chosen(name.as_ref()));
        Ok(files.try_for_each(|(name, bytes)| fs::write(dir.join(name), bytes))?)
    }
}

/// Replaces a directory by a faithful copy of itself.
pub fn replace_by_copy(dir: &Path) -> Result<()> {
    let snapshot = DirSnapshot::take(dir)?;
    fs::remove_dir_all(dir)?;
    snapshot.copy_into(dir)
}

/// The files of a directory's lanes that have an extension (`pages`, `sums` or `log`) and any bytes.
pub fn lane_files(dir: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == extension) && path.metadata()?.len() > 0 {
            files.push(path);
        }
    }
    files.sort();
    Ok(files)
}

/// Changes `count` random bytes of a file, in place.
pub fn flip_bytes(path: &Path, count: usize, rng: &mut Rng) -> Result<()> {
    let file = open(path)?;
    for _ in 0..count {
        let (offset, mut byte) = (rng.u64(..file.metadata()?.len()), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ rng.u8(1..)], offset)?;
    }
    Ok(())
}

/// Cuts a file to half its length.
pub fn truncate_to_half(path: &Path) -> Result<()> {
    let file = open(path)?;
    Ok(file.set_len(file.metadata()?.len() / 2)?)
}

fn open(path: &Path) -> Result<File> {
    let file = File::options().read(true).write(true).open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}
