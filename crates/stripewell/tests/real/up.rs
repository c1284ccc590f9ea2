//! `up`, as a newcomer uses it.

use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use testkit::program::{CapturedRun, expect_failure, redis_cli};
use testkit::raw_client::RawClient;
use testkit::{OperatorCli, ReservedPort, TEST_TIMEOUT, tmpfs_dir, up, wait_for};

use crate::program::{BINARY, stripewell};

const SMALL: &str = "--nodes 3 --code 2+1";

struct Up {
    run: CapturedRun,
    summary: String,
}

impl Up {
    fn start(ports: &[ReservedPort], dir: &Path, flags: &str) -> Result<Self> {
        Self::run(Self::command(ports, dir, flags))
    }

    fn run(command: Command) -> Result<Self> {
        let mut run = CapturedRun::start(command)?;
        Ok(Self { summary: up::wait_until_protected(&mut run.process, TEST_TIMEOUT)?, run })
    }

    fn command(ports: &[ReservedPort], dir: &Path, flags: &str) -> Command {
        let mut command = up::command(Command::new(BINARY), &ports[0], dir);
        command.args(flags.split_whitespace());
        command
    }

    fn children(&self) -> Result<Vec<i32>> {
        let processes = std::fs::read_dir("/proc")?.flatten();
        let pids = processes.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let up = self.run.process.id().to_string();
        Ok(pids.filter(|&pid| state_and_parent(pid).is_some_and(|it| it.1 == up)).collect())
    }
}

fn state_and_parent(pid: i32) -> Option<(String, String)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ').map(str::to_owned);
    fields.next().zip(fields.next())
}

fn pid_of(node: &ReservedPort) -> Result<Pid> {
    let info = RawClient::connect(node.address())?.call(&["INFO", "server"])?;
    let pid = info.lines().find_map(|line| line.strip_prefix("process_id:"));
    Pid::from_raw(pid.context("INFO has no process_id")?.parse()?).context("a pid is above 0")
}

fn wait_for_status(at: &ReservedPort, holds: impl Fn(&serde_json::Value) -> bool) -> Result<()> {
    let operator = OperatorCli { binary: BINARY.into(), env: Vec::new() };
    wait_for("the status to change", TEST_TIMEOUT, || {
        let status = operator.status(&at.to_string())?;
        ensure!(holds(&status), "it is {}: {}", status["health"], status["summary"]);
        Ok(())
    })
}

#[test]
fn keys_written_with_redis_cli_outlive_two_nodes() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(8)?, TempDir::new()?);
    let up = Up::start(&ports, dir.path(), "")?;
    let values: Vec<_> = (0..500).map(|number| format!("{number:x}").repeat(1 + number)).collect();
    let sets = values.iter().enumerate().map(|(key, value)| format!("SET key:{key} {value}"));
    assert_eq!(redis_cli(ports[0].number(), &[], &Vec::from_iter(sets))?, ["OK"; 500]);

    for node in [2, 5] {
        let pid = pid_of(&ports[node])?;
        assert!(up.summary.contains(&format!("{}  pid {pid}", ports[node])), "{}", up.summary);
        kill_process(pid, Signal::KILL)?;
        up.run.wait_for(&format!("node{node} (pid {pid}) was killed"))?;
    }

    // redis-cli does not try again when it is sent to a dead node.
    let mut survivors = [0, 1, 3, 4, 6, 7].iter().map(|&node| &ports[node]);
    survivors.try_for_each(|survivor| wait_to_forget(survivor, [&ports[2], &ports[5]]))?;
    let gets: Vec<_> = (0..500).map(|key| format!("GET key:{key}")).collect();
    assert_eq!(redis_cli(ports[0].number(), &[], &gets)?, values);
    wait_for_status(&ports[0], |status| status["health"] == "protected")?;
    assert_eq!(redis_cli(ports[0].number(), &[], &gets)?, values);
    Ok(())
}

fn wait_to_forget(survivor: &ReservedPort, dead: [&ReservedPort; 2]) -> Result<()> {
    wait_for("the dead nodes' slots to move", TEST_TIMEOUT, || {
        let slots = RawClient::connect(survivor.address())?.call(&["CLUSTER", "SLOTS"])?;
        ensure!(dead.iter().all(|port| !slots.contains(&format!("Integer({})", port.number()))));
        Ok(())
    })
}

#[test]
fn the_repair_rate_can_be_given_at_the_start() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(3)?, TempDir::new()?);
    let _up = Up::start(&ports, dir.path(), &format!("{SMALL} --repair-rate 50MiB"))?;
    wait_for_status(&ports[0], |status| status["repair"]["limit_bytes_per_s"] == 50 << 20)
}

#[test]
fn scripts_are_turned_off_on_every_node_by_one_line_of_the_file() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(3)?, TempDir::new()?);
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, "no-scripts = true")?;
    let _up =
        Up::start(&ports, dir.path(), &format!("{SMALL} --config {}", file.path().display()))?;
    for port in &ports {
        let reply = RawClient::connect(port.address())?.call(&["EVAL", "return 1", "0"])?;
        ensure!(reply.contains("turned off"), "EVAL gave {reply}");
    }
    Ok(())
}

#[test]
fn children_end_with_up_however_it_ends() -> Result<()> {
    for signal in [Signal::INT, Signal::TERM, Signal::HUP, Signal::KILL] {
        let (ports, dir) = (ReservedPort::reserve_run(3)?, TempDir::new()?);
        // Under `nohup` it would inherit an ignored SIGHUP, and be right to go on.
        let mut program = Command::new("env");
        program.args(["--default-signal=HUP", BINARY]);
        let mut command = up::command(program, &ports[0], dir.path());
        command.args(SMALL.split_whitespace());
        let mut up = Up::run(command)?;
        let children = up.children()?;
        assert_eq!(children.len(), 4);
        kill_process(pid_of(&ports[1])?, Signal::STOP)?;

        up.run.process.signal(signal);
        assert_eq!(up.run.finish()?.success(), [Signal::INT, Signal::TERM].contains(&signal));
        wait_to_end(&children).with_context(|| format!("after {signal:?}"))?;
    }
    Ok(())
}

fn wait_to_end(children: &[i32]) -> Result<()> {
    wait_for("the children to end", TEST_TIMEOUT, || {
        let lives = |&pid: &i32| state_and_parent(pid).is_some_and(|it| it.0 != "Z");
        ensure!(!children.iter().any(lives), "some outlived `up`");
        Ok(())
    })
}

#[test]
fn a_folder_serves_one_cluster_at_a_time_and_each_starts_empty() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(6)?, TempDir::new()?);
    let mut first = Up::start(&ports, dir.path(), SMALL)?;
    assert_eq!(redis_cli(ports[0].number(), &[], &["SET a 1".into()])?, ["OK"]);
    expect_failure(Up::command(&ports[3..], dir.path(), SMALL), "another `up` is using it")?;
    first.run.process.signal(Signal::TERM);
    first.run.finish()?;

    let _second = Up::start(&ports, dir.path(), SMALL)?;
    assert_eq!(redis_cli(ports[0].number(), &[], &["INCR a".into()])?, ["1"]);
    Ok(())
}

/// The system chose the peer ports of the first run, and may give them to any program afterwards.
#[test]
fn strangers_on_the_peer_ports_of_an_earlier_run_hold_up_no_new_one() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(3)?, TempDir::new()?);
    let mut first = Up::start(&ports, dir.path(), SMALL)?;
    let path = dir.path().join("map.members");
    let members = wait_for("the members to be recorded", TEST_TIMEOUT, || {
        Ok(std::fs::read_to_string(&path)?)
    })?;
    first.run.process.signal(Signal::TERM);
    first.run.finish()?;

    let _strangers = Vec::from_iter(members.lines().skip(3).map(TcpListener::bind));
    Up::start(&ports, dir.path(), SMALL).map(drop)
}

#[test]
fn a_record_of_members_holds_up_no_new_cluster_once_their_directories_are_gone() -> Result<()> {
    let (ports, dir, state) = (ReservedPort::reserve_run(6)?, TempDir::new()?, tmpfs_dir()?);
    let flags = format!("{SMALL} --state-dir {}", state.path().display());
    let mut first = Up::start(&ports, dir.path(), &flags)?;
    let record = state.path().join("map.members");
    wait_for("the members to be recorded", TEST_TIMEOUT, || Ok(record.metadata()?))?;
    first.run.process.signal(Signal::TERM);
    first.run.finish()?;
    for name in ["map", "node0", "node1", "node2"] {
        std::fs::remove_dir_all(state.path().join(name))?;
    }
    Up::start(&ports, dir.path(), &flags).map(drop)
}

#[test]
fn with_a_state_directory_the_same_command_brings_the_data_back() -> Result<()> {
    let (ports, dir, state) = (ReservedPort::reserve_run(6)?, TempDir::new()?, tmpfs_dir()?);
    let flags = format!("{SMALL} --state-dir {}", state.path().display());
    let increments: Vec<_> = (0..100).map(|key| format!("INCR key:{key}")).collect();
    for (count, signal) in [("1", Signal::KILL), ("2", Signal::INT), ("3", Signal::TERM)] {
        std::fs::remove_dir_all(dir.path())?;
        let mut up = Up::start(&ports, dir.path(), &flags)?;
        assert_eq!(redis_cli(ports[0].number(), &[], &increments)?, [count; 100]);
        wait_for_status(&ports[0], |status| status["nodes"].as_array().map(Vec::len) == Some(3))?;
        let rival = Up::command(&ports[3..], &dir.path().join("rival"), &flags);
        expect_failure(rival, "choose another --state-dir: another `up` is using it")?;
        let children = up.children()?;
        up.run.process.signal(signal);
        up.run.finish()?;
        wait_to_end(&children)?;
    }
    Ok(())
}

#[test]
fn killed_nodes_come_back_with_their_data_by_the_commands_that_up_prints() -> Result<()> {
    let (ports, dir, state) = (ReservedPort::reserve_run(3)?, TempDir::new()?, tmpfs_dir()?);
    let flags = format!("{SMALL} --state-dir {}", state.path().display());
    let up = Up::start(&ports, dir.path(), &flags)?;
    let increments: Vec<_> = (0..100).map(|key| format!("INCR key:{key}")).collect();
    assert_eq!(redis_cli(ports[0].number(), &[], &increments)?, ["1"; 100]);

    // Two deaths are more than this code's parity covers.
    for node in [1, 2] {
        kill_process(pid_of(&ports[node])?, Signal::KILL)?;
        up.run.wait_for(&format!("--state-dir {}/node{node}\n", state.path().display()))?;
    }
    wait_for_status(&ports[0], |status| status["health"] == "unavailable")?;
    let printed = up.run.process.log();
    let hints = printed.split("To start it again on its directory:\n").skip(1);
    let words = hints.filter_map(|hint| Some(hint.lines().next()?.trim().split_once(' ')?.1));
    let restarted: Result<Vec<_>> = words.map(stripewell).map(CapturedRun::start).collect();
    assert_eq!(restarted.as_ref().map(Vec::len).ok(), Some(2), "{printed}");
    for port in &ports {
        wait_for_status(port, |status| status["health"] == "protected")?;
    }
    assert_eq!(redis_cli(ports[0].number(), &[], &increments)?, ["2"; 100]);
    Ok(())
}

#[test]
fn without_a_folder_or_a_state_directory_nothing_is_left_behind() -> Result<()> {
    let (ports, temp) = (ReservedPort::reserve_run(3)?, TempDir::new()?);
    let mut command = stripewell(&format!("up {SMALL} --port {}", ports[0].number()));
    command.env("TMPDIR", temp.path());
    let mut run = CapturedRun::start(command)?;
    up::wait_until_protected(&mut run.process, TEST_TIMEOUT)?;
    assert_eq!(temp.path().read_dir()?.count(), 1);
    run.process.signal(Signal::INT);
    run.finish()?;
    assert_eq!(temp.path().read_dir()?.count(), 0);
    Ok(())
}

#[test]
fn clusters_at_neighbouring_ports_keep_apart() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(6)?, TempDir::new()?);
    let _low = Up::start(&ports, &dir.path().join("low"), SMALL)?;
    let _high = Up::start(&ports[3..], &dir.path().join("high"), SMALL)?;
    for first in [&ports[0], &ports[3]] {
        assert_eq!(redis_cli(first.number(), &[], &["INCR a".into()])?, ["1"]);
    }
    Ok(())
}

#[test]
fn the_suggested_command_adds_a_node() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(4)?, TempDir::new()?);
    let up = Up::start(&ports, dir.path(), SMALL)?;
    let (_, suggestion) = up.summary.split_once("Add a node\n").context("none is suggested")?;
    let (_program, words) = suggestion.trim().split_once(' ').context("it is a command")?;
    let _node = CapturedRun::start(stripewell(words.lines().next().unwrap_or_default()))?;
    wait_for_status(&ports[0], |status| status["nodes"].as_array().map(Vec::len) == Some(4))
}

#[test]
fn what_cannot_work_is_refused_at_once() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(8)?, TempDir::new()?);
    let up = |flags| Up::command(&ports, dir.path(), flags);
    expect_failure(up("--nodes 5"), "raise --nodes to 6")?;
    expect_failure(up("--nodes-per-host 2"), "raise --nodes to 12")?;
    expect_failure(up("--racks 2"), "raise --racks")?;
    expect_failure(up("--stripes 5000"), "--stripes must be")?;
    expect_failure(up("--stripes 513 --memory 64MiB"), "lower --stripes to 512")?;
    expect_failure(stripewell("up --port 65530"), "lower --port")?;
    let _squatter = TcpListener::bind(ports[5].address())?;
    expect_failure(up(""), &format!("{} is in use", ports[5])).map(drop)
}

#[test]
fn a_map_that_up_did_not_make_is_left_alone() -> Result<()> {
    let (ports, dir) = (ReservedPort::reserve_run(3)?, TempDir::new()?);
    std::fs::create_dir(dir.path().join("map"))?;
    expect_failure(Up::command(&ports, dir.path(), SMALL), "choose another --dir")?;
    assert!(dir.path().join("map").exists());
    Ok(())
}
