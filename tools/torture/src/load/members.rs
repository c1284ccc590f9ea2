//! The commands for the kinds of key that are kept as members of collections.
//!
//! The collections in even slots are large: whatever adds to an empty one first gives it fillers.

use redis::{Cmd, Value, cmd};

use super::KeyKind;
use super::request::{Key, number};
use super::value::encode;
use crate::history::{Item, ModelAnswer, Op};

/// It is long enough to be abbreviated in a large collection's tree by weight.
const MEMBER: &str = "the-member-that-the-clients-change";

/// Fills the keys that are missing, as befits the command in `ARGV`. A filler's score is negative.
const FILL: &str = "\
    for _, key in ipairs(KEYS) do
        if redis.call('EXISTS', key) == 0 then
            local add = ({H = 'HSET', Z = 'ZADD'})[ARGV[1]:sub(1, 1)] or 'SADD'
            local words = {}
            for number = 1, add == 'HSET' and 2100 or 1100 do words[number] = -number end
            redis.call(add, key, unpack(words))
        end
    end
";
const RUN: &str = "return redis.call(unpack(ARGV))";
const UNLESS_IN_SECOND: &str =
    "if redis.call('SISMEMBER', KEYS[2], ARGV[3]) == 1 then return 0 end ";

fn is_large(key: &Key) -> bool {
    key.slot.0.is_multiple_of(2)
}

/// What a key's fillers count for. The promise on memory is for values of 100 B and more, so each counts as that.
pub fn filler_bytes(key: &Key, kind: KeyKind) -> usize {
    let collections = match kind {
        _ if !is_large(key) || !kind.is_member() => 0,
        KeyKind::Friends => 2,
        _ => 1,
    };
    collections * 1100 * 100
}

/// The commands that perform `op`.
pub fn commands(key: &Key, op: Op) -> Vec<Cmd> {
    let is_large = is_large(key);
    let on_key = |name| cmd(name).arg(&key.name).clone();
    let adding = |name| match is_large {
        true => cmd("EVAL")
            .arg([FILL, RUN].concat())
            .arg(1)
            .arg(&key.name)
            .arg(name)
            .arg(&key.name)
            .clone(),
        false => on_key(name),
    };
    let on_field = |command: &mut Cmd| command.arg("FIELDS").arg(1).arg(MEMBER).clone();
    let contents = |bag| {
        cmd("SMISMEMBER").arg(key.bag(bag)).arg(Vec::from_iter(0..u32::from(Item::COUNT))).clone()
    };
    vec![match op {
        Op::Get => on_key("HGET").arg(MEMBER).clone(),
        Op::LogIn(value, life) => {
            let mut set =
                on_field(adding("HSETEX").arg("FNX").arg("PX").arg(life.as_millis() as u64));
            set.arg(encode(value)).clone()
        }
        Op::Renew(_, life) => on_field(on_key("HPEXPIRE").arg(life.as_millis() as u64)),
        Op::Persist => on_field(&mut on_key("HPERSIST")),
        Op::Add(amount) => adding("ZINCRBY").arg(amount).arg(MEMBER).clone(),
        Op::Count => on_key("ZRANGEBYSCORE").arg(0).arg("+inf").arg("WITHSCORES").clone(),
        Op::Mint(item) => {
            let (script, bags) = (
                [if is_large { FILL } else { "" }, UNLESS_IN_SECOND, RUN].concat(),
                [key.bag(0), key.bag(1)],
            );
            cmd("EVAL").arg(script).arg(2).arg(&bags).arg("SADD").arg(&bags[0]).arg(item.0).clone()
        }
        Op::Move { item, from, .. } => {
            cmd("SMOVE").arg(key.bag(from)).arg(key.bag(1 - from)).arg(item.0).clone()
        }
        Op::Look => return vec![cmd("MULTI"), contents(0), contents(1), cmd("EXEC")],
        _ => unreachable!("{op:?} is not for members"),
    }]
}

/// The answer in a reply, if its form is peculiar to these kinds of key.
pub fn understand(kind: KeyKind, op: Op, reply: &Value) -> Option<ModelAnswer> {
    let items = |bag: &Value| {
        bag.as_sequence()?.iter().rev().try_fold(0, |bits, present| match present {
            Value::Int(bit @ (0 | 1)) => Some(bits << 1 | *bit as u8),
            _ => None,
        })
    };
    Some(match (kind, op, reply.as_sequence().unwrap_or(std::slice::from_ref(reply))) {
        (KeyKind::Buff, Op::Renew(..) | Op::Persist, [Value::Int(code @ -2..=1)]) => {
            ModelAnswer::Done(*code == 1)
        }
        (KeyKind::Score, Op::Add(_), [Value::BulkString(score)]) => {
            ModelAnswer::Number(number(score)?)
        }
        (KeyKind::Score, Op::Count, []) => ModelAnswer::Number(0),
        (KeyKind::Score, Op::Count, [Value::BulkString(name), Value::BulkString(score)])
            if name == MEMBER.as_bytes() =>
        {
            ModelAnswer::Number(number(score)?)
        }
        (KeyKind::Friends, Op::Look, [first, second]) => {
            ModelAnswer::Bags([items(first)?, items(second)?])
        }
        _ => return None,
    })
}
