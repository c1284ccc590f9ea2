//! The tail of a stream, and the one operation by which two holders come to agree on it.
//!
//! Every holder of a stripe has every saved write, so two holders can differ only above their stable
//! marks. To **align** with another's tail, a holder undoes its own deltas down to the higher of the
//! two marks, and applies the other's from there. That is the cut of a takeover, the start of a new
//! stream, and the first step of a return.
//!
//! ```text
//! position   7   8   9   10
//! ours       ]   a   b   c        `]` is the stable mark
//! theirs         ]   b'           so we undo c and b, and apply b'
//! ```

use std::borrow::Cow;

use probes::{Rule, follows_rule};
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Position};

/// The end of one data lane's history, as one holder has it: a stable mark and the deltas above it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamTail<'a> {
    /// See [`StreamLog::author`](crate::log::StreamLog::author).
    pub(crate) author: Incarnation,
    /// See [`StreamLog::is_owner`](crate::log::StreamLog::is_owner).
    pub(crate) is_owner: bool,
    pub(crate) stable: Position,
    /// The lane's length as of the stable mark.
    pub(crate) stable_length: u32,
    #[serde(borrow)]
    pub(crate) deltas: Vec<UnsavedDelta<'a>>,
}

/// A delta above the stable mark, after which the lane is `length` bytes long.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnsavedDelta<'a> {
    pub(crate) length: u32,
    #[serde(borrow, with = "serde_bytes")]
    pub(crate) extents: Cow<'a, [u8]>,
}

/// One of two holders lacks a write that the other knows to be saved, so its pages are older than
/// they can lawfully be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamGap;

impl StreamTail<'_> {
    pub(crate) fn position(&self) -> Position {
        Position(self.stable.0 + self.deltas.len() as u64)
    }

    /// Of two tails of a lane, the one of higher rank has all that the other's readers were promised.
    pub(crate) fn rank(&self) -> (Incarnation, Position) {
        (self.author, self.position())
    }

    pub(crate) fn into_owned(self) -> StreamTail<'static> {
        let own = |UnsavedDelta { length, extents }| UnsavedDelta {
            length,
            extents: Cow::Owned(Cow::into_owned(extents)),
        };
        let Self { author, is_owner, stable, stable_length, deltas } = self;
        let deltas = deltas.into_iter().map(own).collect();
        StreamTail { author, is_owner, stable, stable_length, deltas }
    }

    /// Drops the deltas up to `stable`, which another holder knows to be saved.
    pub(crate) fn raise_stable(&mut self, stable: Position) {
        let mut saved = self.deltas.drain(..stable.0.saturating_sub(self.stable.0) as usize);
        self.stable_length = saved.next_back().map_or(self.stable_length, |it| it.length);
        self.stable = self.stable.max(stable);
    }

    /// The delta that turns a lane with this tail into one with `other`. [refuse-old-pages]
    pub(crate) fn difference(&self, other: &Self) -> Result<Vec<u8>, StreamGap> {
        let shared = self.stable.max(other.stable);
        let [Some(ours), Some(theirs)] =
            [self, other].map(|it| it.deltas.get((shared.0 - it.stable.0) as usize..))
        else {
            return if follows_rule(Rule::RefuseOldPages) {
                Err(StreamGap)
            } else {
                Ok(Vec::new())
            };
        };
        let common = ours.iter().zip(theirs).take_while(|(a, b)| a == b).count();
        let differing = ours[common..].iter().chain(&theirs[common..]);
        Ok(Vec::from_iter(differing.map(|it| &*it.extents)).concat())
    }
}
