//! The map in etcd, shared by any number of controllers.
//!
//! ```text
//! PREFIX/version        the map's version, in decimal: all that is read while nothing changes
//! PREFIX/cluster        the cluster's id, which is read only if there is no version
//! PREFIX/snapshot       a whole map
//! PREFIX/changes/FROM   the steps from the snapshot to the present
//! ```
//!
//! A swap compares the map's own version, never one of etcd's revisions: those start over when
//! etcd is set back or emptied.

mod args;
mod members;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
pub use args::EtcdArgs;
use cluster::{ClusterId, ClusterMap, MapChange, MapLog, MapUpdate, MapVersion};
use etcd_client::{
    Compare, CompareOp, DeleteOptions, GetOptions, GetResponse, KeyValue, Txn, TxnOp, TxnOpResponse,
};
use members::EtcdClient;

use super::{MapStore, record};

/// Reads wait behind a swap, so one that takes longer is left to finish unobserved.
const SWAP_TIMEOUT: Duration = Duration::from_millis(500);
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// A snapshot replaces the changes once they are this many, or this large.
const MAX_BACKLOG: ChangeBacklog = ChangeBacklog { changes: 256, bytes: 512 << 10 };

pub struct EtcdStore {
    client: EtcdClient,
    prefix: String,
    compacts: bool,
    /// The map that etcd held when last seen.
    seen: Option<Arc<ClusterMap>>,
    backlog: ChangeBacklog,
}

/// The changes stored since the snapshot. This overcounts if another controller has written a newer
/// snapshot.
#[derive(Clone, Copy, Default)]
struct ChangeBacklog {
    changes: usize,
    bytes: usize,
}

impl ChangeBacklog {
    fn with(self, record: &[u8]) -> Self {
        Self { changes: self.changes + 1, bytes: self.bytes + record.len() }
    }

    fn is_short(self) -> bool {
        self.changes <= MAX_BACKLOG.changes && self.bytes <= MAX_BACKLOG.bytes
    }
}

impl EtcdStore {
    /// Checks the settings. etcd need not be up yet.
    pub fn open(args: &EtcdArgs) -> anyhow::Result<Self> {
        Ok(Self {
            client: EtcdClient::new(args.endpoints()?, args.connect_options()?),
            prefix: args.etcd_prefix.trim_end_matches('/').to_owned(),
            compacts: !args.etcd_keep_history,
            seen: None,
            backlog: ChangeBacklog::default(),
        })
    }

    fn key(&self, name: &str) -> String {
        format!("{}/{name}", self.prefix)
    }

    /// The key of a change, zero-padded so that keys sort in the order of versions.
    fn change_key(&self, from: MapVersion) -> String {
        self.key(&format!("changes/{:020}", from.0))
    }

    fn get_changes(&self, from: MapVersion) -> TxnOp {
        let range = GetOptions::new().with_range(self.change_key(MapVersion(u64::MAX)));
        TxnOp::get(self.change_key(from), Some(range))
    }

    /// Makes several reads in one transaction, so that they see the same revision.
    async fn get<const N: usize>(&mut self, gets: [TxnOp; N]) -> anyhow::Result<[GetResponse; N]> {
        let response = self.client.txn(Txn::new().and_then(gets), LOAD_TIMEOUT).await?;
        let found = response.op_responses().into_iter().filter_map(|answer| match answer {
            TxnOpResponse::Get(found) => Some(found),
            _ => None,
        });
        found.collect::<Vec<_>>().try_into().map_err(|_| anyhow!("etcd left a read unanswered"))
    }

    /// Applies the changes since the map last seen, and returns whether they reach the latest
    /// version.
    async fn follow(&mut self) -> anyhow::Result<bool> {
        let Some(seen) = self.seen.clone() else { return Ok(false) };
        let gets = [TxnOp::get(self.key("version"), None), self.get_changes(seen.version())];
        let [version, changes] = self.get(gets).await?;
        let Some(version) = version_in(&version)? else { return Ok(false) };
        Ok(self.replay(seen, self.backlog, changes.kvs(), version).is_ok())
    }

    async fn load(&mut self) -> anyhow::Result<()> {
        let [version, snapshot] = ["version", "snapshot"].map(|at| TxnOp::get(self.key(at), None));
        let [version, snapshot, changes] =
            self.get([version, snapshot, self.get_changes(MapVersion(0))]).await?;
        let Some(version) = version_in(&version)? else {
            self.seen = None;
            return Ok(());
        };
        (snapshot.kvs().first().context("its snapshot is missing"))
            .and_then(|snapshot| unpack_snapshot(snapshot.value()))
            .and_then(|(map, backlog)| self.replay(map, backlog, changes.kvs(), version))
            .map_err(|error| {
                let key = self.key("version");
                let advice = format!(
                    "cannot read the map (delete {key}, and running nodes will supply theirs)"
                );
                record::with_advice(error, advice)
            })
    }

    fn replay(
        &mut self,
        base: Arc<ClusterMap>,
        backlog: ChangeBacklog,
        records: &[KeyValue],
        goal: MapVersion,
    ) -> anyhow::Result<()> {
        let records = records.iter().map(KeyValue::value);
        let changes = records.clone().map(|it| record::unpack_change(it).map(Arc::new));
        let changes = changes.collect::<Result<_, _>>()?;
        let mut log = MapLog::default();
        log.apply(MapUpdate::Snapshot(base))?;
        log.apply(MapUpdate::Changes(changes))?;
        let map = log.map().expect("the log was given a map");
        ensure!(map.version() == goal, "its changes end at {}, not at {goal}", map.version());
        self.backlog = records.fold(backlog, ChangeBacklog::with);
        self.seen = Some(map.clone());
        Ok(())
    }

    /// The operations that store one change, or `None` if a snapshot must be written instead.
    fn put_change(&self, change: &MapChange) -> Option<(Vec<TxnOp>, ChangeBacklog)> {
        let seen = self.seen.as_ref().filter(|seen| seen.version() == change.from)?;
        // A change of the cluster version rewrites the snapshot, so that a later release, which may
        // have dropped the old version, finds no record in it.
        let version = seen.settings.cluster_version;
        if change.settings.as_ref().is_some_and(|settings| settings.cluster_version != version) {
            return None;
        }
        let record = record::pack(change, version);
        let backlog = Some(self.backlog.with(&record)).filter(|backlog| backlog.is_short())?;
        Some((vec![TxnOp::put(self.change_key(change.from), record, None)], backlog))
    }

    /// The operations that store a whole map in place of the snapshot and its changes.
    async fn put_snapshot(
        &self,
        map: Arc<ClusterMap>,
    ) -> anyhow::Result<(Vec<TxnOp>, ChangeBacklog)> {
        let cluster = map.cluster.to_string();
        let record =
            tokio::task::spawn_blocking(move || record::pack(&map, map.settings.cluster_version))
                .await?;
        let operations = vec![
            TxnOp::get(self.key("snapshot"), Some(GetOptions::new().with_keys_only())),
            TxnOp::put(self.key("snapshot"), record, None),
            TxnOp::put(self.key("cluster"), cluster, None),
            TxnOp::delete(self.key("changes/"), Some(DeleteOptions::new().with_prefix())),
        ];
        Ok((operations, ChangeBacklog::default()))
    }

    fn holds(&self, version: Option<MapVersion>) -> Compare {
        let key = self.key("version");
        match version {
            Some(version) => Compare::value(key, CompareOp::Equal, version.to_string()),
            None => Compare::create_revision(key, CompareOp::Equal, 0),
        }
    }
}

impl MapStore for EtcdStore {
    async fn read(&mut self) -> anyhow::Result<Option<Arc<ClusterMap>>> {
        let version = version_in(&self.client.get(self.key("version")).await?)?;
        if version != self.seen.as_deref().map(ClusterMap::version) && !self.follow().await? {
            self.load().await?;
        }
        Ok(self.seen.clone())
    }

    async fn former_cluster(&mut self) -> anyhow::Result<Option<ClusterId>> {
        let found = self.client.get(self.key("cluster")).await?;
        Ok(found.kvs().first().and_then(|it| it.value_str().ok()?.parse().ok()))
    }

    async fn swap(
        &mut self,
        expected: Option<MapVersion>,
        map: Arc<ClusterMap>,
        change: Option<MapChange>,
    ) -> anyhow::Result<bool> {
        let (mut operations, backlog) = match change.and_then(|change| self.put_change(&change)) {
            Some(step) => step,
            None => self.put_snapshot(map.clone()).await?,
        };
        operations.push(TxnOp::put(self.key("version"), map.version().to_string(), None));
        let txn = Txn::new().when([self.holds(expected)]).and_then(operations);
        let response = self.client.txn(txn, SWAP_TIMEOUT).await?;
        if !response.succeeded() {
            return Ok(false);
        }
        if self.compacts
            && let Some(TxnOpResponse::Get(replaced)) = response.op_responses().first()
            && let Some(replaced) = replaced.kvs().first()
        {
            self.client.compact(replaced.mod_revision());
        }
        (self.seen, self.backlog) = (Some(map), backlog);
        Ok(true)
    }

    /// etcd checks a transaction's permissions, its quota and its alarms before it looks at the
    /// condition. This condition never holds, so no revision is made and the history does not grow.
    fn trial_write(&self) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let key = self.key("trial");
        let never = Compare::create_revision(key.clone(), CompareOp::Less, 0);
        let txn = Txn::new().when([never]).and_then([TxnOp::put(key, "", None)]);
        let response = self.client.txn(txn, LOAD_TIMEOUT);
        async move { response.await.map(drop) }
    }
}

/// The map in a snapshot, and the backlog to count its changes from.
fn unpack_snapshot(record: &[u8]) -> anyhow::Result<(Arc<ClusterMap>, ChangeBacklog)> {
    let map = record::unpack_map(record)?;
    // A full backlog makes the next swap replace a converted snapshot and all its changes at once.
    let is_converted = record::split_version(record)?.0 != map.settings.cluster_version;
    Ok((Arc::new(map), if is_converted { MAX_BACKLOG } else { ChangeBacklog::default() }))
}

fn version_in(found: &GetResponse) -> anyhow::Result<Option<MapVersion>> {
    let Some(entry) = found.kvs().first() else { return Ok(None) };
    let version = entry.value_str()?.parse().context("something else uses this --etcd-prefix")?;
    Ok(Some(MapVersion(version)))
}
