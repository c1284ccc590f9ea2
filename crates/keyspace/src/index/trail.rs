//! Finding out where a look-up will go, so that those bytes can be on their way to the processor.
//!
//! A look-up waits for memory three times, each wait telling where to read next. Several trails
//! that take their steps in turn share those waits.

use std::ops::Range;

use super::bucket::{HOME_SLOTS, Link, OVERFLOW_SLOTS, home_start, link_bytes};
use super::{Hash, bucket_address};
use crate::Halt;
use crate::block::{Block, Content, TRAILER_BYTES};
use crate::header::Header;

/// How many of a record's last bytes hold its trailer and, most often, its key.
const KEY_AND_TRAILER_BYTES: u32 = 48;

/// The way to one key. It is only a hint: the lane may change between its steps.
#[derive(Clone, Copy, Debug)]
pub struct Trail {
    hash: Hash,
    next: Stop,
    wants_value: bool,
}

#[derive(Clone, Copy, Debug)]
enum Stop {
    Header,
    Link { start: u32, entries: u32 },
    Trailer { end: u32 },
}

impl Trail {
    /// It ends at the key, unless it `wants_value`.
    #[inline]
    pub fn new(key: &[u8], seed: u64, wants_value: bool) -> Self {
        Self { hash: Hash::of(key, seed), next: Stop::Header, wants_value }
    }

    /// Reads what the last step fetched of `lane`, and has `fetch` start on what comes next. Tells
    /// whether there is a further step.
    #[inline]
    pub fn step(&mut self, lane: &[u8], fetch: impl FnOnce(Range<u32>)) -> bool {
        let Some((bytes, next)) = self.follow(lane) else { return false };
        fetch(bytes);
        next.map(|next| self.next = next).is_some()
    }

    #[inline]
    fn follow(&self, lane: &[u8]) -> Option<(Range<u32>, Option<Stop>)> {
        let from = |at: u32| lane.get(at as usize..);
        let to_link = |start: u32, entries| {
            Some((
                start..start.checked_add(link_bytes(entries))?,
                Some(Stop::Link { start, entries }),
            ))
        };
        match self.next {
            Stop::Header => {
                let buckets = Header::peek(lane).filter(Header::has_index)?.buckets;
                let word = |at| from(at).and_then(<[u8]>::first_chunk).copied().ok_or(Halt::Absent);
                let (bucket, _) = bucket_address(self.hash.0 as u32, buckets);
                to_link(
                    home_start(bucket, &|at| word(at).map(u32::from_le_bytes)).ok()?,
                    HOME_SLOTS,
                )
            }
            Stop::Link { start, entries } => {
                let link = Link::decode(start, from(start)?.get(..link_bytes(entries) as usize)?);
                let Some((_, end)) = link.entries_with_tag(self.hash.tag()).next() else {
                    return (link.next != 0).then(|| to_link(link.next, OVERFLOW_SLOTS))?;
                };
                let next = self.wants_value.then_some(Stop::Trailer { end });
                Some((end.checked_sub(KEY_AND_TRAILER_BYTES)?..end, next))
            }
            Stop::Trailer { end } => {
                let trailer = from(end - TRAILER_BYTES as u32)?.first_chunk()?;
                let content @ Content::Record(_) = Block::content(*trailer) else { return None };
                Some((end.checked_sub(content.size())?..end, None))
            }
        }
    }
}
