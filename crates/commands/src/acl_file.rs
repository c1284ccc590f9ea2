//! Reads users from the text of an ACL file, which has Redis's format:
//!
//! ```text
//! user shop on >sesame ~cart:* %R~price:* +@read +@write +@connection -@dangerous
//! ```
//!
//! Rules apply from left to right. One about something that Stripewell lacks, such as a channel or a
//! list command, is accepted and has no effect, so that a file written for Redis can be loaded.

use crate::acl::{AclUser, DEFAULT_USER, KeyPattern, UserTable, hash_password};
use crate::category::Category;
use crate::glob::GlobPattern;
use crate::groups::COMMAND_TABLE;
use crate::unsupported;

/// Why a file cannot be used. It never quotes a rule, since a mistyped one may be a password.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}, word {word}: {advice}")]
pub struct AclFileError {
    line: usize,
    word: usize,
    advice: &'static str,
}

impl UserTable {
    /// The one user `default`, who needs no password and may do everything.
    pub fn open() -> Self {
        Self::new(None, &[]).expect("there is no file")
    }

    /// The users of an ACL file, if there is one. With `passwords`, or with no file, `default` may do
    /// everything. Otherwise it is what the file says, and is off if the file says nothing.
    pub fn new(file: Option<&str>, passwords: &[String]) -> Result<Self, AclFileError> {
        let mut users = Vec::new();
        if file.is_none() || !passwords.is_empty() {
            let access = passwords.iter().map(|password| format!(">{password}"));
            let rules = ["on", "~*", "+@all", "nopass"].map(String::from).into_iter().chain(access);
            users.push(user_from_rules(DEFAULT_USER, rules).expect("these rules are valid"));
        }
        for (index, line) in file.unwrap_or_default().lines().enumerate() {
            let error = |word, advice| AclFileError { line: index + 1, word, advice };
            match &line.split_whitespace().collect::<Vec<_>>()[..] {
                [] => {}
                [comment, ..] if comment.starts_with('#') => {}
                ["user", DEFAULT_USER, ..] if !passwords.is_empty() => {
                    return Err(error(2, "`default` is already set up by the client password"));
                }
                ["user", name, ..] if users.iter().any(|user| user.name == *name) => {
                    return Err(error(2, "an earlier line has the same user"));
                }
                ["user", name, rules @ ..] => users.push(
                    user_from_rules(name, rules)
                        .map_err(|(rule, advice)| error(rule + 3, advice))?,
                ),
                _ => return Err(error(1, "a line must start with `user` and a name")),
            }
        }
        if users.iter().all(|user| user.name != DEFAULT_USER) {
            users.push(user_from_rules(DEFAULT_USER, ["off"]).expect("that rule is valid"));
        }
        Ok(Self::of(users))
    }
}

/// The error has the index of the rule at fault.
fn user_from_rules(
    name: &str,
    rules: impl IntoIterator<Item = impl AsRef<str>>,
) -> Result<AclUser, (usize, &'static str)> {
    let mut user = user_without_rights(name);
    for (index, rule) in rules.into_iter().enumerate() {
        apply(&mut user, rule.as_ref()).map_err(|advice| (index, advice))?;
    }
    user.is_unrestricted = user.allowed_commands.iter().all(|&is_allowed| is_allowed)
        && user.key_patterns.iter().any(|it| it.glob == "*" && it.allows_writes);
    Ok(user)
}

fn user_without_rights(name: &str) -> AclUser {
    AclUser {
        name: name.to_owned(),
        allowed_commands: vec![false; COMMAND_TABLE.all_with_subcommands().count()],
        command_rules: vec!["-@all".into()],
        ..AclUser::default()
    }
}

fn apply(user: &mut AclUser, rule: &str) -> Result<(), &'static str> {
    match rule.split_at_checked(1).unwrap_or_default() {
        (">", password) => add_password(user, hash_password(password.as_bytes())),
        ("#", hash) => add_password(user, parse_hash(hash)?),
        ("<", password) => {
            user.password_hashes.retain(|it| *it != hash_password(password.as_bytes()))
        }
        ("!", hash) => {
            let hash = parse_hash(hash)?;
            user.password_hashes.retain(|it| *it != hash);
        }
        ("~", glob) => add_keys(user, glob, true)?,
        ("%", rest) => match rest.split_once('~').map(|(kind, glob)| (kind.to_uppercase(), glob)) {
            Some((kind, glob)) if kind == "R" => add_keys(user, glob, false)?,
            Some((kind, glob)) if kind == "RW" || kind == "WR" => add_keys(user, glob, true)?,
            _ => {
                return Err("keys may be read (%R~) or read and written (~), but not only written");
            }
        },
        ("+" | "-", _) => set_commands(user, &rule.to_lowercase())?,
        ("&", _) => {}
        ("(", _) => return Err("Stripewell has no selectors: make a second user"),
        _ => apply_keyword(user, &rule.to_lowercase())?,
    }
    Ok(())
}

fn apply_keyword(user: &mut AclUser, keyword: &str) -> Result<(), &'static str> {
    match keyword {
        "on" | "off" => user.is_enabled = keyword == "on",
        "nopass" | "resetpass" => {
            user.accepts_any_password = keyword == "nopass";
            user.password_hashes.clear();
        }
        "allkeys" => add_keys(user, "*", true)?,
        "resetkeys" => user.key_patterns.clear(),
        "allcommands" => set_commands(user, "+@all")?,
        "nocommands" => set_commands(user, "-@all")?,
        "reset" => *user = user_without_rights(&user.name),
        "allchannels" | "resetchannels" | "sanitize-payload" | "skip-sanitize-payload" => {}
        _ => return Err("there is no such rule"),
    }
    Ok(())
}

fn add_password(user: &mut AclUser, hash: [u8; 32]) {
    user.accepts_any_password = false;
    user.password_hashes.retain(|known| *known != hash);
    user.password_hashes.push(hash);
}

fn parse_hash(hex: &str) -> Result<[u8; 32], &'static str> {
    let digits: Option<Vec<_>> = hex.chars().map(|digit| digit.to_digit(16)).collect();
    let digits = digits.filter(|digits| digits.len() == 64);
    let digits = digits.ok_or("a password's hash is 64 hexadecimal digits of SHA-256")?;
    Ok(std::array::from_fn(|byte| (digits[2 * byte] << 4 | digits[2 * byte + 1]) as u8))
}

fn add_keys(user: &mut AclUser, glob: &str, allows_writes: bool) -> Result<(), &'static str> {
    GlobPattern::new(glob.as_bytes()).or(Err("the pattern is too long"))?;
    user.key_patterns.push(KeyPattern { glob: glob.to_owned(), allows_writes });
    Ok(())
}

/// Applies `+` or `-` and a command, a subcommand or a category.
fn set_commands(user: &mut AclUser, rule: &str) -> Result<(), &'static str> {
    let (is_allowed, name) = (rule.starts_with('+'), &rule[1..]);
    let all = COMMAND_TABLE.all_with_subcommands();
    let commands: Vec<_> = match name.strip_prefix('@') {
        Some("all") => {
            user.command_rules.clear();
            all.collect()
        }
        Some(name) => {
            let category = Category::named(name.as_bytes()).ok_or("there is no such category")?;
            all.filter(|command| command.categories.contains(category)).collect()
        }
        None => match COMMAND_TABLE.find_by_full_name(name.as_bytes()) {
            Some(command) => command.subcommands.iter().chain([command]).collect(),
            None if unsupported::is_in_redis(name) => Vec::new(),
            None => return Err("there is no such command"),
        },
    };
    commands.iter().for_each(|it| user.allowed_commands[usize::from(it.id)] = is_allowed);
    user.command_rules.push(rule.to_owned());
    Ok(())
}
