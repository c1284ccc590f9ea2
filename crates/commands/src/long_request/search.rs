//! The steps of a long request that looks for an element in a list.

use super::input::take_ranks;
use super::slice::{Progress, Slice, SliceResult};
use crate::list_search::search_list;
use crate::long_plan::{Finding, ListSearch};

/// For each member that a step may handle, it goes over this many bytes of elements.
const BYTES_PER_STEP_MEMBER: usize = 512;

pub struct SearchJob {
    /// Its ranks are those that have yet to be searched.
    search: ListSearch,
    found: Vec<usize>,
}

impl SearchJob {
    pub fn new(search: ListSearch) -> Self {
        Self { search, found: Vec::new() }
    }

    pub fn held_bytes(&self) -> usize {
        self.search.wanted.len() + self.found.capacity() * size_of::<usize>()
    }

    pub fn step(&mut self, slice: &mut Slice) -> SliceResult<Progress> {
        let ListSearch { source, wanted, ranks, direction, count } = &mut self.search;
        let most_bytes = slice.step_members() * BYTES_PER_STEP_MEMBER;
        let goal = (*direction, *count - self.found.len());
        let (found, searched) = slice.transact(|txn, _| {
            let list = txn.keys.list(&source.key)?;
            // It has expired, or been flushed.
            if list.len() != source.length {
                return Ok(None);
            }
            search_list(&list, wanted, ranks.clone(), goal, most_bytes).map(Some)
        })?;
        self.found.extend(found);
        take_ranks(ranks, searched, *direction);
        if ranks.start < ranks.end && self.found.len() < *count {
            return Ok(Progress::Unfinished);
        }
        Ok(Progress::Prepared(Some(Finding::Ranks(std::mem::take(&mut self.found)))))
    }
}
