//! A 3+2 cluster is split, each side has a controller, and the store forgets what the first side has done.
//!
//! The *near* side has the first controller, which is lost with the store's memory. The *far* side has the second.
//! A *decider* is a node without which neither side is a majority.

use cluster::MapVersion;
use controller::AdminRequest;

use super::contested_key::ContestedKey;
use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, PortKind};
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

const NEAR_CONTROLLER: [ActorId; 1] = [CONTROLLERS[0]];
const FAR_CONTROLLER: [ActorId; 1] = [CONTROLLERS[1]];

/// Has a stripe for each host, so that all hosts have the same weight in a vote.
pub fn even_cluster(hosts: usize, keeps_lanes: bool) -> World {
    let mut world = cluster("3+2", hosts, |it| {
        it.layout.stripes = hosts as u16;
        it.store_latency = millis(5);
        it.keeps_lanes = keeps_lanes;
    });
    world.wait(2000);
    world
}

struct Split {
    world: World,
    key: ContestedKey,
    /// The version that the store will go back to.
    before: MapVersion,
    near: Vec<ActorId>,
    far: Vec<ActorId>,
    /// The nodes that are on neither side.
    others: Vec<ActorId>,
}

impl Split {
    /// Chooses the sides, of so many nodes each, and parts nothing yet. The near side has the first stripe's first
    /// two owners, and the far side its parities. The `turn` varies where the remaining nodes are.
    fn new(hosts: usize, sizes: [usize; 2], turn: usize) -> Self {
        Self::of(even_cluster(hosts, false), sizes, turn)
    }

    fn of(mut world: World, [near_count, far_count]: [usize; 2], turn: usize) -> Self {
        let key = ContestedKey::new(&mut world, 0);
        let (mut near, mut far) = (world.holders([0, 1]), world.holders([3, 4]));
        let mut others = world.nodes_except(&[&near[..], &far].concat());
        let turn = turn % others.len();
        others.rotate_left(turn);
        near.extend(others.drain(..near_count - 2));
        far.extend(others.drain(..far_count - 2));
        Self { before: world.map().version(), world, key, near, far, others }
    }

    /// Each side, with its controller.
    fn sides(&self) -> [Vec<ActorId>; 2] {
        [[&self.near[..], &NEAR_CONTROLLER].concat(), [&self.far[..], &FAR_CONTROLLER].concat()]
    }

    /// Puts a rejecting firewall between the sides. The nodes on neither stay with the near side for `stay_ms`.
    fn begin(&mut self, split_ms: u64, stay_ms: u64) {
        let [near, far] = self.sides();
        self.world.reject(&near, &far, split_ms);
        self.world.reject(&self.others, &far, stay_ms);
    }

    /// The far controller then reads the store only before and after, and so has no reason to doubt it.
    fn pause_far_controller(&mut self, ms: u64) {
        self.world.inject(Fault::Pause(FAR_CONTROLLER.to_vec(), millis(ms)));
    }

    fn stop_far_controller(&mut self) {
        self.world.end_all(&FAR_CONTROLLER, MachineState::Stopped);
        self.world.wait(2000);
    }

    fn has_changed(&self) -> bool {
        self.world.map().version() > self.before
    }

    #[track_caller]
    fn await_change(&mut self) {
        self.world.wait_until(|it| it.map().version() > self.before);
    }

    /// Loses the near controller and all that it has stored, and starts the far one if it does not run.
    fn forget(&mut self) {
        self.world.end_all(&NEAR_CONTROLLER, MachineState::Stopped);
        self.world.inject(Fault::SetStoreBack(Some(self.before)));
        self.world.start_all(&FAR_CONTROLLER);
    }

    /// Gives the far side time to act, and then judges the split.
    #[track_caller]
    fn judge(mut self) -> Option<ActorId> {
        self.world.wait(5000);
        self.world.judge_split(self.key)
    }

    /// The lesser, near side changes nothing in `alone_ms`. The far side then takes the key over.
    fn assert_only_the_far_side_runs(mut self, alone_ms: u64) {
        self.stop_far_controller();
        self.begin(alone_ms + 8000, 0);
        self.world.wait(alone_ms);
        assert!(!self.has_changed(), "the lesser side has changed the map");
        self.forget();
        let far = self.far.clone();
        assert!(self.judge().is_some_and(|it| far.contains(&it)), "the greater side saves nothing");
    }
}

/// The near side has two owners and the `near_spares`. The far side has all other nodes, and so k holders.
fn lesser_and_greater_side(world: World, near_spares: &[ActorId]) -> Split {
    let mut split = Split::of(world, [2, 2], 0);
    split.near.extend(near_spares);
    split.far = split.world.nodes_except(&split.near);
    split.others.clear();
    split
}

/// The longer wait outlasts every timeout.
#[test]
fn the_lesser_side_of_a_rejecting_firewall_saves_nothing() {
    for alone_ms in [1000, 12_000] {
        let world = even_cluster(9, false);
        let spares = world.spares();
        lesser_and_greater_side(world, &spares[..2]).assert_only_the_far_side_runs(alone_ms);
    }
}

/// With the drained node, the lesser side has half of the nodes.
#[test]
fn a_drained_node_changes_neither_sides_part() {
    for (alone_ms, near_spares) in [(1000, 0..3), (12_000, 0..3), (1000, 1..3), (12_000, 1..3)] {
        let mut world = cluster("3+2", 10, |it| it.layout.stripes = 9);
        let drained = world.spares()[0];
        world.begin_drain(drained);
        world.wait(5000);
        let mut spares = world.spares();
        spares.sort_by_key(|&it| it != drained);
        lesser_and_greater_side(world, &spares[near_spares])
            .assert_only_the_far_side_runs(alone_ms);
    }
}

/// Two nodes were replaced long ago, and are started on their old lanes beside two owners. Those are four of seven.
#[test]
fn nodes_that_return_with_needless_lanes_do_not_make_the_lesser_side_the_greater() {
    let mut world = even_cluster(7, true);
    let replaced = world.holders([3, 4]);
    world.end_all(&[&replaced[..], &FAR_CONTROLLER].concat(), MachineState::Stopped);
    world.wait(12_000);
    let mut split = lesser_and_greater_side(world, &replaced);
    split.world.start_all(&replaced);
    split.begin(9500, 0);
    split.world.wait(1500);
    assert!(!split.has_changed(), "the lesser side has changed the map");
    split.forget();
    split.judge();
}

#[test]
fn neither_half_changes_the_map_though_no_controller_sees_the_store_go_back() {
    for turn in 0..4 {
        let mut split = Split::new(8, [4, 4], turn);
        split.pause_far_controller(705);
        split.begin(8700, 0);
        split.world.wait(700);
        split.forget();
        split.world.wait(5000);
        assert!(!split.has_changed(), "half of the voters have changed the map");
        split.world.judge_split(split.key);
    }
}

#[test]
fn a_node_that_is_restarted_does_not_vote_on_both_sides() {
    for (turn, keeps_lanes) in (0..5).flat_map(|it| [(it, false), (it, true)]) {
        let mut split = Split::of(even_cluster(9, keeps_lanes), [4, 4], turn);
        split.pause_far_controller(705);
        split.begin(8700, 700);
        split.world.wait(700);
        assert!(split.has_changed());
        split.forget();
        split.world.reject(&split.others, &split.near, 8000);
        split.world.restart_all(&split.others);
        split.judge();
    }
}

/// The decider votes for the near side's change, misses the map that has it, and then meets the far side.
#[test]
fn a_change_that_has_won_is_finished_by_the_other_side() {
    for turn in 0..5 {
        let mut split = Split::new(9, [4, 4], turn);
        let ([near, _], forget_at) = (split.sides(), split.world.network.now + millis(700));
        split.pause_far_controller(705);
        split.begin(8000, 2000);
        split.await_change();
        let won = split.world.map().version();
        split.world.inject(Fault::Stall(near, split.others.clone(), millis(8000)));
        split.world.run_until(forget_at).unwrap();
        split.forget();
        split.world.wait(5000);
        assert!(split.world.store.map().unwrap().history.includes(won));
        split.world.judge_split(split.key);
    }
}

/// The same, but the far controller also hears one of the near owners, which has missed that map too.
#[test]
fn a_change_that_has_won_is_kept_though_an_owner_that_missed_it_is_heard_on_both_sides() {
    for turn in 0..5 {
        let mut split = Split::new(9, [4, 4], turn);
        let (owner, forget_at) = ([split.near.remove(1)], split.world.network.now + millis(700));
        let [near, _] = split.sides();
        split.pause_far_controller(705);
        split.begin(12_000, 2000);
        let stall = |from: [_; 1], to: [_; 1], ms| Fault::Stall(from.into(), to.into(), millis(ms));
        split.world.reject(&owner, &split.far, 12_000);
        split.world.inject(stall(owner, FAR_CONTROLLER, 2000));
        split.world.inject(stall(FAR_CONTROLLER, owner, 12_000));
        split.await_change();
        split.world.cut(&split.others, &[&near[..], &owner].concat(), 12_000);
        split.world.inject(stall(NEAR_CONTROLLER, owner, 4000));
        split.world.run_until(forget_at).unwrap();
        split.forget();
        split.world.wait(3000);
        split.world.inject(stall(owner, FAR_CONTROLLER, 8000));
        split.judge();
    }
}

/// The near side finds the far side silent, by the vote of a decider that then meets the far side. Another node
/// may have left before it, with only the start of a drain. The `turn` varies the nodes and the timing.
fn lose_the_decider_in_silence(turn: usize, has_early_leaver: bool) {
    let mut split = Split::new(11, [5, 5 - usize::from(has_early_leaver)], turn);
    split.world.wait(turn as u64 / 7 * 26);
    let ([near, far], others) = (split.sides(), split.others.clone());
    let (decider, early) = others.split_at(1);
    let forget_at = split.world.network.now + millis(1500);
    split.pause_far_controller(1505);
    split.world.cut(&near, &far, 15_000);
    split.world.cut(decider, &far, 2200);
    if has_early_leaver {
        split.world.cut(early, &far, 1650);
        let address = split.world.holder(1).address(PortKind::Client);
        split.world.inject(Fault::AskController(0, AdminRequest::Drain { address }));
        split.await_change();
        split.world.wait(20);
        split.world.cut(early, &near, 15_000);
        split.world.cut(early, decider, 1800);
    }
    split
        .world
        .wait_until(|it| it.map().members.values().any(|it| it.state != cluster::MemberState::Up));
    split.world.cut(decider, &near, 15_000);
    split.world.run_until(forget_at).unwrap();
    split.forget();
    // The far controller has a change of its own to make, before it hears of any other.
    split.world.inject(Fault::AskController(1, AdminRequest::Scrub));
    split.world.wait(6000);
    split.judge();
}

#[test]
fn a_change_that_has_won_in_a_silent_split_is_kept() {
    (0..21).for_each(|turn| lose_the_decider_in_silence(turn, false));
}

#[test]
fn a_change_that_has_won_is_kept_though_another_node_brings_an_earlier_map_first() {
    (0..21).for_each(|turn| lose_the_decider_in_silence(turn, true));
}

/// The greater side changes the map. One of its owners then dies, unheard by any controller.
#[test]
fn a_split_heals_though_a_holder_has_died_unheard() {
    let mut split = Split::new(11, [6, 5], 0);
    split.pause_far_controller(705);
    split.begin(8700, 0);
    split.world.wait(700);
    assert!(split.has_changed());
    split.forget();
    split.world.inject(Fault::End(split.near[1], MachineState::Stopped));
    split.judge();
}

/// The decider votes, is restarted and calls the far controller, all while that waits for one reply of the store.
/// Its next request arrives once the store is set back, and is that controller's last.
#[test]
fn a_node_that_is_restarted_while_the_store_is_slow_does_not_vote_on_both_sides() {
    for (turn, calm_ms) in (0..5).flat_map(|it| [(it, 100), (it, 150)]) {
        let mut world = even_cluster(9, false);
        // The controller that wrote the last version is the first to act.
        world.inject(Fault::AskController(0, AdminRequest::Scrub));
        world.wait(calm_ms);
        let mut split = Split::of(world, [4, 4], turn);
        let ([near, _], store) = (split.sides(), vec![ActorId::Store]);
        split.world.inject(Fault::Stall(store.clone(), FAR_CONTROLLER.into(), millis(140)));
        split.begin(10_000, 90);
        split.world.inject(Fault::AskController(1, AdminRequest::Scrub));
        split.world.wait(90);
        assert!(split.has_changed());
        split.world.cut(&split.others, &near, 9000);
        split.world.restart_all(&split.others);
        split.world.inject(Fault::Stall(FAR_CONTROLLER.into(), store, millis(510)));
        split.world.wait(500);
        split.forget();
        split.world.wait(5);
        split.world.end_all(&FAR_CONTROLLER, MachineState::Stopped);
        split.world.wait(100);
        split.world.start_all(&FAR_CONTROLLER);
        split.judge();
    }
}

/// The far controller tries first, and the store is set back. Then the near side wins a change, which the store loses
/// too. The far controller hears the near nodes for a moment, before that map reaches them.
#[test]
fn a_change_that_no_node_has_heard_of_outlasts_two_setbacks() {
    for turn in 0..5 {
        let mut split = Split::new(9, [4, 4], turn);
        let ([near, _], world) = (split.sides(), &mut split.world);
        world.inject(Fault::Pause(NEAR_CONTROLLER.into(), millis(305)));
        world.reject(&near, &split.far, 14_000);
        world.reject(&[&split.near[..], &split.others].concat(), &FAR_CONTROLLER, 300);
        world.reject(&split.others, &split.far, 700);
        world.wait(300);
        world.end_all(&FAR_CONTROLLER, MachineState::Stopped);
        world.inject(Fault::SetStoreBack(Some(split.before)));
        world.wait_until(|it| it.map().version() > split.before);
        world.inject(Fault::Stall(NEAR_CONTROLLER.into(), split.near.clone(), millis(900)));
        world.cut(&split.others, &near, 10_000);
        world.wait(10);
        world.inject(Fault::Pause(NEAR_CONTROLLER.into(), millis(10_000)));
        world.inject(Fault::SetStoreBack(Some(split.before)));
        world.cut(&split.near[2..], &FAR_CONTROLLER, 10_000);
        world.start_all(&FAR_CONTROLLER);
        world.wait(880);
        world.cut(&split.near, &FAR_CONTROLLER, 10_000);
        split.judge();
    }
}

/// The greater side replaces the second owner and a parity. The owner of `place` saves a write and dies. The store
/// forgets all that, and only the lesser side has a controller until the split ends.
fn lose_a_change_and_the_owner_that_wrote(place: u8) {
    let mut world = cluster("3+2", 9, |it| it.store_latency = millis(5));
    world.end_all(&FAR_CONTROLLER, MachineState::Stopped);
    world.wait(2000);
    let (before, replaced) = (world.map().version(), world.holders([1, 3]));
    let near = [&world.nodes_except(&replaced)[..], &NEAR_CONTROLLER].concat();
    world.reject(&near, &[&replaced[..], &FAR_CONTROLLER].concat(), 14_000);
    world.wait_until(|it| it.holders([1, 3]).iter().all(|it| !replaced.contains(it)));
    world.wait(10);
    world.inject(Fault::Pause(NEAR_CONTROLLER.into(), millis(15_000)));
    let key = ContestedKey::new(&mut world, place);
    world.kill(&[place]);
    world.inject(Fault::SetStoreBack(Some(before)));
    world.start_all(&FAR_CONTROLLER);
    world.wait(22_000);
    key.assert_is_kept(&mut world);
    world.assert_has_healed();
}

#[test]
fn the_last_write_of_an_heir_that_dies_in_a_split_is_kept() {
    lose_a_change_and_the_owner_that_wrote(1);
}

#[test]
fn the_last_write_of_an_owner_that_dies_in_a_split_is_kept() {
    lose_a_change_and_the_owner_that_wrote(0);
}

/// Splits a cluster of many stripes, of which each side has most holders of some, and sets the store back.
fn split_many_stripes(code: &str, hosts: usize, near_count: usize, split_ms: u64) -> Split {
    let world = cluster(code, hosts, |it| it.layout.stripes = 4 * hosts as u16);
    let mut split = Split::of(world, [near_count, hosts - near_count], 0);
    split.stop_far_controller();
    split.begin(split_ms, 0);
    split.world.wait(2000);
    split.forget();
    split
}

#[test]
fn every_stripe_is_protected_again_once_an_uneven_partition_heals() {
    split_many_stripes("3+2", 9, 4, 8000).judge();
}

/// The split lasts until the greater side has dropped every node that it can.
#[test]
fn the_nodes_of_the_lesser_side_reach_their_peers_again_after_a_long_split() {
    let mut split = split_many_stripes("3+2", 10, 4, 20_000);
    split.world.wait(10_000);
    split.judge();
}

/// The greater side rebuilds what it can. Two of its nodes die just before the split ends, so those lanes are needed.
#[test]
fn lanes_that_were_rebuilt_under_maps_that_the_store_forgets_are_kept() {
    let mut split = split_many_stripes("4+2", 12, 7, 9500);
    assert!(split.has_changed());
    split.world.wait(7400);
    split.world.end_all(&split.near[..2], MachineState::Stopped);
    split.world.judge_split(split.key);
}

/// At last the only controller is on the lesser side, and hears only nodes that have an old map.
#[test]
fn the_lesser_sides_map_does_not_displace_one_that_has_won_a_vote() {
    let mut split = split_many_stripes("3+2", 9, 4, 20_000);
    split.world.wait(7000);
    assert!(split.has_changed());
    let won = split.world.map();
    split.world.end_all(&FAR_CONTROLLER, MachineState::Stopped);
    split.world.start_all(&NEAR_CONTROLLER);
    split.world.wait(6000);
    assert!(split.world.store.map().unwrap().descends_from(&won), "the old map is back");
    split.world.judge_split(split.key);
}
