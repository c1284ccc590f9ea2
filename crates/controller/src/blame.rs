//! Finds a few nodes that explain many stalled links.
//!
//! The stalled links are the edges of a graph, and the culprits are a vertex cover of it: every
//! stalled link has a culprit at one end at least. The cover is greedy, so it is small but not
//! always the smallest. With A-B, A-C, A-D and E-F stalled, it takes A first, which explains three
//! links, and then whichever of E and F is cheaper to lose.

use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use cluster::NodeId;
use rustc_hash::FxHashMap;

use crate::evidence::StalledLink;

/// A node that is one end of some stalled links.
struct LinkEnd {
    node: NodeId,
    /// For each stalled link, the index of its other end and the age of the stall.
    links: Vec<(usize, Duration)>,
    /// How many of the links no culprit explains yet.
    unexplained: usize,
    is_culprit: bool,
}

/// Returns a greedy vertex cover of `stalls`, each node with the age of the oldest stall that it
/// explains. The node with the most unexplained stalls is taken first, and a tie goes to the
/// greater `cheapness`. Counts in the heap are updated lazily, when they are popped.
pub(crate) fn culprits<C: Ord>(
    stalls: impl Iterator<Item = StalledLink>,
    cheapness: impl Fn(NodeId) -> C,
) -> BTreeMap<NodeId, Duration> {
    let mut ends = ends_of(stalls);
    let entry = |(at, end): (usize, &LinkEnd)| (end.unexplained, cheapness(end.node), end.node, at);
    let mut queue: BinaryHeap<_> = ends.iter().enumerate().map(entry).collect();

    let mut culprits = BTreeMap::new();
    while let Some((count, cheapness, node, at)) = queue.pop() {
        match ends[at].unexplained {
            0 => {}
            left if left < count => queue.push((left, cheapness, node, at)),
            _ => drop(culprits.insert(node, assign_blame(&mut ends, at))),
        }
    }
    culprits
}

/// Makes `ends[at]` a culprit, and returns the age of the oldest stall that it newly explains.
fn assign_blame(ends: &mut [LinkEnd], at: usize) -> Duration {
    ends[at].is_culprit = true;
    let mut oldest = Duration::ZERO;
    for (other, age) in std::mem::take(&mut ends[at].links) {
        if !ends[other].is_culprit {
            ends[other].unexplained -= 1;
            oldest = oldest.max(age);
        }
    }
    oldest
}

fn ends_of(stalls: impl Iterator<Item = StalledLink>) -> Vec<LinkEnd> {
    let (mut ends, mut indexes) = (Vec::new(), FxHashMap::default());
    for stall in stalls {
        let [one, other] = stall.ends().map(|node| {
            *indexes.entry(node).or_insert_with(|| {
                ends.push(LinkEnd { node, links: Vec::new(), unexplained: 0, is_culprit: false });
                ends.len() - 1
            })
        });
        ends[one].links.push((other, stall.age));
        ends[other].links.push((one, stall.age));
    }
    // A link that both its ends report is still one link.
    let mut oldest: Vec<Option<Duration>> = vec![None; ends.len()];
    for end in &mut ends {
        end.links.iter().for_each(|&(other, age)| oldest[other] = oldest[other].max(Some(age)));
        end.links.retain_mut(|(other, age)| oldest[*other].take().map(|it| *age = it).is_some());
        end.unexplained = end.links.len();
    }
    ends
}
