//! Users, and what each may do.

mod denials;
mod foreign_names;
mod rights;
mod user;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

pub use self::denials::{Denial, DenialContext, DenialLog, DenialReason};
pub use self::foreign_names::{is_foreign_category, is_foreign_command};
pub use self::rights::{AclRights, KeyAccess, KeyPattern};
pub use self::user::{AclUser, DEFAULT_USER, hash_password};
use crate::client_id::ClientId;

/// The user that a live import logs in as. No ACL file can name it, because of the space.
pub const IMPORT_USER: &str = "stripewell import";

/// Every user of a node. One of them is `default`.
#[derive(Clone)]
pub struct UserTable {
    listed: BTreeMap<String, Arc<AclUser>>,
    /// No command shows this user, since its passwords are derived from the cluster secret.
    pub(crate) import: Option<Arc<AclUser>>,
}

impl UserTable {
    pub(crate) fn of(users: impl IntoIterator<Item = AclUser>) -> Self {
        let listed = users.into_iter().map(|user| (user.name.clone(), Arc::new(user))).collect();
        let table = Self { listed, import: None };
        assert!(table.listed.contains_key(DEFAULT_USER));
        table
    }

    /// Whether a connection must authenticate before it can do anything.
    pub fn requires_login(&self) -> bool {
        self.anonymous().is_none()
    }

    /// Whether some user can be authenticated as without a password.
    pub fn has_open_user(&self) -> bool {
        self.iter().any(|user| user.is_enabled && user.accepts_any_password)
    }

    /// Whether a live import can log in.
    pub fn has_import_user(&self) -> bool {
        self.import.is_some()
    }

    /// The user that a new connection starts as, if any.
    pub(crate) fn anonymous(&self) -> Option<&Arc<AclUser>> {
        Some(&self.listed[DEFAULT_USER]).filter(|user| user.is_enabled && user.accepts_any_password)
    }

    pub(crate) fn get(&self, name: &[u8]) -> Option<&Arc<AclUser>> {
        self.listed.get(str::from_utf8(name).ok()?)
    }

    /// As [`Self::get`], but finds [`IMPORT_USER`] too.
    pub(crate) fn for_login(&self, name: &[u8]) -> Option<&Arc<AclUser>> {
        self.get(name).or(self.import.as_ref().filter(|user| user.name.as_bytes() == name))
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<AclUser>> {
        self.listed.values()
    }
}

pub struct AccessControl {
    pub users: UserTable,
    /// The client of the running request and its user, unless that user may do everything.
    pub restricted_caller: Option<(ClientId, Arc<AclUser>)>,
    /// A denial is logged even if its transaction is rolled back.
    pub denials: RefCell<DenialLog>,
}
