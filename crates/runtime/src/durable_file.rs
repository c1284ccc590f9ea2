//! Small files that must outlast a power cut.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path};

/// Replaces the file at `path` by way of a `draft` in the same folder, and returns once that is on the disk. A crash
/// at any point leaves either the old file or the new. Only its user may read the file.
pub fn replace(path: &Path, draft: &Path, contents: &[u8]) -> io::Result<()> {
    _ = fs::remove_file(draft);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path::absolute(path)?.parent().expect("a file is in a folder"))?.sync_all()
}
