//! Encodes the model's operations as Redis commands, and decodes replies into outcomes.

use resp::{RespReply, encode_request};

use super::key::{KeyKind, KeyUnderTest};
use super::members::PRESENT;
use crate::checks::{CallOutcome, ITEM_BYTES, ModelAnswer, Op, Value, VaultSide, initial_items};
use crate::time::{TrueTime, unix_ms};

/// The errors that guarantee that a request was not applied.
const REFUSALS: [&str; 9] = [
    "MOVED",
    "ASK",
    "TRYAGAIN",
    "CLUSTERDOWN",
    "NOREPLICAS",
    "OOM",
    "LOADING",
    "OVERLOADED",
    "EXECABORT",
];

const BROKEN_WATCH: &str = "the watch went off";

const TRADE: &str = "\
    local from, size = tonumber(ARGV[1]), tonumber(ARGV[2])
    local purses = {redis.call('GET', KEYS[1]) or ARGV[3], redis.call('GET', KEYS[2]) or ''}
    redis.call('SET', KEYS[from], purses[from]:sub(size + 1))
    redis.call('SET', KEYS[3 - from], purses[3 - from] .. purses[from]:sub(1, size))
    return redis.call('MGET', KEYS[1], KEYS[2])";

/// Runs a command, after taking more memory than one turn allows. It then makes and deletes `ARGV[1]` keys, whose names
/// come before the command's own key. That is too much for one transaction, so the change comes late in a journal.
const LONG_CALL: &[u8] = b"\
    local ballast = string.rep('-', 300000)
    local reply = redis.pcall(unpack(ARGV, 2))
    for number = 1, ARGV[1] do
        redis.call('SET', number .. KEYS[1], number)
        redis.call('DEL', number .. KEYS[1])
    end
    return reply";

/// Encodes commands, and counts them.
pub struct CommandWriter<'a> {
    pub output: &'a mut Vec<u8>,
    pub count: usize,
    pub has_large_collections: bool,
    /// Whether the operation answers an `ASK`.
    pub is_asking: bool,
    pub has_long_scripts: bool,
    /// Where the last command starts, and how many words it has.
    last: (usize, usize),
    /// Where `MULTI` starts, and how many commands are before it.
    multi: Option<(usize, usize)>,
}

impl<'a> CommandWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>, has_large_collections: bool) -> Self {
        Self {
            output,
            count: 0,
            has_large_collections,
            is_asking: false,
            has_long_scripts: false,
            last: (0, 0),
            multi: None,
        }
    }

    pub fn is_transaction(&self) -> bool {
        self.multi.is_some()
    }

    /// Gives the last command a ticket. Returns the requests that a repeat sends, and how many they are.
    pub fn add_ticket(&mut self, ticket: &str) -> (Vec<u8>, usize) {
        let (start, words) = self.last;
        let once = format!("*{}\r\n$4\r\nONCE\r\n${}\r\n{ticket}\r\n", words + 2, ticket.len());
        self.output.splice(start..start + format!("*{words}\r\n").len(), once.bytes());
        let (start, earlier) = self.multi.unwrap_or((start, self.count - 1));
        (self.output[start..].to_vec(), self.count - earlier)
    }

    pub(super) fn write(&mut self, words: &[&[u8]]) {
        self.last = (self.output.len(), words.len());
        encode_request(self.output, words);
        self.count += 1;
    }

    /// Clears any earlier watch, and watches a vault.
    pub fn watch(&mut self, vault: &KeyUnderTest) {
        let [left, right] = halves(vault);
        self.write(&[b"UNWATCH"]);
        self.write(&[b"WATCH", &left, &right]);
    }

    /// Makes the node scan all its keys. The reply is ignored.
    pub fn scan(&mut self) {
        self.write(&[b"KEYS", b"*:*"]);
    }

    pub fn op(&mut self, key: &KeyUnderTest, op: &Op) {
        let (start, count) = (self.output.len(), self.count);
        self.plain_op(key, op);
        if self.has_long_scripts && self.count == count + 1 && key.calls.len().is_multiple_of(3) {
            let has_journal = *op != Op::Get && key.calls.len().is_multiple_of(2);
            self.wrap_in_long_script(start, if has_journal { b"20" } else { b"0" });
        }
    }

    /// Replaces the command at `start` by a long script that calls it. A script is only made long.
    fn wrap_in_long_script(&mut self, start: usize, other_keys: &[u8]) {
        let request = self.output.split_off(start);
        let Ok(Some((RespReply::Array(words), _))) = RespReply::parse(&request) else {
            unreachable!("a request is an array")
        };
        let mut words = Vec::from_iter(words.iter().map(|word| match word {
            RespReply::Bulk(bytes) => *bytes,
            _ => unreachable!("a request has only strings"),
        }));
        let script = [b"local ballast = string.rep('-', 300000) ", words[1]].concat();
        if words[0].starts_with(b"EVAL") {
            words[1] = &script;
        } else {
            words.splice(..0, [b"EVAL", LONG_CALL, b"1", words[1], other_keys]);
        }
        self.count -= 1;
        self.write(&words);
    }

    fn plain_op(&mut self, key: &KeyUnderTest, op: &Op) {
        match key.kind {
            KeyKind::Plain | KeyKind::Session | KeyKind::Counter => {
                self.on_string(key.name.as_bytes(), op)
            }
            KeyKind::Field | KeyKind::TimedField | KeyKind::Score | KeyKind::Membership => {
                self.on_member(key, op)
            }
            KeyKind::Mailbox | KeyKind::Log => self.on_sequence(key, op),
            KeyKind::Twins | KeyKind::Vault => self.on_halves(&halves(key), op),
        }
    }

    fn on_string(&mut self, key: &[u8], op: &Op) {
        let stamp = |time: &TrueTime| unix_ms(*time).to_string().into_bytes();
        match op {
            Op::Get => self.write(&[b"GET", key]),
            Op::Set(value, time) if value.0.len() % 4 == 0 => {
                let payload = rdb::dump(&rdb::Value::String(value.0.to_vec()));
                let time = time.as_ref().map_or(b"0".to_vec(), stamp);
                self.write(&[b"RESTORE", key, &time, &payload, b"REPLACE", b"ABSTTL"])
            }
            Op::Set(value, None) => self.write(&[b"SET", key, &value.0]),
            Op::Set(value, Some(time)) => {
                self.write(&[b"SET", key, &value.0, b"PXAT", &stamp(time)])
            }
            Op::Swap(value) => self.write(&[b"SET", key, &value.0, b"GET"]),
            Op::SetIf(None, value) => self.write(&[b"SET", key, &value.0, b"NX"]),
            Op::SetIf(Some(old), value) => self.write(&[b"SET", key, &value.0, b"IFEQ", &old.0]),
            Op::Delete => self.write(&[b"DEL", key]),
            Op::Append(suffix) => self.write(&[b"APPEND", key, &suffix.0]),
            Op::Add(amount) => self.write(&[b"INCRBY", key, amount.to_string().as_bytes()]),
            Op::SetBit(offset, bit) => {
                let (at, bit) = (offset.to_string(), if *bit { b"1" } else { b"0" });
                match offset % 2 {
                    0 => self.write(&[b"SETBIT", key, at.as_bytes(), bit]),
                    _ => self.write(&[b"BITFIELD", key, b"SET", b"u1", at.as_bytes(), bit]),
                }
            }
            Op::ExpireAt(time) => self.write(&[b"PEXPIREAT", key, &stamp(time)]),
            Op::Persist => self.write(&[b"PERSIST", key]),
            Op::Put(_) | Op::Trade(_) => unreachable!("{op:?} is not for strings"),
        }
    }

    fn on_halves(&mut self, [left, right]: &[Vec<u8>; 2], op: &Op) {
        match op {
            Op::Get => self.write(&[b"MGET", left, right]),
            Op::Set(value, None) => self.write(&[b"MSET", left, &value.0, right, &value.0]),
            Op::Delete => self.write(&[b"DEL", left, right]),
            // The condition is the watch that was set when the expected value was read.
            Op::SetIf(_, vault) => {
                self.multi = Some((self.output.len(), self.count));
                self.write(&[b"MULTI"]);
                self.write(&[b"SET", left, vault.sides().0]);
                self.write(&[b"SET", right, vault.sides().1]);
                self.write(&[b"EXEC"]);
            }
            Op::Trade(from) => {
                let from = if *from == VaultSide::Left { b"1" } else { b"2" };
                let (script, size) = (TRADE.as_bytes(), ITEM_BYTES.to_string());
                self.write(&[
                    b"EVAL",
                    script,
                    b"2",
                    left,
                    right,
                    from,
                    size.as_bytes(),
                    &initial_items(),
                ]);
            }
            _ => unreachable!("{op:?} is not for two keys"),
        }
    }
}

fn halves(key: &KeyUnderTest) -> [Vec<u8>; 2] {
    ["left", "right"].map(|side| format!("{}:{side}", key.name).into_bytes())
}

/// The outcome that an operation's last reply implies, or `None` if the operation could never get
/// that reply.
pub fn outcome(
    kind: KeyKind,
    op: &Op,
    reply: &RespReply<'_>,
    now: TrueTime,
) -> Option<CallOutcome> {
    let answer = match (op, reply) {
        (_, RespReply::Error(error)) => return failure(&String::from_utf8_lossy(error)),
        (Op::Get | Op::Swap(_) | Op::Trade(_), _) => ModelAnswer::Value(value(kind, reply)?),
        (Op::Set(..), RespReply::Integer(1..)) if kind == KeyKind::Mailbox => {
            ModelAnswer::Did(true)
        }
        (Op::Set(..), RespReply::Bulk(_)) if kind == KeyKind::Log => ModelAnswer::Did(true),
        (Op::Add(_), RespReply::Bulk(score)) if kind == KeyKind::Score => {
            ModelAnswer::Number(resp::parse_integer(score)?)
        }
        (Op::ExpireAt(_) | Op::Persist, RespReply::Array(codes)) => {
            ModelAnswer::Did(codes.first()?.as_integer()? > 0)
        }
        (Op::SetBit(..), RespReply::Array(bits)) => {
            ModelAnswer::Number(bits.first()?.as_integer()?)
        }
        (Op::Append(_) | Op::Add(_) | Op::SetBit(..), RespReply::Integer(number)) => {
            ModelAnswer::Number(*number)
        }
        // A watch may fire spuriously, so an aborted transaction says nothing about the vault.
        (Op::SetIf(..), RespReply::Null) if kind == KeyKind::Vault => {
            return Some(CallOutcome::Refused(BROKEN_WATCH.into()));
        }
        (Op::SetIf(..), RespReply::Array(replies))
            if *replies == [const { RespReply::Simple(b"OK") }; 2] =>
        {
            ModelAnswer::Did(true)
        }
        (Op::Set(..) | Op::SetIf(..), RespReply::Simple(b"OK")) => ModelAnswer::Did(true),
        (Op::SetIf(..), RespReply::Null) | (_, RespReply::Integer(0)) => ModelAnswer::Did(false),
        (_, RespReply::Integer(count)) if *count == if kind == KeyKind::Twins { 2 } else { 1 } => {
            ModelAnswer::Did(true)
        }
        _ => return None,
    };
    Some(CallOutcome::Answered(answer, now))
}

/// What an error says of its request, or `None` if no request should get it.
pub fn failure(error: &str) -> Option<CallOutcome> {
    match error.split(' ').next()? {
        "UNCERTAIN" => Some(CallOutcome::Unknown),
        "ERR" if error.ends_with("of CPU time, and was rolled back") => {
            Some(CallOutcome::Refused(error.into()))
        }
        "ERR" if error.contains("needs cluster version") => {
            Some(CallOutcome::Refused(error.into()))
        }
        code => REFUSALS
            .contains(&code.trim_end_matches(':'))
            .then(|| CallOutcome::Refused(error.into())),
    }
}

/// Whether no other try of a ticket can have run either, since this refusal is the ticket's receipt.
pub fn is_final_refusal(error: &str) -> bool {
    error == BROKEN_WATCH || error.starts_with("ERR")
}

/// A key's value among the pieces of stored keys, or `None` if it is impossible.
pub fn stored_value(key: &KeyUnderTest, pieces: &[(Vec<u8>, rdb::Value)]) -> Option<Option<Value>> {
    let member = key.member().into_bytes();
    let find = |name: &[u8]| {
        let mut of_name = pieces.iter().filter(|(stored, _)| stored == name);
        of_name.find_map(|(_, piece)| match piece {
            rdb::Value::String(bytes) => Some(bytes.clone()),
            rdb::Value::Hash(fields) => {
                Some(fields.iter().find(|it| it.name == member)?.value.clone())
            }
            rdb::Value::Set(members) => members.contains(&member).then(|| PRESENT.to_vec()),
            rdb::Value::SortedSet(members) => {
                Some(members.iter().find(|it| it.0 == member)?.1.to_string().into_bytes())
            }
            rdb::Value::List(elements) => elements.first().cloned(),
            rdb::Value::Stream(stream) => {
                let last = stream.entries.last().filter(|it| it.id == stream.state.last_id)?;
                Some(last.fields[0].1.clone())
            }
        })
    };
    match key.kind {
        KeyKind::Twins | KeyKind::Vault => {
            let halves = halves(key).map(|half| find(&half));
            let replies =
                halves.iter().map(|it| it.as_deref().map_or(RespReply::Null, RespReply::Bulk));
            value(key.kind, &RespReply::Array(replies.collect()))
        }
        kind if kind.is_member() => Some(find(key.collection().as_bytes()).map(Value::from)),
        _ => Some(find(key.name.as_bytes()).map(Value::from)),
    }
}

/// The value in a reply, or `None` if it is impossible: twins must be equal, and a vault must have
/// each item once.
fn value(kind: KeyKind, reply: &RespReply<'_>) -> Option<Option<Value>> {
    let halves = reply.as_array().unwrap_or_default();
    match (kind, reply, halves) {
        (KeyKind::Twins | KeyKind::Vault, _, [RespReply::Null, RespReply::Null]) => Some(None),
        (KeyKind::Twins, _, [RespReply::Bulk(left), RespReply::Bulk(right)]) if left == right => {
            Some(Some(left.to_vec().into()))
        }
        (KeyKind::Vault, _, [RespReply::Bulk(left), RespReply::Bulk(right)]) => {
            let mut items = [*left, *right].concat();
            items.sort_unstable();
            (items == initial_items()).then(|| Some(Value::vault(left, right)))
        }
        (KeyKind::Twins | KeyKind::Vault, ..) => None,
        (KeyKind::Membership, RespReply::Integer(0), _) => Some(None),
        (KeyKind::Membership, RespReply::Integer(1), _) => Some(Some(PRESENT.to_vec().into())),
        (_, RespReply::Bulk(bytes), _) => Some(Some(bytes.to_vec().into())),
        (_, RespReply::Null, _) => Some(None),
        _ => None,
    }
}
