//! Marks: empty objects by which owners see that they all write to one store. Each owner replaces its
//! own every few seconds, so in a copy of the store the others' marks stand still.

use std::collections::BTreeMap;

use cluster::{ClusterId, NodeId};

use crate::{LogName, ObjectStore, StoreError, names};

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
