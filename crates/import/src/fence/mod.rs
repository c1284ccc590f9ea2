//! Keeps clients from a source while Stripewell serves them.
//!
//! A pause would not do, since it would also hold the keys that are sent back. So each user loses its rules on
//! keys and channels, and gets `NOPERM`. It keeps its password and its commands, which replicas and monitoring
//! need, but for the few that reach keys without naming them.
//!
//! The rules are kept in disabled users of the same server. So they are lost only if the fence is too, and the
//! fence can be taken down with no other record. Another disabled user names the job that the fence belongs to.

use cluster::{ClusterMap, ImportJob, ImportPhase};

use crate::ServerInfo;

/// The start of the name of every user that a move makes.
pub const OWN_USER_PREFIX: &str = "stripewell-move:";
/// This and a user's name are the user that keeps its rules on keys.
const KEEPER_PREFIX: &str = "stripewell-move:keys-of:";
/// Its rules on commands have a keeper of their own. Somebody may give a fenced user only its keys again, and
/// the next fence must not then take the fenced commands for the original ones.
const COMMAND_KEEPER_PREFIX: &str = "stripewell-move:commands-of:";
/// So have its channels.
const CHANNEL_KEEPER_PREFIX: &str = "stripewell-move:channels-of:";
/// This and a job's name are the user that marks that job's fence. Its patterns are addresses of the job's nodes.
const JOB_PREFIX: &str = "stripewell-move:job:";
/// This and a count of writes, or 0 for an unknown count, are the user that records stray writes. The map records
/// them too, but a node may die before its finding is there.
const BREACH_PREFIX: &str = "stripewell-move:stray-writes:";
/// One of these users shows that the server's file may have the fence.
const SAVED: &str = "stripewell-move:saved";
const SAVED_WITH_SECRETS: &str = "stripewell-move:saved-with-secrets";
/// This and a run id are the user that names the process in which the fence was first raised.
const PROCESS_PREFIX: &str = "stripewell-move:raised-in:";

/// Sentinels find each other and agree on the master through this channel.
const SENTINEL_CHANNEL: &str = "&__sentinel__:hello";
const DEFAULT_USER: &str = "default";
/// Enough to find a living node of a cluster that serves.
const MAX_NAMED_NODES: usize = 16;

/// A command that no rule on keys stops, with its categories.
type KeylessCommand = (&'static str, &'static [&'static str]);

const KEYLESS_WRITES: [KeylessCommand; 3] = [
    ("flushall", &["@all", "@keyspace", "@write", "@dangerous", "@slow"]),
    ("flushdb", &["@all", "@keyspace", "@write", "@dangerous", "@slow"]),
    ("swapdb", &["@all", "@keyspace", "@write", "@dangerous", "@fast"]),
];
/// `DBSIZE` is left to monitoring, which has the same figure from `INFO`.
const KEYLESS_READS: [KeylessCommand; 3] = [
    ("keys", &["@all", "@keyspace", "@read", "@dangerous", "@slow"]),
    ("scan", &["@all", "@keyspace", "@read", "@slow"]),
    ("randomkey", &["@all", "@keyspace", "@read", "@slow"]),
];
/// Rules that allow no write.
const HARMLESS_GRANTS: [&str; 6] =
    ["+@read", "+@connection", "+@pubsub", "+@transaction", "+info", "+ping"];
/// The commands in which a client waits for a key.
const WAITS: [&str; 10] = [
    "blpop",
    "brpop",
    "brpoplpush",
    "blmove",
    "blmpop",
    "bzpopmin",
    "bzpopmax",
    "bzmpop",
    "xread",
    "xreadgroup",
];

/// The words of one command.
pub type Words = Vec<String>;

/// The job for which a fence is raised or lowered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FenceClaim {
    /// The cluster's id, and the version at which the job began.
    name: String,
    /// The client addresses of some of the cluster's nodes.
    nodes: Vec<String>,
    /// Whether a fence with no name may be this job's. Release 0.2.0 named none.
    owns_unnamed: bool,
}

/// A server has a fence that another job has raised.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{server} was closed by another move, whose cluster may be serving its clients. If that is over, open it with \
     `stripewell go-back --lose-unsent-writes --from {server}`"
)]
pub struct ForeignFence {
    /// The server's address.
    pub server: String,
}

impl FenceClaim {
    /// The claim of the map's `job`.
    pub fn new(map: &ClusterMap, job: &ImportJob) -> Self {
        let step = map.members.len().div_ceil(MAX_NAMED_NODES).max(1);
        let members = map.members.values().step_by(step);
        Self {
            name: format!("{}{}", job_prefix(map), job.began.0),
            nodes: members.map(|member| member.profile.client_address.clone()).collect(),
            owns_unnamed: !matches!(job.phase, ImportPhase::Checking | ImportPhase::Following),
        }
    }

    /// Fails if the `server` with these `users` has a fence that is not this job's.
    pub fn check(&self, server: &str, users: &[String]) -> Result<(), ForeignFence> {
        let is_foreign = job_marks(users).any(|mark| mark.name != self.name)
            || (is_unnamed(users) && !self.owns_unnamed);
        if is_foreign { Err(ForeignFence { server: server.to_owned() }) } else { Ok(()) }
    }
}

fn job_prefix(map: &ClusterMap) -> String {
    format!("{JOB_PREFIX}{:x}-", map.cluster.0)
}

fn job_marks(users: &[String]) -> impl Iterator<Item = User<'_>> {
    parse_users(users).filter(|user| user.name.starts_with(JOB_PREFIX))
}

fn is_unnamed(users: &[String]) -> bool {
    parse_users(users).any(|user| user.kept_user().is_some()) && job_marks(users).next().is_none()
}

/// The addresses of some nodes of each cluster that has fenced the server, but for the cluster of this `map`.
pub fn nodes_of_other_clusters(users: &[String], map: Option<&ClusterMap>) -> Vec<String> {
    let is_other = |mark: &User<'_>| map.is_none_or(|map| !mark.name.starts_with(&job_prefix(map)));
    let patterns = job_marks(users).filter(is_other).flat_map(|mark| mark.key_rules);
    patterns.map(|pattern| pattern.trim_start_matches('~').to_owned()).collect()
}

/// Whether the cluster of this `map` has fenced the server, or may have. Release 0.2.0 did not name its fences,
/// and a cluster that was formed anew from a backup has only its addresses in common with the one that did.
pub fn may_be_fenced_by(users: &[String], map: &ClusterMap) -> bool {
    let is_member = |pattern: &&str| {
        map.members.values().any(|it| it.profile.client_address == pattern.trim_start_matches('~'))
    };
    let is_ours = |mark: User<'_>| {
        mark.name.starts_with(&job_prefix(map)) || mark.key_rules.iter().any(is_member)
    };
    is_unnamed(users) || job_marks(users).any(is_ours)
}

/// The commands that fence a server whose `ACL LIST` gives `users`. They may be cut short, and worked out again.
pub fn raise(users: &[String], claim: &FenceClaim) -> Vec<Words> {
    let mut commands = Vec::new();
    if is_unnamed(users) {
        commands.push(mark_saved(true));
    }
    if job_marks(users).next().is_none() {
        let nodes = claim.nodes.iter().map(|address| format!("~{address}"));
        commands.push(set_user(&claim.name, &Vec::from_iter(nodes)));
    }
    for user in parse_users(users).filter(User::is_fenceable) {
        let keeper_of =
            |prefix| parse_users(users).find(|it| it.kept_user() == Some((prefix, user.name)));
        let mut fence = Vec::from_iter(user.keyless_commands().map(|name| format!("-{name}")));
        if !fence.is_empty() {
            let rules = match keeper_of(COMMAND_KEEPER_PREFIX) {
                Some(keeper) => user.unfenced_commands(&keeper),
                None => user.command_rules.iter().map(|&rule| rule.to_owned()).collect(),
            };
            commands.push(keep(COMMAND_KEEPER_PREFIX, user.name, &rules));
        }
        if user.has_channels() {
            let kept = keeper_of(CHANNEL_KEEPER_PREFIX).unwrap_or_default().channel_rules();
            commands.push(keep(
                CHANNEL_KEEPER_PREFIX,
                user.name,
                &join_rules(&kept, &user.channels),
            ));
            fence.push("resetchannels".to_owned());
            fence.extend(user.may_be_sentinel().then(|| SENTINEL_CHANNEL.to_owned()));
        }
        if !user.key_rules.is_empty() {
            let kept = keeper_of(KEEPER_PREFIX).unwrap_or_default().key_rules;
            commands.push(keep(KEEPER_PREFIX, user.name, &join_rules(&kept, &user.key_rules)));
            fence.extend(["resetkeys", "clearselectors"].map(str::to_owned));
        }
        if !fence.is_empty() {
            commands.push(set_user(user.name, &fence));
        }
    }
    commands
}

/// Whether some client may change a key.
pub fn admits_writes(users: &[String]) -> bool {
    parse_users(users).any(|user| user.is_fenceable() && user.may_write())
}

/// Whether some client may read or change a key.
pub fn admits_clients(users: &[String]) -> bool {
    admits_writes(users)
        || parse_users(users).any(|it| it.is_fenceable() && !it.key_rules.is_empty())
}

/// Whether the fence leaves the user `default` as it is. Nobody can log in as that user if it is off, and a
/// server may need its rights to replay its append-only file.
pub fn spares_default_user(users: &[String]) -> bool {
    parse_users(users).any(|user| (user.name == DEFAULT_USER) && !user.is_fenceable())
}

/// A user that has a name or a password, and is none of the move's own.
pub(crate) fn first_configured_user(users: &[String]) -> Option<&str> {
    let mut theirs = parse_users(users).filter(|user| !user.name.starts_with(OWN_USER_PREFIX));
    theirs.find(|user| (user.name != DEFAULT_USER) || user.has_password).map(|user| user.name)
}

/// The commands that end those connections of a `CLIENT LIST` which a new fence does not stop. Redis 7.0 serves a
/// waiting client with no second look at its rights, a tracking client serves itself from its cache, and a user
/// that is off keeps the connections that it has.
pub fn end_unfenced_connections(client_list: &str, users: &[String]) -> Vec<Words> {
    let spares_default = spares_default_user(users);
    let order_for = |line: &str| {
        let field = |name| line.split(' ').find_map(|it| it.strip_prefix(name)).unwrap_or_default();
        // A client that a pause holds has the flag of a waiting one too, but is refused once the pause ends.
        let is_waiting = field("flags=").contains('b') && WAITS.contains(&field("cmd="));
        let is_tracking = field("flags=").contains('t');
        let is_spared = spares_default && (field("user=") == DEFAULT_USER);
        let order = ["CLIENT", "KILL", "ID", field("id=")].map(str::to_owned);
        (is_waiting || is_tracking || is_spared).then(|| order.into())
    };
    client_list.lines().filter_map(order_for).collect()
}

/// How many writes have passed a fence, as far as that is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Breach(pub Option<u64>);

/// The breach that one look at a server shows. It has run so many `writes` since it started, and the `expected`
/// ones are accounted for, if it has been watched since the last look.
///
/// A master that is found open has no such account. It may have restarted several times, and kept writes from
/// each, so only an empty one is known to hold nothing of value.
pub fn find_breach(
    info: &ServerInfo,
    users: &[String],
    writes: u64,
    expected: Option<u64>,
) -> Option<Breach> {
    match expected {
        _ if !info.is_master() => None,
        Some(expected) if writes >= expected => {
            (writes > expected).then(|| Breach(Some(writes - expected)))
        }
        // A count that has fallen has been reset.
        _ => (admits_writes(users) && (info.keys() + writes > 0)).then_some(Breach(None)),
    }
}

/// The command that records a breach.
pub fn record_breach(breach: Breach) -> Words {
    set_user(&format!("{BREACH_PREFIX}{}", breach.0.unwrap_or(0)), &["reset"])
}

/// The largest breach that the server has a record of.
pub fn recorded_breach(users: &[String]) -> Option<Breach> {
    let counts = breach_users(users).filter_map(|name| name[BREACH_PREFIX.len()..].parse().ok());
    counts.max().map(|count: u64| Breach(Some(count).filter(|&count| count > 0)))
}

/// The commands that undo [`record_breach`].
pub fn forget_breaches(users: &[String]) -> Vec<Words> {
    breach_users(users).map(delete_user).collect()
}

fn breach_users(users: &[String]) -> impl Iterator<Item = &str> {
    parse_users(users).map(|user| user.name).filter(|name| name.starts_with(BREACH_PREFIX))
}

/// How many of the `write_commands` a server has run since it started. Those that it refused do not count.
pub fn count_writes(statistics: &ServerInfo, write_commands: &[String]) -> u64 {
    write_commands.iter().map(|name| statistics.calls_of(name)).sum()
}

/// The command that records that the fence is about to be saved, perhaps in a file `with_secrets`.
pub fn mark_saved(with_secrets: bool) -> Words {
    set_user(if with_secrets { SAVED_WITH_SECRETS } else { SAVED }, &["reset"])
}

/// The command that undoes [`mark_saved`].
pub fn unmark_saved() -> Words {
    ["ACL", "DELUSER", SAVED, SAVED_WITH_SECRETS].map(str::to_owned).into()
}

/// If the server's file may have the fence, whether that file has the server's secrets too.
pub fn saved_with_secrets(users: &[String]) -> Option<bool> {
    let has = |name| parse_users(users).any(|user| user.name == name);
    // Release 0.2.0 saved every fence, whatever the file came to hold.
    if has(SAVED_WITH_SECRETS) || is_unnamed(users) {
        Some(true)
    } else {
        has(SAVED).then_some(false)
    }
}

/// The command that names the server's process in its fence, unless some process is named already.
pub fn mark_process(users: &[String], info: &ServerInfo) -> Option<Words> {
    let name = format!("{PROCESS_PREFIX}{}", info.run_id());
    marked_process(users).is_none().then(|| set_user(&name, &["reset"]))
}

/// Whether the fence is older than the server's process, and so has come from a file.
pub fn has_outlasted_restart(users: &[String], info: &ServerInfo) -> bool {
    marked_process(users).is_some_and(|run_id| run_id != info.run_id())
}

fn marked_process(users: &[String]) -> Option<&str> {
    parse_users(users).find_map(|user| user.name.strip_prefix(PROCESS_PREFIX))
}

/// Whether some job has begun to fence the server.
pub fn is_marked(users: &[String]) -> bool {
    job_marks(users).next().is_some() || is_unnamed(users)
}

/// The commands that give every user its rights back.
pub fn lower(users: &[String]) -> Vec<Words> {
    let users = Vec::from_iter(parse_users(users));
    let restore = |keeper: &User<'_>| {
        // Somebody may have deleted a user meanwhile, or given it other rules.
        let (prefix, name) = keeper.kept_user()?;
        let user = users.iter().find(|user| user.name == name)?;
        match prefix {
            KEEPER_PREFIX => user.key_rules.is_empty().then(|| set_user(name, &keeper.key_rules)),
            CHANNEL_KEEPER_PREFIX => {
                (!user.has_channels()).then(|| set_user(name, &keeper.channel_rules()))
            }
            _ => Some(set_user(name, &user.unfenced_commands(keeper))),
        }
    };
    users.iter().filter_map(restore).collect()
}

/// The commands that delete what is left of a fence after [`lower`].
pub fn forget(users: &[String]) -> Vec<Words> {
    let is_left = |user: &User<'_>| {
        let is_mark = [JOB_PREFIX, BREACH_PREFIX, SAVED, PROCESS_PREFIX]
            .iter()
            .any(|it| user.name.starts_with(it));
        is_mark || user.kept_user().is_some()
    };
    parse_users(users).filter(is_left).map(|user| delete_user(user.name)).collect()
}

/// What a fence needs of one line of `ACL LIST`.
#[derive(Default)]
struct User<'a> {
    name: &'a str,
    is_on: bool,
    has_password: bool,
    /// The words of its patterns and its selectors.
    key_rules: Vec<&'a str>,
    channels: Vec<&'a str>,
    /// They begin with `+@all` or `-@all`, and so replace whatever a user had.
    command_rules: Vec<&'a str>,
}

fn parse_users(lines: &[String]) -> impl Iterator<Item = User<'_>> {
    lines.iter().filter_map(|line| User::parse(line))
}

fn keyless_commands() -> impl Iterator<Item = &'static KeylessCommand> {
    KEYLESS_WRITES.iter().chain(&KEYLESS_READS)
}

impl<'a> User<'a> {
    /// Selectors come last, and have spaces in them.
    fn parse(line: &'a str) -> Option<Self> {
        let mut words = line.strip_prefix("user ")?.split(' ');
        let mut user = Self { name: words.next()?, ..Self::default() };
        let mut is_in_selectors = false;
        for word in words {
            is_in_selectors |= word.starts_with('(');
            if is_in_selectors || word.starts_with(['~', '%']) {
                user.key_rules.push(word);
            } else if word.starts_with(['+', '-']) {
                user.command_rules.push(word);
            } else if word.starts_with('&') {
                user.channels.push(word);
            }
            user.is_on |= word == "on";
            user.has_password |= word.starts_with('#');
        }
        Some(user)
    }

    fn is_fenceable(&self) -> bool {
        !self.name.starts_with(OWN_USER_PREFIX) && (self.is_on || (self.name != DEFAULT_USER))
    }

    /// If this is a keeper, its prefix and the name of the user whose rules it keeps.
    fn kept_user(&self) -> Option<(&'static str, &'a str)> {
        let prefixes = [KEEPER_PREFIX, COMMAND_KEEPER_PREFIX, CHANNEL_KEEPER_PREFIX];
        prefixes.into_iter().find_map(|prefix| Some((prefix, self.name.strip_prefix(prefix)?)))
    }

    fn has_channels(&self) -> bool {
        self.channels.iter().any(|&pattern| pattern != SENTINEL_CHANNEL)
    }

    fn channel_rules(&self) -> Vec<&'a str> {
        [&["resetchannels"], &self.channels[..]].concat()
    }

    fn may_be_sentinel(&self) -> bool {
        self.channels.iter().any(|&pattern| match pattern.strip_suffix('*') {
            Some(start) => SENTINEL_CHANNEL.starts_with(start),
            None => pattern == SENTINEL_CHANNEL,
        })
    }

    /// The last rule that covers a command decides.
    fn may_run(&self, (name, categories): &KeylessCommand) -> bool {
        let covers = |rule: &&&str| (rule[1..] == **name) || categories.contains(&&rule[1..]);
        self.command_rules.iter().rfind(covers).is_some_and(|rule| rule.starts_with('+'))
    }

    /// It errs on the side of yes, as for a selector or a single command that is granted.
    fn may_write(&self) -> bool {
        let has_selector = self.key_rules.iter().any(|rule| rule.starts_with('('));
        let has_keys = self.key_rules.iter().any(|rule| !rule.starts_with("%R~"));
        let latest = self.command_rules.iter().rev();
        let mut in_force = latest.take_while(|rule| !["-@all", "-@write"].contains(rule));
        let has_commands =
            in_force.any(|rule| rule.starts_with('+') && !HARMLESS_GRANTS.contains(rule));
        has_selector
            || (has_keys && has_commands)
            || KEYLESS_WRITES.iter().any(|it| self.may_run(it))
    }

    /// Those that the user may run.
    fn keyless_commands(&self) -> impl Iterator<Item = &'static str> {
        keyless_commands().filter(|command| self.may_run(command)).map(|&(name, _)| name)
    }

    /// The rules that the user had, word for word. If somebody has changed them meanwhile, that change stays,
    /// and the user gets only the commands that the fence took.
    fn unfenced_commands(&self, keeper: &Self) -> Vec<String> {
        let other_rules = |user: &Self| {
            let is_other = |rule: &&str| keyless_commands().all(|(name, _)| rule[1..] != **name);
            Vec::from_iter(user.command_rules.iter().copied().filter(is_other))
        };
        if other_rules(self) == other_rules(keeper) {
            return keeper.command_rules.iter().map(|&rule| rule.to_owned()).collect();
        }
        let present = self.command_rules.iter().map(|&rule| rule.to_owned());
        present.chain(keeper.keyless_commands().map(|name| format!("+{name}"))).collect()
    }
}

/// The `kept` rules on keys or channels, with those that somebody has `added` to the fenced user.
fn join_rules<'a>(kept: &[&'a str], added: &[&'a str]) -> Vec<&'a str> {
    let (mut patterns, mut selectors) = (Vec::new(), Vec::new());
    for words in [kept, added] {
        let end = words.iter().position(|word| word.starts_with('(')).unwrap_or(words.len());
        for &pattern in &words[..end] {
            patterns.extend((!patterns.contains(&pattern)).then_some(pattern));
        }
        for selector in words[end..].chunk_by(|_, next| !next.starts_with('(')) {
            selectors.extend((!selectors.contains(&selector)).then_some(selector));
        }
    }
    // A server refuses any pattern after one that covers everything.
    if let Some(all) = ["~*", "&*"].into_iter().find(|all| patterns.contains(all)) {
        patterns.retain(|&rule| (rule == all) || (rule == "resetchannels"));
    }
    [patterns, selectors.concat()].concat()
}

fn keep(prefix: &str, name: &str, rules: &[impl AsRef<str>]) -> Words {
    let rules = Vec::from_iter(["reset"].into_iter().chain(rules.iter().map(AsRef::as_ref)));
    set_user(&format!("{prefix}{name}"), &rules)
}

fn set_user(name: &str, rules: &[impl AsRef<str>]) -> Words {
    let words = ["ACL", "SETUSER", name].into_iter().chain(rules.iter().map(AsRef::as_ref));
    words.map(str::to_owned).collect()
}

fn delete_user(name: &str) -> Words {
    ["ACL", "DELUSER", name].map(str::to_owned).into()
}

#[cfg(test)]
mod tests;
