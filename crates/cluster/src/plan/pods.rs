//! Pods: which hosts make one, and which stripes it holds.

use std::collections::{BTreeMap, BTreeSet};

use probes::Rare;

use super::domains::{Rack, lanes_per_rack};
use super::layout::weigh_stripes;
use super::{Draft, Outlook, moves};
use crate::{Code, Map, Member, PodId, Presence, Profile, StripeId};

/// Stripes migrate when a pod's nodes are this far from the cluster's mean. It is just more than
/// the loss of one host in 24 brings about, which a new host will soon undo.
const TOLERANCE: f64 = 0.05;

/// The pod of each host of a new cluster. Dealing them out rack by rack makes each pod span racks.
pub(super) fn deal_hosts<'a>(
    nodes: impl Iterator<Item = &'a Profile> + Clone,
    code: Code,
    pod_hosts: usize,
) -> BTreeMap<&'a str, PodId> {
    let racks: BTreeMap<_, _> = nodes.clone().map(|it| (it.host.as_str(), Rack::of(it))).collect();
    let hosts: BTreeSet<_> = racks.into_iter().map(|(host, rack)| (rack, host)).collect();
    let deal = |pods: u16| -> BTreeMap<_, _> {
        hosts.iter().map(|&(_, host)| host).zip((0..pods).map(PodId).cycle()).collect()
    };
    let holds_stripes = |pods: u16| {
        let dealt = deal(pods);
        let of = |pod| nodes.clone().filter(|it| dealt[&*it.host].0 == pod).collect::<Vec<_>>();
        (0..pods).rev().all(|pod| lanes_per_rack(of(pod), code).is_ok())
    };
    let pod_hosts = pod_hosts.clamp(code.width(), usize::from(u16::MAX));
    let wanted = ((hosts.len() + pod_hosts / 2) / pod_hosts) as u16;
    deal((2..=wanted).rev().find(|&pods| holds_stripes(pods)).unwrap_or(1))
}

/// What the stripes of one pod weigh, and how many nodes bear that.
#[derive(Clone, Copy, Default)]
struct Burden {
    weight: u32,
    nodes: usize,
}

impl Burden {
    fn per_node(self, extra: f64) -> f64 {
        (f64::from(self.weight) + extra) / self.nodes as f64
    }
}

/// The pod that one more stripe of this weight would burden least.
fn lightest(burdens: &BTreeMap<PodId, Burden>, weight: u32) -> Option<PodId> {
    let with = |burden: &Burden| burden.per_node(f64::from(weight) / 2.0);
    burdens.iter().min_by(|a, b| with(a.1).total_cmp(&with(b.1))).map(|(&pod, _)| pod)
}

/// Shares the stripes of a new cluster among its pods.
pub(super) fn deal_stripes(map: &mut Map) {
    let mut burdens: BTreeMap<PodId, Burden> = BTreeMap::new();
    for member in map.members.values() {
        burdens.entry(member.pod).or_default().nodes += 1;
    }
    for (weight, stripe) in weigh_stripes(map).into_iter().zip(&mut map.stripes) {
        stripe.pod = lightest(&burdens, weight).expect("a cluster has a pod");
        burdens.entry(stripe.pod).or_default().weight += weight;
    }
}

/// The pod for a node that joins: that of its host, or else the smallest.
pub(super) fn pod_for(map: &Map, profile: &Profile) -> PodId {
    if let Some(mate) = map.members.values().find(|it| it.profile.host == profile.host) {
        return mate.pod;
    }
    let crowding = |members: &[&Member]| {
        let in_rack = members.iter().filter(|it| it.profile.rack == profile.rack).count();
        (hosts_of(members).len(), in_rack)
    };
    let smallest = staying(map).into_iter().min_by_key(|(_, members)| crowding(members));
    smallest.map_or(PodId(0), |(pod, _)| pod)
}

/// Splits a pod that has outgrown `pod_hosts`, or merges one that can no longer hold a stripe, and
/// shares the stripes among the pods. Planned moves then bring the lanes after them.
pub(crate) fn regroup(draft: &mut Draft, outlook: &Outlook, pod_hosts: usize) {
    if let Some((hosts, pod)) = merger(&draft.map).or_else(|| split(&draft.map, pod_hosts)) {
        let moved = draft.map.members.values_mut().filter(|it| hosts.contains(&it.profile.host));
        moved.for_each(|member| member.pod = pod);
    }
    migrate(draft, outlook);
}

/// The members of each pod that are not on their way out.
fn staying(map: &Map) -> BTreeMap<PodId, Vec<&Member>> {
    let mut pods: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for member in map.members.values().filter(|it| it.presence != Presence::Dead && !it.draining) {
        pods.entry(member.pod).or_default().push(member);
    }
    pods
}

fn hosts_of<'a>(members: &[&'a Member]) -> BTreeSet<&'a str> {
    members.iter().map(|member| member.profile.host.as_str()).collect()
}

fn holds_stripes(members: &[&Member], code: Code) -> bool {
    lanes_per_rack(members.iter().map(|member| &member.profile), code).is_ok()
}

fn merger(map: &Map) -> Option<(BTreeSet<String>, PodId)> {
    let pods = staying(map);
    let (&small, members) = pods.iter().find(|(_, it)| !holds_stripes(it, map.code))?;
    let others = pods.iter().filter(|&(&pod, _)| pod != small);
    let (&into, _) = others.min_by_key(|(_, members)| members.len())?;
    probes::reach(Rare::PodsMerged);
    Some((hosts_of(members).into_iter().map(str::to_owned).collect(), into))
}

fn split(map: &Map, pod_hosts: usize) -> Option<(BTreeSet<String>, PodId)> {
    let pods = staying(map);
    let is_wide =
        |members: &&Vec<&Member>| 2 * hosts_of(members).len() > pod_hosts.saturating_mul(3);
    let hosts = pods.values().filter(is_wide).find_map(|members| halve(members, map))?;
    let is_unused = |pod: &PodId| map.members.values().all(|member| member.pod != *pod);
    probes::reach(Rare::PodSplit);
    Some((hosts, (0..=u16::MAX).map(PodId).find(is_unused)?))
}

/// Half of the hosts of each rack, if both halves can hold stripes. It takes those with the fewest
/// lanes, since a host that has just joined can leave without any being moved.
fn halve(members: &[&Member], map: &Map) -> Option<BTreeSet<String>> {
    if members.len() < 2 * map.code.width() {
        return None;
    }
    let mut lanes: BTreeMap<&str, usize> = BTreeMap::new();
    for (node, held) in map.lane_counts() {
        *lanes.entry(&map.members[&node].profile.host).or_default() += held;
    }
    let mut racks: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for Profile { host, rack, .. } in members.iter().map(|member| &member.profile) {
        racks.entry(rack).or_default().insert((lanes.get(host.as_str()), host));
    }
    let (mut leaving, mut seen) = (BTreeSet::new(), 0);
    for hosts in racks.values() {
        seen += hosts.len();
        let share = seen / 2 - leaving.len();
        leaving.extend(hosts.iter().take(share).map(|&(_, host)| host.clone()));
    }
    let (go, stay): (Vec<_>, Vec<_>) =
        members.iter().partition(|it| leaving.contains(&it.profile.host));
    (holds_stripes(&go, map.code) && holds_stripes(&stay, map.code)).then_some(leaving)
}

/// Gives the stripes of heavy pods, and of pods that are no more, to light ones.
fn migrate(draft: &mut Draft, outlook: &Outlook) {
    let mut pods = staying(&draft.map);
    pods.retain(|_, members| holds_stripes(members, draft.map.code));
    let mut burdens: BTreeMap<_, _> =
        pods.iter().map(|(&pod, it)| (pod, Burden { weight: 0, nodes: it.len() })).collect();
    let weights = weigh_stripes(&draft.map);
    let weight = |id: StripeId| weights[usize::from(id.0)];
    let mut homeless = Vec::new();
    for (id, stripe) in draft.map.each_stripe() {
        match burdens.get_mut(&stripe.pod) {
            Some(burden) => burden.weight += weight(id),
            None if moves::is_calm(stripe, outlook) => homeless.push(id),
            None => {}
        }
    }

    // A silent node may be about to return or to be dropped, and then the sums would change.
    let is_settled = pods.values().flatten().all(|member| member.presence == Presence::Up);
    loop {
        let next = match homeless.pop() {
            Some(id) => lightest(&burdens, weight(id)).map(|to| (id, to)),
            None if is_settled => next_migrant(&draft.map, outlook, &burdens, weight),
            None => None,
        };
        let Some((id, to)) = next else { return };
        let from = std::mem::replace(&mut draft.alter(id).pod, to);
        burdens.entry(from).and_modify(|burden| burden.weight -= weight(id));
        burdens.entry(to).and_modify(|burden| burden.weight += weight(id));
    }
}

fn next_migrant(
    map: &Map,
    outlook: &Outlook,
    burdens: &BTreeMap<PodId, Burden>,
    weight: impl Fn(StripeId) -> u32,
) -> Option<(StripeId, PodId)> {
    let level = |pod: &PodId| burdens[pod].per_node(0.0);
    let from = *burdens.keys().max_by(|a, b| level(a).total_cmp(&level(b)))?;
    let to = *burdens.keys().min_by(|a, b| level(a).total_cmp(&level(b)))?;
    let weights: u32 = burdens.values().map(|burden| burden.weight).sum();
    let mean = f64::from(weights) / burdens.values().map(|it| it.nodes).sum::<usize>() as f64;
    if (level(&from) - mean).max(mean - level(&to)) <= mean * TOLERANCE {
        return None;
    }

    // Each migration lowers the sum of squares, so they cannot go round in a circle.
    let helps = |id| {
        let half = f64::from(weight(id)) / 2.0;
        burdens[&to].per_node(half) < burdens[&from].per_node(-half)
    };
    let free = map.each_stripe().filter(|&(id, it)| it.pod == from && helps(id));
    let (id, _) =
        free.filter(|(_, it)| moves::is_calm(it, outlook)).max_by_key(|(_, stripe)| {
            let lanes_in =
                |pod| stripe.placed().filter(|(_, it)| map.members[&it.node].pod == pod).count();
            lanes_in(to) as isize - lanes_in(from) as isize
        })?;
    Some((id, to))
}
