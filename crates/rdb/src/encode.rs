//! Writes one value, in the plain encodings. A server packs a small collection itself as it loads it.

use std::io::{self, Write};

use keyspace::{HashField, Member, Value};

use crate::format::{self, Dialect};
use crate::output::{write_length, write_string};
use crate::stream_encode::{StreamLayout, revision_for, write_stream};

/// Redis refuses a whole file in which a field expires later than this, in the year 10889. Valkey has no such limit.
pub const LATEST_REDIS_FIELD_EXPIRY_MS: u64 = (1 << 48) - 1;

pub fn stream_type_code(revision: u8) -> u8 {
    format::STREAMS[usize::from(revision) - 1]
}

/// The byte that announces what [`write_value`] writes.
pub fn type_code(value: &Value, dialect: Dialect) -> u8 {
    match value {
        Value::String(_) => format::STRING,
        Value::Set(_) => format::SET,
        Value::List(_) => format::LIST,
        Value::Stream(stream) => stream_type_code(revision_for(stream, dialect)),
        Value::SortedSet(_) => format::SORTED_SET,
        Value::Hash(_) if !value.has_expiring_fields() => format::HASH,
        Value::Hash(_) => match dialect {
            Dialect::Common => format::HASH,
            Dialect::Redis => format::REDIS_EXPIRING_HASH,
            Dialect::Valkey => format::VALKEY_EXPIRING_HASH,
        },
    }
}

pub fn write_value(
    out: &mut impl Write,
    value: &Value,
    dialect: Dialect,
    layout: StreamLayout,
) -> io::Result<()> {
    match value {
        Value::String(bytes) => write_string(out, bytes),
        Value::Hash(fields) => write_hash(out, fields, type_code(value, dialect)),
        Value::Stream(stream) => write_stream(out, stream, (dialect, layout)),
        Value::Set(members) | Value::List(members) => {
            write_length(out, members.len() as u64)?;
            members.iter().try_for_each(|member| write_string(out, member))
        }
        Value::SortedSet(members) => {
            write_length(out, members.len() as u64)?;
            members.iter().try_for_each(|&(ref name, score)| {
                write_member(out, Member { name, score, ..Member::default() }, format::SORTED_SET)
            })
        }
    }
}

fn write_hash(out: &mut impl Write, fields: &[HashField], code: u8) -> io::Result<()> {
    let redis_expiry =
        |field: &HashField| Some(field.expires_at_ms?.min(LATEST_REDIS_FIELD_EXPIRY_MS));
    let earliest_ms = fields.iter().filter_map(redis_expiry).min().unwrap_or(0);
    if code == format::REDIS_EXPIRING_HASH {
        out.write_all(&earliest_ms.to_le_bytes())?;
    }
    write_length(out, fields.len() as u64)?;
    for field @ HashField { name, value, expires_at_ms } in fields {
        if code == format::REDIS_EXPIRING_HASH {
            write_length(out, redis_expiry(field).map_or(0, |at_ms| at_ms - earliest_ms + 1))?;
        }
        write_member(out, Member { name, value, score: 0.0, expires_at_ms: *expires_at_ms }, code)?;
    }
    Ok(())
}

/// Writes a member of a collection of the type `code`. Redis's expiry of a field must come before this.
#[inline]
pub fn write_member(out: &mut impl Write, member: Member<'_>, code: u8) -> io::Result<()> {
    write_string(out, member.name)?;
    match code {
        format::SORTED_SET => out.write_all(&member.score.to_le_bytes()),
        format::HASH | format::REDIS_EXPIRING_HASH => write_string(out, member.value),
        format::VALKEY_EXPIRING_HASH => {
            write_string(out, member.value)?;
            out.write_all(&member.expires_at_ms.map_or(-1, u64::cast_signed).to_le_bytes())
        }
        _ => Ok(()),
    }
}
