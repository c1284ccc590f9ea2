//! The words (arguments) of a request, borrowed from the buffer that they arrived in.

use std::ops::{Index, Range};

/// The offsets of one word in its buffer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ArgRange {
    start: u32,
    end: u32,
}

impl ArgRange {
    /// Requests are bounded far below 4 GiB.
    pub(crate) fn new(start: usize, end: usize) -> Self {
        Self { start: start as u32, end: end as u32 }
    }

    fn of(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start as usize..self.end as usize]
    }
}

/// The words of a request, the command's name first.
#[derive(Clone, Copy, Debug)]
pub struct RequestArgs<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) spans: &'a [ArgRange],
}

impl<'a> RequestArgs<'a> {
    /// How many words there are.
    #[inline]
    pub fn len(self) -> usize {
        self.spans.len()
    }

    /// Whether there are no words.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.spans.is_empty()
    }

    /// One word, if there are that many.
    #[inline]
    pub fn get(self, index: usize) -> Option<&'a [u8]> {
        self.spans.get(index).map(|span| span.of(self.bytes))
    }

    /// All but the first `count` words.
    #[inline]
    pub fn skip(self, count: usize) -> Self {
        Self { spans: self.spans.get(count..).unwrap_or_default(), ..self }
    }

    /// The ticket and the command, if the words are `ONCE ticket command ...`. Otherwise they are all the command's.
    #[inline]
    pub fn split_ticket(self) -> (Option<&'a [u8]>, Self) {
        match self.spans {
            [name, ticket, _, ..] if name.of(self.bytes).eq_ignore_ascii_case(b"once") => {
                (Some(ticket.of(self.bytes)), self.skip(2))
            }
            _ => (None, self),
        }
    }

    /// The words in a range.
    #[inline]
    pub fn slice(self, range: Range<usize>) -> Self {
        Self { spans: &self.spans[range], ..self }
    }

    /// Each word.
    #[inline]
    pub fn iter(self) -> impl ExactSizeIterator<Item = &'a [u8]> + Clone {
        self.spans.iter().map(move |span| span.of(self.bytes))
    }

    /// The words two by two. An odd one at the end is left out.
    pub fn pairs(self) -> impl ExactSizeIterator<Item = (&'a [u8], &'a [u8])> + Clone {
        self.spans.chunks_exact(2).map(move |pair| (pair[0].of(self.bytes), pair[1].of(self.bytes)))
    }
}

impl Index<usize> for RequestArgs<'_> {
    type Output = [u8];

    #[inline]
    fn index(&self, index: usize) -> &[u8] {
        self.spans[index].of(self.bytes)
    }
}

/// Where the words of several requests lie in their input, so that none need be parsed again.
#[derive(Debug, Default)]
pub struct ArgPositions {
    spans: Vec<ArgRange>,
}

impl ArgPositions {
    /// Adds the words of a request that was not inline, and returns their range for [`Self::get`].
    #[inline]
    pub fn push(&mut self, args: RequestArgs<'_>) -> Range<usize> {
        let start = self.spans.len();
        self.spans.extend_from_slice(args.spans);
        start..self.spans.len()
    }

    /// The words of one request. `input` must start with that request.
    #[inline]
    pub fn get<'a>(&'a self, words: Range<usize>, input: &'a [u8]) -> RequestArgs<'a> {
        RequestArgs { bytes: input, spans: &self.spans[words] }
    }

    /// How many words there are in all.
    pub fn len(&self) -> usize {
        self.spans.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Forgets every request.
    pub fn clear(&mut self) {
        self.spans.clear();
    }
}

/// A list of words in a buffer of its own, so that it can outlive the input.
#[derive(Clone, Debug, Default)]
pub struct OwnedArgs {
    pub(crate) bytes: Vec<u8>,
    pub(crate) spans: Vec<ArgRange>,
}

impl OwnedArgs {
    /// Adds a word.
    pub fn push(&mut self, word: &[u8]) {
        self.spans.push(ArgRange::new(self.bytes.len(), self.bytes.len() + word.len()));
        self.bytes.extend_from_slice(word);
    }

    /// The words.
    pub fn as_args(&self) -> RequestArgs<'_> {
        RequestArgs { bytes: &self.bytes, spans: &self.spans }
    }

    /// Removes every word, and keeps the room.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
    }

    /// Frees unused capacity.
    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.spans.shrink_to_fit();
    }

    /// The memory that the words take, including unused capacity.
    pub fn held_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.capacity() + self.spans.capacity() * size_of::<ArgRange>()
    }
}

impl<'a> FromIterator<&'a [u8]> for OwnedArgs {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(words: I) -> Self {
        let mut args = Self::default();
        words.into_iter().for_each(|word| args.push(word));
        args
    }
}
