//! The file in which a node records who has used the directory, and how far they have followed the map.
//!
//! A node must write it for every map, before it acts on that map. An old record would be false, and with none the next
//! process could not vouch for the lanes that were never begun. So the file is open and has its room from the start, and
//! no shortage can keep it from being written (`journal/4303`).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::{StateDir, make_room, open_private, overwrite, with_hash};
use crate::region::DirSpace;

pub(super) const TENANCY_FILE: &str = "tenancy";

/// The room that the file always has: the smallest page of any system.
const ROOM_BYTES: usize = 4 << 10;

pub(super) struct TenancyFile {
    file: File,
    inode: u64,
}

impl TenancyFile {
    pub fn open(dir: &Path, space: &DirSpace) -> io::Result<Self> {
        let file = open_private(&dir.join(TENANCY_FILE), true)?;
        make_room(&file, ROOM_BYTES, space)?;
        Ok(Self { inode: file.metadata()?.ino(), file })
    }
}

impl StateDir {
    /// Keeps the node's record of who has used the directory. After an error the next process may find an earlier record,
    /// so the node must not go on.
    ///
    /// If somebody has taken the file away and it cannot be made again, the next process finds no record.
    pub fn save_tenancy(&mut self, record: &[u8]) -> io::Result<()> {
        let bytes = with_hash(record);
        assert!(bytes.len() <= ROOM_BYTES, "a record of tenancy fits its room");
        let path = self.path.join(TENANCY_FILE);
        if !fs::symlink_metadata(&path).is_ok_and(|it| it.ino() == self.tenancy_file.inode) {
            match TenancyFile::open(&self.path, &self.space) {
                Ok(file) => self.tenancy_file = file,
                Err(_) => _ = fs::remove_file(&path),
            }
        }
        overwrite(&self.tenancy_file.file, &bytes)
    }

    /// The bytes last passed to [`Self::save_tenancy`], unless they are gone, damaged, or were found
    /// with lanes that could not be trusted.
    pub fn load_tenancy(&self) -> Option<Vec<u8>> {
        self.read_hashed(TENANCY_FILE)
    }
}
