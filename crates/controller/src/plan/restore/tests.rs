//! Random histories of restores on three timelines, which fork, are set back, and merge in any order.
//!
//! Each lane acts as its owner would, and follows any map that descends from the one that it has. The checks
//! go by what has happened to the lanes, and by what operators have asked for.

use std::collections::BTreeMap;
use std::rc::Rc;

use cluster::{ClusterId, ErasureCode, NodeId, NodeProfile, NodeStats, RestoreStats, VersionRange};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::BootstrapConfig;
use crate::plan::MemberReport;

const TIMELINES: usize = 3;
const HISTORIES: u64 = 50_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Checking,
    Inspecting,
    Queued,
    Writing,
    Suspended,
    Reported(LaneRestoreState),
}

struct Lane {
    id: LaneId,
    map: Rc<ClusterMap>,
    /// `None` while the lane is open.
    step: Option<Step>,
    is_half_written: bool,
    /// The version that gave the lane up for `--lost`, until it is filled.
    emptied_at: Option<MapVersion>,
    /// The map under which a client last wrote to it, unless that has been overwritten.
    written_under: Option<Rc<ClusterMap>>,
    /// The sources that it has been loaded from.
    sources: Vec<ClusterId>,
    /// The versions at which an operator has asked to overwrite it.
    requests: Vec<MapVersion>,
    /// What each timeline's controller has last heard of it.
    reports: [Option<RestoreStats>; TIMELINES],
}

struct World {
    random: StdRng,
    stores: [Rc<ClusterMap>; TIMELINES],
    maps: Vec<Rc<ClusterMap>>,
    lanes: Vec<Lane>,
    /// The lanes that each job's command is to restore.
    commands: BTreeMap<u64, LaneSet>,
    /// The maps in which an operator has cancelled a restore, or a check has refused one.
    cancels: Vec<Rc<ClusterMap>>,
    log: Vec<String>,
}

type Verdict = Result<(), &'static str>;

fn require(holds: bool, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn first_map() -> ClusterMap {
    let profile = |node| NodeProfile {
        client_address: format!("host{node}:1"),
        peer_address: format!("host{node}:2"),
        host: format!("host{node}"),
        rack: None,
        memory_bytes: None,
        versions: VersionRange::SUPPORTED,
        keeps_lanes: false,
        socket_id: node,
    };
    let config = BootstrapConfig {
        code: ErasureCode { k: 3, m: 1 },
        nodes: 4,
        stripes: Some(1),
        pod_hosts: 4,
        repair_bytes_per_s: None,
        compression: Default::default(),
        hash_key: 0,
    };
    let nodes = (0..4).map(|node| (NodeId(node), profile(node))).collect();
    config.first_map(&nodes, 0, MapVersion(1)).unwrap()
}

impl Lane {
    fn job(&self) -> Option<&RestoreJob> {
        self.map.settings.restore.as_ref()
    }

    /// As `RestoreScheduler::follow_map` does.
    fn follow(&mut self, map: &Rc<ClusterMap>) -> Verdict {
        if !map.descends_from(&self.map) {
            return Ok(());
        }
        let stage = |map: &ClusterMap| map.settings.restore.as_ref().map(|job| (job.id, job.phase));
        let is_same =
            (stage(map), map.owner(self.id)) == (stage(&self.map), self.map.owner(self.id));
        self.map = map.clone();
        let job = self.job().filter(|job| job.closed.contains(self.id));
        self.step = job.map(|job| match self.step {
            _ if job.suspended.contains(self.id) => Step::Suspended,
            Some(step) if is_same => step,
            _ if job.phase == RestorePhase::Checking => Step::Checking,
            _ if job.source.is_none() || job.cancelled.contains(self.id) => Step::Inspecting,
            _ => Step::Queued,
        });
        require(self.step.is_some() || !self.is_half_written, "a half-written lane is opened")
    }

    fn work(&mut self, cancels: &[Rc<ClusterMap>]) -> Verdict {
        let source = self.job().and_then(|job| job.source.as_ref()).map(|it| it.cluster);
        let mut cancels = cancels.iter().filter(|it| self.map.descends_from(it));
        self.step = Some(match self.step {
            None => {
                let is_waived = |at| cancels.any(|it| it.history.includes(at));
                require(
                    self.emptied_at.take().is_none_or(is_waived),
                    "a lost lane is opened empty",
                )?;
                self.written_under = Some(self.map.clone());
                return Ok(());
            }
            Some(Step::Checking) if self.written_under.is_some() => {
                Step::Reported(LaneRestoreState::Occupied)
            }
            Some(Step::Checking) => Step::Reported(LaneRestoreState::Empty),
            Some(Step::Inspecting) if self.is_half_written => Step::Queued,
            Some(Step::Inspecting) => Step::Reported(LaneRestoreState::Loaded),
            Some(Step::Queued) => {
                let is_asked_for = |written_under: Rc<ClusterMap>| {
                    let mut known =
                        self.requests.iter().filter(|&&it| self.map.history.includes(it));
                    known.any(|&it| !written_under.history.includes(it))
                };
                require(
                    self.written_under.take().is_none_or(is_asked_for),
                    "writes are loaded over",
                )?;
                self.is_half_written = true;
                Step::Writing
            }
            Some(Step::Writing) => {
                require(source.is_some() || cancels.next().is_some(), "a lane is emptied unasked")?;
                (self.is_half_written, self.emptied_at) = (false, None);
                self.sources.extend(source);
                Step::Reported(LaneRestoreState::Loaded)
            }
            Some(step) => step,
        });
        Ok(())
    }

    fn report_to(&mut self, timeline: usize) {
        let incarnation = self.map.owner(self.id).incarnation;
        self.reports[timeline] = match (self.job(), self.step) {
            (Some(job), Some(Step::Reported(state))) => {
                let lanes = vec![(self.id, incarnation, state)];
                Some(RestoreStats { job: job.id, lanes, ..RestoreStats::default() })
            }
            _ => None,
        };
    }
}

impl World {
    fn new(map: &Rc<ClusterMap>, seed: u64) -> Self {
        let lane = |range: &SlotRange| Lane {
            id: range.lane,
            map: map.clone(),
            step: None,
            is_half_written: false,
            emptied_at: None,
            written_under: None,
            sources: Vec::new(),
            requests: Vec::new(),
            reports: Default::default(),
        };
        Self {
            random: StdRng::seed_from_u64(seed),
            stores: [(); TIMELINES].map(|()| map.clone()),
            maps: vec![map.clone()],
            lanes: map.slots.iter().map(lane).collect(),
            commands: BTreeMap::new(),
            cancels: Vec::new(),
            log: Vec::new(),
        }
    }

    fn builder(&self, timeline: usize) -> MapBuilder {
        let version = MapVersion(self.maps.len() as u64 + 1);
        MapBuilder::new(ClusterMap::clone(&self.stores[timeline]), version)
    }

    fn store(&mut self, timeline: usize, builder: MapBuilder, what: &str) -> Verdict {
        let (version, mut map) = (builder.version(), builder.map);
        let former = map.version();
        map.history = map.history.continued(&[], version).unwrap();
        let map = Rc::new(map);
        self.log.push(format!("{version} after {former}: {what}"));
        self.maps.push(map.clone());
        self.stores[timeline] = map.clone();
        let Some(job) = &map.settings.restore else { return Ok(()) };
        if job.phase.is_refusal() {
            self.cancels.push(map.clone());
        }
        let has_succeeded = job.phase == RestorePhase::Loading && job.closed.is_empty();
        let Some(source) = job.source.as_ref().filter(|_| has_succeeded) else { return Ok(()) };
        let is_promised = |lane: &&Lane| {
            job.is_of_all_lanes || self.commands.get(&job.id).is_some_and(|it| it.contains(lane.id))
        };
        let mut promised = self.lanes.iter().filter(is_promised);
        require(
            promised.all(|it| it.sources.contains(&source.cluster)),
            "a restore succeeds in vain",
        )
    }

    /// Begins a job whose command is to restore `lanes`, and whatever it takes over.
    fn load(&mut self, builder: &mut MapBuilder, scope: RestoreScope, lanes: &[LaneId]) {
        let (version, former) = (builder.version(), builder.map.settings.restore.as_ref());
        let id = version.0 << 32;
        let fresh = RestoreSource {
            url: String::new(),
            cluster: ClusterId(version.0),
            is_import: false,
            until_us: None,
            announced_us: None,
            skips_damage: false,
        };
        let known = match scope {
            RestoreScope::Unfinished | RestoreScope::Lost => former,
            _ => self.maps.choose(&mut self.random).unwrap().settings.restore.as_ref(),
        };
        let known = known.and_then(|it| it.source.clone()).filter(|_| self.random.random_bool(0.8));
        let source = Some(known.unwrap_or(fresh));
        if scope == RestoreScope::EverythingIfEmpty {
            let job = RestoreJob::new(id, version, source, lanes.iter().copied().collect());
            builder.map.settings.restore =
                Some(RestoreJob { phase: RestorePhase::Checking, is_of_all_lanes: true, ..job });
        } else {
            begin_loading(builder, (id, source), scope, lanes.iter().copied());
            let asked = self.lanes.iter_mut().filter(|it| lanes.contains(&it.id));
            asked.for_each(|it| it.requests.push(version));
        }
        let job = builder.map.settings.restore.as_ref().unwrap();
        self.commands.insert(id, job.to_be_loaded());
    }

    fn command(&mut self, timeline: usize, lane: usize) -> Verdict {
        let (map, mut builder) = (self.stores[timeline].clone(), self.builder(timeline));
        let (version, job) = (builder.version(), map.settings.restore.as_ref());
        let (id, all) = (self.lanes[lane].id, Vec::from_iter(self.lanes.iter().map(|it| it.id)));
        let is_loading = job.is_some_and(RestoreJob::is_loading);
        let what = match self.random.random_range(0..12) {
            0 | 1 if !is_loading => {
                self.load(&mut builder, RestoreScope::EverythingIfEmpty, &all);
                "restore"
            }
            0..=2 if is_loading && job.is_some_and(|it| it.source.is_some()) => {
                self.load(&mut builder, RestoreScope::Unfinished, &[]);
                "run again"
            }
            3 => {
                self.load(&mut builder, RestoreScope::Everything, &all);
                "--replace"
            }
            4 if job.is_some_and(|it| !it.closed.is_empty()) => {
                begin_loading(&mut builder, (version.0 << 32, None), RestoreScope::Unfinished, []);
                self.store(timeline, builder, "--cancel")?;
                self.cancels.push(self.stores[timeline].clone());
                return Ok(());
            }
            kind @ (5 | 6) if map.descends_from(&self.lanes[lane].map) => {
                let holder = builder.new_holder(map.owner(id).node);
                builder.assign(id, Some(holder));
                if kind == 5 {
                    self.load(&mut builder, RestoreScope::Lost, &[id]);
                    let lane = &mut self.lanes[lane];
                    (lane.is_half_written, lane.written_under) = (false, None);
                    lane.emptied_at = Some(version);
                }
                self.store(timeline, builder, if kind == 5 { "--lost" } else { "a failover" })?;
                return self.follow(timeline, lane);
            }
            7 if job.is_some_and(|it| it.phase == RestorePhase::Checking) => {
                builder.stripe_mut(id.stripe).halted = true;
                advance_restore(&mut builder, &PlanInput::default());
                builder.end_halt(id.stripe);
                "a halt"
            }
            8.. if job.is_some_and(|it| it.closed.is_empty()) => {
                builder.map.settings.restore = None;
                "the end"
            }
            _ => return Ok(()),
        };
        self.store(timeline, builder, what)
    }

    fn follow(&mut self, timeline: usize, lane: usize) -> Verdict {
        self.lanes[lane].follow(&self.stores[timeline])
    }

    fn work(&mut self, timeline: usize, lane: usize) -> Verdict {
        let it = &mut self.lanes[lane];
        let event = format!("    lane {lane} has {} and is {:?}", it.map.version(), it.step);
        if !self.log.contains(&event) {
            self.log.push(event);
        }
        it.work(&self.cancels)?;
        if self.stores[timeline].descends_from(&it.map) {
            it.report_to(timeline);
        }
        Ok(())
    }

    fn advance(&mut self, timeline: usize) -> Verdict {
        let (map, mut builder) = (&self.stores[timeline], self.builder(timeline));
        let stats = Vec::from_iter(self.lanes.iter().map(|it| {
            let restore = it.reports[timeline].clone();
            (map.owner(it.id).node, NodeStats { restore, ..NodeStats::default() })
        }));
        let report = |stats| MemberReport { stats: Some(stats), ..MemberReport::NEWCOMER };
        let reports = stats.iter().map(|(node, stats)| (*node, report(stats))).collect();
        advance_restore(&mut builder, &PlanInput { reports, ..PlanInput::default() });
        if builder.map.settings == map.settings {
            return Ok(());
        }
        self.store(timeline, builder, "reports")
    }

    /// Only one side can have saved anything in a lane, and its owner is the one that is kept.
    fn merge(&mut self, timeline: usize, theirs: Rc<ClusterMap>) -> Verdict {
        let (ours, mut builder) = (self.stores[timeline].clone(), self.builder(timeline));
        if ours.descends_from(&theirs) {
            return Ok(());
        } else if theirs.descends_from(&ours) {
            self.stores[timeline] = theirs;
            return Ok(());
        }
        builder.map.settings.restore = merge_restores(&ours, &theirs, builder.version());
        builder.map.history = ours.history.union(&theirs.history);
        for &Lane { id, .. } in &self.lanes {
            let owners = [ours.owner(id), theirs.owner(id)];
            builder.assign(id, owners.into_iter().max_by_key(|it| it.incarnation));
        }
        let what = format!("a merge of {} and {}", ours.version(), theirs.version());
        self.store(timeline, builder, &what)
    }

    fn run(&mut self) -> Verdict {
        let (forks_at, mut timeline) = (self.random.random_range(0..16), 0);
        for turn in 0..forks_at + self.random.random_range(4..60) {
            if turn == forks_at {
                self.stores = [(); TIMELINES].map(|()| self.stores[0].clone());
            }
            if turn >= forks_at && self.random.random_bool(0.3) {
                timeline = self.random.random_range(0..TIMELINES);
            }
            let lane = self.random.random_range(0..self.lanes.len());
            let any_map = self.maps.choose(&mut self.random).unwrap().clone();
            match self.random.random_range(0..24) {
                0..8 => self.command(timeline, lane)?,
                8..10 => self.follow(timeline, lane)?,
                10..12 => self.work(timeline, lane)?,
                12..15 => {
                    self.follow(timeline, lane)?;
                    (0..2).try_for_each(|_| self.work(timeline, lane))?;
                }
                15..17 => self.advance(timeline)?,
                17..19 => self.round(timeline)?,
                19..22 => self.merge(timeline, self.stores[lane % TIMELINES].clone())?,
                22 => self.merge(timeline, any_map)?,
                _ => self.stores[timeline] = any_map,
            }
        }
        self.settle()
    }

    fn round(&mut self, timeline: usize) -> Verdict {
        for lane in 0..self.lanes.len() {
            self.follow(timeline, lane)?;
            (0..3).try_for_each(|_| self.work(timeline, lane))?;
        }
        self.advance(timeline)
    }

    /// Merges what the lanes have. Every one must then open, unless the map says that it waits for the operator.
    fn settle(&mut self) -> Verdict {
        for lane in 0..self.lanes.len() {
            self.merge(0, self.lanes[lane].map.clone())?;
        }
        (0..3).try_for_each(|_| self.round(0))?;
        let job = self.stores[0].settings.restore.as_ref();
        let waits = |lane| job.is_some_and(|it| it.suspended.contains(lane));
        require(
            self.lanes.iter().all(|it| it.step.is_none() || waits(it.id)),
            "a lane stays closed",
        )
    }
}

/// See journal/635.
#[test]
fn no_history_of_forks_makes_a_restore_overwrite_open_succeed_or_wait_wrongly() {
    let (map, mut failures) = (Rc::new(first_map()), BTreeMap::<_, (u32, World)>::new());
    for seed in 0..HISTORIES {
        let mut world = World::new(&map, seed);
        let Err(failure) = world.run() else { continue };
        let (count, shortest) = match failures.remove(failure) {
            Some((count, it)) if it.maps.len() <= world.maps.len() => (count, it),
            former => (former.map_or(0, |it| it.0), world),
        };
        failures.insert(failure, (count + 1, shortest));
    }
    for (failure, (count, world)) in &failures {
        println!("In {count} histories {failure}. The shortest:\n{}", world.log.join("\n"));
        world.maps.iter().for_each(|it| println!("{}: {:?}", it.version(), it.settings.restore));
    }
    assert!(failures.is_empty(), "{:?}", failures.keys());
}
