//! Keeps clients from a source's keys while Stripewell serves them.
//!
//! A pause would not do, since it would also hold the keys that are sent back. So each user loses its rules on
//! keys, and gets `NOPERM`. It keeps its password and its commands, which replicas and monitoring need.
//!
//! The rules are kept in a disabled user of the same server. So they are lost only if the fence is too, and
//! anyone can take the fence down with no other record.
//!
//! Each server saves its users in its own file, so that it is still fenced after a restart. If a master is found
//! open all the same, and has run writes, another disabled user records that until the operator has seen to it.

use crate::ServerInfo;

/// The start of the name of every user that a move makes.
pub const OWN_USER_PREFIX: &str = "stripewell-move:";
/// This and a user's name are the user that keeps its rules.
const KEEPER_PREFIX: &str = "stripewell-move:keys-of:";

/// This and a count of writes are the user that records a breach.
const BREACH_PREFIX: &str = "stripewell-move:stray-writes:";

/// The words of one command.
pub type Words = Vec<String>;

/// The commands that fence a server whose `ACL LIST` gives `users`. They may be cut short, and worked out again.
pub fn raise(users: &[String]) -> Vec<Words> {
    let fence = |(name, rules): (&str, Vec<&str>)| {
        let keeper = format!("{KEEPER_PREFIX}{name}");
        [
            set_user(&keeper, &["reset"], &rules),
            set_user(name, &["resetkeys", "clearselectors"], &[]),
        ]
    };
    let is_open =
        |(name, rules): &(&str, Vec<&str>)| !name.starts_with(OWN_USER_PREFIX) && !rules.is_empty();
    users.iter().filter_map(|line| key_rules(line)).filter(is_open).flat_map(fence).collect()
}

/// The command that records that clients may have made so many `writes` while the server was open.
pub fn record_breach(writes: u64) -> Words {
    set_user(&format!("{BREACH_PREFIX}{writes}"), &["reset"], &[])
}

/// The most writes that any recorded breach has counted.
pub fn recorded_breach(users: &[String]) -> Option<u64> {
    breach_users(users).filter_map(|name| name[BREACH_PREFIX.len()..].parse().ok()).max()
}

/// The commands that undo [`record_breach`].
pub fn forget_breaches(users: &[String]) -> Vec<Words> {
    breach_users(users).map(|name| ["ACL", "DELUSER", name].map(str::to_owned).into()).collect()
}

fn breach_users(users: &[String]) -> impl Iterator<Item = &str> {
    let names = users.iter().filter_map(|line| Some(key_rules(line)?.0));
    names.filter(|name| name.starts_with(BREACH_PREFIX))
}

/// How many of the `write_commands` a server has run since it started. Those that it refused do not count.
pub fn count_writes(statistics: &ServerInfo, write_commands: &[String]) -> u64 {
    write_commands.iter().map(|name| statistics.calls_of(name)).sum()
}

/// The commands that undo [`raise`], and forget any breach.
pub fn lower(users: &[String]) -> Vec<Words> {
    let mut commands = forget_breaches(users);
    let users = Vec::from_iter(users.iter().filter_map(|line| key_rules(line)));
    for (keeper, rules) in &users {
        let Some(name) = keeper.strip_prefix(KEEPER_PREFIX) else { continue };
        // Somebody may have deleted the user meanwhile, or given it other rules.
        if users.iter().any(|(other, present)| *other == name && present.is_empty()) {
            commands.push(set_user(name, &[], rules));
        }
        commands.push(["ACL", "DELUSER", keeper].map(str::to_owned).into());
    }
    commands
}

/// A user's name, and the words of its patterns and its selectors. Selectors come last, and have spaces in them.
fn key_rules(line: &str) -> Option<(&str, Vec<&str>)> {
    let mut words = line.strip_prefix("user ")?.split(' ');
    let (name, mut is_in_selectors) = (words.next()?, false);
    let is_kept = |word: &&str| {
        is_in_selectors |= word.starts_with('(');
        is_in_selectors || word.starts_with(['~', '%'])
    };
    Some((name, words.filter(is_kept).collect()))
}

fn set_user(name: &str, first: &[&str], rules: &[&str]) -> Words {
    [&["ACL", "SETUSER", name], first, rules].concat().into_iter().map(str::to_owned).collect()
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
                "ACL SETUSER stripewell-move:keys-of:shop reset ~cart:* %R~price:* (~log resetchannels +get)",
                "ACL SETUSER shop resetkeys clearselectors"
            ]
        );
        let fenced =
            ["user shop on #ab &* +@all", "user stripewell-move:keys-of:shop off ~cart:* -@all"];
        let fenced = fenced.map(str::to_owned);
        assert!(raise(&fenced).is_empty());
        assert_eq!(
            lines(lower(&fenced)),
            ["ACL SETUSER shop ~cart:*", "ACL DELUSER stripewell-move:keys-of:shop"]
        );
    }
}
