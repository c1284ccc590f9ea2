//! Failure domains: whether some nodes can hold a stripe, and how thinly they can spread it.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ErasureCode, NodeProfile};

use super::BootstrapError;

/// How far from even a node may be pushed for the sake of a thinner spread over racks.
const MAX_RACK_SKEW: f64 = 0.07;

/// A rack. A host that names none is a rack of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum RackId<'a> {
    Named(&'a str),
    OfHost(&'a str),
}

impl<'a> RackId<'a> {
    pub fn of(profile: &'a NodeProfile) -> Self {
        profile.rack.as_deref().map_or(Self::OfHost(&profile.host), Self::Named)
    }
}

#[derive(Default)]
struct RackCapacity<'a> {
    hosts: BTreeSet<&'a str>,
    nodes: usize,
}

/// The cap on one stripe's lanes in a rack, for these nodes: the lowest that leaves the nodes
/// evenly loaded, and never over m.
pub(super) fn lanes_per_rack<'a>(
    nodes: impl IntoIterator<Item = &'a NodeProfile>,
    code: ErasureCode,
) -> Result<usize, BootstrapError> {
    let mut racks: BTreeMap<RackId, RackCapacity> = BTreeMap::new();
    for profile in nodes {
        let rack = racks.entry(RackId::of(profile)).or_default();
        rack.hosts.insert(&profile.host);
        rack.nodes += 1;
    }
    let hosts = racks.values().flat_map(|rack| &rack.hosts).collect::<BTreeSet<_>>().len();
    let places = |cap: usize| racks.values().map(|rack| rack.hosts.len().min(cap)).sum::<usize>();
    let m = usize::from(code.m);
    if hosts < code.width() {
        return Err(BootstrapError::Hosts { code, hosts });
    }
    if places(m) < code.width() {
        return Err(BootstrapError::Racks { code, racks: racks.len(), places: places(m) });
    }

    let nodes: usize = racks.values().map(|rack| rack.nodes).sum();
    let share = |rack: &RackCapacity| (rack.nodes * code.width()) as f64 / nodes as f64;
    let shares: Vec<f64> = racks.values().map(share).collect();
    Ok((1..m).find(|&cap| places(cap) >= code.width() && stays_even(&shares, cap)).unwrap_or(m))
}

/// Whether load stays even if racks whose fair `shares` of a stripe's lanes are these may each hold
/// at most `cap`. What the large racks cannot hold spills to the small ones.
fn stays_even(shares: &[f64], cap: usize) -> bool {
    let cap = cap as f64;
    let spilled: f64 = shares.iter().map(|share| (share - cap).max(0.0)).sum();
    let absorbing: f64 = shares.iter().filter(|&&share| share < cap).sum();
    shares.iter().all(|share| share * (1.0 - MAX_RACK_SKEW) <= cap)
        && spilled <= absorbing * MAX_RACK_SKEW
}
