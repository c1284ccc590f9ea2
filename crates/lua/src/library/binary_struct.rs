//! `struct`: packs numbers and strings as the fields of a C struct, after a format.
//!
//! ```text
//! < >      little or big endian      b h i l    signed: 1, 2, 4 and 8 bytes      f d    floats
//! !n       align to at most n        B H I L T  unsigned                         s      a string and a zero
//! x        a zero byte               in In      of n bytes                       cn     n bytes of a string
//! ```

use super::{MAX_RESULTS, NativeCall, NativeFunction, native};
use crate::budget::StringBuilder;
use crate::number;
use crate::vm::VmResult;

pub const FUNCTIONS: &[NativeFunction] =
    &[native("pack", pack), native("unpack", unpack), native("size", size)];

const MAX_INTEGER_BYTES: usize = 32;
const NATURAL_ALIGNMENT: usize = 8;
const STEPS_PER_OPTION: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum FieldKind {
    Integer {
        is_signed: bool,
    },
    Float,
    Padding,
    /// With a size of zero, all of a string, or as many bytes as the field before says.
    Chars,
    Terminated,
}

struct StructField {
    kind: FieldKind,
    size: usize,
    /// The bytes that align the field.
    padding: usize,
}

/// Reads a format, one field at a time.
struct FormatReader<'f> {
    rest: &'f [u8],
    is_big_endian: bool,
    alignment: usize,
}

impl<'f> FormatReader<'f> {
    fn new(format: &'f [u8]) -> Self {
        Self { rest: format, is_big_endian: false, alignment: 1 }
    }

    /// The next field, which is to follow `offset` bytes.
    fn next(&mut self, offset: usize, call: &mut NativeCall) -> VmResult<Option<StructField>> {
        while let Some(&option @ 1..) = self.rest.split_off_first() {
            call.budget().spend(STEPS_PER_OPTION)?;
            let integer = FieldKind::Integer { is_signed: option.is_ascii_lowercase() };
            let (kind, size) = match option {
                b'b' | b'B' => (integer, 1),
                b'h' | b'H' => (integer, 2),
                b'l' | b'L' | b'T' => (integer, 8),
                b'i' | b'I' => (integer, self.integer_size(call)?),
                b'f' => (FieldKind::Float, 4),
                b'd' => (FieldKind::Float, 8),
                b'x' => (FieldKind::Padding, 1),
                b'c' => (FieldKind::Chars, self.number_or(1, call)?),
                b's' => (FieldKind::Terminated, 0),
                _ => {
                    self.apply(option, call)?;
                    continue;
                }
            };
            let alignment =
                if kind == FieldKind::Chars { 1 } else { size.clamp(1, self.alignment) };
            let padding = (alignment - (offset & (alignment - 1))) & (alignment - 1);
            return Ok(Some(StructField { kind, size, padding }));
        }
        Ok(None)
    }

    /// Applies an option that is no field.
    fn apply(&mut self, option: u8, call: &mut NativeCall) -> VmResult {
        match option {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = option == b'>',
            b'!' => match self.number_or(NATURAL_ALIGNMENT, call)? {
                alignment if alignment.is_power_of_two() => self.alignment = alignment,
                other => return call.vm.fail(format!("alignment {other} is not a power of 2")),
            },
            _ => {
                let option = char::from(option);
                return call.fail_on_argument(0, &format!("invalid format option '{option}'"));
            }
        }
        Ok(())
    }

    fn integer_size(&mut self, call: &mut NativeCall) -> VmResult<usize> {
        match self.number_or(4, call)? {
            size @ ..=MAX_INTEGER_BYTES => Ok(size),
            size => call
                .vm
                .fail(format!("integral size {size} is larger than limit of {MAX_INTEGER_BYTES}")),
        }
    }

    fn number_or(&mut self, default: usize, call: &mut NativeCall) -> VmResult<usize> {
        let mut number = None;
        while let [digit @ b'0'..=b'9', rest @ ..] = self.rest {
            call.budget().spend(1)?;
            (number, self.rest) =
                (Some(10 * number.unwrap_or(0) + usize::from(digit - b'0')), rest);
            if number > Some(i32::MAX as usize) {
                return call.vm.fail("integral size overflow");
            }
        }
        Ok(number.unwrap_or(default))
    }

    /// Turns bytes in little-endian order into the format's order, or back.
    fn reorder(&self, bytes: &mut [u8]) {
        if self.is_big_endian {
            bytes.reverse();
        }
    }
}

fn pack(call: &mut NativeCall) -> VmResult {
    let (format, mut out) = (call.string(0)?, StringBuilder::new(call.budget())?);
    let (mut format, mut index) = (FormatReader::new(&format), 0);
    while let Some(StructField { kind, size, padding }) = format.next(out.len(), call)? {
        let mut bytes = [0; MAX_INTEGER_BYTES];
        out.append(&bytes[..padding], call.budget())?;
        index += usize::from(kind != FieldKind::Padding);
        let bits = match kind {
            FieldKind::Padding => 0,
            FieldKind::Float if size == 4 => (call.number(index)? as f32).to_bits().into(),
            FieldKind::Float => call.number(index)?.to_bits(),
            FieldKind::Integer { .. } => match call.number(index)? {
                negative if negative < 0.0 => number::truncate(negative).cast_unsigned(),
                other => other as u64,
            },
            FieldKind::Chars | FieldKind::Terminated => {
                let text = call.string(index)?;
                let Some(text) = text.get(..if size == 0 { text.len() } else { size }) else {
                    return call.fail_on_argument(index + 1, "string too short");
                };
                out.append(text, call.budget())?;
                out.append(&bytes[..usize::from(kind == FieldKind::Terminated)], call.budget())?;
                continue;
            }
        };
        bytes[..8].copy_from_slice(&bits.to_le_bytes());
        format.reorder(&mut bytes[..size]);
        out.append(&bytes[..size], call.budget())?;
    }
    call.push_result(out.finish())
}

/// Returns the fields' values, and then the position of the first byte that was not read.
fn unpack(call: &mut NativeCall) -> VmResult {
    let (format, data) = (call.string(0)?, call.string(1)?);
    let Ok(mut offset) = usize::try_from(call.integer_or(2, 1)? - 1) else {
        return call.fail_on_argument(2, "offset must be 1 or greater");
    };
    let mut format = FormatReader::new(&format);
    while let Some(StructField { kind, mut size, padding }) = format.next(offset, call)? {
        if call.vm.stack.len() - call.arguments.end >= MAX_RESULTS as usize {
            return call.vm.exceed_as_redis("stack overflow (too many results)");
        }
        if (kind, size) == (FieldKind::Chars, 0) {
            size = pop_size(call)?;
        }
        offset += padding;
        let Some(rest) = data.get(offset..).filter(|rest| rest.len() >= size) else {
            return call.fail_on_argument(1, "data string too short");
        };
        match kind {
            FieldKind::Padding => {}
            FieldKind::Chars => call.push_string(&rest[..size])?,
            FieldKind::Terminated => {
                let length = memchr::memchr(0, rest);
                call.budget().spend_on_bytes(length.unwrap_or(rest.len()))?;
                let Some(length) = length else { return call.vm.fail("unfinished string in data") };
                call.push_string(&rest[..length])?;
                offset += length + 1;
            }
            FieldKind::Integer { .. } | FieldKind::Float => {
                let mut bytes = [0; MAX_INTEGER_BYTES];
                bytes[..size].copy_from_slice(&rest[..size]);
                format.reorder(&mut bytes[..size]);
                let bits = u64::from_le_bytes(*bytes.first_chunk().expect("there are 32"));
                call.push_result(number_from(bits, kind, size))?;
            }
        }
        offset += size;
    }
    call.push_result(offset + 1)
}

fn number_from(bits: u64, kind: FieldKind, size: usize) -> f64 {
    let unused_bits = 64 - 8 * size.clamp(1, 8);
    match kind {
        FieldKind::Float if size == 4 => f32::from_bits(bits as u32).into(),
        FieldKind::Float => f64::from_bits(bits),
        FieldKind::Integer { is_signed: true } => {
            ((bits << unused_bits).cast_signed() >> unused_bits) as f64
        }
        _ => bits as f64,
    }
}

/// Takes back the latest result, which is the size of a `c0`.
fn pop_size(call: &mut NativeCall) -> VmResult<usize> {
    let has_results = call.vm.stack.len() > call.arguments.end;
    let latest = call.vm.stack.pop_if(|_| has_results).unwrap_or_default();
    match call.vm.heap.coerce_to_number(&latest)? {
        Some(size) => Ok(number::truncate(size) as usize),
        None => call.vm.fail("format 'c0' needs a previous size"),
    }
}

fn size(call: &mut NativeCall) -> VmResult {
    let format = call.string(0)?;
    let (mut format, mut total) = (FormatReader::new(&format), 0);
    while let Some(StructField { kind, size, padding }) = format.next(total, call)? {
        match (kind, size) {
            (FieldKind::Terminated, _) => {
                return call.fail_on_argument(0, "option 's' has no fixed size");
            }
            (FieldKind::Chars, 0) => {
                return call.fail_on_argument(0, "option 'c0' has no fixed size");
            }
            _ => total += padding + size,
        }
    }
    call.push_result(total)
}
