//! One set of rights: some commands, on some keys and channels.

use crate::failure::CommandResult;
use crate::glob::GlobPattern;
use crate::meter::RequestMeter;
use crate::pubsub::TopicKind;
use crate::statistics::CommandId;

/// What a pattern allows, or what a request does with a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyAccess {
    Read,
    /// A change that shows nothing of the value.
    Write,
    ReadWrite,
}

pub struct KeyPattern {
    pub glob: String,
    pub access: KeyAccess,
}

pub struct AclRights {
    /// Indexed by [`CommandId`].
    pub allowed_commands: Vec<bool>,
    /// The rules that led to `allowed_commands`, for showing.
    pub command_rules: Vec<String>,
    pub key_patterns: Vec<KeyPattern>,
    pub channel_patterns: Vec<String>,
}

impl AclRights {
    pub fn allows_everything(&self) -> bool {
        self.allowed_commands.iter().all(|&is_allowed| is_allowed)
            && self.has_all_channels()
            && self
                .key_patterns
                .iter()
                .any(|it| it.glob == "*" && it.access == KeyAccess::ReadWrite)
    }

    pub fn may_run(&self, command: CommandId) -> bool {
        self.allowed_commands[usize::from(command)]
    }

    pub fn may_access(
        &self,
        key: &[u8],
        access: KeyAccess,
        meter: &RequestMeter,
    ) -> CommandResult<bool> {
        let is_enough = |it: &&KeyPattern| it.access == access || it.access == KeyAccess::ReadWrite;
        for pattern in self.key_patterns.iter().filter(is_enough) {
            if GlobPattern::new(pattern.glob.as_bytes())?.matches(key, meter)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `key` may be read, asked outside any request.
    pub fn may_read(&self, key: &[u8]) -> bool {
        let covers = |it: &KeyPattern| -> CommandResult<bool> {
            GlobPattern::new(it.glob.as_bytes())?.matches_within(key, |_| Ok(()))
        };
        let mut readable = self.key_patterns.iter().filter(|it| it.access != KeyAccess::Write);
        readable.any(|it| matches!(covers(it), Ok(true)))
    }

    fn has_all_channels(&self) -> bool {
        self.channel_patterns.iter().any(|glob| glob == "*")
    }

    /// As in Redis, a subscription's pattern must be the very text of a rule. `charge` is told of the work.
    pub fn may_use_topic(
        &self,
        kind: TopicKind,
        name: &[u8],
        charge: impl Fn(usize) -> CommandResult + Copy,
    ) -> CommandResult<bool> {
        for glob in self.channel_patterns.iter().map(String::as_bytes) {
            let is_allowed = match kind {
                TopicKind::Pattern => glob == b"*" || glob == name,
                _ => GlobPattern::new(glob)?.matches_within(name, charge)?,
            };
            if is_allowed {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn channel_rules(&self) -> Vec<String> {
        self.channel_patterns.iter().map(|glob| format!("&{glob}")).collect()
    }

    pub fn key_rules(&self) -> Vec<String> {
        let rule = |KeyPattern { glob, access }: &KeyPattern| match access {
            KeyAccess::Read => format!("%R~{glob}"),
            KeyAccess::Write => format!("%W~{glob}"),
            KeyAccess::ReadWrite => format!("~{glob}"),
        };
        self.key_patterns.iter().map(rule).collect()
    }

    /// The rights as rules of an ACL file.
    pub fn describe(&self) -> String {
        [self.key_rules(), self.channel_rules(), self.command_rules.clone()].concat().join(" ")
    }
}
