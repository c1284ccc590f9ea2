//! The record of a cluster's members that a controller keeps outside its store.
//!
//! If the store is emptied while the controller is down, the record says which cluster it had. The controller
//! then takes no other, and forms none (`journal/721`).
//!
//! If the store is set back, the record says that there has been a later version (`journal/832`). A controller on
//! etcd that was given no file keeps one in its user's state folder, for this purpose alone (`journal/921`).
//!
//! The file has its format, the cluster's id, its k, the map's version, and then the peer address of each member,
//! one to a line. If members have state directories, the k is followed by `state-dirs`. Release 0.1.0 wrote the
//! same without the format and the version.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use cluster::{ClusterId, MapVersion};
use controller::{Controller, FormerMembers, MembersRecord};
use runtime::durable_file;
use runtime::local_nodes::loopback_address;
use runtime::user_state;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tracing::{info, warn};

/// Every format is text, and its first line is this and the format's number.
const FORMAT_PREFIX: &str = "stripewell members ";
const FORMAT: u32 = 2;
const VERSION_PREFIX: &str = "version ";
const KEEPS_LANES: &str = " state-dirs";

/// The file has this format, which is not this build's.
#[derive(Debug, thiserror::Error)]
#[error(
    "another build of Stripewell wrote it, in format {0}, and this build reads only up to format \
     {FORMAT}. Nothing was changed: start the build that wrote it"
)]
struct UnknownFormat(u32);

pub struct MembersFile {
    wanted: watch::Sender<Option<FormerMembers>>,
    version: Option<MapVersion>,
    /// The cluster and version that the file named when it was opened.
    found_version: Option<(ClusterId, MapVersion)>,
}

impl MembersFile {
    /// The usual place of the file, for a store in `dir`.
    pub fn beside(dir: &Path) -> io::Result<PathBuf> {
        Ok(fs::canonicalize(dir)?.with_added_extension("members"))
    }

    /// Returns the file, and what it held. Fails if another build wrote it, since it would be written over.
    pub fn open(path: PathBuf) -> anyhow::Result<(Self, MembersRecord)> {
        let loaded = load(&path);
        let found_version = version_in(&loaded);
        let record = to_record(loaded, &path)?;
        Ok((Self::keep(path, found_version), record))
    }

    /// Opens the file of the controller that listens on `address`, in the user's state folder.
    ///
    /// Only its version counts. It outlives clusters that an operator has long removed, so it must not keep the
    /// next one from forming. And a controller that cannot keep it must still repair, so a failure is only logged.
    pub fn open_unnamed(address: SocketAddr) -> Option<Self> {
        let open = || {
            let path = user_state::make_dir()?.join(format!("controller-{address}.members"));
            let loaded = load(&path);
            if let Err(error) = &loaded {
                ensure!(!error.is::<UnknownFormat>(), "cannot use {}: {error}", path.display());
                warn!("cannot use {}: {error:#}", path.display());
            }
            info!("with no --members-file, the map's version is recorded in {}", path.display());
            Ok(Self::keep(path, version_in(&loaded)))
        };
        open().inspect_err(|error| warn!("{error:#}. Set --members-file")).ok()
    }

    fn keep(path: PathBuf, found_version: Option<(ClusterId, MapVersion)>) -> Self {
        let (wanted, changes) = watch::channel(None);
        tokio::spawn(keep_saved(path, changes));
        Self { wanted, version: None, found_version }
    }

    pub fn found_version(&self) -> Option<(ClusterId, MapVersion)> {
        self.found_version
    }

    /// Records the members of the controller's map, if it has one.
    pub fn update(&mut self, controller: &Controller) {
        if let Some(map) = controller.map()
            && self.version.replace(map.version()) != Some(map.version())
        {
            let version = controller.version_to_record();
            self.wanted.send_replace(Some(FormerMembers { version, ..FormerMembers::of(map) }));
        }
    }
}

fn version_in(loaded: &anyhow::Result<Option<FormerMembers>>) -> Option<(ClusterId, MapVersion)> {
    loaded.iter().flatten().find_map(|it| Some((it.cluster, it.version?)))
}

fn to_record(
    loaded: anyhow::Result<Option<FormerMembers>>,
    path: &Path,
) -> anyhow::Result<MembersRecord> {
    Ok(match loaded {
        Ok(None) => MembersRecord::Missing,
        Ok(Some(members)) => {
            info!(
                "{} names cluster {}: an empty store takes no other",
                path.display(),
                members.cluster
            );
            let is_local = members.addresses.iter().all(|it| loopback_address(it).is_some());
            if is_local && !members.keeps_lanes {
                MembersRecord::Trial(members)
            } else {
                MembersRecord::Lasting(members.cluster)
            }
        }
        Err(error) => {
            let reason = format!("cannot use {}: {error:#}", path.display());
            ensure!(!error.is::<UnknownFormat>(), reason);
            warn!("{reason}");
            MembersRecord::Unreadable(reason)
        }
    })
}

async fn keep_saved(path: PathBuf, mut wanted: watch::Receiver<Option<FormerMembers>>) {
    let mut was_failing = false;
    while wanted.changed().await.is_ok() {
        let Some(members) = wanted.borrow_and_update().clone() else { continue };
        let target = path.clone();
        let Ok(outcome) = spawn_blocking(move || save(&target, &members)).await else { return };
        if !std::mem::replace(&mut was_failing, outcome.is_err())
            && let Err(error) = outcome
        {
            warn!("cannot write {}: {error}. Set --members-file", path.display());
        }
    }
}

fn load(path: &Path) -> anyhow::Result<Option<FormerMembers>> {
    // It may be in a directory that others can write to.
    let found = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        found => found?,
    };
    let is_own = found.is_file() && runtime::private_dir::has_trusted_owner(&found);
    ensure!(is_own && found.mode() & 0o022 == 0, "it is not a file that only this user controls");
    let text = runtime::text_file::read(path)?;
    // An operator may have saved the file again, or added a remark.
    let is_data = |line: &&str| !line.is_empty() && !line.starts_with('#');
    let mut lines = text.lines().map(str::trim).filter(is_data).peekable();
    if let Some(line) = lines.next_if(|line| line.starts_with(FORMAT_PREFIX)) {
        let format = line[FORMAT_PREFIX.len()..].parse().context("it names no format")?;
        ensure!(format == FORMAT, UnknownFormat(format));
    }
    let cluster = lines.next().and_then(|it| it.parse().ok()).context("it names no cluster")?;
    let code = lines.next().unwrap_or_default();
    let k = code.trim_end_matches(KEEPS_LANES).parse().context("it names no code")?;
    let version = lines.next_if(|line| line.starts_with(VERSION_PREFIX));
    let version = version.map(|line| line[VERSION_PREFIX.len()..].parse().map(MapVersion));
    let version = version.transpose().context("it names no version")?;
    let (keeps_lanes, addresses) =
        (code.ends_with(KEEPS_LANES), lines.map(str::to_owned).collect());
    Ok(Some(FormerMembers { cluster, version, k, keeps_lanes, addresses }))
}

fn save(path: &Path, members: &FormerMembers) -> io::Result<()> {
    let FormerMembers { cluster, version, k, keeps_lanes, addresses } = members;
    let suffix = if *keeps_lanes { KEEPS_LANES } else { "" };
    let version = version.map_or(String::new(), |it| format!("{VERSION_PREFIX}{}\n", it.0));
    let addresses = String::from_iter(addresses.iter().flat_map(|it| [it, "\n"]));
    let text = format!("{FORMAT_PREFIX}{FORMAT}\n{cluster}\n{k}{suffix}\n{version}{addresses}");
    durable_file::replace(path, &path.with_added_extension("draft"), text.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_members_file_that_an_editor_has_saved_again_reads_the_same() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("members");
        let members =
            FormerMembers { keeps_lanes: true, ..FormerMembers::of(&testkit::samples::map(8, 4)) };
        save(&path, &members).unwrap();
        let lines = fs::read_to_string(&path).unwrap().replace('\n', " \r\n\r\n");
        fs::write(&path, format!("\u{feff}# production\r\n{lines}")).unwrap();
        assert_eq!(load(&path).unwrap(), Some(members));
    }
}
