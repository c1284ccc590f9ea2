//! What a status says of the network between nodes, and between them and the controller.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, NodeId};
use serde::{Deserialize, Serialize};

use crate::format::addresses;
use crate::{ClusterStatus, Health, StripeCounts, pluralize};

/// How many broken links a warning spells out.
const MAX_NAMED_LINKS: usize = 6;

/// Two hosts whose nodes reach each other only through third nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenLink {
    /// The `--host` labels of its ends, in order.
    pub hosts: [String; 2],
    /// The hosts that carry its traffic.
    pub relays: Vec<String>,
}

impl ClusterStatus {
    /// Lists the hosts between which nodes have reported `detours`, each as its two ends and its relay.
    pub fn add_broken_links(
        &mut self,
        map: &ClusterMap,
        detours: impl Iterator<Item = [NodeId; 3]>,
    ) {
        let mut links = BTreeMap::<_, BTreeSet<_>>::new();
        let host = |node| Some(&map.members.get(&node)?.profile.host);
        for detour in detours {
            if let [Some(one), Some(other), Some(relay)] = detour.map(host) {
                links.entry([one.min(other), one.max(other)]).or_default().insert(relay.clone());
            }
        }
        let describe = |(hosts, relays): ([&String; 2], _)| BrokenLink {
            hosts: hosts.map(String::clone),
            relays: Vec::from_iter(relays),
        };
        self.broken_links = links.into_iter().map(describe).collect();
        if self.broken_links.is_empty() {
            return;
        }
        let named = self.broken_links.iter().take(MAX_NAMED_LINKS);
        let mut named = Vec::from_iter(named.map(|link| link.hosts.join(" and ")));
        if self.broken_links.len() > MAX_NAMED_LINKS {
            named.push("and more, which `status --json` lists".to_owned());
        }
        self.warnings.push(format!(
            "The network is broken between {} of hosts: {}. Their traffic goes through other hosts, so \
             their keys are served. Mend the network, and stop no host until then.",
            pluralize(self.broken_links.len(), "pair"),
            named.join(", ")
        ));
    }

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
