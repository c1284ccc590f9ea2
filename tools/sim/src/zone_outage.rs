//! The check that two zones of three serve every key, and that the third can still stand in for either when it is back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cluster::{ClusterMap, MemberState, Recording, RecordingLimit};
use controller::AdminRequest;
use tracing::info;

use crate::actor::{ActorId, NodeAddress};
use crate::checks::{Op, Violation, check_recordings_renewed, is_short};
use crate::clients::{KeyId, LoadLevel};
use crate::faults::{Fault, ZoneAbsence};
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

/// What docs/promises.md allows the loss of a zone, in a pod that has been calm.
const TIME_TO_ADAPT: Duration = millis(3000);
const TIME_TO_RETURN: Duration = millis(3000);
/// How many hosts fail one by one in an outage, and the time that the recordings get to be copied after each.
const SPACED_FAILURES: u32 = 4;
const TIME_TO_RENEW: Duration = millis(8000);
const REQUEST_TIMEOUT: Duration = millis(1000);

/// What else fails for good before the absent zone has its lanes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FurtherLoss {
    Nothing,
    /// The absent zone itself.
    TheZone,
    /// Any m hosts.
    Hosts,
    /// Any number of hosts, with time in between, as far as each stripe keeps k places.
    HostsOneByOne,
    SecondZone,
    /// The second zone, while the first is taking in what it has missed.
    SecondZoneInTheReturn,
}

impl World {
    /// Takes a zone of a recovered cluster away, and has every key read and written meanwhile. Then more is destroyed,
    /// and the zone returns. No key may be lost that would have survived if no write had been taken.
    pub fn audit_zone_outage(&mut self) -> Result<(), Violation> {
        use FurtherLoss::*;

        self.start_nodes(1.0);
        self.await_recovery()?;
        self.run_until(self.network.now + cluster::timeouts::HOST_HICCUP_MEMORY)?;
        let loss = self.rng.pick(&[
            Nothing,
            TheZone,
            Hosts,
            HostsOneByOne,
            SecondZone,
            SecondZoneInTheReturn,
        ]);
        self.lose_a_zone_and(loss, TIME_TO_ADAPT)
    }

    /// The same with this `loss`. Every request must be served after `time_to_adapt`.
    pub fn lose_a_zone_and(
        &mut self,
        loss: FurtherLoss,
        time_to_adapt: Duration,
    ) -> Result<(), Violation> {
        if !self.can_record_a_zone(&self.map()) {
            return Ok(());
        }
        info!("the audit of a zone's outage begins, with the loss of {loss:?}");
        // Some miniature nodes have a budget of a few pages.
        self.repeat_admin_request(&AdminRequest::RecordLostRacks(RecordingLimit::Room))?;
        self.set_load_level(LoadLevel::Steady);
        let mut returns_at = self.network.now + time_to_adapt + REQUEST_TIMEOUT + millis(500);
        if loss == FurtherLoss::HostsOneByOne {
            returns_at += (TIME_TO_RENEW + millis(500)) * SPACED_FAILURES;
        }
        self.nemesis.postpone_all_clear(returns_at);

        let first = self.rng.between(0, 2);
        let zone = self.running_nodes(|world, it| world.scenario.layout.rack(it) == Some(first));
        self.inject(Fault::LoadBurst(self.scenario.network.latency * 20));
        self.run_until(self.network.now + self.scenario.network.latency * 10)?;
        let absence = ZoneAbsence::draw(&self.scenario, &mut self.rng);
        let span = returns_at - self.network.now;
        absence
            .faults(&zone, &self.scenario, span, &mut self.rng)
            .into_iter()
            .for_each(|it| self.inject(it));
        self.run_until(self.network.now + time_to_adapt)?;
        self.read_and_write_every_key()?;

        let second = (first + self.rng.between(1, 2)) % 3;
        let doomed = match loss {
            FurtherLoss::Nothing => Vec::new(),
            FurtherLoss::HostsOneByOne => {
                (0..SPACED_FAILURES).try_for_each(|_| self.destroy_a_host_and_wait(&zone))?;
                Vec::new()
            }
            FurtherLoss::TheZone => zone.clone(),
            FurtherLoss::Hosts => {
                let layout = self.scenario.layout;
                let mut hosts = Vec::from_iter(BTreeSet::from_iter(
                    layout.node_addresses().map(|it| layout.host(it)),
                ));
                self.rng.shuffle(&mut hosts);
                let hosts = &hosts[..self.map().code.m.into()];
                self.running_nodes(|_, it| hosts.contains(&layout.host(it)))
            }
            FurtherLoss::SecondZone | FurtherLoss::SecondZoneInTheReturn => {
                self.running_nodes(|world, it| world.scenario.layout.rack(it) == Some(second))
            }
        };
        if loss != FurtherLoss::SecondZoneInTheReturn {
            self.destroy_under_load(&doomed)?;
        }
        self.run_until(returns_at)?;
        let returning = zone.iter().filter(|it| !doomed.contains(it));
        returning.for_each(|&it| self.inject(Fault::Start(ActorId::Node(it))));
        if loss == FurtherLoss::SecondZoneInTheReturn {
            self.await_catch_up()?;
            self.destroy_under_load(&doomed)?;
        }
        self.set_load_level(LoadLevel::Trickle);
        self.await_recovery()?;
        if self.awaits_operator() || self.map().stripes.iter().any(|stripe| stripe.halted) {
            return Err(Violation::LostWithZone(format!("keys are lost with {loss:?}")));
        }
        self.audit()?;
        self.start_nodes(1.0);
        self.await_recovery()?;
        self.audit()
    }

    /// Destroys a host that the stripes can spare, beside the `absent` nodes, and checks that its recordings are replaced.
    fn destroy_a_host_and_wait(&mut self, absent: &[NodeAddress]) -> Result<(), Violation> {
        let (layout, map) = (self.scenario.layout, self.map());
        let mut present =
            Vec::from_iter(self.processes.nodes.keys().filter(|it| !absent.contains(it)).copied());
        self.rng.shuffle(&mut present);
        let mut hosts = present.iter().map(|&it| layout.host(it));
        let can_spare =
            |host: &_| self.processes.failures.are_covered(&map, |&it| layout.host(it) != *host);
        let Some(host) = hosts.find(can_spare) else { return Ok(()) };
        let doomed = self.running_nodes(|_, it| layout.host(it) == host);
        self.set_load_level(LoadLevel::Steady);
        self.destroy_under_load(&doomed)?;
        if self.rng.pick(&[true, true, false]) {
            doomed.iter().for_each(|&it| self.inject(Fault::Start(ActorId::Node(it))));
        }
        self.set_load_level(LoadLevel::Trickle);
        self.run_until(self.network.now + TIME_TO_RENEW)?;
        // With no quorum, the map cannot even say that the host is gone.
        let map = self.map();
        let mut up = map.members.iter().filter(|(_, it)| it.state == MemberState::Up);
        if map.settings.cluster_version >= Recording::COPIED_SINCE
            && up.all(|(&node, _)| self.processes.address_of(node).is_some())
        {
            check_recordings_renewed(&map, &self.processes.failures)?;
        }
        Ok(())
    }

    /// Whether the promise applies: every stripe is whole within three zones, each with the hosts to record another.
    fn can_record_a_zone(&self, map: &ClusterMap) -> bool {
        let mut zones = BTreeMap::<_, BTreeSet<_>>::new();
        for member in map.members.values().filter(|it| it.accepts_lanes()) {
            zones.entry(&member.profile.rack).or_default().insert(&member.profile.host);
        }
        let m = usize::from(map.code.m);
        let is_sound =
            |(_, it): (_, &cluster::Stripe)| !it.halted && !is_short(it) && it.code == map.code;
        (map.settings.restore.is_none() && map.settings.reshape.is_none())
            && self.scenario.memory_bytes.is_none()
            && map.stripes_with_ids().all(is_sound)
            && zones.len() == 3
            && zones.values().all(|hosts| hosts.len() >= m + m.div_ceil(2))
    }

    fn running_nodes(&self, is_chosen: impl Fn(&Self, NodeAddress) -> bool) -> Vec<NodeAddress> {
        self.processes.used_addresses.iter().copied().filter(|&it| is_chosen(self, it)).collect()
    }

    /// Unlike an ordinary audit, this excuses no refusal.
    fn read_and_write_every_key(&mut self) -> Result<(), Violation> {
        let mut requests =
            Vec::from_iter((0..self.workload.keys.len()).map(|i| (KeyId(i), Op::Get)));
        for key in self.workload.current().to_vec() {
            if self.workload.takes_writes(key) {
                requests.push((key, self.workload.pick_write(key, self.network.now)));
            }
        }
        self.run_requests_unless(requests, REQUEST_TIMEOUT, |_, _, _, _| false).map_err(|it| {
            match it {
                Violation::Stuck(complaint) => Violation::LostWithZone(complaint),
                other => other,
            }
        })
    }

    /// Cuts the power of some nodes with writes in flight, whether or not the loss oracle thinks that they can be spared.
    fn destroy_under_load(&mut self, doomed: &[NodeAddress]) -> Result<(), Violation> {
        let latency = self.scenario.network.latency;
        self.inject(Fault::LoadBurst(latency * 20));
        let delay = self.rng.within(latency * 10);
        self.run_until(self.network.now + delay)?;
        info!("{doomed:?} are destroyed");
        for &address in doomed {
            self.processes.end(ActorId::Node(address), MachineState::PoweredOff, &mut self.network);
        }
        Ok(())
    }

    /// Runs until some holder has been given its place back, with writes in flight all the while.
    fn await_catch_up(&mut self) -> Result<(), Violation> {
        let (deadline, latency) =
            (self.network.now + TIME_TO_RETURN, self.scenario.network.latency);
        let has_begun = |map: &ClusterMap| {
            map.stripes.iter().flat_map(|it| it.placed()).any(|(_, holder)| holder.is_returning())
        };
        self.inject(Fault::LoadBurst(millis(50)));
        while !has_begun(&self.map()) && self.network.now < deadline {
            self.run_until(self.network.now + latency)?;
        }
        Ok(())
    }
}
