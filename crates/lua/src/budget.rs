//! Counting a run's work and memory.
//!
//! Only the host limits work: steps are passed on to it in small batches. Memory is limited here.

use std::cell::Cell;
use std::ops::Deref;
use std::rc::Rc;

use crate::ScriptHost;
use crate::value::LuaString;

/// The longest string. Copying or hashing one cannot be interrupted, nor can reading one token of
/// JSON, so these must take a few milliseconds at most. A key's value can be a quarter of this.
pub const MAX_STRING_BYTES: usize = 4 << 20;

const STEPS_PER_BATCH: usize = 256;
/// One step pays for copying, comparing or hashing this many bytes.
const BYTES_PER_STEP: usize = 16;
/// Pays for both allocating a block and freeing it.
const STEPS_PER_ALLOCATION: usize = 12;
/// What the allocator adds to a block.
const ALLOCATION_OVERHEAD_BYTES: usize = 16;

/// A larger block is not copied in one step when it grows.
pub const MAX_MOVED_BYTES: usize = 1 << 20;
/// So many items are moved or freed in some microseconds.
const ITEMS_PER_REST: usize = 1024;
/// No collection is made for less.
const LEAST_GARBAGE_BYTES: usize = 1 << 20;

/// Why a script was stopped. `pcall` cannot catch this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// The host ended the script, and knows why.
    Host,
    /// The script wanted more memory than it may have.
    OutOfMemory,
    /// The script wanted a string of over [`MAX_STRING_BYTES`].
    StringTooLong,
}

/// The memory accounts of a run, shared between its budget and its reservations.
struct HeldMemory {
    free_bytes: Cell<usize>,
    blocks: Cell<usize>,
}

/// Meters one run. Every operation "pays" here before it works or allocates, and fails if the run
/// must stop.
pub struct RunBudget<'a> {
    pub host: &'a mut dyn ScriptHost,
    unreported_steps: usize,
    most_bytes: usize,
    /// Garbage is collected once the run holds this much.
    collected_at_bytes: usize,
    /// An instruction does not begin with so many unreported steps. This is zero while a collection is due.
    steps_between_instructions: usize,
    memory: Rc<HeldMemory>,
}

/// Memory that is given back to its budget when this is dropped.
pub struct MemoryReservation {
    memory: Rc<HeldMemory>,
    bytes: usize,
}

impl Drop for MemoryReservation {
    fn drop(&mut self) {
        self.memory.free_bytes.update(|free| free + self.bytes);
        self.memory.blocks.update(|blocks| blocks.saturating_sub(1));
    }
}

fn steps_after_collection() -> usize {
    if probes::collects_eagerly() { 0 } else { STEPS_PER_BATCH }
}

impl<'a> RunBudget<'a> {
    pub fn new(host: &'a mut dyn ScriptHost, memory_bytes: usize) -> Self {
        let memory = HeldMemory { free_bytes: Cell::new(memory_bytes), blocks: Cell::new(0) };
        Self {
            host,
            unreported_steps: 0,
            most_bytes: memory_bytes,
            collected_at_bytes: LEAST_GARBAGE_BYTES,
            steps_between_instructions: steps_after_collection(),
            memory: Rc::new(memory),
        }
    }

    /// How many allocations the run holds.
    pub fn held_blocks(&self) -> usize {
        self.memory.blocks.get()
    }

    pub fn held_bytes(&self) -> usize {
        self.most_bytes.saturating_sub(self.memory.free_bytes.get())
    }

    /// Counts the step of an instruction. Returns whether to [report](Self::report_steps) before it begins.
    #[inline]
    pub fn count_instruction(&mut self) -> bool {
        self.unreported_steps += 1;
        self.unreported_steps >= self.steps_between_instructions
    }

    pub fn is_collection_due(&self) -> bool {
        self.steps_between_instructions == 0
    }

    /// Has the next collection come when the run has grown by half, or has used half of what it has left.
    pub fn schedule_collection(&mut self) {
        let growth_bytes = (self.held_bytes() / 2).min(self.memory.free_bytes.get() / 2);
        self.collected_at_bytes = self.held_bytes() + growth_bytes.max(LEAST_GARBAGE_BYTES);
        self.steps_between_instructions = steps_after_collection();
    }

    /// Gives back so many blocks from [`Self::allocate`], of so many bytes in all.
    pub fn refund(&mut self, bytes: usize, blocks: usize) {
        let bytes = bytes + blocks * ALLOCATION_OVERHEAD_BYTES;
        self.memory.free_bytes.update(|free| (free + bytes).min(self.most_bytes));
        self.memory.blocks.update(|held| held.saturating_sub(blocks));
    }

    #[inline]
    pub fn spend(&mut self, steps: usize) -> Result<(), StopReason> {
        self.unreported_steps += steps;
        if self.unreported_steps < STEPS_PER_BATCH { Ok(()) } else { self.report_steps() }
    }

    /// Pays for reading `text` as a number. If it is too long to be taken for one, a limit has been met.
    pub fn spend_on_number(&mut self, text: &[u8]) -> Result<(), StopReason> {
        if text.len() > crate::number::MAX_NUMBER_BYTES {
            self.host.note_limit();
        }
        self.spend(text.len())
    }

    /// Pays for one fast pass over this many bytes.
    #[inline]
    pub fn spend_on_bytes(&mut self, bytes: usize) -> Result<(), StopReason> {
        self.spend(1 + bytes / BYTES_PER_STEP)
    }

    /// Reports the steps spent since the last report to the host, which may stop the script.
    #[cold]
    pub fn report_steps(&mut self) -> Result<(), StopReason> {
        self.host.report_memory(self.held_blocks(), self.held_bytes());
        if self.held_bytes() > self.collected_at_bytes {
            self.steps_between_instructions = 0;
        }
        self.host.charge(std::mem::take(&mut self.unreported_steps))
    }

    /// Pays for a block that stays until the end of the run, unless it is [refunded](Self::refund).
    pub fn allocate(&mut self, bytes: usize) -> Result<(), StopReason> {
        let free = self.memory.free_bytes.get().checked_sub(bytes + ALLOCATION_OVERHEAD_BYTES);
        self.memory.free_bytes.set(free.ok_or(StopReason::OutOfMemory)?);
        self.memory.blocks.update(|blocks| blocks + 1);
        self.spend(STEPS_PER_ALLOCATION + bytes / BYTES_PER_STEP)
    }

    /// Pays for enlarging a block from [`Self::allocate`]. Reallocation may copy, so the old block
    /// must fit in the budget as well.
    pub fn grow(&mut self, bytes: usize, added_bytes: usize) -> Result<(), StopReason> {
        self.allocate(added_bytes)?;
        if bytes > self.memory.free_bytes.get() { Err(StopReason::OutOfMemory) } else { Ok(()) }
    }

    /// Pays for a block that may be freed before the run ends. Dropping the reservation refunds its
    /// memory.
    pub fn reserve(&mut self, bytes: usize) -> Result<MemoryReservation, StopReason> {
        self.allocate(bytes)?;
        let bytes = bytes + ALLOCATION_OVERHEAD_BYTES;
        Ok(MemoryReservation { memory: self.memory.clone(), bytes })
    }

    /// Adds to a vector that stays until the end of the run, and pays whenever it has to grow.
    #[inline]
    pub fn push<T>(&mut self, items: &mut Vec<T>, item: T) -> Result<(), StopReason> {
        if items.len() == items.capacity() {
            let (added, bytes) = (items.len().max(4), size_of_val(&items[..]));
            self.grow(bytes, added * size_of::<T>())?;
            if bytes < MAX_MOVED_BYTES {
                items.reserve_exact(added);
            } else {
                let old = std::mem::replace(items, Vec::with_capacity(2 * added));
                self.move_in_steps(old, items);
            }
        }
        items.push(item);
        Ok(())
    }

    /// Moves items, and lets the host rest meanwhile.
    #[cold]
    pub fn move_in_steps<T>(&mut self, from: impl IntoIterator<Item = T>, to: &mut impl Extend<T>) {
        let mut items = from.into_iter().peekable();
        while items.peek().is_some() {
            to.extend(items.by_ref().take(ITEMS_PER_REST));
            self.host.rest();
        }
    }

    /// Drops items, and lets the host rest meanwhile. A few long strings take as long to free as many short items.
    pub fn drop_in_steps(&mut self, items: impl IntoIterator) {
        let (mut dropped_items, mut held_at_rest) = (0, self.held_bytes());
        for item in items {
            drop(item);
            dropped_items += 1;
            let freed_bytes = held_at_rest.saturating_sub(self.held_bytes());
            if dropped_items >= ITEMS_PER_REST || freed_bytes >= MAX_MOVED_BYTES {
                self.host.rest();
                (dropped_items, held_at_rest) = (0, self.held_bytes());
            }
        }
    }

    /// Like [`Self::push`], but it takes one of the `free` indexes if there is any. Returns the item's index.
    #[inline]
    pub fn place<T>(
        &mut self,
        items: &mut Vec<T>,
        free: &mut Vec<usize>,
        item: T,
    ) -> Result<usize, StopReason> {
        let Some(index) = free.pop() else {
            return self.push(items, item).map(|()| items.len() - 1);
        };
        items[index] = item;
        Ok(index)
    }

    /// A string with a copy of these bytes.
    pub fn string(&mut self, bytes: impl AsRef<[u8]>) -> Result<LuaString, StopReason> {
        let bytes = bytes.as_ref();
        let mut buffer = StringBuilder::with_capacity(bytes.len(), self)?;
        buffer.bytes.extend_from_slice(bytes);
        Ok(buffer.finish())
    }
}

/// A string that is being built. Its whole capacity is paid for.
pub struct StringBuilder {
    bytes: Vec<u8>,
    reservation: MemoryReservation,
}

impl StringBuilder {
    /// A buffer for a string whose length is not known.
    pub fn new(budget: &mut RunBudget<'_>) -> Result<Self, StopReason> {
        Self::with_capacity(32, budget)
    }

    pub fn with_capacity(bytes: usize, budget: &mut RunBudget<'_>) -> Result<Self, StopReason> {
        if bytes > MAX_STRING_BYTES {
            return Err(StopReason::StringTooLong);
        }
        let reservation = budget.reserve(bytes + LuaString::OVERHEAD_BYTES)?;
        Ok(Self { bytes: Vec::with_capacity(bytes), reservation })
    }

    #[inline]
    pub fn append(
        &mut self,
        bytes: impl AsRef<[u8]>,
        budget: &mut RunBudget<'_>,
    ) -> Result<(), StopReason> {
        let bytes = bytes.as_ref();
        self.make_room(bytes.len(), budget)?;
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    /// Appends a copy of the buffer's own first bytes.
    pub fn append_prefix(
        &mut self,
        length: usize,
        budget: &mut RunBudget<'_>,
    ) -> Result<(), StopReason> {
        self.make_room(length, budget)?;
        self.bytes.extend_from_within(..length);
        Ok(())
    }

    #[inline]
    fn make_room(&mut self, added: usize, budget: &mut RunBudget<'_>) -> Result<(), StopReason> {
        let needed = self.bytes.len() + added;
        if needed > self.bytes.capacity() {
            let capacity = (2 * self.bytes.capacity()).min(MAX_STRING_BYTES).max(needed);
            let mut larger = Self::with_capacity(capacity, budget)?;
            larger.bytes.extend_from_slice(&self.bytes);
            *self = larger;
        }
        budget.spend_on_bytes(added)
    }

    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    pub fn finish(self) -> LuaString {
        LuaString::new(self.bytes, Some(self.reservation))
    }
}

impl Deref for StringBuilder {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}
