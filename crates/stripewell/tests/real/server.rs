//! `stripewell server`, which runs the nodes of one machine.

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tempfile::TempDir;
use testkit::program::{CapturedRun, redis_cli};
use testkit::{ReservedPort, TEST_TIMEOUT, tmpfs_dir, wait_for};

use crate::program::stripewell;

const HOSTS: usize = 3;
const NODES_PER_HOST: usize = 2;

fn process_id(port: &ReservedPort) -> Result<Pid> {
    let info = redis_cli(port.number(), &[], &["info server".into()])?;
    let id = info.iter().find_map(|line| line.trim().strip_prefix("process_id:")?.parse().ok());
    id.and_then(Pid::from_raw).context("the node does not answer")
}

/// Two hosts of three are killed, which 2+1 survives only if their nodes restart on their lanes.
#[test]
fn a_server_restarts_its_nodes_on_their_lanes_and_stops_them_on_a_signal() -> Result<()> {
    let (controller, map, state) = (ReservedPort::reserve()?, TempDir::new()?, tmpfs_dir()?);
    let ports = ReservedPort::reserve_run((HOSTS * NODES_PER_HOST) as u16)?;
    let controller_run = CapturedRun::start(stripewell(&format!(
        "controller --listen {controller} --dir {} --code 2+1 --nodes {} --stripes 12",
        map.path().display(),
        ports.len()
    )))?;
    let server = |host: usize| {
        CapturedRun::start(stripewell(&format!(
            "server --nodes {NODES_PER_HOST} --total-memory 1GiB --listen {} \
             --state-dir {}/{host} -- --controller {controller} --host h{host}",
            ports[host * NODES_PER_HOST],
            state.path().display(),
        )))
    };
    let servers = (0..HOSTS).map(server).collect::<Result<Vec<_>>>()?;
    let for_each_key = |command: fn(usize) -> String, reply: fn(usize) -> String| {
        wait_for("every key to be served", TEST_TIMEOUT, || {
            let replies =
                redis_cli(ports[0].number(), &[], &Vec::from_iter((0..100).map(command)))?;
            let log = controller_run.process.log();
            ensure!(replies == Vec::from_iter((0..100).map(reply)), "{replies:?}\n{log}");
            Ok(())
        })
    };
    for_each_key(|key| format!("set key{key} value{key}"), |_| "OK".into())?;

    let process_ids =
        || wait_for("every node", TEST_TIMEOUT, || ports.iter().map(process_id).collect());
    let before: Vec<_> = process_ids()?;
    before[NODES_PER_HOST..].iter().try_for_each(|&pid| kill_process(pid, Signal::KILL))?;
    for_each_key(|key| format!("get key{key}"), |key| format!("value{key}"))?;
    let after: Vec<_> = process_ids()?;
    assert_eq!(before[..NODES_PER_HOST], after[..NODES_PER_HOST]);

    for mut server in servers {
        server.process.signal(Signal::TERM);
        assert!(server.finish()?.success(), "{}", server.process.log());
    }
    assert!(after.into_iter().all(|pid| test_kill_process(pid).is_err()));
    Ok(())
}
