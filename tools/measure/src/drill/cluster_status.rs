//! What the conductor knows of the cluster.

use anyhow::Context;
use serde::Deserialize;
use status::Health;

use super::plan::DrillPlan;
use super::valkey;

/// The little of `status --json` that is needed here, and that earlier builds have too.
#[derive(Deserialize)]
pub struct DrillStatus {
    pub health: Health,
    pub summary: String,
    pub repair: PendingLanes,
    pub nodes: Vec<PlacedNode>,
}

#[derive(Default, Deserialize)]
pub struct PendingLanes {
    pub moves: usize,
    pub catching_up_lanes: usize,
}

#[derive(Deserialize)]
pub struct PlacedNode {
    pub host: String,
    pub pod: u32,
    pub living: bool,
    pub unfinished_lanes: usize,
}

impl DrillStatus {
    pub fn fetch(plan: &DrillPlan) -> anyhow::Result<Self> {
        if plan.valkey.is_some() {
            return valkey::status(plan);
        }
        let words = format!("status --json {}", plan.controller_flag());
        let output = plan.stripewell(&words).output()?;
        serde_json::from_slice(&output.stdout)
            .with_context(|| String::from_utf8_lossy(&output.stderr).into_owned())
    }
}
