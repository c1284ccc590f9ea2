//! Schedules that chance would take millions of seeds to find.
//!
//! Each leads a stripe to where one rule alone stands between it and a wrong answer. A plot only
//! sets the stage: its times are drawn like any others, and the usual checks are the judges.

use std::time::Duration;

use cluster::{ClusterMap, LaneId};
use controller::AdminRequest;

use super::Fault;
use super::script::FaultScript;
use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::network::MachineState;
use crate::rng::SimRng;
use crate::time::millis;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptedScenario {
    /// An owner that its peers cannot reach is replaced, with its lease freshly renewed.
    EvictLeasedOwner,
    /// The grants that an owner asked for reach it only after it has been replaced.
    LateGrant,
    /// An owner is replaced for a silence that has just ended, so it is taking writes again. The
    /// last of those reach its parities, and their acknowledgements do not come back.
    LookBackPastCut,
    /// An owner is cut off together with a controller, which cannot reach the store.
    LeaseWithoutStore,
    /// An owner is replaced unawares. Then the store forgets that, and a new controller hears the
    /// old owner alone.
    StoreForgetsEviction,
    /// A few nodes hear of a change that the store then loses, and the rest hear of another.
    ForkedMap,
    /// A halted owner retracts a write that its parities hold. The store takes no swap until
    /// the halt is over and the owner is due for eviction.
    EvictAfterHalt,
    /// A new owner's cut reaches only the parity that has nothing to undo. It writes, and dies.
    HalfCut,
    /// Two lanes are being rebuilt. One waits for a residual, while the other writes and is lost
    /// once more.
    StaleResidual,
    /// An evicted parity goes on asking the owners for pages.
    EvictedParityAsks,
    /// A node is away until the map has dropped it.
    DroppedNodeReturns,
}

/// Who plays which part.
#[derive(Clone)]
pub struct ScenarioRoles {
    /// The lane that the plot is about.
    pub lane: LaneId,
    /// Another data lane of its stripe.
    sibling: LaneId,
    owner: ActorId,
    /// The other owners, the sibling's first.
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
    /// Some are listed twice, because they succeed less often.
    pub const ALL: &[Self] = &[
        Self::EvictLeasedOwner,
        Self::LateGrant,
        Self::LookBackPastCut,
        Self::LeaseWithoutStore,
        Self::StoreForgetsEviction,
        Self::ForkedMap,
        Self::EvictAfterHalt,
        Self::HalfCut,
        Self::HalfCut,
        Self::StaleResidual,
        Self::StaleResidual,
        Self::EvictedParityAsks,
        Self::DroppedNodeReturns,
    ];

    /// How long clients are busy, and how long the faults may last.
    pub fn lengths(self) -> (Duration, Duration) {
        match self {
            Self::DroppedNodeReturns => (millis(500), millis(36_000)),
            Self::StoreForgetsEviction | Self::ForkedMap | Self::EvictAfterHalt => {
                (millis(3500), millis(5000))
            }
            _ => (millis(2000), millis(3000)),
        }
    }

    /// The first act.
    pub fn first_stage(self, roles: &ScenarioRoles, script: &mut FaultScript<'_>) {
        script.now(Fault::FocusLoad(roles.lane));
        let (owner, whole_run) = (roles.owner, self.lengths().1);
        match self {
            Self::EvictLeasedOwner => script.partition(vec![owner], script.nodes(), whole_run),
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
            Self::StoreForgetsEviction => restore(owner, whole_run, script),
            Self::ForkedMap => fork(roles, script),
            Self::EvictAfterHalt => halt(roles, whole_run, script),
            Self::HalfCut => {
                script.load_burst(Duration::ZERO, 10);
                script.now(Fault::Stall(vec![owner], vec![roles.parities[0]], millis(500)));
                let death = script.trips(3, 8);
                script.at(death, Fault::End(owner, MachineState::Stopped));
            }
            Self::StaleResidual => {
                // So slow that an owner answers one parity's question, and then none for a second.
                script.now(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 200 }));
                let lead = script.trips(0, 3);
                script.at(millis(100), Fault::End(roles.others[0], MachineState::Stopped));
                script.at(millis(100) + lead, Fault::End(owner, MachineState::Stopped));
            }
            Self::EvictedParityAsks => {
                // Its questions arrive after its eviction, and the answers ahead of the news.
                let (ghost, span) =
                    (roles.parities[0], millis(850) + script.rng.within(millis(100)));
                script.now(Fault::Stall(vec![ghost], script.nodes(), span));
                script.now(Fault::Stall(script.controllers(), vec![ghost], whole_run));
                script
                    .at(millis(600), Fault::Stall(script.nodes(), vec![ghost], span - millis(570)));
                script.load_burst(millis(760), 30);
            }
            Self::DroppedNodeReturns => {
                let span = millis(29_000) + script.rng.within(millis(6000));
                script.now(Fault::Pause(vec![owner], span));
            }
        }
    }

    /// The second act, at the moment when the store gives the lane a new owner.
    pub fn next_stage(self, roles: &ScenarioRoles, script: &mut FaultScript<'_>) {
        let heir = owner_of(roles.lane, script.map);
        match self {
            Self::EvictLeasedOwner | Self::EvictAfterHalt => {
                script.now(Fault::Stall(script.controllers(), vec![roles.owner], millis(500)));
                script.load_burst(Duration::ZERO, 60);
            }
            Self::LookBackPastCut => {
                let informers = [script.controllers(), script.nodes()].concat();
                script.now(Fault::Stall(informers, vec![roles.owner], millis(500)));
                script.load_burst(Duration::ZERO, 40);
            }
            Self::HalfCut => {
                // Held up in its fence, the heir has no time to find the other parity silent.
                let held_up = millis(150) + script.rng.within(millis(200));
                script.now(Fault::Stall(vec![roles.parities[0]], vec![heir], held_up));
                script.at(
                    millis(130),
                    Fault::Stall(vec![heir], vec![roles.parities[1]], millis(600)),
                );
                die_after_first_writes(heir, script);
            }
            Self::StaleResidual => {
                // Clients would have the sibling's pages decoded at once.
                let clients = (0..script.scenario.clients).map(ActorId::Client).collect();
                let sibling = owner_of(roles.sibling, script.map);
                script.now(Fault::Stall(clients, vec![sibling], millis(800)));
                die_after_first_writes(heir, script);
            }
            Self::LateGrant
            | Self::LeaseWithoutStore
            | Self::StoreForgetsEviction
            | Self::ForkedMap
            | Self::EvictedParityAsks
            | Self::DroppedNodeReturns => {}
        }
    }
}

/// The store takes no swap until the owner is back, and its peers' word of that is held up.
fn blame_late(owner: ActorId, script: &mut FaultScript<'_>) {
    let back = millis(800) + script.rng.within(millis(100));
    let peers: Vec<ActorId> = script.nodes().into_iter().filter(|actor| *actor != owner).collect();
    script.partition(vec![owner], peers.clone(), back);
    script.now(Fault::FreezeStore(back + millis(20)));
    script.at(back, Fault::Stall(peers, script.controllers(), millis(250)));
    script.load_burst(back, 60);
}

fn restore(owner: ActorId, whole_run: Duration, script: &mut FaultScript<'_>) {
    let (amnesia, controllers) = (millis(1700), script.controllers());
    let others: Vec<ActorId> = script.nodes().into_iter().filter(|actor| *actor != owner).collect();
    script.partition(vec![owner], others.clone(), whole_run);
    script.partition(vec![owner], controllers.clone(), amnesia);
    script.at(amnesia, Fault::Stall(others, controllers.clone(), millis(1500)));
    for controller in controllers {
        script.now(Fault::Reset(owner, controller));
    }
    forget(amnesia, script);
}

fn fork(roles: &ScenarioRoles, script: &mut FaultScript<'_>) {
    let (mut many, controllers) = (script.nodes(), script.controllers());
    script.rng.shuffle(&mut many);
    let few = many.split_off(many.len() - script.rng.between(1, 3));
    let (amnesia, apart) = (millis(50) + script.trips(0, 20), script.rng.millis(200, 2500));
    script.now(Fault::Stall(controllers.clone(), many.clone(), amnesia));
    script.partition(few.clone(), many.clone(), apart);
    let victim = script.rng.pick(&[roles.owner, roles.parities[0]]);
    let drain = AdminRequest::Drain { address: victim.address(PortKind::Client) };
    let causes = [
        Fault::End(victim, MachineState::Stopped),
        Fault::AdminRequest(drain),
        Fault::AdminRequest(AdminRequest::Scrub),
    ];
    for delay in [Duration::ZERO, amnesia + millis(20)] {
        let cause = causes[script.rng.between(0, causes.len() - 1)].clone();
        script.at(delay, cause);
    }
    script.at(amnesia, Fault::Stall(few, controllers, apart));
    forget(amnesia, script);
}

/// Restores the store to its present map after `delay`, and has new controllers find it so.
fn forget(delay: Duration, script: &mut FaultScript<'_>) {
    script.at(delay, Fault::RestoreStore(Some(script.map.version())));
    for controller in script.controllers() {
        script.at(delay, Fault::End(controller, MachineState::Stopped));
        script.at(delay + millis(10), Fault::Start(controller));
    }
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

fn die_after_first_writes(heir: ActorId, script: &mut FaultScript<'_>) {
    script.load_burst(millis(320), 40);
    let death = millis(390) + script.rng.within(millis(100));
    script.at(death, Fault::End(heir, MachineState::Stopped));
}

fn owner_of(lane: LaneId, map: &ClusterMap) -> ActorId {
    ActorId::Node(NodeAddress::of(map.owner(lane).node, map))
}
