//! Keeps clients from a source's keys while Stripewell serves them.
//!
//! A pause would not do, since it would also hold the keys that are sent back. So each user loses its rules on
//! keys, and gets `NOPERM`. It keeps its password and its commands, which replicas and monitoring need, but for
//! the few that change keys without naming them.
//!
//! The rules are kept in disabled users of the same server. So they are lost only if the fence is too, and
//! anyone can take the fence down with no other record.
//!
//! Each server saves its users in its own file, so that it is still fenced after a restart. If a master is found
//! open all the same, and has run writes, another disabled user records that until the operator has seen to it.

use crate::ServerInfo;

/// The start of the name of every user that a move makes.
pub const OWN_USER_PREFIX: &str = "stripewell-move:";
/// This and a user's name are the user that keeps its rules on keys.
const KEEPER_PREFIX: &str = "stripewell-move:keys-of:";
/// Its rules on commands have a keeper of their own. Somebody may give a fenced user only its keys again, and
/// the next fence must not then take the fenced commands for the original ones.
const COMMAND_KEEPER_PREFIX: &str = "stripewell-move:commands-of:";
/// The commands that change keys and name none, so that no rule on keys stops them, each with its categories.
const KEYLESS_WRITES: [(&str, [&str; 5]); 3] = [
    ("flushall", ["@all", "@keyspace", "@write", "@dangerous", "@slow"]),
    ("flushdb", ["@all", "@keyspace", "@write", "@dangerous", "@slow"]),
    ("swapdb", ["@all", "@keyspace", "@write", "@dangerous", "@fast"]),
];

/// This and a count of writes are the user that records a breach.
const BREACH_PREFIX: &str = "stripewell-move:stray-writes:";

/// The words of one command.
pub type Words = Vec<String>;

/// The commands that fence a server whose `ACL LIST` gives `users`. They may be cut short, and worked out again.
pub fn raise(users: &[String]) -> Vec<Words> {
    let mut commands = Vec::new();
    for user in parse_users(users).filter(|user| !user.name.starts_with(OWN_USER_PREFIX)) {
        let mut fence = Vec::from_iter(user.keyless_writes().map(|name| format!("-{name}")));
        if !fence.is_empty() {
            commands.push(keep(COMMAND_KEEPER_PREFIX, user.name, &user.command_rules));
        }
        if !user.key_rules.is_empty() {
            commands.push(keep(KEEPER_PREFIX, user.name, &user.key_rules));
            fence.extend(["resetkeys", "clearselectors"].map(str::to_owned));
        }
        if !fence.is_empty() {
            commands.push(set_user(user.name, &fence));
        }
    }
    commands
}

/// The command that records that clients may have made so many `writes` while the server was open.
pub fn record_breach(writes: u64) -> Words {
    set_user(&format!("{BREACH_PREFIX}{writes}"), &["reset"])
}

/// The most writes that any recorded breach has counted.
pub fn recorded_breach(users: &[String]) -> Option<u64> {
    breach_users(users).filter_map(|name| name[BREACH_PREFIX.len()..].parse().ok()).max()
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

/// The commands that undo [`raise`], and forget any breach.
pub fn lower(users: &[String]) -> Vec<Words> {
    let mut commands = forget_breaches(users);
    let users = Vec::from_iter(parse_users(users));
    // Somebody may have deleted a user meanwhile, or given it other rules.
    let find = |name| users.iter().find(|user| user.name == name);
    for keeper in &users {
        if let Some(name) = keeper.name.strip_prefix(KEEPER_PREFIX) {
            let fenced = find(name).filter(|user| user.key_rules.is_empty());
            commands.extend(fenced.map(|_| set_user(name, &keeper.key_rules)));
        } else if let Some(name) = keeper.name.strip_prefix(COMMAND_KEEPER_PREFIX) {
            commands.extend(find(name).map(|user| user.restore_commands(keeper)));
        } else {
            continue;
        }
        commands.push(delete_user(keeper.name));
    }
    commands
}

/// What a fence needs of one line of `ACL LIST`.
struct User<'a> {
    name: &'a str,
    /// The words of its patterns and its selectors.
    key_rules: Vec<&'a str>,
    /// They begin with `+@all` or `-@all`, and so replace whatever a user had.
    command_rules: Vec<&'a str>,
}

fn parse_users(lines: &[String]) -> impl Iterator<Item = User<'_>> {
    lines.iter().filter_map(|line| User::parse(line))
}

impl<'a> User<'a> {
    /// Selectors come last, and have spaces in them.
    fn parse(line: &'a str) -> Option<Self> {
        let mut words = line.strip_prefix("user ")?.split(' ');
        let mut user =
            Self { name: words.next()?, key_rules: Vec::new(), command_rules: Vec::new() };
        let mut is_in_selectors = false;
        for word in words {
            is_in_selectors |= word.starts_with('(');
            if is_in_selectors || word.starts_with(['~', '%']) {
                user.key_rules.push(word);
            } else if word.starts_with(['+', '-']) {
                user.command_rules.push(word);
            }
        }
        Some(user)
    }

    /// Those that the user may run. The last rule that covers a command decides.
    fn keyless_writes(&self) -> impl Iterator<Item = &'static str> {
        KEYLESS_WRITES.iter().filter_map(|(name, categories)| {
            let covers = |rule: &&&str| rule[1..] == **name || categories.contains(&&rule[1..]);
            self.command_rules.iter().rfind(covers)?.starts_with('+').then_some(*name)
        })
    }

    /// Gives the user its rules back word for word. If somebody has changed them meanwhile, that change stays,
    /// and the user gets only the commands that the fence took.
    fn restore_commands(&self, keeper: &Self) -> Words {
        let other_rules = |user: &Self| {
            let is_other = |rule: &&str| KEYLESS_WRITES.iter().all(|(name, _)| rule[1..] != **name);
            Vec::from_iter(user.command_rules.iter().copied().filter(is_other))
        };
        if other_rules(self) == other_rules(keeper) {
            return set_user(self.name, &keeper.command_rules);
        }
        set_user(self.name, &Vec::from_iter(keeper.keyless_writes().map(|it| format!("+{it}"))))
    }
}

fn keep(prefix: &str, name: &str, rules: &[&str]) -> Words {
    set_user(&format!("{prefix}{name}"), &[&["reset"], rules].concat())
}

fn set_user(name: &str, rules: &[impl AsRef<str>]) -> Words {
    let words = ["ACL", "SETUSER", name].into_iter().chain(rules.iter().map(AsRef::as_ref));
    words.map(str::to_owned).collect()
}

fn delete_user(name: &str) -> Words {
    ["ACL", "DELUSER", name].map(str::to_owned).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(commands: Vec<Words>) -> Vec<String> {
        commands.iter().map(|words| words.join(" ")).collect()
    }

    #[test]
    fn rules_are_kept_before_they_are_removed_and_a_second_fence_keeps_them() {
        let open =
            ["user shop on #ab ~cart:* %R~price:* &* +@all (~log resetchannels +get)".to_owned()];
        assert_eq!(
            lines(raise(&open)),
            [
                "ACL SETUSER stripewell-move:commands-of:shop reset +@all",
                "ACL SETUSER stripewell-move:keys-of:shop reset ~cart:* %R~price:* (~log resetchannels +get)",
                "ACL SETUSER shop -flushall -flushdb -swapdb resetkeys clearselectors"
            ]
        );
        let fenced = [
            "user shop on #ab &* +@all -@dangerous",
            "user stripewell-move:keys-of:shop off ~cart:* -@all",
        ];
        let fenced = fenced.map(str::to_owned);
        assert!(raise(&fenced).is_empty());
        assert_eq!(
            lines(lower(&fenced)),
            ["ACL SETUSER shop ~cart:*", "ACL DELUSER stripewell-move:keys-of:shop"]
        );
    }

    #[test]
    fn a_user_with_no_keys_is_open_for_as_long_as_it_may_flush() {
        let fence_of = |rules| lines(raise(&[format!("user ops on {rules}")])).pop();
        assert_eq!(fence_of("-@all +flushdb").unwrap(), "ACL SETUSER ops -flushdb");
        assert_eq!(fence_of("-@all +@write -@slow").unwrap(), "ACL SETUSER ops -swapdb");
        assert_eq!(fence_of("+@all -@dangerous +info"), None);
    }

    #[test]
    fn a_right_that_was_withdrawn_behind_the_fence_does_not_come_back() {
        let restored = |rules| {
            let keeper = "user stripewell-move:commands-of:ops off +@all -swapdb".to_owned();
            lines(lower(&[format!("user ops on {rules}"), keeper])).remove(0)
        };
        assert_eq!(restored("+@all -flushall -flushdb -swapdb"), "ACL SETUSER ops +@all -swapdb");
        assert_eq!(
            restored("+@all -flushall -flushdb -swapdb -keys"),
            "ACL SETUSER ops +flushall +flushdb"
        );
    }
}
