//! Judges the trial of a restore that is to replace every key, so that one which could not finish gives up none.

use std::collections::BTreeMap;

use cluster::{
    ClusterMap, LaneId, LaneRestoreState, NodeId, RestoreJob, RestoreRoom, RestoreStats,
};
use status::format;

use super::PlanInput;

pub(super) enum Verdict {
    Pending,
    CanFinish,
    Obstacle(String),
}

/// The `reports` say what the present owner of each closed lane has found, if anything.
pub(super) fn judge(
    job: &RestoreJob,
    reports: &[(LaneId, Option<LaneRestoreState>)],
    map: &ClusterMap,
    input: &PlanInput,
) -> Verdict {
    let stats_of = |node: NodeId| -> Option<&RestoreStats> {
        input.reports.get(&node)?.stats?.restore.as_ref().filter(|it| it.job == job.id)
    };
    let address = |node: NodeId| &map.members[&node].profile.client_address;
    for range in &map.slots {
        let owner = map.owner(range.lane).node;
        if let Some(error) = stats_of(owner).and_then(|it| it.errors.first()) {
            return Verdict::Obstacle(format!("{error} (at {})", address(owner)));
        }
        if job.suspended.contains(range.lane) {
            return Verdict::Obstacle(status::describe_suspension(*range));
        }
    }
    let built = reports.iter().map(|&(lane, state)| match state {
        Some(LaneRestoreState::Built(bytes)) => Some((lane, u64::from(bytes))),
        _ => None,
    });
    let Some(built) = built.collect::<Option<Vec<_>>>() else { return Verdict::Pending };
    let holders = needs_by_node(map, &built).into_keys();
    let rooms = holders.map(|node| Some((node, stats_of(node)?.room)));
    let Some(rooms) = rooms.collect::<Option<BTreeMap<_, _>>>() else { return Verdict::Pending };
    restore_overflow(map, &built, |node| rooms[&node]).map_or(Verdict::CanFinish, Verdict::Obstacle)
}

/// Says which node could not hold its part of the data lanes that have been `built` to these lengths, if any.
pub fn restore_overflow(
    map: &ClusterMap,
    built: &[(LaneId, u64)],
    room_of: impl Fn(NodeId) -> RestoreRoom,
) -> Option<String> {
    needs_by_node(map, built).into_iter().find_map(|(node, needs)| {
        let room = room_of(node);
        let uses = [
            ("lanes", needs.total_bytes, room.total_bytes),
            ("parities", needs.parity_bytes, room.parity_bytes),
            ("longest lane", needs.lane_bytes, room.lane_bytes),
        ];
        let (what, needed, most) = uses.into_iter().find(|(_, needed, most)| needed > most)?;
        Some(format!(
            "{}: the {what} of the node at {} would take {}, and may take {}",
            status::KEYS_DO_NOT_FIT,
            map.members[&node].profile.client_address,
            format::bytes(needed),
            format::bytes(most)
        ))
    })
}

/// The least room in which each node could hold its lanes. A parity is as long as its stripe's longest data lane.
fn needs_by_node(map: &ClusterMap, built: &[(LaneId, u64)]) -> BTreeMap<NodeId, RestoreRoom> {
    let mut lengths = BTreeMap::<LaneId, u64>::new();
    for &(lane, bytes) in built {
        let code = map.stripe(lane.stripe).code;
        for place in (code.k..code.width() as u8).chain([lane.place]) {
            let length = lengths.entry(LaneId { place, ..lane }).or_default();
            *length = bytes.max(*length);
        }
    }
    let mut needs = BTreeMap::<NodeId, RestoreRoom>::new();
    for (lane, bytes) in lengths {
        let Some(holder) = map.holder(lane) else { continue };
        let need = needs.entry(holder.node).or_default();
        need.total_bytes += bytes;
        need.lane_bytes = need.lane_bytes.max(bytes);
        if lane.place >= map.stripe(lane.stripe).code.k {
            need.parity_bytes += bytes;
        }
    }
    needs
}
