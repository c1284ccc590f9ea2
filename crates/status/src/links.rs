//! What a status says of the network between nodes, and between them and the controller.

use std::collections::BTreeSet;

use cluster::{ClusterMap, NodeId};

use crate::format::addresses;
use crate::{ClusterStatus, Health, StripeCounts, pluralize};

impl ClusterStatus {
    /// Calls each stripe degraded that has both ends of one of these `links`, which have long been stalled.
    pub fn add_stalled_links(&mut self, map: &ClusterMap, links: BTreeSet<[NodeId; 2]>) {
        if links.is_empty() {
            return;
        }
        let (mut stalled_count, mut example) = (0, None);
        for (stripe, status) in
            map.stripes.iter().zip(&mut self.stripes).filter(|(it, _)| it.has_slots())
        {
            let nodes = || stripe.holders().map(|(_, holder)| holder.node);
            let mut pairs = nodes().flat_map(|one| nodes().map(move |other| [one, other]));
            if let Some(link) = pairs.find(|pair| links.contains(pair)) {
                status.health = status.health.max(Health::Degraded);
                (stalled_count, example) = (stalled_count + 1, Some(link));
            }
        }
        let Some(link) = example else { return };
        let [from, to] = link.map(|node| &map.members[&node].profile.client_address);
        let advice = format!(
            "Links within {} have been stalled for seconds, such as from {from} to {to}. Their keys \
             may be refused until those recover or one end is replaced: look at the network.",
            pluralize(stalled_count, "stripe")
        );
        self.stripe_counts = StripeCounts::of(&self.stripes, map.code);
        if self.health < Health::Degraded {
            (self.health, self.summary) = (Health::Degraded, advice);
        } else {
            self.warnings.push(advice);
        }
    }

    /// Warns of the nodes at these client addresses, which the controller hears only through their peers.
    pub fn add_relayed_nodes(&mut self, relayed: BTreeSet<&str>) {
        let nodes =
            self.nodes.iter().filter(|it| it.living && relayed.contains(it.address.as_str()));
        if let nodes @ [_, ..] = &Vec::from_iter(nodes)[..] {
            self.warnings.push(format!(
                "This controller hears {} only through other nodes: mend the network in between.",
                addresses(nodes)
            ));
        }
    }
}
