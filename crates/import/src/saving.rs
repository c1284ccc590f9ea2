//! Whether a server can be made to keep its fence through a restart, and at what risk to itself.
//!
//! `ACL SAVE` writes only the users. `CONFIG REWRITE` writes every setting into a new file that everybody can read,
//! with the passwords in clear. It also repeats any user that the command line or an included file defines, and the
//! server then cannot start. Nothing shows where a user was defined.

use std::collections::BTreeMap;

use cluster::FenceSaving;

use crate::{ServerInfo, fence};

/// The settings that `CONFIG REWRITE` would write in clear.
pub const SECRET_SETTINGS: [&str; 5] =
    ["requirepass", "masterauth", "primaryauth", "tls-key-file-pass", "tls-client-key-file-pass"];
/// The setting that names the file for `ACL SAVE`.
pub const ACL_FILE_SETTING: &str = "aclfile";

/// A server that holds more cannot rewrite its append-only file within the pause of a cut-over.
const MAX_REWRITTEN_BYTES: u64 = 256 << 20;

/// How a server saves its users.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SaveMethod {
    /// It has an ACL file.
    AclFile,
    /// It has only a configuration file.
    ConfigRewrite {
        /// The first of the [`SECRET_SETTINGS`] that is set.
        secret: Option<&'static str>,
    },
}

/// Why a server does not save its users.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SaveObstacle {
    /// It was started with flags alone.
    #[error("it has neither an ACL file nor a configuration file. Give it an `aclfile`")]
    NoFile,
    /// The rewrite would expose this setting.
    #[error(
        "it has no ACL file, and CONFIG REWRITE would put its `{0}` in clear into a file that everybody on its \
         machine can read. Give it an `aclfile`, or allow that with `cut-over --rewrite-config`"
    )]
    Secret(&'static str),
    /// The rewrite would expose or repeat this user.
    #[error(
        "it has no ACL file, and CONFIG REWRITE would put the user `{0}` into a file that everybody on its machine \
         can read. If its command line or an included file defines that user too, it could not start again. Give \
         it an `aclfile`, or allow that with `cut-over --rewrite-config`"
    )]
    User(String),
    /// The append-only file cannot be rid of its transactions in time.
    #[error(
        "with a saved fence, it would drop the transactions and scripts of its append-only file at its next \
         start. The file must be rewritten first, which does not fit in the pause. Turn `appendonly` off for the \
         move, or give the applications named users and turn the user `default` off"
    )]
    AppendOnlyFile,
    /// Somebody else may have saved the fence, and to save the users now could do harm, or has failed.
    #[error(
        "its statistics have been reset, so nothing shows whether Sentinel or anybody else has saved the fence"
    )]
    Untraceable,
    /// It has tried, and failed.
    #[error("it said {0:?}. Give it an `aclfile` or a configuration file that it can write")]
    Refused(String),
}

impl SaveMethod {
    /// The method of a server that has these `settings`. If it hides them, only `ACL SAVE` is safe to try.
    pub fn of(
        settings: Option<&BTreeMap<String, String>>,
        info: &ServerInfo,
    ) -> Result<Self, SaveObstacle> {
        let Some(settings) = settings else { return Ok(Self::AclFile) };
        let is_set = |name: &str| settings.get(name).is_some_and(|value| !value.is_empty());
        if is_set(ACL_FILE_SETTING) {
            return Ok(Self::AclFile);
        }
        if info.get::<String>("config_file").is_none_or(|path| path.is_empty()) {
            return Err(SaveObstacle::NoFile);
        }
        Ok(Self::ConfigRewrite { secret: SECRET_SETTINGS.into_iter().find(|name| is_set(name)) })
    }

    /// Fails if saving a fence in this way could do more harm than the operator has `allowed`.
    pub fn check(self, users: &[String], allowed: FenceSaving) -> Result<(), SaveObstacle> {
        match self {
            Self::AclFile => Ok(()),
            _ if allowed == FenceSaving::AnyRewrite => Ok(()),
            Self::ConfigRewrite { secret: Some(name) } => Err(SaveObstacle::Secret(name)),
            Self::ConfigRewrite { secret: None } => fence::first_configured_user(users)
                .map_or(Ok(()), |it| Err(SaveObstacle::User(it.into()))),
        }
    }

    /// The secret that it writes in clear, if any.
    pub fn exposed_secret(self) -> Option<&'static str> {
        match self {
            Self::AclFile => None,
            Self::ConfigRewrite { secret } => secret,
        }
    }

    /// Whether somebody else may have saved the server's fence in this way, as Sentinel does in a failover. Another
    /// save then exposes nothing new.
    pub fn may_have_been_used(self, info: &ServerInfo, users: &[String]) -> bool {
        let has_run = info.has_run(self.command());
        fence::is_marked(users) && (has_run || fence::has_outlasted_restart(users, info))
    }

    /// The command that saves.
    pub fn command(self) -> [&'static str; 2] {
        match self {
            Self::AclFile => ["ACL", "SAVE"],
            Self::ConfigRewrite { .. } => ["CONFIG", "REWRITE"],
        }
    }
}

/// Whether the server must rewrite its append-only file between raising its fence and saving it. The new file has
/// no transaction, and nothing adds one while the fence stands.
pub fn needs_new_append_only_file(info: &ServerInfo, users: &[String]) -> bool {
    info.replays_as_default_user() && !fence::spares_default_user(users)
}

/// Fails if that rewrite is needed, and has no chance to fit in the pause of a cut-over.
pub fn check_append_only_file(info: &ServerInfo, users: &[String]) -> Result<(), SaveObstacle> {
    let is_large = info.get::<u64>("used_memory") > Some(MAX_REWRITTEN_BYTES);
    match needs_new_append_only_file(info, users) && is_large {
        true => Err(SaveObstacle::AppendOnlyFile),
        false => Ok(()),
    }
}
