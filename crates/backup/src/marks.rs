//! Marks: empty objects by which owners see that they all write to one store. Each owner replaces its
//! own every few seconds, so in a copy of the store the others' marks stand still.
//!
//! Marks are found by a listing, for which a bucket charges. So there one node also keeps the *beacon*: an object
//! of a known name, which holds the name of a mark, and which anyone can read for a twelfth of the price.

use std::collections::BTreeMap;

use cluster::{ClusterId, NodeId};

use crate::{LogName, ObjectRead, ObjectStore, StoreError, names};

/// No mark has a longer name.
const MAX_BEACON_BYTES: u64 = 256;

/// One node's mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// The node's log.
    pub log: LogName,
    /// How many marks the node has made for that log.
    pub number: u64,
    /// The latest of the operator's rounds that the node knew of.
    pub round: u64,
}

impl Mark {
    pub(crate) fn name(self, cluster: ClusterId) -> String {
        format!("{}/{}-{}-{}", names::marks_folder(cluster), self.number, self.round, self.log)
    }

    fn parse(name: &str) -> Option<Self> {
        let mut fields = names::last_part(name).splitn(3, '-');
        let (number, round) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(Self { log: LogName::parse(fields.next()?)?, number, round })
    }

    /// Makes this mark the beacon.
    pub(crate) fn store_as_beacon(
        self,
        store: &dyn ObjectStore,
        cluster: ClusterId,
    ) -> Result<(), StoreError> {
        store.put(&beacon_name(cluster), vec![self.name(cluster).into()])
    }

    /// The beacon, if there is one that can be read.
    pub(crate) fn read_beacon(
        store: &dyn ObjectStore,
        cluster: ClusterId,
    ) -> Result<Option<Self>, StoreError> {
        let read =
            ObjectRead { name: beacon_name(cluster), range: None, max_bytes: MAX_BEACON_BYTES };
        let bytes = store.get(&[read])?.pop().flatten();
        Ok(bytes.and_then(|bytes| Self::parse(std::str::from_utf8(&bytes).ok()?)))
    }

    /// Each node's latest mark, but for those that are `is_obsolete`, which are removed.
    pub(crate) fn sweep(
        store: &dyn ObjectStore,
        cluster: ClusterId,
        is_obsolete: impl Fn(&Self) -> bool,
    ) -> Result<BTreeMap<NodeId, Self>, StoreError> {
        let objects = store.list_all(names::marks_folder(cluster))?;
        let marks = objects.iter().filter_map(|it| Self::parse(&it.name));
        let (obsolete, mut marks): (Vec<_>, Vec<_>) = marks.partition(is_obsolete);
        // A store that refuses this still takes backups, and pruning reports the error.
        let _ = store.delete(obsolete.into_iter().map(|it| it.name(cluster)).collect());
        marks.sort_unstable();
        Ok(marks.into_iter().map(|it| (it.log.node, it)).collect())
    }
}

fn beacon_name(cluster: ClusterId) -> String {
    format!("{}/beacon", names::marks_folder(cluster))
}
