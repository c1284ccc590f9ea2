//! The commands for keys of the model that are the newest element of a list, or the last entry of a stream.

use super::key::{KeyKind, KeyUnderTest};
use super::resp_codec::CommandWriter;
use crate::checks::Op;

/// Pushes so many elements before the value that the list needs a tree.
const PUSH_WITH_FILLERS: &[u8] = b"\
    for _ = 1, 30 do redis.call('LPUSH', KEYS[1], string.rep('-', 100)) end
    return redis.call('LPUSH', KEYS[1], ARGV[1])";

const LAST_VALUE: &[u8] = b"\
    local last = redis.call('XREVRANGE', KEYS[1], '+', '-', 'COUNT', 1)[1]
    return last and last[2][2] or false";

impl CommandWriter<'_> {
    pub(super) fn on_sequence(&mut self, key: &KeyUnderTest, op: &Op) {
        let (name, phase) = (key.name.as_bytes(), key.calls.len() % 16);
        let filler = vec![b'-'; if phase < 4 { 900 } else { 0 }];
        match (key.kind, op) {
            (_, Op::Delete) => self.write(&[b"DEL", name]),
            (KeyKind::Mailbox, Op::Get) => self.write(&[b"LINDEX", name, b"0"]),
            (KeyKind::Mailbox, Op::Set(value, None)) if phase == 0 => {
                self.write(&[b"EVAL", PUSH_WITH_FILLERS, b"1", name, &value.0]);
            }
            (KeyKind::Mailbox, Op::Set(value, None)) => {
                self.write(&[b"LTRIM", name, b"0", if phase > 12 { b"2" } else { b"35" }]);
                // `ASKING` covers one command, and the trim may have changed nothing and so not been refused.
                if self.is_asking {
                    self.write(&[b"ASKING"]);
                }
                self.write(&[b"LPUSH", name, &value.0]);
            }
            (_, Op::Get) => self.write(&[b"EVAL_RO", LAST_VALUE, b"1", name]),
            (_, Op::Set(value, None)) => {
                let kept = if phase > 14 { b"1" } else { b"9" };
                self.write(&[
                    b"XADD", name, b"MAXLEN", kept, b"*", b"v", &value.0, b"filler", &filler,
                ]);
            }
            _ => unreachable!("{op:?} is not for sequences"),
        }
    }
}
