//! Connections in one array, which their keys index with no search.
//!
//! A key is a serial number, then the index, then two bits that are the caller's. So keys rise with time and
//! are never reused, and a stale key in a queue finds no connection.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

const TAG_BITS: u32 = 2;
const INDEX_BITS: u32 = 22;
/// How many values a slab can hold.
pub const MAX_SLAB_LEN: usize = 1 << INDEX_BITS;

/// A table of values whose keys it helps to choose. Its methods are named as a hash map's are.
pub struct Slab<K, T> {
    entries: Vec<Option<(K, T)>>,
    /// The lowest index is reused first, so that the array can shrink after a burst.
    vacant: BinaryHeap<Reverse<usize>>,
}

/// The key with this serial number and index, whose lowest two bits are 0.
pub fn slab_key(serial: u64, index: usize) -> usize {
    assert!(index < MAX_SLAB_LEN, "the caller limits its connections");
    ((serial as usize) << INDEX_BITS | index) << TAG_BITS
}

#[inline]
fn index_of(key: impl Into<usize>) -> usize {
    (key.into() >> TAG_BITS) % MAX_SLAB_LEN
}

impl<K, T> Default for Slab<K, T> {
    fn default() -> Self {
        Self { entries: Vec::new(), vacant: BinaryHeap::new() }
    }
}

impl<K: Copy + Eq + Into<usize>, T> Slab<K, T> {
    /// The index that the next key must have.
    pub fn vacant_index(&self) -> usize {
        self.vacant.peek().map_or(self.entries.len(), |&Reverse(index)| index)
    }

    /// Adds a value under a key with the [vacant index](Self::vacant_index).
    pub fn insert(&mut self, key: K, value: T) {
        assert_eq!(index_of(key), self.vacant_index());
        match self.vacant.pop() {
            Some(Reverse(index)) => self.entries[index] = Some((key, value)),
            None => self.entries.push(Some((key, value))),
        }
    }

    /// The value of a key that has not been removed.
    #[inline]
    pub fn get(&self, &key: &K) -> Option<&T> {
        let (own_key, value) = self.entries.get(index_of(key))?.as_ref()?;
        (*own_key == key).then_some(value)
    }

    /// The same, to be changed.
    #[inline]
    pub fn get_mut(&mut self, &key: &K) -> Option<&mut T> {
        let (own_key, value) = self.entries.get_mut(index_of(key))?.as_mut()?;
        (*own_key == key).then_some(value)
    }

    /// Where a key's value would be. To find that touches no memory of the array, so it can be prefetched.
    #[inline]
    pub fn place_of(&self, key: K) -> Option<&impl Sized> {
        self.entries.get(index_of(key))
    }

    /// Whether the key has a value.
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Takes a key's value out.
    pub fn remove(&mut self, &key: &K) -> Option<T> {
        let entry = self.entries.get_mut(index_of(key))?;
        let (_, value) = entry.take_if(|(own_key, _)| *own_key == key)?;
        self.vacant.push(Reverse(index_of(key)));
        Some(value)
    }

    /// How many values there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len() - self.vacant.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The keys and their values, by index.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &T)> {
        self.entries.iter().flatten().map(|(key, value)| (key, value))
    }

    /// The same, to be changed.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut T)> {
        self.entries.iter_mut().flatten().map(|(key, value)| (&*key, value))
    }

    /// The values, by index.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }

    /// The same, to be changed.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.iter_mut().map(|(_, value)| value)
    }

    /// Frees the vacant end of the array.
    pub fn shrink(&mut self) {
        let length = self.entries.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        self.entries.truncate(length);
        self.entries.shrink_to(2 * length);
        self.vacant.retain(|&Reverse(index)| index < length);
        self.vacant.shrink_to(length);
    }

    /// The memory of the array.
    pub fn buffer_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Option<(K, T)>>()
    }
}

impl<K: Copy + Eq + Into<usize>, T> std::ops::Index<&K> for Slab<K, T> {
    type Output = T;

    fn index(&self, key: &K) -> &T {
        self.get(key).expect("the key has not been removed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_place_has_a_later_key_and_the_old_one_finds_nothing() {
        let mut slab = Slab::default();
        let insert = |slab: &mut Slab<usize, u64>, serial| {
            let key = slab_key(serial, slab.vacant_index());
            slab.insert(key, serial);
            key
        };
        let keys = [1, 2, 3].map(|serial| insert(&mut slab, serial));
        assert_eq!([2, 0].map(|nth| slab.remove(&keys[nth])), [Some(3), Some(1)]);
        slab.shrink();
        let reused = insert(&mut slab, 4);
        assert!(index_of(reused) == index_of(keys[0]) && reused > keys[2]);
        assert_eq!(slab.remove(&keys[0]), None);
        assert_eq!(slab.get(&keys[2]), None);
        assert_eq!(Vec::from_iter(slab.iter()), [(&reused, &4), (&keys[1], &2)]);
    }
}
