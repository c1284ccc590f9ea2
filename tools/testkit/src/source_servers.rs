//! Real Redis or Valkey servers, for an import to follow.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::raw_client::RawClient;
use crate::{ChildProcess, ReservedPort, TEST_TIMEOUT, redis_server, wait_for};

const SLOTS: usize = 16384;

/// Some servers with no persistence. Dropping it kills them.
pub struct SourceServers {
    program: PathBuf,
    /// Each server's process, and its ports for clients and for gossip.
    servers: Vec<(ChildProcess, [ReservedPort; 2])>,
    /// Each server's flags.
    flags: Vec<String>,
    dir: TempDir,
}

impl SourceServers {
    /// One server of `program` that is no cluster. The `flags` are split at spaces.
    pub fn single(program: impl Into<PathBuf>, flags: &str) -> Result<Self> {
        let mut source = Self {
            program: program.into(),
            servers: Vec::new(),
            flags: Vec::new(),
            dir: TempDir::new()?,
        };
        source.add(&format!("--cluster-enabled no {flags}"))?;
        Ok(source)
    }

    /// A Valkey cluster. The masters come first, and then one replica of each.
    pub fn cluster(masters: usize) -> Result<Self> {
        let source = Self::unreplicated_cluster(masters)?;
        source.replicate()?;
        for index in 0..2 * masters {
            source.wait_to_hear(index, "CLUSTER NODES", "slave", masters)?;
        }
        Ok(source)
    }

    /// The same, but the later servers are only members, until [`Self::replicate`].
    pub fn unreplicated_cluster(masters: usize) -> Result<Self> {
        let program = redis_server::valkey_program();
        let mut source =
            Self { program, servers: Vec::new(), flags: Vec::new(), dir: TempDir::new()? };
        for index in 0..2 * masters {
            source.add("--cluster-node-timeout 2000 --cluster-allow-replica-migration no")?;
            source.call(index, &format!("CLUSTER SET-CONFIG-EPOCH {}", index + 1))?;
            if index < masters {
                let (first, end) = (index * SLOTS / masters, (index + 1) * SLOTS / masters);
                source.call(index, &format!("CLUSTER ADDSLOTSRANGE {first} {}", end - 1))?;
            }
            for (_, [client, bus]) in &source.servers[..index] {
                source.call(
                    index,
                    &format!("CLUSTER MEET 127.0.0.1 {} {}", client.number(), bus.number()),
                )?;
            }
        }
        for index in 0..2 * masters {
            source.wait_to_hear(index, "CLUSTER INFO", "cluster_state:ok", 1)?;
            source.wait_to_hear(index, "CLUSTER NODES", "master", 2 * masters)?;
        }
        Ok(source)
    }

    /// Gives each master of a cluster its replica, and waits until they have all been copied.
    pub fn replicate(&self) -> Result<()> {
        let masters = self.servers.len() / 2;
        for master in 0..masters {
            let order = format!("CLUSTER REPLICATE {}", self.call(master, "CLUSTER MYID")?);
            self.call(masters + master, &order)?;
        }
        (masters..2 * masters).try_for_each(|replica| {
            self.wait_to_hear(replica, "INFO replication", "master_link_status:up", 1)
        })
    }

    /// Starts a replica of a server that is no cluster, and returns its index once it has caught up.
    pub fn add_replica(&mut self, master: usize) -> Result<usize> {
        let port = self.servers[master].1[0].number();
        let replica = self.add(&format!("--cluster-enabled no --replicaof 127.0.0.1 {port}"))?;
        self.wait_to_hear(replica, "INFO replication", "master_link_status:up", 1)?;
        Ok(replica)
    }

    fn add(&mut self, flags: &str) -> Result<usize> {
        let ports = [ReservedPort::reserve()?, ReservedPort::reserve()?];
        let flags = format!("--repl-diskless-sync-delay 0 --repl-backlog-size 32mb {flags}");
        std::fs::write(self.configuration(&ports), "")?;
        self.servers.push((self.start(&ports, &flags)?, ports));
        self.flags.push(flags);
        Ok(self.servers.len() - 1)
    }

    fn configuration(&self, [client, _]: &[ReservedPort; 2]) -> PathBuf {
        self.dir.path().join(format!("server-{}.conf", client.number()))
    }

    fn start(&self, ports: &[ReservedPort; 2], flags: &str) -> Result<ChildProcess> {
        // The tests' Valkey lacks jemalloc, which is its default. Debian's Redis has installed it.
        let mut server = Command::new(&self.program);
        server.env("LD_PRELOAD", "libjemalloc.so.2");
        server.args(Some(self.configuration(ports)).filter(|file| file.exists()));
        redis_server::start(server, ports, self.dir.path(), flags)
    }

    /// A server's configuration file, which is empty at first. If it is removed, the server restarts with none.
    pub fn configuration_file(&self, server: usize) -> PathBuf {
        self.configuration(&self.servers[server].1)
    }

    /// Kills a server, and starts it again.
    pub fn restart(&mut self, server: usize) -> Result<()> {
        self.process(server).kill();
        self.servers[server].0 = self.start(&self.servers[server].1, &self.flags[server])?;
        Ok(())
    }

    /// A server's address for clients.
    pub fn address(&self, server: usize) -> String {
        self.servers[server].1[0].address().to_string()
    }

    /// Every server's.
    pub fn addresses(&self) -> Vec<String> {
        (0..self.servers.len()).map(|server| self.address(server)).collect()
    }

    /// A server's process, to kill or pause it.
    pub fn process(&mut self, server: usize) -> &mut ChildProcess {
        &mut self.servers[server].0
    }

    /// Runs a command that must succeed, on a new connection. The `words` are split at spaces.
    pub fn call(&self, server: usize, words: &str) -> Result<String> {
        let reply =
            RawClient::connect(self.address(server))?.call(&Vec::from_iter(words.split(' ')))?;
        ensure!(!reply.starts_with('-'), "`{words}` got {reply}");
        Ok(reply.into())
    }

    /// A number in a server's `INFO`.
    pub fn figure(&self, server: usize, name: &str) -> Result<u64> {
        let info = self.call(server, "INFO")?;
        let value = info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        Ok(value.context(format!("INFO has no {name}"))?.parse()?)
    }

    /// Waits until the answer to `question` has `phrase` in it so many `times`.
    pub fn wait_to_hear(
        &self,
        server: usize,
        question: &str,
        phrase: &str,
        times: usize,
    ) -> Result<()> {
        wait_for(&format!("a server to say {phrase}"), TEST_TIMEOUT, || {
            let answer = self.call(server, question)?;
            ensure!(answer.matches(phrase).count() == times, "it says {answer}");
            Ok(())
        })
    }

    /// Kills a master at a moment when its replica has every write that it has acknowledged.
    pub fn kill_without_loss(&mut self, master: usize, replica: usize) -> Result<()> {
        self.call(master, "CLIENT PAUSE 60000 WRITE")?;
        let offset = self.figure(master, "master_repl_offset")?;
        wait_for("the replica to catch up", TEST_TIMEOUT, || {
            ensure!(self.figure(replica, "master_repl_offset")? >= offset);
            Ok(())
        })?;
        self.process(master).kill();
        Ok(())
    }
}
