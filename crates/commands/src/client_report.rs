//! A connection as `CLIENT LIST` shows it, and the filters of that command and of `CLIENT KILL`. Nodes and gateways
//! share both. The names are Valkey's.

use resp::{RequestArgs, RespVersion, parse_integer};

use crate::arg::ArgExt;
use crate::failure::SYNTAX;

/// Every flag that Valkey has. Most are never set here.
const KNOWN_FLAGS: &[u8] = b"OSMPxbtRBdcuAUreTIiEN";

/// What has passed a connection's socket, and what waits on either side of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct ConnTraffic {
    /// The input that has yet to run.
    pub input_bytes: usize,
    /// The replies that have yet to be sent.
    pub output_bytes: usize,
    /// The memory that the connection takes.
    pub held_bytes: usize,
    /// All that has been read.
    pub read_bytes: u64,
    /// All that has been written.
    pub written_bytes: u64,
}

/// What only the node that runs a connection's requests knows of it.
#[derive(Clone, Copy)]
pub struct SessionCounts {
    pub(crate) subscriptions: [usize; 3],
    /// The commands that await `EXEC`, and their memory.
    pub(crate) queue: Option<(usize, usize)>,
    pub(crate) watches: usize,
}

/// One line of `CLIENT LIST`.
#[allow(missing_docs, reason = "these are the fields of Valkey's line")]
pub struct ClientReport<'a> {
    pub id: u64,
    pub address: &'a str,
    pub name: &'a str,
    pub age_s: u64,
    pub idle_s: u64,
    /// Each flag's letter, and whether it is set.
    pub flags: &'a [(char, bool)],
    pub counts: Option<SessionCounts>,
    pub traffic: ConnTraffic,
    pub command: &'a str,
    pub user: &'a str,
    pub protocol: RespVersion,
    pub library: &'a str,
    pub library_version: &'a str,
    pub requests: u64,
}

impl ClientReport<'_> {
    /// Appends the line, with its end.
    pub fn write(&self, out: &mut String) {
        let mut line = Fields(out);
        line.number("id=", self.id).text(" addr=", self.address).text(" name=", self.name);
        line.number(" age=", self.age_s).number(" idle=", self.idle_s).text(" flags=", "");
        line.0.extend(self.set_flags());
        line.text(" db=", "0");
        if let Some(SessionCounts { subscriptions: [sub, psub, ssub], queue, watches }) =
            self.counts
        {
            let (queued, queue_bytes) =
                queue.map_or((-1, 0), |(count, bytes)| (count as i64, bytes));
            line.number(" sub=", sub).number(" psub=", psub).number(" ssub=", ssub);
            line.number(" multi=", queued)
                .number(" watch=", watches)
                .number(" multi-mem=", queue_bytes);
        }
        let traffic = self.traffic;
        // Redis counts the blocks of its list of replies.
        let blocks = traffic.output_bytes.div_ceil(16 << 10);
        line.number(" qbuf=", traffic.input_bytes).text(" obl=", "0").number(" oll=", blocks);
        line.number(" omem=", traffic.output_bytes).number(" tot-mem=", traffic.held_bytes);
        line.text(" cmd=", self.command)
            .text(" user=", self.user)
            .number(" resp=", self.protocol as u8);
        line.text(" lib-name=", self.library).text(" lib-ver=", self.library_version);
        line.number(" tot-net-in=", traffic.read_bytes)
            .number(" tot-net-out=", traffic.written_bytes);
        line.number(" tot-cmds=", self.requests).0.push('\n');
    }

    /// The line, with its end.
    pub fn line(&self) -> String {
        let mut line = String::new();
        self.write(&mut line);
        line
    }

    fn set_flags(&self) -> impl Iterator<Item = char> {
        let none = self.flags.iter().all(|&(_, is_set)| !is_set).then_some('N');
        self.flags.iter().filter_map(|&(flag, is_set)| is_set.then_some(flag)).chain(none)
    }

    fn has_flag(&self, flag: u8) -> bool {
        self.set_flags().any(|it| it == char::from(flag))
    }
}

/// Adds fields to a line. `write!` takes several times as long, and a node lists thousands of clients in one turn.
struct Fields<'a>(&'a mut String);

impl Fields<'_> {
    fn text(&mut self, name: &str, value: &str) -> &mut Self {
        self.0.push_str(name);
        self.0.push_str(value);
        self
    }

    fn number(&mut self, name: &str, value: impl itoa::Integer) -> &mut Self {
        self.text(name, itoa::Buffer::new().format(value))
    }
}

/// The connections that a `CLIENT LIST` or a `CLIENT KILL` means.
pub struct ClientFilter {
    /// Each condition, and whether it must hold or fail.
    conditions: Vec<(Condition, bool)>,
    skips_caller: bool,
    /// Whether this is `CLIENT KILL ADDRESS`, whose reply is no count.
    pub is_bare_address: bool,
}

enum Condition {
    /// In order.
    Id(Vec<u64>),
    Address(Vec<u8>),
    Ip(Vec<u8>),
    User(Vec<u8>),
    Name(Vec<u8>),
    Library(Vec<u8>),
    LibraryVersion(Vec<u8>),
    /// It has every one of these.
    Flags(Vec<u8>),
    Subscriber(bool),
    /// It is a master or a replica, which no client is here.
    Replication,
    LeastAge(u64),
    LeastIdle(u64),
}

impl ClientFilter {
    /// No request has use for more, and each is tried on every connection.
    const MAX_CONDITIONS: usize = 64;

    /// Parses a whole request of either command. The error is for the client.
    pub fn parse(args: RequestArgs<'_>) -> Result<Self, String> {
        let kills = args[1].is_keyword("kill");
        let mut filter =
            Self { conditions: Vec::new(), skips_caller: kills, is_bare_address: false };
        if kills && (args.len() == 3) {
            let conditions = vec![(Condition::Address(args[2].to_vec()), true)];
            return Ok(Self { conditions, skips_caller: false, is_bare_address: true });
        }
        let mut words = args.skip(2).iter().peekable();
        while let Some(option) = words.next() {
            let (option, value) = (option.excerpt().to_lowercase(), words.next().ok_or(SYNTAX)?);
            let (name, must_hold) =
                option.strip_prefix("not-").map_or((&*option, true), |it| (it, false));
            let condition = match name {
                "id" => {
                    let more =
                        std::iter::from_fn(|| words.next_if(|it| parse_integer(it).is_some()));
                    parse_ids([value].into_iter().chain(more), kills)?
                }
                "skipme" if must_hold && (value.is_keyword("yes") || value.is_keyword("no")) => {
                    filter.skips_caller = value.is_keyword("yes");
                    continue;
                }
                "maxage" if must_hold => Condition::LeastAge(parse_seconds(name, value)?),
                "idle" if must_hold => Condition::LeastIdle(parse_seconds(name, value)?),
                "addr" => Condition::Address(value.to_vec()),
                "ip" => Condition::Ip(value.to_vec()),
                "user" => Condition::User(value.to_vec()),
                "name" => Condition::Name(value.to_vec()),
                "lib-name" => Condition::Library(value.to_vec()),
                "lib-ver" => Condition::LibraryVersion(value.to_vec()),
                "flags" => parse_flags(value)?,
                "type" => parse_type(value)?,
                _ => return Err(SYNTAX.into()),
            };
            if filter.conditions.len() == Self::MAX_CONDITIONS {
                return Err(format!("ERR there may be at most {} filters", Self::MAX_CONDITIONS));
            }
            filter.conditions.push((condition, must_hold));
        }
        Ok(filter)
    }

    /// The users that it names.
    pub(crate) fn users(&self) -> impl Iterator<Item = &[u8]> {
        self.conditions.iter().filter_map(|(condition, _)| match condition {
            Condition::User(name) => Some(&name[..]),
            _ => None,
        })
    }

    /// Whether the connection is meant, by a request of the connection `caller`.
    pub fn matches(&self, client: &ClientReport<'_>, caller: u64) -> bool {
        !(self.skips_caller && (client.id == caller))
            && self.conditions.iter().all(|(it, must_hold)| it.holds_for(client) == *must_hold)
    }
}

impl Condition {
    fn holds_for(&self, client: &ClientReport<'_>) -> bool {
        match self {
            Self::Id(ids) => ids.binary_search(&client.id).is_ok(),
            Self::Address(address) => address == client.address.as_bytes(),
            Self::Ip(ip) => {
                let host = client.address.rsplit_once(':').map_or("", |(host, _)| host);
                ip == host.trim_matches(['[', ']']).as_bytes()
            }
            Self::User(user) => user == client.user.as_bytes(),
            Self::Name(name) => name == client.name.as_bytes(),
            Self::Library(library) => library == client.library.as_bytes(),
            Self::LibraryVersion(version) => version == client.library_version.as_bytes(),
            Self::Flags(flags) => flags.iter().all(|&flag| client.has_flag(flag)),
            Self::Subscriber(is_wanted) => client.has_flag(b'P') == *is_wanted,
            Self::Replication => false,
            Self::LeastAge(age_s) => client.age_s >= *age_s,
            Self::LeastIdle(idle_s) => client.idle_s >= *idle_s,
        }
    }
}

fn parse_ids<'a>(words: impl Iterator<Item = &'a [u8]>, kills: bool) -> Result<Condition, String> {
    let id = |word| parse_integer(word).filter(|id| !kills || (*id > 0)).map(i64::cast_unsigned);
    let error =
        if kills { "ERR client-id should be greater than 0" } else { "ERR Invalid client ID" };
    let mut ids: Vec<_> = words.map(id).collect::<Option<_>>().ok_or(error)?;
    ids.sort_unstable();
    Ok(Condition::Id(ids))
}

fn parse_seconds(option: &str, word: &[u8]) -> Result<u64, String> {
    match parse_integer(word) {
        Some(seconds @ 1..) => Ok(seconds.cast_unsigned()),
        Some(_) => Err(format!("ERR {option} should be greater than 0")),
        None => Err(format!("ERR {option} is not an integer or out of range")),
    }
}

fn parse_flags(word: &[u8]) -> Result<Condition, String> {
    if !word.iter().all(|flag| KNOWN_FLAGS.contains(flag)) {
        return Err(format!("ERR Unknown flags found in the provided filter: {}", word.excerpt()));
    }
    Ok(Condition::Flags(KNOWN_FLAGS.iter().copied().filter(|it| word.contains(it)).collect()))
}

fn parse_type(name: &[u8]) -> Result<Condition, String> {
    match &*name.excerpt().to_lowercase() {
        "normal" => Ok(Condition::Subscriber(false)),
        "pubsub" => Ok(Condition::Subscriber(true)),
        "master" | "primary" | "replica" | "slave" => Ok(Condition::Replication),
        _ => Err(format!("ERR Unknown client type '{}'", name.excerpt())),
    }
}
