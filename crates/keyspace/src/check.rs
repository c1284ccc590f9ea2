//! An audit of every invariant of the layout. It reads the whole lane, so it is for tests.

use std::collections::BTreeMap;

use crate::Halt;
use crate::block::{Block, Content, Hole, Record, Used};
use crate::header::FLOOR;
use crate::heap::{CLASSES, Heap};
use crate::index::{BUCKETS_PER_SEGMENT, Level, Piece, overflows_for};
use crate::table::Table;

/// The blocks that a walk of the heap found, by their ends. Each must be claimed once.
#[derive(Default)]
struct Census {
    used: BTreeMap<u32, Used>,
    listed: BTreeMap<u32, Hole>,
}

impl Table<'_> {
    pub fn check(&self) -> Result<(), Halt> {
        let (header, length) = (self.heap.header, self.heap.memory.length());
        assert!(header.top <= length || length == 0, "the top is within the length");
        assert_eq!(header.keys == 0, header.buckets == 0, "only keys have an index");

        let mut census = self.walk()?;
        self.check_counts(&census);
        self.claim_holes(&mut census)?;
        self.claim_directory(&mut census)?;
        for bucket in 0..header.buckets {
            self.claim_bucket(bucket, &mut census)?;
        }
        assert!(census.listed.is_empty(), "in no list: {:?}", census.listed);
        assert!(census.used.is_empty(), "not in the index: {:?}", census.used);
        Ok(())
    }

    fn walk(&self) -> Result<Census, Halt> {
        let header = self.heap.header;
        let mut census = Census::default();
        let (mut end, mut hole_above, mut hole_bytes) = (header.top, false, 0);
        while end > FLOOR {
            let block = self.heap.block(end)?;
            let span = match block {
                Block::Used(used) => {
                    assert_eq!(used.place.hole_above, hole_above, "{used:?} knows what is above");
                    census.used.insert(end, used);
                    used.place.span
                }
                Block::Hole(hole) => {
                    assert!(!hole_above && end != header.top, "{hole:?} is under a used block");
                    assert_eq!(self.heap.hole_starting(hole.span.start)?.span, hole.span);
                    census.listed.extend(hole.links.map(|_| (end, hole)));
                    hole_bytes += hole.span.size();
                    hole.span
                }
            };
            assert!(header.broom <= span.start || header.broom >= end, "the broom is in {block:?}");
            (end, hole_above) = (span.start, matches!(block, Block::Hole(_)));
        }
        assert_eq!(end, FLOOR, "the blocks tile the heap");
        assert!((FLOOR..=header.top).contains(&header.broom), "the broom is in the heap");
        assert_eq!(hole_bytes, header.hole_bytes);
        Ok(census)
    }

    fn check_counts(&self, census: &Census) {
        let mut counted = self.heap.header;
        (counted.keys, counted.expiring_keys, counted.raw_bytes, counted.record_bytes) =
            (0, 0, 0, 0);
        for used in census.used.values() {
            if let Content::Record(shape) = used.content {
                counted.keys += 1;
                counted.expiring_keys += u32::from(shape.expires_at_ms.is_some());
                counted.raw_bytes += shape.raw_bytes();
                counted.record_bytes += used.place.span.size();
            }
        }
        assert_eq!(counted, self.heap.header);
    }

    fn claim_holes(&self, census: &mut Census) -> Result<(), Halt> {
        for class in 0..CLASSES {
            let (mut previous, mut end) = (None, self.heap.first_hole(class)?);
            while end != 0 {
                let hole = census.listed.remove(&end).expect("a list leads to a listed hole, once");
                let links = hole.links.expect("it is listed");
                assert_eq!(Heap::class(hole), class, "{hole:?} is in the list for its size");
                assert!(previous.is_none_or(|end| end == links.previous), "{hole:?} links back");
                (previous, end) = (Some(end), links.next);
            }
        }
        Ok(())
    }

    fn claim_directory(&self, census: &mut Census) -> Result<(), Halt> {
        for bucket in (0..self.heap.header.buckets).step_by(BUCKETS_PER_SEGMENT as usize) {
            let segment = Piece::segment_of(bucket);
            for piece in std::iter::successors(Some(segment), |piece| piece.parent_if_eldest()) {
                census.claim_piece(piece, self.heap.start_of(piece)?);
            }
        }
        Ok(())
    }

    fn claim_bucket(&self, bucket: u32, census: &mut Census) -> Result<(), Halt> {
        let contents = self.heap.contents(bucket)?;
        assert_eq!(contents.overflows.len(), overflows_for(contents.slots.len()), "a dense chain");
        for start in contents.overflows {
            census.claim_piece(Piece { level: Level::Overflow, number: bucket }, start);
        }
        for slot in contents.slots {
            let Some(Used { place, content: Content::Record(shape) }) =
                census.used.remove(&slot.record_end)
            else {
                panic!("{slot:?} does not lead to a record of its own");
            };
            let record = Record { place, shape };
            let found = self.heap.find(self.heap.bytes(record.key())?, self.hash_of(record)?)?;
            assert_eq!(found.map(|found| found.record.place), Some(place), "its key finds it");
        }
        Ok(())
    }
}

impl Census {
    fn claim_piece(&mut self, piece: Piece, start: u32) {
        let used = self.used.remove(&(start + piece.level.size()));
        assert_eq!(used.map(|used| used.content), Some(Content::Piece(piece)), "at {start}");
    }
}
