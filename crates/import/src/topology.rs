//! Which servers a source that is a cluster has, and which slots each master has.

use std::ops::RangeInclusive;

use cluster::SourceShard;

use crate::server_info::join_address;

/// A source, as one of its servers sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Topology {
    /// The shards that have slots, in the order of their first.
    pub shards: Vec<TopologyShard>,
    /// Whether that server is giving a slot away, or taking one in.
    pub is_resharding: bool,
    /// The addresses of a cluster's members that are down, and may come back.
    pub absent: Vec<String>,
}

/// A master and its replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopologyShard {
    /// The master's slots, in order.
    pub slots: Vec<RangeInclusive<u16>>,
    /// The master's address.
    pub master: String,
    /// The addresses of the replicas that are not known to have failed.
    pub replicas: Vec<String>,
}

impl TopologyShard {
    /// The shard as the map keeps it.
    pub fn to_source_shard(&self) -> SourceShard {
        let servers = [&self.master].into_iter().chain(&self.replicas).cloned().collect();
        SourceShard::new(self.slots.clone(), servers)
    }
}

/// One line of `CLUSTER NODES`.
struct NodeLine<'a> {
    id: &'a str,
    address: String,
    has_failed: bool,
    may_return: bool,
    master: &'a str,
    slots: Vec<RangeInclusive<u16>>,
    is_resharding: bool,
}

impl Topology {
    /// Reads the reply to `CLUSTER NODES` of the server at `asked`.
    pub fn parse(text: &str, asked: &str) -> Option<Self> {
        let lines =
            text.lines().map(|line| NodeLine::parse(line, asked)).collect::<Option<Vec<_>>>()?;
        let shard_of = |master: &NodeLine<'_>| {
            let replicas = lines.iter().filter(|line| line.master == master.id && !line.has_failed);
            let replicas = replicas.map(|line| line.address.clone()).collect();
            TopologyShard { slots: master.slots.clone(), master: master.address.clone(), replicas }
        };
        let mut shards =
            Vec::from_iter(lines.iter().filter(|line| !line.slots.is_empty()).map(shard_of));
        shards.sort_by_key(|shard| *shard.slots[0].start());
        let absent = lines.iter().filter(|line| line.may_return).map(|line| line.address.clone());
        Some(Self {
            shards,
            is_resharding: lines.iter().any(|line| line.is_resharding),
            absent: absent.collect(),
        })
    }

    /// The shard that has exactly these slots.
    pub fn shard_with(&self, slots: &[RangeInclusive<u16>]) -> Option<&TopologyShard> {
        self.shards.iter().find(|shard| shard.slots == slots)
    }
}

impl<'a> NodeLine<'a> {
    fn parse(line: &'a str, asked: &str) -> Option<Self> {
        let words = Vec::from_iter(line.split(' '));
        let [id, endpoint, flags, master, _, _, _, _, slots @ ..] = &words[..] else { return None };
        let (ip, port) = endpoint.split('@').next()?.rsplit_once(':')?;
        // A certificate names the host name, if one is announced. A lone server does not know its own address.
        let host_name = endpoint.split(',').nth(1).filter(|name| !name.is_empty());
        let address = match host_name.unwrap_or(ip) {
            "" => asked.to_owned(),
            host => join_address(host, port),
        };
        let (moving, settled): (Vec<&str>, _) =
            slots.iter().partition(|word| word.starts_with('['));
        let range_of = |word: &str| {
            let (first, last) = word.split_once('-').unwrap_or((word, word));
            Some(first.parse().ok()?..=last.parse().ok()?)
        };
        let has_flag = |wanted: &str| flags.split(',').any(|flag| flag == wanted);
        let is_member = !has_flag("noaddr") && !has_flag("handshake");
        Some(Self {
            id,
            address,
            has_failed: has_flag("fail") || !is_member,
            may_return: has_flag("fail") && is_member,
            master,
            slots: settled.into_iter().map(range_of).collect::<Option<_>>()?,
            is_resharding: !moving.is_empty(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn masters_are_found_with_their_living_replicas() {
        let text = "b ::1:7001@17001,,shard-id=x master - 0 1 2 connected 8000-16383\n\
                    a :7000@17000 myself,master - 0 0 1 connected 0-7998 7999 [7999->-b]\n\
                    c 10.0.0.3:7002@17002,cache3 slave a 0 1 1 connected\n\
                    d 10.0.0.4:7003@17003 slave,fail a 0 1 1 disconnected\n";
        let topology = Topology::parse(text, "cache1:7000").unwrap();
        let [first, second] = &topology.shards[..] else { panic!("{topology:?}") };
        assert_eq!(first.to_source_shard().servers, ["cache1:7000", "cache3:7002"]);
        assert_eq!(first.slots, [0..=7998, 7999..=7999]);
        assert_eq!(second.master, "[::1]:7001");
        assert!(topology.is_resharding);
        assert_eq!(topology.absent, ["10.0.0.4:7003"]);
    }
}
