//! `CLUSTER SLOTS` stays small, whatever happens to the cluster. Every client reads it again and again.
//!
//! `cargo test -p stripewell-controller slot_map:: -- --include-ignored --show-output` prints the figures of
//! `journal/783`.

use std::collections::BTreeSet;
use std::ops::Range;

use stripewell_controller::{AdminRequest, BootstrapConfig};

use crate::rig::*;

const NODES_PER_HOST: usize = 4;
const MOST_RANGES_PER_MASTER: f64 = 4.0;
/// The heirs of a dead host are chosen for a quick rebuild, and keep its lanes until it is replaced. That shows in
/// a pod of fewer nodes than this.
const SMALL_POD_NODES: usize = 88;
const MOST_RANGES_WITH_DEAD_HOSTS: f64 = 7.0;

/// Servers of four nodes at 6+2. Each step waits for the moves to end, and checks the slot map.
struct Fleet(TestCluster);

impl Fleet {
    fn form(hosts: usize, stripes: Option<u16>) -> Self {
        let config =
            BootstrapConfig { stripes, ..bootstrap_config(SIX_TWO, NODES_PER_HOST * hosts) };
        let mut fleet = Self(TestCluster::new(config));
        fleet.add(hosts);
        fleet
    }

    fn add(&mut self, hosts: usize) {
        let first = self.0.nodes.len();
        (first..first + NODES_PER_HOST * hosts)
            .for_each(|it| self.0.start(profile(it, NODES_PER_HOST, None)));
        self.check(&format!("{hosts} hosts have joined"), MOST_RANGES_PER_MASTER);
    }

    fn drain(&mut self, host: usize) {
        for node in nodes_of(host) {
            self.0.admin_request(AdminRequest::Drain { address: format!("n{node}:7000") });
        }
        self.check("a host is drained", MOST_RANGES_PER_MASTER);
    }

    fn kill(&mut self, host: usize) {
        self.0.set(nodes_of(host), ProcessState::Killed);
        let is_small = self.0.map().members.len() < SMALL_POD_NODES;
        self.check(
            "a host is dead",
            if is_small { MOST_RANGES_WITH_DEAD_HOSTS } else { MOST_RANGES_PER_MASTER },
        );
    }

    fn check(&mut self, when: &str, most: f64) {
        let mut moved = BTreeSet::new();
        let mut calm_steps = 0;
        while calm_steps < 15 {
            self.0.run(ms(100));
            moved.extend(moves(&self.0));
            // Thousands of versions would fill the memory.
            let changes = self.0.stored.drain(..self.0.stored.len().saturating_sub(1)).count();
            calm_steps = if changes == 0 { calm_steps + 1 } else { 0 };
            assert!(moved.len() < 100_000, "the moves never end");
        }
        let map = self.0.map();
        let owners = Vec::from_iter(map.slots.iter().map(|range| map.owner(range.lane).node));
        let ranges = owners.chunk_by(|one, next| one == next).count();
        let masters = BTreeSet::from_iter(owners).len();
        let each = ranges as f64 / masters as f64;
        let (moves, unevenness) = (moved.len(), Imbalance::of(&map).memory);
        let outcome = format!(
            "{when}: {ranges} ranges, {each:.1} a master, {moves} moves, {unevenness:.2} from even"
        );
        println!("{outcome}");
        assert!(each <= most, "{outcome}");
        assert_even_in_memory(&map);
    }
}

fn nodes_of(host: usize) -> Range<usize> {
    NODES_PER_HOST * host..NODES_PER_HOST * (host + 1)
}

#[test]
fn the_slot_map_stays_small_when_a_cluster_grows_fourfold_at_once() {
    Fleet::form(10, None).add(30);
}

#[test]
fn the_slot_map_stays_small_when_a_cluster_grows_a_host_at_a_time() {
    let mut fleet = Fleet::form(9, Some(many_stripes(SIX_TWO, 9 * NODES_PER_HOST)));
    (9..40).for_each(|_| fleet.add(1));
}

#[test]
fn the_slot_map_stays_small_while_the_default_stripes_last() {
    let mut fleet = Fleet::form(9, None);
    (9..18).for_each(|_| fleet.add(1));
}

#[test]
fn the_slot_map_stays_small_through_drains_deaths_and_replacements() {
    let mut fleet = Fleet::form(12, None);
    for host in (0..12).step_by(3) {
        fleet.drain(host);
        fleet.add(1);
        fleet.kill(host + 1);
        fleet.kill(host + 2);
        fleet.add(2);
    }
}

#[test]
#[ignore = "a measurement"]
fn slot_maps_of_large_clusters() {
    Fleet::form(10, Some(2730)).add(30);
    Fleet::form(12, Some(2730)).add(84);
}
