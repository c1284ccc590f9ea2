//! An operator's request for another code or number of stripes.

use std::collections::BTreeMap;

use cluster::{ClusterMap, ErasureCode, HashSlot, NodeId, NodeProfile, ReshapeJob};

use super::{batches_of, cancel};
use crate::StripeCount;
use crate::plan::bootstrap::{default_stripes, stripes_that_fit};
use crate::plan::domains::lanes_per_rack;
use crate::plan::{BootstrapError, MapBuilder, PlanInput};

/// A lane can hold 4 GiB. A reshape leaves the mean lane half of that to grow into.
const MAX_MEAN_LANE_BYTES: u64 = 2 << 30;

/// Begins a reshape, in place of any that is under way. A refusal changes nothing.
pub(crate) fn begin_reshape(
    builder: &mut MapBuilder,
    input: &PlanInput,
    code: Option<ErasureCode>,
    count: Option<StripeCount>,
) -> Result<(), String> {
    let map = &builder.map;
    let code = code.unwrap_or(map.code);
    if code == map.code && count.is_none() {
        return Ok(());
    }
    let willing = map.members.iter().filter(|(_, member)| member.accepts_lanes());
    let nodes = BTreeMap::from_iter(willing.map(|(&id, member)| (id, member.profile.clone())));
    check_code(code, &nodes)?;
    let stripes = choose_stripes(
        code,
        count.unwrap_or(StripeCount::ForPresentSize),
        &nodes,
        data_bytes(map, input),
    )?;
    // An operator who got no answer asks again.
    if map.code == code && map.settings.reshape.is_some_and(|job| job.stripes == stripes) {
        return Ok(());
    }
    let growth = added_parity(code, map);
    growth.map_or(Ok(()), |growth| check_room(code, growth, input))?;
    let batches = batches_of(map).into_keys();
    cancel(builder, batches);
    builder.map.code = code;
    builder.map.settings.reshape = Some(ReshapeJob {
        began: builder.version(),
        stripes,
        batches: 0,
        setbacks: 0,
        failures: 0,
        lacks_room: false,
        passes_limits: growth.is_none(),
    });
    super::ask_for_awaited_copies(&mut builder.map.settings);
    Ok(())
}

fn check_code(code: ErasureCode, nodes: &BTreeMap<NodeId, NodeProfile>) -> Result<(), String> {
    if !code.is_supported() {
        return Err(cluster::BadErasureCode.to_string());
    }
    if code.check_allowed(None).is_err() {
        return Err(format!("the code {code} is not supported, since K must be greater than M"));
    }
    lanes_per_rack(nodes.values(), code).map(drop).map_err(|error| match error {
        BootstrapError::Hosts { hosts, .. } => format!(
            "a {code} stripe needs {} hosts, and {hosts} can take lanes: add hosts first",
            code.width()
        ),
        error => error.to_string(),
    })
}

/// The factor by which the lanes would grow at `code`, if they would. A change that is under way may always be
/// turned back, since it may be what has filled the cluster.
fn added_parity(code: ErasureCode, map: &ClusterMap) -> Option<f64> {
    let coded_size = |code: ErasureCode| code.width() as f64 / f64::from(code.k);
    let ranges = map.slots.iter().map(|it| (it.count() as f64, map.stripe(it.lane.stripe).code));
    let present_size: f64 = ranges.map(|(slots, code)| slots * coded_size(code)).sum();
    let turns_back = map.slots.iter().any(|it| map.stripe(it.lane.stripe).code == code);
    Some(coded_size(code) * f64::from(HashSlot::COUNT) / present_size)
        .filter(|&growth| (growth > 1.0) && !turns_back)
}

/// A code with more parity would otherwise go on until the cluster was full, and then leave it so.
fn check_room(code: ErasureCode, growth: f64, input: &PlanInput) -> Result<(), String> {
    let stats = input.reports.values().filter_map(|report| report.stats);
    let fill_percent = stats.filter_map(|it| it.memory.fill_percent).max().unwrap_or(0);
    let future_percent = (f64::from(fill_percent) * growth).round();
    if future_percent > 100.0 {
        return Err(format!(
            "at {code} the fullest node would be about {future_percent}% full: add nodes or delete keys first"
        ));
    }
    Ok(())
}

fn choose_stripes(
    code: ErasureCode,
    count: StripeCount,
    nodes: &BTreeMap<NodeId, NodeProfile>,
    data_bytes: u64,
) -> Result<u16, String> {
    let possible = HashSlot::COUNT / u16::from(code.k);
    let affordable = stripes_that_fit(code, nodes).unwrap_or(u64::MAX);
    let fewest =
        data_bytes.div_ceil(MAX_MEAN_LANE_BYTES * u64::from(code.k)).min(possible.into()) as u16;
    let stripes = match count {
        StripeCount::ForPresentSize => (default_stripes(code, nodes) as u16).max(fewest),
        StripeCount::About(stripes) => stripes,
    };
    if !(1..=possible).contains(&stripes) {
        Err(format!(
            "every data lane needs a slot, so at {code} there can be 1 to {possible} stripes"
        ))
    } else if u64::from(stripes) > affordable {
        Err(format!(
            "every lane takes memory even while it is empty, and the least --memory of the nodes allows for \
             {affordable} stripes"
        ))
    } else if stripes < fewest {
        Err(format!(
            "a lane holds at most 4 GiB, so this cluster's data needs at least {fewest} stripes"
        ))
    } else {
        Ok(stripes)
    }
}

/// The length of all data lanes, as their owners have reported it.
fn data_bytes(map: &ClusterMap, input: &PlanInput) -> u64 {
    let stats = input.reports.values().filter_map(|report| report.stats);
    let lanes = stats.flat_map(|stats| &stats.lane_bytes);
    lanes.filter(|(lane, _)| map.serving_owner(*lane).is_some()).map(|it| u64::from(it.1)).sum()
}
