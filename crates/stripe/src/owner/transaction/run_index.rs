//! Which of a long transaction's runs of copies may have a page.
//!
//! Without it, each access of a transaction would cost as much as all the earlier ones (journal/1094). A short
//! transaction never builds it, and so pays nothing.

use std::cell::Cell;
use std::ops::Range;

const SLOT_COUNT: usize = 1024;

/// The indexes of the first run that has a page of some slot, and of the run after the last that does.
#[derive(Clone, Copy)]
struct RunSpan {
    start: u16,
    end: u16,
}

impl RunSpan {
    const EMPTY: Self = Self { start: u16::MAX, end: 0 };

    fn join(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }
}

pub struct RunIndex {
    /// For each page number, modulo the table's size.
    slots: Box<[Cell<RunSpan>; SLOT_COUNT]>,
    /// How many runs have been entered. While that is zero, the slots are an earlier transaction's.
    entered_runs: Cell<usize>,
}

impl RunIndex {
    pub const BYTES: usize = SLOT_COUNT * size_of::<RunSpan>();

    pub fn new() -> Self {
        Self {
            slots: Box::new([const { Cell::new(RunSpan::EMPTY) }; _]),
            entered_runs: Cell::new(0),
        }
    }

    #[inline]
    pub fn forget(&mut self) {
        self.entered_runs.set(0);
    }

    /// Enters the runs that are new since the last call. There are `run_count` by now.
    #[inline]
    pub fn update(&self, run_count: usize, pages_of: impl Fn(usize) -> Range<u32>) {
        let entered_runs = self.entered_runs.replace(run_count);
        if entered_runs == 0 {
            self.slots.iter().for_each(|slot| slot.set(RunSpan::EMPTY));
        }
        for index in entered_runs..run_count {
            let span = RunSpan { start: index as u16, end: index as u16 + 1 };
            pages_of(index).for_each(|page| self.slot(page).update(|old| old.join(span)));
        }
    }

    /// No entered run but these has any of `pages`.
    #[inline]
    pub fn candidates(&self, pages: Range<u32>) -> Range<usize> {
        let span = pages.map(|page| self.slot(page).get()).fold(RunSpan::EMPTY, RunSpan::join);
        usize::from(span.start.min(span.end))..usize::from(span.end)
    }

    #[inline]
    fn slot(&self, page: u32) -> &Cell<RunSpan> {
        &self.slots[page as usize % SLOT_COUNT]
    }
}
