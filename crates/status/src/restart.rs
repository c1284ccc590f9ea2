//! Which nodes should be restarted, which are coming back, and whether one more may be stopped.

use std::collections::BTreeSet;

use cluster::MemberState;

use crate::format::addresses;
use crate::{ClusterStatus, Health, NodeStatus, pluralize};

impl ClusterStatus {
    /// The absent nodes whose state directories may hold lanes that the map still counts on.
    pub fn restartable_nodes(&self) -> Vec<&NodeStatus> {
        self.awaited_nodes().filter(|node| node.away && node.needed_lanes() > 0).collect()
    }

    /// Takes back `Protected` while a running node has lost its lanes' files. That is a failure, which only
    /// shows at its next start, so it must count until the lanes have moved.
    pub fn add_lost_files(&mut self) {
        let has_lost_files = |node: &&NodeStatus| {
            node.living && node.stats.as_ref().is_some_and(|stats| stats.has_lost_files)
        };
        let nodes = Vec::from_iter(self.nodes.iter().filter(has_lost_files));
        if self.health == Health::Protected && !nodes.is_empty() {
            self.summary = format!(
                "The state directory of {} has been removed or spoiled, or could take no new file, so a \
                 restart there would be a failure. Drain and restart each such node, and cancel the drain.",
                addresses(&nodes)
            );
            self.health = Health::Degraded;
        }
    }

    /// Whether every stripe is protected, even if a node has lost its files.
    pub fn has_all_parity(&self) -> bool {
        self.health <= Health::Degraded
            && self.stripes.iter().all(|stripe| stripe.health == Health::Protected)
    }

    pub(crate) fn catching_up_nodes(&self) -> Vec<&NodeStatus> {
        self.nodes.iter().filter(|node| node.catching_up_lanes > 0).collect()
    }

    /// The absent nodes that keep their lanes, and at whose address no other process has joined.
    fn awaited_nodes(&self) -> impl Iterator<Item = &NodeStatus> {
        let living = self.nodes.iter().filter(|node| node.living);
        let taken: BTreeSet<_> = living.map(|node| &node.address).collect();
        self.nodes.iter().filter(move |node| node.keeps_lanes && !taken.contains(&node.address))
    }

    /// Checks that by this status the cluster has got over every earlier stop, so that one more host may go.
    /// Both `safe-to-stop` and `/readyz` ask this.
    ///
    /// A status does not show a failure at once. The answer must stay the same for
    /// [`STOP_CONFIRMATION_PERIOD`](cluster::timeouts::STOP_CONFIRMATION_PERIOD).
    pub fn check_may_lose_a_host(&self) -> Result<(), String> {
        if !self.has_all_parity() {
            return Err(format!("the cluster is {}. {}", self.health, self.summary));
        }
        if let Some(reason) = &self.suspended_reason {
            return Err(reason.clone());
        }
        if let Some(address) = self.waiting.first() {
            return Err(format!("{address} is joining"));
        }
        // Such a node may keep its lanes for seconds, until its clients' watches have ended.
        if let Some(address) = self.stopping.first() {
            return Err(format!("{address} is stopping"));
        }
        let catching_up = self.catching_up_nodes();
        if !catching_up.is_empty() {
            return Err(format!("lanes are being given back to {}", addresses(&catching_up)));
        }
        // A small node is rebuilt sooner than it is restarted. It stays listed for a few seconds.
        // A silent one has not been seen to stop, and stays listed for as long as only a controller reaches it.
        let may_be_restarting =
            |node: &&NodeStatus| !node.draining && node.state != MemberState::Silent;
        if let Some(node) = self.awaited_nodes().find(may_be_restarting) {
            return Err(format!("{} has just stopped, and may be restarting", node.address));
        }
        Ok(())
    }

    /// The nodes at these client addresses, if by this status they can be restarted together with no
    /// rebuild and at the cost of one lane of any stripe. Otherwise, the reason why not.
    pub fn check_safe_to_stop(&self, targets: &[String]) -> Result<Vec<&NodeStatus>, String> {
        self.check_may_lose_a_host()?;
        for stripe in &self.stripes {
            let mut lanes =
                stripe.places.iter().flatten().filter(|it| targets.contains(&it.address));
            if let Some((one, other)) = lanes.next().zip(lanes.next()) {
                return Err(format!(
                    "{} and {} share a stripe: stop one host at a time",
                    one.address, other.address
                ));
            }
        }
        targets.iter().map(|address| self.check_keeps_its_lanes(address)).collect()
    }

    fn check_keeps_its_lanes(&self, address: &str) -> Result<&NodeStatus, String> {
        let node = self.nodes.iter().find(|node| node.living && node.address == address);
        match node {
            None => Err(format!("no living node takes clients at {address}")),
            Some(node) if !node.keeps_lanes && node.lanes() > 0 => {
                Err(format!("{address} has no state directory: drain it first"))
            }
            Some(node) if node.unkept_lanes() > 0 => Err(format!(
                "{} of {address} would not survive a restart: drain it first",
                pluralize(node.unkept_lanes(), "lane")
            )),
            Some(node) => Ok(node),
        }
    }
}
