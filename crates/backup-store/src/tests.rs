use std::io::{self, BufRead, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use testkit::S3Server;
use testkit::certificates::{CHAIN_REFUSED, LayeredChain};

use super::*;

/// Forwards connections to `server`, and returns its own address. It ends any request that is longer
/// than `max_bytes`, as a timeout does on a slow link.
fn limit_requests(server: String, max_bytes: usize) -> io::Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let forward =
        move |mut from: &TcpStream, mut to: &TcpStream, count: &dyn Fn(usize) -> usize| {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(size @ 1..) = from.read(&mut buffer)
                && count(size) <= max_bytes
                && to.write_all(&buffer[..size]).is_ok()
            {}
            let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
        };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let link =
                Arc::new((client, TcpStream::connect(&server).unwrap(), AtomicUsize::new(0)));
            let back = Arc::clone(&link);
            thread::spawn(move || {
                let (client, server, unanswered) = &*link;
                forward(client, server, &|size| unanswered.fetch_add(size, Ordering::SeqCst));
            });
            thread::spawn(move || {
                let (client, server, unanswered) = &*back;
                forward(server, client, &|_| unanswered.swap(0, Ordering::SeqCst).min(max_bytes));
            });
        }
    });
    Ok(address)
}

#[test]
fn an_object_of_any_size_is_stored_in_requests_of_bounded_size() {
    let s3 = S3Server::start().unwrap();
    let mut settings = AmazonS3Builder::new();
    for (name, mut value) in s3.env().into_iter().filter(|it| it.0.starts_with("AWS_")) {
        if let Some(server) = value.strip_prefix("http://") {
            let proxy = limit_requests(server.to_owned(), UPLOAD_PART_BYTES * 5 / 4).unwrap();
            value = format!("http://{proxy}");
        }
        settings = settings.with_config(name.to_lowercase().parse().unwrap(), value);
    }
    let store =
        BackupStore::open_with(&s3.url().parse().unwrap(), settings, StoreUser::Node).unwrap();

    let bytes: Bytes = (0..UPLOAD_PART_BYTES * 5 / 2).map(|at| (at % 251) as u8).collect();
    store.put("folder/large", vec![bytes.slice(..100), bytes.slice(100..)]).unwrap();
    let (name, max_bytes) = ("folder/large".to_owned(), bytes.len() as u64);
    let read = store.get(&[ObjectRead { name, range: None, max_bytes }]);
    assert!(read.unwrap() == [Some(bytes)]);
}

#[test]
fn a_file_that_is_larger_than_its_reader_allows_is_not_read() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("file"), "12345").unwrap();
    let store = BackupStore::open(&StoreUrl::Directory(directory.path().into())).unwrap();
    let reads = [(None, 5), (None, 4), (Some(1..5), 4), (Some(1..5), 3)]
        .map(|(range, max_bytes)| ObjectRead { name: "file".to_owned(), range, max_bytes });
    assert_eq!(store.get(&reads).unwrap(), ["12345", "", "2345", ""].map(|it| Some(it.into())));
}

#[test]
fn a_stranger_at_the_buckets_address_cannot_have_its_chain_searched() {
    let address = LayeredChain::new(&[6; 6]).unwrap().serve().unwrap();
    let settings = AmazonS3Builder::new()
        .with_endpoint(format!("https://{address}"))
        .with_skip_signature(true);
    let store =
        BackupStore::open_with(&"s3://bucket/prefix".parse().unwrap(), settings, StoreUser::Node)
            .unwrap();
    let error = store.contains("object").unwrap_err().to_string();
    assert!(error.contains(CHAIN_REFUSED), "{error}");
}

#[test]
fn objects_in_a_directory_that_is_open_to_all_are_not() {
    for (directory_mode, excluded) in [(0o755, 0o077), (0o1777, 0o077), (0o2775, 0o007)] {
        let directory = tempfile::tempdir().unwrap();
        fs::set_permissions(&directory, fs::Permissions::from_mode(directory_mode)).unwrap();
        let store = BackupStore::open(&StoreUrl::Directory(directory.path().into())).unwrap();
        for name in ["cluster/logs/1", "cluster/logs/2"] {
            store.put(name, vec!["secret".into()]).unwrap();
        }
        let mode = fs::metadata(directory.path().join("cluster")).unwrap().mode();
        assert_eq!(mode & excluded, 0, "{mode:o} in {directory_mode:o}");
    }
}

#[test]
fn a_node_stores_nothing_in_a_directory_that_another_user_has_planted() {
    const STRANGER: Option<u32> = Some(54321);
    let sticky = tempfile::tempdir().unwrap();
    fs::set_permissions(&sticky, fs::Permissions::from_mode(0o1777)).unwrap();
    let put = |directory: &std::path::Path| {
        let store = BackupStore::open(&StoreUrl::Directory(directory.into())).unwrap();
        let outcome = store.put("cluster/object", vec!["secret".into()]);
        assert_eq!(outcome.is_ok(), directory.join("cluster/object").exists());
        outcome
    };
    let plant = |name: &str, mode, owner, group| {
        let path = sticky.path().join(name);
        fs::create_dir(&path).unwrap();
        // Only root can give a directory away.
        let is_given = lchown(&path, owner, group).is_ok();
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        is_given.then_some(path)
    };
    let refused = [
        plant("open", 0o777, None, None),
        plant("theirs", 0o755, STRANGER, STRANGER),
        plant("their-groups", 0o2775, STRANGER, STRANGER),
        plant("cluster", 0o700, STRANGER, STRANGER).map(|_| sticky.path().into()),
    ];
    for directory in refused.iter().flatten() {
        assert!(put(directory).unwrap_err().0.contains("another user"), "{directory:?}");
    }
    let shared =
        [plant("ours", 0o2770, None, STRANGER), plant("our-groups", 0o2770, STRANGER, None)];
    shared.iter().flatten().for_each(|directory| put(directory).unwrap());
}

#[test]
fn the_file_of_a_put_that_was_cut_short_is_removed_and_no_object_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let store = BackupStore::open(&StoreUrl::Directory(dir.path().into())).unwrap();
    store.put("cluster/log/000000", vec!["keys".into()]).unwrap();
    let unfinished = dir.path().join("cluster/log/000001#1");
    fs::write(&unfinished, "keys").unwrap();
    store.delete_unfinished("cluster/log").unwrap();
    assert!(!unfinished.exists() && store.contains("cluster/log/000000").unwrap());
}

/// A bucket that answers each request as `answer` says, given its first line. Returns a store on it.
fn mock_bucket(answer: impl Fn(&str) -> (u16, String) + Send + Sync + 'static) -> BackupStore {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let answer = Arc::clone(&answer);
            thread::spawn(move || {
                let mut lines = io::BufReader::new(&socket).lines().map_while(Result::ok);
                while let Some(first) = lines.next() {
                    lines.find(String::is_empty);
                    let (status, body) = answer(&first);
                    let date = "Last-Modified: Mon, 01 Jan 2024 00:00:00 GMT";
                    let reply = format!(
                        "HTTP/1.1 {status} X\r\nContent-Length: {}\r\nETag: \"0\"\r\n{date}\r\n\r\n{body}",
                        body.len()
                    );
                    _ = (&socket).write_all(reply.as_bytes());
                }
            });
        }
    });
    let settings = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_region("us-east-1")
        .with_skip_signature(true);
    BackupStore::open_with(&"s3://bucket".parse().unwrap(), settings, StoreUser::Operator).unwrap()
}

#[test]
fn reads_outlast_a_bucket_that_throttles_and_do_not_hammer_it() {
    const READS: usize = 200;
    let (start, requests) = (std::time::Instant::now(), Arc::new(AtomicUsize::new(0)));
    let counted = Arc::clone(&requests);
    let store = mock_bucket(move |_| {
        counted.fetch_add(1, Ordering::SeqCst);
        // This is longer than the library goes on trying by itself.
        if start.elapsed() < RETRY_TIMEOUT * 2 {
            (503, String::new())
        } else {
            (200, "bytes".to_owned())
        }
    });
    let read =
        |number| ObjectRead { name: format!("folder/{number}"), range: None, max_bytes: 100 };
    let found = store.get(&Vec::from_iter((0..READS).map(read))).unwrap();
    assert!(found.iter().all(|it| it.as_deref() == Some(b"bytes")));
    // With no window, each read would be refused about ten times.
    let requests = requests.load(Ordering::SeqCst);
    assert!(requests < 5 * READS, "{requests} requests");
}

#[test]
fn an_operators_writes_and_checks_outlast_a_bucket_that_throttles() {
    // The library tries a request eleven times at most.
    const REFUSALS: usize = 12;
    let requests = AtomicUsize::new(0);
    let store = mock_bucket(move |_| {
        let number = requests.fetch_add(1, Ordering::SeqCst);
        (if number % (REFUSALS + 1) < REFUSALS { 503 } else { 200 }, String::new())
    });
    store.put("folder/object", Vec::new()).unwrap();
    assert_eq!(store.contains("folder/object"), Ok(true));
}

#[test]
fn a_listing_of_some_names_asks_for_no_page_beyond_them() {
    let requests = Arc::new(AtomicUsize::new(0));
    let counted = Arc::clone(&requests);
    let store = mock_bucket(move |line| {
        assert!(line.contains("start-after=folder%2F2"), "{line}");
        counted.fetch_add(1, Ordering::SeqCst);
        let row = |name| {
            format!(
                "<Contents><Key>folder/{name}</Key><LastModified>2024-01-01T00:00:00.000Z</LastModified><Size>0</Size></Contents>"
            )
        };
        let rows = ["2-a", "3-a", "4-a"].map(row).concat();
        (
            200,
            format!(
                "<ListBucketResult>{rows}<NextContinuationToken>more</NextContinuationToken></ListBucketResult>"
            ),
        )
    });
    let listed = store.list_between("folder", "folder/2".."folder/4").unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &*it.name)), ["folder/2-a", "folder/3-a"]);
    assert_eq!(requests.load(Ordering::SeqCst), 1);
}
