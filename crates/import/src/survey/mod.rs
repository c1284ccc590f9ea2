//! Decides which server is a shard's master, from what every one of them says and what the map remembers.
//!
//! No single server is believed. A master that has been replaced and restarted says that it is the master, and so
//! does a replica that was detached long ago. Nor is silence taken for a death: a server that does not answer may
//! be the master of all the clients.

use cluster::{MasterIdentity, ShardRecord, SourceShard};

use crate::ServerInfo;

/// A copy is at most a failover or two behind its master.
const MAX_HISTORIES: usize = 4;

/// What the servers of one shard have said.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// Each address that has answered, in the order of asking. Several may lead to one server.
    pub answers: Vec<(String, ServerInfo)>,
    /// Each address that has not, with the reason.
    pub silent: Vec<(String, String)>,
}

/// Why a shard's servers cannot be taken at their word.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Disagreement {
    /// No server that answers is a master.
    #[error("the source's master cannot be found: {0}")]
    NoMaster(String),
    /// Clients may be writing to either.
    #[error(
        "both {0} and {1} say that they are the master. Make one a replica of the other, as Sentinel does within \
         seconds. If one is no part of the source any more, name it with --without"
    )]
    TwoMasters(String, String),
    /// A replica follows a server that is not the master.
    #[error(
        "{replica} follows {followed}, and not {master}. Point it at the master, or name it with --without if it \
         is no part of the source any more"
    )]
    Astray {
        /// The replica.
        replica: String,
        /// The server that it follows.
        followed: String,
        /// The server that says it is the master.
        master: String,
    },
    /// A server that may be the master does not answer.
    #[error(
        "{0} does not answer, and may be the master. Bring it back. If it is gone for good, add `--without {0}`, \
         or run `stripewell import --without {0}`"
    )]
    Silent(String),
}

/// What follows from a [`Survey`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// The master that keys may be copied from, or sent to.
    pub master: Result<MasterIdentity, Disagreement>,
    /// Why no switch may go ahead, though there is such a master.
    pub dissent: Option<Disagreement>,
    /// The shard's servers that do not answer.
    pub absent: Vec<String>,
    /// The shard as the map should keep it now.
    pub shard: SourceShard,
}

impl Verdict {
    /// Fails unless every server agrees on the master. Only a former master whose replica has succeeded it may be
    /// absent, since nothing can have made that one the master again.
    pub fn check_agreement(&self) -> Result<(), Disagreement> {
        self.master.as_ref().map_err(Clone::clone)?;
        let unaccounted = self.absent.iter().find(|it| !self.shard.record.replaced.contains(it));
        let silence = unaccounted.map(|server| Disagreement::Silent(server.clone()));
        self.dissent.clone().or(silence).map_or(Ok(()), Err)
    }
}

type Answer = (String, ServerInfo);

impl Survey {
    /// The addresses that some answer names as its master or its replica, and that have not been asked.
    pub fn unasked(&self) -> Vec<String> {
        let named = self
            .answers
            .iter()
            .flat_map(|(_, info)| info.master().into_iter().chain(info.replicas()));
        let mut unasked = Vec::from_iter(named.filter(|address| !self.has_asked(address)));
        unasked.sort();
        unasked.dedup();
        unasked
    }

    /// Whether `address` has been asked.
    pub fn has_asked(&self, address: &str) -> bool {
        self.info_at(address).is_some() || self.is_silent(address)
    }

    /// Each server that has answered, once.
    pub fn servers(&self) -> impl Iterator<Item = &Answer> {
        self.answers.iter().enumerate().filter_map(|(index, answer)| {
            let is_same = |(_, earlier): &Answer| earlier.run_id() == answer.1.run_id();
            (!self.answers[..index].iter().any(is_same)).then_some(answer)
        })
    }

    /// Judges the answers of the `known` shard's servers. If the source is a cluster, that has `elected` a master.
    pub fn judge(&self, known: &SourceShard, elected: Option<&str>) -> Verdict {
        let master = self.choose_master(known, elected);
        let mut shard = known.clone();
        let mut dissent = None;
        if let Ok(master) = master {
            dissent = self.find_dissent(master, elected.is_some());
            shard.servers = self.servers_with(known, master, elected.is_some());
            shard.record = self.next_record(&shard, master);
        }
        Verdict {
            master: master.map(|(address, info)| info.identity(address)),
            dissent,
            absent: shard.servers.iter().filter(|it| self.is_silent(it)).cloned().collect(),
            shard,
        }
    }

    fn choose_master(
        &self,
        known: &SourceShard,
        elected: Option<&str>,
    ) -> Result<&Answer, Disagreement> {
        let record = &known.record;
        let masters = Vec::from_iter(self.servers().filter(|(_, info)| info.is_master()));
        if let Some(present) = masters.iter().find(|(_, info)| is_present_master(record, info)) {
            return Ok(present);
        }
        let candidate = match masters[..] {
            [] => {
                let reason = self.silent.first().map(|(_, reason)| reason.clone());
                return Err(Disagreement::NoMaster(
                    reason.unwrap_or("every server is a replica".into()),
                ));
            }
            [only] => only,
            [one, other, ..] => {
                return Err(Disagreement::TwoMasters(one.0.clone(), other.0.clone()));
            }
        };
        let is_first_look =
            record.master.is_none() && (known.servers.first() == Some(&candidate.0));
        if is_heir(record, &candidate.1) || (elected == Some(&candidate.0)) {
            return Ok(candidate);
        }
        // It has restarted, or comes from nowhere. A failover may have passed it by, which only the others know.
        // Even a master that it once replaced may have taken its place again.
        let silent = known.servers.iter().find(|it| self.is_silent(it));
        if let Some(server) = silent.filter(|_| !is_first_look) {
            return Err(Disagreement::Silent(server.clone()));
        }
        self.find_dissent(candidate, elected.is_some()).map_or(Ok(candidate), Err)
    }

    /// A cluster points its replicas at their master by itself, and by other addresses than it announces.
    fn find_dissent(&self, master: &Answer, is_cluster: bool) -> Option<Disagreement> {
        let mut others = self.servers().filter(|(_, info)| !self.follows(info, &master.1));
        others.find_map(|(address, info)| match info.master() {
            None => Some(Disagreement::TwoMasters(master.0.clone(), address.clone())),
            Some(_) if is_cluster => None,
            Some(followed) => Some(Disagreement::Astray {
                replica: address.clone(),
                followed,
                master: master.0.clone(),
            }),
        })
    }

    /// Whether `server` is the master, or gets its writes through any number of other replicas.
    fn follows(&self, server: &ServerInfo, master: &ServerInfo) -> bool {
        let chain = std::iter::successors(Some(server), |it| self.info_at(&it.master()?));
        // A replica may know its master by an address that cannot be reached from here.
        let is_linked = |it: &ServerInfo| {
            let is_up = it.get::<String>("master_link_status").as_deref() == Some("up");
            is_up && (it.lineage().id == master.lineage().id)
        };
        chain.take(self.answers.len()).any(|it| (it.run_id() == master.run_id()) || is_linked(it))
    }

    /// The master, the other known servers, and the new ones that follow it. Those of another master are not ours.
    fn servers_with(&self, known: &SourceShard, master: &Answer, is_cluster: bool) -> Vec<String> {
        let following =
            Vec::from_iter(self.servers().filter(|(_, it)| self.follows(it, &master.1)));
        let listed = following.iter().filter(|_| !is_cluster).flat_map(|(_, info)| info.replicas());
        let candidates = (known.servers.iter().cloned())
            .chain(following.iter().map(|(address, _)| address.clone()))
            .chain(listed.filter(|address| self.is_silent(address)));
        let mut servers = vec![master.0.clone()];
        for address in candidates {
            if !servers.contains(&address) {
                servers.push(address);
            }
        }
        servers
    }

    fn next_record(&self, shard: &SourceShard, master: &Answer) -> ShardRecord {
        let (former, (address, info)) = (&shard.record, master);
        let mut record = former.clone();
        if is_heir(former, info) {
            record.replaced.extend(former.master.iter().map(|it| it.address.clone()));
        } else if !is_present_master(former, info) {
            record.histories.clear();
        }
        record.replaced.retain(|it| self.is_silent(it) && shard.servers.contains(it));

        record.past_masters.retain(|it| (it != address) && shard.servers.contains(it));
        record.past_masters.push(address.clone());

        let id = info.lineage().id;
        record.histories.retain(|it| *it != id);
        record.histories.push(id);
        record.histories.drain(..record.histories.len().saturating_sub(MAX_HISTORIES));

        record.replicas = self.replicas_of(shard);
        // A count that keeps rising would change the map at every look.
        record.master = Some(MasterIdentity { evicted_keys: 0, ..info.identity(address) });
        record
    }

    /// A replica that is silent keeps its place, since it may be promoted before it is heard again.
    fn replicas_of(&self, shard: &SourceShard) -> Vec<String> {
        let heard = self.servers().filter(|(_, info)| !info.is_master());
        let is_unheard = |id: &&String| self.servers().all(|(_, info)| info.run_id() != *id);
        let unheard = shard.record.replicas.iter().filter(is_unheard).take(self.silent.len());
        let mut replicas =
            Vec::from_iter(heard.map(|(_, info)| info.run_id().to_owned()).chain(unheard.cloned()));
        replicas.sort();
        replicas
    }

    fn info_at(&self, address: &str) -> Option<&ServerInfo> {
        self.answers.iter().find(|(it, _)| it == address).map(|(_, info)| info)
    }

    fn is_silent(&self, address: &str) -> bool {
        self.silent.iter().any(|(it, _)| it == address)
    }
}

/// Whether only its address links a server to the `shard`. An unrelated Redis may have got that of a retired replica.
pub fn may_be_stranger(shard: &SourceShard, address: &String, info: &ServerInfo) -> bool {
    let (record, lineage) = (&shard.record, info.lineage());
    let mut histories = [lineage.id].into_iter().chain(lineage.former.map(|(id, _)| id));
    let is_related = record.past_masters.contains(address)
        || histories.any(|id| record.histories.contains(&id))
        || info.master().is_some_and(|master| shard.servers.contains(&master));
    !is_related
}

fn is_present_master(record: &ShardRecord, info: &ServerInfo) -> bool {
    record.master.as_ref().is_some_and(|master| master.run_id == info.run_id())
}

/// Whether this process was a replica of the recorded master until that went. A server that starts as a master from
/// an old RDB file also names a predecessor, so that alone shows nothing.
fn is_heir(record: &ShardRecord, info: &ServerInfo) -> bool {
    let predecessor = info.lineage().former.map(|(id, _)| id);
    let is_successor =
        |master: &MasterIdentity| predecessor.as_ref() == Some(&master.replication_id);
    record.master.as_ref().is_some_and(is_successor)
        && record.replicas.iter().any(|id| id == info.run_id())
}

#[cfg(test)]
mod tests;
