//! Strings as arrays of bits. Bit 0 is the highest of the first byte.

use std::ops::Range;

use resp::{RequestArgs, parse_integer};

use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::request::CommandFlag::{Fast, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};

pub const COMMANDS: &[CommandSpec] = &[
    data("getbit", 3, &[Read, Fast], getbit, "Returns one bit."),
    data("setbit", 4, &[Write, Grows, Fast], setbit, "Sets one bit, and returns its old value.")
        .with_difference("A string has at most 67,108,864 bits."),
    data("bitcount", -2, &[Read], bitcount, "Counts the bits that are set."),
    data("bitpos", -3, &[Read], bitpos, "Finds the first bit that is set, or that is clear."),
    data("bitop", -4, &[Write, Grows], bitop, "Stores the AND, OR, XOR or NOT of strings.")
        .keys(KeySpec::From(2))
        .destination(0),
];

/// Redis's strings have fewer bits than this. Ours have far fewer, but reading beyond them gives zeros.
const BIT_OFFSET_LIMIT: i64 = 1 << 32;

/// The offset of a bit, which `word` gives in units of this many bits.
pub fn parse_bit_offset(word: &[u8], unit_bits: u32) -> CommandResult<usize> {
    match parse_integer(word).and_then(|units| units.checked_mul(unit_bits.into())) {
        Some(offset @ 0..BIT_OFFSET_LIMIT) => Ok(offset as usize),
        _ => fail("ERR bit offset is not an integer or out of range"),
    }
}

fn mask_of(offset: usize) -> u8 {
    0x80 >> (offset % 8)
}

/// The byte that has the bit at `offset`, if the string is that long.
fn byte_with(txn: &mut CommandTxn, key: &[u8], offset: usize) -> CommandResult<Option<u8>> {
    let part = txn.keys.string_part(key, offset / 8..offset / 8 + 1)?;
    Ok(part.and_then(|part| part.bytes.first().copied()))
}

fn getbit(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let offset = parse_bit_offset(&args[2], 1)?;
    let byte = byte_with(txn, &args[1], offset)?.unwrap_or(0);
    txn.reply.integer((byte & mask_of(offset) != 0).into());
    Ok(())
}

fn setbit(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let offset = parse_bit_offset(&args[2], 1)?;
    let Some(bit @ 0..=1) = parse_integer(&args[3]) else {
        return fail("ERR bit is not an integer or out of range");
    };
    let (stored, mask) = (byte_with(txn, &args[1], offset)?, mask_of(offset));
    let old = stored.unwrap_or(0);
    let new = if bit == 1 { old | mask } else { old & !mask };
    if stored != Some(new) {
        txn.keys.write_string_part(&args[1], offset / 8, &[new])?;
    }
    txn.reply.integer((old & mask != 0).into());
    Ok(())
}

/// `start end [BYTE | BIT]`, where negative positions count from the string's end.
struct BitSpan {
    start: i64,
    end: i64,
    unit_bits: usize,
}

impl BitSpan {
    const WHOLE: Self = Self { start: 0, end: -1, unit_bits: 8 };

    fn parse_unit(word: Option<&[u8]>) -> CommandResult<usize> {
        match word {
            Some(word) if word.is_keyword("bit") => Ok(1),
            Some(word) if !word.is_keyword("byte") => fail(SYNTAX),
            _ => Ok(8),
        }
    }

    /// The offsets of the bits, in a string of this many bytes.
    fn within(&self, length: usize) -> Range<usize> {
        let units = (length * 8 / self.unit_bits) as i64;
        let position = |index: i64| if index < 0 { (units + index).max(0) } else { index };
        let end = position(self.end).saturating_add(1).min(units) as usize;
        (position(self.start) as usize).min(end) * self.unit_bits..end * self.unit_bits
    }
}

/// A copy of the bytes that have these bits, in which only the bits that equal `wanted` are set.
fn matching_bits(
    txn: &mut CommandTxn,
    key: &[u8],
    bits: &Range<usize>,
    wanted: bool,
) -> CommandResult<Vec<u8>> {
    let part = txn.keys.string_part(key, bits.start / 8..bits.end.div_ceil(8))?.unwrap_or_default();
    let mut bytes: Vec<_> = part.bytes.iter().map(|&it| if wanted { it } else { !it }).collect();
    if let Some(first) = bytes.first_mut() {
        *first &= 0xff >> (bits.start % 8);
    }
    if let Some(last) = bytes.last_mut() {
        *last &= 0xff << (bits.end.next_multiple_of(8) - bits.end);
    }
    Ok(bytes)
}

fn bitcount(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    // Redis does not look at the other arguments when the key is missing.
    let length = txn.keys.string_length(&args[1])?;
    let span = match args.len() {
        _ if length.is_none() => BitSpan::WHOLE,
        2 => BitSpan::WHOLE,
        4 | 5 => match (args[2].integer()?, args[3].integer()?) {
            (start, end) if end < start && start < 0 => BitSpan { start: 1, end: 0, unit_bits: 8 },
            (start, end) => BitSpan { start, end, unit_bits: BitSpan::parse_unit(args.get(4))? },
        },
        _ => return fail(SYNTAX),
    };
    let bytes = matching_bits(txn, &args[1], &span.within(length.unwrap_or(0)), true)?;
    let (words, rest) = bytes.as_chunks();
    let in_words = words.iter().map(|word| u64::from_ne_bytes(*word).count_ones());
    txn.reply
        .integer(in_words.chain(rest.iter().map(|byte| byte.count_ones())).sum::<u32>().into());
    Ok(())
}

fn bitpos(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let wanted = match args[2].integer()? {
        bit @ 0..=1 => bit == 1,
        _ => return fail("ERR The bit argument must be 1 or 0."),
    };
    let Some(length) = txn.keys.string_length(&args[1])? else {
        txn.reply.integer(if wanted { -1 } else { 0 });
        return Ok(());
    };
    if args.len() > 6 {
        return fail(SYNTAX);
    }
    let span = BitSpan {
        start: args.get(3).map_or(Ok(0), ArgExt::integer)?,
        unit_bits: BitSpan::parse_unit(args.get(5))?,
        end: args.get(4).map_or(Ok(-1), ArgExt::integer)?,
    };
    let bits = span.within(length);
    let bytes = matching_bits(txn, &args[1], &bits, wanted)?;
    match bytes.iter().position(|byte| *byte != 0) {
        Some(at) => txn.reply.count((bits.start / 8 + at) * 8 + bytes[at].leading_zeros() as usize),
        // Unless the search was given an end, it goes on into the zeros after the string.
        None if !wanted && args.len() <= 4 && !bits.is_empty() => txn.reply.count(bits.end),
        None => txn.reply.integer(-1),
    }
    Ok(())
}

fn bitop(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (target, sources) = (&args[2], args.skip(3));
    let result = match &args[1] {
        name if name.is_keyword("and") => combine(txn, sources, |left, right| left & right)?,
        name if name.is_keyword("or") => combine(txn, sources, |left, right| left | right)?,
        name if name.is_keyword("xor") => combine(txn, sources, |left, right| left ^ right)?,
        name if !name.is_keyword("not") => return fail(SYNTAX),
        _ if sources.len() > 1 => {
            return fail("ERR BITOP NOT must be called with a single source key.");
        }
        _ => txn.keys.string(&sources[0])?.unwrap_or_default().iter().map(|byte| !byte).collect(),
    };
    txn.reply.count(result.len());
    if result.is_empty() {
        txn.keys.remove(target).map(drop)
    } else {
        txn.keys.put_string(target, &result, None)
    }
}

/// Strings that are shorter than the longest are taken to go on with zeros.
fn combine(
    txn: &mut CommandTxn,
    sources: RequestArgs,
    operation: impl Fn(u8, u8) -> u8,
) -> CommandResult<Vec<u8>> {
    let mut result = txn.keys.string(&sources[0])?.unwrap_or_default().to_vec();
    for key in sources.skip(1).iter() {
        txn.meter.charge(result.len())?;
        let source = txn.keys.string(key)?.unwrap_or_default();
        result.resize(result.len().max(source.len()), 0);
        let (common, beyond) = result.split_at_mut(source.len());
        common.iter_mut().zip(source).for_each(|(byte, other)| *byte = operation(*byte, *other));
        beyond.iter_mut().for_each(|byte| *byte = operation(*byte, 0));
    }
    Ok(result)
}
