//! All of a node's connections in one array, which a token indexes with no search.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use mio::Token;

/// A token is a serial number, and then an index of this many bits.
const INDEX_BITS: u32 = 22;

/// Tokens rise with time and are never reused, so a stale token in a queue finds no connection. All are
/// above those that the event loop keeps for its listeners, signals and waker.
pub struct TokenSlab<T> {
    entries: Vec<Option<(Token, T)>>,
    /// The lowest index is reused first, so that the array can shrink after a burst.
    vacant: BinaryHeap<Reverse<usize>>,
    inserted: usize,
}

impl<T> TokenSlab<T> {
    pub fn new() -> Self {
        Self { entries: Vec::new(), vacant: BinaryHeap::new(), inserted: 0 }
    }

    /// The token that the next value will get, unless the slab is full.
    pub fn next_token(&self) -> Option<Token> {
        let index = self.vacant.peek().map_or(self.entries.len(), |&Reverse(index)| index);
        (index >> INDEX_BITS == 0).then_some(Token(((self.inserted + 1) << INDEX_BITS) | index))
    }

    pub fn insert(&mut self, token: Token, value: T) {
        assert_eq!(Some(token), self.next_token());
        self.inserted += 1;
        match self.vacant.pop() {
            Some(Reverse(index)) => self.entries[index] = Some((token, value)),
            None => self.entries.push(Some((token, value))),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, token: Token) -> Option<&mut T> {
        let (own_token, value) = self.entries.get_mut(index_of(token))?.as_mut()?;
        (*own_token == token).then_some(value)
    }

    pub fn remove(&mut self, token: Token) -> Option<T> {
        let entry = self.entries.get_mut(index_of(token))?;
        let (_, value) = entry.take_if(|(own_token, _)| *own_token == token)?;
        self.vacant.push(Reverse(index_of(token)));
        Some(value)
    }

    pub fn len(&self) -> usize {
        self.entries.len() - self.vacant.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Token, &T)> {
        self.entries.iter().flatten().map(|(token, value)| (*token, value))
    }

    /// Frees the vacant end of the array.
    pub fn shrink(&mut self) {
        let length = self.entries.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        self.entries.truncate(length);
        self.entries.shrink_to(2 * length);
        self.vacant.retain(|&Reverse(index)| index < length);
        self.vacant.shrink_to(length);
    }

    pub fn buffer_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Option<(Token, T)>>()
    }
}

#[inline]
fn index_of(token: Token) -> usize {
    token.0 & ((1 << INDEX_BITS) - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reused_place_has_a_later_token_and_the_old_one_finds_nothing() {
        let mut slab = TokenSlab::new();
        let insert = |slab: &mut TokenSlab<u8>, value| {
            let token = slab.next_token().unwrap();
            slab.insert(token, value);
            token
        };
        let tokens = [1, 2, 3].map(|value| insert(&mut slab, value));
        assert_eq!([2, 0].map(|nth| slab.remove(tokens[nth])), [Some(3), Some(1)]);
        slab.shrink();
        let reused = insert(&mut slab, 4);
        assert!(index_of(reused) == index_of(tokens[0]) && reused > tokens[2]);
        assert_eq!(slab.remove(tokens[0]), None);
        assert_eq!(slab.get_mut(tokens[2]), None);
        assert_eq!(Vec::from_iter(slab.iter()), [(reused, &4), (tokens[1], &2)]);
    }
}
