//! Times the stores against simpler designs, for `journal/014`:
//! `cargo test -p stripewell-controller-server timings -- --ignored --nocapture --test-threads 1`.

use std::time::Instant;

use etcd_client::{Client, ConnectOptions};
use testkit::ProcessId;

use super::etcd::{etcd, open, open_with};
use super::*;

async fn time(what: &str, mut attempt: impl AsyncFnMut() -> bool) {
    let (mut times, mut failures) = (Vec::new(), 0);
    for _ in 0..300 {
        let start = Instant::now();
        failures += usize::from(!attempt().await);
        times.push(start.elapsed());
    }
    times.sort();
    println!(
        "{what}: median {:.2?}, worst {:.2?}, {failures} of 300 failed",
        times[150], times[299]
    );
}

async fn time_swaps(what: &str, store: &mut impl MapStore, as_changes: bool) {
    let mut map = Arc::new(samples::map(1000, 4096));
    let old = read(store).await;
    swap(store, old.as_deref(), &map, None).await;
    let steps: Vec<_> = (0..300)
        .map(|mark| {
            let (next, change) = samples::step(&map, mark);
            (mem::replace(&mut map, next.clone()), next, as_changes.then_some(change))
        })
        .collect();
    let mut steps = steps.iter();
    time(what, async || {
        let (old, new, change) = steps.next().unwrap();
        swap(store, Some(old), new, change.clone()).await
    })
    .await;
}

#[tokio::test]
#[ignore = "a measurement"]
async fn swaps() {
    let map = samples::map(1000, 4096);
    let (version, mut plain) = (map.settings.cluster_version, Vec::new());
    cluster::wire::encode(&map, version, &mut plain).unwrap();
    let sizes = [plain, record::pack(&map, version)].map(|bytes| bytes.len());
    println!("the map, plain and packed: {sizes:?} B");
    println!("a change, packed: {} B", record::pack(&samples::step(&map, 1).1, version).len());
    let (etcd, dir) = (etcd(), tempfile::tempdir().unwrap());
    time_swaps("etcd, changes", &mut open(&etcd), true).await;
    time_swaps("etcd, whole maps", &mut open(&etcd), false).await;
    time_swaps("file", &mut FileStore::open(dir.path()).unwrap(), false).await;
}

#[tokio::test]
#[ignore = "a measurement"]
async fn reads_with_a_frozen_member() {
    let mut etcd = etcd();
    found(&mut open(&etcd)).await;
    let leader = etcd.etcd_leader();
    let follower = (0..3).map(ProcessId::Etcd).find(|&member| Some(member) != leader).unwrap();
    let mut store =
        open_with(&format!("--etcd {},{}", etcd.supervised(follower).client, etcd.etcd_urls()));
    let options = ConnectOptions::new().with_timeout(Duration::from_millis(100));
    let urls: Vec<_> = etcd.etcd_urls().split(',').map(String::from).collect();
    let mut balanced = Client::connect(urls, Some(options)).await.unwrap();

    time("calm", async || store.read().await.is_ok()).await;
    etcd.pause(follower);
    time("the preferred member frozen", async || store.read().await.is_ok()).await;
    time("balanced", async || balanced.get("/stripewell/version", None).await.is_ok()).await;
}
