//! An operator's connections to every server of a source, and what it does to them all at once.
//!
//! Opening a [`Fence`] ends the connections of any earlier one, and changes the password with which that could
//! connect again. A command opens it before it changes the map. So one that has been overtaken can neither raise
//! nor lower the fence behind another's back.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use cluster::{ClusterMap, FenceSaving, ImportSource, MasterIdentity, SourceShard, StrayWrites};
use import::fence::{self, Breach, FenceClaim};
use import::saving::{self, SaveMethod, SaveObstacle};
use import::statistics::CountedSince;
use import::{Disagreement, ServerInfo, Verdict};

use crate::census::{Census, Scope};
use crate::connection::{Connection, StopFlag};
use crate::in_threads;
use crate::lanes::RETRY_DELAY;
use crate::saver::{self, FenceSaver, Lowered, SaveStep};
use crate::sender::SENDER_ROLE;
use crate::source::{self, BUSY_SERVER_TIMEOUT, Source, shard_in};
use crate::watch::GUARD_ROLE;
use crate::writer;

const OPERATOR_ROLE: &str = "operator";
/// No server's `timeout` closes a connection that has been idle for less than this.
const SAFE_IDLE_TIME: Duration = Duration::from_millis(500);
/// A sender looks at its master twice a second, so a connection that is idle for this long has lost its node.
const SENDER_IDLE_SECONDS: u64 = 30;
/// A wait for an append-only file ends this long before the deadline, so that its cause can be named.
const REWRITE_MARGIN: Duration = Duration::from_millis(100);

/// How long a command that ends may take to delete its user.
const TIDYING_TIME: Duration = Duration::from_secs(3);

/// Servers that cannot save their users, each with the reason.
pub type Unsaved = Vec<(String, SaveObstacle)>;

/// One process of the source.
pub(crate) struct Server {
    pub address: String,
    pub shard: usize,
    /// Whether it is the master that its shard's verdict has accepted.
    pub is_master: bool,
    /// Whether it said that it was a master, though another was accepted.
    is_rival: bool,
    run_id: String,
    source: Source,
    password: String,
    /// How this command has taken the fence out of the server's file, which so has the command's own user.
    saved_with: Option<SaveMethod>,
    /// It is dropped after an error, since replies may be outstanding.
    connection: Option<(Connection, Instant)>,
}

impl Server {
    /// Runs `work` on a sound connection to the same process.
    pub fn call<T>(
        &mut self,
        work: impl FnOnce(&mut Connection) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut connection = match self.connection.take() {
            Some((connection, used_at)) if used_at.elapsed() < SAFE_IDLE_TIME => connection,
            Some((mut connection, _)) => match connection.run(&["PING"]) {
                Ok(()) => connection,
                Err(_) if connection.has_hung_up() => self.reconnect()?,
                Err(error) => return Err(error),
            },
            None => self.reconnect()?,
        };
        let outcome = work(&mut connection)?;
        self.connection = Some((connection, Instant::now()));
        Ok(outcome)
    }

    /// Deletes the command's user, also from the file. That ends its connection, so the save takes another.
    fn leave(&mut self) -> anyhow::Result<()> {
        self.call(|server| server.run(&["ACL", "DELUSER", &source::user_for(OPERATOR_ROLE)]))?;
        let Some(method) = self.saved_with else { return Ok(()) };
        self.source.connect(&self.address)?.0.run(&method.command())
    }

    fn reconnect(&self) -> anyhow::Result<Connection> {
        let (mut connection, info) = self.source.connect(&self.address)?;
        ensure!(info.run_id() == self.run_id, "{} has restarted", self.address);
        source::resume_role(&mut connection, OPERATOR_ROLE, &self.password)
            .context("another command has taken the source over")?;
        Ok(connection)
    }
}

/// Connections to every server of a source that answers.
pub struct Fence {
    /// One for each shard.
    verdicts: Vec<Verdict>,
    /// The accepted masters come first, in the order of their shards.
    pub(crate) servers: Vec<Server>,
    /// The members that a cluster itself has found to be down.
    failed_members: Vec<String>,
    /// Every address that was asked or left out. A cluster's replicas are known by others, so it has no such list.
    addresses: Option<Vec<String>>,
    pub(crate) stop: StopFlag,
}

impl Fence {
    /// Connects to the servers of `source`, but for those that the operator does `without`. With a `claim`, it
    /// fails with a [`ForeignFence`](fence::ForeignFence) before it touches a source that another job has closed.
    pub fn open(
        servers: &Source,
        source: &ImportSource,
        claim: Option<&FenceClaim>,
        without: &[String],
    ) -> anyhow::Result<Self> {
        let stop = StopFlag::default();
        let servers = &servers.clone().stopped_by(&stop);
        let topology =
            source.is_cluster.then(|| servers.topology(&mut Source::informants(source, 0)));
        let topology = topology.transpose()?;
        let surveys = in_threads(source.shards.iter().enumerate(), |(index, shard)| {
            let elected = topology.as_ref().map(|it| shard_in(it, source, index)).transpose()?;
            let listed =
                elected.map_or_else(|| shard.servers.clone(), |it| it.to_source_shard().servers);
            let master = listed.first().cloned().unwrap_or_default();
            let listed = Vec::from_iter(listed.into_iter().filter(|it| !without.contains(it)));
            if listed.is_empty() {
                ensure!(source.is_cluster, "--without leaves a shard of the source with no server");
                // No switch can do without a shard, but the other shards can still be opened.
                let (master, shard) = (Err(Disagreement::Silent(master)), shard.clone());
                let verdict = Verdict { master, dissent: None, absent: Vec::new(), shard };
                return Ok((Census::default(), Default::default(), verdict));
            }
            let mut census = Census::default();
            let survey = census
                .take(servers, &Scope { servers: &listed, is_cluster: source.is_cluster, without });
            let known = SourceShard { servers: listed, ..shard.clone() };
            let verdict = survey.judge(&known, elected.map(|it| &*it.master));
            Ok((census, survey, verdict))
        });

        let (mut verdicts, mut found, mut addresses) = (Vec::new(), Vec::new(), without.to_vec());
        for (shard, outcome) in surveys.into_iter().enumerate() {
            let (mut census, survey, verdict) = outcome?;
            for (address, info) in
                survey.servers().filter(|(it, _)| verdict.shard.servers.contains(it))
            {
                let is_master = verdict.master.as_ref().is_ok_and(|it| it.address == *address);
                let connection = census.connections.remove(address).expect("it has answered");
                found.push((shard, is_master, info.clone(), connection));
            }
            addresses.extend(survey.answers.into_iter().map(|(address, _)| address));
            addresses.extend(survey.silent.into_iter().map(|(address, _)| address));
            verdicts.push(verdict);
        }
        found.sort_by_key(|&(shard, is_master, ..)| (!is_master, shard));

        if let Some(claim) = claim {
            let checks = in_threads(&mut found, |(.., server)| {
                let users = source::users(server)?;
                anyhow::Ok(claim.check(&server.address, &users)?)
            });
            checks.into_iter().collect::<anyhow::Result<()>>()?;
        }
        let taken = in_threads(found, |(shard, is_master, info, mut connection)| {
            let password = source::take_over(&mut connection, OPERATOR_ROLE)?;
            let (address, connection) =
                (connection.address.clone(), Some((connection, Instant::now())));
            anyhow::Ok(Server {
                address,
                shard,
                is_master,
                is_rival: info.is_master() && !is_master,
                run_id: info.run_id().to_owned(),
                source: servers.clone(),
                password,
                saved_with: None,
                connection,
            })
        });
        let failed_members = topology.into_iter().flat_map(|it| it.absent);
        Ok(Self {
            verdicts,
            servers: taken.into_iter().collect::<Result<_, _>>()?,
            failed_members: failed_members.filter(|it| !without.contains(it)).collect(),
            addresses: (!source.is_cluster).then_some(addresses),
            stop,
        })
    }

    /// The source's shards, as the map should keep them now.
    pub fn shards(&self) -> Vec<SourceShard> {
        self.verdicts.iter().map(|verdict| verdict.shard.clone()).collect()
    }

    /// Fails unless each shard has a master. Returns them as they were when the fence was opened.
    pub fn masters(&self) -> Result<Vec<MasterIdentity>, Disagreement> {
        self.verdicts.iter().map(|verdict| verdict.master.clone()).collect()
    }

    /// Fails unless every server agrees on its master. See [`Verdict::check_agreement`].
    pub fn check_agreement(&self) -> Result<(), Disagreement> {
        self.verdicts.iter().try_for_each(Verdict::check_agreement)
    }

    /// The same, but it takes no account of servers that are silent.
    pub fn check_no_dissent(&self) -> Result<(), Disagreement> {
        self.masters()?;
        self.verdicts.iter().find_map(|verdict| verdict.dissent.clone()).map_or(Ok(()), Err)
    }

    /// The servers that cannot be reached, and may come back as they were.
    pub fn absent_servers(&self) -> impl Iterator<Item = &String> {
        self.verdicts.iter().flat_map(|verdict| &verdict.absent).chain(&self.failed_members)
    }

    /// Makes every wait for either side fail at `deadline`, until that is lifted again.
    pub fn set_deadline(&self, deadline: Option<Instant>) {
        self.stop.set_deadline(deadline);
    }

    /// The servers that are known to be unable to save a fence in an `allowed` way. It changes nothing.
    pub fn foresee_obstacles(&mut self, allowed: FenceSaving) -> anyhow::Result<Unsaved> {
        self.list(|_, server| saver::foresee_obstacle(server, allowed))
    }

    /// Fails if a cluster's master is moving a slot, or has other slots than in `source`. Only it knows the former.
    pub fn check_slots(&mut self, source: &ImportSource) -> anyhow::Result<()> {
        let masters =
            self.servers.iter_mut().filter(|server| source.is_cluster && server.is_master);
        let checks = in_threads(masters, |master| {
            let topology = master.call(source::topology)?;
            ensure!(
                !topology.is_resharding,
                "{} is moving a slot. Undo that, and run this again",
                master.address
            );
            shard_in(&topology, source, master.shard).map(drop)
        });
        checks.into_iter().collect()
    }

    /// Fails if some master could not be sent keys after the cut-over. It changes nothing.
    pub fn check_way_back(&mut self) -> anyhow::Result<()> {
        self.on_masters(writer::check_scripts).map(drop)
    }

    /// Has the masters count from now on, for [`Switch::inspect_masters`](crate::Switch::inspect_masters). Returns
    /// one whose counts do not reach back to its fence, and which may so have evicted keys unseen.
    pub fn begin_counting(&mut self) -> anyhow::Result<Option<String>> {
        let doubtful = self.on_masters(|master| {
            master.run(&CountedSince::Comparison.command())?;
            let is_whole = CountedSince::Fence.holds_for(&source::statistics(master)?);
            Ok((!is_whole).then(|| master.address.clone()))
        })?;
        Ok(doubtful.into_iter().flatten().next())
    }

    /// Takes every user's keys away. Replicas are included, since they serve reads and one may be promoted.
    pub fn raise(&mut self, claim: &FenceClaim) -> anyhow::Result<()> {
        self.servers.iter_mut().for_each(|server| server.saved_with = None);
        self.on_every_server(|_, server| source::raise_fence(server, claim)).map(drop)
    }

    /// Has every server save the fence that it has just raised. Returns those that cannot by `deadline`.
    pub fn save(&mut self, allowed: FenceSaving, deadline: Instant) -> anyhow::Result<Unsaved> {
        let offsets = Vec::from_iter(self.survey()?.iter().map(ServerInfo::offset));
        self.list(|shard, server| {
            let (mut saver, mut has_every_write) = (FenceSaver::default(), false);
            while Instant::now() + REWRITE_MARGIN < deadline {
                // A transaction that reached a replica later would be in its new append-only file.
                has_every_write = has_every_write || {
                    let info = source::info(server)?;
                    !info.replays_as_default_user() || (info.offset() >= offsets[shard])
                };
                match has_every_write.then(|| saver.step(server, allowed)).transpose()? {
                    Some(SaveStep::Saved) => return Ok(None),
                    Some(SaveStep::Refused(obstacle)) => return Ok(Some(obstacle)),
                    Some(SaveStep::Waiting) | None => std::thread::sleep(RETRY_DELAY),
                }
            }
            ensure!(
                source::info(server)?.replays_as_default_user(),
                "the pause has run out of time"
            );
            Ok(Some(SaveObstacle::AppendOnlyFile))
        })
    }

    /// Makes a fence that is not to be saved harmless if somebody else saves it, as Sentinel does in a failover. It
    /// does not wait for the new append-only files. Returns the servers that will not write one.
    pub fn renew_append_only_files(&mut self) -> anyhow::Result<Vec<String>> {
        let offsets = Vec::from_iter(self.survey()?.iter().map(ServerInfo::offset));
        let start = Instant::now();
        let refusing = self.list(|shard, server| {
            if !saving::needs_new_append_only_file(&source::info(server)?, &source::users(server)?)
            {
                return Ok(None);
            }
            // A rewrite that began before the fence would leave the later transactions in the file.
            while start.elapsed() < BUSY_SERVER_TIMEOUT {
                let info = source::info(server)?;
                if (info.offset() >= offsets[shard]) && !info.is_rewriting_append_only_file() {
                    return Ok(saver::refusal_of(server, &["BGREWRITEAOF"])?.map(drop));
                }
                std::thread::sleep(RETRY_DELAY);
            }
            Ok(Some(()))
        })?;
        Ok(refusing.into_iter().map(|(server, ())| server).collect())
    }

    /// The writes that clients have made since the cut-over, if a server has a record of any.
    pub fn stray_writes(&mut self) -> anyhow::Result<Option<StrayWrites>> {
        let breaches =
            self.list(|_, server| Ok(fence::recorded_breach(&source::users(server)?)))?;
        Ok(breaches.into_iter().next().map(|(server, Breach(most))| StrayWrites { server, most }))
    }

    /// Deletes the servers' own records of stray writes.
    pub fn forget_stray_writes(&mut self) -> anyhow::Result<()> {
        self.on_every_server(|_, server| source::change_users(server, fence::forget_breaches))
            .map(drop)
    }

    /// A server on which some client may reach a key.
    pub fn first_open_server(&mut self) -> anyhow::Result<Option<String>> {
        let open = self
            .list(|_, server| Ok(fence::admits_clients(&source::users(server)?).then_some(())))?;
        Ok(open.into_iter().next().map(|(server, ())| server))
    }

    /// Some nodes of each cluster that has fenced a server, but for the cluster of this `map`.
    pub fn nodes_of_other_clusters(
        &mut self,
        map: Option<&ClusterMap>,
    ) -> anyhow::Result<BTreeSet<String>> {
        let users = self.on_every_server(|_, server| source::users(server))?;
        Ok(users.iter().flat_map(|users| fence::nodes_of_other_clusters(users, map)).collect())
    }

    /// Whether the cluster of `map` may have fenced a server that says that it is a master.
    pub fn may_be_closed_by(&mut self, map: &ClusterMap) -> anyhow::Result<bool> {
        let answers = self.on_every_server(|_, server| {
            Ok(source::info(server)?.is_master()
                && fence::may_be_fenced_by(&source::users(server)?, map))
        })?;
        Ok(answers.contains(&true))
    }

    /// The servers that some node is sending keys to.
    pub fn servers_with_senders(&mut self) -> anyhow::Result<Vec<String>> {
        let user = format!("user={}", source::user_for(SENDER_ROLE));
        let is_sender = |line: &str| {
            let idle = line.split(' ').find_map(|it| it.strip_prefix("idle=")?.parse().ok());
            line.split(' ').any(|field| field == user) && (idle < Some(SENDER_IDLE_SECONDS))
        };
        let found = self
            .list(|_, server| Ok(source::clients(server)?.lines().any(is_sender).then_some(())))?;
        Ok(found.into_iter().map(|(server, ())| server).collect())
    }

    /// Ends the nodes' connections, and gives every user its rights again. It does so on every server
    /// that it can, even if some fail. Returns those whose files still have the fence.
    pub fn lower(&mut self) -> anyhow::Result<Unsaved> {
        self.lower_except(&[])
    }

    /// The same, but it leaves a whole shard closed if its master fails first, since a replica that lacks some
    /// writes may be promoted. It takes every other shard out of `closed_shards`.
    pub fn lower_by_shard(&mut self, closed_shards: &mut Vec<usize>) -> anyhow::Result<Unsaved> {
        let masters = self.servers.iter_mut().filter(|server| server.is_master);
        let failures =
            in_threads(masters, |it| Some((it.shard, it.call(delete_nodes_users).err()?)));
        let (failed_shards, errors): (Vec<_>, Vec<_>) = failures.into_iter().flatten().unzip();
        closed_shards.retain(|shard| failed_shards.contains(shard));
        let lowered = self.lower_except(&failed_shards);
        errors.into_iter().next().map_or(lowered, Err)
    }

    fn lower_except(&mut self, shards: &[usize]) -> anyhow::Result<Unsaved> {
        self.lower_with(shards, |server| {
            delete_nodes_users(server)?;
            saver::lower_and_save(server)
        })
    }

    /// Undoes a cut-over that has failed in its pause. Each server goes on as soon as it can, whatever the others do.
    pub fn lower_and_unpause(&mut self) -> anyhow::Result<Unsaved> {
        self.lower_with(&[], |server| {
            let lowered = saver::lower_and_save(server)?;
            server.run(&["CLIENT", "UNPAUSE"]).map(|()| lowered)
        })
    }

    fn lower_with(
        &mut self,
        skipped_shards: &[usize],
        lower: impl Fn(&mut Connection) -> anyhow::Result<Lowered> + Sync,
    ) -> anyhow::Result<Unsaved> {
        let servers = self.servers.iter_mut().filter(|it| !skipped_shards.contains(&it.shard));
        let outcomes = in_threads(servers, |server| {
            let Lowered { saved_with, obstacle } = server.call(&lower)?;
            server.saved_with = saved_with;
            Ok(obstacle.map(|obstacle| (server.address.clone(), obstacle)))
        });
        outcomes.into_iter().filter_map(Result::transpose).collect()
    }

    /// Holds the masters' writes for up to `time`. Their keys neither expire nor are evicted meanwhile.
    pub fn pause(&mut self, time: Duration) -> anyhow::Result<()> {
        let words = ["CLIENT", "PAUSE", &time.as_millis().to_string(), "WRITE"];
        self.on_masters(|server| server.run(&words)).map(drop)
    }

    /// Lets the clients that are paused go on.
    pub fn unpause(&mut self) -> anyhow::Result<()> {
        self.on_masters(|server| server.run(&["CLIENT", "UNPAUSE"])).map(drop)
    }

    /// Deletes the users through which the nodes have reached the keys. Nobody knows the password of a user that is
    /// left behind, so a failure does no harm.
    pub fn end_move(mut self) {
        _ = self.on_every_server(|_, server| delete_nodes_users(server));
    }

    /// What each master says of itself. It fails if any server has restarted, changed its role or got a new replica.
    pub fn survey(&mut self) -> anyhow::Result<Vec<ServerInfo>> {
        let infos = self.on_every_server(|_, server| source::info(server))?;
        let mut masters = Vec::new();
        for (server, info) in self.servers.iter().zip(infos) {
            ensure!(
                !server.is_master || info.is_master(),
                "{} is no longer a master",
                server.address
            );
            let is_promoted = info.is_master() && !server.is_master && !server.is_rival;
            ensure!(!is_promoted, "{} has become a master", server.address);
            let is_new =
                |it: &String| self.addresses.as_ref().is_some_and(|known| !known.contains(it));
            if let Some(replica) =
                info.replicas().into_iter().find(is_new).filter(|_| !server.is_rival)
            {
                anyhow::bail!("{replica} has just become a replica: run this again");
            }
            masters.extend(server.is_master.then_some(info));
        }
        Ok(masters)
    }

    /// Asks only the masters, so that a silent replica holds nothing up.
    pub(crate) fn on_masters<T: Send>(
        &mut self,
        work: impl Fn(&mut Connection) -> anyhow::Result<T> + Sync,
    ) -> anyhow::Result<Vec<T>> {
        let masters = self.servers.iter_mut().filter(|server| server.is_master);
        in_threads(masters, |server| server.call(&work)).into_iter().collect()
    }

    /// Gives `work` each server's shard and connection.
    fn on_every_server<T: Send>(
        &mut self,
        work: impl Fn(usize, &mut Connection) -> anyhow::Result<T> + Sync,
    ) -> anyhow::Result<Vec<T>> {
        let call = |server: &mut Server| {
            let shard = server.shard;
            server.call(|connection| work(shard, connection))
        };
        in_threads(&mut self.servers, call).into_iter().collect()
    }

    /// The servers for which `ask` has an answer.
    fn list<T: Send>(
        &mut self,
        ask: impl Fn(usize, &mut Connection) -> anyhow::Result<Option<T>> + Sync,
    ) -> anyhow::Result<Vec<(String, T)>> {
        let answers = self.on_every_server(ask)?.into_iter().zip(&self.servers);
        Ok(answers.filter_map(|(answer, server)| Some((server.address.clone(), answer?))).collect())
    }
}

fn delete_nodes_users(server: &mut Connection) -> anyhow::Result<()> {
    let [sender, guard] = [SENDER_ROLE, GUARD_ROLE].map(source::user_for);
    server.run(&["ACL", "DELUSER", &sender, &guard])
}

/// Even a command that refuses leaves no user of its own behind.
impl Drop for Fence {
    fn drop(&mut self) {
        self.set_deadline(Some(Instant::now() + TIDYING_TIME));
        in_threads(&mut self.servers, Server::leave);
    }
}
