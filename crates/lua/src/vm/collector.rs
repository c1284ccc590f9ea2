//! Frees the tables and closures that a run can no longer reach, so that their places are used again.
//!
//! It marks and sweeps, only between two instructions, and only once a run holds megabytes. All that the run needs is then
//! reachable from its stack.

use super::{Closure, Upvalue, Vm};
use crate::budget::StopReason;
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

/// What is known to be reachable.
struct Marks {
    /// Indexed from [`Library::GLOBALS`] on.
    tables: Vec<bool>,
    closures: Vec<bool>,
    upvalues: Vec<bool>,
    /// The marked tables and closures whose contents have yet to be marked.
    pending: Vec<Value>,
}

impl Marks {
    fn add(&mut self, value: &Value) {
        let mark = match *value {
            Value::Table(TableId(id)) if id >= Library::GLOBALS.0 => {
                &mut self.tables[id - Library::GLOBALS.0]
            }
            Value::Closure(ClosureId(id)) => &mut self.closures[id],
            _ => return,
        };
        if !std::mem::replace(mark, true) {
            self.pending.push(value.clone());
        }
    }
}

impl Vm<'_> {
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
            pending: Vec::new(),
        };
        let fixed =
            [Library::GLOBALS, Library::KEYS, Library::ARGV].into_iter().chain(self.json_settings);
        fixed.for_each(|table| marks.add(&table.into()));
        self.heap
            .budget
            .spend(self.stack.len() + (marks.tables.len() + marks.closures.len()) / 4)?;
        self.stack.iter().for_each(|value| marks.add(value));
        for &(_, upvalue) in &self.open_upvalues {
            marks.upvalues[upvalue] = true;
        }
        while let Some(value) = marks.pending.pop() {
            self.mark_contents(&value, &mut marks)?;
        }
        Ok(marks)
    }

    fn mark_contents(&mut self, value: &Value, marks: &mut Marks) -> Result<(), StopReason> {
        self.heap.budget.spend(2)?;
        match *value {
            Value::Table(id) => {
                let (table, budget) = self.heap.read(id);
                table.metatable.into_iter().for_each(|it| marks.add(&it.into()));
                for value in table.values() {
                    budget.spend(1)?;
                    marks.add(value);
                }
            }
            Value::Closure(ClosureId(id)) => match self.closures[id] {
                Closure::Free => unreachable!("no value names a closure that has been freed"),
                Closure::Bound(_, state) => marks.add(&state.into()),
                Closure::Lua { function, captured } => {
                    for &upvalue in &self.captured[captured..][..function.captures.len()] {
                        marks.upvalues[upvalue] = true;
                        if let Upvalue::Closed(value) = &self.upvalues[upvalue] {
                            marks.add(value);
                        }
                    }
                }
            },
            _ => unreachable!("nothing else has contents"),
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
        for (id, upvalue) in upvalues.iter_mut().enumerate().filter(|(id, _)| !marks.upvalues[*id])
        {
            heap.budget.spend(1)?;
            *upvalue = Upvalue::Closed(Value::Nil);
            heap.budget.push(&mut free.upvalues, id)?;
        }
        Ok(())
    }
}
