//! Exchanges nodes between the groups of a new pod, until no host shares more of them with others than it must.
//!
//! A dead host is rebuilt from the other hosts of its groups. One that is in two of those sends twice as much, and the
//! rebuild ends when the busiest has sent its part. Roles are given out greedily, which leaves some hosts with far more
//! such neighbours than others (`journal/2551`).

use std::collections::BTreeMap;

use cluster::{Role, stable_hash};

use super::{Candidate, Roster};

/// How many exchanges are tried for each node.
const TRIES_PER_NODE: usize = 400;

/// How many groups each two hosts share.
struct HostOverlaps {
    shared_groups: Vec<Vec<u64>>,
    /// For each host, how many others are in two of its groups. One that is in three counts as eight.
    repeats: Vec<u64>,
    /// The sum of the squares of those, which is least when they are few and even.
    cost: u64,
}

impl HostOverlaps {
    fn new(host_count: usize) -> Self {
        let shared_groups = vec![vec![0; host_count]; host_count];
        Self { shared_groups, repeats: vec![0; host_count], cost: 0 }
    }

    /// Puts a host into a group, or takes it out.
    fn toggle(&mut self, host: usize, group: &mut Vec<usize>) {
        let is_joining = !group.contains(&host);
        group.retain(|&other| other != host);
        for &other in group.iter() {
            let before = self.shared_groups[host][other];
            let after = if is_joining { before + 1 } else { before - 1 };
            let weight = |groups: u64| groups.saturating_sub(1).pow(3);
            for (one, other) in [(host, other), (other, host)] {
                self.shared_groups[one][other] = after;
                self.cost -= self.repeats[one].pow(2);
                self.repeats[one] = self.repeats[one] + weight(after) - weight(before);
                self.cost += self.repeats[one].pow(2);
            }
        }
        group.extend(is_joining.then_some(host));
    }

    /// Has each of two hosts take the other's place. To do so again undoes it.
    fn exchange(&mut self, hosts: [usize; 2], groups: [&mut Vec<usize>; 2]) {
        for group in groups {
            hosts.into_iter().for_each(|host| self.toggle(host, group));
        }
    }
}

impl<'a> Roster<'a> {
    /// Keeps each random exchange that does no harm. Both nodes have the same kind of role, so no host's kinds change.
    pub(super) fn even_out_overlaps(&mut self, seed: u64) {
        // In a narrower pod every host is a source, and most are in several of any other's groups.
        if self.hosts.len() < 2 * self.code.width() {
            return;
        }
        let host_indices = BTreeMap::from_iter(self.hosts.keys().copied().zip(0..));
        let group_indices = BTreeMap::from_iter(self.groups.keys().copied().zip(0..));
        let mut nodes: Vec<(Candidate<'a>, Role, usize)> =
            self.holders().map(|(node, role)| (node, role, host_indices[node.host])).collect();
        let mut overlaps = HostOverlaps::new(host_indices.len());
        let mut groups = vec![Vec::new(); group_indices.len()];
        for &(_, role, host) in &nodes {
            overlaps.toggle(host, &mut groups[group_indices[&role.group]]);
        }
        for attempt in 0..TRIES_PER_NODE * nodes.len() {
            if overlaps.cost == 0 {
                return;
            }
            let draw = stable_hash((seed, attempt as u64));
            let picks = [draw as u32, (draw >> 32) as u32].map(|it| it as usize % nodes.len());
            let [(one, one_role, one_host), (other, other_role, other_host)] =
                picks.map(|it| nodes[it]);
            let indices = [one_role, other_role].map(|role| group_indices[&role.group]);
            let Ok([one_group, other_group]) = groups.get_disjoint_mut(indices) else { continue };
            if one_role.kind != other_role.kind
                || one_group.contains(&other_host)
                || other_group.contains(&one_host)
            {
                continue;
            }
            let cost_before = overlaps.cost;
            overlaps.exchange([one_host, other_host], [one_group, other_group]);
            if overlaps.cost > cost_before
                || !self.allows(one, other_role, Some(other))
                || !self.allows(other, one_role, Some(one))
            {
                overlaps.exchange([one_host, other_host], [one_group, other_group]);
                continue;
            }
            for (pick, node, from, to) in
                [(picks[0], one, one_role, other_role), (picks[1], other, other_role, one_role)]
            {
                self.remove(node, from);
                self.add(node, to);
                nodes[pick].1 = to;
            }
        }
    }
}
