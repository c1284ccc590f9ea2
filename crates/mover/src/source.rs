//! The servers of the source: logging in, and finding a shard's present master.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use cluster::ImportSource;
use import::{ServerInfo, Topology, TopologyShard, fence};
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

    /// The source that the server at `address` is part of, and whether that is a cluster.
    pub(crate) fn topology_at(&self, address: &str) -> anyhow::Result<(Topology, bool)> {
        let (mut server, info) = self.connect(address)?;
        if info.get::<u8>("cluster_enabled") == Some(1) {
            let topology = Topology::parse(&server.ask(&["CLUSTER", "NODES"])?, address);
            return Ok((
                topology.context(format!("{address} gave a list of nodes that Redis would not"))?,
                true,
            ));
        }
        let shard = match info.master() {
            Some(master) => {
                TopologyShard::single(master.clone(), self.connect(&master)?.1.replicas())
            }
            None => TopologyShard::single(address.to_owned(), info.replicas()),
        };
        Ok((Topology { shards: vec![shard], is_resharding: false, absent: Vec::new() }, false))
    }

    /// The servers to ask about a shard, the most credible first.
    ///
    /// In a cluster that is a replica, since a master that has just been replaced still names itself. Otherwise
    /// it is the server that the operator named, since a replica may have been detached for some other use.
    pub(crate) fn informants(source: &ImportSource, shard: usize) -> Vec<String> {
        let own = source.shards[shard].servers.iter();
        if !source.is_cluster {
            return [&source.address].into_iter().chain(own).cloned().collect();
        }
        let others = source.shards.iter().cycle().skip(shard + 1).take(OTHER_INFORMANTS);
        own.rev().chain(others.map(|it| &it.servers[0])).chain([&source.address]).cloned().collect()
    }

    /// The source as the first of `informants` that answers sees it. In a cluster that one is moved to the front.
    pub(crate) fn topology(&self, informants: &mut [String]) -> anyhow::Result<Topology> {
        let mut first_error = None;
        for index in 0..informants.len() {
            match self.topology_at(&informants[index]) {
                Ok((topology, is_cluster)) => {
                    informants.swap(0, if is_cluster { index } else { 0 });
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

pub fn info(server: &mut Connection) -> anyhow::Result<ServerInfo> {
    Ok(ServerInfo::parse(server.ask(&["INFO"])?.as_bytes()))
}

/// The name of the user that [`take_over`] logs in as.
pub fn user_for(role: &str) -> String {
    format!("{}{role}", fence::OWN_USER_PREFIX)
}

/// Makes this the only connection in its `role`, with rights that no fence takes away.
///
/// A process that was replaced may still have commands on their way. They run before this returns, or never.
/// The user is left with no password that could be given, so nobody else can use it.
pub fn take_over(server: &mut Connection, role: &str) -> anyhow::Result<()> {
    let (user, password) = (&*user_for(role), random_name());
    server.run(&[
        "ACL",
        "SETUSER",
        user,
        "on",
        "resetpass",
        &format!(">{password}"),
        "allkeys",
        "+@all",
    ])?;
    server.run(&["AUTH", user, &password])?;
    server.run(&["ACL", "SETUSER", user, "resetpass"])?;
    server.run(&["CLIENT", "KILL", "USER", user, "SKIPME", "yes"])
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

/// Has the server write its users to the file from which it reads them at a start. Returns why it cannot, if so.
pub fn save_users(server: &mut Connection) -> anyhow::Result<Option<String>> {
    let mut refusal_of = |words: &[&str]| {
        server.send_command(words)?;
        server.receive(|reply| match reply {
            resp::RespReply::Error(error) => Some(String::from_utf8_lossy(error).into_owned()),
            _ => None,
        })
    };
    match refusal_of(&["ACL", "SAVE"])? {
        // With an ACL file, `CONFIG REWRITE` would succeed, but leave the users out.
        Some(error) if error.contains("not configured to use an ACL file") => {
            refusal_of(&["CONFIG", "REWRITE"])
        }
        outcome => Ok(outcome),
    }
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

/// The part of [`info`] that is about replication, which costs the server less.
pub fn replication_info(server: &mut Connection) -> anyhow::Result<ServerInfo> {
    Ok(ServerInfo::parse(server.ask(&["INFO", "replication"])?.as_bytes()))
}
