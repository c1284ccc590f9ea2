//! Settings by flag, environment and file.

use std::process::Command;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tempfile::{NamedTempFile, TempDir};
use testkit::program::{CapturedRun, expect_failure};
use testkit::{ReservedPort, TEST_TIMEOUT, wait_for};

use crate::program::stripewell;

const NODE: &str = "node --listen 0 --controller 127.0.0.1:1";

fn file(text: &str) -> Result<NamedTempFile> {
    let file = NamedTempFile::new()?;
    std::fs::write(&file, text)?;
    Ok(file)
}

fn configured(words: &str, file: &NamedTempFile) -> Command {
    stripewell(&format!("{words} --config {}", file.path().display()))
}

#[test]
fn a_flag_overrides_the_environment_which_overrides_the_file() -> Result<()> {
    let shared = "host = 'shared'\ncontroller = ['127.0.0.1:1', '127.0.0.1:2']\ncode = '4+2'\n";
    let own = file(&format!("{shared}[node]\nhost = 'table'\n[up]\nport = 1"))?;
    for (file, variable, flag, winner) in [
        (&file(shared)?, None, "", "shared"),
        (&own, None, "", "table"),
        (&own, Some("variable"), "", "variable"),
        (&own, Some("variable"), "--host flag", "flag"),
    ] {
        let mut command = configured(&format!("node --listen 0 {flag}"), file);
        command.envs(variable.map(|host| ("STRIPEWELL_HOST", host)));
        let log = CapturedRun::start(command)?.wait_for("controller at 127.0.0.1:2")?;
        assert!(log.contains(&format!("host={winner}")), "{log}");
    }
    Ok(())
}

#[test]
fn a_switch_can_be_set_anywhere() -> Result<()> {
    let exposed = "node --controller 127.0.0.1:1 --listen 0.0.0.0:0 --advertise 127.0.0.1:2";
    let (on, off) = (file("insecure = true")?, file("insecure = false")?);
    let with_variable = |file, value| {
        let mut command = configured(exposed, file);
        command.env("STRIPEWELL_INSECURE", value);
        command
    };
    CapturedRun::start(configured(exposed, &on))?.wait_for("node started")?;
    CapturedRun::start(with_variable(&off, "1"))?.wait_for("node started")?;
    expect_failure(configured(exposed, &off), "--insecure")?;
    expect_failure(with_variable(&on, "0"), "--insecure").map(drop)
}

#[test]
fn a_mistake_in_the_file_is_named_with_its_remedy() -> Result<()> {
    for (text, advice) in [
        ("memroy = '2GiB'", "`memroy` is not a setting of `node`, which has: "),
        ("[node]\ncode = '4+2'", "`code` is not a setting of `node`"),
        ("[controller]\nno-scripts = true", "move it under [node]"),
        ("state-dir = false", "it is no switch"),
        ("[nodes]", "[nodes] names no command"),
        ("memory = 'lots'", "memory = lots: write a size such as"),
        ("memory = 2", "at least 16MiB"),
        ("confirm-reads = 'yes'", "write true or false"),
        ("memory = 2GiB", "line 1"),
        ("secret = 'hunter2'", "set `secret-file`"),
        ("secret = hunter2", "line 1"),
    ] {
        let file = file(text)?;
        let printed = expect_failure(configured(NODE, &file), advice)?;
        assert!(printed.contains(&file.path().display().to_string()), "{printed}");
        assert!(!printed.contains("hunter2"), "{printed}");
    }
    Ok(())
}

#[test]
fn a_mistake_in_the_flags_is_named_with_its_remedy() -> Result<()> {
    let port = ReservedPort::reserve()?;
    let node = |flags: &str| stripewell(&format!("node --controller 127.0.0.1:1 {flags}"));
    for (flags, advice) in [
        ("--controller nowhere", "write HOST:PORT"),
        ("--listen 0.0.0.0:0 --insecure", "give --advertise"),
        ("--listen 192.0.2.1:7000 --insecure", "not an address of this machine: change --listen"),
        (&format!("--listen {port} --peer-listen {port}"), "change --peer-listen"),
        ("--secret-file /nowhere", "cannot read --secret-file /nowhere"),
        ("--password-file /dev/null", "is empty"),
        ("--tls-cert cert.pem", "--tls-key"),
        ("--tls-ca /dev/null", "must be certificates in PEM"),
        ("--config /nowhere", "cannot read the settings in /nowhere"),
    ] {
        expect_failure(node(flags), advice)?;
    }
    expect_failure(stripewell("up --code 12+2"), "from 2 to 10").map(drop)
}

#[test]
fn a_code_with_no_more_data_than_parity_is_refused_with_one_to_use() -> Result<()> {
    expect_failure(stripewell("up --nodes 4 --code 2+2"), "on 4 hosts, use --code 3+1")?;
    expect_failure(stripewell("up --nodes 10 --nodes-per-host 2 --code 2+3"), "use --code 3+2")?;
    let scratch = tempfile::tempdir()?;
    let dir = scratch.path().join("map");
    let words = format!("controller --listen 127.0.0.1:0 --dir {} --code 3+3", dir.display());
    for advice in ["4+2 from 6 hosts", "`stripewell restore`"] {
        expect_failure(stripewell(&words), advice)?;
    }
    ensure!(!dir.exists(), "the controller has made a store");
    Ok(())
}

#[test]
fn the_example_file_suits_every_command() -> Result<()> {
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/stripewell.toml");
    let dir = TempDir::new()?;
    let missing = dir.path().join("secret").display().to_string();
    for command in ["node", "controller", "status", "drain 127.0.0.1:1", "set repair-rate 1MiB"] {
        // The secret is the first thing that is looked at once the settings have passed.
        let words = format!("{command} --config {example} --secret-file {missing}");
        expect_failure(stripewell(&words), &format!("cannot read --secret-file {missing}"))?;
    }
    Ok(())
}

#[test]
fn an_operator_goes_to_the_nodes_controllers_unless_it_is_given_a_node() -> Result<()> {
    let file = file("[node]\ncontroller = ['127.0.0.1:1']")?;
    let printed = expect_failure(configured("status", &file), "no controller answers")?;
    assert!(printed.contains("127.0.0.1:1"), "{printed}");
    let printed = expect_failure(configured("status --at 127.0.0.1:2", &file), "127.0.0.1:2")?;
    assert!(!printed.contains("127.0.0.1:1"), "{printed}");
    Ok(())
}

#[test]
fn an_inner_command_takes_settings_as_its_outer_one_does() -> Result<()> {
    let file = file("[node]\ncontroller = ['127.0.0.1:1']")?;
    let mut list = stripewell("backup list");
    list.env("STRIPEWELL_CONFIG", file.path());
    expect_failure(list, "127.0.0.1:1")?;
    expect_failure(configured("backup verify", &file), "127.0.0.1:1")?;
    let printed = expect_failure(configured("backup list --at 127.0.0.1:2", &file), "127.0.0.1:2")?;
    assert!(!printed.contains("127.0.0.1:1"), "{printed}");
    Ok(())
}

#[test]
fn a_node_finds_its_controller_by_name_and_stops_on_a_signal() -> Result<()> {
    let (port, dir) = (ReservedPort::reserve()?, TempDir::new()?);
    let (address, dir) = (format!("localhost:{}", port.number()), dir.path().display());
    let controller = format!("controller --listen {address} --dir {dir} --code 2+1 --nodes 3");
    let _controller = CapturedRun::start(stripewell(&controller))?;
    let controllers = format!("no-such-host.invalid:1,{address}");
    let node = |host| format!("node --listen 0 --controller {controllers} --host {host}");
    let nodes = ["a", "b", "c"].map(|host| CapturedRun::start(stripewell(&node(host))));
    wait_for("the cluster to form", TEST_TIMEOUT, || {
        let status = stripewell(&format!("status --json --controller {address}")).output()?;
        let status: serde_json::Value = serde_json::from_slice(&status.stdout)?;
        ensure!(status["health"] == "protected");
        Ok(())
    })?;
    for node in nodes {
        let mut node = node?;
        node.process.signal(Signal::TERM);
        assert!(node.finish()?.success());
    }
    Ok(())
}
