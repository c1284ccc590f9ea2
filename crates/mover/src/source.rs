//! The servers of the source: logging in, a cluster's own list of them, and their users.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use cluster::ImportSource;
use import::fence::{self, FenceClaim};
use import::statistics::CountedSince;
use import::{DumpedValue, ServerInfo, Topology, TopologyShard};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;

use crate::connection::{Connection, StopFlag, strings, text};
use crate::login::SourceLogin;
use crate::random_name;

/// How many other shards' masters are asked about a shard whose own servers are all gone.
const OTHER_INFORMANTS: usize = 3;
/// A server that takes a fork, or dumps a huge key, is silent for seconds.
pub const BUSY_SERVER_TIMEOUT: Duration = Duration::from_secs(60);

/// A way to the source's servers.
#[derive(Clone)]
pub struct Source {
    login: SourceLogin,
    tls: Option<Arc<ClientConfig>>,
    stop: StopFlag,
}

impl Source {
    /// Connects to nothing yet.
    pub fn new(login: SourceLogin) -> anyhow::Result<Self> {
        Ok(Self { tls: login.tls_config()?, login, stop: StopFlag::default() })
    }

    pub(crate) fn stopped_by(self, stop: &StopFlag) -> Self {
        Self { stop: stop.clone(), ..self }
    }

    /// Logs in to a server, and asks it about itself.
    pub(crate) fn connect(&self, address: &str) -> anyhow::Result<(Connection, ServerInfo)> {
        let host =
            address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let tls = self
            .tls
            .clone()
            .map(|config| anyhow::Ok((config, ServerName::try_from(host.to_owned())?)));
        let mut server = Connection::open(address, tls.transpose()?, &self.stop)?;
        let mut log_in = || {
            if let Some(password) = &self.login.password {
                let user = self.login.user.as_deref().unwrap_or("default");
                server.send_command(&["AUTH", user, password])?;
                // A server that does not know a command quotes its arguments, so only the code is shown.
                let code = server.receive(|reply| match reply {
                    resp::RespReply::Error(error) => error
                        .split(|&byte| byte == b' ')
                        .next()
                        .map(|it| it.escape_ascii().to_string()),
                    _ => None,
                })?;
                code.map_or(Ok(()), |code| {
                    Err(anyhow!("{address} refused the login with {code}"))
                })?;
            }
            info(&mut server)
        };
        let info = log_in().map_err(|error| {
            anyhow!("{error:#} (check --source-password-file, --source-user and --source-tls-ca)")
        })?;
        Ok((server, info))
    }

    /// The cluster that the server at `address` is a member of.
    pub(crate) fn topology_at(&self, address: &str) -> anyhow::Result<Topology> {
        topology(&mut self.connect(address)?.0)
    }

    /// The members of a cluster to ask about a shard. Its replicas come first, since a master that has just been
    /// replaced still names itself.
    pub(crate) fn informants(source: &ImportSource, shard: usize) -> Vec<String> {
        let own = source.shards[shard].servers.iter();
        let others = source.shards.iter().cycle().skip(shard + 1).take(OTHER_INFORMANTS);
        own.rev().chain(others.map(|it| &it.servers[0])).chain([&source.address]).cloned().collect()
    }

    /// The cluster as the first of `informants` that answers sees it. That one is moved to the front.
    pub(crate) fn topology(&self, informants: &mut [String]) -> anyhow::Result<Topology> {
        let mut first_error = None;
        for index in 0..informants.len() {
            match self.topology_at(&informants[index]) {
                Ok(topology) => {
                    informants.swap(0, index);
                    return Ok(topology);
                }
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error.expect("a shard has a server"))
    }

    /// Connects to a server that is said to be a master.
    pub(crate) fn connect_to_master(
        &self,
        address: &str,
    ) -> anyhow::Result<(Connection, ServerInfo)> {
        let (server, info) = self.connect(address)?;
        ensure!(info.is_master(), "{address} is no longer a master");
        info.check_version().map_err(|reason| anyhow!("{address} is too old: {reason}"))?;
        Ok((server, info))
    }
}

/// The shard of `topology` that has the slots which the job's shard had.
pub fn shard_in<'t>(
    topology: &'t Topology,
    source: &ImportSource,
    shard: usize,
) -> anyhow::Result<&'t TopologyShard> {
    topology.shard_with(&source.shards[shard].slots).context(
        "the source has moved slots between its masters since the import began. Move them back, or start \
         a new import",
    )
}

/// The cluster that `server` is a member of.
pub fn topology(server: &mut Connection) -> anyhow::Result<Topology> {
    let nodes = server.ask(&["CLUSTER", "NODES"])?;
    Topology::parse(&nodes, &server.address)
        .context(format!("{} gave a list of nodes that Redis would not", server.address))
}

pub fn info(server: &mut Connection) -> anyhow::Result<ServerInfo> {
    Ok(ServerInfo::parse(server.ask(&["INFO"])?.as_bytes()))
}

/// What [`info`] says of the server's identity and keys, with its counts of commands.
pub fn statistics(server: &mut Connection) -> anyhow::Result<ServerInfo> {
    let sections =
        ["INFO", "server", "replication", "persistence", "stats", "keyspace", "commandstats"];
    Ok(ServerInfo::parse(server.ask(&sections)?.as_bytes()))
}

/// The name of the user that [`take_over`] logs in as.
pub fn user_for(role: &str) -> String {
    format!("{}{role}", fence::OWN_USER_PREFIX)
}

/// Makes this the only connection in its `role`, with rights that no fence takes away.
///
/// A process that was replaced may still have commands on their way. They run before this returns, or never.
/// Returns a new password for [`resume_role`], which nobody else has.
pub fn take_over(server: &mut Connection, role: &str) -> anyhow::Result<String> {
    let password = random_name();
    let rules = ["on", "resetpass", &format!(">{password}"), "allkeys", "+@all"];
    server.run(&[&["ACL", "SETUSER", &user_for(role)][..], &rules].concat())?;
    resume_role(server, role, &password).map(|()| password)
}

/// Takes the place of an earlier connection in its `role`. It fails if anybody has taken the role over since.
pub fn resume_role(server: &mut Connection, role: &str, password: &str) -> anyhow::Result<()> {
    let user = &*user_for(role);
    server.run(&["AUTH", user, password])?;
    server.run(&["CLIENT", "KILL", "USER", user, "SKIPME", "yes"])
}

/// Closes a server to its clients, old and new.
pub fn raise_fence(server: &mut Connection, claim: &FenceClaim) -> anyhow::Result<()> {
    let users = users(server)?;
    claim.check(&server.address, &users)?;
    let mark = fence::mark_process(&users, &info(server)?);
    if mark.is_some() {
        server.run(&CountedSince::Fence.command())?;
    }
    fence::raise(&users, claim).iter().chain(&mark).try_for_each(|words| server.run(words))?;
    let orders = fence::end_unfenced_connections(&clients(server)?, &users);
    let mut requests = Vec::new();
    orders.iter().for_each(|words| resp::encode_request(&mut requests, words));
    server.send(&requests)?;
    orders.iter().try_for_each(|_| server.expect(|_| Some(())))
}

/// The server's clients, but for its subscribers, its replicas and its master.
pub fn clients(server: &mut Connection) -> anyhow::Result<String> {
    server.ask(&["CLIENT", "LIST", "TYPE", "normal"])
}

/// Runs the commands that `plan` works out from the server's users, each only if those before it have succeeded.
pub fn change_users(
    server: &mut Connection,
    plan: fn(&[String]) -> Vec<fence::Words>,
) -> anyhow::Result<()> {
    plan(&users(server)?).iter().try_for_each(|words| server.run(words))
}

/// The lines of `ACL LIST`.
pub fn users(server: &mut Connection) -> anyhow::Result<Vec<String>> {
    server.ask_lines(&["ACL", "LIST"])
}

/// One step of a `SCAN`: the next cursor, which is 0 at the end, and some keys.
pub fn scan(
    server: &mut Connection,
    cursor: u64,
    count: usize,
) -> anyhow::Result<(u64, Vec<Vec<u8>>)> {
    server.send_command(&["SCAN", &cursor.to_string(), "COUNT", &count.to_string()])?;
    server.expect(|reply| {
        let [cursor, keys] = reply.as_array()? else { return None };
        text(cursor)?.parse().ok().zip(strings(keys))
    })
}

/// What a master says of its replication, and what `keys` hold, at one moment.
pub fn dump_at_once(
    master: &mut Connection,
    keys: &BTreeSet<Vec<u8>>,
) -> anyhow::Result<(ServerInfo, Vec<Option<DumpedValue>>)> {
    let mut requests = Vec::new();
    resp::encode_request(&mut requests, &["MULTI"]);
    resp::encode_request(&mut requests, &["INFO", "replication"]);
    for key in keys {
        resp::encode_request(&mut requests, &[b"DUMP", &key[..]]);
        resp::encode_request(&mut requests, &[b"PEXPIRETIME", &key[..]]);
    }
    master.send(&requests)?;
    (0..2 * (keys.len() + 1)).try_for_each(|_| master.expect(|_| Some(())))?;
    master.send_command(&["EXEC"])?;
    let timeout = std::mem::replace(&mut master.timeout, BUSY_SERVER_TIMEOUT);
    let outcome = master.expect(|reply| {
        let (info, pairs) = reply.as_array()?.split_first()?;
        let values = pairs.chunks_exact(2).map(|pair| match pair[1].as_integer()? {
            // The key may have expired between the two commands.
            ..-1 => Some(None),
            expiry => {
                let payload = pair[0].as_bytes()?.to_vec();
                Some(Some(DumpedValue { payload, expires_at_ms: expiry.try_into().ok() }))
            }
        });
        let values = values.collect::<Option<Vec<_>>>().filter(|it| it.len() == keys.len())?;
        Some((ServerInfo::parse(info.as_bytes()?), values))
    });
    master.timeout = timeout;
    outcome
}

/// The part of [`info`] that is about replication and the process, which costs the server less.
pub fn replication_info(server: &mut Connection) -> anyhow::Result<ServerInfo> {
    Ok(ServerInfo::parse(server.ask(&["INFO", "replication", "server"])?.as_bytes()))
}
