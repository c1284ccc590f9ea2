//! What the map says of a live import and its way back, and what nodes report of them.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, HashSlot, MapVersion, NodeId};

/// A move from a running Redis or Valkey, which is the *source*. It stays in the map from the first copy
/// until the operator gives up the way back.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportJob {
    /// Chosen at random, and never shown. Every request that reads or writes the closed lanes must name it.
    pub id: u64,
    /// The version at which the job began, by which reports name it.
    pub began: MapVersion,
    /// Rises with each change that an operator makes to the job. An operator's change names the revision that it replaces.
    pub revision: u64,
    /// How far the move has got.
    pub phase: ImportPhase,
    /// Raising this asks for a new copy of each shard that waits for the operator. Before the cut-over that is a
    /// shard which has stopped, and after it a shard with [stray writes](ShardRecord::stray_writes).
    pub retries: u64,
    /// Where the keys come from.
    pub source: ImportSource,
    /// What the switches must remember.
    #[serde(with = "wire::AddedField::<3>")]
    pub switch: SwitchRecord,
}

/// What `cut-over` and `go-back` leave for the nodes, and for their own next run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SwitchRecord {
    /// How the source's servers may save the fence.
    pub saving: FenceSaving,
    /// Each shard's master as it was when it had every write of the lanes. It is empty unless `go-back` has closed
    /// the lanes for good, and has yet to open the source. The lanes may then have the only copy.
    pub unopened: Vec<MasterIdentity>,
    /// Whether the job only keeps the lanes closed: the clients have gone back after their move was finished, or a loss
    /// has ended the way back. Each side may have the only copy of some keys, so none is sent, and none is deleted.
    pub keeps_both_sides: bool,
    /// The shards that a failed `go-back` is known not to have opened. Clients may have written to any other.
    pub closed_shards: Vec<usize>,
    /// Whether a cut-over has ever begun, so that a server which cannot be reached may have a fence.
    pub has_begun: bool,
    /// What [`Self::unopened`] last held. It is empty once a loss has changed the lanes, which must then not be sent.
    pub released: Vec<MasterIdentity>,
}

/// What the operator allows, so that the source is still closed after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FenceSaving {
    /// `ACL SAVE`, or `CONFIG REWRITE` on a server that has no secret and no named user.
    #[default]
    Harmless,
    /// `CONFIG REWRITE` on any server.
    AnyRewrite,
    /// No file is written.
    Never,
}

/// The servers that an import follows.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportSource {
    /// The address that the operator gave.
    pub address: String,
    /// Whether the servers are a Redis Cluster, rather than one master and its replicas.
    pub is_cluster: bool,
    /// The shards, which together have each slot once.
    pub shards: Vec<SourceShard>,
    /// How to log in to the servers, encrypted with the cluster secret.
    pub sealed_login: Vec<u8>,
}

/// One master of the source, with its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceShard {
    /// The shard's slots, in order. There is at least one.
    pub slots: Vec<RangeInclusive<u16>>,
    /// The addresses of its servers, with the last known master first. Unless the source is a cluster, which keeps
    /// such a list itself, only the operator can remove one.
    pub servers: Vec<String>,
    /// What has been seen of those servers.
    #[serde(with = "wire::AddedField::<3>")]
    pub record: ShardRecord,
}

/// What must be remembered of a shard, since its servers may forget anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    /// The last master that was accepted.
    pub master: Option<MasterIdentity>,
    /// The replication ids of that master and of those that it has succeeded, the newest last. What was copied
    /// under any other id may have writes that a restart has cost the source.
    pub histories: Vec<String>,
    /// The servers that have ever been accepted as the master. Clients may write to whatever answers there.
    pub past_masters: Vec<String>,
    /// The former masters that have not answered since their replicas succeeded them.
    pub replaced: Vec<String>,
    /// The run ids of the processes that were replicas when they last answered. Any other that becomes the master
    /// may lack any number of writes, whatever history it names.
    pub replicas: Vec<String>,
    /// Writes that have passed the fence, unless the operator has given them up.
    pub stray_writes: Option<StrayWrites>,
}

/// Tells a master's contents from what the same address holds after a restart, a failover or an eviction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MasterIdentity {
    /// Where it was reached.
    pub address: String,
    /// The name that its process chose as it started.
    pub run_id: String,
    /// The name of its history of writes.
    pub replication_id: String,
    /// How many keys it had evicted. Only [`SwitchRecord::unopened`] keeps count.
    pub evicted_keys: u64,
}

/// Writes that clients have made to the source after the cut-over, or may have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StrayWrites {
    /// The server that let them in.
    pub server: String,
    /// A bound on their number, if the server was watched all the time.
    pub most: Option<u64>,
}

/// What a node has learned of a shard, and the map still lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardFinding {
    /// The shard's index in [`ImportSource::shards`].
    pub shard: usize,
    /// The [`ImportJob::revision`] that it builds on. An operator's later change outdates it.
    pub revision: u64,
    /// The next [`SourceShard::servers`].
    pub servers: Vec<String>,
    /// The next [`SourceShard::record`].
    pub record: ShardRecord,
}

/// How far an [`ImportJob`] has got. Clients are served here only in [`Self::WayBack`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportPhase {
    /// The operator counts the keys of the closed lanes, and nothing is written yet.
    Checking,
    /// Nodes copy the source's shards, and then apply their writes.
    Following,
    /// The same, but no copy may begin. So a lane that has caught up can lose nothing before it opens.
    CuttingOver,
    /// The lanes are open, and nodes send the keys that change to the source.
    WayBack,
    /// The lanes are closed again, while the last changes are sent.
    GoingBack,
    /// The source serves the clients, and the keys here are out of date.
    GoneBack,
}

impl ImportPhase {
    /// Whether clients may neither read nor write.
    #[inline]
    pub fn refuses_clients(self) -> bool {
        self != Self::WayBack
    }

    /// Whether nothing may expire. The source's writes arrive late, and one of them may extend a key
    /// whose time has passed here. The source sends a deletion for each key that has really expired.
    #[inline]
    pub fn holds_expiry(self) -> bool {
        matches!(self, Self::Following | Self::CuttingOver)
    }

    /// Whether nodes send changed keys to the source.
    pub fn sends_back(self) -> bool {
        matches!(self, Self::WayBack | Self::GoingBack)
    }

    /// Whether an operator may take a job from this phase to `next`.
    pub fn may_become(self, next: Self) -> bool {
        use ImportPhase::{Checking, CuttingOver, Following, GoingBack, GoneBack, WayBack};
        self == next
            || matches!(
                (self, next),
                (Checking | CuttingOver, Following)
                    | (Following, CuttingOver)
                    | (CuttingOver | GoingBack, WayBack)
                    | (WayBack, GoingBack)
                    | (WayBack | GoingBack, GoneBack)
            )
    }
}

impl SourceShard {
    /// A shard of which nothing has been seen yet.
    pub fn new(slots: Vec<RangeInclusive<u16>>, servers: Vec<String>) -> Self {
        Self { slots, servers, record: ShardRecord::default() }
    }

    /// Whether the shard has `slot`.
    pub fn contains(&self, slot: HashSlot) -> bool {
        let index = self.slots.partition_point(|range| *range.end() < slot.0);
        self.slots.get(index).is_some_and(|range| range.contains(&slot.0))
    }

    /// The node that follows the shard, and later sends its keys back. It owns the shard's first slot, so
    /// the work passes to another node exactly when that lane does.
    pub fn worker(&self, map: &ClusterMap) -> NodeId {
        map.owner(map.lane_of(HashSlot(*self.slots[0].start()))).node
    }
}

impl ImportSource {
    /// Whether the shards have each slot once, and each has a server.
    pub fn is_complete(&self) -> bool {
        let mut ranges = Vec::from_iter(self.shards.iter().flat_map(|shard| &shard.slots));
        ranges.sort_by_key(|range| range.start());
        let end = ranges.iter().try_fold(0, |next, range| {
            let is_next = *range.start() == next && !range.is_empty();
            range.end().checked_add(1).filter(|_| is_next)
        });
        let is_usable = |shard: &SourceShard| {
            !shard.servers.is_empty()
                && !shard.slots.is_empty()
                && shard.slots.is_sorted_by_key(|range| range.start())
        };
        end == Some(HashSlot::COUNT) && self.shards.iter().all(is_usable)
    }
}

impl ClusterMap {
    /// The phase of the import, if there is one.
    #[inline]
    pub fn import_phase(&self) -> Option<ImportPhase> {
        self.settings.import.as_ref().map(|job| job.phase)
    }
}

/// Controllers log the settings, so this leaves out the id and the login.
impl fmt::Debug for ImportJob {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("ImportJob")
            .field("source", &self.source.address)
            .field("shards", &self.source.shards.len())
            .field("phase", &self.phase)
            .field("revision", &self.revision)
            .finish_non_exhaustive()
    }
}

/// A node's report on the shards that it works for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportStats {
    /// The [`ImportJob::began`] that the report is about.
    pub began: MapVersion,
    /// The [`ImportJob::revision`] that the node has acted on.
    pub revision: u64,
    /// One report for each shard.
    pub shards: Vec<ShardProgress>,
    /// The memory that the work holds.
    pub buffer_bytes: u64,
    /// What the controllers should add to the map.
    #[serde(with = "wire::AddedField::<3>")]
    pub findings: Vec<ShardFinding>,
}

/// How far one shard has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardProgress {
    /// The shard's index in [`ImportSource::shards`].
    pub shard: usize,
    /// What is being done for it.
    pub state: ShardState,
    /// The master that was last reached.
    pub master: String,
    /// How many keys the copy that is under way has read. Once it has ended, that is all of them.
    pub copied_keys: u64,
    /// How many keys the master had when that copy began.
    pub total_keys: u64,
    /// How long that copy will still take at its pace so far.
    pub seconds_left: Option<u64>,
    /// How many copies of the whole shard this node has begun, in either direction.
    pub copies: u64,
    /// Every write that was made this long ago has reached the other side.
    pub lag_ms: u64,
    /// How much of the master's stream is not yet saved here.
    pub lag_bytes: u64,
    /// What keeps the work from going on.
    pub problem: Option<String>,
    /// Whether the shard has stopped because the lanes may have writes that its master has lost.
    #[serde(default, with = "wire::AddedField::<3>")]
    pub keeps_copy: bool,
}

/// What a node is doing for one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardState {
    /// The shard has something that cannot be applied, and waits for the operator.
    Stopped,
    /// The node is looking for the master, or for where the lanes have got to.
    #[default]
    Connecting,
    /// All the shard's keys are being copied.
    Copying,
    /// Only changes are being sent.
    Streaming,
}
