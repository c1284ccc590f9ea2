//! Where the map is kept: a directory for one controller, or etcd for several.

mod etcd;
mod file;
mod record;
#[cfg(test)]
mod tests;
mod write_probe;

use std::mem;
use std::sync::Arc;

use cluster::stored::UnusableMap;
use cluster::{ClusterId, ClusterMap, MapChange, MapVersion, MonoTime};
use controller::{StoreReply, StoreRequest};
pub use etcd::{EtcdArgs, EtcdStore};
pub use file::FileStore;
use runtime::clock;
use runtime::logging::LogThrottle;
use tokio::sync::mpsc;
use tracing::warn;
use write_probe::WriteProbe;

use crate::metrics::StoreStats;

/// A linearizable register that holds the map. Every call returns within a few seconds.
pub trait MapStore: Send + 'static {
    /// The map as it is now.
    fn read(&mut self) -> impl Future<Output = anyhow::Result<Option<Arc<ClusterMap>>>> + Send;

    /// The cluster whose map the store has held. That is kept apart, so that it outlasts a damaged map.
    fn former_cluster(&mut self) -> impl Future<Output = anyhow::Result<Option<ClusterId>>> + Send;

    /// Writes `map` if the store holds version `expected`, and returns whether it did. After an
    /// error the swap may have taken place, or may yet.
    fn swap(
        &mut self,
        expected: Option<MapVersion>,
        map: Arc<ClusterMap>,
        change: Option<MapChange>,
    ) -> impl Future<Output = anyhow::Result<bool>> + Send;

    /// A write that changes nothing, and fails when a swap would. It may take any time, and runs
    /// beside the other calls.
    fn trial_write(&self) -> impl Future<Output = anyhow::Result<()>> + Send + use<Self>;
}

/// The controller's handle on the store's task, which runs one request at a time.
pub struct StoreHandle {
    requests: mpsc::Sender<StoreRequest>,
    outcomes: mpsc::Receiver<anyhow::Result<StoreReply>>,
    submitted_at: MonoTime,
    stats: StoreStats,
    write_probe: WriteProbe,
    log_throttle: LogThrottle,
    failing: bool,
}

impl StoreHandle {
    pub fn open(mut store: impl MapStore) -> Self {
        let (requests, mut inbox) = mpsc::channel(1);
        let (outbox, outcomes) = mpsc::channel(1);
        let write_probe = WriteProbe::default();
        let probe = write_probe.clone();
        tokio::spawn(async move {
            let mut trial = tokio::spawn(probe.clone().run(store.trial_write()));
            loop {
                tokio::select! {
                    _ = &mut trial => trial = tokio::spawn(probe.clone().run(store.trial_write())),
                    request = inbox.recv() => {
                        let Some(request) = request else { return };
                        // If the handle has been dropped, the next receive ends this loop.
                        let _ = outbox.send(execute(&mut store, request).await).await;
                    }
                }
            }
        });
        let (submitted_at, stats, log_throttle) = Default::default();
        Self { requests, outcomes, submitted_at, stats, write_probe, log_throttle, failing: false }
    }

    pub fn submit(&mut self, request: StoreRequest) {
        self.submitted_at = clock::instant();
        self.requests.try_send(request).expect("a controller has one request under way at a time");
    }

    /// Waits for the next reply. This is cancel-safe. After an error the controller must end.
    pub async fn reply(&mut self) -> Result<StoreReply, UnusableMap> {
        let outcome = self.outcomes.recv().await.expect("the store outlives its handle");
        if let Some(&unusable) = outcome.as_ref().err().and_then(|error| error.downcast_ref()) {
            return Err(unusable);
        }
        let now = clock::instant();
        let was_failing = mem::replace(&mut self.failing, outcome.is_err());
        if let Err(error) = &outcome
            && !was_failing
            && self.log_throttle.allows(now)
        {
            warn!("the store failed: {error:#}");
        }
        let reply = outcome.unwrap_or(StoreReply::Failed);
        self.stats.record(&reply, now - self.submitted_at, now);
        Ok(reply)
    }

    pub fn is_writable(&self, now: MonoTime) -> bool {
        self.write_probe.is_writable(now)
    }

    pub fn stats(&self) -> StoreStats {
        self.stats
    }
}

async fn execute(store: &mut impl MapStore, request: StoreRequest) -> anyhow::Result<StoreReply> {
    Ok(match request {
        StoreRequest::Read { known } => match store.read().await {
            Ok(Some(map)) if Some(map.version()) == known => StoreReply::Unchanged,
            Ok(Some(map)) => StoreReply::Found(map),
            Ok(None) => {
                store.former_cluster().await?.map_or(StoreReply::Empty, StoreReply::Emptied)
            }
            Err(error) => match error.downcast_ref() {
                Some(&UnusableMap::Version(error)) => StoreReply::Unsupported(error),
                _ => return Err(error),
            },
        },
        StoreRequest::Swap { expected, map, change } => {
            if store.swap(expected, map, change).await? {
                StoreReply::Swapped
            } else {
                StoreReply::Conflict
            }
        }
    })
}
