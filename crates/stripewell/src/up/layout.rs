//! The addresses and command lines of the local cluster's processes.

use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, anyhow, ensure};
use cluster::{CodeAdvice, ErasureCode, TooFewDataLanes};
use socket2::Socket;

use super::work_dir::{WorkDir, node_state_dir};
use super::{DEFAULT_PORT, UpArgs};

/// The ports of the controller and its page, for a cluster at the default client port. For any
/// other cluster the system picks them, since no fixed offset could avoid every neighbouring
/// cluster.
const DEFAULT_CONTROLLER_PORTS: [u16; 2] = [6999, 6998];

/// The addresses of a cluster.
pub struct LocalLayout<'a> {
    /// The options of `up`.
    pub args: &'a UpArgs,
    /// Where the controller listens for nodes and operators.
    pub controller: SocketAddr,
    /// Where the controller serves its page.
    pub dashboard: SocketAddr,
    /// Bound sockets that keep the system from reusing the ports before the children bind them.
    _controller_ports: [Socket; 2],
    client_ports: Vec<Socket>,
}

impl<'a> LocalLayout<'a> {
    /// Checks that the cluster can be formed, and reserves its ports.
    pub fn reserve(args: &'a UpArgs) -> anyhow::Result<Self> {
        check_domains(args)?;
        let last = u16::try_from(usize::from(args.port).saturating_add(args.nodes - 1)).ok();
        let last = last.context("the last node's port would be above 65535: lower --port")?;
        check_stripes(args)?;
        let client_ports = (args.port..=last).map(|port| auth::reserve(loopback(port), "--port"));
        let client_ports = client_ports.collect::<anyhow::Result<_>>()?;

        let [controller, page] = DEFAULT_CONTROLLER_PORTS.map(|friendly| {
            let reserve = |port| auth::reserve(loopback(port), "--port");
            reserve(if args.port == DEFAULT_PORT { friendly } else { 0 }).or_else(|_| reserve(0))
        });
        let (controller, page) = (controller?, page?);
        Ok(Self {
            args,
            controller: address_of(&controller)?,
            dashboard: address_of(&page)?,
            _controller_ports: [controller, page],
            client_ports,
        })
    }

    /// Ends the reservation of the client ports, so that a killed node's port is free for reuse.
    pub fn release_client_ports(&mut self) {
        self.client_ports.clear();
    }

    /// Where a node listens for clients.
    pub fn client(&self, node: usize) -> SocketAddr {
        loopback(self.args.port.saturating_add(node as u16))
    }

    /// The command line of the controller.
    pub fn controller_args(&self, work_dir: &WorkDir) -> Vec<OsString> {
        let UpArgs { code, nodes, stripes, compress, .. } = self.args;
        let flags = [
            ("--listen", Some(self.controller.to_string())),
            ("--http", Some(self.dashboard.to_string())),
            ("--code", Some(code.to_string())),
            ("--nodes", Some(nodes.to_string())),
            ("--cluster", self.args.cluster.map(|id| id.to_string())),
            ("--stripes", stripes.map(|stripes| stripes.to_string())),
            ("--repair-rate", self.args.repair_rate.map(|rate| rate.to_string())),
            ("--compress", compress.map(|mode| mode.to_string())),
        ];
        let mut words = self.words("controller", flags.into_iter().chain(self.args.backup.flags()));
        words.extend(["--dir".into(), work_dir.map().into()]);
        words
    }

    /// The command line of a node.
    pub fn node_args(&self, node: usize) -> Vec<OsString> {
        let UpArgs { nodes_per_host, racks, memory, confirm_reads, .. } = *self.args;
        let host = node / nodes_per_host;
        let flags = [
            ("--controller", Some(self.controller.to_string())),
            ("--listen", Some(self.client(node).to_string())),
            ("--host", Some(format!("host{host}"))),
            ("--rack", racks.map(|racks| format!("rack{}", host % racks))),
            ("--memory", memory.map(|bytes| bytes.to_string())),
        ];
        let mut words = self.words("node", flags);
        if let Some(state_dir) = &self.args.state_dir {
            words.extend(["--state-dir".into(), node_state_dir(state_dir, node).into()]);
        }
        words.extend(confirm_reads.then(|| "--confirm-reads".into()));
        words.extend(self.args.no_scripts.then(|| "--no-scripts".into()));
        words
    }

    fn words(
        &self,
        verb: &str,
        flags: impl IntoIterator<Item = (&'static str, Option<String>)>,
    ) -> Vec<OsString> {
        let given =
            flags.into_iter().filter_map(|(flag, value)| Some([flag.into(), value?.into()]));
        let files = self.args.auth.flags().map(|(flag, file)| [flag.into(), file.into()]);
        std::iter::once(verb.into()).chain(given.chain(files).flatten()).collect()
    }
}

/// A controller would wait for nodes with more memory, but here none is coming.
fn check_stripes(args: &UpArgs) -> anyhow::Result<()> {
    let Some((stripes, memory_bytes)) = args.stripes.zip(args.memory) else { return Ok(()) };
    let firsts = (0..args.nodes).step_by(args.nodes_per_host).rev();
    let host_sizes =
        Vec::from_iter(firsts.map(|first| (args.nodes - first).min(args.nodes_per_host) as u64));
    let most = cluster::most_stripes(memory_bytes, &host_sizes, args.code);
    ensure!(
        stripes as u64 <= most,
        "every lane takes memory even while it is empty: lower --stripes to {most}, or raise --memory"
    );
    Ok(())
}

/// A controller would wait for more hosts or racks, but here no more are coming.
fn check_domains(args: &UpArgs) -> anyhow::Result<()> {
    let (code @ ErasureCode { k, m }, hosts) =
        (args.code, args.nodes.div_ceil(args.nodes_per_host));
    code.check_allowed(Some(hosts))
        .map_err(|error| anyhow!("{error}. {}", TooFewDataLanes::HOW_TO_MOVE_DATA))?;
    let width = usize::from(k + m);
    ensure!(
        hosts >= width,
        "a {code} stripe needs {width} hosts, and there would be {hosts}: \
         raise --nodes to {}, or {}",
        width.saturating_mul(args.nodes_per_host),
        CodeAdvice { hosts: Some(hosts) }
    );
    let fewest = width.div_ceil(usize::from(m));
    ensure!(
        args.racks.is_none_or(|racks| racks >= fewest),
        "a {code} stripe survives the loss of a rack only if it spans {fewest}: raise --racks"
    );
    Ok(())
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn address_of(socket: &Socket) -> anyhow::Result<SocketAddr> {
    socket.local_addr()?.as_socket().context("a TCP socket has an IP address")
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::{Cli, CliCommand};

    /// The servers declare their flags in other crates, where one could be renamed unnoticed.
    #[test]
    fn the_servers_accept_every_flag_that_up_can_give_them() -> anyhow::Result<()> {
        let ports = testkit::ReservedPort::reserve_run(3)?;
        let words = format!(
            "stripewell up --port {} --nodes 3 --code 2+1 --memory 1GiB --racks 3 --stripes 4 \
             --repair-rate 1MiB \
             --confirm-reads --secret-file a --password-file b \
             --tls-ca c --tls-cert d --tls-key e --acl-file g --tls-client-ca h --state-dir f --backup i",
            ports[0].number()
        );
        let CliCommand::Up(args) = Cli::try_parse_from(words.split(' '))?.command else {
            unreachable!("the command is `up`");
        };
        let dir = tempfile::tempdir()?;
        let (layout, work_dir) =
            (LocalLayout::reserve(&args)?, WorkDir::lock(Some(dir.path()), None)?);
        for words in [layout.controller_args(&work_dir), layout.node_args(0)] {
            Cli::try_parse_from(std::iter::once("stripewell".into()).chain(words))?;
        }
        Ok(())
    }
}
