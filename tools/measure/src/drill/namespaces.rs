//! A whole drill on one machine. Each server has a network namespace behind a thin link.

use std::fs;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use testkit::ChildProcess;

use super::outcome::DrillOutcome;
use crate::machine::CoreSet;
use crate::thin_network::{Namespace, ThinNetwork};

const CONTROLLERS: usize = 3;
/// Once a machine has failed, the others get this long to notice, and to remove their files.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct NamespaceDrill {
    /// How many servers there are
    #[arg(long, value_parser = clap::value_parser!(u8).range(8..=250))]
    pub hosts: u8,
    /// How many loaders there are. Each has a core to itself
    #[arg(long, default_value_t = 2)]
    pub loaders: usize,
    /// How many cores the three controllers share with etcd. With 0, every machine may use every core
    #[arg(long, default_value_t = 2)]
    pub controller_cores: usize,
    /// The speed of each server's link, each way
    #[arg(long)]
    pub link_mbit: usize,
    /// Make the links like tunnels, in which a packet of any length also costs this many bytes
    #[arg(long)]
    pub packet_bytes: Option<usize>,
    /// A new directory, for every machine's record and logs
    #[arg(long, value_name = "DIR")]
    pub records: PathBuf,
    /// The other flags of `drill`
    #[arg(last = true)]
    pub drill_flags: Vec<String>,
}

impl NamespaceDrill {
    pub fn run(&self) -> anyhow::Result<DrillOutcome> {
        let hosts = usize::from(self.hosts);
        let cores = CoreSet::allowed()?.split(self.loaders);
        let cores =
            cores.and_then(|(first, rest)| Some((first, rest.split(self.controller_cores)?)));
        let (loader_cores, (controller_cores, server_cores)) = match self.controller_cores {
            0 => (CoreSet::allowed()?, (CoreSet::allowed()?, CoreSet::allowed()?)),
            _ => cores.context("the loaders and the controllers leave no core for the servers")?,
        };

        fs::create_dir_all(&self.records)?;
        let network = ThinNetwork::new(hosts, &self.records.join("network.log"))?;
        network.route_through_hub()?;
        match self.packet_bytes {
            Some(bytes) => network.limit_tunnels(self.link_mbit, bytes)?,
            None => network.limit_links(self.link_mbit)?,
        }
        let servers = Vec::from_iter((0..hosts).map(ThinNetwork::ip));
        let controllers = Vec::from_iter((hosts..hosts + CONTROLLERS).map(ThinNetwork::ip));
        let loaders = Vec::from_iter((0..self.loaders).map(|index| format!("loader{index}")));
        controllers.iter().try_for_each(|ip| network.add_hub_ip(ip))?;

        let start = |name: &String, namespace: &Namespace, cores: &CoreSet| {
            let pinned = cores.command(std::env::current_exe()?);
            let mut command = namespace.command(pinned.get_program());
            command.args(pinned.get_args()).args(["drill", "--me", name]);
            command.args(["--controllers", &controllers.join(",")]);
            command.args(["--servers", &servers.join(",")]);
            command.args(["--loaders", &loaders.join(",")]);
            command.arg("--records").arg(&self.records).args(&self.drill_flags);
            // No node has a core to spare here.
            command.env("STRIPEWELL_IO_THREADS", "0");
            let log = self.records.join(format!("{name}.log"));
            ChildProcess::spawn(crate::thin_network::with_credentials(command), &log)
        };
        let mut machines = (controllers
            .iter()
            .map(|it| start(it, &network.hub, &controller_cores)))
        .chain(loaders.iter().map(|it| start(it, &network.hub, &loader_cores)))
        .chain(servers.iter().zip(&network.hosts).map(|(it, at)| start(it, at, &server_cores)))
        .collect::<anyhow::Result<Vec<_>>>()?;

        wait_for_end(&mut machines);
        machines.retain_mut(has_failed);
        let reasons = machines.iter().map(ChildProcess::log);
        let causes = reasons.filter(|reason| !reason.contains("has left the drill")).take(3);
        ensure!(machines.is_empty(), "the drill failed: {}", String::from_iter(causes));
        DrillOutcome::read(&self.records)
    }
}

fn has_failed(machine: &mut ChildProcess) -> bool {
    machine.ended().is_some_and(|status| !status.success())
}

fn wait_for_end(machines: &mut [ChildProcess]) {
    let mut all_well_at = Instant::now();
    while machines.iter_mut().any(|machine| machine.ended().is_none()) {
        if !machines.iter_mut().any(has_failed) {
            all_well_at = Instant::now();
        } else if all_well_at.elapsed() > CLEANUP_TIMEOUT {
            return;
        }
        thread::sleep(Duration::from_millis(200));
    }
}
