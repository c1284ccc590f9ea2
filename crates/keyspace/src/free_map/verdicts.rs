//! What an owner has learned of the collections of a [suspect](crate::header::KeyspaceHeader::is_suspect) lane.

use std::collections::{BTreeMap, BTreeSet};

/// The last member that an audit has read, with the rank that it had then.
#[derive(Clone, Debug, Default)]
pub struct AuditPlace {
    pub rank: usize,
    pub key: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AuditVerdict {
    Sound,
    Damaged,
    #[default]
    Unfinished,
}

/// No write changes whether a collection is damaged, so all this outlives a rollback.
#[derive(Clone, Debug, Default)]
pub struct Verdicts {
    /// How far each large collection has been checked, by its number.
    pub collections: BTreeMap<u32, (AuditVerdict, AuditPlace)>,
    /// How many steps of checking requests have taken since one last had to wait.
    pub steps: u32,
    /// Whether the audit's pass has begun since the free map was reset. Otherwise it may have passed a key that a
    /// retraction has since brought back.
    pub covers_pass: bool,
    /// The packed collections that have lost their repeats, until the audit takes their names for the log.
    pub repaired_keys: BTreeSet<Vec<u8>>,
}

impl Verdicts {
    pub fn of(&self, number: u32) -> AuditVerdict {
        self.collections.get(&number).map_or(AuditVerdict::Unfinished, |&(verdict, _)| verdict)
    }

    pub fn conclude(&mut self, number: u32, verdict: AuditVerdict) {
        self.collections.insert(number, (verdict, AuditPlace::default()));
    }
}
