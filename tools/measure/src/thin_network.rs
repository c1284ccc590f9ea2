//! Hosts on one machine, each a network namespace whose link to a common bridge can be made thin.
//!
//! The namespaces belong to a user namespace of their own, so no privilege is needed. They have no
//! names, and vanish with their last process.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use testkit::{ChildProcess, TEST_TIMEOUT, wait_for};

/// The address of the bridge, in the namespace where controllers and clients run.
pub const HUB_IP: &str = "10.9.0.254";

pub struct ThinNetwork {
    pub hub: Namespace,
    pub hosts: Vec<Namespace>,
}

impl ThinNetwork {
    pub fn new(host_count: usize, log: &Path) -> anyhow::Result<Self> {
        let mut unshare = Command::new("unshare");
        unshare.arg("--map-root-user");
        let hub = Namespace::new(unshare, log)?;
        hub.run(&format!(
            "ip link set lo up; ip link add br0 up type bridge; ip addr add {HUB_IP}/24 dev br0"
        ))?;
        let add_host = |index| {
            let host = Namespace::new(hub.command("unshare"), log)?;
            let (pid, ip) = (host.keeper.id(), Self::ip(index));
            hub.run(&format!(
                "ip link add v{index} up master br0 type veth peer eth0 netns {pid}"
            ))?;
            host.run(&format!(
                "ip link set lo up; ip link set eth0 up; ip addr add {ip}/24 dev eth0"
            ))?;
            Ok(host)
        };
        let hosts = (0..host_count).map(add_host).collect::<anyhow::Result<_>>()?;
        Ok(Self { hub, hosts })
    }

    pub fn ip(host: usize) -> String {
        format!("10.9.0.{}", host + 1)
    }

    /// Has the hosts reach each other through the hub. With hundreds of hosts, their broadcasts to
    /// find each other would otherwise flood the bridge, and overflow the kernel's table of neighbours.
    pub fn route_through_hub(&self) -> anyhow::Result<()> {
        self.hub.run(
            "sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 \
             net.ipv4.conf.br0.send_redirects=0",
        )?;
        let routes = format!(
            "ip route add {HUB_IP} dev eth0; ip route replace 10.9.0.0/24 via {HUB_IP} dev eth0"
        );
        self.hosts.iter().try_for_each(|host| host.run(&routes))
    }

    /// Gives the hub one more address.
    pub fn add_hub_ip(&self, ip: &str) -> anyhow::Result<()> {
        self.hub.run(&format!("ip addr add {ip}/24 dev br0"))
    }

    /// Limits every host's link, each way. Packets queue for up to half a second, and are then dropped.
    pub fn limit_links(&self, mbit_per_s: usize) -> anyhow::Result<()> {
        self.run_at_both_ends(&format!("tc qdisc add dev $DEV root {}", bucket(mbit_per_s)))
    }

    /// The same, for links that are like tunnels: a packet may be very long, and takes as much time as
    /// `packet_bytes` more would.
    pub fn limit_tunnels(&self, mbit_per_s: usize, packet_bytes: usize) -> anyhow::Result<()> {
        self.run_at_both_ends(&format!(
            "ip link set $DEV mtu 60000; tc qdisc add dev $DEV root stab overhead {packet_bytes} {}",
            bucket(mbit_per_s)
        ))
    }

    /// Runs `script` at each end of every host's link, with that end's name in `DEV`.
    fn run_at_both_ends(&self, script: &str) -> anyhow::Result<()> {
        for (index, host) in self.hosts.iter().enumerate() {
            self.hub.run(&format!("DEV=v{index}; {script}"))?;
            host.run(&format!("DEV=eth0; {script}"))?;
        }
        Ok(())
    }
}

fn bucket(mbit_per_s: usize) -> String {
    format!("tbf rate {mbit_per_s}mbit burst 128k latency 500ms")
}

pub struct Namespace {
    /// A process that does nothing but keep the namespace in being.
    keeper: ChildProcess,
}

impl Namespace {
    fn new(mut unshare: Command, log: &Path) -> anyhow::Result<Self> {
        unshare.args(["--net", "sleep", "infinity"]);
        let keeper = ChildProcess::spawn(unshare, log)?;
        wait_for("a network namespace", TEST_TIMEOUT, || {
            let program = std::fs::read_to_string(format!("/proc/{}/comm", keeper.id()))?;
            ensure!(program == "sleep\n", "{}", keeper.log());
            Ok(())
        })?;
        Ok(Self { keeper })
    }

    /// A command that runs `program` in the namespace.
    pub fn command(&self, program: impl AsRef<Path>) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--target", &self.keeper.id().to_string()]);
        command.args(["--user", "--net", "--preserve-credentials"]).arg(program.as_ref());
        command
    }

    fn run(&self, script: &str) -> anyhow::Result<()> {
        // Debian keeps `tc` off the path of ordinary users.
        let script = format!("PATH=$PATH:/usr/sbin; {script}");
        let output = self.command("sh").args(["-ec", &script]).output().context("no nsenter")?;
        ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}

/// Nothing outside the namespaces can reach these processes. The secret has their links encrypted, as
/// they would be in production.
pub fn with_credentials(mut command: Command) -> Command {
    command.env("STRIPEWELL_SECRET", "5e".repeat(32));
    command.env("STRIPEWELL_PASSWORD", "a-password-of-no-value");
    command
}
