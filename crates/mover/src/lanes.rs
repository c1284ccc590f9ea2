//! Requests about parts, sent to their lanes' owners as any client's would be.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use auth::Credentials;
use cluster::{ClusterMap, ImportJob, LaneId, MapVersion, MemberState};
use commands::IMPORT_USER;
use import::{Inspection, Part, PartTable, join_address};
use resp::RespReply;

use crate::connection::{Connection, REPLY_TIMEOUT, StopFlag};

/// A failover is over well within this.
pub const FAILOVER_PATIENCE: Duration = Duration::from_secs(10);
/// The pause before a request that was refused or lost is sent again.
pub const RETRY_DELAY: Duration = Duration::from_millis(10);

/// What this process last knew of its cluster.
#[derive(Clone)]
pub struct ClusterView {
    pub map: Arc<ClusterMap>,
    pub credentials: Credentials,
}

impl ClusterView {
    /// The job with this `id`, unless it has ended.
    pub fn job(&self, id: u64) -> anyhow::Result<&ImportJob> {
        self.map.settings.import.as_ref().filter(|job| job.id == id).context("the import has ended")
    }
}

/// A view that another thread may keep up to date.
#[derive(Clone)]
pub struct SharedView(Arc<Mutex<Arc<ClusterView>>>);

impl SharedView {
    pub fn new(view: ClusterView) -> Self {
        Self(Arc::new(Mutex::new(Arc::new(view))))
    }

    pub fn get(&self) -> Arc<ClusterView> {
        self.0.lock().expect("nothing panics under this lock").clone()
    }

    pub fn set(&self, view: ClusterView) {
        *self.0.lock().expect("nothing panics under this lock") = Arc::new(view);
    }
}

/// The requests that have been sent to each node: their indexes, and their lanes.
pub struct Round(BTreeMap<String, Vec<(usize, LaneId)>>);

pub struct LaneClient {
    view: SharedView,
    stop: StopFlag,
    nodes: BTreeMap<String, Connection>,
    /// Where to ask for some lanes, in place of their owners in this version of the map.
    detours: (MapVersion, BTreeMap<LaneId, String>),
    /// Why the latest round has lost some replies.
    pub failure: Option<String>,
    /// How long a node may be silent before another is asked.
    pub timeout: Duration,
}

impl LaneClient {
    pub fn new(view: &SharedView, stop: &StopFlag) -> Self {
        Self {
            view: view.clone(),
            stop: stop.clone(),
            nodes: BTreeMap::new(),
            detours: Default::default(),
            failure: None,
            timeout: REPLY_TIMEOUT,
        }
    }

    /// Sends each request to its part's owner. The round must be received before the next is sent.
    pub fn send<'r>(&mut self, requests: impl Iterator<Item = (Part, &'r [u8])>) -> Round {
        let view = self.view.get();
        if self.detours.0 != view.map.version() {
            self.detours = (view.map.version(), BTreeMap::new());
        }
        self.failure = None;
        let mut by_node = BTreeMap::<&str, (Vec<_>, Vec<_>)>::new();
        let detours = self.detours.1.clone();
        for (index, (part, request)) in requests.enumerate() {
            let owner = &view.map.members[&view.map.owner(part.lane).node].profile.client_address;
            let (sent, requests) =
                by_node.entry(detours.get(&part.lane).unwrap_or(owner)).or_default();
            sent.push((index, part.lane));
            requests.push(request);
        }
        let mut round = BTreeMap::new();
        for (address, (sent, requests)) in by_node {
            match self
                .connection(address, &view.credentials)
                .and_then(|node| node.send_all(&requests))
            {
                Ok(()) => drop(round.insert(address.to_owned(), sent)),
                Err(error) => self.handle_failure(address, &sent, &error),
            }
        }
        Round(round)
    }

    /// Shows `handle` each reply that arrives, with its request's index. One node's come in order.
    pub fn receive(
        &mut self,
        round: Round,
        mut handle: impl FnMut(usize, &RespReply<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut outcome = Ok(());
        for (address, sent) in round.0 {
            let mut node = self.nodes.remove(&address).expect("the round was sent on it");
            let mut is_too_old = false;
            let received = sent.iter().try_for_each(|&(index, lane)| {
                node.receive(|reply| {
                    if let RespReply::Error(error) = reply {
                        self.detours.1.extend(moved_to(error).map(|owner| (lane, owner)));
                        is_too_old |= error.starts_with(b"ASK ");
                    }
                    if outcome.is_ok() {
                        outcome = handle(index, reply);
                    }
                })
            });
            match received {
                // A node takes no write on a connection that is older than its lane's return.
                Ok(()) if is_too_old => {}
                Ok(()) => drop(self.nodes.insert(address, node)),
                Err(error) => self.handle_failure(&address, &sent, &error),
            }
        }
        outcome.and_then(|()| Ok(self.stop.check()?))
    }

    /// Sends each request until it gets a reply that is no error, and shows that one to `handle`.
    pub fn ask_all(
        &mut self,
        requests: &[(Part, Vec<u8>)],
        patience: Duration,
        mut handle: impl FnMut(usize, &RespReply<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut left, mut answered_at) = (Vec::from_iter(0..requests.len()), Instant::now());
        loop {
            let round = self.send(left.iter().map(|&it| (requests[it].0, &requests[it].1[..])));
            let (mut is_answered, mut refusal) = (vec![false; left.len()], None);
            self.receive(round, |index, reply| match reply {
                RespReply::Error(error) => {
                    refusal = Some(String::from_utf8_lossy(error).into_owned());
                    Ok(())
                }
                reply => {
                    is_answered[index] = true;
                    answered_at = Instant::now();
                    handle(left[index], reply)
                }
            })?;
            left =
                left.iter().zip(is_answered).filter(|(_, done)| !done).map(|(&it, _)| it).collect();
            let Some(&first) = left.first() else { return Ok(()) };
            if answered_at.elapsed() > patience {
                let reason = self.failure.take().or(refusal).unwrap_or_default();
                bail!("cannot reach the lane of slot {}: {reason}", requests[first].0.slot);
            }
            self.stop.sleep(RETRY_DELAY)?;
        }
    }

    /// What the owners say of `parts`.
    pub fn inspect(
        &mut self,
        parts: &[Part],
        patience: Duration,
    ) -> anyhow::Result<Vec<Inspection>> {
        let requests = Vec::from_iter(parts.iter().map(|&part| (part, part.inspect())));
        let mut inspections = vec![Inspection::default(); parts.len()];
        self.ask_all(&requests, patience, |index, reply| {
            inspections[index] = Inspection::parse(reply).context(UNREADABLE_REPLY)?;
            Ok(())
        })?;
        Ok(inspections)
    }

    /// Has every key of `parts` sent to the source again, by giving each log a basis that no sender knows.
    pub fn void_logs(&mut self, parts: &[Part]) -> anyhow::Result<()> {
        let requests =
            Vec::from_iter(parts.iter().map(|&part| (part, part.request("TRACK", &["void"]))));
        self.ask_all(&requests, FAILOVER_PATIENCE, |_, _| Ok(()))
    }

    /// Whether some owner still answers a sender. No log has the basis that is asked for, so none is touched.
    pub fn is_way_back_on(&mut self, table: &PartTable) -> anyhow::Result<bool> {
        for &part in table.parts() {
            let request = part.request("CHANGES", &["none", "0"]);
            let round = self.send([(part, &request[..])].into_iter());
            let mut has_answered = false;
            self.receive(round, |_, reply| {
                has_answered = !matches!(reply, RespReply::Error(_));
                Ok(())
            })?;
            if has_answered {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn held_bytes(&self) -> usize {
        self.nodes.values().map(Connection::held_bytes).sum()
    }

    fn connection(
        &mut self,
        address: &str,
        credentials: &Credentials,
    ) -> anyhow::Result<&mut Connection> {
        if !self.nodes.contains_key(address) {
            let tls = credentials.tls().map(|tls| tls.client(address)).transpose()?;
            let mut node = Connection::open(address, tls, &self.stop)?;
            node.timeout = self.timeout;
            node.run(&["AUTH", IMPORT_USER, &credentials.import_passwords()[0]]).context(
                "cannot log in to a node. A live import needs the cluster secret, unless the nodes listen only on loopback",
            )?;
            self.nodes.insert(address.to_owned(), node);
        }
        let node = self.nodes.get_mut(address).expect("it is open");
        node.timeout = self.timeout;
        Ok(node)
    }

    /// This process's map may be out of date, so some other node is asked next, which redirects.
    fn handle_failure(&mut self, address: &str, sent: &[(usize, LaneId)], error: &anyhow::Error) {
        self.nodes.remove(address);
        self.failure = Some(format!("{error:#}"));
        let view = self.view.get();
        let living = view.map.members.values().filter(|member| member.state == MemberState::Up);
        let others =
            Vec::from_iter(living.map(|it| &it.profile.client_address).filter(|it| *it != address));
        if let Some(index) = (runtime::process::seed() as usize).checked_rem(others.len()) {
            self.detours.1.extend(sent.iter().map(|&(_, lane)| (lane, others[index].clone())));
        }
    }
}

pub const UNREADABLE_REPLY: &str = "a node's reply cannot be read: is it of another release?";

fn moved_to(error: &[u8]) -> Option<String> {
    let (_, address) = str::from_utf8(error).ok()?.strip_prefix("MOVED ")?.split_once(' ')?;
    address.rsplit_once(':').map(|(host, port)| join_address(host, port))
}

/// The parts of every shard, for this revision of the job.
pub fn part_tables(map: &ClusterMap, job: &ImportJob) -> Vec<PartTable> {
    (0..job.source.shards.len()).map(|shard| PartTable::new(map, job, shard)).collect()
}

/// How many keys the lanes of the inspected `parts` have, apart from marks.
pub fn sum_keys(parts: &[Part], inspections: &[Inspection]) -> u64 {
    let by_lane = BTreeMap::from_iter(
        parts.iter().zip(inspections).map(|(part, it)| (part.lane, it.lane_keys)),
    );
    let marks = inspections.iter().filter(|it| !it.mark.is_empty()).count();
    by_lane.values().sum::<u64>().saturating_sub(marks as u64)
}

/// How many keys the cluster has, once `job` has closed it and every earlier write is saved.
pub fn count_keys(
    map: Arc<ClusterMap>,
    job: &ImportJob,
    credentials: &Credentials,
) -> anyhow::Result<u64> {
    let parts = Vec::from_iter(part_tables(&map, job).iter().flat_map(PartTable::parts).copied());
    let view = SharedView::new(ClusterView { map, credentials: credentials.clone() });
    let inspections =
        LaneClient::new(&view, &StopFlag::default()).inspect(&parts, FAILOVER_PATIENCE)?;
    Ok(sum_keys(&parts, &inspections))
}
