//! Reads a payload's members a window at a time, so that a node can sort more of them than it has room to hold.
//!
//! The first window starts out with every member. Whenever it holds too much, its end is lowered to about its
//! median. The next window starts where that one has ended, and reads the payload again (`journal/2020`).

use keyspace::{Member, ValueKind, name_order};

use super::chunk::{CHUNK_BYTES, Chunk, OrderedMember};
use super::pieces::{next_piece, rewind_payload};
use super::slice::{Slice, SliceResult};
use crate::failure::BAD_PAYLOAD;
use crate::long_plan::PayloadPieces;

/// The order of one of a collection's two trees.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum TreeOrder {
    #[default]
    ByName,
    /// By score, or by expiry. The members that have neither are left out.
    ByWeight,
}

/// A member's order, and its name.
type WindowEdge = (u64, Vec<u8>);

/// The members from `start` up to, but without, `end`.
#[derive(Default)]
pub struct PayloadWindow {
    order: TreeOrder,
    start: Option<WindowEdge>,
    end: Option<WindowEdge>,
    /// Each run is sorted, and none is empty.
    runs: Vec<Chunk>,
    /// The runs that were read before the end was last lowered.
    untrimmed: Vec<Chunk>,
    held_bytes: usize,
    is_read: bool,
}

impl PayloadWindow {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn order(&self) -> TreeOrder {
        self.order
    }

    /// Whether the payload has members that are not in this window.
    pub fn is_partial(&self) -> bool {
        self.start.is_some() || self.end.is_some()
    }

    /// Does one step. It gives a run of the window's members, which may be empty, or `None` once all are given.
    pub fn step(
        &mut self,
        pieces: &mut PayloadPieces,
        slice: &Slice,
    ) -> SliceResult<Option<Chunk>> {
        // The other half is for the chunks that are being read and stored, each of which may have a long value.
        let most_bytes = slice.context.meter.limits().long_bytes / 2;
        if let Some(run) = self.untrimmed.pop() {
            self.trim(&run);
        } else if (self.held_bytes > most_bytes) && (self.runs.len() > 1) {
            self.lower_end();
        } else if !self.is_read {
            self.read_some(pieces, slice)?;
        } else {
            return Ok(self.runs.pop().inspect(|run| self.held_bytes -= run.held_bytes()));
        }
        Ok(Some(Chunk::default()))
    }

    /// Goes on to the members that follow the window, and returns whether there are any.
    pub fn advance(&mut self, pieces: &mut PayloadPieces, slice: &Slice) -> SliceResult<bool> {
        let Some(end) = self.end.take() else { return Ok(false) };
        self.rewind(self.order, pieces, slice)?;
        self.start = Some(end);
        Ok(true)
    }

    /// Goes back to the first window of an `order`.
    pub fn rewind(
        &mut self,
        order: TreeOrder,
        pieces: &mut PayloadPieces,
        slice: &Slice,
    ) -> SliceResult {
        *self = Self { order, ..Self::default() };
        rewind_payload(pieces, slice)
    }

    /// The members outside the window count towards the step's work too.
    fn read_some(&mut self, pieces: &mut PayloadPieces, slice: &Slice) -> SliceResult {
        let (mut run, mut members, mut bytes) = (Chunk::default(), 0, 0);
        let seed = slice.hash_seed();
        while (members < slice.step_members()) && (bytes < CHUNK_BYTES) {
            let Some(piece) = next_piece(pieces, slice)? else {
                self.is_read = true;
                break;
            };
            members += piece.member_count();
            bytes += piece.raw_bytes();
            for member in piece.members() {
                let expires_at_ms = member.expires_at_ms.map(|at| at.min(i64::MAX as u64));
                let member = Member { expires_at_ms, ..member };
                let order = match self.order {
                    TreeOrder::ByName => Some(name_order(member.name, seed).into()),
                    TreeOrder::ByWeight => weight_of(member, piece.kind()),
                };
                if let Some(order) = order.filter(|&order| self.contains(order, member.name)) {
                    run.push(order, member, false);
                }
            }
        }
        self.keep(run);
        // Some member comes before each end that is chosen, unless two runs have the same member.
        if self.is_read && self.end.is_some() && self.runs.is_empty() {
            return Err(BAD_PAYLOAD.into());
        }
        Ok(())
    }

    fn contains(&self, order: u64, name: &[u8]) -> bool {
        let precedes = |edge: &WindowEdge| (order, name) < (edge.0, &edge.1[..]);
        !self.start.as_ref().is_some_and(precedes) && self.end.as_ref().is_none_or(precedes)
    }

    /// Takes the upper median of the runs' medians. So the window loses a member, and keeps one.
    fn lower_end(&mut self) {
        let medians = self.runs.iter().map(|run| run.get(run.len() / 2));
        let mut medians = Vec::from_iter(medians.map(|it| (it.order, it.member.name)));
        let (_, &mut (order, name), _) = medians.select_nth_unstable(self.runs.len() / 2);
        self.end = Some((order, name.to_vec()));
        self.untrimmed = std::mem::take(&mut self.runs);
    }

    fn trim(&mut self, run: &Chunk) {
        let mut kept = Chunk::default();
        for OrderedMember { order, member, .. } in run.iter() {
            if self.contains(order, member.name) {
                kept.push(order, member, false);
            }
        }
        self.held_bytes -= run.held_bytes();
        self.keep(kept);
    }

    fn keep(&mut self, mut run: Chunk) {
        if !run.is_empty() {
            run.seal();
            self.held_bytes += run.held_bytes();
            self.runs.push(run);
        }
    }
}

/// What orders a member in the second tree of a collection of this `kind`, if it is in that tree.
pub fn weight_of(member: Member<'_>, kind: ValueKind) -> Option<u64> {
    (kind == ValueKind::SortedSet).then(|| member.sort_key().0).or(member.expires_at_ms)
}
