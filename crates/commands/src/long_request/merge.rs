//! A merge of sorted runs of members. Unlike a sort, it can stop after any member.

use super::chunk::{Chunk, OrderedMember};

/// Members come out by their order, then by their names, and then by the numbers of their runs.
#[derive(Default)]
pub struct Merge {
    runs: Vec<Run>,
    /// A binary heap of the runs that have members, with the least at its root. The library's cannot look into
    /// the runs to break a tie.
    heap: Vec<RunHead>,
    held_bytes: usize,
}

#[derive(Default)]
struct Run {
    chunk: Chunk,
    next: usize,
}

#[derive(Clone, Copy)]
struct RunHead {
    order: u64,
    run: usize,
}

impl Merge {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes + self.runs.len() * size_of::<(Run, RunHead)>()
    }

    /// Adds a run of members that are in any order.
    pub fn add_run(&mut self, chunk: Chunk) {
        self.fill_run(self.runs.len(), chunk);
    }

    /// Gives more members to a run that is new or has none left. None may come before one that has been taken.
    pub fn fill_run(&mut self, run: usize, mut chunk: Chunk) {
        if chunk.is_empty() {
            return;
        }
        chunk.seal();
        self.held_bytes += chunk.held_bytes();
        self.heap.push(RunHead { order: chunk.get(0).order, run });
        self.runs.resize_with(self.runs.len().max(run + 1), Run::default);
        self.runs[run] = Run { chunk, next: 0 };
        let mut index = self.heap.len() - 1;
        while index > 0 && self.precedes(index, (index - 1) / 2) {
            self.heap.swap(index, (index - 1) / 2);
            index = (index - 1) / 2;
        }
    }

    /// The next member, and its run.
    #[inline]
    pub fn peek(&self) -> Option<(OrderedMember<'_>, usize)> {
        self.heap.first().map(|head| (self.head_of(head.run), head.run))
    }

    /// Takes the next members, until they fill a chunk.
    pub fn take(&mut self, most_members: usize) -> Chunk {
        let mut chunk = Chunk::default();
        while !chunk.is_full(most_members)
            && let Some((next, _)) = self.peek()
        {
            chunk.push(next.order, next.member, next.has_twin);
            self.advance();
        }
        chunk
    }

    /// Drops the next member, and returns whether its run has none left.
    #[inline]
    pub fn advance(&mut self) -> bool {
        let run = &mut self.runs[self.heap[0].run];
        run.next += 1;
        let is_spent = run.next == run.chunk.len();
        if is_spent {
            self.held_bytes -= std::mem::take(run).chunk.held_bytes();
            self.heap.swap_remove(0);
        } else {
            self.heap[0].order = run.chunk.get(run.next).order;
        }
        let mut parent = 0;
        loop {
            let mut child = 2 * parent + 1;
            child += usize::from(child + 1 < self.heap.len() && self.precedes(child + 1, child));
            if child >= self.heap.len() || self.precedes(parent, child) {
                return is_spent;
            }
            self.heap.swap(parent, child);
            parent = child;
        }
    }

    #[inline]
    fn head_of(&self, run: usize) -> OrderedMember<'_> {
        self.runs[run].chunk.get(self.runs[run].next)
    }

    /// Compares two places of the heap.
    #[inline]
    fn precedes(&self, one: usize, other: usize) -> bool {
        let (one, other) = (self.heap[one], self.heap[other]);
        if one.order != other.order {
            return one.order < other.order;
        }
        (self.head_of(one.run).member.name, one.run)
            < (self.head_of(other.run).member.name, other.run)
    }
}
