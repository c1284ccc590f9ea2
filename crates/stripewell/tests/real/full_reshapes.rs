//! A change of the code or the stripes in a cluster that is full, and has racks.

use anyhow::{Result, ensure};
use redis::cmd;
use testkit::{ClusterPlan, Slot, TEST_TIMEOUT, wait_for};

use crate::backup_load::{ask, client_of};
use crate::backups::{expect_refusal, plan, start};
use crate::fixture::{await_status, noise};

/// In four racks, a lost lane of a 3+1 stripe can go only to its own rack.
#[test]
fn a_full_cluster_in_racks_refuses_a_code_that_holds_less_and_can_still_change_its_stripes()
-> Result<()> {
    let node_flags = vec!["--memory".into(), "64MiB".into()];
    let cluster = start(ClusterPlan {
        node_flags,
        racks: Some(4),
        controller_flags: Vec::new(),
        ..plan(12, (2, 1), &[])
    });
    let (mut client, mut saved, mut refusals) = (client_of(&cluster), Vec::new(), 0);
    for number in 0_u64.. {
        let key = number.to_string();
        let set = cmd("SET").arg(&key).arg(noise(number, 20_000)).clone();
        let slot = Slot(commands::slot_of(key.as_bytes()).0);
        let is_saved = wait_for("an answer", TEST_TIMEOUT, || match client.ask(slot, &set) {
            Err(error) if error.to_string().contains("OOM") => Ok(false),
            outcome => Ok(outcome.map(|_| true)?),
        })?;
        saved.extend(is_saved.then_some(number));
        refusals += usize::from(!is_saved);
        if refusals == 500 {
            break;
        }
    }
    await_status(&cluster, "a node to be full", |status| {
        status
            .nodes
            .iter()
            .any(|it| it.stats.as_ref().is_some_and(|it| it.memory.fill_percent >= Some(97)))
    })?;
    expect_refusal(&cluster, &["set", "code", "3+1"], "its room for rebuilds")?;
    cluster.run(&["set", "stripes", "96", "--stall-timeout", "60"])?;
    saved.into_iter().step_by(7).try_for_each(|number| {
        let key = number.to_string();
        ensure!(ask::<Vec<u8>>(&mut client, &key, cmd("GET").arg(&key))? == noise(number, 20_000));
        Ok(())
    })
}
