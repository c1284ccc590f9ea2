//! Deletes keys that the operator's policy covers, once memory is short. An eviction is an ordinary saved delete.
//!
//! There is one rule: **a node that denies a claim has every lane that takes its room make some holes.** Lanes claim ahead
//! of their needs, so that mostly happens before a write lacks room. A busy lane then writes into its holes, and an
//! idle one compacts them and gives the room up. A parity is as long as its stripe's longest lane, so it asks only the
//! owners of the longest (journal/3352).
//!
//! A write that finds no room all the same waits, and its lane goes first. That lane is also compacted at once, since no hole
//! may fit the write. But a lane whose keys are far younger than those of the node's other lanes first waits for them to
//! give room up. `pressure.rs` has what counts as a denied claim.

mod pressure;
mod victims;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::timeouts::HEARTBEAT_INTERVAL;
use cluster::{ClusterMap, EvictionPolicy, EvictionSettings, LaneId, MonoTime, NodeId};
use commands::CommandEngine;

use self::pressure::MemoryPressure;
use self::victims::{EvictionStep, is_barren, take_step};
use super::maintenance::MaintenanceScheduler;
use crate::jobs::{Job, JobTable, LentLanes};
use crate::lanes::data::DataLane;
use crate::lanes::held::LaneRole;
use crate::lanes::progress::Starvation;
use crate::lanes::{LaneTable, TxnOptions};
use crate::load::NodeLoad;
use crate::transport::{PeerMessage, RoomRequest};

/// A lane is compacted for a write until it can grow by one part in this many more, so that the next few need not wait.
const LANE_BYTES_PER_JOINED_BYTE: u32 = 128;
/// A lane is not asked if it is shorter than its parity is to become, by more than this.
const MARGIN_PERMILLE: u64 = 30;
/// One request takes no more of a lane, since a claim is for up to twice what its write needs.
const MAX_ASKED_PERMILLE: u64 = 125;
/// A request for this much is for a large write, which needs the room in one piece and at once.
const LARGE_PERMILLE: u16 = 25;
/// For this long a lane remembers that it has been asked.
const PRESSURE_PERIOD: Duration = Duration::from_secs(1);
/// How long a write waits for other lanes to give room up, if its own has nothing to evict.
const RELIEF_PATIENCE: Duration = Duration::from_secs(1);
/// The same if it has only young keys. That leaves the write the time to evict those after all.
const YOUTH_PATIENCE: Duration = Duration::from_millis(700);
/// After such a wait has been in vain, no write waits so until the node has refused none for this long.
const FUTILE_WAIT_MEMORY: Duration = Duration::from_secs(10);
const SLICE_US: u64 = 250;
const MAX_STEPS_PER_SLICE: usize = 64;
/// The rest between slices while no write waits, and after a step that could not be taken.
const REST: Duration = Duration::from_micros(3 * SLICE_US);

pub struct Evictor {
    node: NodeId,
    /// The map's settings, unless the node must evict nothing.
    settings: Option<EvictionSettings>,
    /// The lanes that owe bytes. Those for which a write waits are at the front.
    queue: VecDeque<LaneId>,
    due_at: MonoTime,
    next_request_at: MonoTime,
    gave_up_at: Option<MonoTime>,
    pressure: MemoryPressure,
    /// When the idlest keys of the node's median lane were last used.
    usual_used_at: Option<MonoTime>,
    pub evicted_keys: u64,
    stopwatch_us: fn() -> u64,
}

impl Job for Evictor {
    /// An import's lanes must stay the same as its source for as long as that serves the clients.
    fn handle_map(&mut self, table: &mut JobTable<'_>, map: &ClusterMap, node: NodeId) {
        self.node = node;
        let is_on = (map.settings.config.eviction.policy != EvictionPolicy::NoEviction)
            && !map.import_phase().is_some_and(|it| it.refuses_clients());
        self.settings = is_on.then(|| map.settings.config.eviction.clone());
        if is_on {
            self.pressure.handle_map(table, map, node);
        }
    }

    fn tick(&mut self, table: &mut JobTable<'_>) {
        self.usual_used_at = None;
        if self.needs_marks() {
            let states = table.data_lanes().map(|(_, data)| &data.progress().eviction);
            let mut times = Vec::from_iter(states.filter_map(|it| it.idlest_used_at));
            times.sort_unstable();
            self.usual_used_at = times.get(times.len() / 2).copied();
        }
    }

    fn deadline(&self, _: &LaneTable, _: NodeLoad, _: MonoTime) -> Option<MonoTime> {
        (!self.queue.is_empty()).then_some(self.due_at)
    }
}

impl Evictor {
    pub fn new(stopwatch_us: fn() -> u64) -> Self {
        Self {
            node: NodeId(0),
            settings: None,
            queue: VecDeque::new(),
            due_at: MonoTime(0),
            next_request_at: MonoTime(0),
            gave_up_at: None,
            pressure: MemoryPressure::default(),
            usual_used_at: None,
            evicted_keys: 0,
            stopwatch_us,
        }
    }

    /// Whether keys are chosen by their marks of use.
    pub fn needs_marks(&self) -> bool {
        self.settings.as_ref().is_some_and(EvictionSettings::goes_by_use)
    }

    /// Takes the place of [`Job::step`], since only the clients' `engine` knows which keys are held.
    #[inline]
    pub fn run(
        &mut self,
        table: &mut JobTable<'_>,
        engine: &mut CommandEngine,
        maintenance: &mut MaintenanceScheduler,
    ) {
        let now = table.options.now;
        if self.settings.is_some() && (now >= self.next_request_at) {
            self.ask_for_room(table);
        }
        if !self.queue.is_empty() && (now >= self.due_at) {
            self.run_slice(table, engine, maintenance);
        }
    }

    /// A holder has denied a claim, and these lanes take its room.
    pub fn handle_request(
        &mut self,
        mut table: LentLanes<'_>,
        request: &RoomRequest,
        now: MonoTime,
    ) {
        for &id in &request.lanes {
            // A lane that lacks pages would have to decode its sample, so it evicts only for its own writes. So does
            // one whose writes wait, since it may be the cause.
            let Some(state) = table.data(id).map(|it| &it.progress().eviction) else { continue };
            let is_starved = state.starved.is_some_and(|it| it.is_recent(now));
            // Room for losses can wait until the lane owes nothing else.
            let declines = !request.loss_permilles.is_empty()
                && ((now < state.spares_no_room_until) || self.queue.contains(&id));
            if self.settings.is_some() && !is_starved && !declines && !table.lacks_pages(id) {
                self.press(&mut table, id, (0, request.permille), &request.loss_permilles, now);
            }
        }
    }

    /// A client's transaction on a lane has ended with `Full`. Returns whether it should wait, and then run again.
    pub fn handle_full(
        &mut self,
        mut table: LentLanes<'_>,
        id: LaneId,
        options: TxnOptions,
    ) -> bool {
        let (now, most_bytes) = (options.now, table.reservations().lane_limit_bytes());
        let Some((settings, mut lane)) = self.settings.as_ref().zip(table.lane(id)) else {
            return false;
        };
        let wanted_bytes = u64::from(lane.data_mut().owner_mut().take_refused_growth());
        if (wanted_bytes == 0) || most_bytes.is_some_and(|most| wanted_bytes > most) {
            return false;
        }
        let (needs_others, length) =
            (is_barren(&mut lane, settings, options), lane.data().owner().length());
        let state = &mut lane.data_mut().progress_mut().eviction;
        // A wait that has let the lane grow was not in vain.
        let waiting = state.starved.filter(|it| it.is_recent(now) && (length <= it.length));
        let is_at_limit = most_bytes.is_some_and(|most| u64::from(length) + wanted_bytes > most);
        if is_at_limit || waiting.is_some_and(|it| now - it.since >= YOUTH_PATIENCE) {
            state.evicts_young_until = now + FUTILE_WAIT_MEMORY;
        }
        let since = waiting.map_or(now, |it| it.since);
        state.starved = Some(Starvation { since, latest: now, length });
        // A pipeline meets the lanes in turn, so it must not wait in vain at each, even for a new search.
        let is_futile = self.gave_up_at.is_some_and(|at| now - at < FUTILE_WAIT_MEMORY);
        let gives_up = match is_futile {
            true => needs_others || state.barren.is_some(),
            false => needs_others && (now - since >= RELIEF_PATIENCE),
        };
        if gives_up {
            self.gave_up_at = Some(now);
        }
        if !(gives_up && needs_others) {
            self.press(&mut table, id, (wanted_bytes, 0), &[], now);
        }
        !gives_up
    }

    /// Has a lane evict until it has its share free, and more: `wanted_bytes` for its own write, or `permille` for others.
    fn press(
        &mut self,
        table: &mut LentLanes<'_>,
        id: LaneId,
        (wanted_bytes, permille): (u64, u16),
        loss_permilles: &[u16],
        now: MonoTime,
    ) {
        let Some((data, _)) = table.data_mut(id).filter(|it| it.0.keeps_its_slots()) else {
            return;
        };

        let used_bytes = used_bytes(data);
        let state = &mut data.progress_mut().eviction;
        // A lane that is asked again, and has used none of the holes that it made, is idle.
        state.is_giving_up |= (permille >= LARGE_PERMILLE)
            || ((used_bytes <= state.settled_used_bytes) && (now < state.pressed_until));
        state.pressed_until = now + PRESSURE_PERIOD;
        state.permille = state.permille.max(permille);
        state.wanted_bytes = state.wanted_bytes.max(wanted_bytes);
        state.loss_permilles = loss_permilles.to_vec();
        if wanted_bytes > 0 {
            self.queue.retain(|it| *it != id);
            self.queue.push_front(id);
            self.due_at = now;
        } else if !self.queue.contains(&id) {
            self.queue.push_back(id);
        }
    }

    /// Applies the rule, if this node has denied a claim since it last did.
    fn ask_for_room(&mut self, table: &mut JobTable<'_>) {
        let claim = self.pressure.take_denial(table);
        let lacks =
            if claim.is_some() { Vec::new() } else { self.pressure.lacks_for_losses(table) };
        let Some(denial) = claim.or(lacks.first().copied()) else { return };
        let loss_permilles = Vec::from_iter(lacks.iter().map(|it| it.lacked_permille as u16));
        let now = table.options.now;
        self.next_request_at = now + HEARTBEAT_INTERVAL;
        let permille = denial.lacked_permille.min(MAX_ASKED_PERMILLE);
        let (mut own, mut by_owner) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (id, lane) in table.iter() {
            match lane.role() {
                LaneRole::Data(_) => own.extend(denial.is_node_full.then_some(id)),
                LaneRole::Parity(parity) => {
                    let least_bytes =
                        u64::from(parity.length()) * (1000 - MARGIN_PERMILLE - permille) / 1000;
                    for (owner, _) in
                        parity.claims().filter(|(_, bytes)| u64::from(*bytes) >= least_bytes)
                    {
                        let lane = LaneId { place: owner.place, ..id };
                        by_owner.entry(NodeId(owner.node)).or_default().push(lane);
                    }
                }
            }
        }
        // Its own lanes hear of it in the same way as others'.
        by_owner.entry(self.node).or_default().extend(own);
        for (owner, lanes) in by_owner.into_iter().filter(|it| !it.1.is_empty()) {
            if table.outbox().is_reachable(owner) {
                let (permille, loss_permilles) = (permille as u16, loss_permilles.clone());
                let request = RoomRequest { lanes, permille, loss_permilles };
                table.outbox_mut().send(owner, &PeerMessage::ShortOfRoom(request));
            }
        }
    }

    fn run_slice(
        &mut self,
        table: &mut JobTable<'_>,
        engine: &mut CommandEngine,
        maintenance: &mut MaintenanceScheduler,
    ) {
        let (now, began_us) = (table.options.now, (self.stopwatch_us)());
        for _ in 0..MAX_STEPS_PER_SLICE {
            let Some(&id) = self.queue.front() else { break };
            set_making_room(table, id, true);
            let step = self.step_in(id, table, engine, maintenance);
            set_making_room(table, id, false);
            match step {
                EvictionStep::Evicted(keys) => self.evicted_keys += keys,
                EvictionStep::Delayed => {
                    self.queue.rotate_left(1);
                    self.due_at = now + REST;
                    return;
                }
                EvictionStep::Done => {
                    if let Some((data, _)) = table.data_mut(id) {
                        let used_bytes = used_bytes(data);
                        data.progress_mut().eviction.end_debt(used_bytes);
                    }
                    self.queue.pop_front();
                }
            }
            if (self.stopwatch_us)() - began_us >= SLICE_US {
                break;
            }
        }
        let next = self.queue.front().and_then(|&id| table.data(id));
        let is_awaited = next.is_some_and(|data| data.progress().eviction.wanted_bytes > 0);
        self.due_at = if is_awaited { now } else { now + REST };
    }

    fn step_in(
        &self,
        id: LaneId,
        table: &mut JobTable<'_>,
        engine: &mut CommandEngine,
        maintenance: &mut MaintenanceScheduler,
    ) -> EvictionStep {
        let options = table.options;
        let Some((settings, mut lane)) = self.settings.as_ref().zip(table.lane(id)) else {
            return EvictionStep::Done;
        };
        let spares_young = options.now >= lane.data().progress().eviction.evicts_young_until;
        let usual_idle = self.usual_used_at.filter(|_| spares_young).map(|at| options.now - at);
        let step = take_step(&mut lane, settings, options, engine, usual_idle.unwrap_or_default());
        if step != EvictionStep::Done {
            return step;
        }
        let (owner, state) = (lane.data().owner(), &lane.data().progress().eviction);
        let joined_bytes =
            state.wanted_bytes + u64::from(owner.length() / LANE_BYTES_PER_JOINED_BYTE);
        let is_cramped =
            (state.wanted_bytes > 0) && (u64::from(owner.granted_growth()) < joined_bytes);
        let is_giving_up = state.is_giving_up && (state.wanted_bytes == 0);
        if (is_cramped || is_giving_up) && maintenance.compact_for_write(table, id) {
            return EvictionStep::Evicted(0);
        }
        if let Some((data, mut io)) = table.data_mut(id).filter(|_| is_giving_up) {
            data.owner_mut().release_headroom(&mut io);
        }
        EvictionStep::Done
    }
}

/// A long script's snapshot must not stop the steps that a write waits for, since that write may be the script's.
fn set_making_room(table: &JobTable<'_>, id: LaneId, is_making: bool) {
    if let Some(data) = table.data(id) {
        data.set_making_room(is_making && (data.progress().eviction.wanted_bytes > 0));
    }
}

fn used_bytes(data: &DataLane) -> u32 {
    data.owner().length().saturating_sub(data.known_free_bytes())
}
