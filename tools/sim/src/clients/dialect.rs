//! Operations as Redis commands, and replies as fates.

use resp::{Reply, encode_request};

use super::key::{Key, Kind};
use crate::checks::{Answer, Fate, ITEM_BYTES, Op, Purse, Value, initial_items};
use crate::time::{Time, unix_ms};

/// The errors that promise that nothing was done.
const REFUSALS: [&str; 6] = ["MOVED", "TRYAGAIN", "CLUSTERDOWN", "NOREPLICAS", "OOM", "EXECABORT"];

const TRADE: &str = "\
    local from, size = tonumber(ARGV[1]), tonumber(ARGV[2])
    local purses = {redis.call('GET', KEYS[1]) or ARGV[3], redis.call('GET', KEYS[2]) or ''}
    redis.call('SET', KEYS[from], purses[from]:sub(size + 1))
    redis.call('SET', KEYS[3 - from], purses[3 - from] .. purses[from]:sub(1, size))
    return redis.call('MGET', KEYS[1], KEYS[2])";

/// Writes commands, and counts them.
pub struct Commands<'a> {
    pub output: &'a mut Vec<u8>,
    pub count: usize,
}

impl Commands<'_> {
    fn say(&mut self, words: &[&[u8]]) {
        encode_request(self.output, words);
        self.count += 1;
    }

    /// Forgets any earlier watch, and watches a vault.
    pub fn watch(&mut self, vault: &Key) {
        let [left, right] = halves(vault);
        self.say(&[b"UNWATCH"]);
        self.say(&[b"WATCH", &left, &right]);
    }

    /// Has the node go over all its keys. Nothing is made of the reply.
    pub fn sweep(&mut self) {
        self.say(&[b"KEYS", b"*:*"]);
    }

    pub fn op(&mut self, key: &Key, op: &Op) {
        match key.kind {
            Kind::Plain | Kind::Session | Kind::Counter => self.on_string(key.name.as_bytes(), op),
            Kind::Field => self.on_field(key.tag.as_bytes(), key.name.as_bytes(), op),
            Kind::Twins | Kind::Vault => self.on_halves(&halves(key), op),
        }
    }

    fn on_string(&mut self, key: &[u8], op: &Op) {
        let stamp = |time: &Time| unix_ms(*time).to_string().into_bytes();
        match op {
            Op::Get => self.say(&[b"GET", key]),
            Op::Set(value, None) => self.say(&[b"SET", key, &value.0]),
            Op::Set(value, Some(time)) => self.say(&[b"SET", key, &value.0, b"PXAT", &stamp(time)]),
            Op::Swap(value) => self.say(&[b"SET", key, &value.0, b"GET"]),
            Op::SetIf(None, value) => self.say(&[b"SET", key, &value.0, b"NX"]),
            Op::SetIf(Some(old), value) => self.say(&[b"SET", key, &value.0, b"IFEQ", &old.0]),
            Op::Delete => self.say(&[b"DEL", key]),
            Op::Append(suffix) => self.say(&[b"APPEND", key, &suffix.0]),
            Op::Add(amount) => self.say(&[b"INCRBY", key, amount.to_string().as_bytes()]),
            Op::ExpireAt(time) => self.say(&[b"PEXPIREAT", key, &stamp(time)]),
            Op::Persist => self.say(&[b"PERSIST", key]),
            Op::Put(_) | Op::Trade(_) => unreachable!("{op:?} is not for strings"),
        }
    }

    fn on_field(&mut self, hash: &[u8], field: &[u8], op: &Op) {
        match op {
            Op::Get => self.say(&[b"HGET", hash, field]),
            Op::Put(value) => self.say(&[b"HSET", hash, field, &value.0]),
            Op::SetIf(None, value) => self.say(&[b"HSETNX", hash, field, &value.0]),
            Op::Delete => self.say(&[b"HDEL", hash, field]),
            _ => unreachable!("{op:?} is not for fields"),
        }
    }

    fn on_halves(&mut self, [left, right]: &[Vec<u8>; 2], op: &Op) {
        match op {
            Op::Get => self.say(&[b"MGET", left, right]),
            Op::Set(value, None) => self.say(&[b"MSET", left, &value.0, right, &value.0]),
            Op::Delete => self.say(&[b"DEL", left, right]),
            // The condition is the watch that was set when the expected value was read.
            Op::SetIf(_, vault) => {
                self.say(&[b"MULTI"]);
                self.say(&[b"SET", left, vault.sides().0]);
                self.say(&[b"SET", right, vault.sides().1]);
                self.say(&[b"EXEC"]);
            }
            Op::Trade(from) => {
                let from = if *from == Purse::Left { b"1" } else { b"2" };
                let (script, size) = (TRADE.as_bytes(), ITEM_BYTES.to_string());
                self.say(&[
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

fn halves(key: &Key) -> [Vec<u8>; 2] {
    ["left", "right"].map(|side| format!("{}:{side}", key.name).into_bytes())
}

/// What the last reply to an operation says of it, if it is a reply that it could get.
pub fn outcome(kind: Kind, op: &Op, reply: &Reply<'_>, now: Time) -> Option<Fate> {
    let answer = match (op, reply) {
        (_, Reply::Error(error)) => return failure(&String::from_utf8_lossy(error)),
        (Op::Get | Op::Swap(_) | Op::Trade(_), _) => Answer::Value(value(kind, reply)?),
        (Op::Append(_) | Op::Add(_), Reply::Integer(number)) => Answer::Number(*number),
        // A watch may go off for no reason, so this shows nothing of the vault.
        (Op::SetIf(..), Reply::Null) if kind == Kind::Vault => {
            return Some(Fate::Refused("the watch went off".into()));
        }
        (Op::SetIf(..), Reply::Array(replies))
            if *replies == [const { Reply::Simple(b"OK") }; 2] =>
        {
            Answer::Did(true)
        }
        (Op::Set(..) | Op::SetIf(..), Reply::Simple(b"OK")) => Answer::Did(true),
        (Op::SetIf(..), Reply::Null) | (_, Reply::Integer(0)) => Answer::Did(false),
        (_, Reply::Integer(count)) if *count == if kind == Kind::Twins { 2 } else { 1 } => {
            Answer::Did(true)
        }
        _ => return None,
    };
    Some(Fate::Answered(answer, now))
}

fn failure(error: &str) -> Option<Fate> {
    match error.split(' ').next()? {
        "UNCERTAIN" => Some(Fate::Unknown),
        "ERR" if error.ends_with("of CPU time, and was rolled back") => {
            Some(Fate::Refused(error.into()))
        }
        code => REFUSALS.contains(&code).then(|| Fate::Refused(error.into())),
    }
}

/// The value in a reply. Twins must be alike, and a vault must have each item once.
fn value(kind: Kind, reply: &Reply<'_>) -> Option<Option<Value>> {
    let halves = reply.as_array().unwrap_or_default();
    match (kind, reply, halves) {
        (Kind::Twins | Kind::Vault, _, [Reply::Null, Reply::Null]) => Some(None),
        (Kind::Twins, _, [Reply::Bulk(left), Reply::Bulk(right)]) if left == right => {
            Some(Some(left.to_vec().into()))
        }
        (Kind::Vault, _, [Reply::Bulk(left), Reply::Bulk(right)]) => {
            let mut items = [*left, *right].concat();
            items.sort_unstable();
            (items == initial_items()).then(|| Some(Value::vault(left, right)))
        }
        (Kind::Twins | Kind::Vault, ..) => None,
        (_, Reply::Bulk(bytes), _) => Some(Some(bytes.to_vec().into())),
        (_, Reply::Null, _) => Some(None),
        _ => None,
    }
}
