//! Why a backup cannot be read.

use std::fmt;

use crate::{SlotSpan, StoreError};

/// How the text of a [`BackupError::Store`] begins. Nodes report errors as text.
pub const STORE_FAILED: &str = "the store failed";
/// The words by which the report of a lane tells that it could not be restored for want of memory.
pub const NO_MEMORY_LEFT: &str = "their nodes have no memory left";

/// Why some of a backup cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    /// The store did not answer, which says nothing of the backup.
    #[error("{STORE_FAILED}: {0}")]
    Store(#[from] StoreError),
    /// An object, with this name, is not as it was written.
    #[error("{0} {1}")]
    Object(String, ObjectFlaw),
    /// The backup may be sound, but this shows that it has another build's format.
    #[error(
        "another build of Stripewell wrote this backup: {0}. Nothing was changed: use the build that \
         wrote it"
    )]
    OtherBuild(String),
    /// No checkpoint is old enough, or there is none at all.
    #[error("the backup has no checkpoint from before that moment")]
    NoCheckpoint,
    /// The log ends before the moment that the operator was told.
    #[error("their log ends before the moment that was announced")]
    Behind,
    /// A running cluster prunes each checkpoint before the reader has finished with it.
    #[error(
        "the cluster replaces their checkpoints faster than they can be read: raise --backup-log-retention"
    )]
    Outrun,
    /// The reader lacks what the operator's command has just found, so the two do not see the same objects.
    #[error(
        "{STORE_FAILED}: it does not show what the command found in it, since {0}. Check that the \
         same store is mounted everywhere"
    )]
    OtherView(Box<BackupError>),
    /// The moment lies between two that are kept, which have these Unix times.
    #[error("the log of that moment is no longer kept")]
    #[allow(missing_docs, reason = "the variant explains them")]
    NotKept { before_us: u64, after_us: u64 },
    /// The keys take more than this many bytes, which is all that one lane may.
    #[error(
        "their keys take over {} MiB, which is all that one lane has memory for: restore into a \
         cluster with more stripes or larger nodes",
        .0 >> 20
    )]
    LaneFull(u32),
    /// A lane's log writes a few bytes to each of more pages than the reading node can spare.
    #[error(
        "their backup is not damaged, but takes more memory to read than one lane has: restore into a \
         cluster with larger nodes, or run `stripewell export` and restore its files"
    )]
    LogTooWide,
    /// A key passed the check of its source, and is beyond the limits of a lane.
    #[error("one of their keys is beyond what a lane can hold")]
    UnstorableKey,
}

/// What is wrong with an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message explains its variant")]
pub enum ObjectFlaw {
    #[error("is missing")]
    Missing,
    #[error("is truncated")]
    Truncated,
    #[error("is damaged")]
    Damaged,
    #[error("is foreign: this backup did not write it under that name")]
    Foreign,
    #[error("has the format of another build of Stripewell, which this build cannot read")]
    UnknownFormat,
    #[error("and its log do not make up a valid lane")]
    InvalidLane,
}

/// An error, with the slots that it affects.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct SlotsError {
    /// The slots, in order.
    pub slots: Vec<SlotSpan>,
    /// What is wrong with their backup.
    pub error: BackupError,
}

impl BackupError {
    /// Whether the fault is in the backup itself, so that trying again will not help.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Object(..) | Self::NoCheckpoint | Self::Behind)
    }

    /// Names the slots that this error affects.
    pub fn in_slots(self, slots: SlotSpan) -> SlotsError {
        SlotsError { slots: vec![slots], error: self }
    }
}

impl SlotsError {
    /// Joins the errors that have one cause, since a segment holds many lanes.
    pub fn merge(errors: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut merged: Vec<Self> = Vec::new();
        for next in errors {
            match merged.iter_mut().find(|it| it.error == next.error) {
                Some(same) => same.slots.extend(next.slots),
                None => merged.push(next),
            }
        }
        for Self { slots, .. } in &mut merged {
            slots.sort_unstable();
            slots.dedup_by(|next, span| {
                let joins = next.first <= span.last + 1;
                span.last = if joins { span.last.max(next.last) } else { span.last };
                joins
            });
        }
        merged
    }
}

impl fmt::Display for SlotsError {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let slots: Vec<_> = self.slots.iter().map(ToString::to_string).collect();
        write!(out, "slots {}: {}", slots.join(", "), self.error)
    }
}
