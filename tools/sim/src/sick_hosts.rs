//! Hosts that are sick for seconds on end, and the check that the other hosts' writes soon stop waiting for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::{ClusterMap, MemberState, SlotRange};
use resp::encode_request;
use tracing::info;

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::{Violation, is_short};
use crate::clients::LoadLevel;
use crate::faults::Fault;
use crate::network::SocketId;
use crate::rng::SimRng;
use crate::time::{TrueTime, millis};
use crate::world::World;

/// What docs/promises.md allows a pod to put a host aside, and then a write beyond a few round trips.
pub const TIME_TO_ADAPT: Duration = millis(5000);
const LATE_WRITE: Duration = millis(20);
/// How long a seed then goes on watching.
const WATCHED_SPAN: Duration = millis(2500);
/// Each data lane gets a write this often, which keeps its owner's lease renewed.
const WRITE_INTERVAL: Duration = millis(23);
/// The network of one datacenter.
const MAX_LATENCY: Duration = Duration::from_micros(300);
const STEP: Duration = millis(1);

#[derive(Clone, Copy, Debug)]
pub enum Sickness {
    /// The host is stopped for this share of the time, and for this long at a time on average.
    Stops(f64, Duration),
    /// It is stopped for this long in every tenth of a second, but only while it holds lanes.
    Quota(Duration),
    /// All that it sends is this late.
    Delay(Duration),
    /// It loses this share of its packets.
    Loss(f64),
}

impl Sickness {
    fn random(rng: &mut SimRng) -> Self {
        match rng.between(1, 5) {
            1 => Self::Quota(rng.millis(40, 80)),
            2 => Self::Delay(rng.millis(30, 120)),
            3 => Self::Loss(0.3),
            _ => Self::Stops(rng.pick(&[0.4, 0.6]), millis(rng.pick(&[2, 20, 50, 200]))),
        }
    }
}

pub struct SickHost {
    nodes: Vec<ActorId>,
    sickness: Sickness,
    next_stop: TrueTime,
}

/// The writes to the lanes of healthy hosts.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteTally {
    pub all: usize,
    pub late: usize,
}

impl WriteTally {
    /// A host may miss a twentieth of its deadlines. In a pod of twelve that delays under one write in 100, but a seed's
    /// pod may have one stripe, in which every write needs that host.
    pub fn is_slowed(self) -> bool {
        20 * self.late > self.all
    }
}

#[cfg(test)]
impl WriteTally {
    pub fn is_prompt(self) -> bool {
        self.all > 0 && 100 * self.late <= self.all
    }
}

/// One lane's client, which has one write in flight at a time.
struct LaneWriter {
    key: String,
    owner: ActorId,
    socket: SocketId,
    /// When each unanswered write was due. The first has been sent, if `is_waiting`.
    due: VecDeque<TrueTime>,
    is_waiting: bool,
    next_write: TrueTime,
}

impl World {
    /// Makes one or two hosts of a recovered cluster sick, if its pod can do without them, and has them heal.
    pub fn audit_sick_hosts(&mut self) -> Result<(), Violation> {
        let (map, layout) = (self.map(), self.scenario.layout);
        let pod = map.stripes[0].pod;
        let spare_count = map.up_host_count(pod).saturating_sub(map.code.width());
        let is_plain = layout.racks.is_none()
            && self.scenario.memory_bytes.is_none()
            && map.settings.drains.is_empty()
            && !map.stripes.iter().any(|it| it.halted || is_short(it) || it.code != map.code);
        if spare_count == 0 || !is_plain {
            return Ok(());
        }
        let up = map.members.iter().filter(|(_, it)| it.pod == pod && it.state == MemberState::Up);
        let hosts = up.map(|(&node, it)| (&it.profile.host, NodeAddress::of(node, &map)));
        let mut hosts = Vec::from_iter(BTreeMap::from_iter(hosts).into_values());
        self.rng.shuffle(&mut hosts);
        hosts.truncate(if spare_count >= 3 && map.code.m > 1 { self.rng.between(1, 2) } else { 1 });
        let sicknesses = hosts.into_iter().map(|it| (it, Sickness::random(&mut self.rng)));
        let sicknesses = Vec::from_iter(sicknesses);

        info!("the audit of sick hosts begins: {sicknesses:?}");
        let span = TIME_TO_ADAPT + WATCHED_SPAN;
        self.set_load_level(LoadLevel::Trickle);
        // On a slower network, stops of 20 ms are hardly longer than an ordinary wait.
        let profile = &mut self.network.profile;
        profile.latency = profile.latency.min(MAX_LATENCY);
        profile.reaction = profile.reaction.min(MAX_LATENCY);
        // The pod must have forgotten the storm's hiccups, and its transfers.
        self.run_until(self.network.now + TIME_TO_ADAPT)?;
        self.nemesis.postpone_all_clear(self.network.now + span + millis(500));
        let mut sick = Vec::from_iter(sicknesses.iter().map(|&(it, how)| self.sick_host(it, how)));
        self.write_beside(&mut sick, TIME_TO_ADAPT)?;
        let tally = self.write_beside(&mut sick, WATCHED_SPAN)?;
        if tally.is_slowed() {
            return Err(Violation::Slowed(format!("{tally:?} beside {sicknesses:?}")));
        }
        self.run_until(self.nemesis.all_clear())?;
        self.await_recovery()?;
        self.audit()
    }

    /// The host of `node`. It is sick only during [`Self::write_beside`].
    pub fn sick_host(&self, node: NodeAddress, sickness: Sickness) -> SickHost {
        let layout = self.scenario.layout;
        let nodes = layout.node_addresses().filter(|&it| layout.host(it) == layout.host(node));
        SickHost {
            nodes: nodes.map(ActorId::Node).collect(),
            sickness,
            next_stop: self.network.now,
        }
    }

    /// Keeps writing to every lane for `span`, while these hosts are sick.
    pub fn write_beside(
        &mut self,
        sick: &mut [SickHost],
        span: Duration,
    ) -> Result<WriteTally, Violation> {
        let late = LATE_WRITE + 8 * (self.network.profile.latency + self.network.profile.reaction);
        // A node whose stopwatch jumps seems to use a whole core, and a busy host is left alone.
        let stopwatches = self.processes.nodes.values_mut().flat_map(|it| &mut it.stopwatch);
        stopwatches.for_each(|it| it.stop_stalling());
        let mut writers = Vec::new();
        for key in key_of_every_lane(&self.map()) {
            let owner = owner_of(&key, &self.map());
            let socket = self.network.dial(ActorId::Nemesis, owner, PortKind::Client);
            let next_write = self.network.now + self.rng.within(WRITE_INTERVAL);
            let due = VecDeque::new();
            writers.push(LaneWriter { key, owner, socket, due, is_waiting: false, next_write });
        }
        let (ends, mut tally) = (self.network.now + span, WriteTally::default());
        sick.iter().for_each(|host| self.harm_network(host, span));
        while self.network.now < ends {
            let (map, now) = (self.map(), self.network.now);
            sick.iter_mut().for_each(|host| self.stop_if_due(host, &map));
            for writer in &mut writers {
                let is_new = self.advance_writer(writer, &map);
                let late_count = writer.due.iter().take_while(|&&due| now - due > late).count();
                writer.due.drain(..late_count);
                if sick.iter().all(|host| !host.nodes.contains(&writer.owner)) {
                    tally.all += usize::from(is_new);
                    tally.late += late_count;
                }
            }
            self.run_until(now + STEP)?;
        }
        writers.into_iter().for_each(|writer| self.network.close(writer.socket));
        Ok(tally)
    }

    /// Follows the lane's owner, takes its reply, and sends what is due. Returns whether a write has become due.
    fn advance_writer(&mut self, writer: &mut LaneWriter, map: &ClusterMap) -> bool {
        let (now, owner) = (self.network.now, owner_of(&writer.key, map));
        let mut bytes = Vec::new();
        self.network.read(writer.socket, &mut bytes);
        // A connection that is older than its lane's arrival gets `ASK`, and a new one does not.
        if owner != writer.owner || bytes.starts_with(b"-ASK") {
            self.network.close(writer.socket);
            writer.socket = self.network.dial(ActorId::Nemesis, owner, PortKind::Client);
            writer.is_waiting = false;
            if std::mem::replace(&mut writer.owner, owner) != owner {
                writer.due.clear();
            }
        } else if !bytes.is_empty() {
            writer.is_waiting = false;
            // A write that is refused is sent again. One that is saved stands for any that fell due behind it.
            if bytes.starts_with(b"+OK") {
                writer.due.clear();
            }
        }
        let is_new = writer.next_write <= now;
        if is_new {
            writer.next_write += WRITE_INTERVAL;
            writer.due.push_back(now);
        }
        if !writer.is_waiting && !writer.due.is_empty() {
            bytes.clear();
            encode_request(&mut bytes, &["SET", &writer.key, &now.as_micros().to_string()]);
            writer.is_waiting = self.network.write(writer.socket, &bytes) > 0;
        }
        is_new
    }

    pub fn harm_network(&mut self, host: &SickHost, span: Duration) {
        let nodes = host.nodes.clone();
        match host.sickness {
            Sickness::Delay(delay) => {
                let others = self.scenario.layout.node_addresses().map(ActorId::Node);
                let others = others.chain((0..self.scenario.controllers).map(ActorId::Controller));
                let others = others.filter(|it| !nodes.contains(it)).collect();
                self.inject(Fault::Delay(nodes, others, delay, span));
            }
            Sickness::Loss(share) => self.inject(Fault::Lose(nodes, share, span)),
            Sickness::Stops(..) | Sickness::Quota(_) => {}
        }
    }

    pub fn stop_if_due(&mut self, host: &mut SickHost, map: &ClusterMap) {
        if self.network.now < host.next_stop {
            return;
        }
        let (stop, run) = match host.sickness {
            Sickness::Stops(share, mean) => {
                (self.rng.within(2 * mean), self.rng.within(2 * mean).mul_f64(1.0 / share - 1.0))
            }
            Sickness::Quota(stop) => {
                let mut holders = map.stripes.iter().flat_map(|stripe| stripe.holders());
                let is_own = |node| host.nodes.contains(&ActorId::Node(NodeAddress::of(node, map)));
                if !holders.any(|(_, it)| is_own(it.node)) {
                    return;
                }
                (stop, millis(100) - stop)
            }
            Sickness::Delay(_) | Sickness::Loss(_) => return,
        };
        host.next_stop = self.network.now + stop + run;
        self.inject(Fault::Pause(host.nodes.clone(), stop));
    }
}

fn key_of_every_lane(map: &ClusterMap) -> Vec<String> {
    let key_in = |range: &SlotRange| {
        let mut keys = (0..).map(|it| format!("beside{it}"));
        let slots = range.first..=range.last;
        keys.find(|key| slots.contains(&commands::slot_of(key.as_bytes()))).expect("they never end")
    };
    map.slots.iter().map(key_in).collect()
}

fn owner_of(key: &str, map: &ClusterMap) -> ActorId {
    let owner = map.owner(map.lane_of(commands::slot_of(key.as_bytes())));
    ActorId::Node(NodeAddress::of(owner.node, map))
}
