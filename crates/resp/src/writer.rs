//! Writing replies, in whichever protocol the client chose.

/// A buffer of this length grows straight to its writer's limit rather than by doubling. Each
/// doubling may copy the buffer into fresh memory, which no time limit can interrupt, whereas
/// capacity that is never written costs only address space.
const MAX_DOUBLED_BYTES: usize = 4 << 20;

/// The versions of the protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RespVersion {
    /// What a connection starts with.
    #[default]
    Resp2 = 2,
    /// Adds maps, sets, a single null and more kinds of number.
    Resp3 = 3,
}

/// Appends replies to a buffer. In RESP2, the types that only RESP3 has are written as Redis writes
/// them.
#[derive(Debug)]
pub struct ReplyWriter<'a> {
    out: &'a mut Vec<u8>,
    /// Nothing more is written once `out` is longer than this.
    limit: usize,
    /// The protocol of what is written next.
    pub protocol: RespVersion,
}

/// Appends a request with these words.
pub fn encode_request<W: AsRef<[u8]>>(out: &mut Vec<u8>, words: &[W]) {
    ReplyWriter::new(out, RespVersion::Resp2).bulks(words);
}

impl<'a> ReplyWriter<'a> {
    /// Writes after what `out` already holds.
    #[inline]
    pub fn new(out: &'a mut Vec<u8>, protocol: RespVersion) -> Self {
        Self { out, protocol, limit: usize::MAX }
    }

    /// Makes the writer drop everything beyond `bytes` more, so that an endless loop of writes
    /// takes bounded memory. The reply is then malformed, so the caller must check
    /// [`Self::has_overflowed`].
    #[inline]
    pub fn limited_to(self, bytes: usize) -> Self {
        Self { limit: self.out.len() + bytes, ..self }
    }

    /// The length beyond which nothing more is written. A caller may lower it temporarily.
    pub fn limit_mut(&mut self) -> &mut usize {
        &mut self.limit
    }

    /// Whether the buffer has passed the limit. [`Self::rewind`] can bring it back under.
    #[inline]
    pub fn has_overflowed(&self) -> bool {
        self.out.len() > self.limit
    }

    /// A writer to the same buffer, with a shorter lifetime.
    #[inline]
    pub fn reborrow(&mut self) -> ReplyWriter<'_> {
        ReplyWriter { out: self.out, protocol: self.protocol, limit: self.limit }
    }

    /// Where the next reply will start.
    #[inline]
    pub fn mark(&self) -> usize {
        self.out.len()
    }

    /// What was written after `mark`.
    #[inline]
    pub fn written_since(&self, mark: usize) -> &[u8] {
        &self.out[mark..]
    }

    /// Takes back what was written after `mark`.
    #[inline]
    pub fn rewind(&mut self, mark: usize) {
        self.out.truncate(mark);
    }

    /// Bytes that are already encoded.
    #[inline]
    pub fn raw(&mut self, bytes: &[u8]) {
        if !self.has_overflowed() {
            let length = self.make_room(bytes.len());
            self.out.extend_from_slice(&bytes[..length]);
        }
    }

    /// Gives back the capacity that a long reply reserved and did not use. Call it when the reply
    /// is complete.
    #[inline]
    pub fn release_spare_capacity(&mut self) {
        if self.out.capacity() > self.limit.max(MAX_DOUBLED_BYTES) {
            self.out.shrink_to_fit();
        }
    }

    /// Appends bytes that are already encoded. If `bytes` would not fit in the writer's buffer, it
    /// becomes that buffer, with the earlier replies inserted at its start. Shifting bytes costs
    /// several times less than copying them to fresh memory.
    pub fn raw_owned(&mut self, mut bytes: Vec<u8>) {
        if bytes.len() <= self.out.capacity() || self.has_overflowed() {
            return self.raw(&bytes);
        }
        let (earlier, length) = (self.out.len(), bytes.len());
        bytes.reserve_exact(earlier);
        bytes.resize(earlier + length, 0);
        bytes.copy_within(..length, earlier);
        bytes[..earlier].copy_from_slice(self.out);
        *self.out = bytes;
    }

    /// `OK`.
    #[inline]
    pub fn ok(&mut self) {
        self.raw(b"+OK\r\n");
    }

    /// A one-line status.
    pub fn simple(&mut self, text: impl AsRef<[u8]>) {
        self.line(b'+', text.as_ref());
    }

    /// An error, which starts with its code, such as `ERR`.
    pub fn error(&mut self, text: impl AsRef<[u8]>) {
        self.line(b'-', text.as_ref());
    }

    /// An integer.
    #[inline]
    pub fn integer(&mut self, value: i64) {
        self.number(b':', value);
    }

    /// An integer that counts something.
    #[inline]
    pub fn count(&mut self, value: usize) {
        self.number(b':', value);
    }

    /// A bulk string.
    #[inline]
    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) {
        let bytes = bytes.as_ref();
        // Nearly every value has a length of up to four digits, and fits. Its head is then one short store.
        let room_bytes = self.out.capacity().min(self.limit).saturating_sub(self.out.len());
        if bytes.len() < 10_000 && bytes.len() + 16 <= room_bytes {
            let (head, head_bytes) = bulk_head(bytes.len() as u32);
            let start = self.out.len();
            self.out.extend_from_slice(&head);
            self.out.truncate(start + head_bytes);
            self.out.extend_from_slice(bytes);
            return self.out.extend_from_slice(b"\r\n");
        }
        self.make_room(bytes.len() + 16);
        self.number(b'$', bytes.len());
        self.raw(bytes);
        self.raw(b"\r\n");
    }

    /// A bulk string, or null.
    #[inline]
    pub fn optional_bulk(&mut self, bytes: Option<impl AsRef<[u8]>>) {
        match bytes {
            Some(bytes) => self.bulk(bytes),
            None => self.null(),
        }
    }

    /// An array of bulks.
    pub fn bulks<W: AsRef<[u8]>>(&mut self, words: &[W]) {
        self.array(words.len());
        words.iter().for_each(|word| self.bulk(word));
    }

    /// Null, where a bulk was expected.
    #[inline]
    pub fn null(&mut self) {
        self.raw(self.by_protocol(b"$-1\r\n", b"_\r\n"));
    }

    /// Null, where an array was expected.
    pub fn null_array(&mut self) {
        self.raw(self.by_protocol(b"*-1\r\n", b"_\r\n"));
    }

    /// The start of an array of `length` replies.
    pub fn array(&mut self, length: usize) {
        self.number(b'*', length);
    }

    /// The start of a push of `length` items, which answers no request. Only RESP3 has these.
    pub fn push(&mut self, length: usize) {
        self.number(b'>', length);
    }

    /// The start of a set of `length` replies.
    pub fn set(&mut self, length: usize) {
        self.number(self.by_protocol(b'*', b'~'), length);
    }

    /// The start of a map of `pairs` keys, each followed by its value.
    pub fn map(&mut self, pairs: usize) {
        self.number(self.by_protocol(b'*', b'%'), self.by_protocol(pairs * 2, pairs));
    }

    /// A key of a map. Its value comes next.
    pub fn key(&mut self, name: &str) -> &mut Self {
        self.bulk(name);
        self
    }

    /// True or false.
    pub fn boolean(&mut self, value: bool) {
        match self.protocol {
            RespVersion::Resp2 => self.integer(value.into()),
            RespVersion::Resp3 => self.raw(if value { b"#t\r\n" } else { b"#f\r\n" }),
        }
    }

    /// A floating-point number that is already formatted.
    pub fn double(&mut self, text: &str) {
        match self.protocol {
            RespVersion::Resp2 => self.bulk(text),
            RespVersion::Resp3 => self.line(b',', text.as_bytes()),
        }
    }

    /// A verbatim string: text that a client should show without quoting.
    pub fn verbatim(&mut self, text: &str) {
        match self.protocol {
            RespVersion::Resp2 => self.bulk(text),
            RespVersion::Resp3 => {
                self.number(b'=', "txt:".len() + text.len());
                self.raw(b"txt:");
                self.raw(text.as_bytes());
                self.raw(b"\r\n");
            }
        }
    }

    /// Returns how many of `length` further bytes to write: all of them, unless the buffer would
    /// have to grow beyond the first byte over the limit.
    #[inline]
    fn make_room(&mut self, length: usize) -> usize {
        if length <= self.out.capacity() - self.out.len() { length } else { self.grow(length) }
    }

    #[cold]
    fn grow(&mut self, length: usize) -> usize {
        let room = self.limit.saturating_add(1).saturating_sub(self.out.len());
        if self.limit != usize::MAX && self.out.len() >= MAX_DOUBLED_BYTES {
            self.out.reserve_exact(room);
        } else {
            self.out.reserve(length.min(room));
        }
        length.min(room)
    }

    #[inline]
    fn by_protocol<T>(&self, resp2: T, resp3: T) -> T {
        if self.protocol == RespVersion::Resp2 { resp2 } else { resp3 }
    }

    #[inline(always)]
    fn number(&mut self, marker: u8, value: impl itoa::Integer) {
        self.raw(&[marker]);
        self.raw(itoa::Buffer::new().format(value).as_bytes());
        self.raw(b"\r\n");
    }

    /// Line ends become spaces, so that quoted input cannot forge a reply.
    fn line(&mut self, marker: u8, text: &[u8]) {
        self.raw(&[marker]);
        if self.has_overflowed() {
            return;
        }
        let text = &text[..self.make_room(text.len())];
        self.out.extend(text.iter().map(|&b| if matches!(b, b'\r' | b'\n') { b' ' } else { b }));
        self.raw(b"\r\n");
    }
}

/// The line before a bulk string whose `length` is under 10,000, and how many of the bytes it takes.
#[inline]
fn bulk_head(length: u32) -> ([u8; 8], usize) {
    let digits =
        [length / 1000, length / 100 % 10, length / 10 % 10, length % 10].map(|it| b'0' + it as u8);
    let zeros = usize::from(length < 1000) + usize::from(length < 100) + usize::from(length < 10);
    let line = u64::from_le_bytes([digits[0], digits[1], digits[2], digits[3], b'\r', b'\n', 0, 0]);
    ((line >> (8 * zeros) << 8 | u64::from(b'$')).to_le_bytes(), 7 - zeros)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bulk_string_of_any_length_has_its_head() {
        for length in (0..1100).chain(9990..10_010) {
            let (value, mut out) = ("v".repeat(length), Vec::with_capacity(length + 16));
            ReplyWriter::new(&mut out, RespVersion::Resp2).bulk(&value);
            assert_eq!(out, format!("${length}\r\n{value}\r\n").as_bytes());
        }
    }
}
