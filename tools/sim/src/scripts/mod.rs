//! Histories that are played by hand, and what they have in common.
//!
//! Most are bugs that seeds have found. The seed itself would stop showing its bug at the next change to
//! the code. The world's checks judge every turn of a script, as they do a seed's.

mod blackouts;
mod blocked_clients;
mod brief_absences;
mod broken_links;
mod bursts;
mod busy_rebuilds;
mod checkpoints;
mod client_pause;
mod closed_reads;
mod contested_key;
mod covered_failures;
mod crossings;
mod damage;
mod diagnosis;
mod drains;
mod eviction;
mod expiry;
mod fewest_holders;
mod forgetful_store;
mod fronts;
mod full_queue;
mod halts;
mod handovers;
mod held_watches;
mod hubs;
mod import;
mod kept_reads;
mod large_sick_hosts;
mod lasting_gaps;
mod late_changes;
mod leavers;
mod left_crowds;
mod left_writes;
mod long_requests;
mod long_scripts;
mod lost_watches;
mod lost_zones;
mod no_descriptors;
mod overload;
mod panics;
mod patterns;
mod quick_failovers;
mod quorum;
mod random_splits;
mod refusals;
mod repair;
mod repeated_publishers;
mod resends;
mod reshape;
mod restarts;
mod resumed_heirs;
mod rival_controllers;
mod rolling_updates;
mod sentries;
mod shard_channels;
mod shared_reads;
mod sick_hosts;
mod slowness;
mod splits;
mod stream_readers;
mod subscriptions;
mod successions;
mod sweeps;
mod through_gateway;
mod tickets;

use std::ops::Range;
use std::time::Duration;

use cluster::{LaneId, MapVersion, StripeId};
use controller::{AdminReply, AdminRequest};
use status::{ClusterStatus, Health};

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::layout::ClusterLayout;
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::scenario::Scenario;
use crate::time::millis;
use crate::world::World;

pub const CONTROLLERS: [ActorId; 2] = [ActorId::Controller(0), ActorId::Controller(1)];

/// A cluster of so many `hosts`, with one stripe that has keys in it. The `code` is written like `4+2`.
pub fn cluster(code: &str, hosts: usize, adjust: impl FnOnce(&mut Scenario)) -> World {
    let mut world = unstarted_cluster(code, hosts, adjust);
    world.bootstrap().unwrap();
    world.audit().unwrap();
    world
}

pub fn unstarted_cluster(code: &str, hosts: usize, adjust: impl FnOnce(&mut Scenario)) -> World {
    crate::trace::log_failing_tests();
    let mut scenario = Scenario::plain(ClusterLayout::of_one_stripe(code.parse().unwrap(), hosts));
    adjust(&mut scenario);
    World::new(scenario, SimRng::new(0))
}

/// Plays a random history for each seed, and names the seed in the log of a failure. `SCRIPT_SEEDS=500..600` plays
/// those instead.
fn play_seeds(seeds: Range<u64>, play: fn(u64)) {
    let chosen = std::env::var("SCRIPT_SEEDS").ok().map(|text| {
        let (first, end) = text.split_once("..").expect("SCRIPT_SEEDS is like 500..600");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for seed in chosen.unwrap_or(seeds) {
        println!("playing seed {seed}");
        play(seed);
    }
}

impl World {
    /// The holder of a place of the first stripe.
    pub fn holder(&self, place: u8) -> ActorId {
        let map = self.map();
        let holder = map.stripes[0].places[usize::from(place)].expect("it is not vacant");
        ActorId::Node(NodeAddress::of(holder.node, &map))
    }

    pub fn holders(&self, places: impl IntoIterator<Item = u8>) -> Vec<ActorId> {
        places.into_iter().map(|place| self.holder(place)).collect()
    }

    /// The nodes that formed the cluster, but for those that are `left_out`.
    pub fn nodes_except(&self, left_out: &[ActorId]) -> Vec<ActorId> {
        let nodes = self.scenario.layout.initial_nodes().map(ActorId::Node);
        nodes.filter(|it| !left_out.contains(it)).collect()
    }

    /// The nodes that hold no place of the first stripe.
    pub fn spares(&self) -> Vec<ActorId> {
        self.nodes_except(&self.holders(0..self.map().code.width() as u8))
    }

    /// A key in a data lane of the first stripe, which no simulated client uses.
    pub fn key_at(&self, place: u8) -> String {
        let (map, lane) = (self.map(), LaneId { stripe: StripeId(0), place });
        let mut keys = (0..).map(|it| format!("key{it}"));
        keys.find(|key| map.lane_of(commands::slot_of(key.as_bytes())) == lane).unwrap()
    }

    pub fn wait(&mut self, ms: u64) {
        self.run_until(self.network.now + millis(ms)).unwrap();
    }

    /// Runs in such short steps that a `goal` about the map is met before any node has been sent that map.
    #[track_caller]
    pub fn wait_until(&mut self, goal: impl Fn(&Self) -> bool) {
        let deadline = self.network.now + millis(10_000);
        while !goal(self) {
            assert!(self.network.now < deadline, "the script waits in vain");
            self.run_until(self.network.now + Duration::from_micros(10)).unwrap();
        }
    }

    pub fn kill(&mut self, places: &[u8]) {
        self.end_all(&self.holders(places.iter().copied()), MachineState::Stopped);
    }

    pub fn end_all(&mut self, actors: &[ActorId], power: MachineState) {
        actors.iter().for_each(|&it| self.inject(Fault::End(it, power)));
    }

    pub fn start_all(&mut self, actors: &[ActorId]) {
        actors.iter().for_each(|&it| self.inject(Fault::Start(it)));
    }

    pub fn restart_all(&mut self, actors: &[ActorId]) {
        self.end_all(actors, MachineState::Stopped);
        self.start_all(actors);
    }

    /// Holds all packets between the two lists, both ways.
    pub fn cut(&mut self, ones: &[ActorId], others: &[ActorId], ms: u64) {
        self.inject(Fault::Stall(ones.to_vec(), others.to_vec(), millis(ms)));
        self.inject(Fault::Stall(others.to_vec(), ones.to_vec(), millis(ms)));
    }

    /// Puts a firewall between the two lists that resets connections, so each takes the other for dead.
    pub fn reject(&mut self, ones: &[ActorId], others: &[ActorId], ms: u64) {
        self.inject(Fault::Reject(ones.to_vec(), others.to_vec(), millis(ms)));
    }

    /// Asks for a drain, and does not wait for the answer.
    pub fn begin_drain(&mut self, node: ActorId) {
        let address = node.address(PortKind::Client);
        self.inject(Fault::AdminRequest(AdminRequest::Drain { address }));
    }

    /// Moves a lane of the first stripe, and stops just as the store has the map that ends the move. Returns
    /// the version before that map.
    pub fn end_a_move(&mut self, place: u8) -> MapVersion {
        let former = self.holder(place);
        self.begin_drain(former);
        loop {
            let before = self.map();
            self.wait_until(|it| it.map().version() != before.version());
            if self.holder(place) != former {
                assert!(before.stripes[0].incoming.is_some(), "the lane was not moved");
                return before.version();
            }
        }
    }

    /// The status that some running controller gives.
    pub fn ask_status(&mut self) -> ClusterStatus {
        match self.repeat_admin_request(&AdminRequest::Status) {
            Ok(AdminReply::Status(status)) => *status,
            other => panic!("{other:?}"),
        }
    }

    /// Whether the owner of the first lane saves a write.
    pub fn saves_a_write(&mut self) -> bool {
        let (key, value) = (self.key_at(0), self.network.now.as_micros().to_string());
        DirectClient::connect(self, &key).ask(self, &["SET", &key, &value]) == "+OK\r\n"
    }

    #[track_caller]
    pub fn assert_linearizable(&self) {
        self.workload.keys.iter().try_for_each(|key| self.check_history(key)).unwrap();
    }

    /// Repair ends with no operator, every key is served, and no answer so far was wrong.
    #[track_caller]
    pub fn assert_heals(&mut self) {
        self.await_recovery().unwrap();
        assert!(!self.awaits_operator(), "the map has no quorum");
        assert!(self.map().stripes.iter().all(|it| !it.halted), "a stripe stays halted");
        self.audit().unwrap();
        self.assert_linearizable();
    }

    /// The same, and the cluster is protected already.
    #[track_caller]
    pub fn assert_has_healed(&mut self) {
        let status = self.ask_status();
        assert_eq!(status.health, Health::Protected, "{}", status.summary);
        self.assert_heals();
    }
}
