//! The commands for keys of the model that are members of a shared collection.

use super::key::{KeyKind, KeyUnderTest};
use super::resp_codec::CommandWriter;
use crate::checks::Op;
use crate::time::{TrueTime, unix_ms};

/// The value of a set's member, while it is present.
pub const PRESENT: &[u8] = b"1";
/// This many with names this long make a collection large. A quarter of them are packed again.
const FILLERS: usize = 130;
const FILLER_BYTES: usize = 64;

/// Finds a score by way of its member's rank, which takes both trees of a large sorted set.
const SCORE_BY_RANK: &[u8] = b"\
    local rank = redis.call('ZRANK', KEYS[1], ARGV[1])
    if not rank then return false end
    local found = redis.call('ZRANGE', KEYS[1], rank, rank, 'WITHSCORES')
    return found[1] == ARGV[1] and found[2] or found";

impl KeyUnderTest {
    /// The collection that holds the key. Keys of one kind and one tag share it.
    pub fn collection(&self) -> String {
        format!("{}{:?}s", self.tag, self.kind)
    }

    /// The key's name in its collection. It is long enough to be abbreviated among the weights.
    pub fn member(&self) -> String {
        format!("{:-<25}", self.name)
    }
}

impl CommandWriter<'_> {
    pub(super) fn on_member(&mut self, key: &KeyUnderTest, op: &Op) {
        if *op != Op::Get && key.slot.0.is_multiple_of(3) {
            self.change_fillers(key);
        }
        let (collection, member) = (key.collection(), key.member());
        let (collection, member) = (collection.as_bytes(), member.as_bytes());
        let stamp = |time: &TrueTime| unix_ms(*time).to_string().into_bytes();
        match (key.kind, op) {
            (KeyKind::Score, Op::Get) if key.calls.len().is_multiple_of(4) => {
                self.write(&[b"EVAL_RO", SCORE_BY_RANK, b"1", collection, member])
            }
            (KeyKind::Score, Op::Get) => self.write(&[b"ZSCORE", collection, member]),
            (KeyKind::Score, Op::Add(amount)) => {
                self.write(&[b"ZINCRBY", collection, amount.to_string().as_bytes(), member])
            }
            (KeyKind::Score, Op::Delete) => self.write(&[b"ZREM", collection, member]),
            (KeyKind::Membership, Op::Get) => self.write(&[b"SISMEMBER", collection, member]),
            (KeyKind::Membership, Op::Put(_)) => self.write(&[b"SADD", collection, member]),
            (KeyKind::Membership, Op::Delete) => self.write(&[b"SREM", collection, member]),
            (_, Op::Get) => self.write(&[b"HGET", collection, member]),
            (_, Op::Put(value)) => self.write(&[b"HSET", collection, member, &value.0]),
            (_, Op::SetIf(None, value)) => self.write(&[b"HSETNX", collection, member, &value.0]),
            (_, Op::Delete) => self.write(&[b"HDEL", collection, member]),
            (_, Op::Set(value, Some(time))) => self.write(&[
                b"HSETEX",
                collection,
                b"PXAT",
                &stamp(time),
                b"FIELDS",
                b"1",
                member,
                &value.0,
            ]),
            (_, Op::ExpireAt(time)) => {
                self.write(&[b"HPEXPIREAT", collection, &stamp(time), b"FIELDS", b"1", member])
            }
            (_, Op::Persist) => self.write(&[b"HPERSIST", collection, b"FIELDS", b"1", member]),
            _ => unreachable!("{op:?} is not for members"),
        }
    }

    /// Now and then adds or removes other members, so that the collection becomes large and its nodes
    /// split and merge, or replaces a copy of it, which must then be freed. The reply is ignored.
    fn change_fillers(&mut self, key: &KeyUnderTest) {
        let (add, remove) = match key.kind {
            KeyKind::Score => ("ZADD", "ZREM"),
            KeyKind::Membership => ("SADD", "SREM"),
            _ => ("HSET", "HDEL"),
        };
        let collection = key.collection();
        let words_each = if key.kind == KeyKind::Membership { 1 } else { 2 };
        let name_bytes = if self.has_large_collections { FILLER_BYTES } else { 0 };
        let numbers = |words_each: usize| {
            let name_rank = usize::from(key.kind == KeyKind::Score) % words_each;
            (0..FILLERS * words_each).map(move |it| {
                let width = if it % words_each == name_rank { name_bytes } else { 0 };
                format!("{:0width$}", it / words_each)
            })
        };
        let (name, rest): (_, Vec<_>) = match key.calls.len() % 24 {
            1 if add == "HSET" => {
                let options = ["EX", "1000000", "FIELDS"].map(String::from);
                let fields = std::iter::once(FILLERS.to_string()).chain(numbers(words_each));
                ("HSETEX", options.into_iter().chain(fields).collect())
            }
            0..3 => (add, numbers(words_each).collect()),
            8 => ("COPY", vec![format!("{collection}-copy"), "REPLACE".into()]),
            16 => (remove, numbers(1).skip(FILLERS / 4).collect()),
            _ => return,
        };
        let words = [name, &collection].into_iter().chain(rest.iter().map(String::as_str));
        self.write(&words.map(str::as_bytes).collect::<Vec<_>>());
    }
}
