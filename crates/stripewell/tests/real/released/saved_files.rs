//! Files that other builds wrote, which `tests/golden/README.md` describes. These tests need no git history.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use cluster::stored::{self, version_1};
use cluster::{Ballot, MapVersion, Proposal, ProtocolVersion, VersionRange, VoteOutcome};
use redis::cmd;
use serde_json::{Value, json};
use stripe::{Geometry, NodeRecord, StateDir};
use tempfile::TempDir;
use testkit::program::{CapturedRun, expect_failure};
use testkit::{
    ClusterPlan, ReservedPort, StoreKind, TEST_TIMEOUT, TestCluster, tmpfs_dir, wait_for,
};

use super::contents_of;
use crate::backup_load::{ask, client_of};
use crate::backups::{expect_refusal, files_in, plan, start};
use crate::program::{small_plan, stripewell};

const ANOTHER_BUILD: &str = "another build of Stripewell wrote";
const RELEASES: [&str; 4] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"];
const LATER_VERSION: [u8; 2] = (ProtocolVersion::NEWEST.0 + 1).to_le_bytes();

/// A private copy of one folder of `tests/golden`.
fn copy_of(name: &str) -> Result<TempDir> {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/golden").join(name);
    let copy = tempfile::tempdir()?;
    for (path, bytes) in contents_of(&source) {
        let target = copy.path().join(path.strip_prefix(&source)?);
        fs::create_dir_all(target.parent().context("a file has a folder")?)?;
        fs::write(&target, bytes)?;
        // Stripewell distrusts what other users can write to, as they can under some umasks.
        for part in target.ancestors().take_while(|it| it.starts_with(copy.path())) {
            fs::set_permissions(part, fs::Permissions::from_mode(0o700))?;
        }
    }
    Ok(copy)
}

/// A state directory of this boot with no lanes, and with the records that are in `saved`.
fn state_dir_with(saved: &Path) -> Result<TempDir> {
    let dir = tmpfs_dir()?;
    open_state_dir(dir.path())?;
    for file in files_in(saved) {
        fs::copy(&file, dir.path().join(file.strip_prefix(saved)?))?;
    }
    Ok(dir)
}

fn open_state_dir(path: &Path) -> Result<StateDir> {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(StateDir::open(path, Geometry::REAL, boot_id.trim())?.0)
}

/// A record of a state directory that begins with its protocol version.
fn versioned_record(dir: &Path, kind: NodeRecord) -> Option<(ProtocolVersion, Vec<u8>)> {
    let bytes = StateDir::peek(dir, kind)?;
    let (version, rest) = bytes.split_first_chunk()?;
    Some((ProtocolVersion(u16::from_le_bytes(*version)), rest.to_vec()))
}

fn node_on(state_dir: &Path, controller: &ReservedPort) -> Command {
    let state_dir = state_dir.display();
    stripewell(&format!("node --listen 0 --controller {controller} --state-dir {state_dir}"))
}

/// What a status shows of the map itself.
fn map_in(status: &Value) -> Result<Value> {
    let pick = |list: &Value, fields: &[&str]| {
        let pick_from =
            |it: &Value| Value::from_iter(fields.iter().map(|&field| it[field].clone()));
        Value::from_iter(list.as_array().into_iter().flatten().map(pick_from))
    };
    let stripes = status["stripes"].as_array().filter(|it| !it.is_empty()).context("no map")?;
    let places = stripes.iter().map(|it| pick(&it["places"], &["address", "whole", "slots"]));
    let node_fields = ["id", "peer_address", "host", "rack", "state", "draining", "memory_bytes"];
    Ok(json!([
        [status["cluster"], status["version"], status["code"]],
        status["repair"]["limit_bytes_per_s"],
        pick(&status["nodes"], &node_fields),
        Value::from_iter(places),
    ]))
}

/// Starts a controller with these flags, which must show the map that the release showed in `saved`.
/// Returns its log.
fn expect_saved_map(flags: &str, saved: &Path) -> Result<String> {
    let port = ReservedPort::reserve()?;
    let controller =
        CapturedRun::start(stripewell(&format!("controller --listen {port} {flags}")))?;
    let shown = wait_for("the controller to show a map", TEST_TIMEOUT, || {
        let output = stripewell(&format!("status --json --controller {port}")).output()?;
        map_in(&serde_json::from_slice(&output.stdout).with_context(|| controller.process.log())?)
    })?;
    let expected = map_in(&serde_json::from_slice(&fs::read(saved.join("status.json"))?)?)?;
    ensure!(shown == expected, "it shows {shown}, and not {expected}");
    Ok(controller.process.log())
}

/// Runs a command that must refuse the files in `folder` with this `complaint`, and leave them as they are.
fn expect_untouched(folder: &Path, command: Command, complaint: &str) -> Result<()> {
    // A controller makes its empty lock before it reads anything.
    let stored =
        || Vec::from_iter(contents_of(folder).into_iter().filter(|it| !it.0.ends_with("lock")));
    let before = stored();
    let printed = expect_failure(command, complaint)?;
    for misleading in ["damaged", "remove it", "0 keys"] {
        ensure!(!printed.contains(misleading), "it says `{misleading}`:\n{printed}");
    }
    ensure!(stored() == before, "a file in {} has changed", folder.display());
    Ok(())
}

/// Has a controller refuse the store in `saved`, and a node the records of the state directory.
fn expect_map_refused(saved: &Path, complaint: &str) -> Result<()> {
    expect_untouched(saved, controller_on(saved), complaint)?;
    let dir = state_dir_with(&saved.join("state-dir"))?;
    expect_untouched(dir.path(), node_on(dir.path(), &ReservedPort::reserve()?), complaint)
}

fn controller_on(saved: &Path) -> Command {
    stripewell(&format!("controller --listen 0 --dir {}/store", saved.display()))
}

#[test]
fn a_saved_map_and_members_file_of_each_release_open_whole() -> Result<()> {
    for release in RELEASES {
        let saved = copy_of(&format!("{release}/folder"))?;
        let flags = format!("--dir {}/store", saved.path().display());
        let log = expect_saved_map(&flags, saved.path()).context(release)?;
        let cluster = fs::read_to_string(saved.path().join("store/cluster"))?;
        ensure!(log.contains(&format!("names cluster {cluster}")), "{release}: {log}");
    }
    Ok(())
}

/// The node stands for one of release 0.4.0 that still runs at cluster version 3.
#[test]
fn a_controller_does_not_convert_the_map_of_nodes_that_still_run() -> Result<()> {
    let (saved, port) = (copy_of("0.3.0/folder")?, ReservedPort::reserve()?);
    let mut node = stripewell(&format!("node --listen 0 --controller {port}"));
    node.env("STRIPEWELL_PRETEND_VERSIONS", "3-4");
    let _node = CapturedRun::start(node)?;
    let store = saved.path().join("store");
    let stored = fs::read(store.join("map"))?;
    let controller = stripewell(&format!("controller --listen {port} --dir {}", store.display()));
    expect_failure(controller, "stripewell set cluster-version")?;
    ensure!(fs::read(store.join("map"))? == stored, "the map has changed");
    Ok(())
}

#[test]
fn the_saved_records_of_a_state_directory_of_each_later_release_open_whole() -> Result<()> {
    for release in &RELEASES[1..] {
        let saved = copy_of(&format!("{release}/folder"))?;
        let dir = state_dir_with(&saved.path().join("state-dir"))?;
        let record = |kind| versioned_record(dir.path(), kind);
        let versions = VersionRange::SUPPORTED;
        let (version, bytes) = record(NodeRecord::Map).context("no map")?;
        let mut map = stored::decode_map(&bytes, version, versions)?;
        if let Some((version, bytes)) = record(NodeRecord::MapChanges) {
            let changes = stored::decode_changes(&bytes, version, versions)?;
            changes.iter().try_for_each(|change| map.apply(change))?;
        }
        map.validate()?;
        ensure!(map.settings.cluster_version == ProtocolVersion(4), "{release}");
        let status: Value = serde_json::from_slice(&fs::read(saved.path().join("status.json"))?)?;
        ensure!(status["version"] == map.version().0, "{release} had another map");

        // The last vote was on a change of the settings, which a controller could still be asked to finish.
        let (version, bytes) = record(NodeRecord::Vote).context("no vote")?;
        let (_, mut vote) = stored::decode_vote(&bytes, version, versions)?;
        let base = (map.cluster, MapVersion(map.version().0 - 1));
        let proposal = Proposal { base, ballot: Ballot { round: 9, proposer: 9 }, change: None };
        let outcome = vote.answer(proposal, None).context("no answer")?.outcome;
        let VoteOutcome::Promised(Some((_, change))) = outcome else { bail!("{outcome:?}") };
        ensure!(change.settings.as_deref() == Some(&map.settings), "{release}");

        let controller = ReservedPort::reserve()?;
        CapturedRun::start(node_on(dir.path(), &controller))?.wait_for("cannot talk to")?;
    }
    Ok(())
}

#[test]
fn a_saved_snapshot_and_changes_of_each_release_open_whole_in_etcd() -> Result<()> {
    let only_etcd =
        ClusterPlan { nodes: 0, store: StoreKind::Etcd { controllers: 0 }, ..small_plan() };
    let etcd = TestCluster::launch(only_etcd)?;
    let urls = etcd.etcd_urls();
    let put = |key: PathBuf, file: &Path| {
        wait_for("etcd to take a key", TEST_TIMEOUT, || {
            let mut etcdctl = Command::new("etcdctl");
            etcdctl.args(["--endpoints", &urls, "put"]).arg(&key).stdin(fs::File::open(file)?);
            etcdctl.output()?.status.success().then_some(()).context("etcdctl failed")
        })
    };
    for release in RELEASES {
        let saved = copy_of(&format!("{release}/etcd"))?;
        let (keys, prefix) = (saved.path().join("keys"), format!("/{release}"));
        for file in files_in(&keys) {
            put(Path::new(&prefix).join(file.strip_prefix(&keys)?), &file)?;
        }
        let flags = format!("--etcd {urls} --etcd-prefix {prefix}");
        expect_saved_map(&flags, saved.path()).context(release)?;
    }

    for (other, complaint) in [("unreleased", ANOTHER_BUILD), ("0.1.0/code-2+2", "the code 2+2")] {
        put("/0.1.0/snapshot".into(), &copy_of(other)?.path().join("store/map"))?;
        let words = format!("controller --listen 0 --etcd {urls} --etcd-prefix /0.1.0");
        expect_failure(stripewell(&words), complaint)?;
    }
    Ok(())
}

#[test]
fn a_saved_state_directory_of_the_first_release_adopts_the_vote_of_its_former_node() -> Result<()> {
    let saved = copy_of("0.1.0/folder")?;
    let dir = state_dir_with(&saved.path().join("state-dir"))?;
    let record = |record| StateDir::peek(dir.path(), record).context("a record is missing");
    let (old_map, old_tenancy) = (record(NodeRecord::Map)?, record(NodeRecord::Tenancy)?);
    let map = stored::decode_map(&old_map[2..], version_1::VERSION, VersionRange::SUPPORTED)?;
    let former = map.members.values().find(|it| it.profile.host == "host0").context("none")?;
    let vote_id_after_a_start = || {
        let controller = ReservedPort::reserve()?;
        CapturedRun::start(node_on(dir.path(), &controller))?.wait_for("cannot talk to")?;
        let (version, vote) = versioned_record(dir.path(), NodeRecord::Vote).context("no vote")?;
        let (vote_id, _) = stored::decode_vote(&vote, version, VersionRange::SUPPORTED)?;
        anyhow::Ok(vote_id)
    };
    ensure!(vote_id_after_a_start()? == former.profile.vote_id);
    ensure!(record(NodeRecord::Map)? == old_map, "the release could no longer read its map");
    ensure!(record(NodeRecord::Tenancy)?[..16] == old_tenancy[..16], "it forgot what it followed");
    ensure!(vote_id_after_a_start()? == former.profile.vote_id, "a restart lost the vote");

    // By now it may have voted, so it cannot claim the id without its vote.
    fs::remove_file(dir.path().join(NodeRecord::Vote.file_name()))?;
    ensure!(vote_id_after_a_start()? != former.profile.vote_id, "it could vote twice");
    Ok(())
}

/// Release 0.1.0 held no vote, so nodes that are away may have a later map than a majority has.
#[test]
fn only_a_map_of_the_first_release_waits_for_the_nodes_that_a_stripe_cannot_do_without()
-> Result<()> {
    for (release, waits) in [("0.1.0", true), ("0.2.0", false)] {
        let dir = state_dir_with(&copy_of(&format!("{release}/folder"))?.path().join("state-dir"))?;
        let (version, bytes) = versioned_record(dir.path(), NodeRecord::Map).context("no map")?;
        let map = stored::decode_map(&bytes, version, VersionRange::SUPPORTED)?;
        let holders = |count| map.stripes[0].nodes().take(count).collect();
        ensure!(!map.may_have_unvoted_successor(&holders(1)), "{release}");
        ensure!(map.may_have_unvoted_successor(&holders(2)) == waits, "{release}");
    }
    Ok(())
}

/// Checks the keys of the saved backup, whose strings were written in this `round`.
fn expect_saved_keys(cluster: &TestCluster, release: &str, round: &str) -> Result<()> {
    let mut client = client_of(cluster);
    let strings = (0..20).map(|it| (format!("GET key:{it}"), format!("{round}:{it}")));
    let others = [
        ("HGET hash field", "value"),
        ("SISMEMBER set member", "1"),
        ("ZSCORE sorted member", "1.5"),
        ("EXPIRETIME expiring", "4102444800"),
    ];
    let sequences = [("LINDEX list 1", "last"), ("XLEN stream", "1")];
    let others = others.into_iter().chain(sequences.into_iter().filter(|_| release != "0.1.0"));
    for (request, expected) in strings.chain(others.map(|(a, b)| (a.to_owned(), b.to_owned()))) {
        let words = Vec::from_iter(request.split(' '));
        let reply: String = ask(&mut client, words[1], cmd(words[0]).arg(&words[1..]))?;
        ensure!(reply == expected, "{request} gives {reply}, and not {expected}");
    }
    Ok(())
}

#[test]
fn a_saved_backup_and_export_of_each_release_are_restored_whole() -> Result<()> {
    let cluster = start(plan(3, (2, 1), &[]));
    for release in RELEASES {
        let saved = copy_of(&format!("{release}/folder"))?;
        let [backup, export] =
            ["backup", "export"].map(|it| format!("{}/{it}", saved.path().display()));
        let moment = fs::read_to_string(saved.path().join("moment"))?;
        let until = [&backup, "--until", &moment];
        let sources: [(&[&str], &str); 3] =
            [(&[&backup], "second"), (&until, "first"), (&[&export], "second")];
        for (source, round) in sources {
            cluster.run(&[&["restore", "--replace", "--from"], source].concat())?;
            expect_saved_keys(&cluster, release, round).context(release)?;
        }
    }
    Ok(())
}

#[test]
fn a_saved_map_at_2_plus_2_is_refused_with_the_way_across() -> Result<()> {
    expect_map_refused(copy_of("0.1.0/code-2+2")?.path(), "run `stripewell backup`")
}

#[test]
fn the_map_of_an_unreleased_build_is_called_another_builds() -> Result<()> {
    expect_map_refused(copy_of("unreleased")?.path(), ANOTHER_BUILD)
}

#[test]
fn each_record_of_a_later_build_keeps_a_node_from_starting() -> Result<()> {
    let later = [&LATER_VERSION[..], b"some other layout"].concat();
    let mut map = testkit::samples::map(8, 16);
    map.members.values_mut().for_each(|member| member.profile.lane_format += 1);
    let mut other_lanes = ProtocolVersion::NEWEST.0.to_le_bytes().to_vec();
    cluster::wire::encode(&map, ProtocolVersion::NEWEST, &mut other_lanes)?;
    let saves: [&dyn Fn(&mut StateDir); 4] = [
        &|dir| dir.save_map(&later).unwrap(),
        &|dir| dir.save_map(&other_lanes).unwrap(),
        &|dir| dir.save_vote(&later).unwrap(),
        &|dir| dir.save_tenancy(&[dir.load_tenancy().unwrap(), vec![3, 0]].concat()).unwrap(),
    ];
    for save in saves {
        let dir = state_dir_with(&copy_of("0.1.0/folder")?.path().join("state-dir"))?;
        save(&mut open_state_dir(dir.path())?);
        expect_untouched(
            dir.path(),
            node_on(dir.path(), &ReservedPort::reserve()?),
            ANOTHER_BUILD,
        )?;
    }
    Ok(())
}

#[test]
fn each_file_of_a_later_build_keeps_a_controller_from_starting() -> Result<()> {
    let map = [b"stripewell", &LATER_VERSION[..], b"packed in some other way"].concat();
    for (name, bytes) in
        [("store/map", &map[..]), ("store.members", b"stripewell members 3\nsomething else\n")]
    {
        let saved = copy_of("0.1.0/folder")?;
        fs::write(saved.path().join(name), bytes)?;
        expect_untouched(saved.path(), controller_on(saved.path()), ANOTHER_BUILD)?;
    }
    Ok(())
}

/// Adds a file to the folder of the only cluster in the backup in `saved`.
fn add_to_backup(saved: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    let path =
        fs::read_dir(saved.join("backup"))?.next().context("it is empty")??.path().join(name);
    fs::create_dir_all(path.parent().context("a file has a folder")?)?;
    Ok(fs::write(path, bytes)?)
}

#[test]
fn the_backup_of_an_unreleased_or_a_later_build_is_called_another_builds() -> Result<()> {
    let cluster = start(plan(3, (2, 1), &[]));
    let mut backups = vec![copy_of("unreleased")?];
    for format in ["format/objects-2-lanes-2", "format/objects-1-lanes-3"] {
        backups.push(copy_of("0.1.0/folder")?);
        add_to_backup(backups[backups.len() - 1].path(), format, b"")?;
    }
    for saved in backups {
        let url = format!("{}/backup", saved.path().display());
        for verb in ["backup list", "backup verify", &format!("export --to {url}-exported")] {
            expect_untouched(
                saved.path(),
                stripewell(&format!("{verb} --from {url}")),
                ANOTHER_BUILD,
            )?;
        }
        expect_refusal(&cluster, &["restore", "--skip-damaged", "--from", &url], ANOTHER_BUILD)?;
    }
    Ok(())
}

#[test]
fn names_in_a_backup_that_do_not_parse_are_reported() -> Result<()> {
    let saved = copy_of("0.1.0/folder")?;
    let url = format!("{}/backup", saved.path().display());
    let mut strays = vec!["checkpoints/notes.txt", "logs/old/1", "moments/x", "doubts/x", "more/x"];
    strays.iter().try_for_each(|name| add_to_backup(saved.path(), name, &[7; 100]))?;
    let is_segment = |it: &PathBuf| it.to_string_lossy().contains("/000000000002-");
    let segment = files_in(url.as_ref()).into_iter().find(is_segment).context("there is none")?;
    fs::copy(&segment, segment.with_extension("copy"))?;
    strays.push(".copy");

    let cluster = start(plan(3, (2, 1), &[]));
    for verb in [&["backup", "list"][..], &["backup", "verify"], &["restore"]] {
        let printed = cluster.run(&[verb, &["--from", &url]].concat())?;
        ensure!(strays.iter().all(|name| printed.contains(name)), "{verb:?} says:\n{printed}");
    }
    expect_saved_keys(&cluster, "0.1.0", "second")
}

#[test]
fn a_restore_and_an_export_name_the_key_that_they_repair() -> Result<()> {
    let saved = copy_of("0.2.0/damaged-set")?;
    let [backup, export] =
        ["backup", "export"].map(|it| format!("{}/{it}", saved.path().display()));
    let cluster = start(plan(3, (2, 1), &[]));
    let exported = stripewell(&format!("export --from {backup} --to {export}")).output()?.stdout;
    for printed in [cluster.run(&["restore", "--from", &backup])?, String::from_utf8(exported)?] {
        let repairs = Vec::from_iter(printed.lines().filter(|line| line.starts_with("Repaired")));
        ensure!(matches!(repairs[..], [line] if line.contains("\"{b}total\"")), "{printed}");
    }
    Ok(())
}
