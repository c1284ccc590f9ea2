//! How the wait for a silent node follows the hiccups that its pod has had.

use std::time::Duration;

use crate::rig::ProcessState::{Killed, Paused, Running};
use crate::rig::*;

impl TestCluster {
    /// Freezes nodes that all their peers are asking for leases.
    fn freeze_under_load(&mut self, nodes: &[usize]) {
        self.set(nodes.iter().copied(), Paused);
        let (frozen, now) = (Vec::from_iter(nodes.iter().map(|&it| self.nodes[it].id)), self.now);
        for peer in self.nodes.iter_mut().filter(|it| it.state == Running) {
            frozen.iter().for_each(|&node| peer.send_to(node, now.instant));
        }
    }

    pub fn hiccup(&mut self, nodes: &[usize], length: Duration) {
        self.freeze_under_load(nodes);
        self.run(length);
        self.set(nodes.iter().copied(), Running);
        self.run(ms(200));
    }

    fn time_to_replace(&mut self, node: usize) -> Duration {
        self.freeze_under_load(&[node]);
        self.until("it is replaced", |cluster| cluster.lanes(node) == 0)
    }
}

#[test]
fn however_calm_the_pod_a_short_pause_and_two_deaths_lose_nothing() {
    for pause_ms in [200, 400] {
        let mut cluster = TestCluster::of(8);
        cluster.hold_rebuilds(true);
        cluster.run(ms(60_000));
        let before = cluster.map();
        cluster.hiccup(&[3], ms(pause_ms));
        assert_eq!(cluster.map().stripes, before.stripes);
        cluster.set([0, 1], Killed);
        cluster.run(ms(1000));
        assert_eq!(cluster.status().lost_slots, []);
    }
}

#[test]
fn one_real_freeze_does_not_slow_the_next_replacement() {
    let mut cluster = TestCluster::of(8);
    cluster.hiccup(&[1], ms(1000));
    cluster.settle();
    assert!(cluster.time_to_replace(3) < ms(600));
}

#[test]
fn where_hiccups_are_widespread_a_stall_of_a_second_costs_nothing() {
    let mut cluster = TestCluster::of(24);
    let before = cluster.map();
    (0..24).for_each(|node| cluster.hiccup(&[node], ms(190)));
    cluster.run(ms(6000));
    cluster.hiccup(&[0], ms(1000));
    assert_eq!(cluster.map(), before);
    assert!(cluster.time_to_replace(3) < ms(3100));
}

#[test]
fn one_bad_host_does_not_put_off_the_replacement_of_another_beyond_half_a_second() {
    let mut cluster = TestCluster::of(24);
    (0..20).for_each(|_| cluster.hiccup(&[1], ms(350)));
    assert!(cluster.time_to_replace(3) < ms(600));
}

#[test]
fn the_queues_of_a_fill_do_not_put_off_the_next_replacement() {
    let time_to_replace = |is_filling| {
        let mut cluster = TestCluster::of(24);
        // A canvass would end the pod's wait, which is to be timed.
        cluster.nodes.iter_mut().for_each(|node| node.testifies = false);
        if is_filling {
            cluster.join();
        }
        cluster.hold_rebuilds(true);
        cluster.run(ms(1000));
        (0..12).for_each(|node| cluster.cut(node, node + 12));
        cluster.run(ms(150));
        cluster.heal();
        cluster.run(ms(200));
        cluster.time_to_replace(3)
    };
    assert!(time_to_replace(false) > ms(1000));
    assert!(time_to_replace(true) < ms(600));
}

#[test]
fn false_alarms_bring_few_roll_calls_and_hide_no_long_silence() {
    use cluster::{FromNode, NodeId, OverdueReport, ToNode};
    use stripewell_controller::{ControllerOutput, SessionId};

    let mut cluster = TestCluster::of(24);
    cluster.run(ms(3000));
    let (now, controller) = (cluster.now, &mut cluster.controllers[0].controller);
    let mut is_called_after = |silence| {
        let report = OverdueReport { peers: vec![(NodeId(1), silence)], usual_wait: ms(1) };
        controller.handle_message(SessionId(0), FromNode::Overdue(report), now);
        controller.handle_turn(now);
        let outputs = Vec::from_iter(std::iter::from_fn(|| controller.poll_output()));
        controller.handle_message(SessionId(1), FromNode::Present(0, Default::default()), now);
        outputs.iter().any(|it| matches!(it, ControllerOutput::Send(_, ToNode::RollCall(_))))
    };
    assert_eq!((0..100).filter(|_| is_called_after(ms(6))).count(), 16);
    assert!(is_called_after(ms(30)));
}
