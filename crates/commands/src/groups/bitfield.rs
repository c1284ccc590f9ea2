//! Strings as arrays of integers, of any width and at any offset.

use resp::{RequestArgs, parse_integer};

use super::bits::parse_bit_offset;
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::request::CommandFlag::{Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, data};

pub const COMMANDS: &[CommandSpec] = &[
    data(
        "bitfield",
        -2,
        &[Write, Grows],
        bitfield,
        "Reads, sets and adds to integers in a string.",
    ),
    data("bitfield_ro", -2, &[Read], bitfield_ro, "Reads integers in a string."),
];

const BAD_TYPE: &str = "ERR Invalid bitfield type. Use something like i16 u8. \
                        Note that u64 is not supported but i64 is.";
/// Any field lies within this many bytes, from its first.
const WINDOW_BYTES: usize = size_of::<u128>();

/// Where an integer is in the string.
#[derive(Clone, Copy)]
struct BitField {
    offset: usize,
    width: u32,
    is_signed: bool,
}

#[derive(Clone, Copy)]
enum FieldAction {
    Get,
    Set(i64, Overflow),
    Add(i64, Overflow),
}

/// What becomes of a result that does not fit its field.
#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

fn bitfield(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (key, actions) = (&args[1], parse_actions(args.skip(2))?);
    let length = txn.keys.string_length(key)?.unwrap_or(0);
    // The string grows first, so that no action can fail after another has changed it.
    let writes = actions.iter().filter(|(_, action)| !matches!(action, FieldAction::Get));
    if let Some(needed) = writes.map(|(field, _)| field.end_byte()).max().filter(|it| *it > length)
    {
        txn.keys.write_string_part(key, needed, &[])?;
    }
    perform(txn, key, &actions)
}

fn bitfield_ro(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let actions = parse_actions(args.skip(2))?;
    if actions.iter().any(|(_, action)| !matches!(action, FieldAction::Get)) {
        return fail("ERR BITFIELD_RO only supports the GET subcommand");
    }
    txn.keys.string_length(&args[1])?;
    perform(txn, &args[1], &actions)
}

fn parse_actions(mut args: RequestArgs) -> CommandResult<Vec<(BitField, FieldAction)>> {
    let (mut actions, mut overflow) = (Vec::new(), Overflow::Wrap);
    while let Some(name) = args.get(0) {
        let is = |keyword, words| name.is_keyword(keyword) && args.len() >= words;
        let field = || BitField::parse(&args[1], &args[2]);
        let words = if is("overflow", 2) {
            overflow = Overflow::parse(&args[1])?;
            2
        } else if is("get", 3) {
            actions.push((field()?, FieldAction::Get));
            3
        } else if is("set", 4) {
            actions.push((field()?, FieldAction::Set(args[3].integer()?, overflow)));
            4
        } else if is("incrby", 4) {
            actions.push((field()?, FieldAction::Add(args[3].integer()?, overflow)));
            4
        } else {
            return fail(SYNTAX);
        };
        args = args.skip(words);
    }
    Ok(actions)
}

fn perform(txn: &mut CommandTxn, key: &[u8], actions: &[(BitField, FieldAction)]) -> CommandResult {
    txn.reply.array(actions.len());
    for &(field, action) in actions {
        let (bytes, mut window) = (field.offset / 8..field.end_byte(), [0; WINDOW_BYTES]);
        let stored = txn.keys.string_part(key, bytes.clone())?.unwrap_or_default().bytes;
        window[..stored.len()].copy_from_slice(stored);
        let window = u128::from_be_bytes(window);
        let old = field.wrap((window >> field.shift()) as i128);
        let new = match action {
            FieldAction::Get => Some(old),
            FieldAction::Set(value, overflow) if field.is_signed => {
                field.fit(value.into(), overflow)
            }
            // As in Redis, a negative number is too large for an unsigned field, not too small.
            FieldAction::Set(value, overflow) => field.fit(value.cast_unsigned().into(), overflow),
            FieldAction::Add(amount, overflow) => field.fit(old + i128::from(amount), overflow),
        };
        let Some(new) = new else {
            txn.reply.null();
            continue;
        };
        if new != old {
            let flipped = ((old ^ new) as u128 & field.mask()) << field.shift();
            let window = (window ^ flipped).to_be_bytes();
            txn.keys.write_string_part(key, bytes.start, &window[..bytes.len()])?;
        }
        txn.reply.integer(if let FieldAction::Add(..) = action { new } else { old } as i64);
    }
    Ok(())
}

impl BitField {
    fn parse(kind: &[u8], offset: &[u8]) -> CommandResult<Self> {
        let (is_signed, width) = match kind.split_first().map(|(s, bits)| (s, parse_integer(bits)))
        {
            Some((b'i', Some(width @ 1..=64))) => (true, width as u32),
            Some((b'u', Some(width @ 1..=63))) => (false, width as u32),
            _ => return fail(BAD_TYPE),
        };
        let offset = match offset.strip_prefix(b"#") {
            Some(index) => parse_bit_offset(index, width)?,
            None => parse_bit_offset(offset, 1)?,
        };
        Ok(Self { offset, width, is_signed })
    }

    fn end_byte(self) -> usize {
        (self.offset + self.width as usize).div_ceil(8)
    }

    /// How many bits of its window follow the field.
    fn shift(self) -> u32 {
        u128::BITS - self.width - (self.offset % 8) as u32
    }

    fn mask(self) -> u128 {
        (1 << self.width) - 1
    }

    fn minimum(self) -> i128 {
        if self.is_signed { -(1 << (self.width - 1)) } else { 0 }
    }

    /// The field's value that has the same low bits as `number`.
    fn wrap(self, number: i128) -> i128 {
        (number.wrapping_sub(self.minimum()) & self.mask() as i128) + self.minimum()
    }

    fn fit(self, number: i128, overflow: Overflow) -> Option<i128> {
        let nearest = number.clamp(self.minimum(), self.minimum() + self.mask() as i128);
        match overflow {
            Overflow::Wrap => Some(self.wrap(number)),
            Overflow::Saturate => Some(nearest),
            Overflow::Fail => (nearest == number).then_some(number),
        }
    }
}

impl Overflow {
    fn parse(word: &[u8]) -> CommandResult<Self> {
        let names = [("wrap", Self::Wrap), ("sat", Self::Saturate), ("fail", Self::Fail)];
        let named = names.into_iter().find(|(name, _)| word.is_keyword(name));
        Ok(named.ok_or("ERR Invalid OVERFLOW type specified")?.1)
    }
}
