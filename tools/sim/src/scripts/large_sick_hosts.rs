//! Sick hosts whose lanes would take long to copy, in a pod whose links have little room to spare.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{MemberState, NodeId, ProbationStage};
use controller::AdminRequest;
use resp::encode_request;

use super::{CONTROLLERS, cluster};
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::clients::LoadLevel;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::{MachineState, SocketId};
use crate::sick_hosts::{SickHost, Sickness};
use crate::time::{TrueTime, millis};
use crate::world::World;

const KEYS_PER_LANE: usize = 100;
const VALUE_BYTES: usize = 1500;
/// At this rate a host's lanes take some twelve seconds to copy.
const REPAIR_BYTES_PER_S: u64 = 50_000;
/// Each lane is read this often.
const READ_INTERVAL: Duration = millis(20);
/// A data node's link is then over half full. On a thinner one, a node's statistics alone would delay its answers.
const LINK_BYTES_PER_S: u64 = 280_000;
const ROBBED: Sickness = Sickness::Stops(0.4, millis(50));

struct LargePod {
    world: World,
    /// The nodes of the host that is to be sick, which has lanes of both kinds.
    victim: Vec<NodeId>,
    readers: Vec<LaneReader>,
}

/// Reads one lane's keys in turn, without waiting for the replies.
struct LaneReader {
    tag: String,
    connection: Option<(ActorId, SocketId)>,
    sent: usize,
    /// When each unanswered read was sent.
    unanswered: VecDeque<TrueTime>,
}

/// What a spell has cost.
#[derive(Debug, Default)]
struct Cost {
    reads: usize,
    /// Those that took over half a second, or got no value.
    late_reads: usize,
    /// The most data lanes that were cold at once.
    cold_lanes: usize,
    is_named: bool,
}

impl LargePod {
    fn new() -> Self {
        let mut world = cluster("4+2", 12, |it| {
            it.layout.nodes_per_host = 2;
            it.layout.stripes = 8;
            it.has_watches = false;
            it.compression = cluster::CompressionMode::None;
        });
        world.set_load_level(LoadLevel::Idle);
        DirectClient::fill_every_lane(&mut world, KEYS_PER_LANE, &"v".repeat(VALUE_BYTES));
        let bytes_per_s = REPAIR_BYTES_PER_S;
        world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s }));
        world.write_beside(&mut [], millis(4000)).unwrap();

        let map = world.map();
        let host_of = |node: NodeId| &map.members[&node].profile.host;
        let holders = || map.stripes.iter().flat_map(|it| it.placed());
        let has_data = |host| holders().any(|(place, it)| place < 4 && host_of(it.node) == host);
        let mut parity_hosts = holders().filter(|it| it.0 >= 4).map(|it| host_of(it.1.node));
        let host = parity_hosts.find(|&host| has_data(host)).unwrap();
        let victim = map.members.keys().copied().filter(|&it| host_of(it) == host).collect();
        let reader =
            |tag| LaneReader { tag, connection: None, sent: 0, unanswered: VecDeque::new() };
        let readers = DirectClient::tag_of_every_lane(&world).into_iter().map(reader).collect();
        Self { world, victim, readers }
    }

    fn limit_links(&mut self) {
        // This tells the check of `status` that the network is faulty.
        let (one, other) = (CONTROLLERS[..1].to_vec(), CONTROLLERS[1..].to_vec());
        self.world.inject(Fault::Delay(one, other, millis(1), millis(60_000)));
        let nodes = self.world.nodes_except(&[]);
        nodes.iter().for_each(|&node| self.world.network.limit_uplink(node, LINK_BYTES_PER_S));
    }

    fn sicken(&self, sickness: Sickness) -> [SickHost; 1] {
        [self.world.sick_host(NodeAddress::of(self.victim[0], &self.world.map()), sickness)]
    }

    fn stage(&self) -> Option<ProbationStage> {
        Some(self.world.map().members[&self.victim[0]].slowness?.stage)
    }

    fn lanes_of_victim(&self) -> usize {
        let counts = self.world.map().lane_counts();
        self.victim.iter().filter_map(|node| counts.get(node)).sum()
    }

    /// What all nodes have sent for rebuilds, fills and moves.
    fn copied_bytes(&mut self) -> u64 {
        let nodes = self.world.processes.nodes.values_mut();
        nodes.map(|it| it.node.stats().repair_done_bytes).sum()
    }

    /// Keeps reading every lane for `ms`, and adds that to `cost`.
    fn read_beside(&mut self, sick: &mut [SickHost], ms: u64, cost: &mut Cost) {
        let world = &mut self.world;
        sick.iter().for_each(|host| world.harm_network(host, millis(ms)));
        let mut input = Vec::new();
        for step in 0..ms {
            let map = world.map();
            sick.iter_mut().for_each(|host| world.stop_if_due(host, &map));
            let interval = READ_INTERVAL.as_millis() as usize;
            for reader in self.readers.iter_mut().skip(step as usize % interval).step_by(interval) {
                let lane = map.lane_of(commands::slot_of(reader.tag.as_bytes()));
                let owner = ActorId::Node(NodeAddress::of(map.owner(lane).node, &map));
                if let Some((_, socket)) = reader.connection.take_if(|it| it.0 != owner) {
                    world.network.close(socket);
                    cost.late_reads += reader.unanswered.drain(..).count().saturating_sub(1);
                }
                let dial =
                    || (owner, world.network.dial(ActorId::Nemesis, owner, PortKind::Client));
                let (_, socket) = *reader.connection.get_or_insert_with(dial);
                input.clear();
                world.network.read(socket, &mut input);
                for &kind in input.iter().filter(|it| b"$-".contains(it)) {
                    let waited = reader.unanswered.pop_front().map(|at| world.network.now - at);
                    cost.late_reads += usize::from(kind == b'-' || waited > Some(millis(500)));
                }
                reader.unanswered.push_back(world.network.now);
                let (key, mut request) = (reader.sent * 37 % KEYS_PER_LANE, Vec::new());
                encode_request(&mut request, &["GET", &format!("{}{key}", reader.tag)]);
                world.network.write(socket, &request);
                reader.sent += 1;
                cost.reads += 1;
            }
            let holders = map.stripes.iter().flat_map(|it| it.placed());
            let cold = holders.filter(|(place, it)| *place < 4 && !it.whole && !it.is_returning());
            cost.cold_lanes = cost.cold_lanes.max(cold.count());
            cost.is_named |= map.members[&self.victim[0]].slowness.is_some();
            world.wait(1);
        }
    }
}

/// What a spell of four seconds costs, and how many bytes it has copied.
fn cost_of_a_spell(pod: &mut LargePod, sickness: Sickness) -> (Cost, u64) {
    let (mut cost, copied) = (Cost::default(), pod.copied_bytes());
    pod.limit_links();
    pod.read_beside(&mut [], 3000, &mut Cost::default());
    let mut sick = pod.sicken(sickness);
    pod.read_beside(&mut sick, 4000, &mut cost);
    pod.read_beside(&mut [], 14_000, &mut cost);
    println!("{sickness:?}: {cost:?}, and {} bytes copied", pod.copied_bytes() - copied);
    assert!(cost.is_named);
    (cost, pod.copied_bytes() - copied)
}

#[test]
fn a_large_host_that_is_late_for_some_seconds_costs_no_copy_and_no_cold_key() {
    for sickness in [Sickness::Stops(0.4, millis(30)), Sickness::Delay(millis(60))] {
        let mut pod = LargePod::new();
        let lanes = pod.lanes_of_victim();
        let (cost, copied) = cost_of_a_spell(&mut pod, sickness);
        assert_eq!((cost.cold_lanes, cost.late_reads, copied), (0, 0, 0));
        assert_eq!((pod.stage(), pod.lanes_of_victim()), (None, lanes));
    }
}

/// With no limit on the rate of repairs, the controller takes these lanes for small.
#[test]
fn a_takeover_of_such_a_host_would_overload_its_pod() {
    let mut pod = LargePod::new();
    pod.world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 }));
    let (cost, _) = cost_of_a_spell(&mut pod, Sickness::Stops(0.4, millis(30)));
    assert!(100 * cost.late_reads > cost.reads, "{cost:?}");
}

#[test]
fn the_other_hosts_writes_stop_waiting_for_a_large_host_before_anything_is_copied() {
    for sickness in [ROBBED, Sickness::Loss(0.3)] {
        let mut pod = LargePod::new();
        let mut sick = pod.sicken(sickness);
        pod.world.write_beside(&mut sick, millis(4000)).unwrap();
        assert!(pod.world.write_beside(&mut sick, millis(3000)).unwrap().is_prompt());
        assert_eq!(pod.stage(), Some(ProbationStage::Waiting));
    }
}

#[test]
fn a_large_host_that_stays_sick_is_emptied_with_one_cold_lane_at_most_on_each_node() {
    for sickness in [ROBBED, Sickness::Loss(0.3)] {
        let (mut pod, mut cost) = (LargePod::new(), Cost::default());
        let mut sick = pod.sicken(sickness);
        pod.world.write_beside(&mut sick, millis(5000)).unwrap();
        pod.read_beside(&mut sick, 40_000, &mut cost);
        assert!(cost.cold_lanes <= pod.victim.len(), "{cost:?}");
        assert_eq!(pod.lanes_of_victim(), 0);
        assert_eq!(pod.world.ask_status().health, status::Health::Protected);
    }
}

#[test]
fn a_long_stop_does_not_leave_all_the_keys_of_a_large_host_cold_at_any_stage() {
    for stage in [ProbationStage::Waiting, ProbationStage::Moving] {
        let mut pod = LargePod::new();
        let mut sick = pod.sicken(Sickness::Delay(millis(60)));
        while pod.stage() != Some(stage) {
            pod.read_beside(&mut sick, 100, &mut Cost::default());
        }
        let map = pod.world.map();
        let nodes = pod.victim.iter().map(|&it| ActorId::Node(NodeAddress::of(it, &map)));
        pod.world.inject(Fault::Pause(nodes.collect(), millis(800)));
        let [mut during, mut after] = [Cost::default(), Cost::default()];
        pod.read_beside(&mut sick, 2000, &mut during);
        pod.read_beside(&mut sick, 100, &mut after);
        let most = usize::from(stage == ProbationStage::Moving);
        assert_eq!((during.cold_lanes, after.cold_lanes), (2, most), "{stage:?}");
    }
}

#[test]
fn a_host_that_is_waited_for_is_no_failure_and_gives_its_stripes_their_slack_back() {
    for death_count in [1, 2] {
        let mut pod = LargePod::new();
        let mut sick = pod.sicken(Sickness::Delay(millis(60)));
        pod.world.write_beside(&mut sick, millis(3000)).unwrap();
        assert_eq!(pod.stage(), Some(ProbationStage::Waiting));
        let map = pod.world.map();
        let id = map.stripes.iter().position(|it| !it.layers.is_empty()).unwrap();
        for (_, holder) in map.stripes[id].placed().take(death_count) {
            let nodes = pod.world.scenario.layout.nodes_of_host(NodeAddress::of(holder.node, &map));
            pod.world.end_all(&Vec::from_iter(nodes.map(ActorId::Node)), MachineState::PoweredOff);
        }
        pod.world.write_beside(&mut sick, millis(3500)).unwrap();
        let map = pod.world.map();
        let is_sound = |it: &(u8, cluster::Holder)| {
            it.1.whole && map.members[&it.1.node].state == MemberState::Up
        };
        assert!(map.stripes[id].placed().filter(is_sound).count() >= 6 - death_count);
        let bytes_per_s = 1 << 30;
        pod.world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s }));
        pod.world.wait(8000);
        pod.world.assert_heals();
    }
}

#[test]
fn known_bug_a_large_host_that_keeps_dropping_out_gets_its_keys_back_each_time() {
    let mut pod = LargePod::new();
    let mut sick = pod.sicken(Sickness::Delay(millis(60)));
    while pod.stage().is_none() {
        pod.read_beside(&mut sick, 100, &mut Cost::default());
    }
    let map = pod.world.map();
    let nodes = pod.victim.iter().map(|&it| ActorId::Node(NodeAddress::of(it, &map)));
    let (nodes, lanes) = (Vec::from_iter(nodes), pod.lanes_of_victim());
    for round in 0..4 {
        pod.world.inject(Fault::Pause(nodes.clone(), millis(800)));
        pod.read_beside(&mut sick, 790, &mut Cost::default());
        assert_eq!(pod.lanes_of_victim(), 0, "round {round}");
        pod.read_beside(&mut sick, 1700, &mut Cost::default());
        assert_eq!(pod.lanes_of_victim(), lanes, "round {round}");
    }
}
