//! The record of a cluster's members that a controller keeps outside its store.
//!
//! If the store is emptied while the controller is down, the record says where to look for the cluster that
//! it had. A member that is paused or cut off cannot call, but its port is not closed either (`journal/219`).
//!
//! The file has the cluster's id, its k, and then the peer address of each member, one to a line. If members
//! have state directories, the k is followed by `state-dirs`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use cluster::MapVersion;
use controller::{Controller, FormerMembers};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

/// How long a port has to refuse a connection, and the pause before all are tried again.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

const KEEPS_LANES: &str = " state-dirs";

pub struct MembersFile {
    /// The recorded members whose ports are not closed. Dropping this ends the search for them.
    running: Option<watch::Receiver<FormerMembers>>,
    wanted: watch::Sender<Option<FormerMembers>>,
    version: Option<MapVersion>,
}

impl MembersFile {
    /// The usual place of the file, for a store in `dir`.
    pub fn beside(dir: &Path) -> io::Result<PathBuf> {
        Ok(fs::canonicalize(dir)?.with_added_extension("members"))
    }

    pub fn open(path: PathBuf) -> Self {
        let former = load(&path).inspect_err(|it| warn!("ignoring {}: {it}", path.display()));
        let running = former.ok().flatten().map(|former| {
            info!(
                "{} names the members of cluster {}: an empty store takes no other while they may be running",
                path.display(),
                former.cluster
            );
            let (sender, mut running) = watch::channel(former.clone());
            running.mark_changed();
            tokio::spawn(probe(former, sender));
            running
        });
        let (wanted, changes) = watch::channel(None);
        tokio::spawn(keep_saved(path, changes));
        Self { running, wanted, version: None }
    }

    /// Tells a controller that has no map which members may be running, or else records those of its map.
    pub fn update(&mut self, controller: &mut Controller) {
        if let Some(map) = controller.map() {
            self.running = None;
            if self.version.replace(map.version()) != Some(map.version()) {
                let members = Some(FormerMembers::of(map));
                if *self.wanted.borrow() != members {
                    self.wanted.send_replace(members);
                }
            }
        } else if let Some(running) = self.running.as_mut().map(|it| it.borrow_and_update())
            && running.has_changed()
        {
            controller.set_former_members(running.clone());
        }
    }
}

async fn probe(former: FormerMembers, running: watch::Sender<FormerMembers>) {
    while !running.is_closed() {
        let tries = JoinSet::from_iter(former.addresses.iter().cloned().map(unless_closed));
        let addresses = tries.join_all().await.into_iter().flatten().collect();
        running.send_replace(FormerMembers { addresses, ..former });
        sleep(PROBE_INTERVAL).await;
    }
}

async fn unless_closed(address: String) -> Option<String> {
    let outcome = timeout(PROBE_INTERVAL, TcpStream::connect(&address)).await;
    let is_closed = matches!(outcome, Ok(Err(it)) if it.kind() == ErrorKind::ConnectionRefused);
    (!is_closed).then_some(address)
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
    let text = fs::read_to_string(path)?;
    let mut lines = text.lines();
    let cluster = lines.next().and_then(|it| it.parse().ok()).context("it names no cluster")?;
    let code = lines.next().unwrap_or_default();
    let k = code.trim_end_matches(KEEPS_LANES).parse().context("it names no code")?;
    let (keeps_lanes, addresses) =
        (code.ends_with(KEEPS_LANES), lines.map(str::to_owned).collect());
    Ok(Some(FormerMembers { cluster, k, keeps_lanes, addresses }))
}

fn save(path: &Path, members: &FormerMembers) -> io::Result<()> {
    let FormerMembers { cluster, k, keeps_lanes, addresses } = members;
    let suffix = if *keeps_lanes { KEEPS_LANES } else { "" };
    let addresses = String::from_iter(addresses.iter().flat_map(|it| [it, "\n"]));
    let draft = path.with_added_extension("draft");
    _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    file.write_all(format!("{cluster}\n{k}{suffix}\n{addresses}").as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)
}
