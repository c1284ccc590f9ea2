//! What a Redis or a Valkey says in reply to `INFO`.

use std::collections::BTreeMap;
use std::str::FromStr;

use cluster::MasterIdentity;
use probes::{Rule, follows_rule};
use rdb::Dialect;

use crate::mark::{Mark, Stage};

/// The fields of a reply to `INFO`.
#[derive(Clone, Debug, Default)]
pub struct ServerInfo(BTreeMap<String, String>);

/// The history of a master's writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lineage {
    /// Its replication id.
    pub id: String,
    /// The id of the master that it has replaced, and the last offset that it got from that one.
    pub former: Option<(String, u64)>,
}

impl Lineage {
    /// The offset up to which a part with this mark has the master's writes, if it has no others.
    /// [import-checks-lineage]
    pub fn offset_of(&self, mark: &Mark) -> Option<u64> {
        let was_received =
            |last: u64| mark.position <= last || !follows_rule(Rule::ImportChecksLineage);
        let is_inherited = |(id, last): &(String, u64)| mark.history == *id && was_received(*last);
        let is_prefix = mark.history == self.id || self.former.as_ref().is_some_and(is_inherited);
        (mark.stage == Stage::Streaming && is_prefix).then_some(mark.position)
    }
}

impl ServerInfo {
    /// Reads the lines `name:value`, and ignores all others.
    pub fn parse(text: &[u8]) -> Self {
        let text = String::from_utf8_lossy(text);
        let fields = text.lines().filter_map(|line| line.split_once(':'));
        Self(fields.map(|(name, value)| (name.to_owned(), value.to_owned())).collect())
    }

    /// A field, if the server has given it in that form.
    pub fn get<T: FromStr>(&self, name: &str) -> Option<T> {
        self.0.get(name)?.parse().ok()
    }

    /// The fields whose names are `prefix` and something more, by that remainder.
    pub fn with_prefix<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.0.iter().filter_map(move |(name, value)| Some((name.strip_prefix(prefix)?, &**value)))
    }

    /// Whether the server takes writes from clients.
    pub fn is_master(&self) -> bool {
        self.0.get("role").is_some_and(|role| role == "master")
    }

    /// Whether the server only waits for its replicas before it exits.
    pub fn is_shutting_down(&self) -> bool {
        self.0.contains_key("shutdown_in_milliseconds")
    }

    /// The name that the server's process chose as it started.
    pub fn run_id(&self) -> &str {
        self.0.get("run_id").map_or("", String::as_str)
    }

    /// How many keys the server has evicted.
    pub fn evicted_keys(&self) -> u64 {
        self.get("evicted_keys").unwrap_or(0)
    }

    /// The identity of the master at `address`, which has said this.
    pub fn identity(&self, address: &str) -> MasterIdentity {
        MasterIdentity {
            address: address.to_owned(),
            run_id: self.run_id().to_owned(),
            replication_id: self.lineage().id,
            evicted_keys: self.evicted_keys(),
        }
    }

    /// A name for the master's contents, which changes whenever it may have lost a key that it had confirmed: in a
    /// restart, a failover or an eviction.
    pub fn basis(&self) -> String {
        match self.evicted_keys() {
            0 => self.lineage().id,
            evicted_keys => format!("{} less {evicted_keys}", self.lineage().id),
        }
    }

    /// Whether the server replays the transactions of its append-only file with the rights of the user `default`,
    /// and drops those that it may not run. Redis 8.8 is the oldest release that is known not to.
    pub fn replays_as_default_user(&self) -> bool {
        let is_fixed = self.version("valkey_version").is_none()
            && self.version("redis_version") >= Some((8, 8));
        (self.get::<u8>("aof_enabled") == Some(1)) && !is_fixed
    }

    /// Whether the server is writing a new append-only file, or is about to.
    pub fn is_rewriting_append_only_file(&self) -> bool {
        let is_set = |name| self.get::<u8>(name) == Some(1);
        is_set("aof_rewrite_in_progress") || is_set("aof_rewrite_scheduled")
    }

    /// How long the server's replication stream is.
    pub fn offset(&self) -> u64 {
        self.get("master_repl_offset").unwrap_or(0)
    }

    /// The history of the server's writes.
    pub fn lineage(&self) -> Lineage {
        // The server gives the first offset that it did not get, or -1.
        let last = self.get::<u64>("second_repl_offset").and_then(|first| first.checked_sub(1));
        Lineage {
            id: self.get("master_replid").unwrap_or_default(),
            former: self.get("master_replid2").zip(last),
        }
    }

    /// The address of the server's master, if it is a replica.
    pub fn master(&self) -> Option<String> {
        Some(join_address(self.0.get("master_host")?, self.0.get("master_port")?))
    }

    /// The addresses of the server's replicas. An import names no port, and so is not among them.
    pub fn replicas(&self) -> Vec<String> {
        let address = |(_, line): (&str, &str)| {
            let port = item(line, "port").filter(|&port| port != "0")?;
            Some(join_address(item(line, "ip")?, port))
        };
        self.with_prefix("slave").filter_map(address).collect()
    }

    /// Whether an import follows the server, or anything else that names no port.
    pub fn has_portless_replica(&self) -> bool {
        self.with_prefix("slave").any(|(_, line)| item(line, "port") == Some("0"))
    }

    /// How many keys each database has, if it has any.
    pub fn databases(&self) -> impl Iterator<Item = (u64, u64)> {
        let counts = |(number, line): (&str, &str)| {
            number.parse().ok().zip(item(line, "keys")?.parse().ok())
        };
        self.with_prefix("db").filter_map(counts)
    }

    /// How many keys database 0 has, with those that have expired and are not yet deleted.
    pub fn keys(&self) -> u64 {
        self.databases().find(|&(number, _)| number == 0).map_or(0, |(_, keys)| keys)
    }

    /// The commands that have succeeded since the statistics were last reset.
    pub fn used_commands(&self) -> impl Iterator<Item = &str> {
        let names = self.with_prefix("cmdstat_").map(|(name, _)| name);
        names.filter(|name| self.calls_of(name) > 0)
    }

    /// How often a command has succeeded since then.
    pub fn calls_of(&self, command: &str) -> u64 {
        let Some(line) = self.0.get(&format!("cmdstat_{command}")) else { return 0 };
        let count = |name| item(line, name).and_then(|it| it.parse::<u64>().ok()).unwrap_or(0);
        count("calls").saturating_sub(count("failed_calls"))
    }

    /// Whether a command with this subcommand has succeeded since then.
    pub fn has_run(&self, words: [&str; 2]) -> bool {
        self.calls_of(&words.join("|").to_lowercase()) > 0
    }

    /// Why an import cannot follow this server, if it cannot.
    pub fn check_version(&self) -> Result<(), String> {
        match self.version("redis_version") {
            Some((7.., _)) => Ok(()),
            _ => Err(
                "a live import needs Redis 7 or later, or Valkey, since older servers give their \
                      replicas relative times of expiry. Upgrade it, or move in from RDB files"
                    .to_owned(),
            ),
        }
    }

    /// The newest encodings that the server can restore.
    pub fn dialect(&self) -> Dialect {
        match (self.version("valkey_version"), self.version("redis_version")) {
            (Some((9.., _)), _) => Dialect::Valkey,
            (None, Some(version)) if version >= (7, 4) => Dialect::Redis,
            _ => Dialect::Common,
        }
    }

    fn version(&self, field: &str) -> Option<(u32, u32)> {
        let mut numbers = self.0.get(field)?.split('.').map(|number| number.parse().ok());
        numbers.next()?.zip(numbers.next()?)
    }
}

/// One of the items of a value such as `keys=5,expires=0`.
fn item<'a>(line: &'a str, name: &str) -> Option<&'a str> {
    line.split(',').find_map(|item| item.strip_prefix(name)?.strip_prefix('='))
}

/// Redis writes IPv6 addresses without their brackets.
pub fn join_address(host: &str, port: &str) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_beyond_what_a_promoted_replica_got_is_no_prefix_of_its_history() {
        let info = b"master_replid:new\r\nmaster_replid2:old\r\nsecond_repl_offset:101\r\n";
        let lineage = ServerInfo::parse(info).lineage();
        let offset = |stage, history: &str, position| {
            lineage.offset_of(&Mark { stage, history: history.to_owned(), position })
        };
        assert_eq!(offset(Stage::Streaming, "old", 100), Some(100));
        assert_eq!(offset(Stage::Streaming, "old", 101), None);
        assert_eq!(offset(Stage::Streaming, "new", 500), Some(500));
        assert_eq!(offset(Stage::Streaming, "other", 5), None);
        assert_eq!(offset(Stage::Copying, "new", 5), None);
    }
}
