//! `cmsgpack`: MessagePack as Redis's library writes and reads it, which is without `bin` and `ext`.

use super::{MAX_RESULTS, NativeCall, NativeFunction, native};
use crate::budget::StringBuilder;
use crate::table::Table;
use crate::value::{TableId, Value};
use crate::vm::{Vm, VmResult};

pub const FUNCTIONS: &[NativeFunction] = &[
    native("pack", pack),
    native("unpack", |call| unpack(call, 0, 0)),
    native("unpack_one", |call| call.integer_or(1, 0).and_then(|offset| unpack(call, 1, offset))),
    native("unpack_limit", |call| {
        let (limit, offset) = (call.integer(1)?, call.integer_or(2, 0)?);
        unpack(call, limit, offset)
    }),
];

/// As in Redis, a table that is nested this deep is packed as `nil`, which is what ends a cycle.
const MAX_PACKED_DEPTH: usize = 16;
/// The decoder recurses, so its limit is lower than Redis's, which is some thousands.
const MAX_UNPACKED_DEPTH: usize = 100;
const STEPS_PER_VALUE: usize = 8;

const NIL: u8 = 0xc0;
const FALSE: u8 = 0xc2;
const TRUE: u8 = 0xc3;
const FLOAT_32: u8 = 0xca;
const FLOAT_64: u8 = 0xcb;
const UNSIGNED_8: u8 = 0xcc;
const UNSIGNED_64: u8 = 0xcf;
const SIGNED_8: u8 = 0xd0;
const SIGNED_64: u8 = 0xd3;
const STRING_8: u8 = 0xd9;
const STRING_32: u8 = 0xdb;
const ARRAY_16: u8 = 0xdc;
const ARRAY_32: u8 = 0xdd;
const MAP_16: u8 = 0xde;
const MAP_32: u8 = 0xdf;
/// These markers have a small length in their low bits.
const SMALL_MAP: u8 = 0x80;
const SMALL_ARRAY: u8 = 0x90;
const SMALL_STRING: u8 = 0xa0;

fn pack(call: &mut NativeCall) -> VmResult {
    if call.count() == 0 {
        return call.vm.fail("bad argument #0 to 'pack' (MessagePack pack needs input.)");
    }
    let mut packer = Packer { out: StringBuilder::new(call.budget())?, vm: call.vm };
    for index in call.arguments.clone() {
        packer.value(&packer.vm.stack[index].clone(), 0)?;
    }
    let packed = packer.out.finish();
    call.push_result(packed)
}

struct Packer<'v, 'a> {
    vm: &'v mut Vm<'a>,
    out: StringBuilder,
}

impl Packer<'_, '_> {
    fn write(&mut self, bytes: impl AsRef<[u8]>) -> VmResult {
        Ok(self.out.append(bytes, &mut self.vm.heap.budget)?)
    }

    /// Writes a marker, and the low `width` bytes of `bits`.
    fn marked(&mut self, marker: u8, bits: u64, width: usize) -> VmResult {
        self.write([marker])?;
        self.write(&bits.to_be_bytes()[8 - width..])
    }

    fn value(&mut self, value: &Value, depth: usize) -> VmResult {
        self.vm.heap.budget.spend(STEPS_PER_VALUE)?;
        match value {
            Value::Boolean(truth) => self.write([if *truth { TRUE } else { FALSE }]),
            Value::Number(number) => self.number(*number),
            Value::String(text) => {
                match text.len() as u64 {
                    length @ ..32 => self.write([SMALL_STRING | length as u8]),
                    length => self.unsigned(STRING_8, length),
                }?;
                self.write(text)
            }
            Value::Table(table) if depth < MAX_PACKED_DEPTH => self.table(*table, depth + 1),
            _ => self.write([NIL]),
        }
    }

    fn number(&mut self, number: f64) -> VmResult {
        let integer = crate::number::truncate(number);
        if integer as f64 != number {
            let short = number as f32;
            return match f64::from(short) == number {
                true => self.marked(FLOAT_32, short.to_bits().into(), 4),
                false => self.marked(FLOAT_64, number.to_bits(), 8),
            };
        }
        match integer {
            -32..128 => self.write([integer as u8]),
            128.. => self.unsigned(UNSIGNED_8, integer as u64),
            _ => {
                let size = size_class(u64::BITS + 1 - integer.leading_ones());
                self.marked(SIGNED_8 + size, integer as u64, 1 << size)
            }
        }
    }

    /// `marker` is the one for a single byte. Those for 2, 4 and 8 bytes follow it.
    fn unsigned(&mut self, marker: u8, number: u64) -> VmResult {
        let size = size_class(u64::BITS - number.leading_zeros());
        self.marked(marker + size, number, 1 << size)
    }

    /// A table is an array if its keys are exactly 1 to some number.
    fn table(&mut self, table: TableId, depth: usize) -> VmResult {
        let (mut position, mut count, mut is_array) = (0, 0, true);
        while let Some((key, _)) = self.vm.heap.advance(table, &mut position)? {
            count += 1;
            // The keys from 1 on come first, and in order.
            is_array &= key == Value::from(count);
        }
        let (small, long) = if is_array { (SMALL_ARRAY, ARRAY_16) } else { (SMALL_MAP, MAP_16) };
        match count {
            0..16_usize => self.write([small | count as u8]),
            16..0x1_0000 => self.marked(long, count as u64, 2),
            _ => self.marked(long + 1, count as u64, 4),
        }?;
        position = 0;
        while let Some((key, value)) = self.vm.heap.advance(table, &mut position)? {
            if !is_array {
                self.value(&key, depth)?;
            }
            self.value(&value, depth)?;
        }
        Ok(())
    }
}

/// 0, 1, 2 or 3, as this many bits need 1, 2, 4 or 8 bytes.
fn size_class(bits: u32) -> u8 {
    bits.div_ceil(8).next_power_of_two().ilog2() as u8
}

/// Returns the offset of what is left, or -1, and then up to `limit` values from `offset`. If both are
/// zero, returns all the values and nothing else.
fn unpack(call: &mut NativeCall, limit: i64, offset: i64) -> VmResult {
    let text = call.string(0)?;
    let length = text.len();
    if offset < 0 || limit < 0 {
        let error =
            format!("Invalid request to unpack with offset of {offset} and limit of {limit}.");
        return call.vm.fail(error);
    }
    let Some(rest) = text.get(offset as usize..) else {
        return call.vm.fail(format!("Start offset {offset} greater than input length {length}."));
    };
    let (wants_all, first_result) = (limit == 0 && offset == 0, call.vm.stack.len());
    let (mut unpacker, mut count) = (Unpacker { vm: call.vm, rest }, 0);
    while !unpacker.rest.is_empty() && (wants_all || count < limit) {
        if count == MAX_RESULTS {
            return unpacker
                .vm
                .exceed_as_redis("too many return values at once; use unpack_one or unpack_limit");
        }
        let value = unpacker.value(0)?;
        unpacker.vm.stack.push(value);
        count += 1;
    }
    if !wants_all {
        let next =
            if unpacker.rest.is_empty() { -1 } else { (length - unpacker.rest.len()) as i64 };
        call.vm.stack.insert(first_result, next.into());
    }
    Ok(())
}

struct Unpacker<'u, 'a> {
    vm: &'u mut Vm<'a>,
    rest: &'u [u8],
}

impl<'u> Unpacker<'u, '_> {
    fn take(&mut self, count: u64) -> VmResult<&'u [u8]> {
        let bytes = self.rest.split_off(..count as usize);
        bytes.map_or_else(|| self.vm.fail("Missing bytes in input."), Ok)
    }

    /// Reads a number of `1 << size` bytes.
    fn unsigned(&mut self, size: u8) -> VmResult<u64> {
        Ok(self.take(1 << size)?.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte)))
    }

    fn value(&mut self, depth: usize) -> VmResult<Value> {
        self.vm.heap.budget.spend(STEPS_PER_VALUE)?;
        let marker = self.take(1)?[0];
        Ok(match marker {
            ..SMALL_MAP | 0xe0.. => i64::from(marker as i8).into(),
            SMALL_MAP..SMALL_STRING => {
                self.table((marker & 15).into(), marker < SMALL_ARRAY, depth)?
            }
            SMALL_STRING..NIL => self.string((marker & 31).into())?,
            NIL => Value::Nil,
            FALSE | TRUE => (marker == TRUE).into(),
            FLOAT_32 => f64::from(f32::from_bits(self.unsigned(2)? as u32)).into(),
            FLOAT_64 => f64::from_bits(self.unsigned(3)?).into(),
            // As in Redis, a number of 2^63 or more comes out negative.
            UNSIGNED_8..=UNSIGNED_64 => self.unsigned(marker - UNSIGNED_8)?.cast_signed().into(),
            SIGNED_8..=SIGNED_64 => {
                let unused_bits = 64 - (8 << (marker - SIGNED_8));
                ((self.unsigned(marker - SIGNED_8)? << unused_bits).cast_signed() >> unused_bits)
                    .into()
            }
            STRING_8..=STRING_32 => {
                self.unsigned(marker - STRING_8).and_then(|it| self.string(it))?
            }
            ARRAY_16 | ARRAY_32 | MAP_16 | MAP_32 => {
                let count =
                    self.unsigned(if matches!(marker, ARRAY_16 | MAP_16) { 1 } else { 2 })?;
                self.table(count, marker >= MAP_16, depth)?
            }
            _ => return self.vm.fail("Bad data format in input."),
        })
    }

    fn string(&mut self, length: u64) -> VmResult<Value> {
        let bytes = self.take(length)?;
        Ok(self.vm.heap.budget.string(bytes)?.into())
    }

    fn table(&mut self, count: u64, is_map: bool, depth: usize) -> VmResult<Value> {
        if depth == MAX_UNPACKED_DEPTH {
            return self.vm.exceed("MessagePack data is nested too deep");
        }
        let table = self.vm.heap.add_table(Table::default())?;
        for index in 1..=count as usize {
            let key = if is_map { self.value(depth + 1)? } else { index.into() };
            let value = self.value(depth + 1)?;
            self.vm.raw_assign(table, key, value)?;
        }
        Ok(table.into())
    }
}
