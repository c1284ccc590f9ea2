//! A map by lane that needs no hash. One write looks its lanes up a dozen times, on its three nodes.

use cluster::LaneId;

/// A node's stripes are few, and lie close together in most clusters.
const GUESS_COUNT: usize = 512;

/// Invariant: `entries` is sorted by its ids.
pub struct LaneMap<T> {
    entries: Vec<(LaneId, T)>,
    /// For each stripe's number, modulo the table's size, the index of the entry that is tried first.
    guesses: Box<[u16; GUESS_COUNT]>,
}

impl<T> Default for LaneMap<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), guesses: Box::new([0; _]) }
    }
}

impl<T> LaneMap<T> {
    #[inline(always)]
    pub fn get(&self, id: &LaneId) -> Option<&T> {
        Some(&self.entries[self.index_of(*id)?].1)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, id: &LaneId) -> Option<&mut T> {
        let index = self.index_of(*id)?;
        Some(&mut self.entries[index].1)
    }

    /// Returns what the lane had before.
    pub fn insert(&mut self, id: LaneId, value: T) -> Option<T> {
        let former = self.remove(&id);
        self.entries.insert(self.rank_of(id), (id, value));
        self.renew_guesses();
        former
    }

    pub fn remove(&mut self, id: &LaneId) -> Option<T> {
        let (_, value) = self.entries.remove(self.index_of(*id)?);
        self.renew_guesses();
        Some(value)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&LaneId, &T)> {
        self.entries.iter().map(|(id, value)| (id, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&LaneId, &mut T)> {
        self.entries.iter_mut().map(|(id, value)| (&*id, value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &LaneId> {
        self.iter().map(|(id, _)| id)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.iter_mut().map(|(_, value)| value)
    }

    #[inline(always)]
    fn index_of(&self, id: LaneId) -> Option<usize> {
        let guess = usize::from(self.guesses[guess_index(id)]);
        if self.is_at(guess, id) { Some(guess) } else { self.search(id) }
    }

    #[inline(never)]
    fn search(&self, id: LaneId) -> Option<usize> {
        Some(self.rank_of(id)).filter(|&rank| self.is_at(rank, id))
    }

    #[inline(always)]
    fn is_at(&self, index: usize, id: LaneId) -> bool {
        self.entries.get(index).is_some_and(|(found, _)| *found == id)
    }

    fn rank_of(&self, id: LaneId) -> usize {
        self.entries.partition_point(|(other, _)| *other < id)
    }

    fn renew_guesses(&mut self) {
        for (index, (id, _)) in self.entries.iter().enumerate() {
            self.guesses[guess_index(*id)] = index as u16;
        }
    }
}

#[inline(always)]
fn guess_index(id: LaneId) -> usize {
    usize::from(id.stripe.0) % GUESS_COUNT
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use cluster::StripeId;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_b_tree_where_lanes_share_a_guess(
            steps in prop::collection::vec((0..3_u16, 0..4_u16, 0..2_u8, any::<Option<u8>>()), 0..60),
        ) {
            let (mut map, mut tree) = (LaneMap::default(), BTreeMap::new());
            for (lap, stripe, place, value) in steps {
                let id = LaneId { stripe: StripeId(lap * GUESS_COUNT as u16 + stripe), place };
                match value {
                    Some(value) => prop_assert_eq!(map.insert(id, value), tree.insert(id, value)),
                    None => prop_assert_eq!(map.remove(&id), tree.remove(&id)),
                }
                prop_assert!(map.iter().eq(&tree));
                prop_assert!(tree.keys().chain([&id]).all(|id| map.get(id) == tree.get(id)));
            }
        }
    }
}
