//! The map in a directory, for a single controller.
//!
//! A swap takes effect once it is on the disk, and reads give the old map until then. So a slow
//! disk delays changes, but not reads.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use cluster::{ClusterId, ClusterMap, MapChange, MapVersion};
use runtime::durable_file;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};
use tracing::warn;

use super::{MapStore, record};

/// How long a swap may keep the controller from its next read.
const SAVE_TIMEOUT: Duration = Duration::from_millis(100);

const MAP_FILE: &str = "map";
/// The cluster's id, which is read only if there is no map.
const CLUSTER_FILE: &str = "cluster";
/// A copy of the map that nothing reads. Writing it shows that the map could be written.
const TRIAL_FILE: &str = "trial";

/// Durably writes a file under the given name, however long that takes.
type SaveFn = Arc<dyn Fn(&str, &[u8]) -> io::Result<()> + Send + Sync>;

pub struct FileStore {
    saved: Option<Arc<ClusterMap>>,
    former_cluster: Option<ClusterId>,
    saving: Option<JoinHandle<io::Result<Arc<ClusterMap>>>>,
    save: SaveFn,
}

impl FileStore {
    /// Locks `dir`, which is made if need be, and loads its map.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let lock = lock(dir).with_context(|| format!("cannot use {}", dir.display()))?;
        let saved = load(dir).map_err(|error| {
            let advice = format!(
                "cannot read {} (remove it, and any nodes that still run will supply theirs)",
                dir.join(MAP_FILE).display()
            );
            record::with_advice(error, advice)
        })?;
        let former_cluster = fs::read_to_string(dir.join(CLUSTER_FILE)).ok();
        let former_cluster = former_cluster.and_then(|it| it.parse().ok());
        let dir = dir.to_owned();
        let save = move |name: &str, bytes: &[u8]| {
            // The lock outlives the last write, even one that was given up on.
            let _held = &lock;
            save(&dir, name, bytes)
        };
        Ok(Self { saved, former_cluster, saving: None, save: Arc::new(save) })
    }

    /// An empty store whose writes go to `disk`, a test's fake.
    #[cfg(test)]
    pub fn on(disk: impl Fn(&[u8]) -> io::Result<()> + Send + Sync + 'static) -> Self {
        let save =
            move |name: &str, bytes: &[u8]| if name == CLUSTER_FILE { Ok(()) } else { disk(bytes) };
        Self { saved: None, former_cluster: None, saving: None, save: Arc::new(save) }
    }

    async fn finish_saving(&mut self, deadline: Instant) -> anyhow::Result<()> {
        let Some(saving) = &mut self.saving else { return Ok(()) };
        let outcome = timeout_at(deadline, saving).await.ok().context("the disk is slow")?;
        self.saving = None;
        self.saved = Some(outcome?.context("cannot write the map")?);
        Ok(())
    }
}

impl MapStore for FileStore {
    async fn read(&mut self) -> anyhow::Result<Option<Arc<ClusterMap>>> {
        if self.saving.as_ref().is_some_and(JoinHandle::is_finished) {
            self.finish_saving(Instant::now() + SAVE_TIMEOUT).await?;
        }
        Ok(self.saved.clone())
    }

    async fn former_cluster(&mut self) -> anyhow::Result<Option<ClusterId>> {
        Ok(self.former_cluster)
    }

    async fn swap(
        &mut self,
        expected: Option<MapVersion>,
        map: Arc<ClusterMap>,
        _: Option<MapChange>,
    ) -> anyhow::Result<bool> {
        let deadline = Instant::now() + SAVE_TIMEOUT;
        self.finish_saving(deadline).await?;
        if self.saved.as_deref().map(ClusterMap::version) != expected {
            return Ok(false);
        }
        let save = self.save.clone();
        let is_new_cluster = self.saved.as_ref().is_none_or(|it| it.cluster != map.cluster);
        self.saving = Some(tokio::task::spawn_blocking(move || {
            save(MAP_FILE, &record::pack(&map, map.settings.cluster_version))?;
            // The swap has taken place, whatever comes of this.
            if is_new_cluster
                && let Err(error) = save(CLUSTER_FILE, map.cluster.to_string().as_bytes())
            {
                warn!("cannot write the file `{CLUSTER_FILE}`: {error}");
            }
            Ok(map)
        }));
        self.finish_saving(deadline).await?;
        Ok(true)
    }

    fn trial_write(&self) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let (save, map) = (self.save.clone(), self.saved.clone());
        let write = move || {
            let record = map.map(|map| record::pack(&map, map.settings.cluster_version));
            save(TRIAL_FILE, &record.unwrap_or_else(|| b"no map yet".to_vec()))
        };
        async move { Ok(tokio::task::spawn_blocking(write).await??) }
    }
}

fn lock(dir: &Path) -> anyhow::Result<File> {
    runtime::private_dir::create(dir)?;
    let lock = File::create(dir.join("lock"))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => {
            bail!("another controller has it; to run several, keep the map in etcd with --etcd")
        }
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn load(dir: &Path) -> anyhow::Result<Option<Arc<ClusterMap>>> {
    // The last controller may have died between its rename and its sync.
    File::open(dir)?.sync_all()?;
    match fs::read(dir.join(MAP_FILE)) {
        Ok(bytes) => Ok(Some(Arc::new(record::unpack_map(&bytes)?))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Only the user may read the map, since it holds the secret key of the index's hash.
fn save(dir: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    durable_file::replace(&dir.join(name), &dir.join(format!("{name}.draft")), bytes)
}
