//! The command line of each process.

use std::process::Command;

use crate::{ProcessId, StoreKind, SupervisedProcess, TestCluster, etcd};

impl TestCluster {
    pub(crate) fn command_for(&self, process: ProcessId) -> Command {
        let mut command = match process {
            ProcessId::Node(index) => self.node_command(index),
            ProcessId::Controller(index) => self.controller_command(index),
            ProcessId::Etcd(index) => etcd::command(index, &self.etcd_members(), self.dir()),
        };
        command.args(&self.supervised(process).flags);
        command.env("XDG_STATE_HOME", self.dir());
        command
    }

    /// The client URLs of etcd's members, separated by commas.
    pub fn etcd_urls(&self) -> String {
        let urls = self
            .etcd_members()
            .into_iter()
            .map(|supervised| format!("http://{}", supervised.client));
        urls.collect::<Vec<_>>().join(",")
    }

    fn etcd_members(&self) -> Vec<&SupervisedProcess> {
        (0..etcd::MEMBERS).map(|index| self.supervised(ProcessId::Etcd(index))).collect()
    }

    fn node_command(&self, index: usize) -> Command {
        let (plan, supervised) = (self.plan(), self.supervised(ProcessId::Node(index)));
        let controllers: Vec<_> = (0..plan.controllers())
            .map(|index| self.supervised(ProcessId::Controller(index)).advertised().to_string())
            .collect();
        let mut command = self.operator().command(&["node"]);
        command.args(["--listen", &supervised.client.to_string()]);
        command.args(["--peer-listen", &supervised.peer.to_string()]);
        command.args(["--peer-advertise", &supervised.advertised().to_string()]);
        command.args(["--http", &supervised.http.to_string()]);
        command.args(["--controller", &controllers.join(",")]);
        command.args(["--host", &format!("host{}", plan.host_of(index))]);
        if let Some(rack) = plan.rack_of(index) {
            command.args(["--rack", &format!("rack{rack}")]);
        }
        if let Some(state_dir) = self.state_dir(index) {
            command.arg("--state-dir").arg(state_dir);
        }
        command.args(&plan.node_flags);
        command
    }

    fn controller_command(&self, index: usize) -> Command {
        let (plan, supervised) = (self.plan(), self.supervised(ProcessId::Controller(index)));
        let mut command = self.operator().command(&["controller"]);
        command.args([
            "--listen",
            &supervised.peer.to_string(),
            "--http",
            &supervised.http.to_string(),
        ]);
        command.args(["--code", &format!("{}+{}", plan.k, plan.m)]);
        command.args(["--nodes", &plan.nodes.to_string()]);
        match plan.store {
            StoreKind::File => command.arg("--dir").arg(self.dir().join("map")),
            StoreKind::Etcd { .. } => command.args(["--etcd", &self.etcd_urls()]),
        };
        if let Some(lanes) = plan.lanes_per_node
            && !plan.controller_flags.iter().any(|flag| flag.starts_with("--stripes"))
        {
            let code = cluster::ErasureCode { k: plan.k as u8, m: plan.m as u8 };
            command.args(["--stripes", &code.stripes_for(lanes * plan.nodes).to_string()]);
        }
        command.args(&plan.controller_flags);
        command.env("STRIPEWELL_SUSPECTS", self.suspects_path());
        if plan.breakable_links {
            command.env("STRIPEWELL_LOG", crate::moves::LOG_FILTER);
        }
        command
    }
}
