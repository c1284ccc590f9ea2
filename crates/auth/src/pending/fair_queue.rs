//! A queue of connections for each source address.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Bound::{Excluded, Unbounded};

/// Sources are compared by how many whole bursts of this many connections they have, and then by
/// age. Otherwise a flood from many addresses, one each, would make a client's pool the largest.
pub const USUAL_BURST: usize = 16;

/// An IPv4 address, or an IPv6 /64, since one machine commonly has all of that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SourceAddress(IpAddr);

impl SourceAddress {
    /// Stands for all the sources whose connections have waited too long. No connection comes from it.
    pub const LATECOMERS: Self = Self(IpAddr::V4(Ipv4Addr::UNSPECIFIED));

    pub fn of(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

impl fmt::Display for SourceAddress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}{}", self.0, if self.0.is_ipv6() { "/64" } else { "" })
    }
}

/// One source's connection ids, keyed by position.
type SourceQueue = BTreeMap<u64, usize>;
/// Orders sources by their number of whole bursts, and then by the age of their first connection.
type QueueRank = (usize, Reverse<u64>, SourceAddress);

/// Every operation takes logarithmic time, however many sources there are.
#[derive(Default)]
pub struct PerSourceQueue {
    /// No queue is empty.
    queues: BTreeMap<SourceAddress, SourceQueue>,
    /// One rank for each queue. The last belongs to the largest.
    ranks: BTreeSet<QueueRank>,
    len: usize,
    last_served: Option<SourceAddress>,
}

impl PerSourceQueue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn insert(&mut self, source: SourceAddress, position: u64, id: usize) {
        self.edit(source, |queue| queue.insert(position, id));
    }

    pub fn remove(&mut self, source: SourceAddress, position: Option<u64>) {
        if let Some(position) = position {
            self.edit(source, |queue| queue.remove(&position));
        }
    }

    /// Removes all of a source's connections, and returns them with their positions.
    pub fn take_source(&mut self, source: SourceAddress) -> SourceQueue {
        let mut taken = SourceQueue::new();
        self.edit(source, |queue| {
            taken = std::mem::take(queue);
            None
        });
        taken
    }

    /// The first and last connections of the source whose turn has come.
    pub fn next_in_turn(&mut self) -> Option<(usize, usize)> {
        let after = self.last_served.map_or(Unbounded, Excluded);
        let (&source, queue) = self.queues.range((after, Unbounded)).chain(&self.queues).next()?;
        self.last_served = Some(source);
        Some((*queue.values().next()?, *queue.values().next_back()?))
    }

    pub fn largest_bursts(&self) -> usize {
        self.ranks.last().map_or(0, |&(bursts, ..)| bursts)
    }

    pub fn first_of_largest(&self) -> Option<usize> {
        self.largest()?.values().next().copied()
    }

    pub fn last_of_largest(&self) -> Option<usize> {
        self.largest()?.values().next_back().copied()
    }

    fn largest(&self) -> Option<&SourceQueue> {
        self.ranks.last().map(|(.., source)| &self.queues[source])
    }

    fn edit(
        &mut self,
        source: SourceAddress,
        change: impl FnOnce(&mut SourceQueue) -> Option<usize>,
    ) {
        let mut queue = self.queues.remove(&source).unwrap_or_default();
        if let Some(rank) = rank(source, &queue) {
            self.ranks.remove(&rank);
        }
        self.len -= queue.len();
        change(&mut queue);
        self.len += queue.len();
        if let Some(rank) = rank(source, &queue) {
            self.ranks.insert(rank);
            self.queues.insert(source, queue);
        }
    }
}

fn rank(source: SourceAddress, queue: &SourceQueue) -> Option<QueueRank> {
    let (&first, _) = queue.first_key_value()?;
    Some((queue.len() / USUAL_BURST, Reverse(first), source))
}
