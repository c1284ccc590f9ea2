//! The place where the map is kept: linearizable, but slow, forgetful of its answers, and at the
//! mercy of whoever has its backups.

use std::sync::Arc;
use std::time::Duration;

use cluster::{Map, Version};
use controller::{StoreReply, StoreRequest};
use rustc_hash::FxHashMap;

use crate::dice::Dice;
use crate::network::Network;
use crate::site::Site;
use crate::time::{Agenda, Time, millis};

/// How long a controller's shell waits for the store.
const TIMEOUT: Duration = millis(1000);

/// Names one request.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Ticket(u64);

/// One swap that took place.
pub struct Commit {
    pub before: Option<Arc<Map>>,
    pub after: Arc<Map>,
}

enum Step {
    /// The request takes effect. Its asker hears of that, unless it has been given up on.
    Apply(StoreRequest, Option<(Site, Ticket)>),
    Reply(Site, Ticket, StoreReply),
}

pub struct Store {
    /// Until then, half of all requests fail.
    pub flaky_until: Time,
    /// Until then, every swap fails, as on a disk that has stalled.
    pub frozen_until: Time,
    /// Whether it has ever been restored or emptied.
    pub has_forgotten: bool,
    map: Option<Arc<Map>>,
    backups: Vec<Arc<Map>>,
    latency: Duration,
    rng: Dice,
    steps: Agenda<Step>,
    replies: FxHashMap<Ticket, StoreReply>,
    request_ids: u64,
}

impl Store {
    pub fn new(latency: Duration, rng: Dice) -> Self {
        Self {
            flaky_until: Time::ZERO,
            frozen_until: Time::ZERO,
            has_forgotten: false,
            map: None,
            backups: Vec::new(),
            latency,
            rng,
            steps: Agenda::default(),
            replies: FxHashMap::default(),
            request_ids: 0,
        }
    }

    pub fn map(&self) -> Option<&Arc<Map>> {
        self.map.as_ref()
    }

    pub fn ask(&mut self, asker: Site, request: StoreRequest, network: &mut Network) -> Ticket {
        self.request_ids += 1;
        let (id, now) = (Ticket(self.request_ids), network.now);
        let arrival =
            network.stall_ends(asker, Site::Store).unwrap_or(now) + self.rng.within(self.latency);
        let flaky = now < self.flaky_until && self.rng.chance(0.5);
        if now < self.frozen_until && matches!(request, StoreRequest::Swap { .. }) {
            self.steps.add(now + millis(100), Step::Reply(asker, id, StoreReply::Failed));
        } else if flaky || arrival > now + TIMEOUT {
            let failure = now + if flaky { self.rng.millis(1, 1000) } else { TIMEOUT };
            self.steps.add(failure, Step::Reply(asker, id, StoreReply::Failed));
            if self.rng.chance(0.5) {
                self.steps.add(arrival + self.rng.millis(1, 1500), Step::Apply(request, None));
            }
        } else {
            self.steps.add(arrival, Step::Apply(request, Some((asker, id))));
        }
        self.set_alarm(network);
        id
    }

    pub fn take_reply(&mut self, id: Ticket) -> Option<StoreReply> {
        self.replies.remove(&id)
    }

    pub fn turn(&mut self, network: &mut Network) -> Vec<Commit> {
        let mut commits = Vec::new();
        while let Some((_, step)) = self.steps.take_due(network.now) {
            match step {
                Step::Apply(request, asker) => {
                    let reply = self.apply(request, &mut commits);
                    let Some((asker, id)) = asker else { continue };
                    let sent = network.stall_ends(Site::Store, asker).unwrap_or(network.now);
                    let arrival = sent + self.rng.within(self.latency);
                    self.steps.add(arrival, Step::Reply(asker, id, reply));
                }
                Step::Reply(asker, id, reply) => {
                    self.replies.insert(id, reply);
                    network.wake(asker, network.now);
                }
            }
        }
        self.set_alarm(network);
        commits
    }

    /// Goes back to a copy of some earlier map.
    pub fn restore(&mut self, version: Option<Version>) {
        self.has_forgotten = true;
        if let Some(copy) = self.backups.iter().find(|map| Some(map.version()) == version) {
            self.map = Some(copy.clone());
        } else if !self.backups.is_empty() {
            let age = self.rng.magnitude(1, self.backups.len());
            self.map = Some(self.backups[self.backups.len() - age].clone());
        }
    }

    pub fn empty(&mut self) {
        (self.map, self.has_forgotten) = (None, true);
    }

    fn apply(&mut self, request: StoreRequest, commits: &mut Vec<Commit>) -> StoreReply {
        let version = self.map.as_ref().map(|map| map.version());
        match request {
            StoreRequest::Read { known } => match &self.map {
                None => StoreReply::Empty,
                Some(_) if version == known => StoreReply::Unchanged,
                Some(map) => StoreReply::Found(map.clone()),
            },
            StoreRequest::Swap { expected, .. } if expected != version => StoreReply::Conflict,
            StoreRequest::Swap { map, change, .. } => {
                if let (Some(change), Some(stored)) = (change, &self.map) {
                    let mut stepped = Map::clone(stored);
                    stepped.apply(&change).expect("a change applies to the map that it expects");
                    assert_eq!(stepped, *map, "a store may keep the change in place of the map");
                }
                let before = self.map.replace(map.clone());
                self.backups.extend(before.clone());
                self.backups.retain(|copy| copy.cluster == map.cluster);
                commits.push(Commit { before, after: map });
                StoreReply::Swapped
            }
        }
    }

    fn set_alarm(&self, network: &mut Network) {
        if let Some(due) = self.steps.next_due() {
            network.scheduler.wake(Site::Store, due);
        }
    }
}
