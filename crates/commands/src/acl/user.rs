//! One user's passwords and rights.

use sha2::{Digest, Sha256};
use subtle::{Choice, ConstantTimeEq};

use crate::failure::CommandResult;
use crate::glob::GlobPattern;
use crate::meter::RequestMeter;
use crate::statistics::CommandId;

pub const DEFAULT_USER: &str = "default";
/// No longer password fits in the request of a client that has yet to authenticate.
const MAX_PASSWORD_BYTES: usize = 16 << 10;

type PasswordHash = [u8; 32];

pub struct KeyPattern {
    pub glob: String,
    pub allows_writes: bool,
}

#[derive(Default)]
pub struct AclUser {
    pub name: String,
    pub is_enabled: bool,
    pub accepts_any_password: bool,
    pub password_hashes: Vec<PasswordHash>,
    /// Indexed by [`CommandId`].
    pub allowed_commands: Vec<bool>,
    /// The rules that led to `allowed_commands`, for showing.
    pub command_rules: Vec<String>,
    pub key_patterns: Vec<KeyPattern>,
    /// Whether the user may run every command on every key, so that nothing need be checked.
    pub is_unrestricted: bool,
}

/// SHA-256, as in Redis's ACL files.
pub fn hash_password(password: &[u8]) -> PasswordHash {
    Sha256::digest(password).into()
}

impl AclUser {
    pub fn accepts(&self, password: &[u8]) -> bool {
        let is_known = || {
            let given = hash_password(password);
            let matches = self.password_hashes.iter().map(|known| known.ct_eq(&given));
            matches.fold(Choice::from(0), |any, this| any | this).into()
        };
        (self.accepts_any_password || password.len() <= MAX_PASSWORD_BYTES && is_known())
            && self.is_enabled
    }

    pub fn may_run(&self, command: CommandId) -> bool {
        self.allowed_commands[usize::from(command)]
    }

    pub fn may_access(
        &self,
        key: &[u8],
        writes: bool,
        meter: &RequestMeter,
    ) -> CommandResult<bool> {
        for pattern in self.key_patterns.iter().filter(|it| it.allows_writes || !writes) {
            if GlobPattern::new(pattern.glob.as_bytes())?.matches(key, meter)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn flags(&self) -> Vec<&'static str> {
        let state = if self.is_enabled { "on" } else { "off" };
        [state].into_iter().chain(self.accepts_any_password.then_some("nopass")).collect()
    }

    pub fn passwords_in_hex(&self) -> Vec<String> {
        let hex = |hash: &PasswordHash| hash.iter().map(|byte| format!("{byte:02x}")).collect();
        self.password_hashes.iter().map(hex).collect()
    }

    pub fn key_rules(&self) -> Vec<String> {
        let rule =
            |it: &KeyPattern| format!("{}~{}", if it.allows_writes { "" } else { "%R" }, it.glob);
        self.key_patterns.iter().map(rule).collect()
    }

    /// The user as a line of an ACL file.
    pub fn describe(&self) -> String {
        let start = ["user", &self.name].into_iter().chain(self.flags()).map(str::to_owned);
        let passwords = self.passwords_in_hex().into_iter().map(|hash| format!("#{hash}"));
        let words =
            start.chain(passwords).chain(self.key_rules()).chain(self.command_rules.clone());
        words.collect::<Vec<_>>().join(" ")
    }
}
