//! Parses and formats Lua's numbers as Redis does through the C library.

use crate::budget::{RunBudget, StopReason};

/// Parsing cannot be interrupted, so a longer text is not taken for a number.
pub const MAX_NUMBER_BYTES: usize = 64 << 10;
/// What it takes to print a number of [`as_short_integer`].
pub const STEPS_PER_SHORT_INTEGER: usize = 8;

/// Converts as a C cast does on x86, where any value that does not fit becomes the least integer.
pub fn truncate(value: f64) -> i64 {
    if value.abs() < i64::MAX as f64 { value as i64 } else { i64::MIN }
}

/// C's `isspace`, which unlike Rust's takes a vertical tab.
pub fn is_space(byte: u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

/// The text without the space around it, and without its sign, which is returned as 1 or -1.
fn split_sign(text: &[u8]) -> Option<(f64, &[u8])> {
    if text.len() > MAX_NUMBER_BYTES {
        return None;
    }
    let start = text.iter().position(|byte| !is_space(*byte))?;
    let end = text.iter().rposition(|byte| !is_space(*byte))?;
    Some(match &text[start..=end] {
        [b'-', rest @ ..] => (-1.0, rest),
        [b'+', rest @ ..] | rest => (1.0, rest),
    })
}

/// A decimal number, or a whole hexadecimal one.
pub fn parse(text: &[u8]) -> Option<f64> {
    // Most are counters. One of up to 15 digits is exact, and so needs no rounding.
    if (1..=15).contains(&text.len()) && text.iter().all(u8::is_ascii_digit) {
        return Some(text.iter().fold(0, |sum, digit| sum * 10 + i64::from(digit - b'0')) as f64);
    }
    match split_sign(text)? {
        (sign, [b'0', b'x' | b'X', digits @ ..]) => {
            sum_of_digits(digits, 16).map(|(sum, scale)| sign * scale * sum as f64)
        }
        (_, [b'+' | b'-', ..]) => None,
        (sign, digits) => Some(str::from_utf8(digits).ok()?.parse::<f64>().ok()?.copysign(sign)),
    }
}

/// A whole number in a base from 2 to 36, as C's `strtoul` reads it: one of over 64 bits saturates, and
/// a negative one wraps around.
pub fn parse_in_base(text: &[u8], base: u32) -> Option<f64> {
    let (sign, digits) = match split_sign(text)? {
        (sign, [b'0', b'x' | b'X', digits @ ..]) if base == 16 => (sign, digits),
        other => other,
    };
    let whole = match sum_of_digits(digits, base)? {
        (sum, 1.0) if let Ok(whole) = u64::try_from(sum) => {
            if sign < 0.0 {
                whole.wrapping_neg()
            } else {
                whole
            }
        }
        _ => u64::MAX,
    };
    Some(whole as f64)
}

/// The value of the leading digits, and what to multiply it by for those that do not fit. Summing in
/// integers rounds only once, and the later digits can only break a tie.
fn sum_of_digits(digits: &[u8], base: u32) -> Option<(u128, f64)> {
    let (mut sum, mut scale) = (0_u128, 1.0);
    for digit in digits {
        let digit = char::from(*digit).to_digit(base)?;
        if sum >> 120 == 0 {
            sum = sum * u128::from(base) + u128::from(digit);
        } else {
            (sum, scale) = (sum | u128::from(digit != 0), scale * f64::from(base));
        }
    }
    (!digits.is_empty()).then_some((sum, scale))
}

/// Pays for printing `value` with this many digits. That takes arithmetic on long integers, whose
/// length follows the exponent.
pub fn pay_for_digits(
    value: f64,
    digits: usize,
    budget: &mut RunBudget<'_>,
) -> Result<(), StopReason> {
    let exponent = if value.is_normal() { value.abs().log10().abs() as usize } else { 0 };
    budget.spend((4 + digits + exponent) * (4 + exponent / 16))
}

/// The number, if it is whole, is not zero, which has a sign, and has up to 14 digits.
#[inline]
pub fn as_short_integer(value: f64) -> Option<i64> {
    let whole = value as i64;
    (whole as f64 == value && (1.0..1e14).contains(&value.abs())).then_some(whole)
}

/// [`format_trimmed`], paid for.
pub fn format_general(
    value: f64,
    digits: usize,
    budget: &mut RunBudget<'_>,
) -> Result<String, StopReason> {
    if let Some(whole) = as_short_integer(value).filter(|_| digits >= 14) {
        budget.spend(STEPS_PER_SHORT_INTEGER)?;
        return Ok(itoa::Buffer::new().format(whole).to_owned());
    }
    pay_for_digits(value, digits, budget)?;
    Ok(format_trimmed(value, digits))
}

/// C's `%g` with this many significant digits, which must be at least one.
pub fn format_trimmed(value: f64, digits: usize) -> String {
    let padded = format_padded(value, digits);
    let (mantissa, exponent) = padded.split_at(padded.find('e').unwrap_or(padded.len()));
    if !mantissa.contains('.') {
        return padded;
    }
    mantissa.trim_end_matches('0').trim_end_matches('.').to_owned() + exponent
}

/// `%#g`, which keeps the zeros at the end.
pub fn format_padded(value: f64, digits: usize) -> String {
    let scientific = format_scientific(value, digits - 1);
    let exponent = scientific.split_once('e').and_then(|(_, exponent)| exponent.parse().ok());
    match exponent {
        Some(exponent) if (-4..digits as i32).contains(&exponent) => {
            format_fixed(value, (digits as i32 - 1 - exponent) as usize)
        }
        _ => scientific,
    }
}

/// `%e`.
pub fn format_scientific(value: f64, decimals: usize) -> String {
    let text = format!("{value:.decimals$e}");
    let Some((mantissa, exponent)) = text.split_once('e') else { return format_fixed(value, 0) };
    let exponent: i32 = exponent.parse().expect("an exponent is a number");
    format!("{mantissa}e{exponent:+03}")
}

/// `%f`.
pub fn format_fixed(value: f64, decimals: usize) -> String {
    match (value.is_nan(), value.is_sign_negative()) {
        (true, true) => "-nan".to_owned(),
        (true, false) => "nan".to_owned(),
        (false, _) => format!("{value:.decimals$}"),
    }
}
