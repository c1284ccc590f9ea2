//! An overloaded network, on which links stall and recover by themselves.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use cluster::*;
use rustc_hash::FxBuildHasher;

use crate::rig::State::{Killed, Paused};
use crate::rig::*;

const NODES: usize = 24;
/// The nodes below this are left to the tests.
const SPARED: usize = 4;

/// Stalls a link every 20 ms: most for a moment, and every tenth for 6 s.
#[derive(Default)]
struct Jam {
    stalls: u64,
    brief: VecDeque<[usize; 2]>,
    long: VecDeque<[usize; 2]>,
}

impl Jam {
    fn step(&mut self, rig: &mut Rig) {
        self.stalls += 1;
        let lot = |end: u8| (FxBuildHasher.hash_one((self.stalls, end)) >> 8) as usize;
        let [a, b] = [0, 1].map(|end| SPARED + lot(end) % (NODES - SPARED));
        let stalled = if self.stalls.is_multiple_of(10) { &mut self.long } else { &mut self.brief };
        rig.cut(a, b);
        stalled.push_back([a, b]);
        if stalled.len() > 30 {
            let [a, b] = stalled.pop_front().unwrap();
            rig.restore_link(a, b);
        }
        rig.run(ms(20));
    }

    /// Goes on for `span`, or until the condition holds. Tells how long that was.
    fn last(&mut self, rig: &mut Rig, span: Duration, ends: impl Fn(&Rig) -> bool) -> Duration {
        let start = rig.now.instant;
        while rig.now.instant - start < span && !ends(rig) {
            self.step(rig);
        }
        rig.now.instant - start
    }
}

/// A cluster that has been congested for a while, and its map from before that.
fn congested() -> (Rig, Jam, Map) {
    let (mut rig, mut jam) = (Rig::of(NODES), Jam::default());
    let before = Map::clone(&rig.map());
    jam.last(&mut rig, ms(15_000), |_| false);
    (rig, jam, before)
}

#[test]
fn congestion_costs_no_lane_and_halts_no_stripe() {
    let (mut rig, mut jam, before) = congested();
    for node in 0..SPARED {
        rig.set([node], Paused);
        jam.last(&mut rig, ms(5000), |_| false);
        rig.set([node], State::Running);
    }
    rig.heal();
    rig.settle();
    assert_eq!(*rig.map(), before);
}

#[test]
fn under_congestion_a_crash_is_evicted_at_once_and_silence_after_ten_seconds() {
    let (mut rig, mut jam, _) = congested();
    rig.set([0], Killed);
    assert!(jam.last(&mut rig, ms(1000), |rig| rig.lanes(0) == 0) <= ms(20));

    rig.set([1], Paused);
    let took = jam.last(&mut rig, ms(20_000), |rig| rig.lanes(1) == 0);
    assert!((ms(9000)..ms(11_000)).contains(&took), "{took:?}");
}

#[test]
fn under_congestion_a_node_whose_links_stay_broken_stands_out_and_is_evicted() {
    let (mut rig, mut jam, _) = congested();
    (1..SPARED).for_each(|peer| rig.cut(0, peer));
    assert!(jam.last(&mut rig, ms(30_000), |rig| rig.lanes(0) == 0) < ms(20_000));
    assert!((1..NODES).all(|node| rig.member_state(node) == Some(Presence::Up)));
}

#[test]
fn a_new_node_gets_its_share_only_once_the_network_is_calm() {
    let (mut rig, mut jam, _) = congested();
    rig.join();
    jam.last(&mut rig, ms(10_000), |_| false);
    assert_eq!((rig.member_state(NODES), rig.lanes(NODES)), (Some(Presence::Up), 0));

    rig.heal();
    rig.until("it has lanes", |rig| rig.lanes(NODES) > 0);
}

#[test]
fn soon_after_congestion_silence_evicts_as_quickly_as_ever() {
    let (mut rig, ..) = congested();
    rig.heal();
    rig.run(ms(5500));
    rig.set([0], Paused);
    assert!(rig.until("it is evicted", |rig| rig.lanes(0) == 0) < ms(700));
}
