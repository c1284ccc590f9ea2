//! A hot key during the upgrade.

use anyhow::{Result, ensure};
use testkit::TestCluster;

use super::{CONTROLLER, released_plan};
use crate::fronts::{
    SLOT, await_hot_key_in_status, await_shown, beside_crowd, shown_node, with_fronts,
};
use crate::program::BINARY;

/// An owner of 0.4.0 would steer writes to a new front, which sends them back.
#[test]
fn a_new_controller_ends_the_fronts_of_the_last_release() -> Result<()> {
    let Some(plan) = released_plan() else { return Ok(()) };
    let mut cluster = TestCluster::start(with_fronts(plan))?;
    let owner = shown_node(&cluster, SLOT)?;
    beside_crowd(SLOT, &owner, || {
        await_shown(&cluster, SLOT, "a front", |it| it != owner)?;
        cluster.set_binary(BINARY);
        cluster.restart(CONTROLLER)?;
        await_shown(&cluster, SLOT, "the fronts to go", |it| it == owner)?;
        await_hot_key_in_status(&cluster, |line| !line.contains("fronts"))?;
        ensure!(shown_node(&cluster, SLOT)? == owner, "the fronts have come back");
        Ok(())
    })
}
