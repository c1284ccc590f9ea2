//! The arithmetic of `INCRBYFLOAT`. Redis uses x86's 80-bit floats, and its digits show it:
//! 0.1 and 0.2 make 0.3. They are done in software here, so every machine gives the same answer.

use std::fmt::{self, Write};

use num_bigint::BigUint;
use rustc_apfloat::ieee::{Double, X87DoubleExtended};
use rustc_apfloat::{Float, FloatConvert, Round};

use crate::failure::{CommandResult, fail};
use crate::meter::RequestMeter;

pub const MAX_TEXT_BYTES: usize = 5 * 1024 - 1;
/// Every long double but zero and infinity is within this many powers of ten of 1.
const MAX_DECIMAL_EXPONENT: i32 = 4952;
const PARSE_NS_PER_DIGIT: usize = 50;
const FORMAT_NS_PER_BIT: usize = 50;
const DECIMALS: usize = 17;
const DECIMAL_SCALE: u128 = 10u128.pow(DECIMALS as u32);

#[derive(Clone, Copy)]
pub struct LongDouble(X87DoubleExtended);

impl LongDouble {
    /// Accepts what C's `strtold` does, except NaN and numbers that overflow or underflow to zero.
    pub fn parse(text: &[u8], meter: &RequestMeter) -> CommandResult<Option<Self>> {
        if text.len() > MAX_TEXT_BYTES {
            return Ok(None);
        }
        let Ok(text) = str::from_utf8(text) else { return Ok(None) };
        let has_exponent = text.contains(['e', 'E']);
        let digits = text.len() + if has_exponent { MAX_DECIMAL_EXPONENT as usize } else { 0 };
        meter.charge(digits * PARSE_NS_PER_DIGIT)?;
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text).to_ascii_lowercase();
        Ok(magnitude(&unsigned).map(|it| Self(if text.starts_with('-') { -it } else { it })))
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The nearest double.
    pub fn to_f64(self) -> f64 {
        let double: Double = self.0.convert(&mut false).value;
        f64::from_bits(double.to_bits() as u64)
    }

    /// The sum, formatted as Redis stores it.
    pub fn sum(self, other: Self, meter: &RequestMeter) -> CommandResult<String> {
        let sum = Self((self.0 + other.0).value);
        if !sum.is_finite() {
            return fail("ERR increment would produce NaN or Infinity");
        }
        meter.charge(sum.0.ilogb().max(0) as usize * FORMAT_NS_PER_BIT)?;
        Ok(sum.to_string())
    }
}

fn magnitude(text: &str) -> Option<X87DoubleExtended> {
    if matches!(text, "inf" | "infinity") {
        return Some(X87DoubleExtended::INFINITY);
    }
    let (prefix, radix, marker) =
        if text.starts_with("0x") { ("0x", 16, 'p') } else { ("", 10, 'e') };
    let text = &text[prefix.len()..];
    let (mantissa, exponent) = text.split_once(marker).unwrap_or((text, "0"));
    let exponent: i16 = exponent.parse().ok()?;
    let digits = mantissa.replacen('.', "", 1);
    if digits.is_empty() || !digits.chars().all(|digit| digit.is_digit(radix)) {
        return None;
    }
    if digits.bytes().all(|digit| digit == b'0') {
        return Some(X87DoubleExtended::ZERO);
    }
    let spelled = if radix == 16 {
        format!("0x{mantissa}p{exponent}")
    } else {
        let decimals = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
        to_hexadecimal(digits.trim_start_matches('0'), i32::from(exponent) - decimals as i32)?
    };
    let value = X87DoubleExtended::from_str_r(&spelled, Round::NearestTiesToEven).ok()?.value;
    value.is_finite_non_zero().then_some(value)
}

/// A short hexadecimal float that rounds to the same long double as `digits * 10^exponent`, or
/// `None` if that is far out of range.
///
/// `rustc_apfloat` reads decimals by bitwise long division, which takes tens of milliseconds for a
/// number that is almost halfway between two floats (journal 040). Here one exact division gives
/// the leading bits, and a last "sticky" bit records whether there was a remainder. That is all
/// that rounding needs, and it takes the same time wherever the number lies.
fn to_hexadecimal(digits: &str, exponent: i32) -> Option<String> {
    /// Well over the 64 bits of a mantissa and the one that decides its rounding.
    const QUOTIENT_BITS: i64 = 72;
    if (digits.len() as i32 + exponent).abs() > MAX_DECIMAL_EXPONENT {
        return None;
    }
    // A power of ten is a power of five times a power of two, and the latter is free.
    let power_of_five = |exponent: i32| BigUint::from(5u8).pow(exponent.max(0) as u32);
    let numerator = digits.parse::<BigUint>().ok()? * power_of_five(exponent);
    let denominator = power_of_five(-exponent);
    let shift = QUOTIENT_BITS + denominator.bits() as i64 - numerator.bits() as i64;
    let (numerator, denominator) = (numerator << shift.max(0), denominator << (-shift).max(0));
    let quotient = &numerator / &denominator;
    let is_inexact = &quotient * denominator != numerator;
    let leading = u128::try_from(quotient).ok()? | u128::from(is_inexact);
    Some(format!("0x{leading:x}p{}", i64::from(exponent) - shift))
}

/// C's `%.17Lf`, less its trailing zeros.
impl fmt::Display for LongDouble {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bits = self.0.to_bits();
        let mantissa = bits as u64;
        let exponent = (bits >> 64 & 0x7fff) as i32 - 16383 - 63;
        let sign = if self.0.is_negative() { "-" } else { "" };
        if exponent >= 0 {
            out.write_str(sign)?;
            return write_shifted(out, mantissa, exponent);
        }
        let scaled = shift_rounding(u128::from(mantissa) * DECIMAL_SCALE, exponent.unsigned_abs());
        if scaled == 0 {
            return out.write_char('0');
        }
        let text = format!("{}.{:0DECIMALS$}", scaled / DECIMAL_SCALE, scaled % DECIMAL_SCALE);
        write!(out, "{sign}{}", text.trim_end_matches('0').trim_end_matches('.'))
    }
}

/// `value >> shift`, to the nearest, ties to even.
fn shift_rounding(value: u128, shift: u32) -> u128 {
    let Some(kept) = value.checked_shr(shift) else { return 0 };
    let (dropped, half) = (value - (kept << shift), 1 << (shift - 1));
    kept + u128::from(dropped > half || (dropped == half && kept % 2 == 1))
}

/// Writes `mantissa << shift`, which may have thousands of digits.
fn write_shifted(out: &mut impl Write, mantissa: u64, mut shift: i32) -> fmt::Result {
    let mut limbs =
        vec![u128::from(mantissa) % DECIMAL_SCALE, u128::from(mantissa) / DECIMAL_SCALE];
    while shift > 0 {
        let mut carry = 0;
        for limb in &mut limbs {
            let wide = (*limb << shift.min(56)) + carry;
            (*limb, carry) = (wide % DECIMAL_SCALE, wide / DECIMAL_SCALE);
        }
        limbs.extend((carry > 0).then_some(carry));
        shift -= 56;
    }
    write!(out, "{}", limbs.pop().expect("the mantissa has 64 bits"))?;
    limbs.iter().rev().try_for_each(|limb| write!(out, "{limb:0DECIMALS$}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slow parser that [`to_hexadecimal`] replaces.
    fn reference(text: &str) -> Option<u128> {
        let value = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).unwrap().value;
        value.is_finite_non_zero().then(|| value.to_bits())
    }

    /// The first digits of `odd * 2^-power`, which is halfway between two floats.
    fn near_halfway(odd: u128, power: u32, most_digits: usize) -> String {
        let exact = (BigUint::from(5u8).pow(power) * odd).to_string();
        let kept = exact.len().min(most_digits);
        format!("{}e{}", &exact[..kept], (exact.len() - kept) as i64 - i64::from(power))
    }

    #[test]
    fn decimals_round_as_the_reference_rounds_them() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let halfway = near_halfway(random.u128(1 << 64..1 << 65) | 1, random.u32(..200), 999);
            let exponent = random.choice([-4960, -4935, -10, 4920]).unwrap() + random.i32(0..20);
            for text in [
                format!("{}.{}e{exponent}", random.u16(1..), random.u128(..)),
                near_halfway(random.u128(1..8), 16446, random.usize(1..60)),
                halfway.replace('e', ".0001e"),
                halfway,
            ] {
                assert_eq!(magnitude(&text).map(Float::to_bits), reference(&text), "{text}");
            }
        }
    }

    /// Compares the best of several runs with one run of the reference, so load cannot fail it.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "it compares times")]
    fn a_long_number_near_halfway_needs_no_bitwise_division() {
        let text = near_halfway(3, 16446, 5100);
        let timed = |parse: fn(&str) -> Option<u128>| {
            let start = std::time::Instant::now();
            (parse(&text), start.elapsed())
        };
        let runs = (0..20).map(|_| timed(|text| magnitude(text).map(Float::to_bits)));
        let ((bits, time), (expected, reference_time)) = (runs.min().unwrap(), timed(reference));
        assert_eq!(bits, expected);
        assert!(10 * time < reference_time, "{time:?} against {reference_time:?}");
    }
}
