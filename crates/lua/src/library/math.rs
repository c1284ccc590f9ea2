//! The `math` table.

use super::{NativeCall, NativeFunction, native};
use crate::value::Value;
use crate::vm::VmResult;

pub const FUNCTIONS: &[NativeFunction] = &[
    native("abs", |call| unary(call, f64::abs)),
    native("acos", |call| unary(call, f64::acos)),
    native("asin", |call| unary(call, f64::asin)),
    native("atan", |call| unary(call, f64::atan)),
    native("atan2", |call| binary(call, f64::atan2)),
    native("ceil", |call| unary(call, f64::ceil)),
    native("cos", |call| unary(call, f64::cos)),
    native("cosh", |call| unary(call, f64::cosh)),
    native("deg", |call| unary(call, f64::to_degrees)),
    native("exp", |call| unary(call, f64::exp)),
    native("floor", |call| unary(call, f64::floor)),
    native("fmod", |call| binary(call, |left, right| left % right)),
    native("frexp", frexp),
    native("ldexp", |call| binary(call, |fraction, exponent| scale(fraction, exponent as i32))),
    native("log", |call| unary(call, f64::ln)),
    native("log10", |call| unary(call, f64::log10)),
    native("max", |call| extreme(call, f64::gt)),
    native("min", |call| extreme(call, f64::lt)),
    native("mod", |call| binary(call, |left, right| left % right)),
    native("modf", modf),
    native("pow", |call| binary(call, f64::powf)),
    native("rad", |call| unary(call, f64::to_radians)),
    native("random", random),
    native("randomseed", randomseed),
    native("sin", |call| unary(call, f64::sin)),
    native("sinh", |call| unary(call, f64::sinh)),
    native("sqrt", |call| unary(call, f64::sqrt)),
    native("tan", |call| unary(call, f64::tan)),
    native("tanh", |call| unary(call, f64::tanh)),
];

pub fn constants() -> Vec<(&'static str, Value)> {
    vec![("huge", f64::INFINITY.into()), ("pi", std::f64::consts::PI.into())]
}

/// POSIX's `lrand48`, which Redis uses, so that the same `math.randomseed` gives the same numbers.
pub struct Lrand48(u64);

impl Lrand48 {
    pub fn new(state: u64) -> Self {
        Self(state)
    }

    /// A number from 0 up to, but not including, 1.
    fn next_fraction(&mut self) -> f64 {
        const MAX: u64 = i32::MAX as u64;
        self.0 = self.0.wrapping_mul(0x5_deec_e66d).wrapping_add(0xb) & ((1 << 48) - 1);
        ((self.0 >> 17) % MAX) as f64 / MAX as f64
    }
}

fn unary(call: &mut NativeCall, function: fn(f64) -> f64) -> VmResult {
    let number = call.number(0)?;
    call.push_result(function(number))
}

fn binary(call: &mut NativeCall, function: fn(f64, f64) -> f64) -> VmResult {
    let (left, right) = (call.number(0)?, call.number(1)?);
    call.budget().spend(16)?;
    call.push_result(function(left, right))
}

fn extreme(call: &mut NativeCall, is_better: fn(&f64, &f64) -> bool) -> VmResult {
    let mut best = call.number(0)?;
    for index in 1..call.count() {
        let number = call.number(index)?;
        if is_better(&number, &best) {
            best = number;
        }
    }
    call.push_result(best)
}

/// `number * 2^exponent`, in parts, since the power alone may be out of range.
fn scale(number: f64, exponent: i32) -> f64 {
    let exponent = exponent.clamp(-2200, 2200);
    let third = 2_f64.powi(exponent / 3);
    number * third * third * 2_f64.powi(exponent - exponent / 3 * 2)
}

fn frexp(call: &mut NativeCall) -> VmResult {
    let (number, mut exponent) = (call.number(0)?, 0);
    if number.is_finite() && number != 0.0 {
        // The logarithm of a number just under a power of two is rounded up.
        exponent = number.abs().log2().floor() as i32;
        exponent += i32::from(scale(number, -exponent).abs() >= 1.0);
    }
    call.push_result(scale(number, -exponent))?;
    call.push_result(f64::from(exponent))
}

fn modf(call: &mut NativeCall) -> VmResult {
    let number = call.number(0)?;
    call.push_result(number.trunc())?;
    call.push_result(if number.is_infinite() { 0.0 } else { number.fract() }.copysign(number))
}

fn random(call: &mut NativeCall) -> VmResult {
    let fraction = call.vm.random.next_fraction();
    let (low, high) = match call.count() {
        0 => return call.push_result(fraction),
        1 => (1.0, call.number(0)?.trunc()),
        2 => (call.number(0)?.trunc(), call.number(1)?.trunc()),
        _ => return call.vm.fail("wrong number of arguments"),
    };
    if low > high {
        return call.fail_on_argument(call.count() - 1, "interval is empty");
    }
    call.push_result((fraction * (high - low + 1.0)).floor() + low)
}

fn randomseed(call: &mut NativeCall) -> VmResult {
    let seed = call.number(0)? as i64 as u32;
    call.vm.random = Lrand48(u64::from(seed) << 16 | 0x330e);
    Ok(())
}
