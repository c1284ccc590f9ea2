//! `bit`, after LuaBitOp: operations on signed 32-bit integers.

use super::{NativeCall, NativeFunction, native};
use crate::vm::VmResult;

pub const FUNCTIONS: &[NativeFunction] = &[
    native("tobit", |call| unary(call, |bits| bits)),
    native("bnot", |call| unary(call, |bits| !bits)),
    native("bswap", |call| unary(call, i32::swap_bytes)),
    native("band", |call| fold(call, |left, right| left & right)),
    native("bor", |call| fold(call, |left, right| left | right)),
    native("bxor", |call| fold(call, |left, right| left ^ right)),
    native("lshift", |call| shift(call, i32::wrapping_shl)),
    native("rshift", |call| shift(call, |bits, count| (bits as u32).wrapping_shr(count) as i32)),
    native("arshift", |call| shift(call, i32::wrapping_shr)),
    native("rol", |call| shift(call, i32::rotate_left)),
    native("ror", |call| shift(call, i32::rotate_right)),
    native("tohex", tohex),
];

/// As in Redis, the result is the low bits of a sum's mantissa. Those are the number's own only up to 2^51.
fn bits(call: &mut NativeCall, index: usize) -> VmResult<i32> {
    const BIAS: f64 = (3_u64 << 51) as f64;
    Ok((call.number(index)? + BIAS).to_bits() as i32)
}

fn unary(call: &mut NativeCall, operation: fn(i32) -> i32) -> VmResult {
    let result = operation(bits(call, 0)?);
    call.push_result(f64::from(result))
}

fn fold(call: &mut NativeCall, operation: fn(i32, i32) -> i32) -> VmResult {
    let mut result = bits(call, 0)?;
    for index in 1..call.count() {
        result = operation(result, bits(call, index)?);
    }
    call.push_result(f64::from(result))
}

fn shift(call: &mut NativeCall, operation: fn(i32, u32) -> i32) -> VmResult {
    let result = operation(bits(call, 0)?, bits(call, 1)? as u32);
    call.push_result(f64::from(result))
}

fn tohex(call: &mut NativeCall) -> VmResult {
    let hex = format!("{:08x}", bits(call, 0)?);
    let digits = if call.count() > 1 { bits(call, 1)? } else { 8 };
    let hex = &hex[8 - digits.unsigned_abs().min(8) as usize..];
    call.push_string(if digits < 0 { hex.to_uppercase() } else { hex.to_owned() })
}
