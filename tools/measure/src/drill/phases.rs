//! A drill's phases, each with what every machine did in it, when it finished, and why it was last.

use std::collections::BTreeSet;

use bench::{LatencyRecorder, RequestStats};

use super::counters::{Counter, Counts};
use super::link_test::LinkCapacity;
use super::outcome::{DrillOutcome, stats_of_act};
use super::plan::Role;
use super::record::{Act, HostCounts, MachineRecord};

/// A machine is slower if the hypervisor takes this share of its time, and twice the median's.
const MUCH_STOLEN: f64 = 0.1;
/// A machine has more work, or a slower link, if it differs from the median by this factor.
const UNUSUAL_FACTOR: f64 = 1.5;

#[derive(Clone, Copy, PartialEq)]
pub enum PhaseKind {
    Forming,
    Loading,
    /// A step of the load, which has no end to reach.
    Step,
    Fault,
    ReadingBack,
}

/// Why a server was among the last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Delay {
    Fault,
    SlowerMachine,
    MoreWork,
    /// Another server of its pod has one of the causes above.
    WaitingForItsPod,
    Unknown,
}

pub struct Phase<'a> {
    pub kind: PhaseKind,
    pub act: &'a Act,
    pub stats: RequestStats,
    pub echoes: LatencyRecorder,
    /// The living servers that took part. In a fault, those are the rest of the victims' pods.
    pub servers: Vec<MachinePart<'a>>,
    pub loaders: Vec<MachinePart<'a>>,
    /// What all loaders sent to the victims.
    pub to_victims: HostCounts,
    /// What they sent to the pods that took no part.
    pub to_other_pods: HostCounts,
}

/// One machine's part in a phase.
pub struct MachinePart<'a> {
    pub record: &'a MachineRecord,
    pub pod: Option<u32>,
    /// What it did until nine servers in ten had finished.
    pub growth: Counts,
    /// What all loaders sent to this server, or this loader to all servers.
    pub counts: HostCounts,
    /// It is infinite if the server had not finished when the phase ended.
    pub finished_seconds: f64,
    pub is_judged: bool,
}

impl MachinePart<'_> {
    pub fn late_share(&self) -> f64 {
        self.counts.late_share()
    }

    /// The share of its keys that a sweep reached.
    pub fn swept_share(&self) -> f64 {
        let ended = self.counts.requests.ended();
        ended as f64 / (ended + self.counts.requests.left_out).max(1) as f64
    }

    /// The bytes that the server decoded or filled in the whole act.
    pub fn repaired_bytes(&self, act: &Act) -> u64 {
        self.record.growth(act.from_unix_ms, act.to_unix_ms).get(Counter::RepairedBytes) as u64
    }

    pub fn link(&self) -> LinkCapacity {
        self.record.link.unwrap_or_default()
    }

    pub fn stolen_share(&self) -> f64 {
        self.growth.ratio(Counter::Stolen, Counter::Cores)
    }
}

/// The least value that this share of `values` does not exceed.
pub fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let rank = (share * values.len() as f64).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
}

pub fn all(outcome: &DrillOutcome) -> Vec<Phase<'_>> {
    let MachineRecord { forming, loading, acts, reading_back, .. } = &outcome.conductor;
    let mut phases = vec![
        Phase::new(outcome, PhaseKind::Forming, forming, RequestStats::default()),
        Phase::new(outcome, PhaseKind::Loading, loading, outcome.loading.clone()),
    ];
    phases.extend(acts.iter().map(|act| {
        let kind = if act.victims.is_empty() { PhaseKind::Step } else { PhaseKind::Fault };
        Phase::new(outcome, kind, act, stats_of_act(&outcome.traffic, act))
    }));
    phases.push(Phase::new(
        outcome,
        PhaseKind::ReadingBack,
        reading_back,
        outcome.read_back.clone(),
    ));
    phases
}

impl<'a> Phase<'a> {
    fn new(outcome: &'a DrillOutcome, kind: PhaseKind, act: &'a Act, stats: RequestStats) -> Self {
        let setting = &outcome.conductor.setting;
        let judged = outcome.misjudged_hosts(act.from_unix_ms, act.to_unix_ms);
        let part = |record: &'a MachineRecord, counts| MachinePart {
            record,
            pod: setting.pods.get(&record.name).copied(),
            growth: Counts::default(),
            counts,
            finished_seconds: finished_seconds(kind, act, record, &counts, setting.nodes),
            is_judged: judged.contains(record.name.as_str()),
        };

        let mut echoes = LatencyRecorder::default();
        let mut by_server = vec![HostCounts::default(); setting.pods.len()];
        let mut loaders = Vec::new();
        for record in outcome.loaders() {
            let mut sum = HostCounts::default();
            let times = act.from_unix_ms..act.to_unix_ms;
            for window in record.windows.iter().filter(|it| times.contains(&it.from_unix_ms)) {
                echoes.add(&window.echoes);
                window.servers.iter().for_each(|counts| sum.add(counts));
                by_server.iter_mut().zip(&window.servers).for_each(|(all, it)| all.add(it));
            }
            loaders.push(part(record, sum));
        }

        let struck_pods = BTreeSet::from_iter(act.victims.iter().map(|it| setting.pods.get(it)));
        let earlier = outcome.conductor.acts.iter().filter(|it| it.from_unix_ms < act.from_unix_ms);
        let deaths = earlier.filter(|it| it.name.starts_with("death"));
        let dead = BTreeSet::from_iter(deaths.flat_map(|it| &it.victims));
        let (mut to_victims, mut to_other_pods) = (HostCounts::default(), HostCounts::default());
        let mut servers = Vec::new();
        for record in outcome.servers() {
            let Role::Server(index) = record.role else { continue };
            let counts = by_server[index];
            if act.victims.contains(&record.name) {
                to_victims.add(&counts);
            } else if kind == PhaseKind::Fault
                && !struck_pods.contains(&setting.pods.get(&record.name))
            {
                to_other_pods.add(&counts);
            } else if !dead.contains(&record.name) || counts.requests.ended() > 0 {
                servers.push(part(record, counts));
            }
        }

        let has_begun = servers.iter().any(|it| it.repaired_bytes(act) > 0);
        if kind == PhaseKind::Fault && act.protected_unix_ms.is_none() && !has_begun {
            servers.iter_mut().for_each(|it| it.finished_seconds = f64::INFINITY);
        }

        let mut phase =
            Self { kind, act, stats, echoes, servers, loaders, to_victims, to_other_pods };
        // In a fault that needed no rebuild, nobody had anything to finish.
        let most_finished = Some(phase.finished_seconds(0.9)).filter(|&seconds| seconds > 0.0);
        let most_finished_ms =
            (1e3 * most_finished.unwrap_or(f64::INFINITY).min(act.seconds().ceil())) as u64;
        for part in phase.servers.iter_mut().chain(&mut phase.loaders) {
            part.growth = part.record.growth(act.from_unix_ms, act.from_unix_ms + most_finished_ms);
        }
        phase
    }

    /// When this share of the servers had finished.
    pub fn finished_seconds(&self, share: f64) -> f64 {
        quantile(self.servers.iter().map(|it| it.finished_seconds), share)
    }

    pub fn median(&self, value: impl Fn(&MachinePart) -> f64) -> f64 {
        quantile(self.servers.iter().map(value), 0.5)
    }

    /// The tenth of the servers that finished last. Among those that had not finished, the last have the
    /// most left to do, and in a step the greatest share of late answers.
    pub fn last_servers(&self) -> Vec<&MachinePart<'a>> {
        let behind = |part: &MachinePart| match self.kind {
            PhaseKind::Step | PhaseKind::Forming => part.late_share(),
            PhaseKind::Loading | PhaseKind::ReadingBack => -part.swept_share(),
            PhaseKind::Fault => pending_at_end(self.act, part.record) as f64,
        };
        let mut servers = Vec::from_iter(&self.servers);
        servers.sort_by(|a, b| {
            b.finished_seconds.total_cmp(&a.finished_seconds).then(behind(b).total_cmp(&behind(a)))
        });
        servers.truncate(self.servers.len().div_ceil(10));
        servers
    }

    pub fn delay_of(&self, part: &MachinePart) -> Delay {
        self.own_delay(part).unwrap_or_else(|| {
            let mut pod = self.servers.iter().filter(|it| it.pod == part.pod);
            if pod.any(|it| self.own_delay(it).is_some()) {
                Delay::WaitingForItsPod
            } else {
                Delay::Unknown
            }
        })
    }

    fn own_delay(&self, part: &MachinePart) -> Option<Delay> {
        let work = |it: &MachinePart| match self.kind {
            PhaseKind::Fault => {
                (it.repaired_bytes(self.act) + pending_at_end(self.act, it.record)) as f64
            }
            _ => (it.counts.requests.ended() + it.counts.requests.left_out) as f64,
        };
        let stolen = part.stolen_share();
        let is_robbed = stolen > MUCH_STOLEN && stolen > 2.0 * self.median(|it| it.stolen_share());
        let link = |it: &MachinePart| it.link().bytes_per_s;
        if work(part) > UNUSUAL_FACTOR * self.median(work) {
            Some(Delay::MoreWork)
        } else if is_robbed || link(part) * UNUSUAL_FACTOR < self.median(link) {
            Some(Delay::SlowerMachine)
        } else {
            part.is_judged.then_some(Delay::Fault)
        }
    }
}

/// The bytes that a server had yet to decode or fill when an act ended.
pub fn pending_at_end(act: &Act, server: &MachineRecord) -> u64 {
    let last = server.samples_in(act.from_unix_ms, act.to_unix_ms).last();
    last.filter(|_| act.protected_unix_ms.is_none()).map_or(0, |it| it.levels.repair_pending_bytes)
}

fn finished_seconds(
    kind: PhaseKind,
    act: &Act,
    server: &MachineRecord,
    counts: &HostCounts,
    nodes: u16,
) -> f64 {
    let unix_ms = match kind {
        PhaseKind::Step => None,
        PhaseKind::Forming => {
            let mut samples = server.samples_in(act.from_unix_ms, u64::MAX);
            samples.find(|it| it.levels.ready_nodes == u64::from(nodes)).map(|it| it.unix_ms)
        }
        PhaseKind::Loading | PhaseKind::ReadingBack => {
            (counts.requests.left_out == 0).then_some(counts.last_unix_ms)
        }
        PhaseKind::Fault if pending_at_end(act, server) > 0 => None,
        PhaseKind::Fault => {
            let samples = server
                .samples_in(act.from_unix_ms, act.protected_unix_ms.unwrap_or(act.to_unix_ms));
            let last = samples.filter(|it| it.levels.repair_pending_bytes > 0).last();
            Some(last.map_or(act.from_unix_ms, |it| it.unix_ms))
        }
    };
    unix_ms.map_or(f64::INFINITY, |it| it.saturating_sub(act.from_unix_ms) as f64 / 1e3)
}
