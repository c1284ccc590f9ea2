//! Reads users from the text of an ACL file, which has Redis's format:
//!
//! ```text
//! user shop on >sesame ~cart:* %R~price:* +@read +@write +@connection -@dangerous
//! ```
//!
//! Rules apply from left to right. One about something that Stripewell lacks, such as a module's
//! command, is accepted and has no effect, so that a file written for Redis can be loaded.

use crate::acl::{
    AclRights, AclUser, DEFAULT_USER, IMPORT_USER, KeyAccess, KeyPattern, UserTable, hash_password,
    is_foreign_category, is_foreign_command,
};
use crate::category::Category;
use crate::glob::GlobPattern;
use crate::groups::COMMAND_TABLE;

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
            let rules =
                ["on", "~*", "&*", "+@all", "nopass"].map(String::from).into_iter().chain(access);
            users.push(user_from_rules(DEFAULT_USER, rules).expect("these rules are valid"));
        }
        for (index, line) in file.unwrap_or_default().lines().enumerate() {
            let error = |word, advice| AclFileError { line: index + 1, word, advice };
            // An editor may show this as two lines, of which a comment would silently hide the second.
            if let Some((before, _)) = line.trim().split_once('\r') {
                let word = before.split_whitespace().count();
                return Err(error(word, "a line must end with LF or CRLF, and not with CR alone"));
            }
            match &line.split_whitespace().collect::<Vec<_>>()[..] {
                [] => {}
                [comment, ..] if comment.starts_with('#') => {}
                words if let Some((index, advice)) = find_ambiguous_word(words) => {
                    return Err(error(index + 1, advice));
                }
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

    /// Admits the processes of a live import, which give one of `passwords` and may do nothing else.
    pub fn with_import_user(mut self, passwords: &[String]) -> Self {
        let access = passwords.iter().map(|password| format!(">{password}"));
        let rules = ["on", "+stripewell|import"].map(String::from).into_iter().chain(access);
        self.import =
            Some(user_from_rules(IMPORT_USER, rules).expect("these rules are valid").into());
        self
    }
}

/// The index of the first word that could have been meant in two ways, and what to do about it.
fn find_ambiguous_word(words: &[&str]) -> Option<(usize, &'static str)> {
    const QUOTES: &[char] = &['"', '\'', '‘', '’', '“', '”'];
    let doubt_about = |word: &str| {
        let value = match word.strip_prefix(['>', '<']) {
            Some(password) => password,
            None => word.split_once(['~', '&']).map_or(word, |(_, glob)| glob),
        };
        if value.strip_prefix(QUOTES).is_some_and(|rest| rest.ends_with(QUOTES)) {
            // Redis keeps quotes in an ACL file, and removes them from the same line in redis.conf.
            Some("remove the quotes, or if they are part of a password, give its SHA-256 after `#`")
        } else if word.contains(['\u{200b}', '\u{2060}', '\u{feff}']) {
            Some("it has an invisible character")
        } else if word == ">" {
            Some("the password is missing")
        } else {
            None
        }
    };
    words.iter().enumerate().find_map(|(index, word)| Some((index, doubt_about(word)?)))
}

/// The error has the index of the rule at fault.
fn user_from_rules(
    name: &str,
    rules: impl IntoIterator<Item = impl AsRef<str>>,
) -> Result<AclUser, (usize, &'static str)> {
    let mut draft = UserDraft::new(name);
    let mut last_index = 0;
    for (index, rule) in rules.into_iter().enumerate() {
        draft.apply(rule.as_ref()).map_err(|advice| (index, advice))?;
        last_index = index;
    }
    draft.finish().map_err(|advice| (last_index, advice))
}

/// A user, some of whose rules have been applied.
#[derive(Default)]
struct UserDraft {
    user: AclUser,
    rights: RightsDraft,
    /// The selector whose closing bracket has yet to come.
    open_selector: Option<RightsDraft>,
}

impl UserDraft {
    fn new(name: &str) -> Self {
        Self { user: AclUser { name: name.to_owned(), ..AclUser::default() }, ..Self::default() }
    }

    fn apply(&mut self, rule: &str) -> Result<(), &'static str> {
        if let Some(selector) = self.open_selector.take() {
            return self.apply_to_selector(selector, rule);
        }
        let user = &mut self.user;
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
            ("(", first_rule) => self.apply_to_selector(RightsDraft::default(), first_rule)?,
            _ => match &*rule.to_lowercase() {
                keyword @ ("on" | "off") => user.is_enabled = keyword == "on",
                keyword @ ("nopass" | "resetpass") => {
                    user.accepts_any_password = keyword == "nopass";
                    user.password_hashes.clear();
                }
                "reset" => *self = Self::new(&user.name),
                "sanitize-payload" | "skip-sanitize-payload" => {}
                "clearselectors" => user.selectors.clear(),
                _ => self.rights.apply(rule)?,
            },
        }
        Ok(())
    }

    fn apply_to_selector(
        &mut self,
        mut selector: RightsDraft,
        word: &str,
    ) -> Result<(), &'static str> {
        let rule = word.strip_suffix(')').unwrap_or(word);
        if !rule.is_empty() {
            selector.apply(rule)?;
        }
        if word.ends_with(')') {
            self.user.selectors.push(selector.finish());
        } else {
            self.open_selector = Some(selector);
        }
        Ok(())
    }

    fn finish(self) -> Result<AclUser, &'static str> {
        if self.open_selector.is_some() {
            return Err("a selector lacks its closing bracket");
        }
        let rights = self.rights.finish();
        Ok(AclUser { is_unrestricted: rights.allows_everything(), rights, ..self.user })
    }
}

/// A set of rights, some of whose rules have been applied.
#[derive(Default)]
struct RightsDraft {
    rights: AclRights,
    /// Whether Valkey's rules on databases leave out database 0, which is the only one here.
    lacks_database: bool,
}

impl RightsDraft {
    fn apply(&mut self, rule: &str) -> Result<(), &'static str> {
        let rights = &mut self.rights;
        match rule.split_at_checked(1).unwrap_or_default() {
            ("~", glob) => add_keys(rights, glob, KeyAccess::ReadWrite)?,
            ("%", rest) => {
                let (letters, glob) = rest.split_once('~').unwrap_or_default();
                let access = match &*letters.to_uppercase() {
                    "R" => KeyAccess::Read,
                    "W" => KeyAccess::Write,
                    "RW" | "WR" => KeyAccess::ReadWrite,
                    _ => return Err("keys may be read (%R~), written (%W~), or both (~)"),
                };
                add_keys(rights, glob, access)?;
            }
            ("+" | "-", _) => set_commands(rights, &rule.to_lowercase())?,
            ("&", glob) => add_channels(rights, glob)?,
            _ => self.apply_keyword(&rule.to_lowercase())?,
        }
        Ok(())
    }

    fn apply_keyword(&mut self, keyword: &str) -> Result<(), &'static str> {
        let rights = &mut self.rights;
        match keyword {
            "allkeys" => add_keys(rights, "*", KeyAccess::ReadWrite)?,
            "resetkeys" => rights.key_patterns.clear(),
            "allcommands" => set_commands(rights, "+@all")?,
            "nocommands" => set_commands(rights, "-@all")?,
            "allchannels" => add_channels(rights, "*")?,
            "resetchannels" => rights.channel_patterns.clear(),
            "alldbs" => self.lacks_database = false,
            "resetdbs" => self.lacks_database = true,
            _ if let Some(list) = keyword.strip_prefix("db=") => {
                let numbers: Result<Vec<u32>, _> = list.split(',').map(str::parse).collect();
                let numbers = numbers.or(Err("databases are listed by number, as in db=0,1"))?;
                self.lacks_database = !numbers.contains(&0);
            }
            _ => return Err("there is no such rule"),
        }
        Ok(())
    }

    fn finish(mut self) -> AclRights {
        // Rights to other databases must give none to this one, in whatever order the rules came.
        if self.lacks_database {
            for rule in ["resetkeys", "-@keyspace", "-@read", "-@write", "-select"] {
                self.apply(rule).expect("these rules are valid");
            }
        }
        self.rights
    }
}

fn add_password(user: &mut AclUser, hash: [u8; 32]) {
    user.accepts_any_password = false;
    user.password_hashes.retain(|known| *known != hash);
    user.password_hashes.push(hash);
}

fn parse_hash(hex: &str) -> Result<[u8; 32], &'static str> {
    let digits: Option<Vec<_>> = hex.chars().map(|digit| digit.to_digit(16)).collect();
    let digits = digits.filter(|digits| digits.len() == 64);
    let digits = digits.ok_or("a password's hash is 64 hexadecimal digits of SHA-256, and a comment needs a line of its own")?;
    Ok(std::array::from_fn(|byte| (digits[2 * byte] << 4 | digits[2 * byte + 1]) as u8))
}

fn add_keys(rights: &mut AclRights, glob: &str, access: KeyAccess) -> Result<(), &'static str> {
    GlobPattern::new(glob.as_bytes()).or(Err("the pattern is too long"))?;
    // As in Redis, the rights to one pattern add up.
    match rights.key_patterns.iter_mut().find(|it| it.glob == glob) {
        Some(known) if known.access == access => {}
        Some(known) => known.access = KeyAccess::ReadWrite,
        None => rights.key_patterns.push(KeyPattern { glob: glob.to_owned(), access }),
    }
    Ok(())
}

fn add_channels(rights: &mut AclRights, glob: &str) -> Result<(), &'static str> {
    GlobPattern::new(glob.as_bytes()).or(Err("the pattern is too long"))?;
    if !rights.channel_patterns.iter().any(|known| known == glob) {
        rights.channel_patterns.push(glob.to_owned());
    }
    Ok(())
}

impl Default for AclRights {
    /// No command, key or channel.
    fn default() -> Self {
        Self {
            allowed_commands: vec![false; COMMAND_TABLE.all_with_subcommands().count()],
            command_rules: vec!["-@all".into()],
            key_patterns: Vec::new(),
            channel_patterns: Vec::new(),
        }
    }
}

/// Applies `+` or `-` and a command, a subcommand or a category.
fn set_commands(rights: &mut AclRights, rule: &str) -> Result<(), &'static str> {
    let is_allowed = rule.starts_with('+');
    // `+select|N` allows one database, and 0 is the only one here.
    let name = if rule == "+select|0" { "select" } else { &rule[1..] };
    let all = COMMAND_TABLE.all_with_subcommands();
    let commands: Vec<_> = match name.strip_prefix('@') {
        Some("all") => {
            rights.command_rules.clear();
            all.collect()
        }
        Some(name) => match Category::named(name.as_bytes()) {
            Some(category) => all.filter(|command| command.categories.contains(category)).collect(),
            None if is_foreign_category(name) => Vec::new(),
            None => return Err("there is no such category"),
        },
        None => match COMMAND_TABLE.find_by_full_name(name.as_bytes()) {
            // `CLUSTERSCAN` shows the same keys, and a file from Redis cannot name it.
            Some(scan) if rule == "-scan" => {
                COMMAND_TABLE.find(b"clusterscan").into_iter().chain([scan]).collect()
            }
            Some(command) => command.subcommands.iter().chain([command]).collect(),
            None if is_foreign_command(name) || rule.starts_with("+select|") => Vec::new(),
            None => return Err("there is no such command or subcommand"),
        },
    };
    commands.iter().for_each(|it| rights.allowed_commands[usize::from(it.id)] = is_allowed);
    rights.command_rules.push(rule.to_owned());
    Ok(())
}
