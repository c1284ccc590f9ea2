//! Doubts about a backup's dates, each recorded in the name of an empty object.
//!
//! If most clocks are set, they were wrong either before or afterwards, and nothing tells which. So a node
//! records each time that its dates and the clocks part, and a restore to a moment that this could affect
//! is refused unless the operator takes the dates as they are.

use std::ops::RangeInclusive;
use std::time::Duration;

use cluster::ClusterId;

use crate::{ObjectStore, StoreError, names};

/// A disagreement between a node's dates and the clocks of most hosts. Times are the node's dates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DateDoubt {
    /// When the two last agreed.
    pub since_us: u64,
    /// When the node took the clocks' time, or will if they keep to it.
    pub until_us: u64,
    /// How far the clocks are ahead.
    pub step_us: i64,
    /// Whether the other nodes' dates are on the clocks' side, so that only this node's were wrong.
    pub is_outvoted: bool,
    /// Whether the node has taken the clocks' time. Until then they may come back, which ends the doubt.
    pub is_final: bool,
}

/// What a node has to record of its doubts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DoubtChange {
    /// The doubt has arisen, or has become final.
    Raise(DateDoubt),
    /// The clocks have come back. That ends the doubts that arose in this time, and are not final, even
    /// those of nodes that have died since.
    Dismiss(RangeInclusive<u64>),
}

impl DateDoubt {
    /// A restore waits this long for a doubt that is not final, since the clocks may just have come back.
    pub const DISMISSAL_WAIT: Duration = Duration::from_secs(5);

    /// Whether a restore to this Unix time may keep later writes, or miss earlier ones.
    pub fn affects(&self, moment_us: u64) -> bool {
        !self.is_outvoted || self.span_us().contains(&moment_us)
    }

    /// The time of the disagreement, by either account.
    fn span_us(&self) -> RangeInclusive<u64> {
        self.since_us.saturating_add_signed(self.step_us.min(0))
            ..=self.until_us.saturating_add_signed(self.step_us.max(0))
    }

    /// Lists a cluster's doubts.
    pub fn read(store: &dyn ObjectStore, cluster: ClusterId) -> Result<Vec<Self>, StoreError> {
        let objects = store.list_all(names::doubts_folder(cluster))?;
        Ok(objects.iter().filter_map(|it| Self::parse(&it.name)).collect())
    }

    /// Removes the doubts that were over before `oldest_us`.
    pub(crate) fn prune(
        store: &dyn ObjectStore,
        cluster: ClusterId,
        oldest_us: u64,
    ) -> Result<(), StoreError> {
        Self::remove(store, cluster, |it| *it.span_us().end() < oldest_us)
    }

    fn remove(
        store: &dyn ObjectStore,
        cluster: ClusterId,
        is_over: impl Fn(&Self) -> bool,
    ) -> Result<(), StoreError> {
        let over = Self::read(store, cluster)?.into_iter().filter(is_over);
        store.delete(over.map(|it| it.name(cluster)).collect())
    }

    fn name(&self, cluster: ClusterId) -> String {
        let Self { since_us, until_us, step_us, is_outvoted, is_final } = self;
        let folder = names::doubts_folder(cluster);
        format!("{folder}/{since_us}-{until_us}-{is_outvoted}-{is_final}-{step_us}")
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let mut fields = names::last_part(name).splitn(5, '-');
        let (since_us, until_us) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let (is_outvoted, is_final) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(Self {
            since_us,
            until_us,
            step_us: fields.next()?.parse().ok()?,
            is_outvoted,
            is_final,
        })
    }
}

impl DoubtChange {
    pub(crate) fn apply(
        &self,
        store: &dyn ObjectStore,
        cluster: ClusterId,
    ) -> Result<(), StoreError> {
        match self {
            Self::Raise(doubt) => store.put(&doubt.name(cluster), Vec::new()),
            Self::Dismiss(span_us) => DateDoubt::remove(store, cluster, |it| {
                !it.is_final && span_us.contains(&it.since_us)
            }),
        }
    }
}
