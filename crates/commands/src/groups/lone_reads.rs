//! The answers of the commonest reads, from a whole value. Each must be the same as that of its command's handler.

use keyspace::ValueKind::{Hash, Set, SortedSet};
use keyspace::{Member, ValueKind, WholeValue};
use resp::{ReplyWriter, RequestArgs};

use crate::meter::RequestMeter;
use crate::score::write_score;

type Held<'v> = Option<WholeValue<'v>>;

pub fn get(held: Held, _: RequestArgs, reply: &mut ReplyWriter, _: &RequestMeter) -> Option<()> {
    match held {
        Some(value) => reply.bulk(value.string()?),
        None => reply.null(),
    }
    Some(())
}

pub fn hget(
    held: Held,
    args: RequestArgs,
    reply: &mut ReplyWriter,
    _: &RequestMeter,
) -> Option<()> {
    reply.optional_bulk(member(held, Hash, &args[2])?.map(|field| field.value));
    Some(())
}

pub fn hexists(
    held: Held,
    args: RequestArgs,
    reply: &mut ReplyWriter,
    _: &RequestMeter,
) -> Option<()> {
    reply.integer(member(held, Hash, &args[2])?.is_some().into());
    Some(())
}

pub fn sismember(
    held: Held,
    args: RequestArgs,
    reply: &mut ReplyWriter,
    _: &RequestMeter,
) -> Option<()> {
    reply.integer(member(held, Set, &args[2])?.is_some().into());
    Some(())
}

pub fn zscore(
    held: Held,
    args: RequestArgs,
    reply: &mut ReplyWriter,
    meter: &RequestMeter,
) -> Option<()> {
    write_score(reply, member(held, SortedSet, &args[2])?.map(|member| member.score), meter).ok()
}

/// The member with this name, if any. Fails if the key holds another type.
#[inline]
fn member<'v>(held: Held<'v>, kind: ValueKind, name: &[u8]) -> Option<Option<Member<'v>>> {
    let Some(value) = held else { return Some(None) };
    if value.kind() == kind { value.member(name) } else { None }
}
