//! What a cluster client is told: that the gateway is a cluster of one node, which owns every slot (journal/2254).

use bytes::Bytes;
use cluster::HashSlot;
use resp::{ReplyWriter, RespVersion};

use crate::frames;

/// These libraries switch to cluster mode by themselves if a server answers, and then refuse requests on several slots.
/// They work with a single server whichever they were set up for, so they are told that there is no cluster.
const SELF_SWITCHING_LIBRARIES: [&str; 3] = ["valkey", "rueidis", "SE.Redis"];
const NO_CLUSTER: &str = "ERR This instance has cluster support disabled";

/// The address at which clients reach a gateway.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// A name or an IP address, with no brackets.
    pub host: String,
    /// The port.
    pub port: u16,
}

/// The reply to the subcommand of `CLUSTER` with this full `name`, if it asks about the cluster's nodes.
pub fn describe(
    name: &str,
    endpoint: &Endpoint,
    library: &str,
    protocol: RespVersion,
) -> Option<Bytes> {
    let (Endpoint { host, port }, last_slot) = (endpoint, HashSlot::COUNT - 1);
    // Gateways behind one address are one node to their clients.
    let id = sha1_smol::Sha1::from(format!("{host}:{port}")).digest().to_string();
    let mut bytes = Vec::new();
    let reply = &mut ReplyWriter::new(&mut bytes, protocol);
    match name {
        "cluster|slots" => {
            reply.array(1);
            reply.array(3);
            reply.integer(0);
            reply.integer(last_slot.into());
            reply.array(4);
            reply.bulk(host);
            reply.integer((*port).into());
            reply.bulk(&id);
            reply.map(0);
        }
        "cluster|shards" => {
            reply.array(1);
            reply.map(2);
            reply.key("slots").array(2);
            reply.integer(0);
            reply.integer(last_slot.into());
            reply.key("nodes").array(1);
            reply.map(7);
            reply.key("id").bulk(&id);
            reply.key("port").integer((*port).into());
            reply.key("ip").bulk(host);
            reply.key("endpoint").bulk(host);
            reply.key("role").bulk("master");
            reply.key("replication-offset").integer(0);
            reply.key("health").bulk("online");
        }
        "cluster|nodes" => reply
            .verbatim(&format!("{id} {host}:{port}@0 myself,master - 0 0 1 connected 0-{last_slot}\n")),
        "cluster|info" => reply.verbatim(&format!(
            "cluster_state:ok\r\ncluster_slots_assigned:{0}\r\ncluster_slots_ok:{0}\r\ncluster_slots_pfail:0\r\n\
             cluster_slots_fail:0\r\ncluster_known_nodes:1\r\ncluster_size:1\r\ncluster_current_epoch:1\r\n\
             cluster_my_epoch:1\r\n",
            HashSlot::COUNT
        )),
        "cluster|myid" => reply.bulk(&id),
        "cluster|replicas" | "cluster|slaves" => reply.array(0),
        _ => return None,
    }
    let is_hidden = SELF_SWITCHING_LIBRARIES.contains(&library);
    Some(if is_hidden { frames::error(NO_CLUSTER) } else { bytes.into() })
}
