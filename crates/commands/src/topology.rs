//! The map as a Redis Cluster client understands it: masters, each with some slots.
//!
//! After a failover every client asks at once, so each reply is encoded once for each map.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::hash::BuildHasher;
use std::sync::Arc;

use cluster::{
    ClientHost, ClusterId, ClusterMap, HashSlot, LaneRoute, MapVersion, MemberState, NodeId,
    SlotFronts,
};
use resp::{ReplyWriter, RespVersion};
use rustc_hash::FxBuildHasher;

/// A range whose last slot is before its first.
const EMPTY_RANGE: (HashSlot, HashSlot) = (HashSlot(1), HashSlot(0));

/// The `CLUSTER` subcommands whose replies are cached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TopologyReply {
    Slots,
    /// `CLUSTER SLOTS` for node-redis, which fails its commands in flight to any node that is left out. A node that
    /// has given its last slot away is listed with an empty range, for as long as it runs (journal/841).
    SlotsWithFormerMasters,
    Shards,
    Nodes,
}

/// The hashes of the addresses of the nodes that have slots.
pub type MasterAddresses = Arc<BTreeSet<u64>>;

#[derive(Default)]
pub struct TopologyCache {
    /// The same set for as long as it stays true, since connections keep it.
    addresses: MasterAddresses,
    addresses_valid_for: Option<(ClusterId, MapVersion)>,
    valid_for: Option<(ClusterId, MapVersion, NodeId)>,
    fronts: Vec<SlotFronts>,
    /// These and the replies lack the slots that have fronts, which each client is shown elsewhere.
    masters: Vec<MasterNode>,
    replies: Vec<EncodedReply>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct ReplyForm {
    view: TopologyReply,
    protocol: RespVersion,
    myself: NodeId,
}

struct EncodedReply {
    form: ReplyForm,
    items: Vec<u8>,
    /// Where each item begins, and where the last ends.
    offsets: Vec<usize>,
}

/// A node that clients should know of.
#[derive(Clone)]
pub struct MasterNode {
    node: NodeId,
    host: String,
    port: u16,
    peer_port: u16,
    /// Whether the node gives its slots away by design.
    is_leaving: bool,
    pub ranges: Vec<(HashSlot, HashSlot)>,
}

impl TopologyCache {
    pub fn addresses(&mut self, map: &ClusterMap) -> &MasterAddresses {
        let valid_for = (map.cluster, map.version());
        if self.addresses_valid_for.replace(valid_for) != Some(valid_for) {
            let serving = masters(map).into_iter().filter(|master| !master.ranges.is_empty());
            let addresses = serving.map(|it| FxBuildHasher.hash_one((&it.host, it.port))).collect();
            if addresses != *self.addresses {
                self.addresses = Arc::new(addresses);
            }
        }
        &self.addresses
    }

    /// Writes a reply of the node `myself`. A `client` on a known host is shown its own front of each hot slot, or
    /// the owner if this node cannot reach that front. With no controller, no map would ever replace a dead one.
    pub fn write(
        &mut self,
        view: TopologyReply,
        map: Option<&ClusterMap>,
        (myself, client): (NodeId, Option<ClientHost>),
        can_reach: impl Fn(NodeId) -> bool,
        reply: &mut ReplyWriter<'_>,
    ) {
        let valid_for = map.map(|map| (map.cluster, map.version(), myself));
        // In a standstill a front can be called away with no new version.
        let is_away = |node| {
            map.and_then(|map| map.members.get(node))
                .is_none_or(|it| it.state != cluster::MemberState::Up)
        };
        let has_lost_front = self.fronts.iter().flat_map(|it| &it.fronts).any(is_away);
        if valid_for.is_none() || (valid_for != self.valid_for) || has_lost_front {
            self.valid_for = valid_for;
            self.replies.clear();
            self.fronts = map.map(ClusterMap::fronts).unwrap_or_default();
            self.masters = map.map(masters).unwrap_or_default();
            for fronted in &self.fronts {
                let owner = index_of(&self.masters, fronted.owner);
                self.masters[owner].remove_slot(fronted.slot);
            }
        }
        let form = ReplyForm { view, protocol: reply.protocol, myself };
        let known = self.replies.iter().position(|known| known.form == form);
        let index = known.unwrap_or_else(|| {
            self.replies.push(EncodedReply::new(form, &self.masters));
            self.replies.len() - 1
        });
        let mut gains = BTreeMap::<usize, Vec<HashSlot>>::new();
        for fronted in &self.fronts {
            let node = client.map(|client| fronted.node_for(client)).filter(|it| can_reach(*it));
            let node = node.unwrap_or(fronted.owner);
            gains.entry(index_of(&self.masters, node)).or_default().push(fronted.slot);
        }
        let (count, items) = self.replies[index].with_slots(&gains, &self.masters);
        if view == TopologyReply::Nodes {
            reply.verbatim(str::from_utf8(&items).expect("it was written as text"));
        } else {
            reply.array(count);
            reply.raw(&items);
        }
    }
}

fn index_of(masters: &[MasterNode], node: NodeId) -> usize {
    masters.binary_search_by_key(&node, |it| it.node).expect("owners and fronts are masters")
}

impl EncodedReply {
    fn new(form: ReplyForm, masters: &[MasterNode]) -> Self {
        let mut reply = Self { form, items: Vec::new(), offsets: vec![0] };
        if form.lists_ranges() {
            let mut ranges = Vec::from_iter(
                masters.iter().flat_map(|it| it.ranges.iter().map(move |range| (*range, it))),
            );
            ranges.sort_by_key(|(range, _)| *range);
            // A client that is redirected asks the node that redirected it.
            let former = masters.iter().filter(|it| {
                (form.view == TopologyReply::SlotsWithFormerMasters)
                    && it.ranges.is_empty()
                    && (it.is_leaving || (it.node == form.myself))
            });
            for (range, master) in ranges.into_iter().chain(former.map(|it| (EMPTY_RANGE, it))) {
                write_range(range, master, &mut ReplyWriter::new(&mut reply.items, form.protocol));
                reply.offsets.push(reply.items.len());
            }
        } else {
            for (index, master) in masters.iter().enumerate() {
                form.write_master(index, master, &mut reply.items);
                reply.offsets.push(reply.items.len());
            }
        }
        reply
    }

    /// The number of items and their bytes, once the masters at some indices have each gained some slots.
    fn with_slots(
        &self,
        gains: &BTreeMap<usize, Vec<HashSlot>>,
        masters: &[MasterNode],
    ) -> (usize, Cow<'_, [u8]>) {
        let mut count = self.offsets.len() - 1;
        if gains.is_empty() {
            return (count, Cow::Borrowed(&self.items));
        }
        let (mut items, mut copied) = (Vec::with_capacity(self.items.len()), 0);
        if self.form.lists_ranges() {
            items.extend_from_slice(&self.items);
            let writer = &mut ReplyWriter::new(&mut items, self.form.protocol);
            for (&index, slots) in gains {
                slots.iter().for_each(|&slot| write_range((slot, slot), &masters[index], writer));
                count += slots.len();
            }
            return (count, items.into());
        }
        for (&index, slots) in gains {
            let mut master = masters[index].clone();
            master.ranges.extend(slots.iter().map(|&slot| (slot, slot)));
            master.ranges.sort_unstable();
            items.extend_from_slice(&self.items[copied..self.offsets[index]]);
            self.form.write_master(index, &master, &mut items);
            copied = self.offsets[index + 1];
        }
        items.extend_from_slice(&self.items[copied..]);
        (count, items.into())
    }
}

impl ReplyForm {
    /// Whether each item of the reply is a range of slots, and not a master.
    fn lists_ranges(self) -> bool {
        matches!(self.view, TopologyReply::Slots | TopologyReply::SlotsWithFormerMasters)
    }

    fn write_master(self, index: usize, master: &MasterNode, out: &mut Vec<u8>) {
        if self.view == TopologyReply::Shards {
            write_shard(master, &mut ReplyWriter::new(out, self.protocol));
        } else {
            out.extend_from_slice(node_line(master, index + 1, self.myself).as_bytes());
        }
    }
}

impl MasterNode {
    fn remove_slot(&mut self, slot: HashSlot) {
        let index = self.ranges.partition_point(|(_, last)| *last < slot);
        let (first, last) = self.ranges[index];
        let below = (first < slot).then(|| (first, HashSlot(slot.0 - 1)));
        let above = (slot < last).then(|| (HashSlot(slot.0 + 1), last));
        self.ranges.splice(index..=index, below.into_iter().chain(above));
    }
}

/// A node's name, padded to the 40 digits that clients expect.
pub fn node_name(node: NodeId) -> String {
    format!("{node}{:024}", 0)
}

/// The nodes that are up or have slots, with their slots in as few ranges as possible.
///
/// Many clients refuse to start unless they can reach a master for every slot. So lost slots are
/// shown at a living node, which refuses their keys and lets the client use the rest.
pub fn masters(map: &ClusterMap) -> Vec<MasterNode> {
    let living = || map.members.iter().filter(|(_, member)| member.state == MemberState::Up);
    let fallback = map.host_of_lost_slots();
    let mut ranges: BTreeMap<_, Vec<(HashSlot, HashSlot)>> =
        living().map(|(node, _)| (*node, vec![])).collect();
    for range in &map.slots {
        let node = match map.route(range.lane) {
            LaneRoute::Owner(node) => node,
            LaneRoute::Lost => fallback.unwrap_or(map.owner(range.lane).node),
        };
        let ranges = ranges.entry(node).or_default();
        match ranges.last_mut() {
            Some((_, last)) if last.0 + 1 == range.first.0 => *last = range.last,
            _ => ranges.push((range.first, range.last)),
        }
    }
    let master = |(node, ranges)| {
        let member = &map.members[&node];
        let (profile, is_leaving) = (&member.profile, member.sheds_lanes() || member.is_due_back);
        let (host, port) = split_address(&profile.client_address);
        MasterNode {
            node,
            host: host.to_owned(),
            port,
            peer_port: split_address(&profile.peer_address).1,
            is_leaving,
            ranges,
        }
    };
    ranges.into_iter().map(master).collect()
}

pub fn split_address(address: &str) -> (&str, u16) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    (host.trim_matches(['[', ']']), port.parse().unwrap_or(0))
}

fn write_range(
    (first, last): (HashSlot, HashSlot),
    master: &MasterNode,
    reply: &mut ReplyWriter<'_>,
) {
    reply.array(3);
    reply.integer(first.0.into());
    reply.integer(last.0.into());
    reply.array(4);
    reply.bulk(&master.host);
    reply.integer(master.port.into());
    reply.bulk(node_name(master.node));
    reply.map(0);
}

fn write_shard(master: &MasterNode, reply: &mut ReplyWriter<'_>) {
    reply.map(2);
    reply.key("slots").array(master.ranges.len() * 2);
    for (first, last) in &master.ranges {
        reply.integer(first.0.into());
        reply.integer(last.0.into());
    }
    reply.key("nodes").array(1);
    reply.map(7);
    reply.key("id").bulk(node_name(master.node));
    reply.key("port").integer(master.port.into());
    reply.key("ip").bulk(&master.host);
    reply.key("endpoint").bulk(&master.host);
    reply.key("role").bulk("master");
    reply.key("replication-offset").integer(0);
    reply.key("health").bulk("online");
}

fn node_line(master: &MasterNode, epoch: usize, myself: NodeId) -> String {
    let MasterNode { node, host, port, peer_port, ranges, .. } = master;
    let (name, flags) =
        (node_name(*node), if *node == myself { "myself,master" } else { "master" });
    let mut text = format!("{name} {host}:{port}@{peer_port} {flags} - 0 0 {epoch} connected");
    for (first, last) in ranges {
        let _ =
            if first == last { write!(text, " {first}") } else { write!(text, " {first}-{last}") };
    }
    text + "\n"
}
