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
mod messages;
mod session;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
pub use args::EtcdArgs;
use cluster::{ClusterId, ClusterMap, MapChange, MapLog, MapUpdate, MapVersion};
use members::EtcdClient;
use messages::{Compare, KeyRange, KeyValue, RangeResponse, RequestOp, TxnRequest};

use super::{MapStore, record};

/// Reads wait behind a swap, so one that takes longer is left to finish unobserved.
const SWAP_TIMEOUT: Duration = Duration::from_millis(500);
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// A snapshot replaces the changes once they are this many, or this large.
const MAX_BACKLOG: ChangeBacklog = ChangeBacklog { changes: 256, bytes: 512 << 10 };

pub struct EtcdStore {
    client: EtcdClient,
    prefix: String,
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
            client: EtcdClient::new(args.load_and_watch()?),
            prefix: args.etcd_prefix.trim_end_matches('/').to_owned(),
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

    /// The keys of the changes from this version on.
    fn changes_from(&self, from: MapVersion) -> KeyRange {
        KeyRange::between(self.change_key(from), self.change_key(MapVersion(u64::MAX)))
    }

    /// Makes several reads in one transaction, so that they see the same revision.
    async fn get<const N: usize>(
        &mut self,
        ranges: [KeyRange; N],
    ) -> anyhow::Result<[RangeResponse; N]> {
        let txn =
            TxnRequest { conditions: Vec::new(), operations: ranges.map(RequestOp::get).into() };
        let found = self
            .client
            .txn(txn, LOAD_TIMEOUT)
            .await?
            .responses
            .into_iter()
            .filter_map(|it| it.range);
        found.collect::<Vec<_>>().try_into().map_err(|_| anyhow!("etcd left a read unanswered"))
    }

    /// Applies the changes since the map last seen, and returns whether they reach the latest
    /// version.
    async fn follow(&mut self) -> anyhow::Result<bool> {
        let Some(seen) = self.seen.clone() else { return Ok(false) };
        let gets = [KeyRange::only(self.key("version")), self.changes_from(seen.version())];
        let [version, changes] = self.get(gets).await?;
        let Some(version) = version_in(&version)? else { return Ok(false) };
        Ok(self.replay(seen, self.backlog, &changes.entries, version).is_ok())
    }

    async fn load(&mut self) -> anyhow::Result<()> {
        let [version, snapshot] = ["version", "snapshot"].map(|at| KeyRange::only(self.key(at)));
        let [version, snapshot, changes] =
            self.get([version, snapshot, self.changes_from(MapVersion(0))]).await?;
        let Some(version) = version_in(&version)? else {
            self.seen = None;
            return Ok(());
        };
        (snapshot.first_value().context("its snapshot is missing"))
            .and_then(unpack_snapshot)
            .and_then(|(map, backlog)| self.replay(map, backlog, &changes.entries, version))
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
        let records = records.iter().map(|record| record.value.as_slice());
        let changes = records.clone().map(|it| record::unpack_change(it, base.code).map(Arc::new));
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
    fn put_change(&self, change: &MapChange) -> Option<(Vec<RequestOp>, ChangeBacklog)> {
        let seen = self.seen.as_ref().filter(|seen| seen.version() == change.from)?;
        // A change of the cluster version rewrites the snapshot, so that a later release, which may
        // have dropped the old version, finds no record in it.
        let version = seen.settings.cluster_version;
        if change.settings.as_ref().is_some_and(|settings| settings.cluster_version != version) {
            return None;
        }
        let record = record::pack(change, version);
        let backlog = Some(self.backlog.with(&record)).filter(|backlog| backlog.is_short())?;
        Some((vec![RequestOp::put(self.change_key(change.from), record)], backlog))
    }

    /// The operations that store a whole map in place of the snapshot and its changes.
    async fn put_snapshot(
        &self,
        map: Arc<ClusterMap>,
    ) -> anyhow::Result<(Vec<RequestOp>, ChangeBacklog)> {
        let cluster = map.cluster.to_string();
        let record =
            tokio::task::spawn_blocking(move || record::pack(&map, map.settings.cluster_version))
                .await?;
        let operations = vec![
            RequestOp::put(self.key("snapshot"), record),
            RequestOp::put(self.key("cluster"), cluster),
            RequestOp::delete(self.changes_from(MapVersion(0))),
        ];
        Ok((operations, ChangeBacklog::default()))
    }

    fn holds(&self, version: Option<MapVersion>) -> Compare {
        let key = self.key("version");
        match version {
            Some(version) => Compare::has_value(key, version.to_string()),
            None => Compare::is_absent(key),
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
        Ok(found.first_value().and_then(|it| str::from_utf8(it).ok()?.parse().ok()))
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
        operations.push(RequestOp::put(self.key("version"), map.version().to_string()));
        let txn = TxnRequest { conditions: vec![self.holds(expected)], operations };
        if !self.client.txn(txn, SWAP_TIMEOUT).await?.succeeded {
            return Ok(false);
        }
        (self.seen, self.backlog) = (Some(map), backlog);
        Ok(true)
    }

    /// etcd checks a transaction's permissions, its quota and its alarms before it looks at the
    /// condition. This condition never holds, so no revision is made and the history does not grow.
    fn trial_write(&self) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let key = self.key("trial");
        let txn = TxnRequest {
            conditions: vec![Compare::never(key.clone())],
            operations: vec![RequestOp::put(key, "")],
        };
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

fn version_in(found: &RangeResponse) -> anyhow::Result<Option<MapVersion>> {
    let Some(entry) = found.first_value() else { return Ok(None) };
    let version =
        str::from_utf8(entry)?.parse().context("something else uses this --etcd-prefix")?;
    Ok(Some(MapVersion(version)))
}
