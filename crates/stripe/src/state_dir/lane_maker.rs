//! Makes and maps the three files of a lane.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use super::identity;
use super::spare_files::SpareFiles;
use crate::lane_files::{self, LaneFiles, remove_files};
use crate::log::file::{LOG_CAPACITY_BYTES, LogContents, LogHeader};
use crate::log::{CommitCounts, LaneLabel, LaneLog};
use crate::pages::LanePages;
use crate::region::{DirSpace, FileRegion};
use crate::{EmptyLane, Geometry};

/// All that it takes to make the files of one lane, now or later.
pub(super) struct LaneMaker {
    pub stem: PathBuf,
    pub label: LaneLabel,
    pub geometry: Geometry,
    pub space: DirSpace,
    pub counts: CommitCounts,
    pub spares: SpareFiles,
}

impl LaneMaker {
    /// Returns `None` while inodes, descriptors or room for the count of commits have run out.
    pub fn try_make(&self) -> io::Result<Option<EmptyLane>> {
        let make = || self.make().inspect_err(|_| remove_files(&self.stem));
        match self.space.descriptors().lend_for(make) {
            Err(error) if is_shortage(&error) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    fn make(&self) -> io::Result<EmptyLane> {
        let count = self.counts.take_free(&self.space).ok_or(Errno::NOSPC)?;
        let create = |path: &Path| self.spares.create(path);
        let (planes, mut log, file_id) =
            map_files(&self.stem, create, &self.geometry, &self.space)?;
        let header = LogHeader::create(&mut log, self.label, file_id, Some(count));
        let log = LaneLog::in_file(log, header, LogContents::EMPTY);
        let pages = LanePages::in_files(self.geometry, planes, LaneFiles(self.stem.clone()));
        Ok(EmptyLane { pages, log })
    }
}

pub(super) fn is_shortage(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::NOSPC | Errno::DQUOT | Errno::MFILE | Errno::NFILE)
    )
}

pub(super) fn log_capacity(geometry: &Geometry) -> usize {
    LOG_CAPACITY_BYTES.min(64 * geometry.delta_bytes)
}

/// Maps a lane's pages and checksums, and its log. Also returns the id of those files.
pub(super) fn map_files(
    stem: &Path,
    open: impl Fn(&Path) -> io::Result<File>,
    geometry: &Geometry,
    space: &DirSpace,
) -> io::Result<([FileRegion; 2], FileRegion, u64)> {
    let map = |extension, capacity| {
        let path = stem.with_extension(extension);
        let file = open(&path)?;
        let inode = identity::file_id(&file)?;
        io::Result::Ok((FileRegion::open(file, Some(path), capacity, space.clone())?, inode))
    };
    let [bytes_capacity, sums_capacity] = LanePages::capacities(geometry);
    let (mut bytes, sums) = (map("pages", bytes_capacity)?, map("sums", sums_capacity)?);
    bytes.0.align_for_huge_pages()?;
    let log = map("log", log_capacity(geometry))?;
    Ok(([bytes.0, sums.0], log.0, lane_files::file_id([bytes.1, sums.1, log.1])))
}
