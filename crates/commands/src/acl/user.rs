//! One user's passwords and rights.

use sha2::{Digest, Sha256};
use subtle::{Choice, ConstantTimeEq};

use super::{AclRights, KeyAccess};
use crate::client_id::ClientId;
use crate::failure::CommandResult;
use crate::meter::RequestMeter;
use crate::pubsub::{Message, Subscriptions, TopicKind};
use crate::statistics::CommandId;

pub const DEFAULT_USER: &str = "default";
/// No longer password fits in the request of a client that has yet to authenticate.
const MAX_PASSWORD_BYTES: usize = 16 << 10;

type PasswordHash = [u8; 32];

#[derive(Default)]
pub struct AclUser {
    pub name: String,
    pub is_enabled: bool,
    pub accepts_any_password: bool,
    pub password_hashes: Vec<PasswordHash>,
    pub rights: AclRights,
    /// Further sets of rights. A request is allowed if any one set allows all of it.
    pub selectors: Vec<AclRights>,
    /// Whether the user may run every command on every key and channel, so that nothing need be checked.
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

    /// Whether the user may write `key` with one of the commands that have these `ids`.
    pub(crate) fn may_write(
        &self,
        key: &[u8],
        ids: &[CommandId],
        meter: &RequestMeter,
    ) -> CommandResult<bool> {
        if self.is_unrestricted {
            return Ok(true);
        }
        for rights in self.all_rights() {
            if rights.may_access(key, KeyAccess::Write, meter)?
                && ids.iter().any(|&id| rights.may_run(id))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the user may run a command that has no keys.
    pub(crate) fn may_run(&self, id: CommandId) -> bool {
        self.is_unrestricted || self.all_rights().any(|rights| rights.may_run(id))
    }

    pub(crate) fn may_read_all_keys(&self) -> bool {
        let mut patterns = self.all_rights().flat_map(|rights| &rights.key_patterns);
        patterns.any(|it| it.glob == "*" && it.access != KeyAccess::Write)
    }

    /// The patterns of the channels that the user may use with one of the commands that have these `ids`.
    pub(crate) fn channels_for(&self, ids: &[CommandId]) -> Vec<String> {
        let allowing = self.all_rights().filter(|rights| ids.iter().any(|&id| rights.may_run(id)));
        allowing.flat_map(|rights| rights.channel_patterns.iter().cloned()).collect()
    }

    /// Whether the user's rights cover all of a client's subscriptions.
    pub fn may_keep_topics(&self, subscriptions: &Subscriptions, client: ClientId) -> bool {
        let may_listen_to = |kind, name: &[u8]| {
            self.all_rights().any(|it| matches!(it.may_use_topic(kind, name, |_| Ok(())), Ok(true)))
        };
        TopicKind::ALL
            .into_iter()
            .all(|kind| subscriptions.topics_of(client, kind).all(|it| may_listen_to(kind, it)))
    }

    /// Whether the user may get a message of one of its subscriptions. An event shows the name of its key.
    pub fn may_receive(&self, message: &Message) -> bool {
        self.is_unrestricted
            || message
                .announced_key()
                .is_none_or(|key| self.all_rights().any(|it| it.may_read(key)))
    }

    fn all_rights(&self) -> impl Iterator<Item = &AclRights> {
        [&self.rights].into_iter().chain(&self.selectors)
    }

    pub fn flags(&self) -> Vec<&'static str> {
        let state = if self.is_enabled { "on" } else { "off" };
        [state].into_iter().chain(self.accepts_any_password.then_some("nopass")).collect()
    }

    pub fn passwords_in_hex(&self) -> Vec<String> {
        let hex = |hash: &PasswordHash| hash.iter().map(|byte| format!("{byte:02x}")).collect();
        self.password_hashes.iter().map(hex).collect()
    }

    /// The user as a line of an ACL file.
    pub fn describe(&self) -> String {
        let start = ["user", &self.name].into_iter().chain(self.flags()).map(str::to_owned);
        let passwords = self.passwords_in_hex().into_iter().map(|hash| format!("#{hash}"));
        let selectors = self.selectors.iter().map(|it| format!("({})", it.describe()));
        let words = start.chain(passwords).chain([self.rights.describe()]).chain(selectors);
        words.collect::<Vec<_>>().join(" ")
    }
}
