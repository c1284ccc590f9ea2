//! The names of a lane's three files in a state directory.

use std::collections::BTreeSet;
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
