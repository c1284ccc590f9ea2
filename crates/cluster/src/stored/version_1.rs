//! The map as release 0.1.0 stored it, and its conversion to today's types.
//!
//! The layout of these types is frozen. They share the parts that have not changed since with today's map,
//! and a test compares the whole with `tools/golden/versions/1`. To change a shared part other than by an
//! `AddedField`, first copy it here.
//!
//! Every node and controller converts its own copy, and all must get the same map. So the conversion keeps
//! the map's version. It also converts each member, each stripe and the settings by themselves, so that a
//! converted change leads from one converted map to the next.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::UnusableMap;
use crate::history::VersionRun;
use crate::{
    BackupSettings, ClusterId, CompressionMode, Departure, ErasureCode, GroupId, Holder, LaneId,
    LaneSet, Layer, MapVersion, MemberState, NodeId, PlannedMove, PodId, ProtocolVersion,
    RestoreSource, Role, SlotRange, StripeId, VersionHistory, VersionRange,
};

/// The version that release 0.1.0 wrote in each record.
pub const VERSION: ProtocolVersion = ProtocolVersion(1);
/// The cluster version of a converted map, which its members are taken to support.
const CONVERTED: VersionRange = VersionRange::new(2, 2);
/// The only format of lanes that release 0.1.0 read and wrote.
const LANE_FORMAT: u32 = 2;

/// A whole map.
#[derive(Serialize, Deserialize)]
pub struct ClusterMap {
    cluster: ClusterId,
    history: VersionHistory,
    code: ErasureCode,
    seed: u64,
    settings: ClusterSettings,
    members: BTreeMap<NodeId, Member>,
    stripes: Vec<Stripe>,
    slots: Vec<SlotRange>,
}

/// One of the changes that etcd holds after its snapshot.
#[derive(Serialize, Deserialize)]
pub struct MapChange {
    cluster: ClusterId,
    from: MapVersion,
    between: Vec<VersionRun>,
    to: MapVersion,
    settings: Option<ClusterSettings>,
    members: Vec<(NodeId, Option<Member>)>,
    stripes: Vec<(StripeId, Stripe)>,
}

#[derive(Serialize, Deserialize)]
struct ClusterSettings {
    repair_bytes_per_s: u64,
    scrub_round: u64,
    cluster_version: ProtocolVersion,
    compression: CompressionMode,
    backup: Option<BackupSettings>,
    restore: Option<RestoreJob>,
    departures: BTreeMap<String, Departure>,
    drains: BTreeSet<String>,
    roll_call: bool,
    unsettled: Unsettled,
}

#[derive(Serialize, Deserialize)]
struct Unsettled {
    places: BTreeMap<LaneId, MapVersion>,
    voters: BTreeMap<String, Standing>,
    last_vote: MapVersion,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Standing {
    Joined(MapVersion),
    Left(MapVersion),
    Stopped,
    Doubted(MapVersion),
}

#[derive(Serialize, Deserialize)]
struct RestoreJob {
    id: u64,
    began: MapVersion,
    source: Option<RestoreSource>,
    phase: RestorePhase,
    closed: LaneSet,
    cancelled: LaneSet,
    /// Only the merge of forks read this, so the conversion drops it.
    inherited: Vec<(MapVersion, LaneSet)>,
    is_of_all_lanes: bool,
    restored: LaneSet,
    given_up: LaneSet,
    skipped: Vec<SlotRange>,
    orphaned: LaneSet,
    suspended: LaneSet,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum RestorePhase {
    Checking,
    Loading,
    Refused,
    Unchecked,
}

#[derive(Serialize, Deserialize)]
struct Member {
    profile: NodeProfile,
    pod: PodId,
    role: Option<Role>,
    state: MemberState,
    draining: bool,
    slowness: Option<Slowness>,
}

#[derive(Serialize, Deserialize)]
struct Slowness {
    wait_ms: u32,
    part: SlowPart,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum SlowPart {
    Host,
    Network,
}

#[derive(Serialize, Deserialize)]
struct NodeProfile {
    client_address: String,
    peer_address: String,
    host: String,
    rack: Option<String>,
    memory_bytes: Option<u64>,
    versions: VersionRange,
    keeps_lanes: bool,
    socket_id: u64,
}

#[derive(Serialize, Deserialize)]
struct Stripe {
    epoch: MapVersion,
    pod: PodId,
    group: Option<GroupId>,
    places: Vec<Option<Holder>>,
    layers: Vec<Layer>,
    incoming: Option<PlannedMove>,
    halted: bool,
    halted_after: MapVersion,
}

/// Today's form of an encoded map.
pub(super) fn decode_map(bytes: &[u8]) -> Result<crate::ClusterMap, UnusableMap> {
    // Builds before the release wrote other layouts under the same number.
    let other_layout = UnusableMap::Layout(VERSION);
    let map = wire::decode(bytes, VERSION).map(ClusterMap::convert).map_err(|_| other_layout)?;
    map.validate().map_err(|_| other_layout)?;
    let hosts = BTreeSet::from_iter(map.members.values().map(|member| &member.profile.host));
    map.code.check_allowed(Some(hosts.len())).map_err(UnusableMap::Code)?;
    Ok(map)
}

/// Today's form of an encoded change.
pub(super) fn decode_change(
    bytes: &[u8],
    code: ErasureCode,
) -> Result<crate::MapChange, UnusableMap> {
    let change: MapChange =
        wire::decode(bytes, VERSION).map_err(|_| UnusableMap::Layout(VERSION))?;
    Ok(change.convert(code))
}

impl ClusterMap {
    fn convert(self) -> crate::ClusterMap {
        crate::ClusterMap {
            cluster: self.cluster,
            history: self.history,
            code: self.code,
            seed: self.seed,
            settings: self.settings.convert(),
            members: self.members.into_iter().map(|(id, member)| (id, member.convert())).collect(),
            stripes: self.stripes.into_iter().map(|stripe| stripe.convert(self.code)).collect(),
            slots: self.slots,
        }
    }
}

impl MapChange {
    fn convert(self, code: ErasureCode) -> crate::MapChange {
        let members = self.members.into_iter();
        crate::MapChange {
            cluster: self.cluster,
            from: self.from,
            between: self.between,
            to: self.to,
            settings: self.settings.map(|settings| Box::new(settings.convert())),
            members: members.map(|(id, member)| (id, member.map(Member::convert))).collect(),
            stripes: self
                .stripes
                .into_iter()
                .map(|(id, stripe)| (id, stripe.convert(code)))
                .collect(),
            code: None,
            slots: Vec::new(),
        }
    }
}

impl ClusterSettings {
    /// Drops `roll_call` and `unsettled`, which guarded against the forks that the vote rules out.
    fn convert(self) -> crate::ClusterSettings {
        crate::ClusterSettings {
            repair_bytes_per_s: self.repair_bytes_per_s,
            scrub_round: self.scrub_round,
            unverified_stripes: BTreeSet::new(),
            rebuilds_lost_racks: false,
            recording_limit: Default::default(),
            config: Default::default(),
            fronted_slots: Default::default(),
            idle_retentions_s: None,
            shelved_restore: None,
            least_counted_bytes: Default::default(),
            voters_given_up_at: None,
            restores_cancelled_at: None,
            ticket_floor_us: 0,
            reshape: None,
            cluster_version: CONVERTED.newest,
            compression: self.compression,
            key_events: crate::KeyEventSettings::default(),
            backup: self.backup,
            restore: self.restore.map(RestoreJob::convert),
            import: None,
            departures: self.departures,
            drains: self.drains,
        }
    }
}

impl RestoreJob {
    fn convert(self) -> crate::RestoreJob {
        crate::RestoreJob {
            id: self.id,
            began: self.began,
            source: self.source,
            phase: match self.phase {
                RestorePhase::Checking => crate::RestorePhase::Checking,
                RestorePhase::Loading => crate::RestorePhase::Loading,
                RestorePhase::Refused => crate::RestorePhase::Refused,
                RestorePhase::Unchecked => crate::RestorePhase::Unchecked,
            },
            closed: self.closed,
            cancelled: self.cancelled,
            is_of_all_lanes: self.is_of_all_lanes,
            restored: self.restored,
            given_up: self.given_up,
            skipped: self.skipped,
            orphaned: self.orphaned,
            suspended: self.suspended,
            obstacle: None,
            was_tried: false,
            doubtful: Default::default(),
            awaited_copies: Default::default(),
        }
    }
}

impl Slowness {
    fn convert(self) -> crate::Slowness {
        let part = match self.part {
            SlowPart::Host => crate::SlowPart::Host,
            SlowPart::Network => crate::SlowPart::Network,
        };
        crate::Slowness { wait_ms: self.wait_ms, part, stage: crate::ProbationStage::Final }
    }
}

impl Member {
    fn convert(self) -> crate::Member {
        let Self { profile, pod, role, state, draining, slowness } = self;
        crate::Member {
            profile: profile.convert(),
            pod,
            role,
            state,
            draining,
            slowness: slowness.map(Slowness::convert),
            is_due_back: false,
        }
    }
}

impl NodeProfile {
    fn convert(self) -> crate::NodeProfile {
        crate::NodeProfile {
            client_address: self.client_address,
            peer_address: self.peer_address,
            host: self.host,
            rack: self.rack,
            memory_bytes: self.memory_bytes,
            versions: CONVERTED,
            keeps_lanes: self.keeps_lanes,
            socket_id: self.socket_id,
            // Successive processes on one state directory must share a vote id, since a node that had just
            // been restarted is in the map twice, or under another id in a store that is a version ahead.
            // Their node ids differ, but their socket is the same.
            vote_id: self.socket_id,
            lane_format: LANE_FORMAT,
        }
    }
}

impl Stripe {
    /// Drops `halted_after`, which only the merge of two forks read.
    fn convert(self, code: ErasureCode) -> crate::Stripe {
        let Self { epoch, pod, group, places, layers, incoming, halted, halted_after: _ } = self;
        let (born, stage) = Default::default();
        crate::Stripe {
            epoch,
            pod,
            group,
            places,
            layers,
            incoming,
            halted,
            code,
            born,
            stage,
            recordings: Vec::new(),
        }
    }
}
