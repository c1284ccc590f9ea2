//! Restores into real clusters: after a mistake or a loss, through faults, and from damaged backups.

mod cancels;
mod flushes;
mod losses;
mod trials;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use backup::{BackupKeys, BackupSurvey, KeyPiece, KeySource, MemoryStore, SlotSpan};
use cluster::SlotRange;
use redis::cmd;
use status::{ClusterStatus, Health};
use testkit::program::CapturedRun;
use testkit::{ClusterPlan, ProcessId, S3Server, TEST_TIMEOUT, TestCluster, wait_for};

use crate::backup_load::{RecordedLoad, ask, client_of};
use crate::backups::{
    announced_moment, backup_dir, expect_refusal, files_in, findings, plan, start, time_in,
};
use crate::fixture::{await_status, lose, noise};
use crate::key_oracle::{self, KeyOracle};

fn unix_seconds(time: SystemTime) -> String {
    time.duration_since(UNIX_EPOCH).unwrap().as_secs_f64().to_string()
}

fn await_keys(cluster: &TestCluster, keys: usize) -> Result<ClusterStatus> {
    await_status(cluster, "the keys to be counted", |status| status.traffic.keys == keys as u64)
}

#[test]
fn old_logs_are_thinned_to_restore_points_and_those_are_restored_exactly() {
    let (_dir, url) = backup_dir();
    let mut cluster = start(plan(4, (2, 1), &["--backup-log-retention", "2s"]));
    let mut scene = || {
        let load = RecordedLoad::start(&cluster);
        load.await_writes()?;
        // The first restore point is the moment at which the backup is first complete.
        cluster.set_env("STRIPEWELL_BACKUP", &url);
        cluster.restart(ProcessId::Controller(0))?;
        await_status(&cluster, "a backup", |status| status.backup.is_some())?;
        cluster.run(&["backup"])?;
        let between = SystemTime::now();
        let point = wait_for("the first restore point", TEST_TIMEOUT, || {
            let listed = findings(&cluster, "list", &url)?;
            ensure!(time_in(&listed, "earliest")? > between);
            Ok(listed["points"][0].as_str().context("there is none")?.to_owned())
        })?;
        // Large overwrites have every lane copied again, so that the log since the point can go.
        let mut client = client_of(&cluster);
        wait_for("a gap in every log", 2 * TEST_TIMEOUT, || {
            for key in (0..64).map(|number| format!("filler:{number}")) {
                let value = noise(fastrand::u64(..), 64 << 10);
                ask::<()>(&mut client, &key, cmd("SET").arg(&key).arg(value))?;
            }
            let mut segments = files_in(Path::new(&url));
            segments.retain(|it| it.to_string_lossy().contains("/logs/"));
            let number = |path: &PathBuf| path.file_name()?.to_str()?[..12].parse::<u64>().ok();
            for log in segments.chunk_by(|one, next| one.parent() == next.parent()) {
                ensure!(number(&log[log.len() - 1]) > Some(log.len() as u64), "{log:?} is whole");
            }
            Ok(())
        })?;
        let record = load.stop();
        findings(&cluster, "verify", &url)?;

        let words = ["restore", "--replace", "--until", &unix_seconds(between)];
        ensure!(expect_refusal(&cluster, &words, "no longer kept")?.contains("nearest moments"));
        cluster.run(&["restore", "--replace", "--until", &point])?;
        let point = humantime::parse_rfc3339(&point)?;
        record.check(&cluster, point, point)
    };
    scene().unwrap();
}

#[test]
fn a_restore_goes_back_to_before_a_mistake_and_overwrites_nothing_unasked() {
    let (_dir, url) = backup_dir();
    let cluster = start(plan(4, (2, 1), &["--backup", &url]));
    let scene = || {
        cluster.run(&["backup"])?;
        let load = RecordedLoad::start(&cluster);
        load.await_writes()?;
        let mut client = client_of(&cluster);
        ask::<()>(&mut client, "brief", cmd("SET").arg("brief").arg(1).arg("PX").arg(500))?;
        let before_mistake = SystemTime::now();
        load.await_writes()?;
        let record = load.stop();
        for address in cluster.addresses() {
            wait_for(
                "a flush",
                TEST_TIMEOUT,
                || Ok(client.send_to(&address, &[cmd("FLUSHALL")])?),
            )?;
        }
        ask::<()>(&mut client, "later", cmd("SET").arg("later").arg(1))?;
        cluster.run(&["backup"])?;

        let until = unix_seconds(before_mistake);
        expect_refusal(&cluster, &["restore", "--until", &until], "--replace")?;
        expect_refusal(
            &cluster,
            &["restore", "--replace", "--until", "1h ago"],
            "The earliest moment",
        )?;
        ensure!(
            cluster.run(&["restore", "--until", &until, "--dry-run"])?.contains("would restore")
        );
        ensure!(ask::<bool>(&mut client, "later", cmd("EXISTS").arg("later"))?);

        cluster.run(&["restore", "--until", &until, "--replace"])?;
        record.check(&cluster, before_mistake, before_mistake)?;
        for gone in ["later", "brief"] {
            ensure!(!ask::<bool>(&mut client, gone, cmd("EXISTS").arg(gone))?, "{gone} is there");
        }
        cluster.run(&["backup"])?;
        findings(&cluster, "verify", &url).map(drop)
    };
    scene().unwrap();
}

#[test]
fn a_restore_that_is_run_again_never_moves_on_past_the_mistake() {
    let (dir, url) = backup_dir();
    let cluster = start(plan(3, (2, 1), &["--backup", &url]));
    let scene = || {
        let mut client = client_of(&cluster);
        cluster.run(&["backup"])?;
        ensure!(fs::metadata(&url)?.mode() & 0o077 == 0, "other users can read the backup");
        ask::<()>(&mut client, "key", cmd("SET").arg("key").arg("right"))?;
        let until = unix_seconds(SystemTime::now());
        cluster.run(&["backup"])?;
        ask::<()>(&mut client, "key", cmd("SET").arg("key").arg("wrong"))?;
        cluster.run(&["backup"])?;

        // With its part cut short one lane is held up, and the command leaves the job unfinished.
        let is_first_part = |path: &PathBuf| path.to_string_lossy().contains("/pages/00000-");
        let part = files_in(Path::new(&url)).into_iter().find(is_first_part).context("no part")?;
        let hidden = dir.path().join("part");
        fs::rename(&part, &hidden)?;
        fs::write(&part, "")?;
        expect_refusal(
            &cluster,
            &["restore", "--replace", "--skip-trial", "--until", &until],
            "is truncated",
        )?;
        let again = ["restore", "--replace", "--until", "0s ago"];
        expect_refusal(&cluster, &again, "an earlier moment is unfinished")?;

        fs::rename(&hidden, &part)?;
        await_status(&cluster, "the restore to finish", |status| {
            status.restore.as_ref().is_some_and(|job| job.closed_slots.is_empty())
        })?;
        expect_refusal(&cluster, &again, "has finished meanwhile")?;
        ensure!(
            ask::<String>(&mut client, "key", cmd("GETSET").arg("key").arg("later"))? == "right"
        );
        let advice = expect_refusal(&cluster, &again, "has finished meanwhile")?;
        let advised = advice.split('`').nth(1).context("no command is advised")?;
        let advised = Vec::from_iter(advised.split(' ').skip(1));
        ensure!(run_patiently(&cluster, &advised)?.contains("not repeated"));
        ensure!(ask::<String>(&mut client, "key", cmd("GET").arg("key"))? == "later");
        cluster.run(&again).map(drop)
    };
    scene().unwrap();
}

/// Does `work` while the objects are empty whose paths have this `pattern`. No listing shows that.
fn while_truncated<T>(url: &str, pattern: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let mut parts = files_in(Path::new(url));
    parts.retain(|path| path.to_string_lossy().contains(pattern));
    parts.retain(|path| !path.to_string_lossy().contains('#'));
    parts.iter().try_for_each(|it| fs::rename(it, it.with_extension("hidden")))?;
    parts.iter().try_for_each(|it| fs::write(it, ""))?;
    let outcome = work()?;
    parts.iter().try_for_each(|it| fs::rename(it.with_extension("hidden"), it))?;
    Ok(outcome)
}

/// Runs a restore whose command fails, since the first lane's pages are truncated meanwhile, and waits
/// until the nodes have finished it by themselves. Returns what the command has printed.
fn interrupt(cluster: &TestCluster, url: &str, words: &[&str]) -> Result<String> {
    let skip_trial = words.contains(&"--replace").then_some("--skip-trial");
    let words = &[words, skip_trial.as_slice()].concat();
    let printed =
        while_truncated(url, "/pages/00000-", || expect_refusal(cluster, words, "is truncated"))?;
    await_finished_job(cluster).map(|()| printed)
}

/// Waits until the map's job keeps no slot closed, and the cluster is protected. It suits any release.
fn await_finished_job(cluster: &TestCluster) -> Result<()> {
    wait_for("the restore to finish", TEST_TIMEOUT, || {
        let status = cluster.status()?;
        ensure!(status["restore"]["closed_slots"].as_array().is_some_and(Vec::is_empty));
        ensure!(status["health"] == "protected");
        Ok(())
    })
}

/// The addresses of the owner of slot 0, and of another holder of its stripe.
fn holders_of_first_lane(status: &status::ClusterStatus) -> Result<[String; 2]> {
    let has_slot_0 = |lane: &status::LaneStatus| lane.slots.iter().any(|it| it.0.0 == 0);
    let stripe = status.stripes.iter().find(|it| it.places.iter().flatten().any(has_slot_0));
    let mut lanes = Vec::from_iter(stripe.context("no stripe has slot 0")?.places.iter().flatten());
    lanes.sort_by_key(|lane| !has_slot_0(lane));
    Ok([0, 1].map(|it| lanes[it].address.clone()))
}

/// Kills and restarts the owner of slot 0 and another holder of its stripe, and returns the lost slots.
fn lose_first_lane(cluster: &mut TestCluster) -> Result<Vec<SlotRange>> {
    let status = await_status(cluster, "protection", |it| it.health == Health::Protected)?;
    let node_at = |address| cluster.nodes().find(|&node| cluster.address(node) == address);
    let victims =
        holders_of_first_lane(&status)?.into_iter().map(|it| node_at(it).map(ProcessId::Node));
    let victims = victims.collect::<Option<Vec<_>>>().context("a holder is no node")?;
    cluster.kill_at_once(&victims);
    victims.iter().try_for_each(|&node| cluster.restart(node))?;
    let status = await_status(cluster, "the loss to be settled", |status| {
        let living = status.nodes.iter().filter(|node| node.living).count();
        let is_settled = living == 5 && status.stripes.iter().all(|it| it.slack != 0);
        is_settled && status.health == Health::Unavailable
    })?;
    Ok(status.lost_slots)
}

/// One key for each of some hundreds of slots.
fn spread_keys() -> impl Iterator<Item = (u16, String)> {
    (0..16384).step_by(64).map(|slot| (slot, testkit::Slot(slot).key("spread")))
}

fn set_all(cluster: &TestCluster, value: &str) -> Result<()> {
    let mut client = client_of(cluster);
    spread_keys().try_for_each(|(_, key)| ask(&mut client, &key, cmd("SET").arg(&key).arg(value)))
}

fn expect_all<'a>(cluster: &TestCluster, expected: impl Fn(u16) -> Option<&'a str>) -> Result<()> {
    let mut client = client_of(cluster);
    spread_keys().try_for_each(|(slot, key)| {
        let value: Option<String> = ask(&mut client, &key, cmd("GET").arg(&key))?;
        ensure!(value.as_deref() == expected(slot), "slot {slot} has {value:?}");
        Ok(())
    })
}

/// A cluster whose keys were good at the moment that is returned, and have been spoilt since.
fn spoilt_cluster(url: &str) -> Result<(TestCluster, String)> {
    spoil(start(plan(5, (3, 1), &["--backup", url])))
}

fn spoil(cluster: TestCluster) -> Result<(TestCluster, String)> {
    set_all(&cluster, "good")?;
    cluster.run(&["backup"])?;
    let until = unix_seconds(SystemTime::now());
    cluster.run(&["backup"])?;
    set_all(&cluster, "mistake")?;
    cluster.run(&["backup"])?;
    Ok((cluster, until))
}

/// Runs a command that may be refused, with nothing changed, until the controller knows enough.
fn run_patiently(cluster: &TestCluster, words: &[&str]) -> Result<String> {
    wait_for("the command to be taken", TEST_TIMEOUT, || match cluster.run(words) {
        Err(error) if format!("{error:#}").contains("not all known") => Err(error),
        outcome => Ok(outcome),
    })?
}

#[test]
fn a_finished_restore_is_not_repeated_whatever_the_count_of_keys() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    let undo = ["restore", "--until", &until, "--replace"];
    interrupt(&cluster, &url, &undo)?;
    let mut client = client_of(&cluster);
    spread_keys().try_for_each(|(_, key)| ask::<()>(&mut client, &key, cmd("DEL").arg(&key)))?;
    await_keys(&cluster, 0)?;
    ensure!(run_patiently(&cluster, &undo)?.contains("not repeated"));
    expect_all(&cluster, |_| None)
}

/// The moment is shown to a millisecond, and is earlier than was asked for if the backup goes no further.
#[test]
fn a_restore_that_is_run_again_with_the_moment_that_it_announced_is_not_repeated() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    let beyond_the_backup = unix_seconds(SystemTime::now() + Duration::from_secs(3600));
    for (until, value) in [(until, "newer"), (beyond_the_backup, "newest")] {
        let printed = interrupt(&cluster, &url, &["restore", "--until", &until, "--replace"])?;
        set_all(&cluster, value)?;
        let moment = humantime::format_rfc3339_millis(announced_moment(&printed)?).to_string();
        run_patiently(&cluster, &["restore", "--until", &moment, "--replace"])?;
        expect_all(&cluster, |_| Some(value))?;
        cluster.run(&["backup"])?;
    }
    Ok(())
}

/// Takes the runbook's first step, with no lanes given up.
fn list_loss(cluster: &TestCluster) -> Result<()> {
    expect_refusal(cluster, &["accept-loss"], "would give up").map(drop)
}

#[test]
fn a_loss_that_nobody_has_listed_is_only_listed_by_the_first_command() -> Result<()> {
    for command in [["accept-loss", "--yes"], ["restore", "--lost"]] {
        let (_dir, url) = backup_dir();
        let (mut cluster, _) = spoilt_cluster(&url)?;
        lose_first_lane(&mut cluster)?;
        expect_refusal(&cluster, &command, "had not been listed")?;
        cluster.check_health("unavailable")?;
        cluster.run(&command)?;
        cluster.wait_until("protected")?;
    }
    Ok(())
}

/// The lanes that survive in a halted stripe cannot be opened, so the cancelled job still has them.
#[test]
fn a_restore_of_lost_slots_overwrites_none_that_a_cancelled_one_has_left_closed() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let lost = while_truncated(&url, "/pages/", || {
        expect_refusal(
            &cluster,
            &["restore", "--until", &until, "--replace", "--skip-trial"],
            "is truncated",
        )?;
        let lost = lose_first_lane(&mut cluster)?;
        expect_refusal(&cluster, &["restore", "--cancel", "--stall-timeout", "1"], "no progress")?;
        Ok(lost)
    })?;
    list_loss(&cluster)?;
    cluster.run(&["restore", "--lost", "--until", &until])?;
    let is_lost = |slot| lost.iter().any(|it| (it.first.0..=it.last.0).contains(&slot));
    expect_all(&cluster, |slot| Some(if is_lost(slot) { "good" } else { "mistake" }))
}

/// It would succeed with only the lost slots restored (journal/636).
#[test]
fn a_restore_of_every_slot_does_not_go_on_with_one_that_is_partly_cancelled() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let lost = while_truncated(&url, "/pages/", || {
        expect_refusal(
            &cluster,
            &["restore", "--until", &until, "--replace", "--skip-trial"],
            "is truncated",
        )?;
        let lost = lose_first_lane(&mut cluster)?;
        expect_refusal(&cluster, &["restore", "--cancel", "--stall-timeout", "1"], "no progress")?;
        list_loss(&cluster)?;
        expect_refusal(&cluster, &["restore", "--lost", "--until", &until], "is truncated")?;
        expect_refusal(&cluster, &["restore", "--until", &until], "cancelled in some slots")?;
        Ok(lost)
    })?;
    run_patiently(&cluster, &["restore", "--lost", "--until", &until])?;
    let is_lost = |slot| lost.iter().any(|it| (it.first.0..=it.last.0).contains(&slot));
    expect_all(&cluster, |slot| Some(if is_lost(slot) { "good" } else { "mistake" }))
}

#[test]
fn a_finished_restore_of_lost_slots_does_not_stand_for_one_of_all() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    lose_first_lane(&mut cluster)?;
    list_loss(&cluster)?;
    interrupt(&cluster, &url, &["restore", "--until", &until, "--lost"])?;
    cluster.run(&["restore", "--until", &until, "--replace"])?;
    expect_all(&cluster, |_| Some("good"))
}

#[test]
fn a_restore_that_is_run_again_brings_back_what_was_given_up_and_keeps_the_rest() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    let undo = ["restore", "--until", &until, "--replace"];
    interrupt(&cluster, &url, &undo)?;
    set_all(&cluster, "newer")?;
    let lost = lose_first_lane(&mut cluster)?;
    cluster.run(&["accept-loss"]).ok();
    cluster.run(&["accept-loss", "--yes"])?;
    cluster.wait_until("protected")?;

    expect_refusal(&cluster, &undo[..3], "--replace")?;
    cluster.run(&undo)?;
    let is_lost = |slot| lost.iter().any(|it| (it.first.0..=it.last.0).contains(&slot));
    expect_all(&cluster, |slot| Some(if is_lost(slot) { "good" } else { "newer" }))
}

#[test]
fn a_restore_that_finished_long_ago_does_not_hold_up_that_of_a_new_loss() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, until) = spoilt_cluster(&url)?;
    interrupt(&cluster, &url, &["restore", "--until", &until, "--replace"])?;
    set_all(&cluster, "newer")?;
    cluster.run(&["backup"])?;
    lose_first_lane(&mut cluster)?;
    list_loss(&cluster)?;
    cluster.run(&["restore", "--lost"])?;
    expect_all(&cluster, |_| Some("newer"))
}

#[test]
fn a_backup_is_restored_into_the_cluster_that_made_it_however_full_that_was() -> Result<()> {
    for tag in ["", "{one}"] {
        let (_dir, url) = backup_dir();
        let node_flags = vec!["--memory".into(), "64MiB".into()];
        let controller_flags = vec!["--backup".into(), url];
        let cluster = start(ClusterPlan { node_flags, controller_flags, ..plan(7, (3, 2), &[]) });
        let (mut client, mut keys, mut refusals) = (client_of(&cluster), 0, 0);
        for number in 0.. {
            let key = format!("{tag}{number}");
            let slot = testkit::Slot(commands::slot_of(key.as_bytes()).0);
            let set = cmd("SET").arg(&key).arg(noise(number, 6000)).clone();
            let is_saved = wait_for("an answer", TEST_TIMEOUT, || match client.ask(slot, &set) {
                Err(error) if error.to_string().contains("OOM") => Ok(false),
                outcome => Ok(outcome.map(|_| true)?),
            })?;
            (keys, refusals) = (keys + usize::from(is_saved), refusals + usize::from(!is_saved));
            if refusals == 50 {
                break;
            }
        }
        cluster.run(&["backup", "--stall-timeout", "120"])?;
        let until = unix_seconds(SystemTime::now());
        cluster.run(&["backup", "--stall-timeout", "120"])?;
        wait_for("every key to be flushed", TEST_TIMEOUT, || {
            for address in cluster.addresses() {
                client.send_to(&address, &[cmd("FLUSHALL")])?;
            }
            Ok(())
        })?;
        await_keys(&cluster, 0)?;
        cluster.run(&["restore", "--until", &until, "--replace", "--stall-timeout", "120"])?;
        await_keys(&cluster, keys)?;
    }
    Ok(())
}

#[test]
fn lost_lanes_are_restored_and_so_is_a_whole_cluster_against_its_old_map() {
    let (_dir, url) = backup_dir();
    let mut cluster = start(plan(5, (3, 1), &["--backup", &url]));
    let mut scene = || {
        let mut oracle = KeyOracle::fill(&cluster)?;
        expect_refusal(&cluster, &["restore", "--lost"], "no slot is lost")?;
        for victims in [&[1, 2][..], &[0, 1, 2, 3, 4]] {
            cluster.run(&["backup"])?;
            let victims: Vec<_> = victims.iter().map(|&node| ProcessId::Node(node)).collect();
            cluster.kill_at_once(&victims);
            victims.iter().try_for_each(|&node| cluster.restart(node))?;
            oracle.disconnect();
            let status = await_status(&cluster, "the loss to be settled", |status| {
                let living = status.nodes.iter().filter(|node| node.living).count();
                let is_settled = living == 5 && status.stripes.iter().all(|it| it.slack != 0);
                is_settled && status.health == Health::Unavailable
            })?;
            ensure!(
                status.summary.contains("restore --lost`, which loses at most"),
                status.summary
            );
            expect_refusal(&cluster, &["restore", "--replace"], "--lost")?;

            list_loss(&cluster)?;
            cluster.run(&["restore", "--lost"])?;
            cluster.wait_until("protected")?;
            oracle.churn()?;
        }
        anyhow::Ok(())
    };
    scene().unwrap();
}

/// Fills a cluster, backs it up, and stops it.
fn backed_up_keys(plan: ClusterPlan) -> Result<KeyOracle> {
    let cluster = start(plan);
    let mut oracle = KeyOracle::fill(&cluster)?;
    cluster.run(&["backup"])?;
    oracle.rewrite()?;
    cluster.run(&["backup"])?;
    Ok(oracle)
}

#[test]
fn a_restore_outlasts_its_command_and_a_node_and_serves_no_slot_meanwhile() {
    let s3 = S3Server::start().unwrap();
    let (url, env) = (s3.url(), s3.env());
    let source = ClusterPlan { env: env.clone(), ..plan(3, (2, 1), &["--backup", &url]) };
    let mut oracle = backed_up_keys(source).unwrap();
    let mut cluster = start(ClusterPlan { env, ..plan(5, (3, 1), &[]) });
    let mut scene = || {
        oracle.move_to(&cluster);
        let mut command = cluster.operator().command(&["restore", "--from", &url]);
        command.args(["--at", &cluster.address(0)]);
        // Two nodes cannot read the bucket, which holds the restore up.
        cluster.set_env("AWS_SECRET_ACCESS_KEY", "wrong");
        for node in [1, 2] {
            lose(&mut cluster, node)?;
            cluster.restart(ProcessId::Node(node))?;
            await_status(&cluster, "the node to get lanes", |status| {
                status.health == Health::Protected
                    && status.repair.moves == 0
                    && status.nodes.iter().filter(|it| it.living && it.data_lanes > 0).count() == 5
            })?;
        }
        s3.env().iter().for_each(|(name, value)| cluster.set_env(name, value));
        let mut first_run = CapturedRun::start(command)?;
        let status = await_status(&cluster, "the restore to be held up", |status| {
            status.restore.as_ref().is_some_and(|it| !it.errors.is_empty())
        })?;
        first_run.process.kill();
        ensure!(status.warnings.concat().contains("A restore is under way"));

        let replies =
            (0..key_oracle::KEYS).map(|key| oracle.call(&["GET", &key_oracle::name(key)]));
        let replies = replies.collect::<Result<Vec<_>>>()?;
        ensure!(
            replies.iter().any(|reply| reply.starts_with("-TRYAGAIN this key's slot is being"))
        );
        for (key, _) in replies.iter().enumerate().filter(|(_, reply)| !reply.starts_with('-')) {
            oracle.check_key(key)?;
        }

        for node in [1, 2] {
            lose(&mut cluster, node)?;
            cluster.restart(ProcessId::Node(node))?;
        }
        oracle.disconnect();
        cluster.run(&["restore", "--from", &url])?;
        expect_refusal(&cluster, &["restore", "--from", &url], "--replace")?;
        oracle.churn()
    };
    scene().unwrap();
}

#[test]
fn a_damaged_object_is_an_error_that_names_its_slots_and_the_rest_can_be_restored() {
    let (_dir, url) = backup_dir();
    let mut oracle = backed_up_keys(plan(3, (2, 1), &["--backup", &url])).unwrap();
    let cluster = start(plan(4, (3, 1), &[]));
    let mut scene = || {
        oracle.move_to(&cluster);
        let is_first_part = |path: &PathBuf| path.to_string_lossy().contains("/pages/00000-");
        let part = files_in(Path::new(&url)).into_iter().find(is_first_part).context("no part")?;
        let sound = fs::read(&part)?;
        fs::write(&part, &sound[..sound.len() - 1])?;
        let printed =
            expect_refusal(&cluster, &["backup", "verify", "--from", &url], "is truncated")?;
        ensure!(printed.contains("slots 0-"), printed);

        let restore = ["restore", "--from", &url];
        let printed = expect_refusal(&cluster, &restore, "is truncated")?;
        ensure!(printed.contains("slots 0-"), printed);
        let slot_of = |key: &usize| commands::slot_of(key_oracle::name(*key).as_bytes());
        let [first, last] =
            [(0..key_oracle::KEYS).min_by_key(slot_of), (0..key_oracle::KEYS).max_by_key(slot_of)]
                .map(Option::unwrap);
        let get_first = ["GET", &key_oracle::name(first)];
        ensure!(oracle.call(&get_first)?.starts_with("-TRYAGAIN this key's slot is being"));
        oracle.check_key(last)?;

        let mut client = client_of(&cluster);
        let mut first_exists =
            || ask::<bool>(&mut client, get_first[1], cmd("EXISTS").arg(get_first[1]));
        cluster.run(&["restore", "--cancel"])?;
        ensure!(!first_exists()?);
        let printed = cluster.run(&["restore", "--from", &url, "--replace", "--skip-damaged"])?;
        ensure!(printed.contains("left empty:\n    slots 0-") && !first_exists()?, printed);
        oracle.check_key(last)?;

        expect_refusal(
            &cluster,
            &["restore", "--from", &url, "--replace", "--skip-trial"],
            "is truncated",
        )?;
        fs::write(&part, sound)?;
        cluster.run(&restore)?;
        oracle.check()
    };
    scene().unwrap();
}

#[test]
fn no_flaw_in_any_one_object_goes_unnoticed_and_changes_a_key() {
    let (_dir, url) = backup_dir();
    backed_up_keys(plan(3, (2, 1), &["--backup", &url])).unwrap();
    let object = |path: &PathBuf| {
        let name = path.strip_prefix(&url).unwrap().to_str().unwrap().to_owned();
        (name, fs::read(path).unwrap().into())
    };
    let files = files_in(Path::new(&url));
    let sound =
        MemoryStore { objects: files.iter().map(object).collect::<BTreeMap<_, _>>().into() };
    let cluster = backup::clusters(&sound).unwrap()[0];
    let restore = |store: &MemoryStore| {
        let plan =
            BackupSurvey::read(store, cluster).unwrap().plan(&[SlotSpan::ALL], None).unwrap();
        plan.errors.into_iter().next().map_or(Ok(()), Err)?;
        let source = cluster::RestoreSource {
            url: url.clone(),
            cluster,
            until_us: None,
            skips_damage: false,
            is_import: false,
            announced_us: None,
            damaged_slots: None,
        };
        let mut keys = Vec::new();
        let visit = &mut |KeyPiece { key, value, .. }: KeyPiece<'_>| {
            keys.push((key.to_vec(), value.clone()));
            Ok(())
        };
        BackupKeys::new(source, stripe::Geometry::REAL).read(store, SlotSpan::ALL, visit)?;
        Ok::<_, backup::SlotsError>(keys)
    };
    let keys = restore(&sound).unwrap();
    assert_eq!(keys.len(), key_oracle::KEYS);

    let objects = sound.objects.borrow().clone();
    let mut noticed = BTreeSet::new();
    for ((name, bytes), other) in objects.iter().zip(objects.values().cycle().skip(1)) {
        let flip = |at: usize| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat().into();
        // Some objects are only a name.
        let last = bytes.len().checked_sub(1);
        let spoilt = last.map(|last| [bytes.slice(..0), bytes.slice(..last), flip(33), flip(last)]);
        for flawed in spoilt.into_iter().flatten().chain([other.clone()]).map(Some).chain([None]) {
            let store = sound.clone();
            store.objects.borrow_mut().remove(name);
            store.objects.borrow_mut().extend(flawed.map(|it| (name.clone(), it)));
            match restore(&store) {
                Ok(restored) => assert!(restored == keys, "a flaw in {name} changes the keys"),
                Err(error) => {
                    let message = error.to_string();
                    assert!(message.starts_with("slots "), "{message}");
                    noticed.extend(message.split(" is ").nth(1).map(|it| it[..7].to_owned()));
                }
            }
        }
    }
    assert_eq!(Vec::from_iter(noticed), ["damaged", "foreign", "missing", "truncat"]);
}

#[test]
fn compressed_data_takes_no_more_memory_once_it_is_restored() {
    const KEYS: usize = 20_000;
    let (_dir, url) = backup_dir();
    let bench = |cluster: &TestCluster, phase| {
        cluster.run(&[
            "bench",
            "--phases",
            phase,
            "--values",
            "json",
            "--keys",
            &KEYS.to_string(),
            "--loaded",
        ])
    };
    let scene = || {
        let source = start(plan(3, (2, 1), &["--backup", &url]));
        bench(&source, "load")?;
        source.run(&["backup"])?;
        let raw_bytes = await_keys(&source, KEYS)?.memory.raw;
        let needs = findings(&source, "verify", &url)?["restored_bytes"].as_f64();
        drop(source);

        let cluster = start(plan(4, (3, 1), &[]));
        let printed = cluster.run(&["restore", "--from", &url])?;
        let mib = printed
            .split("keys, ")
            .nth(1)
            .and_then(|it| it.split(" MiB").next()?.parse::<f64>().ok());
        let written_bytes = mib.context(printed.clone())? * f64::from(1 << 20);
        ensure!(written_bytes < 0.7 * raw_bytes as f64, "{printed} of {raw_bytes} bytes");
        ensure!(needs.is_some_and(|it| written_bytes < 1.25 * it), "{printed}, of {needs:?} bytes");
        bench(&cluster, "verify").map(drop)
    };
    scene().unwrap();
}

#[test]
fn a_lane_that_is_too_large_for_its_node_is_given_up_before_it_is_built() {
    let (_dir, url) = backup_dir();
    let scene = || {
        let source = start(plan(3, (2, 1), &["--backup", &url]));
        let (mut client, mut value) = (client_of(&source), vec![0; 1 << 20]);
        for key in (0..40).map(|it| format!("{{one}}{it}")) {
            fastrand::fill(&mut value);
            ask::<()>(&mut client, &key, cmd("SET").arg(&key).arg(&value))?;
        }
        source.run(&["backup"])?;
        let largest = findings(&source, "verify", &url)?["largest_lane_bytes"].as_u64();
        ensure!(largest.is_some_and(|it| it >> 20 == 40), "the largest lane is {largest:?}");
        drop(source);

        let node_flags = vec!["--memory".into(), "64MiB".into()];
        let cluster = start(ClusterPlan { node_flags, ..plan(3, (2, 1), &[]) });
        expect_refusal(&cluster, &["restore", "--from", &url], "all that one lane has memory for")
    };
    scene().unwrap();
}

#[test]
fn a_cancelled_restore_of_lost_slots_names_them_as_empty() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (mut cluster, _) = spoilt_cluster(&url)?;
    let lost = lose_first_lane(&mut cluster)?;
    let printed = while_truncated(&url, "/pages/", || {
        list_loss(&cluster)?;
        expect_refusal(&cluster, &["restore", "--lost"], "is truncated")?;
        cluster.run(&["restore", "--cancel"])
    })?;
    let slots = status::format::slots(&lost, usize::MAX);
    ensure!(printed.contains(&format!("left empty:\n    slots {slots}")), "{printed}");
    ensure!(!printed.contains("still have their keys"), "{printed}");
    Ok(())
}

#[test]
fn a_cancelled_restore_names_the_slots_that_it_had_replaced() -> Result<()> {
    let (_dir, url) = backup_dir();
    let (cluster, until) = spoilt_cluster(&url)?;
    let printed = while_truncated(&url, "/pages/00000-", || {
        expect_refusal(
            &cluster,
            &["restore", "--until", &until, "--replace", "--skip-trial"],
            "is truncated",
        )?;
        cluster.run(&["restore", "--cancel"])
    })?;
    let named = printed.split_once("and stay so: ").and_then(|it| it.1.split_once("-16383"));
    let first: u16 = named.with_context(|| printed.clone())?.0.parse()?;
    expect_all(&cluster, |slot| Some(if slot >= first { "good" } else { "mistake" }))
}
