//! Frees the tables and closures that a run can no longer reach, so that their places are used again.
//!
//! It marks and sweeps, only between two instructions, and only once a run holds megabytes. All that the run needs is then
//! reachable from its stack.

use super::{Closure, Upvalue, Vm};
use crate::budget::{MAX_MOVED_BYTES, StopReason};
use crate::library::Library;
use crate::value::{ClosureId, TableId, Value};

/// The places that the collector has freed.
#[derive(Default)]
pub struct FreePlaces {
    pub closures: Vec<usize>,
    pub upvalues: Vec<usize>,
    /// For each number of captured variables, where so many are free in `Vm::captured`.
    pub captures: Vec<Vec<usize>>,
}

/// A table or a closure.
#[derive(Clone, Copy)]
enum Object {
    Table(u32),
    Closure(u32),
}

/// What is known to be reachable.
struct Marks {
    /// Indexed from [`Library::KEYS`] on.
    tables: Vec<bool>,
    closures: Vec<bool>,
    upvalues: Vec<bool>,
    /// The marked tables and closures whose contents have yet to be marked.
    pending: Vec<Object>,
}

impl Marks {
    fn add(&mut self, value: &Value) {
        let (mark, object) = match *value {
            Value::Table(TableId(id)) if id >= Library::KEYS.0 => {
                (&mut self.tables[id - Library::KEYS.0], Object::Table(id as u32))
            }
            Value::Closure(ClosureId(id)) => (&mut self.closures[id], Object::Closure(id as u32)),
            _ => return,
        };
        if !std::mem::replace(mark, true) {
            self.pending.push(object);
        }
    }
}

impl Vm<'_> {
    /// Frees what a run holds at its end. If that is much, the host may rest meanwhile.
    #[inline]
    pub fn dismantle(&mut self) {
        if self.heap.budget.held_bytes() > MAX_MOVED_BYTES {
            self.heap.budget.drop_in_steps(std::mem::take(&mut self.upvalues));
            self.heap.budget.drop_in_steps(std::mem::take(&mut self.closures));
            self.heap.budget.drop_in_steps(std::mem::take(&mut self.captured));
            self.heap.dismantle();
        }
    }

    #[cold]
    pub(super) fn collect_garbage(&mut self) -> Result<(), StopReason> {
        let marks = self.mark()?;
        self.heap.sweep(&marks.tables)?;
        self.sweep_closures(&marks)?;
        self.heap.budget.schedule_collection();
        Ok(())
    }

    fn mark(&mut self) -> Result<Marks, StopReason> {
        let mut marks = Marks {
            tables: vec![false; self.heap.table_count()],
            closures: vec![false; self.closures.len()],
            upvalues: vec![false; self.upvalues.len()],
            // Pages that are never used take no memory, and to grow would be one long step.
            pending: Vec::with_capacity(self.heap.table_count() + self.closures.len()),
        };
        let fixed = [Library::KEYS, Library::ARGV].into_iter().chain(self.json_settings);
        fixed.for_each(|table| marks.add(&table.into()));
        self.heap
            .budget
            .spend(self.stack.len() + (marks.tables.len() + marks.closures.len()) / 4)?;
        self.stack.iter().for_each(|value| marks.add(value));
        for &(_, upvalue) in &self.open_upvalues {
            marks.upvalues[upvalue] = true;
        }
        while let Some(object) = marks.pending.pop() {
            self.mark_contents(object, &mut marks)?;
        }
        Ok(marks)
    }

    fn mark_contents(&mut self, object: Object, marks: &mut Marks) -> Result<(), StopReason> {
        self.heap.budget.spend(2)?;
        match object {
            Object::Table(id) => {
                let (table, budget) = self.heap.read(TableId(id as usize));
                table.metatable.into_iter().for_each(|it| marks.add(&it.into()));
                for value in table.values() {
                    budget.spend(1)?;
                    marks.add(value);
                }
            }
            Object::Closure(id) => match self.closures[id as usize] {
                Closure::Free => unreachable!("no value names a closure that has been freed"),
                Closure::Bound(_, state) => marks.add(&state.into()),
                Closure::Lua { function, captured } => {
                    self.heap.budget.spend(function.captures.len())?;
                    for &upvalue in &self.captured[captured..][..function.captures.len()] {
                        marks.upvalues[upvalue] = true;
                        if let Upvalue::Closed(value) = &self.upvalues[upvalue] {
                            marks.add(value);
                        }
                    }
                }
            },
        }
        Ok(())
    }

    fn sweep_closures(&mut self, marks: &Marks) -> Result<(), StopReason> {
        let Self { closures, upvalues, free, heap, .. } = self;
        for (id, closure) in closures.iter_mut().enumerate() {
            heap.budget.spend(1)?;
            if marks.closures[id] || matches!(closure, Closure::Free) {
                continue;
            }
            heap.budget.push(&mut free.closures, id)?;
            if let Closure::Lua { function, captured } = std::mem::replace(closure, Closure::Free)
                && let count @ 1.. = function.captures.len()
            {
                free.captures.resize_with(free.captures.len().max(count + 1), Vec::new);
                heap.budget.push(&mut free.captures[count], captured)?;
            }
        }
        free.upvalues.clear();
        for (id, upvalue) in upvalues.iter_mut().enumerate() {
            heap.budget.spend(1)?;
            if !marks.upvalues[id] {
                *upvalue = Upvalue::Closed(Value::Nil);
                heap.budget.push(&mut free.upvalues, id)?;
            }
        }
        Ok(())
    }
}
