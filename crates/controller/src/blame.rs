//! Finds a few nodes that explain many stalled links.
//!
//! The stalled links are the edges of a graph, and the culprits are a vertex cover of it: every
//! stalled link has a culprit at one end at least. They will all be away at once, so the cover must take
//! few places from any stripe:
//!
//! - It is a cover of *hosts*, since a stripe has one place on each. It is greedy. With A-B, A-C, A-D and
//!   E-F stalled, it takes A first, which explains three links, and then whichever of E and F is cheaper to
//!   lose. If two hosts would do, it takes no more.
//! - A *newcomer*, which holds no whole lane, explains its stalls with the others, however many newcomers
//!   there are. Losing it costs no stripe anything.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use cluster::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::evidence::{Evidence, StalledLink};

/// Each culprit, with the age of the oldest stall that it explains.
type Culprits = BTreeMap<NodeId, Duration>;

pub(crate) struct Blame<'a> {
    pub evidence: &'a Evidence<'a>,
    /// How many lanes each member holds.
    pub lanes: &'a BTreeMap<NodeId, usize>,
    /// The members that are not newcomers.
    pub established: &'a FxHashSet<NodeId>,
}

/// A host with some stalled links.
#[derive(Default)]
struct Host {
    /// Its nodes that have them.
    nodes: BTreeSet<NodeId>,
    /// The indexes of the other hosts at their ends.
    neighbours: FxHashSet<usize>,
}

impl Blame<'_> {
    /// A few nodes that explain every stall that `counts`.
    pub fn culprits(&self, counts: impl Fn(&StalledLink) -> bool) -> Culprits {
        let is_newcomer = |node| !self.established.contains(&node);
        let is_heard = |node| self.evidence.heard.contains_key(&node);
        let stalls = self.evidence.stalls.iter().filter(|it| counts(it));
        let (mut of_newcomers, others): (Vec<&StalledLink>, _) = stalls
            .partition(|stall| stall.ends().into_iter().any(is_newcomer) && is_heard(stall.peer));
        let mut culprits = self.cover(&others);

        of_newcomers.retain(|it| !it.ends().iter().any(|end| culprits.contains_key(end)));
        for stall in of_newcomers.extract_if(.., |it| !it.ends().into_iter().all(is_newcomer)) {
            let newcomer = if is_newcomer(stall.peer) { stall.peer } else { stall.reporter };
            charge(&mut culprits, newcomer, stall);
        }
        of_newcomers.retain(|it| !it.ends().iter().any(|end| culprits.contains_key(end)));
        culprits.extend(self.cover(&of_newcomers));
        culprits
    }

    fn cover(&self, stalls: &[&StalledLink]) -> Culprits {
        let (mut hosts, mut indexes) = (Vec::<Host>::new(), FxHashMap::default());
        // For each node, the index of its host and the number of its stalls.
        let mut ends: FxHashMap<NodeId, (usize, usize)> = FxHashMap::default();
        for stall in stalls {
            let [one, other] = stall.ends().map(|node| {
                let (index, count) = ends.entry(node).or_insert_with(|| {
                    let name = &self.evidence.map.members[&node].profile.host;
                    let index = *indexes.entry(name).or_insert(hosts.len());
                    hosts.resize_with(indexes.len(), Host::default);
                    hosts[index].nodes.insert(node);
                    (index, 0)
                });
                *count += 1;
                *index
            });
            if one != other {
                hosts[one].neighbours.insert(other);
                hosts[other].neighbours.insert(one);
            }
        }
        let is_chosen = choose_hosts(&hosts, |host| self.cheapness(&host.nodes));

        let mut culprits = Culprits::new();
        let is_on_chosen = |node: NodeId| is_chosen[ends[&node].0];
        let (plain, rest): (Vec<&StalledLink>, _) =
            stalls.iter().partition(|it| is_on_chosen(it.reporter) != is_on_chosen(it.peer));
        for stall in plain {
            let end = if is_on_chosen(stall.peer) { stall.peer } else { stall.reporter };
            charge(&mut culprits, end, stall);
        }
        for stall in rest {
            let rank = |node: &NodeId| {
                let is_heard = self.evidence.heard.contains_key(node);
                (culprits.contains_key(node), ends[node].1, !is_heard, *node)
            };
            let end = std::cmp::max_by_key(stall.reporter, stall.peer, rank);
            charge(&mut culprits, end, stall);
        }
        culprits
    }

    /// Of two hosts that explain as much, the greater is blamed: the one that is unheard, or for whose
    /// links others have been blamed already, or that would lose fewer lanes.
    fn cheapness(&self, nodes: &BTreeSet<NodeId>) -> impl Ord + use<> {
        let evidence = self.evidence;
        let is_blamed = |node: &NodeId| evidence.heard.contains_key(node) && !evidence.is_up(*node);
        let reported = nodes.iter().filter_map(|node| evidence.heard.get(node));
        let peers = reported.flat_map(|record| &record.suspicions).map(|it| it.peer);
        let reporters =
            nodes.iter().flat_map(|&it| evidence.stalls_towards(it)).map(|it| it.reporter);
        let victims = peers.chain(reporters).filter(is_blamed);
        let victims =
            BTreeSet::from_iter(victims.map(|it| &evidence.map.members[&it].profile.host));
        let is_unheard = nodes.iter().any(|node| !evidence.heard.contains_key(node));
        let lanes: usize = nodes.iter().filter_map(|node| self.lanes.get(node)).sum();
        (is_unheard, victims.len(), Reverse(lanes), nodes.last().copied())
    }
}

fn charge(culprits: &mut Culprits, node: NodeId, stall: &StalledLink) {
    let oldest = culprits.entry(node).or_default();
    *oldest = stall.age.max(*oldest);
}

/// Whether each host is in a greedy vertex cover. The host with the most unexplained neighbours is taken
/// first. A tie goes to one that is some host's only neighbour, since a smallest cover has all of those,
/// and then to the greater `cheapness`. Counts in the heap are updated lazily, when they are popped.
fn choose_hosts<C: Ord>(hosts: &[Host], cheapness: impl Fn(&Host) -> C) -> Vec<bool> {
    let mut unexplained = Vec::from_iter(hosts.iter().map(|host| host.neighbours.len()));
    let entry = |(at, host): (usize, &Host)| {
        let has_leaf = host.neighbours.iter().any(|&other| unexplained[other] == 1);
        (unexplained[at], has_leaf, cheapness(host), at)
    };
    let mut queue: BinaryHeap<_> = hosts.iter().enumerate().map(entry).collect();

    let mut is_chosen = vec![false; hosts.len()];
    while let Some((count, has_leaf, cheapness, at)) = queue.pop() {
        match unexplained[at] {
            0 => {}
            left if left < count => queue.push((left, has_leaf, cheapness, at)),
            _ => {
                is_chosen[at] = true;
                hosts[at].neighbours.iter().for_each(|&other| unexplained[other] -= 1);
            }
        }
    }
    is_chosen
}
