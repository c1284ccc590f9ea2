//! Plays one history on a cluster of one stripe, and judges it.
//!
//! Time passes in rounds, and every message takes one. The client reads and writes each data lane at
//! every fault and in every new epoch, at its owner and at all its former owners. So some write is in
//! flight at most moments.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cluster::timeouts::REPLACEMENT_TIMEOUT;
use cluster::{ClusterMap, CompressionMode, LaneId, StripeId};
use controller::AdminRequest;
use probes::RarePath;
use tracing::info;

use super::bounds::{Bounds, FaultKind, Moments, Step};
use super::record::RecordingClient;
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::{Violation, check_parity, is_short, quiescent_lanes};
use crate::fleet::ProcessTable;
use crate::layout::ClusterLayout;
use crate::network::{MachineState, NetworkProfile, SimNetwork};
use crate::process::SimStore;
use crate::rng::SimRng;
use crate::scenario::Scenario;
use crate::state_dirs::Tampering;
use crate::time::{TrueTime, millis};
use crate::trace;
use crate::world::SIGNS_OF_DAMAGE;

const ROUND: Duration = millis(1);
/// A stripe that has not changed for this long has settled: the detector would have acted by now.
const SETTLING_TIME: Duration = REPLACEMENT_TIMEOUT.saturating_add(millis(300));
/// The next fault comes within this time, even if the stripe never settles.
const LONGEST_GAP: Duration = millis(1900);
const RECOVERY_TIMEOUT: Duration = millis(15_000);
/// Once a stripe has settled with at most m machines dead or away, every key is read within this time.
const READ_TIMEOUT: Duration = millis(1000);

const CONTROLLER: ActorId = ActorId::Controller(0);
const STRIPE: StripeId = StripeId(0);

/// See [`Bounds::steps`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Suspect(NodeAddress),
    Isolate(NodeAddress),
    Hold(NodeAddress, NodeAddress),
    Restart(NodeAddress),
    Stop(NodeAddress),
    Kill(NodeAddress),
    Drain(NodeAddress),
    Heal,
}

pub struct Trial {
    network: SimNetwork,
    processes: ProcessTable,
    store: SimStore,
    /// There is none until the cluster has formed.
    client: Option<RecordingClient>,
    /// The faults that the next heal will end.
    lasting: Vec<Fault>,
    killed: Vec<NodeAddress>,
    /// Each data place, with every machine that has owned it.
    owners: BTreeSet<(u8, NodeAddress)>,
}

impl Trial {
    /// A protected stripe with a few keys, and a write on its way to each data lane.
    pub fn begin(bounds: &Bounds) -> Result<Self, Violation> {
        let (scenario, mut rng) = (Rc::new(scenario(bounds)), SimRng::new(0));
        let mut trial = Self {
            network: SimNetwork::new(scenario.network, rng.fork()).in_lockstep(),
            processes: ProcessTable::new(scenario.clone(), rng.fork()),
            store: SimStore::new(Duration::ZERO, rng.fork()),
            client: None,
            lasting: Vec::new(),
            killed: Vec::new(),
            owners: BTreeSet::new(),
        };
        trial.tell_suspects();
        trial.processes.start(CONTROLLER, &mut trial.network);
        scenario.layout.initial_nodes().for_each(|node| trial.start(node));
        trial.run_to(Self::check_protected)?;
        trial.client = Some(RecordingClient::new(&trial.map()));
        trial.sweep(true)?;
        if bounds.slow_rebuilds {
            trial.ask(AdminRequest::SetRepairRate { bytes_per_s: 1 });
        }
        // A young controller replaces nobody.
        trial.run_until(trial.network.now + REPLACEMENT_TIMEOUT)?;
        trial.probe();
        Ok(trial)
    }

    pub fn inject(&mut self, fault: Fault) {
        info!("{fault:?}");
        match fault {
            Fault::Suspect(_) => {}
            Fault::Isolate(node) => {
                let others = self.processes.used_addresses.iter().map(|&it| ActorId::Node(it));
                for other in others.chain([CONTROLLER]) {
                    self.network.hold(ActorId::Node(node), other);
                    self.network.hold(other, ActorId::Node(node));
                }
            }
            Fault::Hold(from, to) => {
                // The histories are about what one node lacks, so no detour may bring that.
                probes::withhold_relays(true);
                self.network.hold(ActorId::Node(from), ActorId::Node(to));
            }
            Fault::Restart(node) => {
                self.stop(node);
                self.start(node);
            }
            Fault::Stop(node) => self.stop(node),
            Fault::Kill(node) => {
                self.stop(node);
                self.processes.tamper(node, Tampering::Remove);
                self.killed.push(node);
            }
            Fault::Drain(node) => self.ask(AdminRequest::Drain { address: client_address(node) }),
            Fault::Heal => self.heal(),
        }
        if !matches!(fault, Fault::Restart(_) | Fault::Kill(_) | Fault::Heal) {
            self.lasting.push(fault);
        }
        self.tell_suspects();
        self.probe();
    }

    /// Runs until the stripe has settled, and returns each fault and moment that `next` allows meanwhile.
    pub fn settle(&mut self, next: Option<&Step>) -> Result<Vec<(TrueTime, Fault)>, Violation> {
        let (start, mut sequels) = (self.network.now, Vec::new());
        let (mut changed_at, mut has_news) = (start, true);
        while self.network.now < (changed_at + SETTLING_TIME).min(start + LONGEST_GAP) {
            let (now, map, writes) = (self.network.now, self.map(), self.network.peer_writes);
            self.run_until(now + ROUND)?;
            let ends_epoch = self.map().stripe(STRIPE).epoch != map.stripe(STRIPE).epoch;
            changed_at = if ends_epoch { self.network.now } else { changed_at };
            let is_last = ends_epoch
                || self.network.now >= (changed_at + SETTLING_TIME).min(start + LONGEST_GAP);
            let is_due = |step: &&Step| match step.moments {
                Moments::Once => now == start,
                Moments::Epochs => is_last,
                Moments::Rounds => is_last || has_news,
            };
            let kinds = next.filter(is_due).into_iter().flat_map(|step| &step.kinds);
            sequels.extend(kinds.flat_map(|&kind| self.faults(kind, &map)).map(|it| (now, it)));
            has_news = ends_epoch || self.network.peer_writes != writes;
        }
        Ok(sequels)
    }

    /// Ends the faults, and checks that every key can be read without the machines that were killed. Then
    /// replaces those, and checks that the stripe is protected again. Returns the rare paths of the run.
    pub fn judge(mut self) -> Result<Vec<RarePath>, Violation> {
        if !self.lasting.is_empty() {
            self.read_while_away()?;
            self.inject(Fault::Heal);
            self.settle(None)?;
        }
        self.ask(AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 });
        self.sweep(false)?;
        std::mem::take(&mut self.killed).into_iter().for_each(|node| self.start(node));
        self.run_to(Self::check_protected)?;
        self.sweep(true)?;
        self.run_to(|trial| {
            let map = trial.map();
            trial.check_protected()?;
            Ok(check_parity(&map, &quiescent_lanes(&map, &trial.processes)?))
        })??;
        let visits = RarePath::ALL.iter().zip(probes::take_reached());
        let reached = Vec::from_iter(visits.filter(|it| it.1 > 0).map(|(&path, _)| path));
        let hides_bug = |it: &&_| SIGNS_OF_DAMAGE.contains(it) || **it == RarePath::OldPagesRefused;
        match reached.iter().find(hides_bug) {
            Some(path) => Err(Violation::Damaged(path.name().into())),
            None => Ok(reached),
        }
    }

    /// Checks that every key can be read in time, if the faults have only taken at most m machines away.
    fn read_while_away(&mut self) -> Result<(), Violation> {
        let mut away = BTreeSet::from_iter(self.killed.iter().copied());
        for fault in &self.lasting {
            match *fault {
                Fault::Suspect(node) | Fault::Isolate(node) | Fault::Stop(node) => {
                    away.insert(node)
                }
                _ => return Ok(()),
            };
        }
        if away.len() > self.map().code.m.into() {
            return Ok(());
        }
        // A sweep would wait for the probes that former owners still hold.
        self.run_to(|trial| {
            let is_idle = trial.client.iter().all(RecordingClient::is_idle);
            is_idle.then_some(()).ok_or_else(|| "a probe is never answered".into())
        })?;
        let start = self.network.now;
        self.sweep(false)?;
        if self.network.now - start > READ_TIMEOUT {
            return Err(Violation::Stuck("some key is read too late".into()));
        }
        Ok(())
    }

    pub fn run_until(&mut self, time: TrueTime) -> Result<(), Violation> {
        while let Some(actor) = self.network.next_turn(time) {
            trace::enter(self.network.now, Some(actor));
            let Self { network, processes, store, client, .. } = self;
            match actor {
                ActorId::Node(node) => {
                    processes.nodes.get_mut(&node).into_iter().for_each(|it| it.turn(network));
                }
                ActorId::Controller(_) => {
                    processes.controllers.values_mut().for_each(|it| it.turn(network, store));
                }
                ActorId::Client(_) => client.iter_mut().try_for_each(|it| it.turn(network))?,
                ActorId::Store => {
                    for commit in store.turn(network) {
                        trace::commit(&commit);
                        if commit.after.stripe(STRIPE).epoch == commit.after.version() {
                            self.probe();
                        }
                    }
                }
                ActorId::BackupStore | ActorId::Nemesis => unreachable!("a trial has neither"),
            }
        }
        trace::enter(self.network.now, None);
        Ok(())
    }

    /// The faults of one kind that could strike under `map`. A machine with no part in the stripe is
    /// struck only once it has been given one.
    fn faults(&self, kind: FaultKind, map: &ClusterMap) -> Vec<Fault> {
        let machines = map.stripe(STRIPE).nodes().map(|node| NodeAddress::of(node, map));
        let machines = BTreeSet::from_iter(machines.filter(|it| !self.killed.contains(it)));
        let running = machines.iter().copied().filter(|it| self.processes.nodes.contains_key(it));
        let mut faults: Vec<_> = match kind {
            FaultKind::Suspect => running.map(Fault::Suspect).collect(),
            FaultKind::Isolate => running.map(Fault::Isolate).collect(),
            FaultKind::Hold => {
                let others = |from| running.clone().filter(move |&to| to != from);
                let links_from = |from| others(from).map(move |to| Fault::Hold(from, to));
                running.clone().flat_map(links_from).collect()
            }
            FaultKind::Restart => running.map(Fault::Restart).collect(),
            FaultKind::Stop => running.map(Fault::Stop).collect(),
            FaultKind::Kill if self.killed.len() == usize::from(map.code.m) => Vec::new(),
            FaultKind::Kill => machines.iter().copied().map(Fault::Kill).collect(),
            FaultKind::Drain => running.map(Fault::Drain).collect(),
            FaultKind::Heal => Vec::from_iter(self.lasting.first().map(|_| Fault::Heal)),
        };
        faults.retain(|fault| !self.lasting.contains(fault));
        faults
    }

    fn heal(&mut self) {
        self.network.release_holds();
        for fault in std::mem::take(&mut self.lasting) {
            match fault {
                Fault::Stop(node) if !self.killed.contains(&node) => self.start(node),
                Fault::Drain(node) => {
                    self.ask(AdminRequest::CancelDrain { address: client_address(node) });
                }
                _ => {}
            }
        }
    }

    fn tell_suspects(&self) {
        let suspect = |fault: &Fault| match *fault {
            Fault::Suspect(node) => Some(client_address(node)),
            _ => None,
        };
        probes::set_suspects(self.lasting.iter().filter_map(suspect).collect());
    }

    fn start(&mut self, node: NodeAddress) {
        self.processes.start(ActorId::Node(node), &mut self.network);
        let stopwatches = self.processes.nodes.values_mut().flat_map(|it| &mut it.stopwatch);
        stopwatches.for_each(|it| it.stop_stalling());
    }

    fn stop(&mut self, node: NodeAddress) {
        self.processes.end(ActorId::Node(node), MachineState::Stopped, &mut self.network);
    }

    fn ask(&mut self, request: AdminRequest) {
        let controller = self.processes.controllers.get_mut(&0).expect("it is never stopped");
        controller.admin_request(request, &mut self.network);
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.store.map().expect("the cluster has formed").clone()
    }

    fn present_owners(&self) -> Vec<(u8, NodeAddress)> {
        let map = self.map();
        let owner = |place| NodeAddress::of(map.owner(LaneId { stripe: STRIPE, place }).node, &map);
        (0..map.code.k).map(|place| (place, owner(place))).collect()
    }

    fn probe(&mut self) {
        let present = self.present_owners();
        let Some(client) = &mut self.client else { return };
        self.owners.extend(present);
        self.owners.iter().for_each(|&(place, node)| client.probe(place, node, &mut self.network));
    }

    /// Reads or writes every key, again and again until all the requests are answered.
    fn sweep(&mut self, writes: bool) -> Result<(), Violation> {
        let mut unanswered = None;
        self.run_to(|trial| {
            let owners = trial.present_owners();
            let client = trial.client.as_mut().expect("the cluster has formed");
            if client.is_idle() {
                if unanswered.replace(client.unanswered) == Some(client.unanswered) {
                    return Ok(());
                }
                for (place, node) in owners {
                    client.sweep(place, writes, node, &mut trial.network);
                }
            }
            Err(format!("some key cannot be {}", if writes { "written" } else { "read" }))
        })
    }

    fn check_protected(&mut self) -> Result<(), String> {
        let map = self.store.map().ok_or("no cluster forms")?;
        let stripe = map.stripe(STRIPE);
        let is_sound = |(_, it): (_, cluster::Holder)| {
            it.whole && self.processes.address_of(it.node).is_some()
        };
        let is_protected = !stripe.halted && !is_short(stripe) && stripe.holders().all(is_sound);
        is_protected.then_some(()).ok_or_else(|| "the stripe is not protected again".into())
    }

    /// Runs whole rounds until `goal` succeeds. If it does not in time, its last error is a violation.
    fn run_to<T>(
        &mut self,
        mut goal: impl FnMut(&mut Self) -> Result<T, String>,
    ) -> Result<T, Violation> {
        let start = self.network.now;
        loop {
            let waited = self.network.now - start;
            match goal(self) {
                Ok(met) => return Ok(met),
                Err(complaint) if waited > RECOVERY_TIMEOUT => {
                    return Err(Violation::Stuck(complaint));
                }
                Err(_) => {
                    self.run_until(self.network.now + millis(10 + waited.as_millis() as u64 / 8))?
                }
            }
        }
    }
}

fn client_address(node: NodeAddress) -> String {
    ActorId::Node(node).address(PortKind::Client)
}

fn scenario(&Bounds { code, spares, .. }: &Bounds) -> Scenario {
    let (latency, reaction) = (ROUND, Duration::ZERO);
    Scenario {
        network: NetworkProfile { latency, reaction, buffer_bytes: 1 << 20, fragmentation: 0.0 },
        controllers: 1,
        keeps_lanes: true,
        confirm_reads: false,
        memory_bytes: None,
        drift: false,
        skew: Duration::ZERO,
        compression: CompressionMode::None,
        ..Scenario::plain(ClusterLayout::of_one_stripe(code, code.width() + spares))
    }
}
