//! What a seed decides before the run starts.
//!
//! Each seed switches on only some kinds of trouble. A run with every kind spends its time
//! recovering, and never gets far enough to meet a rare order of events.

use std::time::Duration;

use cluster::{Code, Profile};
use controller::Founding;
use probes::Rare;

use crate::dice::Dice;
use crate::faults::{Plot, Trouble};
use crate::network::Wiring;
use crate::site::{Port, Seat, Site};
use crate::time::millis;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub layout: Layout,
    pub controllers: usize,
    pub confirm_reads: bool,
    pub verify_reads: bool,
    /// The bound on each node's memory.
    pub memory_bytes: Option<u64>,
    pub network: Wiring,
    pub store_latency: Duration,
    /// Whether steady clocks run as fast and as slowly as leases allow.
    pub drift: bool,
    /// How far a wall clock may be from the truth.
    pub skew: Duration,
    pub clients: usize,
    pub keys: usize,
    pub largest_value: usize,
    pub storms: Vec<Storm>,
    pub fault_patterns: Vec<Trouble>,
    /// The longest lull between troubles.
    pub fault_interval: Duration,
    /// How likely a change of holder is to draw trouble to its stripe.
    pub targeting: f64,
    /// Rare paths that draw trouble to the node that takes them.
    pub triggers: Vec<Rare>,
    /// Whether crashes go on when a stripe has no slack left.
    pub merciless: bool,
}

/// The machines, and the shape of the cluster on them.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub code: Code,
    pub stripes: u16,
    pub pods: usize,
    pub pod_hosts: usize,
    pub nodes_per_host: usize,
    pub racks: Option<usize>,
    /// Hosts that are not there at first, and may join.
    pub late_hosts: usize,
}

/// A time of trouble. A calm follows each, in which the cluster must mend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storm {
    /// Over before silence may cost a stripe its last slack.
    Brief(Duration),
    /// Outlasts every timeout.
    Long,
    /// Bits flip in one lane of each stripe, and up to m - 1 nodes crash.
    Decay,
    /// Only ever the first, when the cluster is still as it was formed.
    Scripted(Plot),
}

impl Scenario {
    pub fn new(dice: &mut Dice) -> Self {
        let mut scenario = Self::random(dice);
        if dice.chance(0.25) {
            scenario.stage(dice.pick(Plot::ALL), dice);
        }
        scenario
    }

    /// Makes room for a plot: parities and spares to lose, and a network that lets it keep time.
    fn stage(&mut self, plot: Plot, dice: &mut Dice) {
        let code = Code { k: dice.pick(&[2, 2, 3]), m: dice.pick(&[2, 2, 2, 3]) };
        self.layout = Layout::of_one_stripe(code, code.width() + 3);
        self.controllers = if plot == Plot::LeaseWithoutStore { 2 } else { 1 };
        self.network.latency = dice.millis(2, 4);
        self.store_latency = dice.micros(200, 2000);
        (self.keys, self.largest_value) = (dice.between(4, 8), dice.magnitude(8, 64));
        self.storms[0] = Storm::Scripted(plot);
    }

    fn random(dice: &mut Dice) -> Self {
        let layout = Layout::new(dice);
        let storms: Vec<Storm> =
            (0..dice.pick(&[1, 1, 2, 2, 3])).map(|_| Storm::new(dice)).collect();
        let share = dice.pick(&[0.15, 0.3, 0.6]);
        let mut troubles = dice.some(Trouble::ALL.iter().copied(), share);
        troubles.push(dice.pick(Trouble::EVICTING));
        Self {
            layout,
            controllers: dice.pick(&[1, 1, 2, 3]),
            confirm_reads: dice.chance(0.15),
            verify_reads: storms.contains(&Storm::Decay) || dice.chance(0.1),
            memory_bytes: dice.chance(0.12).then(|| dice.magnitude(16 << 10, 256 << 10) as u64),
            network: Wiring {
                latency: dice.micros(100, 8000),
                reaction: dice.micros(10, 1000),
                buffer_bytes: dice.magnitude(1 << 10, 1 << 16),
                fragmentation: dice.pick(&[0.0, 0.05, 0.4]),
            },
            store_latency: dice.micros(200, 30_000),
            drift: dice.chance(0.6),
            skew: millis(dice.pick(&[0, 0, 20, 300, 5000])),
            clients: dice.between(3, 6),
            keys: dice.magnitude(4, 64),
            largest_value: dice.magnitude(16, 1024),
            storms,
            fault_patterns: troubles,
            fault_interval: dice.millis(150, 1500),
            targeting: dice.pick(&[0.0, 0.3, 0.6, 0.9]),
            triggers: (0..dice.between(0, 3)).map(|_| dice.pick(Rare::ALL)).collect(),
            merciless: dice.chance(0.15),
        }
    }

    pub fn bootstrap_config(&self, hash_key: u64) -> Founding {
        let Layout { code, stripes, pod_hosts, .. } = self.layout;
        let nodes = self.layout.initial_nodes().count();
        Founding { code, nodes, stripes: Some(stripes), pod_hosts, hash_key }
    }

    pub fn profile(&self, seat: Seat) -> Profile {
        Profile {
            client_address: Site::Node(seat).address(Port::Client),
            peer_address: Site::Node(seat).address(Port::Peer),
            host: format!("host{:02}", self.layout.host(seat)),
            rack: self.layout.rack(seat).map(|rack| format!("rack{rack:02}")),
            memory_bytes: self.memory_bytes,
        }
    }
}

impl Layout {
    fn new(dice: &mut Dice) -> Self {
        let k = if dice.chance(0.9) { dice.pick(&[2, 2, 3, 3, 4]) } else { dice.between(5, 10) };
        let m = dice.pick(&[1, 2, 2, 2, 3]);
        let pod_hosts = k + m + dice.pick(&[0, 1, 1, 2, 2, 3, 4]);
        let pods = if pod_hosts <= 7 && dice.chance(0.12) { 2 } else { 1 };
        let hosts = pods * pod_hosts;
        Self {
            code: Code { k: k as u8, m: m as u8 },
            stripes: (pods * dice.pick(&[1, 1, 1, 2, 2, 3, 5])) as u16,
            pods,
            pod_hosts,
            nodes_per_host: if hosts <= 7 && dice.chance(0.15) { 2 } else { 1 },
            racks: dice.chance(0.25).then(|| dice.between((k + m).div_ceil(m), pod_hosts)),
            late_hosts: dice.pick(&[0, 1, 2]),
        }
    }

    pub fn of_one_stripe(code: Code, pod_hosts: usize) -> Self {
        Self { code, stripes: 1, pods: 1, pod_hosts, nodes_per_host: 1, racks: None, late_hosts: 1 }
    }

    /// The seats whose nodes form the cluster.
    pub fn initial_nodes(self) -> impl Iterator<Item = Seat> {
        (0..self.pods * self.pod_hosts * self.nodes_per_host).map(Seat)
    }

    pub fn node_addresses(self) -> impl Iterator<Item = Seat> {
        (0..(self.pods * self.pod_hosts + self.late_hosts) * self.nodes_per_host).map(Seat)
    }

    pub fn host(self, seat: Seat) -> usize {
        seat.0 / self.nodes_per_host
    }

    pub fn rack(self, seat: Seat) -> Option<usize> {
        self.racks.map(|racks| self.host(seat) % racks)
    }
}

impl Storm {
    fn new(dice: &mut Dice) -> Self {
        match dice.between(1, 20) {
            1 => Self::Long,
            2 | 3 => Self::Decay,
            _ => Self::Brief(dice.millis(700, 4000)),
        }
    }
}
