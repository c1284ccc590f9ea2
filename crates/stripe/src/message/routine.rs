//! The messages that writes send, in a fixed layout.
//!
//! A parity looks at each delta several times: to prefetch what it changes, and to apply it. Serde's encoding would take a
//! tenth of the parity's time for that (`journal/854`).
//!
//! ```text
//! delta  | position: u64 | how far the stable mark is behind it: u32 | length: u32 | size: u32 | hash: u32 | extents |
//! held   | position: u64 |
//! mark   | position: u64 |
//! ```

use super::{LaneMessage, ToFollower, ToOwner};
use crate::Position;
use crate::log::file::hash;

const DELTA_HEADER_BYTES: usize = 24;

/// A delta, its acknowledgement, or the news that it is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoutineMessage<'a> {
    /// From an owner to a follower.
    Delta(StreamDelta<'a>),
    /// A follower holds every delta up to this position.
    Held(Position),
    /// Every follower does. An owner says so when it has no delta that could.
    StableMark(Position),
}

/// The next change to a lane. Its stable mark is never `u32::MAX` behind its position, since no log is so long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamDelta<'a> {
    pub(crate) position: Position,
    pub(crate) stable: Position,
    pub(crate) length: u32,
    pub(crate) hash: u32,
    pub(crate) extents: &'a [u8],
}

impl<'a> StreamDelta<'a> {
    /// The delta at `position`, after which the lane is `length` bytes long.
    #[inline]
    pub(crate) fn new(
        position: Position,
        stable: Position,
        length: u32,
        extents: &'a [u8],
    ) -> Self {
        Self { position, stable, length, hash: hash(extents, position.0), extents }
    }

    /// Whether the change itself is what its owner hashed.
    #[inline]
    pub fn is_intact(&self) -> bool {
        hash(self.extents, self.position.0) == self.hash
    }

    /// The size of the change itself.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.extents.len()
    }

    /// The change itself, which follows the header.
    #[inline]
    pub fn extents(&self) -> &'a [u8] {
        self.extents
    }

    /// The header, whose words are sent little-endian.
    #[inline]
    pub fn header(&self) -> [u64; DELTA_HEADER_BYTES / 8] {
        let join = |low: u32, high: u32| u64::from(low) | u64::from(high) << 32;
        let lag = (self.position.0 - self.stable.0) as u32;
        [self.position.0, join(lag, self.length), join(self.extents.len() as u32, self.hash)]
    }

    /// The delta at the start of `input`, and what follows it.
    #[inline(always)]
    pub fn decode(input: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (header, rest) = input.split_first_chunk::<DELTA_HEADER_BYTES>()?;
        let position = u64::from_le_bytes(*header.first_chunk()?);
        let word = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
        let stable = Position(position.checked_sub(word(2).into())?);
        let (extents, rest) = rest.split_at_checked(word(4) as usize)?;
        Some((
            Self { position: Position(position), stable, length: word(3), hash: word(5), extents },
            rest,
        ))
    }
}

impl<'a> LaneMessage<'a> {
    /// The message, if it has a fixed layout.
    #[inline]
    pub fn as_routine(&self) -> Option<RoutineMessage<'a>> {
        match *self {
            Self::ToFollower(ToFollower::Delta { position, stable, length, hash, extents }) => {
                u32::try_from(position.0.checked_sub(stable.0)?).ok()?;
                Some(RoutineMessage::Delta(StreamDelta { position, stable, length, hash, extents }))
            }
            Self::ToOwner(ToOwner::Held { position }) => Some(RoutineMessage::Held(position)),
            Self::ToFollower(ToFollower::StableMark { stable }) => {
                Some(RoutineMessage::StableMark(stable))
            }
            _ => None,
        }
    }
}

impl<'a> From<RoutineMessage<'a>> for LaneMessage<'a> {
    #[inline]
    fn from(message: RoutineMessage<'a>) -> Self {
        match message {
            RoutineMessage::Delta(StreamDelta { position, stable, length, hash, extents }) => {
                Self::ToFollower(ToFollower::Delta { position, stable, length, hash, extents })
            }
            RoutineMessage::StableMark(stable) => {
                Self::ToFollower(ToFollower::StableMark { stable })
            }
            RoutineMessage::Held(position) => Self::ToOwner(ToOwner::Held { position }),
        }
    }
}
