//! Splits in which nodes cross from one side to the other, and the store is set back.
//!
//! A search of random splits found each of these histories, which is why their numbers look arbitrary.

use super::contested_key::ContestedKey;
use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// How the far side's controller misses all that the near side does.
#[derive(Clone, Copy)]
enum Absence {
    Paused,
    Stopped,
}

#[derive(Clone, Copy)]
struct Crossing {
    code: &'static str,
    stripes: u16,
    keeps_lanes: bool,
    far_controller: Absence,
    near: &'static [usize],
    far: &'static [usize],
    crossers: &'static [usize],
    /// When the crossers leave the near side.
    leave_ms: u64,
    /// When the near side's controller is lost, and the store set back. The split ends 7 s later.
    forget_ms: u64,
    /// When the crossers meet the far side.
    meet_ms: u64,
}

fn nodes(addresses: &[usize]) -> Vec<ActorId> {
    addresses.iter().map(|&it| ActorId::Node(NodeAddress(it))).collect()
}

impl Crossing {
    /// Plays the history until the store has been set back. Which map the crossers have depends on the phase of the
    /// heartbeats, which `calm_ms` sets.
    fn play(self, calm_ms: u64) -> (World, ContestedKey) {
        let hosts = self.near.len() + self.far.len() + self.crossers.len();
        let mut world = cluster(self.code, hosts, |it| {
            it.layout.stripes = self.stripes;
            it.store_latency = millis(5);
            it.keeps_lanes = self.keeps_lanes;
        });
        let key = ContestedKey::new(&mut world, 0);
        world.wait(calm_ms);
        match self.far_controller {
            Absence::Paused => {
                world.inject(Fault::Pause(vec![CONTROLLERS[1]], millis(self.forget_ms + 5)));
            }
            Absence::Stopped => {
                world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
                world.wait(1000);
            }
        }
        let ([near, far], before) = (self.sides(), world.map().version());
        world.set_load_level(LoadLevel::Trickle);
        world.reject(&near, &far, self.forget_ms + 7000);
        world.reject(&nodes(self.crossers), &far, self.meet_ms);
        world.wait(self.leave_ms);
        world.reject(&nodes(self.crossers), &near, self.forget_ms + 7000 - self.leave_ms);
        world.wait(self.forget_ms - self.leave_ms);
        world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
        world.inject(Fault::SetStoreBack(Some(before)));
        world.inject(Fault::Start(CONTROLLERS[1]));
        (world, key)
    }

    /// Each side, with its controller.
    fn sides(self) -> [Vec<ActorId>; 2] {
        let [near, far] = CONTROLLERS.map(|it| vec![it]);
        [[nodes(self.near), near].concat(), [nodes(self.far), far].concat()]
    }

    /// Plays the history at ten phases of the heartbeats, restarts a `node` after `wait_ms`, and judges the split.
    #[track_caller]
    fn judge_with_a_restart(self, wait_ms: u64, node: usize) {
        for calm_ms in (2000..2100).step_by(10) {
            let (mut world, key) = self.play(calm_ms);
            world.wait(wait_ms);
            world.restart_all(&nodes(&[node]));
            world.wait(5500 - wait_ms);
            world.judge_split(key);
        }
    }
}

/// The order in which the nodes call depends on when the split ends.
#[test]
fn a_split_heals_whichever_node_calls_first() {
    let crossing = Crossing {
        code: "3+2",
        stripes: 4,
        keeps_lanes: false,
        far_controller: Absence::Paused,
        near: &[6, 5, 1, 3, 7],
        far: &[0, 2],
        crossers: &[4],
        leave_ms: 299,
        forget_ms: 474,
        meet_ms: 1632,
    };
    for split_ms in (7000..9000).step_by(200) {
        let ((mut world, key), [near, far]) = (crossing.play(2000), crossing.sides());
        world.reject(&near, &[far, nodes(crossing.crossers)].concat(), split_ms);
        world.wait(5000);
        world.judge_split(key);
    }
}

/// The far controller gets an early map of the near side, in which its own nodes are dead. The simulator judges each status.
#[test]
fn status_calls_no_keys_refused_that_the_unheard_nodes_may_have_voted_to_serve() {
    let crossing = Crossing {
        code: "3+2",
        stripes: 1,
        keeps_lanes: true,
        far_controller: Absence::Stopped,
        near: &[1, 4, 0, 7],
        far: &[6, 5, 3],
        crossers: &[2],
        leave_ms: 241,
        forget_ms: 2654,
        meet_ms: 2000,
    };
    crossing.judge_with_a_restart(1257, 3);
}

/// The store is set back in the midst of the first changes. The simulator judges each status (journal/665).
#[test]
fn status_calls_no_keys_refused_that_holders_which_the_map_calls_dead_may_serve() {
    let crossing = Crossing {
        code: "3+2",
        stripes: 4,
        keeps_lanes: false,
        far_controller: Absence::Paused,
        near: &[0, 1, 5, 6],
        far: &[2, 4, 3],
        crossers: &[],
        leave_ms: 0,
        forget_ms: 0,
        meet_ms: 0,
    };
    for forget_ms in [20, 30, 40] {
        let (mut world, key) = Crossing { forget_ms, ..crossing }.play(2000);
        world.wait(5000);
        world.judge_split(key);
    }
}

#[test]
fn a_split_heals_though_the_crosser_leaves_during_the_first_changes() {
    let crossing = Crossing {
        code: "3+2",
        stripes: 9,
        keeps_lanes: true,
        far_controller: Absence::Paused,
        near: &[1, 6, 3, 2, 4],
        far: &[0, 5],
        crossers: &[7],
        leave_ms: 89,
        forget_ms: 457,
        meet_ms: 2000,
    };
    crossing.judge_with_a_restart(1543, 0);
}

#[test]
fn a_split_heals_though_a_node_crosses_to_the_greater_side() {
    let crossing = Crossing {
        code: "4+3",
        stripes: 9,
        keeps_lanes: false,
        far_controller: Absence::Stopped,
        near: &[10, 1, 2, 3],
        far: &[0, 6, 9, 5, 4, 8],
        crossers: &[7],
        leave_ms: 142,
        forget_ms: 1935,
        meet_ms: 3824,
    };
    for calm_ms in (2000..2100).step_by(20) {
        let (mut world, key) = crossing.play(calm_ms);
        world.wait(5000);
        world.judge_split(key);
    }
}

#[test]
fn a_split_into_halves_heals_though_a_node_crosses_late() {
    let crossing = Crossing {
        code: "3+2",
        stripes: 1,
        keeps_lanes: true,
        far_controller: Absence::Stopped,
        near: &[6, 2, 0],
        far: &[1, 4, 5, 7],
        crossers: &[3],
        leave_ms: 254,
        forget_ms: 3987,
        meet_ms: 5068,
    };
    let (mut world, key) = crossing.play(2000);
    world.wait(5000);
    world.judge_split(key);
}

#[test]
fn an_owner_keeps_its_lanes_though_two_nodes_cross_and_a_third_is_restarted() {
    let crossing = Crossing {
        code: "4+3",
        stripes: 1,
        keeps_lanes: true,
        far_controller: Absence::Paused,
        near: &[8, 1, 3, 10, 9],
        far: &[5, 7, 4, 0],
        crossers: &[6, 2],
        leave_ms: 62,
        forget_ms: 673,
        meet_ms: 2129,
    };
    crossing.judge_with_a_restart(954, 10);
}

#[test]
fn an_owner_that_was_restarted_in_a_split_keeps_its_lanes() {
    let crossing = Crossing {
        code: "4+3",
        stripes: 1,
        keeps_lanes: true,
        far_controller: Absence::Stopped,
        near: &[8, 5, 1, 7],
        far: &[6, 2, 0],
        crossers: &[3, 4],
        leave_ms: 199,
        forget_ms: 3509,
        meet_ms: 5477,
    };
    crossing.judge_with_a_restart(2888, 8);
}

#[test]
fn repair_ends_though_two_nodes_have_crossed_a_split() {
    let crossing = Crossing {
        code: "4+3",
        stripes: 3,
        keeps_lanes: true,
        far_controller: Absence::Paused,
        near: &[8, 2, 10, 6, 4],
        far: &[0, 5, 1, 9],
        crossers: &[3, 7],
        leave_ms: 290,
        forget_ms: 509,
        meet_ms: 2411,
    };
    for calm_ms in (2000..2100).step_by(10) {
        let (mut world, key) = crossing.play(calm_ms);
        world.wait(4000);
        world.judge_split(key);
    }
}

#[test]
fn no_node_stays_out_though_one_has_crossed_a_split() {
    let crossing = Crossing {
        code: "3+2",
        stripes: 4,
        keeps_lanes: true,
        far_controller: Absence::Stopped,
        near: &[2, 0],
        far: &[1, 5, 3],
        crossers: &[4],
        leave_ms: 282,
        forget_ms: 1307,
        meet_ms: 2455,
    };
    crossing.judge_with_a_restart(1395, 4);
}

/// The side that the store is left with becomes the greater one only late.
const LATE_MAJORITY: Crossing = Crossing {
    code: "4+3",
    stripes: 1,
    keeps_lanes: false,
    far_controller: Absence::Stopped,
    near: &[2, 0, 6],
    far: &[4, 7, 1, 5],
    crossers: &[3],
    leave_ms: 176,
    forget_ms: 3810,
    meet_ms: 4781,
};

#[test]
fn a_split_heals_though_any_node_on_the_stores_side_has_died() {
    for node in nodes(LATE_MAJORITY.far) {
        let (mut world, key) = LATE_MAJORITY.play(2000);
        world.wait(6600);
        world.inject(Fault::End(node, MachineState::Stopped));
        world.wait(20_000);
        world.assert_has_healed();
        key.assert_is_kept(&mut world);
    }
}

#[test]
fn a_split_heals_though_any_node_on_the_stores_side_was_restarted_with_its_lanes() {
    for node in nodes(LATE_MAJORITY.far) {
        let (mut world, key) = Crossing { keeps_lanes: true, ..LATE_MAJORITY }.play(2000);
        world.wait(5000);
        world.restart_all(&[node]);
        world.judge_split(key);
    }
}

/// A parity's move ends as the cluster is split, and only the lesser side learns of it.
#[test]
fn a_split_heals_though_only_one_side_has_ended_a_move() {
    let mut world = cluster("3+2", 8, |it| {
        it.layout.stripes = 20;
        it.store_latency = millis(5);
        it.keeps_lanes = true;
    });
    let key = ContestedKey::new(&mut world, 0);
    world.inject(Fault::End(CONTROLLERS[1], MachineState::Stopped));
    world.wait(3000);
    let before = world.end_a_move(4);
    let near = [world.holders([0, 3, 4]), vec![CONTROLLERS[0]]].concat();
    let far = [world.nodes_except(&near), vec![CONTROLLERS[1]]].concat();
    world.cut(&near, &far, 9000);
    world.wait(50);
    world.inject(Fault::End(CONTROLLERS[0], MachineState::Stopped));
    world.inject(Fault::SetStoreBack(Some(before)));
    world.inject(Fault::Start(CONTROLLERS[1]));
    world.wait(7000);
    world.judge_split(key);
}
