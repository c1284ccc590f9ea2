//! A table of what the transport keeps for each peer, whose walks leave out the peers that rest.
//!
//! A node that has published has a link to every member, and walks its links a dozen times in each tick. Nearly all of
//! those have nothing to do (`journal/3400`).

use std::collections::hash_map::{Iter, IterMut, Keys, Values, ValuesMut};
use std::ops::Index;

use cluster::NodeId;
use rustc_hash::FxHashMap;

/// An entry rests from [`Self::rest`] until it is next borrowed mutably. So it cannot change while it rests, and
/// whatever no walk had to do for it then, none has to do later.
pub struct PeerTable<T> {
    awake: FxHashMap<NodeId, T>,
    resting: FxHashMap<NodeId, T>,
}

impl<T> Default for PeerTable<T> {
    fn default() -> Self {
        Self { awake: FxHashMap::default(), resting: FxHashMap::default() }
    }
}

impl<T> PeerTable<T> {
    #[inline]
    pub fn get(&self, peer: &NodeId) -> Option<&T> {
        self.awake.get(peer).or_else(|| self.get_resting(peer))
    }

    #[cold]
    fn get_resting(&self, peer: &NodeId) -> Option<&T> {
        self.resting.get(peer)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, peer: &NodeId) -> Option<&mut T> {
        if !self.resting.is_empty() {
            self.wake(peer);
        }
        self.awake.get_mut(peer)
    }

    #[inline(never)]
    fn wake(&mut self, peer: &NodeId) {
        if !self.awake.contains_key(peer) {
            self.awake.extend(self.resting.remove_entry(peer));
        }
    }

    pub fn rest(&mut self, peer: &NodeId) {
        self.resting.extend(self.awake.remove_entry(peer));
    }

    /// A walk takes as long as the table once was.
    pub fn shrink(&mut self) {
        if !self.resting.is_empty() {
            self.awake.shrink_to(2 * self.awake.len());
        }
    }

    pub fn contains_key(&self, peer: &NodeId) -> bool {
        self.get(peer).is_some()
    }

    pub fn insert(&mut self, peer: NodeId, entry: T) {
        assert!(!self.contains_key(&peer), "a link is made once");
        self.awake.insert(peer, entry);
    }

    pub fn remove(&mut self, peer: &NodeId) -> Option<T> {
        self.awake.remove(peer).or_else(|| self.resting.remove(peer))
    }

    /// The number of entries, with those that rest.
    pub fn len(&self) -> usize {
        self.awake.len() + self.resting.len()
    }

    pub fn resting(&self) -> Iter<'_, NodeId, T> {
        self.resting.iter()
    }

    pub fn iter(&self) -> Iter<'_, NodeId, T> {
        self.awake.iter()
    }

    pub fn iter_mut(&mut self) -> IterMut<'_, NodeId, T> {
        self.awake.iter_mut()
    }

    pub fn keys(&self) -> Keys<'_, NodeId, T> {
        self.awake.keys()
    }

    pub fn values(&self) -> Values<'_, NodeId, T> {
        self.awake.values()
    }

    pub fn values_mut(&mut self) -> ValuesMut<'_, NodeId, T> {
        self.awake.values_mut()
    }
}

impl<T> Index<&NodeId> for PeerTable<T> {
    type Output = T;

    #[inline]
    fn index(&self, peer: &NodeId) -> &T {
        self.get(peer).expect("the peer has a link")
    }
}
