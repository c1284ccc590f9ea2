//! The map as a Redis Cluster client understands it: masters, each with some slots.
//!
//! After a failover every client asks at once, so each reply is encoded once for each map.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::hash::BuildHasher;
use std::sync::Arc;

use cluster::{ClusterId, ClusterMap, HashSlot, LaneRoute, MapVersion, MemberState, NodeId};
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
    replies: Vec<(TopologyReply, RespVersion, Vec<u8>)>,
}

/// A node that clients should know of.
pub struct MasterNode<'a> {
    node: NodeId,
    host: &'a str,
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
            let addresses = serving.map(|it| FxBuildHasher.hash_one((it.host, it.port))).collect();
            if addresses != *self.addresses {
                self.addresses = Arc::new(addresses);
            }
        }
        &self.addresses
    }

    pub fn write(
        &mut self,
        view: TopologyReply,
        map: Option<&ClusterMap>,
        myself: NodeId,
        reply: &mut ReplyWriter<'_>,
    ) {
        let valid_for = map.map(|map| (map.cluster, map.version(), myself));
        if valid_for.is_none() || valid_for != self.valid_for {
            (self.valid_for, self.replies) = (valid_for, Vec::new());
        }
        let protocol = reply.protocol;
        let known = self.replies.iter().position(|known| (known.0, known.1) == (view, protocol));
        let index = known.unwrap_or_else(|| {
            let (mut bytes, masters) = (Vec::new(), map.map(masters).unwrap_or_default());
            let writer = &mut ReplyWriter::new(&mut bytes, protocol);
            match view {
                TopologyReply::Slots => write_slots(&masters, |_| false, writer),
                TopologyReply::SlotsWithFormerMasters => {
                    // A client that is redirected asks the node that redirected it.
                    write_slots(&masters, |it| it.is_leaving || it.node == myself, writer)
                }
                TopologyReply::Shards => write_shards(&masters, writer),
                TopologyReply::Nodes => writer.verbatim(&nodes(&masters, myself)),
            }
            self.replies.push((view, protocol, bytes));
            self.replies.len() - 1
        });
        reply.raw(&self.replies[index].2);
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
pub fn masters(map: &ClusterMap) -> Vec<MasterNode<'_>> {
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
            host,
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

/// A node with no slots is listed only if it `may_be_in_use`.
fn write_slots(
    masters: &[MasterNode<'_>],
    may_be_in_use: impl Fn(&MasterNode<'_>) -> bool,
    reply: &mut ReplyWriter<'_>,
) {
    let mut ranges: Vec<_> = masters
        .iter()
        .flat_map(|master| master.ranges.iter().map(move |range| (*range, master)))
        .collect();
    ranges.sort_by_key(|(range, _)| *range);
    let former = masters.iter().filter(|it| it.ranges.is_empty() && may_be_in_use(it));
    ranges.extend(former.map(|master| (EMPTY_RANGE, master)));
    reply.array(ranges.len());
    for ((first, last), master) in ranges {
        reply.array(3);
        reply.integer(first.0.into());
        reply.integer(last.0.into());
        reply.array(4);
        reply.bulk(master.host);
        reply.integer(master.port.into());
        reply.bulk(node_name(master.node));
        reply.map(0);
    }
}

fn write_shards(masters: &[MasterNode<'_>], reply: &mut ReplyWriter<'_>) {
    reply.array(masters.len());
    for master in masters {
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
        reply.key("ip").bulk(master.host);
        reply.key("endpoint").bulk(master.host);
        reply.key("role").bulk("master");
        reply.key("replication-offset").integer(0);
        reply.key("health").bulk("online");
    }
}

fn nodes(masters: &[MasterNode<'_>], myself: NodeId) -> String {
    let mut text = String::new();
    for (MasterNode { node, host, port, peer_port, ranges, .. }, epoch) in masters.iter().zip(1..) {
        let (name, flags) =
            (node_name(*node), if *node == myself { "myself,master" } else { "master" });
        let _ = write!(text, "{name} {host}:{port}@{peer_port} {flags} - 0 0 {epoch} connected");
        for (first, last) in ranges {
            let _ = if first == last {
                write!(text, " {first}")
            } else {
                write!(text, " {first}-{last}")
            };
        }
        text.push('\n');
    }
    text
}
