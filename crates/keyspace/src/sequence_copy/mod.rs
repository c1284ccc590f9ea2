//! Copying a list or a stream while clients go on changing it (`journal/1580`).
//!
//! An element has no name, and its rank changes with every push or pop before it. So the source keeps a
//! [`SequenceLag`], which is a diff without contents: where the copy has elements too many, and where it lacks some.
//! Each [`SequencePatch`] carries the present contents of some of those places.
//!
//! A stream's entries, state and side table travel as they are stored. Its groups and consumers therefore keep their
//! numbers, and a key of the side table means the same in both lanes.

mod lag;
mod patch;

pub use self::lag::{SequenceLag, SequenceProgress};
pub(crate) use self::patch::SequencePatch;
