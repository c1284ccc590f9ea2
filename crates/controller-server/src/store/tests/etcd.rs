use std::fs;
use std::process::Command;

use clap::Parser;
use etcd_client::{Client, DeleteOptions, GetOptions};
use testkit::certificates::{CHAIN_REFUSED, LayeredChain};
use testkit::{self, ChildProcess, ClusterPlan, ProcessId, ReservedPort, TestCluster};

use super::*;

/// Three members, and nothing else.
pub fn etcd() -> TestCluster {
    let store = testkit::StoreKind::Etcd { controllers: 0 };
    TestCluster::launch(ClusterPlan { nodes: 0, store, ..ClusterPlan::new("") }).unwrap()
}

pub fn open_with(flags: &str) -> EtcdStore {
    #[derive(Parser)]
    struct EtcdProxy {
        #[command(flatten)]
        etcd: EtcdArgs,
    }
    EtcdStore::open(&EtcdProxy::parse_from(["controller"].into_iter().chain(flags.split(' '))).etcd)
        .unwrap()
}

pub fn open(etcd: &TestCluster) -> EtcdStore {
    open_with(&format!("--etcd {}", etcd.etcd_urls()))
}

async fn raw(etcd: &TestCluster) -> Client {
    Client::connect([etcd.supervised(ProcessId::Etcd(0)).client.to_string()], None).await.unwrap()
}

#[tokio::test]
async fn etcd_keeps_the_contract_under_each_prefix() {
    let etcd = etcd();
    for prefix in ["/a/b", "/a"] {
        let flags = format!("--etcd {} --etcd-prefix {prefix}", etcd.etcd_urls());
        keeps_the_contract(|| open_with(&flags)).await;
    }
}

#[tokio::test]
async fn racing_controllers_lose_no_change_while_each_member_is_frozen_in_turn() {
    let mut etcd = etcd();
    let mut stores = [open(&etcd), open(&etcd)];
    found(&mut stores[0]).await;
    let mut confirmed = Vec::new();
    for member in (0..3).map(ProcessId::Etcd) {
        etcd.pause(member);
        let goal = confirmed.len() + 30;
        while confirmed.len() < goal {
            let [one, other] = &mut stores;
            let (one, other) = tokio::join!(try_step(one, 1), try_step(other, 1000));
            confirmed.extend(one.into_iter().chain(other));
        }
        etcd.resume(member);
    }
    let last = read(&mut open(&etcd)).await.unwrap();
    assert!(confirmed.iter().all(|&version| last.history.includes(version)));
}

async fn try_step(store: &mut EtcdStore, mark: u64) -> Option<MapVersion> {
    let map = read(store).await.unwrap();
    let (next, change) = samples::step(&map, mark);
    let swapped = store.swap(Some(map.version()), next.clone(), Some(change)).await;
    swapped.ok()?.then(|| next.version())
}

#[tokio::test]
async fn an_etcd_that_was_restored_or_emptied_is_seen_for_what_it_is() {
    let etcd = etcd();
    let mut store = open(&etcd);
    let first = found(&mut store).await;
    let old = advance(&mut store, first, 3).await;
    let mut raw = raw(&etcd).await;
    let copy = raw.get("", Some(GetOptions::new().with_all_keys())).await.unwrap();
    let new = advance(&mut store, old.clone(), 3).await;
    let (next, change) = samples::step(&new, 1);

    raw.delete("", Some(DeleteOptions::new().with_all_keys())).await.unwrap();
    assert!(!swap(&mut store, Some(&new), &next, Some(change.clone())).await);
    for entry in copy.kvs() {
        raw.put(entry.key(), entry.value(), None).await.unwrap();
    }
    assert!(!swap(&mut store, Some(&new), &next, Some(change)).await);
    assert_eq!(read(&mut store).await, Some(old));

    raw.delete("/stripewell/version", None).await.unwrap();
    assert_eq!(read(&mut store).await, None);
    assert_names(&mut open(&etcd), new.cluster).await;
    assert!(swap(&mut store, None, &new, None).await);
    assert_eq!(read(&mut open(&etcd)).await, Some(new));
}

#[tokio::test]
async fn the_changes_do_not_pile_up() {
    let etcd = etcd();
    let mut stores = [open(&etcd), open(&etcd)];
    let mut map = found(&mut stores[0]).await;
    for turn in 0..6 {
        assert_eq!(read(&mut stores[turn % 2]).await.as_ref(), Some(&map));
        map = advance(&mut stores[turn % 2], map, 100).await;
    }
    let mut raw = raw(&etcd).await;
    let credentials = raw.get("", Some(GetOptions::new().with_all_keys())).await.unwrap().count();
    assert!(credentials <= 2 + 256, "{credentials} keys");
}

#[tokio::test]
async fn an_etcd_behind_tls_and_a_password_opens_only_to_the_keys() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name).display().to_string();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let stranger = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    for (name, text) in [
        ("cert", identity.cert.pem()),
        ("key", identity.signing_key.serialize_pem()),
        ("stranger", stranger.cert.pem()),
        ("right", "sesame\n".to_owned()),
        ("wrong", "barley\n".to_owned()),
    ] {
        fs::write(path(name), text).unwrap();
    }
    let (cert, key) = (path("cert"), path("key"));
    let (clients, peers) = (ReservedPort::reserve().unwrap(), ReservedPort::reserve().unwrap());
    let url = format!("https://{clients}");
    let mut etcd = Command::new("etcd");
    etcd.args(["--data-dir", &path("data"), "--listen-peer-urls", &format!("http://{peers}")]);
    etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
    etcd.args(["--cert-file", &cert, "--key-file", &key, "--trusted-ca-file", &cert]);
    etcd.args(["--bcrypt-cost", "4"]);
    let _etcd = ChildProcess::spawn(etcd, path("log").as_ref()).unwrap();

    let tls = format!("--etcd {url} --etcd-cert {cert} --etcd-key {key} --etcd-ca");
    read(&mut open_with(&format!("{tls} {cert}"))).await;
    let control = ["--endpoints", &url, "--cacert", &cert, "--cert", &cert, "--key", &key];
    let control = control.map(str::to_owned);
    let etcdctl = |request: &str| {
        let output =
            Command::new("etcdctl").args(&control).args(request.split(' ')).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    for request in [
        "user add root:root",
        "user grant-role root root",
        "role add stripewell",
        "role grant-permission stripewell --prefix readwrite /stripewell/",
        "user add stripewell:sesame",
        "user grant-role stripewell stripewell",
        "auth enable",
    ] {
        etcdctl(request);
    }

    let login =
        |password| format!("--etcd-user stripewell --etcd-password-file {}", path(password));
    keeps_the_contract(|| open_with(&format!("{tls} {cert} {}", login("right")))).await;
    for flags in [
        format!("{tls} {cert}"),
        format!("{tls} {cert} {}", login("wrong")),
        format!("{tls} {} {}", path("stranger"), login("right")),
        format!("--etcd {url} --etcd-ca {cert} {}", login("right")),
    ] {
        assert!(open_with(&flags).read().await.is_err(), "{flags}");
    }

    // A running controller takes up a new password and a renewed certificate.
    let stranger_key = stranger.signing_key.serialize_pem();
    fs::write(path("stranger-key"), stranger_key).unwrap();
    let (old_cert, old_key) = (path("stranger"), path("stranger-key"));
    let outdated = format!("--etcd {url} --etcd-cert {old_cert} --etcd-key {old_key} --etcd-ca");
    let mut stores = [
        open_with(&format!("{tls} {cert} {}", login("wrong"))),
        open_with(&format!("{outdated} {cert} {}", login("right"))),
    ];
    for store in &mut stores {
        assert!(store.read().await.is_err());
    }
    for (new, old) in [(path("right"), path("wrong")), (key, old_key), (cert, old_cert)] {
        fs::copy(new, old).unwrap();
    }
    for store in &mut stores {
        read(store).await;
    }

    // It goes back to the password that has worked if the file gets a wrong one, and its session then fails.
    fs::write(path("wrong"), "barley").unwrap();
    let start = std::time::Instant::now();
    // Nothing shows when the file has been reloaded, which takes about a second.
    while start.elapsed().as_secs() < 4 {
        etcdctl("user revoke-role stripewell stripewell --user root:root");
        assert!(stores[0].read().await.is_err());
        etcdctl("user grant-role stripewell stripewell --user root:root");
        read(&mut stores[0]).await;
    }
}

#[tokio::test]
async fn a_stranger_at_etcds_address_cannot_have_its_chain_searched() {
    let (chain, ca) =
        (LayeredChain::new(&[6; 6]).unwrap(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&ca, &chain.authority).unwrap();
    let (address, ca) = (chain.serve().unwrap(), ca.path().display());
    let mut store = open_with(&format!("--etcd https://{address} --etcd-ca {ca}"));
    // A read has half a second, which a busy machine may use up.
    let mut error = "no answer".to_owned();
    while error.contains("no answer") {
        error = format!("{:#}", store.read().await.unwrap_err());
    }
    assert!(error.contains(CHAIN_REFUSED), "{error}");
}

#[tokio::test]
async fn a_controller_with_a_login_uses_an_etcd_that_has_lost_its_users() {
    let (etcd, password) = (etcd(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&password, "sesame").unwrap();
    let (urls, password) = (etcd.etcd_urls(), password.path().display());
    let flags = format!("--etcd {urls} --etcd-user stripewell --etcd-password-file {password}");
    keeps_the_contract(|| open_with(&flags)).await;
}

#[tokio::test]
async fn a_map_of_a_newer_release_is_refused_and_not_overwritten() {
    let etcd = etcd();
    let (mut old, mut new) = (open(&etcd), open(&etcd));
    let first = found(&mut old).await;
    read(&mut new).await;
    let (mut raised, mut change) = samples::step(&first, 1);
    Arc::make_mut(&mut raised).settings.cluster_version = NEWER;
    change.settings = Some(raised.settings.clone().into());
    let ask = StoreRequest::Read { known: Some(first.version()) };
    for attempt in 0.. {
        _ = new.swap(Some(first.version()), raised.clone(), Some(change.clone())).await;
        if let Ok(StoreReply::Unsupported(_)) = execute(&mut old, ask.clone()).await {
            break;
        }
        assert!(attempt < 100, "the newer map was never refused");
    }
    let (rival, change) = samples::step(&first, 2);
    assert!(!matches!(old.swap(Some(first.version()), rival, Some(change)).await, Ok(true)));
}
