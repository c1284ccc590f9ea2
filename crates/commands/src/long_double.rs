//! The arithmetic of `INCRBYFLOAT`. Redis uses x86's 80-bit floats, and its digits show it:
//! 0.1 and 0.2 make 0.3. They are done in software here, so every machine gives the same answer.

use std::fmt::{self, Write};

use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float, Round};

use crate::failure::{CommandResult, fail};

const MAX_TEXT_BYTES: usize = 5 * 1024 - 1;
const DECIMALS: usize = 17;
const DECIMAL_SCALE: u128 = 10u128.pow(DECIMALS as u32);

#[derive(Clone, Copy)]
pub struct LongDouble(X87DoubleExtended);

impl LongDouble {
    /// Reads what C's `strtold` does, bar NaN and what overflows or vanishes.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() <= MAX_TEXT_BYTES)?;
        let magnitude =
            magnitude(&text.strip_prefix(['+', '-']).unwrap_or(text).to_ascii_lowercase())?;
        Some(Self(if text.starts_with('-') { -magnitude } else { magnitude }))
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The sum, spelled as Redis stores it.
    pub fn sum(self, other: Self) -> CommandResult<String> {
        let sum = Self((self.0 + other.0).value);
        if !sum.is_finite() {
            return fail("ERR increment would produce NaN or Infinity");
        }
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
    let spelled = format!("{prefix}{mantissa}{marker}{exponent}");
    let value = X87DoubleExtended::from_str_r(&spelled, Round::NearestTiesToEven).ok()?.value;
    value.is_finite_non_zero().then_some(value)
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
