//! Some members, copied out of a lane. One step of a long request handles one chunk.

use keyspace::Member;

/// A chunk takes no more members once they have this many bytes.
pub const CHUNK_BYTES: usize = 64 << 10;

/// A member, with the number that orders it before its name does.
#[derive(Clone, Copy)]
pub struct OrderedMember<'a> {
    pub order: u64,
    pub member: Member<'a>,
    /// Whether another member has the same [`keyspace::name_order`].
    pub has_twin: bool,
}

#[derive(Default)]
pub struct Chunk {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
struct Entry {
    order: u64,
    /// A field's expiry, or the bits of a score. No member has both.
    number: u64,
    is_expiry: bool,
    has_twin: bool,
    /// Where the name starts, where the value starts, and where that ends.
    offsets: [u32; 3],
}

impl Entry {
    fn name(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.offsets[0] as usize..self.offsets[1] as usize]
    }
}

impl Chunk {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_full(&self, most_members: usize) -> bool {
        self.len() >= most_members || self.bytes.len() >= CHUNK_BYTES
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.capacity() + self.entries.capacity() * size_of::<Entry>()
    }

    #[inline]
    pub fn push(&mut self, order: u64, member: Member<'_>, has_twin: bool) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(member.name);
        self.bytes.extend_from_slice(member.value);
        self.entries.push(Entry {
            order,
            number: member.expires_at_ms.unwrap_or(member.score.to_bits()),
            is_expiry: member.expires_at_ms.is_some(),
            has_twin,
            offsets: [start, start + member.name.len(), self.bytes.len()].map(|it| it as u32),
        });
    }

    #[inline]
    pub fn get(&self, index: usize) -> OrderedMember<'_> {
        let entry @ Entry { order, number, is_expiry, has_twin, offsets } = self.entries[index];
        let member = Member {
            name: entry.name(&self.bytes),
            value: &self.bytes[offsets[1] as usize..offsets[2] as usize],
            score: if is_expiry { 0.0 } else { f64::from_bits(number) },
            expires_at_ms: is_expiry.then_some(number),
        };
        OrderedMember { order, member, has_twin }
    }

    pub fn iter(&self) -> impl Iterator<Item = OrderedMember<'_>> + Clone {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Marks the members from `first` on as twins, if they are several.
    pub fn mark_twins(&mut self, first: usize) {
        if self.len() > first + 1 {
            self.entries[first..].iter_mut().for_each(|entry| entry.has_twin = true);
        }
    }

    /// Sorts the members, and gives up the room for more.
    pub fn seal(&mut self) {
        let Self { bytes, entries } = self;
        entries.sort_unstable_by(|one, other| {
            one.order.cmp(&other.order).then_with(|| one.name(bytes).cmp(other.name(bytes)))
        });
        bytes.shrink_to_fit();
        entries.shrink_to_fit();
    }
}
