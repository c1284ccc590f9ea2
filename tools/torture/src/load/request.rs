//! Turns an operation into commands, and their replies into an answer.

use redis::{Cmd, Value, cmd};
use testkit::{ClusterClient, RequestError, Slot};

use super::value::{decode, encode, encoded_length, ordinary};
use super::{KeyKind, members};
use crate::history::{FLAG_COUNT, Item, ModelAnswer, MoveMethod, Op};

const MINT: &str = "\
    if redis.call('HEXISTS', KEYS[2], ARGV[1]) == 1 then return 0 end
    return redis.call('HSETNX', KEYS[1], ARGV[1], ARGV[2])";
const MOVE: &str = "\
    local item = redis.call('HGET', KEYS[1], ARGV[1])
    if not item then return 0 end
    redis.call('HDEL', KEYS[1], ARGV[1])
    return redis.call('HSET', KEYS[2], ARGV[1], item)";
/// The offset of the lowest flag, in a string that spans several pages.
const LAST_FLAG_OFFSET: u32 = 30_003;

/// A key, or for items a pair of keys in one slot.
#[derive(Clone, Debug)]
pub struct Key {
    pub slot: Slot,
    pub name: String,
}

impl Key {
    pub(super) fn bag(&self, index: usize) -> String {
        format!("{}:{index}", self.name)
    }

    /// The command that deletes the key and its bags.
    pub fn removal(&self) -> Cmd {
        cmd("DEL").arg(&self.name).arg(self.bag(0)).arg(self.bag(1)).clone()
    }
}

/// Performs `op` at `node`, once.
pub fn perform(
    client: &mut ClusterClient,
    node: &str,
    key: &Key,
    kind: KeyKind,
    op: Op,
) -> Result<ModelAnswer, RequestError> {
    if let Op::Move { item, from, by: MoveMethod::Transaction } = op {
        return trade(client, node, key, item, from).inspect_err(|_| client.disconnect(node));
    }
    let commands = if kind.is_member() { members::commands(key, op) } else { commands(key, op) };
    let reply = client.send_to(node, &commands)?;
    let answer = members::understand(kind, op, &reply).or_else(|| understand(op, &reply));
    Ok(answer.unwrap_or_else(|| malformed(&reply)))
}

/// The most raw data that `op` can leave in a key, or in the pair that holds its items.
pub fn most_bytes_after(key: &Key, kind: KeyKind, op: Op) -> usize {
    let value_bytes = match op {
        Op::Set(value)
        | Op::Swap(value)
        | Op::SetIfAbsent(value)
        | Op::SetIfEqual { value, .. }
        | Op::LogIn(value, _) => encoded_length(value),
        Op::SetFlag(..) => LAST_FLAG_OFFSET as usize / 8 + 1,
        Op::Mint(_) if kind == KeyKind::Inventory => {
            (0..Item::COUNT).map(|item| body(Item(item)).len()).sum()
        }
        _ => 0,
    };
    key.name.len() + value_bytes + members::filler_bytes(key, kind)
}

fn commands(key: &Key, op: Op) -> Vec<Cmd> {
    let on_key = |name| cmd(name).arg(&key.name).clone();
    let set = |value| on_key("SET").arg(encode(value)).clone();
    let script = |text, from: usize, item: Item| {
        cmd("EVAL").arg(text).arg(2).arg(key.bag(from)).arg(key.bag(1 - from)).arg(item.0).clone()
    };
    let contents = |bag| cmd("HGETALL").arg(key.bag(bag)).clone();
    vec![match op {
        Op::Get | Op::Count => on_key("GET"),
        Op::Set(value) if value.0 % 4 == 1 => {
            let payload = rdb::dump(&rdb::Value::String(encode(value)));
            on_key("RESTORE").arg(0).arg(payload).arg("REPLACE").clone()
        }
        Op::Set(value) => set(value),
        Op::Swap(value) => set(value).arg("GET").clone(),
        Op::SetIfAbsent(value) => set(value).arg("NX").clone(),
        Op::SetIfEqual { expected, value } => set(value).arg("IFEQ").arg(encode(expected)).clone(),
        Op::Delete => on_key("DEL"),
        Op::DeleteIfEqual(expected) => on_key("DELIFEQ").arg(encode(expected)).clone(),
        Op::LogIn(value, life) => {
            set(value).arg("NX").arg("PX").arg(life.as_millis() as u64).clone()
        }
        Op::Renew(_, life) => on_key("PEXPIRE").arg(life.as_millis() as u64).clone(),
        Op::Persist => on_key("PERSIST"),
        Op::Add(amount) => on_key("INCRBY").arg(amount).clone(),
        Op::SetFlag(index, bit) => {
            on_key("SETBIT").arg(LAST_FLAG_OFFSET - u32::from(index)).arg(bit).clone()
        }
        Op::Flags => {
            let first = LAST_FLAG_OFFSET + 1 - u32::from(FLAG_COUNT);
            on_key("BITFIELD_RO").arg("GET").arg(format!("u{FLAG_COUNT}")).arg(first).clone()
        }
        Op::Mint(item) => script(MINT, 0, item).arg(body(item)).clone(),
        Op::Move { item, from, .. } => script(MOVE, from, item),
        Op::Look => return vec![cmd("MULTI"), contents(0), contents(1), cmd("EXEC")],
        Op::Expire(_) | Op::Wipe => unreachable!("no client asks for {op:?}"),
    }]
}

/// Moves an item as a careful application would. Only `WATCH` keeps it from being duplicated.
fn trade(
    client: &mut ClusterClient,
    node: &str,
    key: &Key,
    item: Item,
    from: usize,
) -> Result<ModelAnswer, RequestError> {
    let (source, sink) = (key.bag(from), key.bag(1 - from));
    let mut prepare = |command: &mut Cmd| {
        client.send_to(node, std::slice::from_ref(command)).map_err(|miss| match miss {
            RequestError::Refused(_) => miss,
            _ => RequestError::Unsent(format!("before EXEC, {miss}")),
        })
    };
    match (prepare(cmd("WATCH").arg(&source))?, prepare(cmd("HEXISTS").arg(&source).arg(item.0))?) {
        (Value::Okay, Value::Int(1)) => {}
        (Value::Okay, Value::Int(0)) => {
            return prepare(&mut cmd("UNWATCH")).map(|_| ModelAnswer::Done(false));
        }
        (watch, exists) => return Ok(malformed(&Value::Array(vec![watch, exists]))),
    }
    let take = cmd("HDEL").arg(&source).arg(item.0).clone();
    let give = cmd("HSET").arg(&sink).arg(item.0).arg(body(item)).clone();
    match client.send_to(node, &[cmd("MULTI"), take, give, cmd("EXEC")])? {
        Value::Nil => Ok(ModelAnswer::Interrupted),
        Value::Array(replies) if replies == [Value::Int(1), Value::Int(1)] => {
            Ok(ModelAnswer::Done(true))
        }
        reply => Ok(malformed(&reply)),
    }
}

fn body(item: Item) -> Vec<u8> {
    encode(ordinary(item.0.into()))
}

fn understand(op: Op, reply: &Value) -> Option<ModelAnswer> {
    Some(match (op, reply) {
        (Op::Get | Op::Swap(_), Value::Nil) => ModelAnswer::Value(None),
        (Op::Get | Op::Swap(_), Value::BulkString(bytes)) => {
            ModelAnswer::Value(Some(decode(bytes)?))
        }
        (Op::Count, Value::Nil) => ModelAnswer::Number(0),
        (Op::Count, Value::BulkString(digits)) => ModelAnswer::Number(number(digits)?),
        (Op::Add(_), Value::Int(count)) => ModelAnswer::Number(*count),
        (Op::Flags, Value::Array(fields)) => match fields[..] {
            [Value::Int(flags)] => ModelAnswer::Number(flags),
            _ => return None,
        },
        (Op::Look, Value::Array(bags)) => {
            ModelAnswer::Bags([items(bags.first()?)?, items(bags.get(1)?)?])
        }
        (_, Value::Okay | Value::Int(1)) => ModelAnswer::Done(true),
        (_, Value::Nil | Value::Int(0)) => ModelAnswer::Done(false),
        _ => return None,
    })
}

/// The items in a bag as a mask, or `None` if one is corrupt.
fn items(bag: &Value) -> Option<u8> {
    bag.as_map_iter()?.try_fold(0, |bits, pair| {
        let (Value::BulkString(field), Value::BulkString(bytes)) = pair else { return None };
        let item = Item(number(field).filter(|&index| index < Item::COUNT)?);
        (*bytes == body(item) && bits & item.bit() == 0).then_some(bits | item.bit())
    })
}

pub(super) fn number<N: std::str::FromStr>(digits: &[u8]) -> Option<N> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn malformed(reply: &Value) -> ModelAnswer {
    ModelAnswer::Malformed(format!("{reply:?}").chars().take(200).collect())
}
