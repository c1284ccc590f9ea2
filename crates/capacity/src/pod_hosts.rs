//! The hosts of a pod, and how much they could hold after losses.
//!
//! A host holds at most one lane of a stripe, and a rack at most m. So memory helps only up to a point: a
//! host never holds more than one *place* of every stripe, however large it is. At 6+2, the eight survivors
//! of ten hosts must each hold exactly that, and so the smallest of them sets the pod's limit (`journal/1401`).
//! But a host that would lower the limit counts only [once the data fits](cluster::ClusterSettings::least_counted_bytes).
//!
//! The limit follows from the sizes alone. It says that the lost lanes fit somewhere, and not that they fit
//! beside the lanes as they lie now. If they do not, the controller moves other lanes out of their way.
//!
//! All amounts are [sizes](NodeSizes).

use std::collections::{BTreeMap, BTreeSet};

use cluster::{ClusterMap, NodeSizes, PodId, SPARE_HOSTS, fillable_share};
use itertools::Itertools;
use rustc_hash::FxHashMap;

/// The search for a limit halves its range this many times.
const BISECTIONS: usize = 20;
/// Hosts are left out of the count only if the limit then rises by this factor.
const MIN_GAIN: f64 = 1.01;
/// Absorbs rounding, so that equal hosts are found to hold just what they add up to.
const TOLERANCE: f64 = 1e-9;

/// The hosts of one pod, the smallest first. Those that have failed lately still count, and those that are draining do not.
pub struct PodHosts<'a> {
    hosts: Vec<Host<'a>>,
    racks: usize,
}

#[derive(Clone, Copy)]
struct Host<'a> {
    name: &'a str,
    size: u64,
    memory_bytes: u64,
    nodes: u32,
    largest_node: u64,
    /// `None` if the rack has too few hosts to matter, or if other pods have hosts that could take lanes.
    rack: Option<usize>,
}

/// The code of a pod's stripes. In a reshape it is their mean.
#[derive(Clone, Copy)]
pub struct MeanCode {
    pub width: f64,
    pub m: f64,
}

/// A pod's hosts by name, each with the name of its rack.
fn hosts_by_name(map: &ClusterMap, pod: PodId) -> BTreeMap<&String, (Host<'_>, &Option<String>)> {
    let sizes = NodeSizes::of(map);
    let staying = map.members.values().filter(|it| it.pod == pod && it.is_staying());
    let staying = staying
        .map(|it| &it.profile)
        .map(|it| (&it.host, &it.rack, it.memory_bytes, sizes.size(it)));
    let largest = staying.clone().map(|(.., size)| size).max().unwrap_or(NodeSizes::FULL);
    let departed = map.settings.departures.values().filter(|it| it.pod == pod);
    let departed = departed.map(|it| {
        let size = it.memory_bytes.map_or(largest, |bytes| sizes.size_of_memory(bytes));
        (&it.host, &it.rack, it.memory_bytes, size)
    });

    let mut by_name = BTreeMap::new();
    for (name, rack, memory_bytes, size) in staying.chain(departed) {
        let empty = Host { name, size: 0, memory_bytes: 0, nodes: 0, largest_node: 0, rack: None };
        let (host, _) = by_name.entry(name).or_insert((empty, rack));
        host.size += u64::from(size);
        host.memory_bytes = host.memory_bytes.saturating_add(memory_bytes.unwrap_or(u64::MAX));
        host.nodes += 1;
        host.largest_node = host.largest_node.max(size.into());
    }
    by_name
}

/// The different amounts of memory that a pod's hosts have. That of a host with no bound is [`u64::MAX`].
pub fn host_memories(map: &ClusterMap, pod: PodId) -> BTreeSet<u64> {
    hosts_by_name(map, pod).into_values().map(|(host, _)| host.memory_bytes).collect()
}

/// The pods that have several [`host_memories`]. This reads the map once, however many pods it has.
pub fn pods_of_unequal_hosts(map: &ClusterMap) -> Vec<PodId> {
    let staying = map.members.values().filter(|it| it.is_staying());
    let staying = staying.map(|it| (it.pod, &it.profile.host, it.profile.memory_bytes));
    let departed = map.settings.departures.values().map(|it| (it.pod, &it.host, it.memory_bytes));
    let mut hosts = FxHashMap::<_, u64>::default();
    for (pod, host, memory_bytes) in staying.chain(departed) {
        let sum = hosts.entry((pod, host)).or_default();
        *sum = sum.saturating_add(memory_bytes.unwrap_or(u64::MAX));
    }
    let memories = BTreeSet::from_iter(hosts.into_iter().map(|((pod, _), bytes)| (pod, bytes)));
    let pods = memories.into_iter().map(|(pod, _)| pod).dedup_with_count();
    pods.filter_map(|(count, pod)| (count > 1).then_some(pod)).collect()
}

/// The memory of one host, unless none of its nodes counts.
pub fn host_memory(map: &ClusterMap, pod: PodId, name: &String) -> Option<u64> {
    hosts_by_name(map, pod).get(name).map(|(host, _)| host.memory_bytes)
}

impl<'a> PodHosts<'a> {
    pub fn of(map: &'a ClusterMap, pod: PodId, code: MeanCode) -> Self {
        let mut by_name = hosts_by_name(map, pod);
        let is_only_pod = map.members.values().all(|it| it.pod == pod);
        let mut by_rack = BTreeMap::<_, Vec<&mut Host>>::new();
        for (host, rack) in by_name.values_mut().filter(|it| is_only_pod && it.1.is_some()) {
            by_rack.entry(*rack).or_default().push(host);
        }
        by_rack.retain(|_, hosts| hosts.len() as f64 > code.m);
        let racks = by_rack.len();
        for (rack, hosts) in by_rack.into_values().enumerate() {
            hosts.into_iter().for_each(|host| host.rack = Some(rack));
        }

        let hosts = by_name.into_values().map(|(host, _)| host).sorted_by_key(|it| it.size);
        let counted_bytes = map.settings.least_counted_bytes.get(&pod).copied();
        Self { hosts: hosts.collect(), racks }.without_limiting_hosts(code, counted_bytes)
    }

    /// Leaves out the smallest hosts, if the others would hold more as a pod of their own. A small host that joins,
    /// or what is left of one that goes, would otherwise make the whole pod full at once (`journal/1411`).
    /// A host with `counted_bytes` of memory or more is never left out.
    fn without_limiting_hosts(mut self, code: MeanCode, counted_bytes: Option<u64>) -> Self {
        let (mut best_start, mut best_limit) = (0, self.own_place_limit(code));
        for start in 1..self.hosts.len() {
            let (small, large) = (self.hosts[start - 1], self.hosts[start]);
            if counted_bytes.is_some_and(|least| small.memory_bytes >= least) {
                break;
            }
            if small.size == large.size {
                continue;
            }
            let larger = Self { hosts: self.hosts[start..].to_vec(), racks: self.racks };
            let places = larger.places_held(code, &[], f64::MIN_POSITIVE);
            if (places < code.width - TOLERANCE) || (larger.even_place_size(code) <= best_limit) {
                break;
            }
            let limit = larger.own_place_limit(code);
            if limit > best_limit * MIN_GAIN {
                best_start = start;
                best_limit = limit;
            }
        }
        self.hosts.drain(..best_start);
        self
    }

    fn own_place_limit(&self, code: MeanCode) -> f64 {
        self.place_limit(code, self.even_place_size(code))
    }

    /// What one place could take if the survivors of the worst losses could use all their memory.
    fn even_place_size(&self, code: MeanCode) -> f64 {
        let survivors = self.hosts.iter().rev().skip(SPARE_HOSTS);
        survivors.map(|host| host.size).sum::<u64>().max(1) as f64 / code.width
    }

    /// The size of each host, the smallest first.
    pub fn sizes(&self) -> Vec<u64> {
        self.hosts.iter().map(|host| host.size).collect()
    }

    /// How full nodes may be, if those outside a group are to take the lanes of two of its nodes at once. The group's
    /// own hosts cannot, since each has a lane of every one of those stripes. It is `None` if there is so little choice
    /// that the bound on parities applies.
    ///
    /// It reckons with mean hosts and nodes. If large ones fail and only small ones are outside, other lanes make
    /// way (`journal/1415`).
    pub fn share_beside_a_group(&self, width: usize) -> Option<f64> {
        let hosts_outside = self.hosts.len().saturating_sub(width);
        let nodes: u32 = self.hosts.iter().map(|host| host.nodes).sum();
        let outside = f64::from(nodes) * hosts_outside as f64 / self.hosts.len() as f64;
        (hosts_outside > SPARE_HOSTS).then(|| outside / (outside + SPARE_HOSTS as f64))
    }

    /// How much of a survivor's `room_bytes` so many `lanes` may fill, given that a node holds only whole ones
    /// (`journal/1416`). It is enough to keep one lane's room free, or to round the node's number of lanes up.
    pub fn packed_bytes(&self, room_bytes: u64, lanes: u64) -> u64 {
        let survivors = self.hosts.iter().rev().skip(SPARE_HOSTS);
        let nodes = survivors.map(|host| u64::from(host.nodes)).sum::<u64>().max(1);
        if lanes == 0 {
            return room_bytes;
        }
        let with_one_free = room_bytes * lanes / (lanes + nodes);
        let rounded_up = fillable_share(room_bytes) * lanes / lanes.next_multiple_of(nodes);
        with_one_free.max(rounded_up)
    }

    /// The size of the nodes among which this host's nodes share one place of every stripe, at the least.
    pub fn size_per_place(&self, name: &str, code: MeanCode) -> Option<f64> {
        let host = self.hosts.iter().find(|host| host.name == name)?;
        let in_rack = self.hosts.iter().filter(|it| it.rack.is_some() && it.rack == host.rack);
        let rack_size: u64 = in_rack.map(|it| it.size).sum();
        Some((host.size as f64).max(rack_size as f64 / code.m))
    }

    /// The size of a node that a lost lane of a stripe of this `width` is sure to be offered. The stripe's other
    /// lanes and the losses may rule out all larger hosts.
    pub fn surest_heir(&self, width: usize) -> Option<u64> {
        let largest_first = self.hosts.iter().rev().take(width + SPARE_HOSTS);
        largest_first.map(|host| host.largest_node).min()
    }

    /// What one place of all the pod's stripes may take together, up to `wanted`, if the pod is to hold every
    /// place after the loss of any [`SPARE_HOSTS`].
    pub fn place_limit(&self, code: MeanCode, wanted: f64) -> f64 {
        let mut limit = wanted;
        for lost in (0..=SPARE_HOSTS).flat_map(|count| self.worst_losses().combinations(count)) {
            // No memory helps the places that the hosts and racks leave no heir for.
            let needed = code.width.min(self.places_held(code, &lost, f64::MIN_POSITIVE));
            let fits = |size| self.places_held(code, &lost, size) >= needed - TOLERANCE;
            if fits(limit) {
                continue;
            }
            let mut too_much = std::mem::take(&mut limit);
            for _ in 0..BISECTIONS {
                let middle = f64::midpoint(limit, too_much);
                if fits(middle) { limit = middle } else { too_much = middle }
            }
        }
        limit
    }

    /// The indexes of the largest hosts of each rack. To lose any other in their place would cost less.
    fn worst_losses(&self) -> impl Iterator<Item = usize> {
        let mut taken = BTreeMap::new();
        (0..self.hosts.len()).rev().filter(move |&index| {
            let count = taken.entry(self.hosts[index].rack).or_insert(0);
            *count += 1;
            *count <= SPARE_HOSTS
        })
    }

    /// How many places of this size the hosts that are not `lost` can hold between them.
    fn places_held(&self, code: MeanCode, lost: &[usize], place_size: f64) -> f64 {
        let mut by_rack = vec![0.0; self.racks];
        let mut elsewhere = 0.0;
        for (_, host) in self.hosts.iter().enumerate().filter(|(index, _)| !lost.contains(index)) {
            let places = host.rack.map_or(&mut elsewhere, |rack| &mut by_rack[rack]);
            *places += (host.size as f64 / place_size).min(1.0);
        }
        elsewhere + by_rack.into_iter().map(|places: f64| places.min(code.m)).sum::<f64>()
    }
}
