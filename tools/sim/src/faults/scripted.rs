//! Scripted scenarios: schedules that random faults would take millions of seeds to find.
//!
//! Each brings a stripe to a state in which one rule alone prevents a wrong answer. A scenario only
//! injects faults. Its timing is still partly random, and the usual checks decide whether it
//! passes.

use std::time::Duration;

use cluster::{ClusterMap, LaneId};
use controller::AdminRequest;

use super::Fault;
use super::script::FaultScript;
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::state_dirs::Tampering;
use crate::time::millis;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptedScenario {
    /// An owner that its peers cannot reach is replaced, with its lease freshly renewed.
    ReplaceLeasedOwner,
    /// An owner is cut off together with m - 1 other holders, which are one too few for a lease.
    CutOffWithPeers,
    /// A healthy owner is replaced, and hears from its peers but from no controller.
    UnannouncedReplacement,
    /// The grants that an owner asked for reach it only after it has been replaced.
    LateGrant,
    /// An owner is replaced for a silence that has just ended, so it is taking writes again. The
    /// last of those reach its parities, and their acknowledgements do not come back.
    LookBackPastCut,
    /// An owner is cut off together with a controller, which cannot reach the store.
    LeaseWithoutStore,
    /// An owner is replaced without learning of it. Then the store loses that change, and a new
    /// controller hears only the old owner.
    StoreForgetsReplacement,
    /// A few nodes hear of a change that the store then loses, and the rest are asked to vote for another.
    ForgottenChange,
    /// A proposal reaches its voters after a later one has won, which the store has lost.
    OvertakenProposal,
    /// A halted owner retracts a write that its parities hold. The store accepts no swap until the
    /// halt is over and the owner is due for replacement.
    ReplaceAfterHalt,
    /// A new owner's cut reaches only the parity that it came from. Clients read, and then both die.
    HalfCut,
    /// A new parity is filled from pages with writes that the other parity lacks. Their owner dies.
    UnsavedFold,
    /// Two lanes are being rebuilt. One waits for a residual, while the other writes and is lost
    /// once more.
    StaleResidual,
    /// A replaced parity goes on asking the owners for pages.
    ReplacedParityAsks,
    /// An owner is frozen, and what its clients have sent reaches it only once it has its lane back.
    LateRequests,
    /// A node is away until the map has dropped it.
    DroppedNodeReturns,
    /// Every node is restarted, and one finds its lanes tampered with in a way that its directory
    /// does not show.
    TamperedRestart(Tampering),
}

/// The nodes that a scenario acts on.
#[derive(Clone)]
pub struct ScenarioRoles {
    /// The lane that the scenario is aimed at.
    pub lane: LaneId,
    /// Another data lane of the same stripe.
    sibling: LaneId,
    owner: ActorId,
    /// The stripe's other owners, starting with the sibling's.
    others: Vec<ActorId>,
    parities: Vec<ActorId>,
}

impl ScenarioRoles {
    /// The stripe must have no vacant place.
    pub fn new(lane: LaneId, map: &ClusterMap, rng: &mut SimRng) -> Self {
        let holders = map.stripe(lane.stripe).placed().filter(|(place, _)| *place != lane.place);
        let mut holders: Vec<_> = holders.collect();
        rng.shuffle(&mut holders);
        let (others, parities): (Vec<_>, Vec<_>) =
            holders.into_iter().partition(|(place, _)| *place < map.code.k);
        let sibling = LaneId { place: others[0].0, ..lane };
        let [others, parities] = [others, parities].map(|holders| {
            holders
                .iter()
                .map(|(_, holder)| ActorId::Node(NodeAddress::of(holder.node, map)))
                .collect()
        });
        Self { lane, sibling, owner: owner_of(lane, map), others, parities }
    }
}

impl ScriptedScenario {
    /// Some scenarios are listed twice, because they reach their goal less often.
    pub const ALL: &[Self] = &[
        Self::ReplaceLeasedOwner,
        Self::CutOffWithPeers,
        Self::UnannouncedReplacement,
        Self::LateGrant,
        Self::LookBackPastCut,
        Self::LeaseWithoutStore,
        Self::StoreForgetsReplacement,
        Self::ForgottenChange,
        Self::OvertakenProposal,
        Self::ReplaceAfterHalt,
        Self::HalfCut,
        Self::HalfCut,
        Self::UnsavedFold,
        Self::StaleResidual,
        Self::StaleResidual,
        Self::ReplacedParityAsks,
        Self::LateRequests,
        Self::DroppedNodeReturns,
        Self::TamperedRestart(Tampering::OverwriteLanesWithCopy),
        Self::TamperedRestart(Tampering::ForgeOldLanes),
        Self::TamperedRestart(Tampering::OverwritePagesWithCopy),
        Self::TamperedRestart(Tampering::ScribbleOnPages),
    ];

    /// Whether it spoils a state directory in a way that is found out only while the others are sound.
    pub fn tampers(self) -> bool {
        matches!(self, Self::TamperedRestart(_))
    }

    pub fn controllers(self) -> usize {
        if matches!(self, Self::LeaseWithoutStore | Self::OvertakenProposal) { 2 } else { 1 }
    }

    /// How long clients are busy, and how long the faults may last.
    pub fn lengths(self) -> (Duration, Duration) {
        match self {
            Self::DroppedNodeReturns => (millis(500), millis(36_000)),
            Self::StoreForgetsReplacement | Self::ForgottenChange | Self::ReplaceAfterHalt => {
                (millis(3500), millis(5000))
            }
            _ => (millis(2000), millis(3000)),
        }
    }

    /// Adds the faults with which the scenario starts.
    pub fn first_stage(self, roles: &ScenarioRoles, script: &mut FaultScript<'_>) {
        script.now(Fault::FocusLoad(roles.lane));
        let (owner, whole_run) = (roles.owner, self.lengths().1);
        match self {
            Self::ReplaceLeasedOwner => script.partition(vec![owner], script.nodes(), whole_run),
            Self::CutOffWithPeers => {
                let few = [&[owner], &roles.others[1..roles.parities.len()]].concat();
                let rest = [script.nodes(), script.controllers()].concat();
                let rest = rest.into_iter().filter(|it| !few.contains(it)).collect();
                script.partition(few, rest, whole_run);
            }
            Self::UnannouncedReplacement => {
                let ActorId::Node(address) = owner else { unreachable!("holders are nodes") };
                script.now(Fault::Stall(script.controllers(), vec![owner], millis(1000)));
                script.now(Fault::Suspect(address, millis(1000)));
            }
            Self::LateGrant => {
                let (held_up, cut_off) = (millis(1200), millis(30) + script.trips(2, 4));
                script.load_burst(Duration::ZERO, 20);
                script.at(millis(5), Fault::Stall(script.nodes(), vec![owner], held_up));
                script.at(cut_off, Fault::Stall(vec![owner], script.nodes(), whole_run));
                script.now(Fault::Stall(script.controllers(), vec![owner], whole_run));
                script.load_burst(held_up - millis(100), 60);
            }
            Self::LookBackPastCut => blame_late(owner, script),
            Self::LeaseWithoutStore => {
                let rest =
                    [script.nodes(), script.controllers()[1..].to_vec(), vec![ActorId::Store]];
                let rest = rest.concat().into_iter().filter(|actor| *actor != owner).collect();
                script.partition(vec![owner, ActorId::Controller(0)], rest, whole_run);
            }
            Self::StoreForgetsReplacement => forget_replacement(owner, whole_run, script),
            Self::ForgottenChange => forget_a_change(roles, script),
            Self::OvertakenProposal => script.overtake_proposal(),
            Self::ReplaceAfterHalt => halt(roles, whole_run, script),
            Self::HalfCut => {
                script.load_burst(Duration::ZERO, 10);
                script.now(Fault::Stall(vec![owner], vec![roles.parities[0]], millis(500)));
                let death = script.trips(3, 8);
                script.at(death, Fault::End(owner, MachineState::Stopped));
            }
            Self::UnsavedFold => {
                script.load_burst(Duration::ZERO, 10);
                script.now(Fault::Stall(vec![owner], vec![roles.parities[1]], whole_run));
                let first_death = millis(10) + script.trips(2, 4);
                script.at(first_death, Fault::End(roles.parities[0], MachineState::Stopped));
                let second_death = millis(150) + script.rng.within(millis(300));
                script.at(second_death, Fault::End(owner, MachineState::Stopped));
            }
            Self::StaleResidual => {
                // At this rate, an owner answers one parity's request for pages, and then none for
                // a second.
                script.now(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 200 }));
                let lead = script.trips(0, 3);
                script.at(millis(100), Fault::End(roles.others[0], MachineState::Stopped));
                script.at(millis(100) + lead, Fault::End(owner, MachineState::Stopped));
            }
            Self::ReplacedParityAsks => {
                // The parity's requests arrive after its replacement, and the replies reach it before
                // the new map does.
                let (replaced, span) =
                    (roles.parities[0], millis(850) + script.rng.within(millis(100)));
                script.now(Fault::Stall(vec![replaced], script.nodes(), span));
                script.now(Fault::Stall(script.controllers(), vec![replaced], whole_run));
                script.at(
                    millis(600),
                    Fault::Stall(script.nodes(), vec![replaced], span - millis(570)),
                );
                script.load_burst(millis(760), 30);
            }
            Self::TamperedRestart(tampering) => {
                // Only a scrub finds a parity's damage, and these calms have none.
                let is_scribble = tampering == Tampering::ScribbleOnPages;
                let victim =
                    if is_scribble { owner } else { script.rng.pick(&[owner, roles.parities[0]]) };
                let ActorId::Node(victim) = victim else { unreachable!("holders are nodes") };
                script.now(Fault::CopyStateDir(victim));
                script.load_burst(millis(10), 30);
                for node_address in script.scenario.layout.initial_nodes() {
                    script.at(millis(500), Fault::StopForRestart(node_address));
                    script.at(millis(600), Fault::Start(ActorId::Node(node_address)));
                }
                script.at(millis(550), Fault::Tamper(victim, tampering));
            }
            Self::LateRequests => {
                let clients = (0..script.scenario.clients).map(ActorId::Client).collect();
                let (frozen_at, span) = (millis(100), millis(700) + script.rng.within(millis(300)));
                script.now(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 200 }));
                script.load_burst(frozen_at - millis(10), 20);
                script.at(frozen_at, Fault::Pause(vec![owner], span));
                script.at(frozen_at, Fault::Stall(clients, vec![owner], span + millis(500)));
            }
            Self::DroppedNodeReturns => {
                let span = millis(29_000) + script.rng.within(millis(6000));
                script.now(Fault::Pause(vec![owner], span));
            }
        }
    }

    /// Adds the faults that follow when the store gives the lane a new owner.
    pub fn next_stage(self, roles: &ScenarioRoles, script: &mut FaultScript<'_>) {
        let heir = owner_of(roles.lane, script.map);
        match self {
            Self::ReplaceLeasedOwner | Self::ReplaceAfterHalt => {
                script.now(Fault::Stall(script.controllers(), vec![roles.owner], millis(500)));
                script.load_burst(Duration::ZERO, 60);
            }
            Self::CutOffWithPeers => script.load_burst(millis(300), 60),
            Self::UnannouncedReplacement => {
                // One peer's grant would be followed by its map, if the owner's request for that got through.
                let (asks_at, rest) = (script.rng.millis(150, 350), script.nodes());
                script.now(Fault::Stall(rest.clone(), vec![roles.owner], asks_at));
                script.at(asks_at, Fault::Stall(vec![roles.owner], rest, millis(400)));
                script.load_burst(Duration::ZERO, 30);
                script.load_burst(millis(270), 50);
            }
            Self::LookBackPastCut => {
                let informers = [script.controllers(), script.nodes()].concat();
                script.now(Fault::Stall(informers, vec![roles.owner], millis(500)));
                script.load_burst(Duration::ZERO, 40);
            }
            Self::HalfCut => {
                // Delaying the fence leaves the successor no time to notice that the parity
                // is silent.
                let held_up = millis(150) + script.rng.within(millis(200));
                script.now(Fault::Stall(vec![roles.parities[0]], vec![heir], held_up));
                script.at(
                    millis(130),
                    Fault::Stall(vec![heir], vec![roles.parities[0]], millis(600)),
                );
                let death = die_after_first_writes(heir, script);
                script.at(death, Fault::End(roles.parities[1], MachineState::Stopped));
            }
            Self::StaleResidual => {
                // Otherwise clients' requests would get the sibling's pages decoded at once.
                let clients = (0..script.scenario.clients).map(ActorId::Client).collect();
                let sibling = owner_of(roles.sibling, script.map);
                script.now(Fault::Stall(clients, vec![sibling], millis(800)));
                die_after_first_writes(heir, script);
            }
            Self::LateGrant
            | Self::LeaseWithoutStore
            | Self::StoreForgetsReplacement
            | Self::ForgottenChange
            | Self::OvertakenProposal
            | Self::UnsavedFold
            | Self::ReplacedParityAsks
            | Self::LateRequests
            | Self::DroppedNodeReturns
            | Self::TamperedRestart(_) => {}
        }
    }
}

/// Partitions the owner. The store accepts no swap until the partition heals, and the peers'
/// reports that it has healed are delayed.
fn blame_late(owner: ActorId, script: &mut FaultScript<'_>) {
    let back = millis(800) + script.rng.within(millis(100));
    let peers: Vec<ActorId> = script.nodes().into_iter().filter(|actor| *actor != owner).collect();
    script.partition(vec![owner], peers.clone(), back);
    script.now(Fault::FreezeStore(back + millis(20)));
    script.at(back, Fault::Stall(peers, script.controllers(), millis(250)));
    script.load_burst(back, 60);
}

fn forget_replacement(owner: ActorId, whole_run: Duration, script: &mut FaultScript<'_>) {
    let (set_back_at, controllers) = (millis(1700), script.controllers());
    let others: Vec<ActorId> = script.nodes().into_iter().filter(|actor| *actor != owner).collect();
    script.partition(vec![owner], others.clone(), whole_run);
    script.partition(vec![owner], controllers.clone(), set_back_at);
    script.at(set_back_at, Fault::Stall(others, controllers.clone(), millis(1500)));
    for controller in controllers {
        script.now(Fault::Reset(owner, controller));
    }
    script.forget_later_maps(set_back_at);
}

fn forget_a_change(roles: &ScenarioRoles, script: &mut FaultScript<'_>) {
    let victim = script.rng.pick(&[roles.owner, roles.parities[0]]);
    let drain = AdminRequest::Drain { address: victim.address(PortKind::Client) };
    let causes = [
        Fault::End(victim, MachineState::Stopped),
        Fault::AdminRequest(drain),
        Fault::AdminRequest(AdminRequest::Scrub),
    ];
    for delay in [Duration::ZERO, millis(250)] {
        let cause = causes[script.rng.between(0, causes.len() - 1)].clone();
        script.at(delay, cause);
    }
    script.forget_next_change();
}

fn halt(roles: &ScenarioRoles, whole_run: Duration, script: &mut FaultScript<'_>) {
    let (cut_off, wake) = (script.trips(5, 10), millis(1500));
    script.load_burst(Duration::ZERO, 10);
    script.now(Fault::Stall(script.nodes(), vec![roles.owner], whole_run));
    script.at(cut_off, Fault::Stall(vec![roles.owner], script.nodes(), whole_run));
    let sleepers = roles.others.iter().chain(&roles.parities).take(roles.parities.len());
    script.at(cut_off, Fault::Pause(sleepers.copied().collect(), wake));
    let frozen = millis(600) + script.rng.within(millis(900));
    script.at(wake, Fault::FreezeStore(frozen));
}

/// Returns when the heir dies.
fn die_after_first_writes(heir: ActorId, script: &mut FaultScript<'_>) -> Duration {
    script.load_burst(millis(320), 40);
    let death = millis(390) + script.rng.within(millis(100));
    script.at(death, Fault::End(heir, MachineState::Stopped));
    death
}

fn owner_of(lane: LaneId, map: &ClusterMap) -> ActorId {
    ActorId::Node(NodeAddress::of(map.owner(lane).node, map))
}
