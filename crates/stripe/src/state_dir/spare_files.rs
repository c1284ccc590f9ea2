//! Empty files that a directory keeps, so that it can begin lanes after other programs have taken every inode.
//!
//! A spare file is renamed, and never freed, so nobody else can take it in between. It takes no room, and means nothing
//! to a restart or to another build.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::open_private;

/// The most files that one tick makes or removes.
const FILES_PER_TICK: usize = 48;
/// No spare is made of the last inodes, which records and the host's other nodes may need.
const LEAST_FREE_INODES: u64 = 16;

/// The files `spare-0`, `spare-1` and so on. Only the node's one thread uses them.
#[derive(Clone)]
pub(super) struct SpareFiles {
    dir: PathBuf,
    count: Arc<AtomicUsize>,
}

impl SpareFiles {
    /// Finds the files that an earlier process has left.
    pub fn open(dir: &Path) -> Self {
        let spares = Self { dir: dir.into(), count: Arc::default() };
        let count = (0..).take_while(|&number| spares.path(number).exists()).count();
        spares.count.store(count, Relaxed);
        spares
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }

    /// Makes or removes some files, until there are as many as are `wanted`.
    pub fn adjust_to(&self, wanted: usize, free_inodes: impl Fn() -> u64) {
        for _ in 0..FILES_PER_TICK.min(wanted.abs_diff(self.count())) {
            let count = self.count();
            if count > wanted {
                _ = fs::remove_file(self.path(count - 1));
                self.count.store(count - 1, Relaxed);
            } else if free_inodes() > LEAST_FREE_INODES
                && open_private(&self.path(count), true).is_ok()
            {
                self.count.store(count + 1, Relaxed);
            } else {
                return;
            }
        }
    }

    /// Opens a new, empty file at `path`. It is a spare one if the file system has no inode left.
    pub fn create(&self, path: &Path) -> io::Result<fs::File> {
        let shortage = match open_private(path, true) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => error,
            outcome => return outcome,
        };
        while let Some(last) = self.count().checked_sub(1) {
            self.count.store(last, Relaxed);
            // Somebody may have removed the file, or written to it.
            let is_empty = open_private(&self.path(last), false).and_then(|it| it.set_len(0));
            if is_empty.and_then(|()| fs::rename(self.path(last), path)).is_ok() {
                return open_private(path, false);
            }
        }
        Err(shortage)
    }

    fn path(&self, number: usize) -> PathBuf {
        self.dir.join(format!("spare-{number}"))
    }
}
