//! The names of a lane's three files in a state directory.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The log is removed first and made last, so that a lane with a log has all three.
pub const EXTENSIONS: [&str; 3] = ["log", "pages", "sums"];

/// The path of a lane's files, less the extension.
pub struct LaneFiles(pub PathBuf);

impl LaneFiles {
    /// Unlinks the files. Their memory is freed once they are no longer mapped.
    pub fn remove(self) {
        remove_files(&self.0);
    }

    /// See [`StateDir::set_scrub_due`](crate::StateDir::set_scrub_due).
    #[cold]
    pub(crate) fn mark_scrub_due(&self) {
        self.0.parent().into_iter().for_each(|dir| crate::state_dir::set_scrub_due(dir, true));
    }
}

/// Whether a restart would find a lane, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keeping {
    /// All of it is in its files.
    Kept,
    /// Some of it is in the process's own memory, since its files had no room.
    Spilled,
    /// Its files, or their directory, have been removed or replaced, or could never be made.
    FilesLost,
}

/// The files that a state directory has at one moment, by name, with their inodes. The default is of a
/// directory from which a restart would recover nothing.
#[derive(Default)]
pub struct DirListing(BTreeMap<OsString, u64>);

impl DirListing {
    pub(crate) fn of(path: &Path) -> io::Result<Self> {
        let entries = fs::read_dir(path)?.map(|entry| entry.map(|it| (it.file_name(), it.ino())));
        entries.collect::<Result<_, _>>().map(Self)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn inode(&self, name: &str) -> Option<u64> {
        self.0.get(std::ffi::OsStr::new(name)).copied()
    }

    /// The id that a lane's files have now, unless one is missing.
    pub(crate) fn file_id(&self, files: &LaneFiles) -> Option<u64> {
        let stem = files.0.file_name()?.to_str()?;
        let inode = |extension| self.inode(&format!("{stem}.{extension}"));
        Some(file_id([inode("pages")?, inode("sums")?, inode("log")?]))
    }
}

/// A hash of the inodes of a lane's pages, checksums and log. It changes if any is replaced by a copy.
pub fn file_id(inodes: [u64; 3]) -> u64 {
    inodes.into_iter().fold(0, |id: u64, inode| id.rotate_left(21) ^ inode)
}

/// The numbers of the lanes that have any file in a directory.
pub fn lane_numbers(path: &Path) -> io::Result<BTreeSet<u64>> {
    let number = |entry: fs::DirEntry| {
        let name = entry.file_name();
        let (number, extension) = name.to_str()?.split_once('.')?;
        number.parse().ok().filter(|_| EXTENSIONS.contains(&extension))
    };
    fs::read_dir(path)?.filter_map(|entry| entry.map(number).transpose()).collect()
}

/// A file that cannot be removed is found to be old or incomplete at the next start.
pub fn remove_files(stem: &Path) {
    EXTENSIONS.iter().for_each(|extension| _ = fs::remove_file(stem.with_extension(extension)));
}
