//! Directories that no other user can have planted anything in.

use std::fs::{self, Metadata};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use anyhow::ensure;
use rustix::process::{getegid, geteuid, getgroups};

const STICKY: u32 = 0o1000;
/// A directory with this bit is shared with its group on purpose.
pub const SET_GROUP_ID: u32 = 0o2000;

/// Makes a directory for this user alone, or accepts one that only this user and root control.
///
/// Anyone may make a directory under `/dev/shm`, and fill it with links or with files that they can
/// read. Whoever controls a directory above it can put another in its place, so those are checked too,
/// both as they are named and as links lead to them.
pub fn create(path: &Path) -> anyhow::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    check_each_step(path, |_| false)
}

/// Accepts a directory that only this user and root control, or those with whom it is shared on purpose.
///
/// That takes the set-group-id bit, and a group of this process's or an owner whom it trusts. Nobody
/// else can give a directory such a group.
pub fn check_shared(path: &Path) -> anyhow::Result<()> {
    let groups = getgroups()?.into_iter().chain([getegid()]);
    let groups: Vec<_> = groups.map(|group| group.as_raw()).collect();
    check_each_step(path, |found| {
        found.mode() & (SET_GROUP_ID | 0o002) == SET_GROUP_ID
            && (has_trusted_owner(found) || groups.contains(&found.gid()))
    })
}

/// Whether the owner is this user or root.
pub fn has_trusted_owner(found: &Metadata) -> bool {
    [0, geteuid().as_raw()].contains(&found.uid())
}

fn check_each_step(path: &Path, is_excused: impl Fn(&Metadata) -> bool) -> anyhow::Result<()> {
    let (named, real) = (std::path::absolute(path)?, fs::canonicalize(path)?);
    for step in real.ancestors().chain(named.ancestors()) {
        let found = fs::symlink_metadata(step)?;
        let is_guarded = found.is_symlink() || found.mode() & STICKY != 0 && step != real;
        ensure!(
            has_trusted_owner(&found) && (is_guarded || !is_shared(&found)) || is_excused(&found),
            "another user owns {} or may write to it: choose a new directory, in one that is your \
             own or is sticky, as /dev/shm is",
            step.display()
        );
    }
    Ok(())
}

/// This user's own group is trusted, since many systems give each user one, and a umask of 002.
fn is_shared(found: &Metadata) -> bool {
    let is_own_group = [0, getegid().as_raw()].contains(&found.gid());
    found.mode() & if is_own_group { 0o002 } else { 0o022 } != 0
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use super::*;

    #[test]
    fn a_directory_is_refused_if_another_user_controls_it_or_one_above_it() {
        let root = tempfile::tempdir().unwrap();
        let made_with = |name: &str, mode| {
            let path = root.path().join(name);
            fs::create_dir(&path).unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            path
        };
        let (open, sticky) = (made_with("open", 0o777), made_with("sticky", 0o1777));
        assert!(create(&made_with("own", 0o755)).is_ok() && create(&sticky.join("new")).is_ok());
        assert_eq!(fs::metadata(sticky.join("new")).unwrap().mode() & 0o777, 0o700);

        symlink(open.join("new"), root.path().join("into")).unwrap();
        symlink(root.path().join("own"), open.join("out")).unwrap();
        let mut refused =
            vec![open.join("new"), root.path().join("into"), open.join("out"), open, sticky];
        // Only root can give a directory away.
        let theirs = made_with("theirs", 0o755);
        if chown(&theirs, Some(54321), None).is_ok() {
            refused.extend([theirs.join("new"), theirs]);
        }
        for path in refused {
            assert!(
                create(&path).is_err_and(|it| it.to_string().contains("another user")),
                "{path:?}"
            );
        }
    }
}
