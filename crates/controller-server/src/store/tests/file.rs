use std::os::unix::fs::{PermissionsExt, symlink};
use std::sync::{Mutex, mpsc};
use std::{fs, io};

use super::*;

#[tokio::test]
async fn a_directory_keeps_the_contract() {
    let dir = tempfile::tempdir().unwrap();
    // A child that another test has forked holds the lock until it calls exec.
    let open = || FileStore::open(dir.path());
    keeps_the_contract(|| testkit::wait_for("the lock", Duration::from_secs(9), open).unwrap())
        .await;
}

#[tokio::test]
async fn a_directory_names_its_cluster_after_its_map_is_removed() {
    let dir = tempfile::tempdir().unwrap();
    let open = || FileStore::open(dir.path());
    let open = || testkit::wait_for("the lock", testkit::TEST_TIMEOUT, open).unwrap();
    let map = found(&mut open()).await;
    fs::remove_file(dir.path().join("map")).unwrap();
    assert_names(&mut open(), map.cluster).await;
}

#[test]
fn a_directory_that_another_user_could_have_planted_links_in_is_refused() {
    let (dir, precious) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&precious, "precious").unwrap();
    fs::set_permissions(&dir, fs::Permissions::from_mode(0o777)).unwrap();
    symlink(&precious, dir.path().join("lock")).unwrap();
    let error = FileStore::open(dir.path()).err().unwrap();
    assert!(format!("{error:#}").contains("another user"));
    assert_eq!(fs::read(&precious).unwrap(), b"precious");
}

#[test]
fn a_second_controller_is_turned_away() {
    let dir = tempfile::tempdir().unwrap();
    let _first = FileStore::open(dir.path()).unwrap();
    let error = FileStore::open(dir.path()).err().unwrap();
    assert!(format!("{error:#}").contains("another controller has it"));
}

#[tokio::test]
async fn a_torn_draft_is_passed_over_and_a_damaged_map_is_refused() {
    let map = samples::map(8, 16);
    let record = record::pack(&map, map.settings.cluster_version);
    let open = |bytes: &[u8]| {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("map"), bytes).unwrap();
        fs::write(dir.path().join("map.draft"), &record[..40]).unwrap();
        FileStore::open(dir.path()).map_err(|error| format!("{error:#}"))
    };
    assert_eq!(read(&mut open(&record).unwrap()).await.as_deref(), Some(&map));

    let other_version =
        format!("format of cluster version {}", map.settings.cluster_version.0 ^ 64);
    for (at, complaint) in [(0, "not written by"), (10, &other_version), (99, "damaged")] {
        let mut damaged = record.clone();
        damaged[at] ^= 64;
        assert!(open(&damaged).err().unwrap().contains(complaint));
    }
    assert!(open(&record[..record.len() - 1]).is_err());
}

#[tokio::test]
async fn reads_go_on_while_the_disk_is_stuck() {
    let (release, stuck) = mpsc::channel();
    let stuck = Mutex::new(stuck);
    let mut store = FileStore::on(move |_| stuck.lock().unwrap().recv().map_err(io::Error::other));
    let first = Arc::new(samples::map(8, 16));

    assert!(store.swap(None, first.clone(), None).await.is_err());
    assert_eq!(store.read().await.unwrap(), None, "it is not on the disk yet");
    let (rival, _) = samples::step(&first, 1);
    assert!(store.swap(None, rival.clone(), None).await.is_err());

    release.send(()).unwrap();
    assert!(!swap(&mut store, None, &rival, None).await);
    assert_eq!(read(&mut store).await, Some(first));
}

#[tokio::test]
async fn a_map_that_the_disk_refused_is_never_read() {
    let mut store = FileStore::on(|_| Err(io::ErrorKind::StorageFull.into()));
    assert!(store.swap(None, Arc::new(samples::map(8, 16)), None).await.is_err());
    assert_eq!(read(&mut store).await, None);
}

#[test]
fn a_map_of_a_newer_release_is_refused_with_no_advice_to_remove_it() {
    let (dir, record) = (tempfile::tempdir().unwrap(), record::pack(&samples::map(8, 16), NEWER));
    fs::write(dir.path().join("map"), &record).unwrap();
    let error = format!("{:#}", FileStore::open(dir.path()).err().unwrap());
    assert!(error.ends_with("run a newer release") && !error.contains("remove"), "{error}");
    assert_eq!(fs::read(dir.path().join("map")).unwrap(), record);
}

/// The compressed bytes may differ between versions of the library, so the record is pinned unzipped.
#[test]
fn golden_store_record() {
    golden::check_text("store-record", |version| {
        let record = record::pack(&"value", version);
        let (header, zipped) = record.split_at(12);
        let plain = io::read_to_string(flate2::read::GzDecoder::new(zipped)).unwrap();
        format!("{} then the gzip of {}\n", golden::hex(header), golden::hex(plain.as_bytes()))
    });
}
