//! What every store must do. Each runs this contract, and has its own ways to fail.

mod etcd;
mod file;
mod timings;

use std::time::Duration;

use cluster::ProtocolVersion;
use testkit::samples;

use super::*;

/// A version that this release does not support.
const NEWER: ProtocolVersion = ProtocolVersion(ProtocolVersion::NEWEST.0 + 1);

/// Reads until the store answers, as a controller does.
async fn read(store: &mut impl MapStore) -> Option<Arc<ClusterMap>> {
    let start = std::time::Instant::now();
    loop {
        match store.read().await {
            Ok(map) => return map,
            Err(error) => assert!(start.elapsed() < testkit::TEST_TIMEOUT, "{error:#}"),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Swaps until the outcome is known, which holds only while nobody else writes.
async fn swap(
    store: &mut impl MapStore,
    expected: Option<&ClusterMap>,
    map: &Arc<ClusterMap>,
    change: Option<MapChange>,
) -> bool {
    let (expected, mut failures) = (expected.map(ClusterMap::version), 0);
    loop {
        match store.swap(expected, map.clone(), change.clone()).await {
            Ok(false) if failures > 0 => return read(store).await.as_ref() == Some(map),
            Ok(swapped) => return swapped,
            Err(error) => assert!(failures < 600, "{error:#}"),
        }
        failures += 1;
        read(store).await;
    }
}

/// Checks that a store which has lost its map still names its cluster.
async fn assert_names(store: &mut impl MapStore, cluster: ClusterId) {
    let start = std::time::Instant::now();
    let reply = loop {
        match execute(store, StoreRequest::Read { known: None }).await {
            Ok(reply) => break reply,
            Err(error) => assert!(start.elapsed() < testkit::TEST_TIMEOUT, "{error:#}"),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    };
    assert!(matches!(reply, StoreReply::Emptied(it) if it == cluster), "{reply:?}");
}

async fn found(store: &mut impl MapStore) -> Arc<ClusterMap> {
    let map = Arc::new(samples::map(8, 16));
    assert_eq!(read(store).await, None);
    assert!(swap(store, None, &map, None).await);
    map
}

async fn advance(
    store: &mut impl MapStore,
    mut map: Arc<ClusterMap>,
    steps: u64,
) -> Arc<ClusterMap> {
    for mark in 0..steps {
        let (next, change) = samples::step(&map, mark);
        assert!(swap(store, Some(&map), &next, Some(change)).await);
        map = next;
    }
    map
}

/// `open` gives a new process's view of the same store, which starts empty.
async fn keeps_the_contract<S: MapStore>(open: impl Fn() -> S) {
    let mut store = open();
    let stray = Arc::new(samples::map(8, 16));
    assert!(!swap(&mut store, Some(&stray), &stray, None).await, "an empty store has no version");
    let first = found(&mut store).await;
    let (rival, change) = samples::step(&first, 100_000);
    assert!(!swap(&mut store, None, &rival, None).await, "a cluster is founded once");

    let latest = advance(&mut store, first.clone(), 20).await;
    assert!(!swap(&mut store, Some(&first), &rival, Some(change)).await, "a stale swap fails");
    let ask = |known: &ClusterMap| StoreRequest::Read { known: Some(known.version()) };
    assert!(matches!(execute(&mut store, ask(&latest)).await, Ok(StoreReply::Unchanged)));
    assert!(matches!(execute(&mut store, ask(&rival)).await, Ok(StoreReply::Found(_))));

    drop(store);
    let mut store = open();
    assert_eq!(read(&mut store).await.as_ref(), Some(&latest), "the map outlives the process");

    let largest = Arc::new(samples::map(1000, 4096));
    assert!(swap(&mut store, Some(&latest), &largest, None).await, "any map replaces any other");
    let largest = advance(&mut store, largest, 3).await;
    drop(store);
    assert!(read(&mut open()).await == Some(largest));
}
