//! A new lane whose files cannot be made yet, as in a tmpfs with no inode left.
//!
//! Its node gives it no message meanwhile, so it stays empty, and a restart loses nothing. [room-first]

use std::io;

use super::LaneLog;
use crate::EmptyLane;
use crate::pages::LanePages;

/// Tries to make a lane's files. It gives `None` if that may succeed later.
pub type FileMaker = Box<dyn Fn() -> io::Result<Option<EmptyLane>> + Send + Sync>;

impl LaneLog {
    /// Has a new, private lane move into files as soon as `maker` gives some.
    pub fn await_files(&mut self, maker: FileMaker) {
        self.file_maker = Some(maker);
    }

    /// Tries again to make the files that the lane awaits. If the directory is gone, the lane stays private, and
    /// counts as one whose files are lost.
    pub(super) fn make_awaited_files(&mut self, pages: &mut LanePages) {
        let is_empty = |_: &FileMaker| pages.count() == 0 && self.space.end() == 0;
        let Some(maker) = self.file_maker.take().filter(is_empty) else { return };
        match maker() {
            Ok(Some(mut files)) => {
                files.pages.is_parity = pages.is_parity;
                *pages = files.pages;
                self.region = files.log.region;
                self.space = files.log.space;
                self.header = files.log.header;
                self.commit_all(pages);
            }
            Ok(None) => self.file_maker = Some(maker),
            Err(_) => {}
        }
    }
}
