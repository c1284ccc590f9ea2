//! The backup's store: objects in memory, behind requests that are slow, fail, or land after failing.

use std::time::Duration;

use backup::{CheckpointName, MemoryStore, StoreOutcome, StoreRequest, StoreTask};
use cluster::NodeId;

use crate::actor::{ActorId, NodeAddress};
use crate::network::SimNetwork;
use crate::rng::SimRng;
use crate::time::{EventQueue, TrueTime};

/// How a seed's backup behaves.
#[derive(Clone, Copy, Debug)]
pub struct BackupProfile {
    /// How long every moment is kept.
    pub retention: Duration,
    /// Restore points are kept for this many times as long.
    pub reach: u32,
    pub latency: Duration,
    /// The probability that a request in a storm fails, or is held up.
    pub flakiness: f64,
}

/// The node that waits for an outcome.
#[derive(Clone, Copy)]
pub struct Requester {
    pub address: NodeAddress,
    pub node: NodeId,
    pub id: u64,
}

pub struct SimBackupStore {
    pub objects: MemoryStore,
    /// A node that has another, empty store in place of the others'.
    pub unmounted: Option<(NodeAddress, MemoryStore)>,
    /// Until this time, requests may fail or be held up.
    pub flaky_until: TrueTime,
    /// Until this time, no request is served.
    pub down_until: TrueTime,
    /// How much longer than any other request it takes to store a manifest.
    pub manifest_delay: Duration,
    /// How much longer than other requests every put takes.
    pub put_delay: Duration,
    /// Each task that is yet to run or fail, and whom to tell.
    events: EventQueue<(Option<StoreTask>, Option<Requester>)>,
    puts_in_flight: usize,
    rng: SimRng,
}

impl BackupProfile {
    pub fn new(rng: &mut SimRng) -> Self {
        Self {
            retention: Duration::from_secs(rng.pick(&[1, 1, 2, 3600])),
            latency: rng.micros(500, 60_000),
            flakiness: rng.pick(&[0.0, 0.02, 0.2]),
            reach: rng.clone().pick(&[1, 4, 8]),
        }
    }
}

impl SimBackupStore {
    pub fn new(rng: SimRng) -> Self {
        Self {
            objects: MemoryStore::default(),
            unmounted: None,
            flaky_until: TrueTime::ZERO,
            down_until: TrueTime::ZERO,
            manifest_delay: Duration::ZERO,
            put_delay: Duration::ZERO,
            events: EventQueue::default(),
            puts_in_flight: 0,
            rng,
        }
    }

    pub fn has_puts_in_flight(&self) -> bool {
        self.puts_in_flight > 0
    }

    /// Takes a request. It is served even if its node is cut off from the others, or dies meanwhile.
    pub fn ask(
        &mut self,
        (address, node): (NodeAddress, NodeId),
        StoreRequest { id, task, .. }: StoreRequest,
        profile: BackupProfile,
        network: &mut SimNetwork,
    ) {
        let requester = Some(Requester { address, node, id });
        let is_flaky = network.now < self.flaky_until;
        if is_flaky && self.rng.chance(profile.flakiness / 20.0) {
            self.down_until = self.flaky_until.min(network.now + self.rng.millis(200, 3000));
        }
        let mut due = network.now.max(self.down_until) + self.rng.within(profile.latency);
        if matches!(task, StoreTask::Put(_)) {
            due += self.put_delay;
        }
        if matches!(&task, StoreTask::Put(it) if CheckpointName::parse_manifest(it.name()).is_some())
        {
            due += self.manifest_delay;
        }
        let late = due + self.rng.millis(1, 1500);
        let is_put = matches!(task, StoreTask::Put(_));
        let lands = match is_flaky && self.rng.chance(profile.flakiness) {
            false => Some((due, requester)),
            true if self.rng.chance(0.4) => Some((late, requester)),
            true => {
                self.events.add(due, (None, requester));
                self.rng.chance(0.5).then_some((late, None))
            }
        };
        if let Some((at, requester)) = lands {
            self.puts_in_flight += usize::from(is_put);
            self.events.add(at, (Some(task), requester));
        }
        self.wake(network);
    }

    /// Runs the tasks that are due, and returns their outcomes.
    pub fn turn(&mut self, network: &mut SimNetwork) -> Vec<(Requester, StoreOutcome)> {
        let mut outcomes = Vec::new();
        while let Some((_, (task, requester))) = self.events.take_due(network.now) {
            self.puts_in_flight -= usize::from(matches!(task, Some(StoreTask::Put(_))));
            let failure = || StoreOutcome::Failed("the store has timed out".into());
            let own = self.unmounted.as_ref().zip(requester).filter(|(it, by)| it.0 == by.address);
            let store = own.map_or(&self.objects, |((_, store), _)| store);
            let outcome = task.map_or_else(failure, |task| task.run(store));
            outcomes.extend(requester.map(|requester| (requester, outcome)));
        }
        self.wake(network);
        outcomes
    }

    fn wake(&self, network: &mut SimNetwork) {
        if let Some(due) = self.events.next_due() {
            network.scheduler.wake(ActorId::BackupStore, due);
        }
    }
}
