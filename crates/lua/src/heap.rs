//! The tables of one run, and the conversions between values that need its budget.

use crate::budget::{RunBudget, StopReason};
use crate::library::Library;
use crate::number;
use crate::table::Table;
use crate::value::{ClosureId, LuaString, TableId, Value};

/// An arena of tables. The library's tables have the first ids, and are only borrowed, so no script
/// can change them. The run's own tables follow, starting with `KEYS` and `ARGV`.
pub struct TableHeap<'a> {
    pub budget: RunBudget<'a>,
    pub library: &'a Library,
    tables: Vec<Table>,
    /// The indexes in `tables` that have been freed.
    free_tables: Vec<usize>,
}

impl<'a> TableHeap<'a> {
    /// A heap with empty `KEYS` and `ARGV`.
    pub fn new(library: &'a Library, budget: RunBudget<'a>) -> Result<Self, StopReason> {
        let mut heap = Self { budget, library, tables: Vec::new(), free_tables: Vec::new() };
        for table in [Table::default(), Table::default()] {
            heap.budget.push(&mut heap.tables, table)?;
        }
        Ok(heap)
    }

    #[inline]
    pub fn table(&self, id: TableId) -> &Table {
        find(self.library, &self.tables, id)
    }

    /// A table, with the budget that reading it needs.
    #[inline]
    pub fn read(&mut self, id: TableId) -> (&Table, &mut RunBudget<'a>) {
        (find(self.library, &self.tables, id), &mut self.budget)
    }

    /// A table, with the budget that changing it needs, unless it is read-only.
    #[inline]
    pub fn write(&mut self, id: TableId) -> Option<(&mut Table, &mut RunBudget<'a>)> {
        let index = id.0.checked_sub(Library::KEYS.0)?;
        debug_assert!(!self.tables[index].is_free, "no value names a table that has been freed");
        Some((&mut self.tables[index], &mut self.budget))
    }

    pub fn add_table(&mut self, table: Table) -> Result<TableId, StopReason> {
        self.budget.spend(8)?;
        let index = self.budget.place(&mut self.tables, &mut self.free_tables, table)?;
        Ok(TableId(Library::KEYS.0 + index))
    }

    /// How many places the run has for tables, from `KEYS` on.
    pub fn table_count(&self) -> usize {
        self.tables.len()
    }

    /// Frees each of those tables that has no mark.
    pub fn sweep(&mut self, marks: &[bool]) -> Result<(), StopReason> {
        for (index, place) in self.tables.iter_mut().enumerate() {
            self.budget.spend(1)?;
            if !marks[index] && !place.is_free {
                let table = std::mem::take(place);
                place.is_free = true;
                table.refund(&mut self.budget);
                self.budget.drop_in_steps(table.into_values());
                self.budget.push(&mut self.free_tables, index)?;
            }
        }
        Ok(())
    }

    /// Frees the tables at the end of a run, and lets the host rest meanwhile.
    pub fn dismantle(&mut self) {
        let values = std::mem::take(&mut self.tables).into_iter().flat_map(Table::into_values);
        self.budget.drop_in_steps(values);
    }

    /// `{name = value}`, which is how a script sees a status, an error or a map.
    pub fn single_field(
        &mut self,
        name: &str,
        value: impl Into<Value>,
    ) -> Result<Value, StopReason> {
        let mut table = Table::default();
        table.set(self.budget.string(name)?.into(), value.into(), &mut self.budget)?;
        self.add_table(table).map(Value::Table)
    }

    /// `rawget`.
    #[inline]
    pub fn get(&mut self, id: TableId, key: &Value) -> Result<Value, StopReason> {
        let (table, budget) = self.read(id);
        table.get(key, budget)
    }

    /// The next entry of a walk through a table, as in [`Table::advance`].
    pub fn advance(
        &mut self,
        id: TableId,
        position: &mut usize,
    ) -> Result<Option<(Value, Value)>, StopReason> {
        let (table, budget) = self.read(id);
        table.advance(position, budget)
    }

    /// The field of a value's metatable for an event, such as `__index`, or else `nil`.
    #[inline]
    pub fn metamethod(&mut self, value: &Value, event: &'static str) -> Result<Value, StopReason> {
        let Value::Table(id) = value else { return Ok(Value::Nil) };
        let Some(metatable) = self.table(*id).metatable else { return Ok(Value::Nil) };
        self.budget.spend(6)?;
        Ok(self.table(metatable).field(event).clone())
    }

    /// A number, or a string that spells one.
    #[inline]
    pub fn coerce_to_number(&mut self, value: &Value) -> Result<Option<f64>, StopReason> {
        match value {
            Value::Number(number) => Ok(Some(*number)),
            Value::String(text) => {
                self.budget.spend(8)?;
                self.budget.spend_on_number(text)?;
                Ok(number::parse(text))
            }
            _ => Ok(None),
        }
    }

    /// A string, or a number spelled as one.
    pub fn coerce_to_string(&mut self, value: &Value) -> Result<Option<LuaString>, StopReason> {
        value.is_text().then(|| self.display(value)).transpose()
    }

    /// `tostring`, without metamethods. Tables and functions show an id, never an address.
    pub fn display(&mut self, value: &Value) -> Result<LuaString, StopReason> {
        let text = match value {
            Value::String(text) => return Ok(text.clone()),
            Value::Number(number) => number::format_general(*number, 14, &mut self.budget)?,
            Value::Nil => "nil".to_owned(),
            Value::Boolean(truth) => truth.to_string(),
            Value::Table(TableId(id)) | Value::Closure(ClosureId(id)) => {
                format!("{}: {id:#010x}", value.type_name())
            }
            Value::Native(native) => format!("function: {}", native.name),
            Value::Null => "userdata: (nil)".to_owned(),
        };
        self.budget.spend(12)?;
        self.budget.string(text)
    }
}

#[inline]
fn find<'t>(library: &'t Library, own: &'t [Table], id: TableId) -> &'t Table {
    match id.0.checked_sub(Library::KEYS.0) {
        Some(index) => {
            debug_assert!(!own[index].is_free, "no value names a table that has been freed");
            &own[index]
        }
        None => &library.tables[id.0],
    }
}
