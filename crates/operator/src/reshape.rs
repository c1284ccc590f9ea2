//! `stripewell set code` and `stripewell set stripes`.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use cluster::{ClusterMap, ErasureCode, HashSlot};
use controller::{AdminRequest, BootstrapConfig, StripeCount};
use status::{ClusterStatus, format};

use crate::import_job::read_map;
use crate::progress::{self, WaitArgs, WorkProgress};
use crate::{TargetArgs, print_line};

pub fn parse_stripes(value: &str) -> anyhow::Result<StripeCount> {
    if value == "auto" {
        return Ok(StripeCount::ForPresentSize);
    }
    value.parse().map(StripeCount::About).context("write the stripes as a number, or as `auto`")
}

/// Begins a reshape, and follows it to its end if there is a `wait`.
pub async fn run(
    code: Option<ErasureCode>,
    stripes: Option<StripeCount>,
    wait: Option<WaitArgs>,
    target: TargetArgs,
) -> anyhow::Result<ExitCode> {
    let mut client = target.controller_client().await?;
    if let Some(code) = code {
        let status = client.status().await?;
        let fills = status.nodes.iter().filter_map(|node| node.stats.as_ref()?.memory.fill_percent);
        check_room(&*read_map(&mut client).await?, code, fills.max().unwrap_or(0))?;
    }
    client.request(AdminRequest::Reshape { code, stripes }).await?;
    let mut status = client.status().await?;
    if let Some(reshape) = status.reshape.clone() {
        print_line(format!(
            "Changing to about {} at {}. The cluster serves meanwhile, and goes on if this command ends.",
            format::count(reshape.stripes.into(), "stripe"),
            reshape.code
        ));
        let Some(wait) = wait else { return Ok(ExitCode::SUCCESS) };
        let measure_progress = |now: &ClusterStatus| {
            // The status may come from another controller, which has not yet read the change.
            if now.version < status.version {
                return Ok(WorkProgress::Left(reshape.slots_left.into()));
            }
            let is_same = now.code == Some(reshape.code)
                && now.reshape.as_ref().is_none_or(|it| it.stripes == reshape.stripes);
            ensure!(
                is_same,
                "another change of the code or the stripes has taken this one's place"
            );
            Ok(now
                .reshape
                .as_ref()
                .map_or(WorkProgress::Finished, |it| WorkProgress::Left(it.slots_left.into())))
        };
        status = progress::follow(
            &mut client,
            wait,
            ("Reshaping", "{pos}/{len} slots"),
            measure_progress,
        )
        .await?;
    }
    let code = status.code.context("the cluster has not formed")?;
    let stripes = status.stripes.iter().filter(|stripe| stripe.is_in_use()).count();
    print_line(format!("The cluster has {} at {code}.", format::count(stripes, "stripe")));
    Ok(ExitCode::SUCCESS)
}

/// Fails if the data would not fit at `code`, given how full the fullest node is now.
///
/// The controllers weigh only the parity. But a wider code also leaves lost lanes fewer racks and hosts to go to, so
/// nodes keep more room for them. To see how much, this forms the same nodes anew at each code.
fn check_room(map: &ClusterMap, code: ErasureCode, fill_percent: u8) -> anyhow::Result<()> {
    let mut slots_by_code = BTreeMap::<_, usize>::new();
    for range in &map.slots {
        let ErasureCode { k, m } = map.stripe(range.lane.stripe).code;
        *slots_by_code.entry((k, m)).or_default() += range.count();
    }
    // The controllers say why they refuse a code that the nodes could not form with.
    let Some(future_room) = room_at(map, code) else { return Ok(()) };
    let parts = slots_by_code
        .into_iter()
        .map(|((k, m), slots)| Some(slots as f64 / room_at(map, ErasureCode { k, m })?));
    let Some(present_fill) = parts.sum::<Option<f64>>() else { return Ok(()) };
    let growth = f64::from(HashSlot::COUNT) / future_room / present_fill;
    let future_percent = (f64::from(fill_percent) * growth).round();
    ensure!(
        future_percent <= 100.0,
        "nothing was changed: at {code}, with its parity and its room for rebuilds, the fullest node would be about \
         {future_percent}% full. Add nodes or delete keys first"
    );
    Ok(())
}

/// What each slot could take in a new cluster of the same nodes.
fn room_at(map: &ClusterMap, code: ErasureCode) -> Option<f64> {
    let willing = map.members.iter().filter(|(_, member)| member.accepts_lanes());
    let nodes = BTreeMap::from_iter(willing.map(|(&id, member)| (id, member.profile.clone())));
    let config = BootstrapConfig {
        code,
        nodes: nodes.len(),
        stripes: None,
        pod_hosts: map.up_host_count(map.members.values().next()?.pod).max(code.width()),
        repair_bytes_per_s: None,
        compression: map.settings.compression,
        hash_key: map.seed,
    };
    capacity::room_of_each_slot(&config.first_map(&nodes, map.seed, map.version()).ok()?)
        .map(|bytes| bytes as f64)
}
