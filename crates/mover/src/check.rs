//! What can be known before an import starts: whether the source can be followed, and what cannot be held.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use cluster::{FenceSaving, HashSlot, ImportSource, SourceShard};
use import::{ServerInfo, TopologyShard};
use rdb::{PayloadReader, RdbError};
use resp::encode_request;
use status::format;

use crate::census::{Census, Scope};
use crate::connection::{Connection, strings, text};
use crate::source::{self, BUSY_SERVER_TIMEOUT, Source};
use crate::{saver, writer};

/// How many keys are read in all, and at least of each master.
const SAMPLED_KEYS: usize = 50_000;
const MIN_SAMPLED_KEYS: usize = 500;
const KEYS_PER_STEP: usize = 250;
/// A key that takes more than this is not dumped, which would stall the master.
/// The longest string that can be held may take twice its length there.
const MAX_DUMPED_BYTES: i64 = 16 << 20;
/// A node's failover, and a worker's new connection, take well under this many seconds.
const RESUME_SECONDS: u64 = 10;
/// A cautious guess at how fast one shard is copied.
const COPY_BYTES_PER_S: u64 = 20 << 20;

/// One use of each right that a move needs.
const NEEDED_COMMANDS: [&[&str]; 8] = [
    &["PSYNC", "?", "-1"],
    &["REPLCONF", "ACK", "0"],
    &["DUMP", "any key"],
    &["CLIENT", "PAUSE", "1"],
    &["CLIENT", "KILL", "USER", "any"],
    &["ACL", "SETUSER", "any"],
    &["ACL", "DELUSER", "any"],
    &["ACL", "LIST"],
];

/// The findings on a source.
pub struct SourceCheck {
    /// The source, with no login yet.
    pub source: ImportSource,
    /// How many keys it has.
    pub keys: u64,
    /// How many of them were read.
    pub sampled_keys: u64,
    /// About how large its keys and values are, as clients wrote them.
    pub raw_bytes: u64,
    /// Why the import would stop.
    pub obstacles: BTreeSet<String>,
    /// What may stop it, or surprise after it.
    pub warnings: BTreeSet<String>,
    /// For each reason why keys cannot be held, how many were seen, and one of them.
    unfit_keys: BTreeMap<String, (usize, Vec<u8>)>,
    absent_commands: BTreeSet<String>,
}

impl SourceCheck {
    /// Finds the servers of the source that the one at `address` belongs to.
    pub fn locate(servers: &Source, address: &str) -> anyhow::Result<ImportSource> {
        let is_cluster = servers.connect(address)?.1.get::<u8>("cluster_enabled") == Some(1);
        let shards = if is_cluster {
            servers
                .topology_at(address)?
                .shards
                .iter()
                .map(TopologyShard::to_source_shard)
                .collect()
        } else {
            let known = SourceShard::new(vec![0..=HashSlot::COUNT - 1], vec![address.to_owned()]);
            let scope = Scope { servers: &known.servers, is_cluster, without: &[] };
            let verdict = Census::default().take(servers, &scope).judge(&known, None);
            verdict.master?;
            vec![verdict.shard]
        };
        let source = ImportSource {
            address: address.to_owned(),
            is_cluster,
            shards,
            sealed_login: Vec::new(),
        };
        ensure!(source.is_complete(), "some slots of the cluster at {address} have no master");
        Ok(source)
    }

    /// Examines each master, and reads a sample of its keys.
    pub fn run(servers: &Source, address: &str) -> anyhow::Result<Self> {
        let mut check = Self {
            source: Self::locate(servers, address)?,
            keys: 0,
            sampled_keys: 0,
            raw_bytes: 0,
            obstacles: BTreeSet::new(),
            warnings: BTreeSet::new(),
            unfit_keys: BTreeMap::new(),
            absent_commands: BTreeSet::new(),
        };
        let sample_size = (SAMPLED_KEYS / check.source.shards.len()).max(MIN_SAMPLED_KEYS);
        for shard in check.source.shards.clone() {
            let (mut master, _) = servers.connect_to_master(&shard.servers[0])?;
            master.timeout = BUSY_SERVER_TIMEOUT;
            if check.source.is_cluster && servers.topology_at(&master.address)?.is_resharding {
                check.obstacles.insert(
                    "Slots are moving between the source's masters. Let that end first.".into(),
                );
            }
            check_rights(&mut master)
                .context("the source's user needs all keys, and +@all or at least +@admin")?;
            check
                .obstacles
                .extend(writer::check_scripts(&mut master).err().map(|it| format!("{it:#}.")));
            let info =
                ServerInfo::parse(master.ask(&["INFO", "default", "commandstats"])?.as_bytes());
            let raw_bytes = check.sample(&mut master, info.keys(), sample_size)?;
            check.examine(&mut master, &info)?;
            check.examine_buffers(&mut master, &info, raw_bytes)?;
        }
        check.summarize();
        Ok(check)
    }

    /// About how much memory the keys would take in lanes, if none compresses.
    pub fn lane_bytes(&self, code: cluster::ErasureCode) -> u64 {
        const RECORD_OVERHEAD_BYTES: u64 = 12;
        let stored_bytes = (self.raw_bytes + self.keys * RECORD_OVERHEAD_BYTES) as f64;
        (stored_bytes * code.width() as f64 / f64::from(code.k)) as u64
    }

    /// Reads up to `most` of the master's keys, and returns about how large all `keys` are.
    fn sample(&mut self, master: &mut Connection, keys: u64, most: usize) -> anyhow::Result<u64> {
        let (mut cursor, mut seen, mut bytes) = (0, 0, 0);
        while seen < most {
            let (next, names) = source::scan(master, cursor, KEYS_PER_STEP)?;
            seen += names.len();
            let sizes = ask_each(master, &names, &["MEMORY", "USAGE"], |_, reply| {
                reply.as_integer().unwrap_or(0)
            })?;
            let (small, large): (Vec<_>, Vec<_>) =
                names.into_iter().zip(sizes).partition(|it| it.1 <= MAX_DUMPED_BYTES);
            bytes += large.iter().map(|&(_, size)| size as u64).sum::<u64>();
            let [small, large] =
                [small, large].map(|keys| Vec::from_iter(keys.into_iter().map(|(name, _)| name)));
            let mut findings =
                ask_each(master, &small, &["DUMP"], |name, reply| measure(name, reply.as_bytes()))?;
            findings.extend(ask_each(master, &large, &["TYPE"], |_, reply| {
                judge_large(&text(reply).unwrap_or_default())
            })?);
            for (name, finding) in small.into_iter().chain(large).zip(findings) {
                match finding {
                    Ok(size) => bytes += size,
                    Err(reason) => self.unfit_keys.entry(reason).or_insert((0, name)).0 += 1,
                }
            }
            cursor = next;
            if cursor == 0 {
                break;
            }
        }
        let raw_bytes = (bytes as f64 / seen.max(1) as f64 * keys as f64) as u64;
        self.keys += keys;
        self.sampled_keys += keys.min(seen as u64);
        self.raw_bytes += raw_bytes;
        Ok(raw_bytes)
    }

    fn examine(&mut self, master: &mut Connection, info: &ServerInfo) -> anyhow::Result<()> {
        for (number, keys) in info.databases().filter(|&(number, _)| number != 0) {
            let (address, keys) = (&master.address, format::count(keys as usize, "key"));
            self.obstacles.insert(format!(
                "{address} has {keys} in database {number}, and Stripewell has only database 0."
            ));
        }
        if info.get::<u64>("maxmemory") > Some(0)
            && info.get::<String>("maxmemory_policy").is_some_and(|it| it != "noeviction")
        {
            self.warnings.insert(
                "The source evicts keys when it is full. Stripewell refuses writes instead.".into(),
            );
        }
        if let Some(obstacle) = saver::foresee_obstacle(master, FenceSaving::Harmless)? {
            self.warnings.insert(format!(
                "A plain `stripewell cut-over` will refuse {}, which must stay closed after a restart: {obstacle}.",
                master.address
            ));
        }
        if info.get::<u64>("number_of_libraries") > Some(0) {
            self.warnings.insert(
                "The source has functions, which are not copied. Loading one stops the import."
                    .into(),
            );
        }
        let absent = info.used_commands().filter(|name| !commands::has_command(name.as_bytes()));
        let absent = Vec::from_iter(absent.map(|name| name.as_bytes().to_vec()));
        let touches_keys = ask_each(master, &absent, &["COMMAND", "INFO"], |_, reply| {
            let flags = reply
                .as_array()
                .and_then(|it| strings(it.first()?.as_array()?.get(2)?))
                .unwrap_or_default();
            flags.iter().any(|flag| flag == b"write" || flag == b"readonly")
        })?;
        let used = absent.iter().zip(touches_keys).filter(|&(_, touches)| touches);
        self.absent_commands
            .extend(used.map(|(name, _)| String::from_utf8_lossy(name).to_uppercase()));
        Ok(())
    }

    /// The master must buffer its writes during the copy, and keep some for a worker that resumes.
    fn examine_buffers(
        &mut self,
        master: &mut Connection,
        info: &ServerInfo,
        raw_bytes: u64,
    ) -> anyhow::Result<()> {
        let bytes_per_s =
            (info.get::<f64>("instantaneous_input_kbps").unwrap_or(0.0) * 1024.0) as u64;
        let backlog_bytes = bytes_per_s * RESUME_SECONDS;
        if info.get::<u64>("repl_backlog_size").is_some_and(|size| size < backlog_bytes) {
            self.warnings.insert(format!(
                "{} keeps too little of its stream for the import to resume after a failure, so it would be \
                 copied again. Give it and its replicas `CONFIG SET repl-backlog-size {}mb`.",
                master.address,
                (2 * backlog_bytes).div_ceil(1 << 20)
            ));
        }
        master.send_command(&["CONFIG", "GET", "client-output-buffer-limit"])?;
        let limits = master.receive(|reply| text(reply.as_array()?.get(1)?))?.unwrap_or_default();
        let limits = limits
            .split(' ')
            .skip_while(|word| !matches!(*word, "slave" | "replica"))
            .skip(1)
            .take(2);
        let least_limit =
            limits.filter_map(|word| word.parse::<u64>().ok()).filter(|&limit| limit > 0).min();
        let buffered_bytes = bytes_per_s * raw_bytes.div_ceil(COPY_BYTES_PER_S);
        if least_limit.is_some_and(|limit| limit < buffered_bytes) {
            self.warnings.insert(format!(
                "{} may drop the copy, because its writes pile up meanwhile. Give it `CONFIG SET \
                 client-output-buffer-limit \"replica {}mb 0 0\"`, if it has the memory.",
                master.address,
                (2 * buffered_bytes).div_ceil(1 << 20)
            ));
        }
        Ok(())
    }

    fn summarize(&mut self) {
        for (reason, (count, example)) in &self.unfit_keys {
            let (keys, example) = (format::count(*count, "key"), format::key(example));
            self.obstacles.insert(format!(
                "Stripewell cannot hold keys {reason}. The sample has {keys}, such as {example}."
            ));
        }
        if !self.absent_commands.is_empty() {
            self.warnings.insert(format!(
                "The source has run commands that Stripewell lacks: {}. One that writes stops the import.",
                Vec::from_iter(self.absent_commands.iter().map(String::as_str)).join(", ")
            ));
        }
    }
}

fn check_rights(master: &mut Connection) -> anyhow::Result<()> {
    let user = master.ask(&["ACL", "WHOAMI"])?;
    for command in NEEDED_COMMANDS {
        let verdict = master.ask(&[&["ACL", "DRYRUN", &user], command].concat())?;
        ensure!(verdict == "OK", "{} said {verdict:?}", master.address);
    }
    Ok(())
}

/// Pipelines `command` with each of `names` as its last word.
fn ask_each<T>(
    master: &mut Connection,
    names: &[Vec<u8>],
    command: &[&str],
    read: impl Fn(&[u8], &resp::RespReply<'_>) -> T,
) -> anyhow::Result<Vec<T>> {
    let mut requests = Vec::new();
    for name in names {
        encode_request(
            &mut requests,
            &Vec::from_iter(command.iter().map(|it| it.as_bytes()).chain([&name[..]])),
        );
    }
    master.send(&requests)?;
    names.iter().map(|name| master.expect(|reply| Some(read(name, reply)))).collect()
}

/// The size of a key with this payload, or else why it cannot be held. That is worded to follow "keys".
fn measure(name: &[u8], payload: Option<&[u8]>) -> Result<u64, String> {
    let Some(payload) = payload else { return Ok(0) };
    match PayloadReader::new(payload, usize::MAX).and_then(PayloadReader::into_value) {
        Ok(None) => Ok(0),
        Ok(Some(value)) => match value.exceeded_limit(name) {
            Some(limit) => Err(limit.to_owned()),
            None => Ok((name.len() + value.raw_bytes()) as u64),
        },
        Err(RdbError::UnsupportedType(kind)) => Err(format!("holding a {kind}")),
        Err(error) => Err(format!("that it cannot read ({error})")),
    }
}

/// The same for a key that is too large to dump, and whose size has been counted already.
fn judge_large(kind: &str) -> Result<u64, String> {
    // Each type that Stripewell has comes with the command that counts its members.
    let counter = match kind {
        "string" => return Err("with a string of over 8 MiB".to_owned()),
        "none" | "hash" | "set" | "zset" => return Ok(0),
        "list" => "llen",
        "stream" => "xlen",
        _ => kind,
    };
    if commands::has_command(counter.as_bytes()) { Ok(0) } else { Err(format!("holding a {kind}")) }
}
