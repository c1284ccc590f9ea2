//! One side loses its keys during a move. The other keeps its own, and some command leads on.

use super::refusals::expect_refusal;
use super::relay::Relay;
use super::source_faults::run_until_held;
use super::*;
use crate::backups::{backup_dir, cut_power, findings};

const ACCEPT_LOSS: [&str; 3] = ["accept-loss", "--yes", "--silent-nodes-are-stopped"];

fn source_with_keys() -> Result<SourceServers> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    source.call(0, "MSET one 1 two 2")?;
    Ok(source)
}

/// Restarts every node empty, and lists the loss.
fn lose_everything(cluster: &mut TestCluster) -> Result<()> {
    let nodes = Vec::from_iter(cluster.nodes().map(ProcessId::Node));
    cluster.kill_at_once(&nodes);
    nodes.iter().try_for_each(|&node| cluster.restart(node))?;
    await_status(cluster, "the loss", |status| {
        status.waiting.len() + status.nodes.iter().filter(|it| it.living).count() == nodes.len()
            && status.lost_slots.iter().map(cluster::SlotRange::count).sum::<usize>() == 16384
    })?;
    expect_refusal(cluster, &["accept-loss"], &["would give up"])
}

#[test]
fn a_power_cut_on_the_way_back_is_restored_and_either_side_can_then_be_opened() -> Result<()> {
    for goes_back in [false, true] {
        let (source, (_dir, url), mut plan) = (source_with_keys()?, backup_dir(), small_plan());
        plan.controller_flags.extend(["--backup".to_owned(), url]);
        let mut cluster = TestCluster::start(plan)?;
        cluster.run(&["import", "--from", &source.address(0)])?;
        switch(&cluster, "cut-over")?;
        cluster.run(&["backup"])?;
        lose_everything(&mut cluster)?;

        ensure!(
            cluster
                .run(&["restore", "--lost", "--dry-run"])?
                .contains("end the live move's way back")
        );
        cluster.run(&["restore", "--lost", "--silent-nodes-are-stopped"])?;
        fence::check_fenced(&source, 0)?;
        let contents = if goes_back {
            cluster.run(&["go-back", "--lose-unsent-writes", "--from", &source.address(0)])?;
            contents_of_server(&ClusterTarget::at(source.addresses()))?
        } else {
            cluster.run(&["import", "--cancel"])?;
            contents_of_cluster(&cluster.target())?
        };
        ensure!(contents.into_keys().eq(["one", "two"]));
    }
    Ok(())
}

#[test]
fn lanes_that_were_given_up_are_not_sent_to_the_source() -> Result<()> {
    let mut source = source_with_keys()?;
    source.call(0, "SAVE")?;
    let relay = Relay::to(source.address(0))?;
    let mut cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &relay.address])?;
    switch(&cluster, "cut-over")?;
    let held = relay.hold(|request| request.contains("DELUSER"));
    let (mut go_back, request) = run_until_held(&cluster, "go-back", &held)?;
    source.restart(0)?;
    drop(request);
    ensure!(!go_back.wait()?.success());

    lose_everything(&mut cluster)?;
    cluster.run(&ACCEPT_LOSS)?;
    expect_refusal(&cluster, &["go-back", "--resend"], &["the way back has ended"])?;
    cluster.run(&["go-back", "--lose-unsent-writes", "--from", &relay.address])?;
    ensure!(
        contents_of_server(&ClusterTarget::at(source.addresses()))?.into_keys().eq(["one", "two"])
    );
    Ok(())
}

#[test]
fn lanes_that_were_lost_after_going_back_are_not_sent_to_the_source() -> Result<()> {
    let source = source_with_keys()?;
    let mut cluster = way_back::moved_in(&source)?;
    switch(&cluster, "go-back")?;
    lose_everything(&mut cluster)?;
    cluster.run(&ACCEPT_LOSS)?;
    cluster.wait_until("protected")?;
    let resend = ["go-back", "--resend", "--overwrite", &source.address(0)];
    expect_refusal(&cluster, &resend, &["no key can be sent"])?;
    source.wait_to_hear(0, "INFO keyspace", "keys=2,", 1)
}

#[test]
fn a_stopped_import_keeps_its_copy_if_its_master_has_restarted_since() -> Result<()> {
    let mut source = source_with_keys()?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    source.call(0, "RENAME one elsewhere")?;
    await_import(&cluster, "a stop", |it| it.count(cluster::ShardState::Stopped) == 1)?;
    source.restart(0)?;
    expect_refusal(&cluster, &["import"], &["--replace-copy"])?;
    ensure!(source.figure(0, "sync_full")? == 0);
    cluster.run(&["import", "--replace-copy"])?;
    ensure!(source.figure(0, "sync_full")? == 1);
    Ok(())
}

#[test]
fn the_backup_has_no_key_of_a_cancelled_import_once_the_command_has_ended() -> Result<()> {
    let (source, (_dir, url), mut plan) = (source_with_keys()?, backup_dir(), small_plan());
    plan.controller_flags.extend(["--backup".to_owned(), url.clone()]);
    let mut cluster = TestCluster::start(plan)?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    cluster.run(&["backup"])?;
    cluster.run(&["import", "--cancel"])?;
    cut_power(&mut cluster);
    ensure!(findings(&cluster, "verify", &url)?["keys"] == 0);
    Ok(())
}
