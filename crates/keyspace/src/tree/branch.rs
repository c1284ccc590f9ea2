//! A branch of a tree: one slot for each child, all of one size, so that a search can bisect them.
//!
//! ```text
//! slot   | NodeRef: 12 | key's length: 3 | least key that the child may hold, padded with zeros |
//! ```
//!
//! The first child needs no key. Its slot has the length of the longest one instead.

use std::borrow::Cow;

use zerocopy::{FromBytes, IntoBytes};

use super::NodeRef;
use crate::pairs::compare_keys;

const REF_BYTES: usize = size_of::<NodeRef>();
const KEY_OFFSET: usize = REF_BYTES + 3;

#[derive(Clone)]
pub struct Child<'a> {
    pub least_key: Cow<'a, [u8]>,
    pub node: NodeRef,
}

impl Child<'_> {
    /// A child that will either be first, or inherit the key of the one that it replaces.
    pub fn without_key(node: NodeRef) -> Self {
        Self { least_key: Cow::Borrowed(&[]), node }
    }
}

#[derive(Clone, Copy)]
pub struct Branch<'m> {
    bytes: &'m [u8],
    slot_bytes: usize,
}

impl<'m> Branch<'m> {
    #[inline]
    pub fn new(bytes: &'m [u8]) -> Self {
        Self { bytes, slot_bytes: KEY_OFFSET + key_length(bytes) }
    }

    /// The size of a branch that has these children.
    pub fn encoded_bytes(children: &[Child<'_>]) -> usize {
        children.len() * (KEY_OFFSET + longest_key(children))
    }

    pub fn encode(children: &[Child<'_>]) -> Vec<u8> {
        let (mut bytes, longest) = (vec![0; Self::encoded_bytes(children)], longest_key(children));
        let slots = bytes.chunks_exact_mut(KEY_OFFSET + longest);
        for (index, (slot, Child { least_key, node })) in slots.zip(children).enumerate() {
            let (key, length) =
                if index == 0 { (&[][..], longest) } else { (&**least_key, least_key.len()) };
            slot[..REF_BYTES].copy_from_slice(node.as_bytes());
            slot[REF_BYTES..KEY_OFFSET].copy_from_slice(&length.to_le_bytes()[..3]);
            slot[KEY_OFFSET..][..key.len()].copy_from_slice(key);
        }
        bytes
    }

    #[inline]
    pub fn len(self) -> usize {
        self.bytes.len() / self.slot_bytes
    }

    /// Where the reference to a child is, from the start of the branch.
    #[inline]
    pub fn offset_of(self, index: usize) -> usize {
        index * self.slot_bytes
    }

    #[inline]
    pub fn node(self, index: usize) -> NodeRef {
        let slot = &self.bytes[self.offset_of(index)..];
        NodeRef::read_from_prefix(slot).expect("a slot starts with a reference").0
    }

    #[inline]
    pub fn least_key(self, index: usize) -> &'m [u8] {
        let slot = &self.bytes[self.offset_of(index)..];
        if index == 0 { &[] } else { &slot[KEY_OFFSET..][..key_length(slot)] }
    }

    pub fn children(self) -> impl DoubleEndedIterator<Item = Child<'m>> {
        let child =
            move |index| Child { least_key: self.least_key(index).into(), node: self.node(index) };
        (0..self.len()).map(child)
    }

    /// The child under which `key` belongs.
    #[inline]
    pub fn index_for(self, key: &[u8]) -> usize {
        let (mut index, mut count) = (0, self.len());
        while count > 1 {
            let half = count / 2;
            if compare_keys(self.least_key(index + half), key).is_le() {
                index += half;
            }
            count -= half;
        }
        index
    }

    /// The number of entries under the children before `index`.
    pub fn entries_before(self, index: usize) -> usize {
        (0..index).map(|earlier| self.node(earlier).entries as usize).sum()
    }

    /// The child that has the entry at `rank` under it, and the entry's rank under that child.
    /// The branch has `entries` under it, and the search starts from the nearer end.
    #[inline]
    pub fn index_at(self, mut rank: usize, entries: usize) -> (usize, usize) {
        if rank > entries / 2 {
            let (mut index, mut first_rank) = (self.len(), entries);
            while first_rank > rank {
                index -= 1;
                first_rank -= self.node(index).entries as usize;
            }
            return (index, rank - first_rank);
        }
        let mut index = 0;
        while let Some(rest) = rank.checked_sub(self.node(index).entries as usize) {
            (index, rank) = (index + 1, rest);
        }
        (index, rank)
    }
}

#[inline]
fn key_length(slot: &[u8]) -> usize {
    let &[.., low, middle, high] = slot.first_chunk::<KEY_OFFSET>().expect("a slot is whole");
    u32::from_le_bytes([low, middle, high, 0]) as usize
}

fn longest_key(children: &[Child<'_>]) -> usize {
    children.iter().skip(1).map(|child| child.least_key.len()).max().unwrap_or(0)
}
