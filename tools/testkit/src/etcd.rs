//! Runs a real etcd cluster.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;

use crate::supervised::SupervisedProcess;

/// The number of members in the etcd cluster.
pub const MEMBERS: usize = 3;

/// The command that starts one of `members`, or restarts it on its existing data.
pub fn command(index: usize, members: &[&SupervisedProcess], dir: &Path) -> Command {
    let url = |supervised: &SupervisedProcess| format!("http://{}", supervised.peer);
    let all: Vec<_> = members
        .iter()
        .enumerate()
        .map(|(i, supervised)| format!("e{i}={}", url(supervised)))
        .collect();
    let (clients, peers) = (format!("http://{}", members[index].client), url(members[index]));
    let mut command = Command::new("etcd");
    command.args(["--name", &format!("e{index}"), "--initial-cluster", &all.join(",")]);
    command.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
    command.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
    command.args(["--heartbeat-interval", "50", "--election-timeout", "500"]);
    command.arg("--data-dir").arg(dir.join(format!("etcd{index}")));
    command
}

/// Whether this member reports that it is the leader.
pub fn leads(member: &SupervisedProcess) -> Result<bool> {
    let mut stream = TcpStream::connect(member.client.address())?;
    stream.set_read_timeout(Some(Duration::from_secs(1)))?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics)?;
    Ok(metrics.contains("\netcd_server_is_leader 1"))
}
