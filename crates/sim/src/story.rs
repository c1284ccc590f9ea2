//! The course of every run: a cluster forms, and storms and calms follow each other.
//!
//! In a storm only safety is asked for. In a calm the cluster must mend, answer and add up.

use std::time::Duration;

use cluster::{Order, Presence, Reply};
use tracing::info;

use crate::checks::{Fate, Op, Violation, check_parity, lanes_at_rest, linearize, mended};
use crate::clients::{Client, Key, KeyId, Kind, Pace};
use crate::faults::Fault;
use crate::scenario::Storm;
use crate::site::Site;
use crate::time::{Time, millis};
use crate::world::World;

/// Several times the longest wait in the design, which is 10 s of silence.
const TIME_TO_MEND: Duration = millis(40_000);
const TIME_TO_ANSWER: Duration = millis(5000);
/// A little under those 10 s, as the fastest clock counts them.
const SILENCE_FORGIVEN: Duration = millis(8500);

impl World {
    pub fn play(&mut self) -> Result<(), Violation> {
        info!("{:#?}", self.scenario);
        self.form()?;
        for storm in self.scenario.storms.clone() {
            self.weather(storm)?;
            self.calm(storm)?;
        }
        if self.is_degraded() {
            self.start_nodes(1.0);
            self.mend()?;
            self.audit()?;
        }
        self.workload.keys.iter().try_for_each(|key| self.check_history(key))
    }

    fn form(&mut self) -> Result<(), Violation> {
        self.start_controllers();
        for seat in self.scenario.layout.founders() {
            self.fleet.start(Site::Node(seat), &mut self.network);
        }
        let formed = |world: &mut Self| world.ledger.map.clone().ok_or("no cluster forms".into());
        self.run_to(TIME_TO_MEND, formed)?;
        self.set_pace(Pace::Steady);
        self.suffer(Fault::Rush(self.scenario.wiring.latency * 30));
        let warm_up = self.dice.millis(50, 800);
        self.run_until(self.network.now + warm_up)
    }

    fn weather(&mut self, storm: Storm) -> Result<(), Violation> {
        if storm == Storm::Decay && self.is_degraded() {
            // A flipped bit would be one failure too many.
            return Ok(());
        }
        info!("a storm begins: {storm:?}");
        let now = self.network.now;
        self.ledger.slack_kept_until =
            if storm == Storm::Long { now + SILENCE_FORGIVEN } else { Time::MAX };
        self.nemesis.begin(storm, &self.map(), now);
        self.set_pace(Pace::Steady);
        self.run_until(self.nemesis.storm_ends() + millis(500))?;
        self.set_pace(Pace::Trickle);
        self.run_until(self.nemesis.all_clear())
    }

    fn calm(&mut self, storm: Storm) -> Result<(), Violation> {
        info!("the storm is over");
        self.start_controllers();
        let share = self.dice.pick(&[0.0, 0.5, 1.0, 1.0]);
        self.start_nodes(if self.has_quorum() { share } else { 1.0 });
        self.mend()?;
        if self.map().stripes.iter().any(|stripe| stripe.halted) {
            self.audit()?;
            self.start_nodes(1.0);
            self.mend()?;
            self.insist(&Order::AcceptLoss)?;
            self.mend()?;
        }
        if storm == Storm::Decay || self.dice.chance(0.1) {
            self.scrub()?;
        }
        self.audit()
    }

    fn start_controllers(&mut self) {
        for index in 0..self.scenario.controllers {
            self.fleet.start(Site::Controller(index), &mut self.network);
        }
    }

    /// A controller that hears no majority cannot tell that it is not the one who is cut off. It
    /// waits, by design, until the machines are back or an operator gives them up.
    fn has_quorum(&self) -> bool {
        let map = self.map();
        let expected = map.members.iter().filter(|(_, member)| member.presence != Presence::Dead);
        let (heard, unheard): (Vec<_>, Vec<_>) =
            expected.partition(|(id, _)| self.fleet.seat_of(**id).is_some());
        heard.len() > unheard.len()
    }

    /// Starts about this share of the nodes that have run and are down.
    fn start_nodes(&mut self, share: f64) {
        for seat in self.dice.some(self.fleet.used_seats.clone(), share) {
            self.suffer(Fault::Start(Site::Node(seat)));
        }
    }

    fn is_degraded(&self) -> bool {
        let mut places =
            self.ledger.map.iter().flat_map(|map| &map.stripes).flat_map(|s| &s.places);
        places.any(|place| place.is_none_or(|holder| holder.stand_in))
    }

    fn mend(&mut self) -> Result<(), Violation> {
        self.run_to(TIME_TO_MEND, |world| {
            let map = world.store.map().ok_or("the store stays empty")?.clone();
            // An operator who had slowed repair down is now in a hurry.
            if map.settings.repair_bytes_per_s < 1 << 20 {
                world.order(Order::SetRepairRate { bytes_per_s: 1 << 20 });
            }
            if map.version() != world.map().version() {
                return Err("the store keeps an old map".into());
            }
            mended(&map, &world.fleet, &world.ledger)
        })
    }

    /// Repeats an order until it is carried out.
    fn insist(&mut self, order: &Order) -> Result<Reply, Violation> {
        info!("{order:?}");
        let mut given = None;
        self.run_to(TIME_TO_MEND, |world| {
            given = given.or_else(|| world.order(order.clone()));
            let (index, ticket) = given.expect("controllers run in a calm");
            match world.fleet.controllers[&index].replies.get(&ticket) {
                None => Err(format!("{order:?} is not answered")),
                Some(Reply::Refused(reason)) => {
                    given = None;
                    Err(format!("{order:?} is refused: {reason}"))
                }
                Some(reply) => Ok(reply.clone()),
            }
        })
    }

    fn scrub(&mut self) -> Result<(), Violation> {
        let Reply::Scrubbing { round } = self.insist(&Order::Scrub)? else {
            return Err(Violation::Stuck("the scrub does not begin".into()));
        };
        self.run_to(TIME_TO_MEND, |world| {
            let status = world.fleet.controllers[&0].controller.status();
            let over = status.scrub.finished_round >= round;
            over.then_some(()).ok_or_else(|| format!("the scrub does not end: {:?}", status.scrub))
        })
    }

    /// Stops the clients, reads every key, writes to some, and compares parity with data.
    fn audit(&mut self) -> Result<(), Violation> {
        info!("the audit begins");
        self.set_pace(Pace::Still);
        self.run_to(TIME_TO_ANSWER, |world| {
            let idle = world.clients.iter().all(Client::is_idle);
            idle.then_some(()).ok_or("a request is never answered".into())
        })?;
        let mut errands: Vec<_> =
            (0..self.workload.keys.len()).map(|i| (KeyId(i), Op::Get)).collect();
        for key in self.dice.some(self.workload.current().to_vec(), 0.3) {
            if self.workload.takes_writes(key) {
                errands.push((key, self.workload.pick_write(key, self.network.now)));
            }
        }
        self.run_errands(errands)?;
        self.run_to(TIME_TO_MEND, |world| {
            let map = world.map();
            mended(&map, &world.fleet, &world.ledger)?;
            Ok(check_parity(&map, &lanes_at_rest(&map, &world.fleet)?))
        })?
    }

    /// Has the auditor make each request, again and again while it is refused without good reason.
    fn run_errands(&mut self, errands: Vec<(KeyId, Op)>) -> Result<(), Violation> {
        let mut open: Vec<_> = errands.into_iter().map(|(key, op)| self.ask(key, op)).collect();
        self.run_to(TIME_TO_ANSWER, |world| {
            let mut verdict = Ok(());
            for (id, index) in std::mem::take(&mut open) {
                let key = &world.workload.keys[id.0];
                let call = key.calls[index].clone();
                match &call.fate {
                    Fate::Answered(..) => continue,
                    Fate::Refused(error) if world.is_excused(key, &call.op, error) => {
                        continue;
                    }
                    _ => verdict = Err(format!("{} is not served: {call:?}", key.name)),
                }
                let pending = call.fate == Fate::Pending;
                open.push(if pending { (id, index) } else { world.ask(id, call.op) });
            }
            verdict
        })
    }

    fn ask(&mut self, key: KeyId, op: Op) -> (KeyId, usize) {
        let map = self.map();
        let auditor = self.clients.last_mut().expect("there is an auditor");
        (key, auditor.ask(key, op, &mut self.network, &mut self.workload, &map))
    }

    fn check_history(&self, key: &Key) -> Result<(), Violation> {
        // Expiry times are in whole milliseconds.
        let Err(call) = linearize(&key.calls, self.scenario.skew + millis(2)) else {
            return Ok(());
        };
        let lane = self.map().lane_of(key.slot);
        info!("the history of {}, in lane {lane}:", key.name);
        key.calls.iter().for_each(|call| info!("{call:?}"));
        Err(Violation::NotLinearizable(format!("{} in lane {lane}: {call:?}", key.name)))
    }

    /// Whether a cluster that has mended as far as it can may refuse this.
    fn is_excused(&self, key: &Key, op: &Op, error: &str) -> bool {
        let map = self.map();
        let lane = map.lane_of(key.slot);
        let (stripe, owner) = (map.stripe(lane.stripe), map.owner(lane));
        // The heir of a planned move is whole in the map a moment before it has the lane.
        let mut views = self.fleet.living().flat_map(|(_, node)| node.lanes());
        let is_intact = views.any(|view| {
            (view.lane, view.incarnation) == (lane, owner.incarnation) && view.whole && owner.whole
        });
        match op {
            // The deletion of a key that has expired could not be saved.
            Op::Get => stripe.halted && (!is_intact || key.kind == Kind::Session),
            _ if stripe.halted || owner.stand_in || stripe.places.contains(&None) => true,
            Op::Delete => false,
            _ => error.starts_with("OOM") && self.scenario.memory_bytes.is_some(),
        }
    }
}
