//! The page in a real browser: `chromium` on the path, or the one that `CHROMIUM` names.

use std::process::Command;

use cluster::ClusterMap;
use status::{
    BackupStatus, LatencyPercentiles, MemberObservation, MemoryStatus, RepairStatus, TrafficStatus,
};
use testkit::samples;

use super::*;

/// The document once its script has run, as a browser shows `status` after a minute of it.
fn browse(name: &str, status: ClusterStatus) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let page = DashboardServer::serve(listener, AllowedHosts::new([])).unwrap();
    for second in 0..60 {
        // The snapshot is dated in the future, so it stays fresh however slowly the browser starts.
        let now = ClockReading { instant: MonoTime(u64::MAX), unix_us: second * 1_000_000 };
        page.publish(status.clone(), StoreStats::default(), now);
    }
    let profile = tempfile::tempdir().unwrap();
    let mut browser = Command::new(std::env::var_os("CHROMIUM").unwrap_or("chromium".into()));
    browser.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run"]);
    browser.args(["--disable-background-networking", "--disable-component-update"]);
    browser.args(["--disable-sync", "--enable-logging=stderr", "--window-size=1440,1100"]);
    browser.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    browser.arg(format!("--user-data-dir={}", profile.path().display()));
    if let Ok(folder) = std::env::var("SCREENSHOTS") {
        browser.arg(format!("--screenshot={folder}/{name}.png"));
    }
    let output = browser.args(["--virtual-time-budget=2500", "--dump-dom", &url]).output();
    let output = output.expect("chromium is installed");
    // Exceptions, and anything that the page's policy had to block, are reported here. So are the complaints of the
    // browser's own pages, as about a slow network.
    let log = String::from_utf8_lossy(&output.stderr);
    let is_complaint =
        |line: &str| line.contains(":CONSOLE") && !line.contains("source: chrome://");
    assert!(output.status.success() && !log.lines().any(is_complaint), "{log}");
    String::from_utf8(output.stdout).unwrap()
}

fn busy(map: &ClusterMap) -> ClusterStatus {
    let status = ClusterStatus::of_map(map);
    let latency = |p99_us| Some(LatencyPercentiles { p50_us: 8, p99_us, p999_us: 4096 });
    let traffic = TrafficStatus {
        reads_per_s: 4_000_000,
        writes_per_s: 1_200_000,
        read_latency: latency(64),
        write_latency: latency(512),
        ..TrafficStatus::default()
    };
    let (raw, records, parity, resident) = (100 << 30, 102 << 30, 51 << 30, 153 << 30);
    let memory = MemoryStatus { raw, records, parity, resident, ..MemoryStatus::default() };
    let memory = MemoryStatus { ratio: Some(1.53), ratio_is_meaningful: true, ..memory };
    let (done_bytes, pending_bytes, seconds_left) = (3 << 30, 1 << 30, Some(7));
    let repair = RepairStatus {
        done_bytes,
        pending_bytes,
        seconds_left,
        bytes_per_s: 150 << 20,
        ..status.repair
    };
    ClusterStatus { traffic, memory, repair, ..status }
}

#[test]
fn a_thousand_nodes_and_all_their_stripes_are_drawn_by_health() {
    let status = busy(&samples::troubled(samples::map(1000, 4096), 3));
    let document = browse("large", status.clone());
    let squares = |class: &str| document.matches(&format!("<i class=\"{class}\" title")).count();
    assert_eq!(["up", "dead", "rebuilding"].map(squares), [996, 3, 1]);

    let counts = status.stripe_counts;
    assert!(counts.unavailable > 0 && counts.by_slack[0] > 0 && counts.repairing > 0);
    assert_eq!(squares("protected"), counts.protected);
    assert_eq!(squares("repairing"), counts.repairing);
    assert_eq!(squares("bare"), counts.by_slack[0]);
    assert_eq!(squares("unavailable"), counts.unavailable);
    for text in
        ["cannot be reached", "Refused slots: 0-2", "Rebuild 75%", "A lane is", "1.53x", "5.2M"]
    {
        assert!(document.contains(text), "the page lacks {text:?}");
    }
    assert_eq!(document.matches("<path class=").count(), 4);
}

#[test]
fn hostile_labels_are_shown_as_text() {
    let label = "\"><img/src=x/onerror=alert(1)></script>".repeat(5);
    let mut map = samples::troubled(samples::map(8, 64), 0);
    let profile = &mut map.members.get_mut(&samples::node_id(0)).unwrap().profile;
    (profile.client_address, profile.host) = (label.clone(), label.clone());
    profile.rack = Some(label.clone());
    let document = browse("small", ClusterStatus { warnings: vec![label], ..busy(&map) });
    assert_eq!(document.matches("class=\"card ").count(), 8);
    assert_eq!(document.matches("&lt;img/src=x").count(), 4 * 5);
    assert_eq!(document.matches("<img").count(), 1, "the logo is the only image");
}

#[test]
fn a_node_that_is_catching_up_is_told_from_one_that_is_rebuilding() {
    let status = busy(&samples::troubled(samples::map(8, 64), 0));
    let document = browse("catching-up", samples::with_departed(samples::catching_up(status)));
    for text in
        ["card catching-up", "card rebuilding", "40 lanes being given back", "2.00 GiB kept for"]
    {
        assert!(document.contains(text), "the page lacks {text:?}");
    }
    assert_eq!(document.matches(">state directory<").count(), 7);
    assert!(document.contains("7 s left") && document.contains("dead</em> for 10 min"));
}

#[test]
fn the_page_says_how_far_behind_the_backup_is() {
    let backup = BackupStatus {
        url: "s3://b".into(),
        lag_ms: Some(700),
        confirmed_lag_ms: Some(7200),
        ..BackupStatus::default()
    };
    let status = ClusterStatus { backup: Some(backup), ..busy(&samples::map(8, 64)) };
    assert!(
        browse("backup", status)
            .contains("Backup: confirmed up to 7.2 s ago (uploads 0.7 s behind), in s3://b")
    );
}

#[test]
fn a_cluster_that_has_yet_to_form_says_so() {
    assert!(browse("forming", ClusterStatus::default()).contains("There is no cluster yet."));
}

#[test]
fn a_controller_that_hears_nobody_shows_no_slack_and_no_refused_slot() {
    let unheard = MemberObservation::default();
    let document = browse("unknown", ClusterStatus::compose(&samples::map(8, 64), |_| unheard));
    assert!(document.contains("no telling") && document.contains("id=\"slack\">?<"));
    assert!(document.contains("64 unknown") && !document.contains("Refused slots"));
}
