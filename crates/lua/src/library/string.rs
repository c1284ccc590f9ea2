//! `string`. Its `format` and its searches have files of their own.

use std::ops::Range;

use super::{MAX_RESULTS, NativeCall, NativeFunction, format, native, search};
use crate::budget::StringBuilder;
use crate::vm::VmResult;

pub const FUNCTIONS: &[NativeFunction] = &[
    native("byte", byte),
    native("char", char),
    native("find", search::find),
    native("format", format::format),
    native("gfind", search::gmatch),
    native("gmatch", search::gmatch),
    native("gsub", search::gsub),
    native("len", |call| call.string(0).and_then(|text| call.push_result(text.len()))),
    native("lower", |call| transform(call, <[u8]>::make_ascii_lowercase)),
    native("match", search::first_match),
    native("rep", rep),
    native("reverse", |call| transform(call, <[u8]>::reverse)),
    native("sub", sub),
    native("upper", |call| transform(call, <[u8]>::make_ascii_uppercase)),
];

/// Converts a position that may be negative, and so count from the end, to one that counts from 1.
pub fn from_start(position: i64, length: usize) -> usize {
    if position < 0 { position + length as i64 + 1 } else { position }.max(0) as usize
}

/// The offsets from one position to another, both included, as far as they are in the string.
fn span(first: i64, last: i64, length: usize) -> Range<usize> {
    let end = from_start(last, length).min(length);
    from_start(first, length).saturating_sub(1).min(end)..end
}

fn byte(call: &mut NativeCall) -> VmResult {
    let (text, first) = (call.string(0)?, call.integer_or(1, 1)?);
    let bytes = &text[span(first, call.integer_or(2, first)?, text.len())];
    if bytes.len() > MAX_RESULTS as usize {
        return call.vm.exceed_as_redis("stack overflow (string slice too long)");
    }
    bytes.iter().try_for_each(|byte| call.push_result(f64::from(*byte)))
}

fn char(call: &mut NativeCall) -> VmResult {
    let mut text = StringBuilder::with_capacity(call.count(), call.budget())?;
    for index in 0..call.count() {
        let Ok(byte) = u8::try_from(call.integer(index)?) else {
            return call.fail_on_argument(index, "invalid value");
        };
        text.append([byte], call.budget())?;
    }
    call.push_result(text.finish())
}

fn transform(call: &mut NativeCall, change: fn(&mut [u8])) -> VmResult {
    let text = call.string(0)?;
    let mut copy = StringBuilder::with_capacity(text.len(), call.budget())?;
    copy.append(text, call.budget())?;
    change(copy.as_mut_slice());
    call.push_result(copy.finish())
}

/// Builds the result by doubling, so the work follows its length and not the number of repeats.
fn rep(call: &mut NativeCall) -> VmResult {
    let (text, count) = (call.string(0)?, call.integer(1)?.max(0) as usize);
    let length = text.len().saturating_mul(count);
    let mut repeated = StringBuilder::with_capacity(length, call.budget())?;
    repeated.append(&text[..text.len().min(length)], call.budget())?;
    while repeated.len() < length {
        repeated.append_prefix(repeated.len().min(length - repeated.len()), call.budget())?;
    }
    call.push_result(repeated.finish())
}

fn sub(call: &mut NativeCall) -> VmResult {
    let (text, first, last) = (call.string(0)?, call.integer(1)?, call.integer_or(2, -1)?);
    call.push_string(&text[span(first, last, text.len())])
}
