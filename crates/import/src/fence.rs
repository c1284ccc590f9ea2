//! Keeps clients from a source's keys while Stripewell serves them.
//!
//! A pause would not do, since it would also hold the keys that are sent back. So each user loses its rules on
//! keys, and gets `NOPERM`. It keeps its password and its commands, which replicas and monitoring need.
//!
//! The rules are kept in a disabled user of the same server. So they are lost only if the fence is too, and
//! anyone can take the fence down with no other record.

/// The start of the name of every user that a move makes.
pub const OWN_USER_PREFIX: &str = "stripewell-move:";
/// This and a user's name are the user that keeps its rules.
const KEEPER_PREFIX: &str = "stripewell-move:keys-of:";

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

/// The commands that undo [`raise`].
pub fn lower(users: &[String]) -> Vec<Words> {
    let users = Vec::from_iter(users.iter().filter_map(|line| key_rules(line)));
    let mut commands = Vec::new();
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
