//! The descriptors of a state directory's files.
//!
//! A node can have more lanes than it may have open files, so only some files stay open. And a process can run out of
//! descriptors, through no fault of the directory. So a few are held back, and lent for one step at a time: to make a
//! lane's files, to grow one, or to replace a record (`journal/4303`).

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, MutexGuard, OnceLock};

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use super::DirSpace;

/// A step needs one. The others are there because the process's other threads may take those that are freed.
const HELD_BACK_COUNT: usize = 3;

pub(crate) struct Descriptors {
    /// How many more of the lanes' files may stay open.
    allowance: AtomicUsize,
    held_back: Mutex<Vec<File>>,
    /// The directory, which is opened to hold a descriptor back.
    path: OnceLock<PathBuf>,
    /// Set while the held descriptors are lent. No file that is opened then may stay open.
    are_lent: AtomicBool,
    /// See [`DirSpace::refuse_to_open_files`].
    are_refused: AtomicBool,
}

/// Takes the lent descriptors back when it is dropped. The files that were opened with them must be closed by then.
pub(crate) struct Loan<'a>(&'a Descriptors);

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.0.are_lent.store(false, Relaxed);
        self.0.refill();
    }
}

impl Descriptors {
    pub fn new(allowance: usize) -> Self {
        let (held_back, path, are_lent, are_refused) = Default::default();
        Self { allowance: allowance.into(), held_back, path, are_lent, are_refused }
    }

    /// Begins to hold descriptors back for the directory at `path`.
    pub fn hold_back_for(&self, path: &Path) {
        self.path.get_or_init(|| path.into());
        self.refill();
    }

    /// Holds back as many as are missing and can be had.
    pub fn refill(&self) {
        let Some(path) = self.path.get() else { return };
        let mut held_back = self.held_back();
        let missing = held_back.len()..HELD_BACK_COUNT;
        held_back.extend(missing.map_while(|_| File::open(path).ok()));
    }

    pub fn set_refused(&self, are_refused: bool) {
        self.are_refused.store(are_refused, Relaxed);
    }

    /// Runs a `step` that opens files and closes them. It runs again with the held descriptors if it has found no other.
    pub fn lend_for<T>(&self, step: impl Fn() -> io::Result<T>) -> io::Result<T> {
        self.open(step).map(|(_, outcome)| outcome)
    }

    /// The same for a step whose outcome is an open file.
    fn open<T>(&self, step: impl Fn() -> io::Result<T>) -> io::Result<(Option<Loan<'_>>, T)> {
        if self.are_refused.load(Relaxed) {
            return Err(Errno::NFILE.into());
        }
        match step() {
            Err(error) if is_lack_of_descriptors(&error) && !self.are_lent.swap(true, Relaxed) => {
                self.held_back().clear();
                let loan = Loan(self);
                Ok((Some(loan), step()?))
            }
            outcome => Ok((None, outcome?)),
        }
    }

    fn take_allowance(&self) -> bool {
        !self.are_lent.load(Relaxed)
            && self.allowance.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    fn held_back(&self) -> MutexGuard<'_, Vec<File>> {
        self.held_back.lock().expect("a panic ends the node")
    }
}

pub(crate) fn is_lack_of_descriptors(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// The way to a mapped file.
pub(super) enum FileHandle {
    /// A file that has no name, or is one of a kind.
    Fixed(File),
    /// It takes one of the directory's descriptors.
    Open(File, DirSpace),
    Closed {
        path: PathBuf,
        inode: u64,
        space: DirSpace,
    },
}

impl FileHandle {
    /// Keeps the file open only if the directory has a descriptor to spare.
    pub fn new(file: File, path: PathBuf, space: &DirSpace) -> io::Result<Self> {
        Ok(if space.descriptors().take_allowance() {
            Self::Open(file, space.clone())
        } else {
            Self::Closed { path, inode: file.metadata()?.ino(), space: space.clone() }
        })
    }

    /// Runs `work` on the file. The error is `NotFound` if the file was closed, and has lost its name.
    pub fn with<T>(&self, work: impl FnOnce(&File) -> T) -> io::Result<T> {
        match self {
            Self::Fixed(file) | Self::Open(file, _) => Ok(work(file)),
            Self::Closed { path, inode, space } => {
                let flags = OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                let open = || Ok(File::from(rustix::fs::open(path, flags, Mode::empty())?));
                let (_loan, file) = space.descriptors().open(open)?;
                let is_same = file.metadata()?.ino() == *inode;
                is_same.then(|| work(&file)).ok_or(io::ErrorKind::NotFound.into())
            }
        }
    }
}

impl Drop for FileHandle {
    fn drop(&mut self) {
        if let Self::Open(_, space) = self {
            space.descriptors().allowance.fetch_add(1, Relaxed);
        }
    }
}
