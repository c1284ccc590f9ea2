//! The check of every data page, at its real speed. This needs the fuzzer's cluster, whose clock skips.

#![cfg(debug_assertions)]

use std::time::Duration;

use stripewell_hostile::{Cluster, Request, Shape};

const KEY: &[u8] = b"{t}";
/// The slow scrub needs a quarter of an hour for this much.
const LANE_MIB: u64 = 300;

#[test]
fn a_flipped_bit_that_nothing_touches_is_found_within_ten_minutes() -> anyhow::Result<()> {
    let mut cluster = Cluster::form(Shape { memory_bytes: 16 << 30, stripes: 2 })?;
    for index in 0..LANE_MIB {
        let set = Request::of(&format!("SET {{t}}{index}")).with(vec![b'a'; 1 << 20]);
        assert_eq!(cluster.call(KEY, &[set])?, b"+OK\r\n");
    }
    let lane = cluster.map().lane_of(commands::slot_of(KEY));
    let owner = cluster.owner(KEY).unwrap();
    (1..LANE_MIB).for_each(|mib| owner.flip_bit(lane, (mib << 20) * 8));

    cluster.run_for(Duration::from_secs(10 * 60))?;

    let vitals = cluster.owner(KEY).unwrap().vitals();
    assert_eq!((vitals.damaged_data_pages, vitals.repair_pending_bytes), (LANE_MIB - 1, 0));
    assert!(vitals.page_check_passes >= 2 && vitals.page_check_bytes >= 2 * (LANE_MIB << 20));
    Ok(())
}
