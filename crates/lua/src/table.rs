//! Lua's tables.

use std::hash::{Hash, Hasher};

use indexmap::{Equivalent, IndexMap};
use rustc_hash::FxBuildHasher;

use crate::budget::{MAX_MOVED_BYTES, RunBudget, StopReason};
use crate::value::{TableId, Value, keyed_hash};

/// An entry's key, value and hash, and its share of the index.
const ENTRY_BYTES: usize = 64;
const STEPS_PER_LOOKUP: usize = 4;
const NIL: &Value = &Value::Nil;

/// The keys `1..=array.len()` are in `array`, and the rest in `entries`, in the order of insertion.
///
/// - Either part may hold `nil`. A removed key keeps its place, so that `next` can go on from it.
/// - `entries` has no value for the key `array.len() + 1`. So `#t` is always found within
///   `array`, and `#t` never exceeds the number of slots that have been paid for.
#[derive(Clone, Default)]
pub struct Table {
    array: Vec<Value>,
    /// A [`Value`] computes its own keyed hash, so this hasher need not resist collisions.
    entries: IndexMap<Value, Value, FxBuildHasher>,
    pub metatable: Option<TableId>,
    /// Whether the collector has freed it.
    pub is_free: bool,
    /// What has been paid for `entries`.
    entry_bytes: u32,
}

/// The outcome of [`Table::next`].
pub enum NextEntry {
    Entry(Value, Value),
    End,
    UnknownKey,
}

impl Table {
    /// A table of the library, which belongs to no run.
    pub fn constant(fields: impl IntoIterator<Item = (Value, Value)>) -> Self {
        Self { entries: fields.into_iter().collect(), ..Self::default() }
    }

    #[inline]
    pub fn get(&self, key: &Value, budget: &mut RunBudget<'_>) -> Result<Value, StopReason> {
        if let Some(index) = self.array_index(key) {
            return Ok(self.array[index].clone());
        }
        pay_for_lookup(key, budget)?;
        Ok(self.entries.get(key).cloned().unwrap_or_default())
    }

    /// All its keys and values, with the keys that have been removed and still keep their places.
    pub fn values(&self) -> impl Iterator<Item = &Value> {
        self.array.iter().chain(self.entries.iter().flat_map(<[&Value; 2]>::from))
    }

    /// Gives back what its growth has cost, since it is about to be freed.
    pub fn refund(&self, budget: &mut RunBudget<'_>) {
        // Either part doubles as it grows, from three or four places.
        let growths = |capacity: usize| ((capacity + 1).ilog2() as usize).saturating_sub(1);
        budget.refund(
            self.array.capacity() * size_of::<Value>() + self.entry_bytes as usize,
            growths(self.array.capacity()) + growths(self.entries.capacity()),
        );
    }

    /// All its keys and values, and a `nil` for the table itself.
    pub fn into_values(self) -> impl Iterator<Item = Value> {
        self.array
            .into_iter()
            .chain(self.entries.into_iter().flat_map(<[Value; 2]>::from))
            .chain([Value::Nil])
    }

    /// The value under a short name that the interpreter knows, such as `__index`.
    pub fn field(&self, name: &'static str) -> &Value {
        self.entries.get(&FieldName(name)).unwrap_or(NIL)
    }

    /// The value under the key `index + 1`, if that is within the array.
    pub fn item(&self, index: usize) -> &Value {
        self.array.get(index).unwrap_or(NIL)
    }

    /// `key` must be neither `nil` nor NaN.
    #[inline]
    pub fn set(
        &mut self,
        key: Value,
        value: Value,
        budget: &mut RunBudget<'_>,
    ) -> Result<(), StopReason> {
        if let Some(index) = self.array_index(&key) {
            self.array[index] = value;
            return Ok(());
        }
        if key == self.key_after_array() && !value.is_nil() {
            return self.push(value, budget);
        }
        pay_for_lookup(&key, budget)?;
        if let Some(stored) = self.entries.get_mut(&key) {
            *stored = value;
        } else if !value.is_nil() {
            if self.entries.len() == self.entries.capacity() {
                self.make_room(budget)?;
            }
            pay_for_lookup(&key, budget)?;
            self.entries.insert(key, value);
        }
        Ok(())
    }

    /// Sets an item of a constructor. Even `nil` takes a slot, so that `#{1, nil, 3}` is 3.
    pub fn set_item(
        &mut self,
        index: usize,
        value: Value,
        budget: &mut RunBudget<'_>,
    ) -> Result<(), StopReason> {
        match self.array.get_mut(index) {
            Some(stored) => *stored = value,
            None => self.push(value, budget)?,
        }
        Ok(())
    }

    /// Appends `value` to the array, and then migrates any entries whose keys now continue the
    /// array.
    pub fn push(&mut self, mut value: Value, budget: &mut RunBudget<'_>) -> Result<(), StopReason> {
        loop {
            budget.push(&mut self.array, value)?;
            if self.entries.is_empty() {
                return Ok(());
            }
            let key = self.key_after_array();
            pay_for_lookup(&key, budget)?;
            value = self.entries.get_mut(&key).map(std::mem::take).unwrap_or_default();
            if value.is_nil() {
                return Ok(());
            }
        }
    }

    /// Drops removed keys, and leaves room for as many new keys as there are live ones.
    #[cold]
    fn make_room(&mut self, budget: &mut RunBudget<'_>) -> Result<(), StopReason> {
        let capacity = self.entries.capacity();
        budget.spend(capacity * STEPS_PER_LOOKUP)?;
        if capacity * ENTRY_BYTES >= MAX_MOVED_BYTES {
            return self.make_room_in_steps(budget);
        }
        self.entries.retain(|_, value| !value.is_nil());
        let live = self.entries.len();
        if 2 * live >= capacity {
            // The index has a power of two of slots, of which it fills seven in eight.
            let wanted = (capacity + 1).max(3);
            budget.grow(capacity * ENTRY_BYTES, (capacity + 3) * ENTRY_BYTES)?;
            self.entry_bytes += ((capacity + 3) * ENTRY_BYTES) as u32;
            self.entries.reserve(wanted - live);
        }
        Ok(())
    }

    /// The same for entries that are too many to go over in one step. They move to a new map.
    fn make_room_in_steps(&mut self, budget: &mut RunBudget<'_>) -> Result<(), StopReason> {
        let (mut capacity, mut live) = (self.entries.capacity(), 0);
        for value in self.entries.values() {
            budget.spend(1)?;
            live += usize::from(!value.is_nil());
        }
        let added_bytes = if 2 * live >= capacity { (capacity + 3) * ENTRY_BYTES } else { 0 };
        budget.grow(capacity * ENTRY_BYTES, added_bytes)?;
        self.entry_bytes += added_bytes as u32;
        capacity += if added_bytes > 0 { capacity } else { 0 };
        let old = std::mem::replace(
            &mut self.entries,
            IndexMap::with_capacity_and_hasher(capacity, FxBuildHasher),
        );
        budget
            .move_in_steps(old.into_iter().filter(|(_, value)| !value.is_nil()), &mut self.entries);
        Ok(())
    }

    /// `#t`: a binary search for an index that has a value while the next has none.
    pub fn length(&self) -> usize {
        let (mut present, mut absent) = (0, self.array.len());
        if self.array.last().is_none_or(|last| !last.is_nil()) {
            return absent;
        }
        while absent - present > 1 {
            let middle = present.midpoint(absent);
            *(if self.array[middle - 1].is_nil() { &mut absent } else { &mut present }) = middle;
        }
        present
    }

    /// The entry after that of `key`, or the first if `key` is `nil`.
    pub fn next(&self, key: &Value, budget: &mut RunBudget<'_>) -> Result<NextEntry, StopReason> {
        let mut position = match self.array_index(key) {
            Some(index) => index + 1,
            None if key.is_nil() => 0,
            None => {
                pay_for_lookup(key, budget)?;
                let Some(index) = self.entries.get_index_of(key) else {
                    return Ok(NextEntry::UnknownKey);
                };
                self.array.len() + index + 1
            }
        };
        Ok(self
            .advance(&mut position, budget)?
            .map_or(NextEntry::End, |(k, v)| NextEntry::Entry(k, v)))
    }

    /// The first entry at or after `position`, which starts at zero and is moved past that entry.
    pub fn advance(
        &self,
        position: &mut usize,
        budget: &mut RunBudget<'_>,
    ) -> Result<Option<(Value, Value)>, StopReason> {
        loop {
            budget.spend(1)?;
            let index = *position;
            *position += 1;
            match self.array.get(index) {
                Some(Value::Nil) => {}
                Some(value) => return Ok(Some(((index + 1).into(), value.clone()))),
                None => match self.entries.get_index(index - self.array.len()) {
                    Some((_, Value::Nil)) => {}
                    entry => return Ok(entry.map(|(key, value)| (key.clone(), value.clone()))),
                },
            }
        }
    }

    #[inline]
    fn array_index(&self, key: &Value) -> Option<usize> {
        let Value::Number(number) = *key else { return None };
        let index = (number as u32 as usize).wrapping_sub(1);
        (index < self.array.len() && f64::from(number as u32) == number).then_some(index)
    }

    fn key_after_array(&self) -> Value {
        (self.array.len() + 1).into()
    }
}

#[inline]
fn pay_for_lookup(key: &Value, budget: &mut RunBudget<'_>) -> Result<(), StopReason> {
    budget.spend(STEPS_PER_LOOKUP + key.compared_bytes() / 4)
}

/// Looks a string key up without allocating a Lua string.
struct FieldName(&'static str);

impl Hash for FieldName {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(keyed_hash(self.0.as_bytes()));
    }
}

impl Equivalent<Value> for FieldName {
    fn equivalent(&self, key: &Value) -> bool {
        matches!(key, Value::String(text) if **text == *self.0.as_bytes())
    }
}
