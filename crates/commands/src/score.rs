//! The scores of sorted sets as text, read and written as Redis 7.0 does through the C library.

use resp::ReplyWriter;

use crate::failure::{CommandResult, exceed};
use crate::long_double::{self, LongDouble};
use crate::meter::RequestMeter;

/// Seventeen digits tell any two doubles apart.
const DIGITS: usize = 17;
/// Printing a number may take arithmetic on integers as long as its exponent.
const FORMAT_NS: usize = 8_000;
const PARSE_NS_PER_BYTE: usize = 20;
const MAX_TEXT_BYTES: usize = 64 << 10;
const TOO_LONG: &str = "ERR a score may take at most 64 KiB, or 5 KiB in hexadecimal";

/// A score or a weight. It is never NaN, nor a number that a double would turn into zero or infinity.
pub fn parse_score(text: &[u8], meter: &RequestMeter) -> CommandResult<Option<f64>> {
    let is_in_range = |score: &f64| {
        let mut digits = text.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
        score.is_finite() && *score != 0.0 || !digits.any(|byte| matches!(byte, b'1'..=b'9'))
    };
    Ok(parse_number(text, meter)?.filter(is_in_range))
}

/// One end of a range of scores. Redis is laxer with these, and takes no text at all for zero.
pub fn parse_bound(text: &[u8], meter: &RequestMeter) -> CommandResult<Option<f64>> {
    if text.is_empty() { Ok(Some(0.0)) } else { parse_number(text.trim_ascii_start(), meter) }
}

fn parse_number(text: &[u8], meter: &RequestMeter) -> CommandResult<Option<f64>> {
    if text.len() > MAX_TEXT_BYTES {
        return exceed(TOO_LONG);
    }
    meter.charge(text.len() * PARSE_NS_PER_BYTE)?;
    match str::from_utf8(text).ok().and_then(|text| text.parse::<f64>().ok()) {
        Some(number) => Ok((!number.is_nan()).then_some(number)),
        // Only a hexadecimal number can be of use here.
        None if text.len() > long_double::MAX_TEXT_BYTES && is_hexadecimal(text) => {
            exceed(TOO_LONG)
        }
        None => Ok(LongDouble::parse(text, meter)?.map(LongDouble::to_f64)),
    }
}

fn is_hexadecimal(text: &[u8]) -> bool {
    matches!(text, [b'0', b'x' | b'X', ..] | [b'+' | b'-', b'0', b'x' | b'X', ..])
}

/// Shows `write` the text of `score`.
pub fn with_score_text(
    score: f64,
    meter: &RequestMeter,
    write: impl FnOnce(&str),
) -> CommandResult {
    let whole = score as i64;
    if (whole as f64).to_bits() == score.to_bits() && whole.unsigned_abs() < 1 << 53 {
        write(itoa::Buffer::new().format(whole));
    } else {
        meter.charge(FORMAT_NS)?;
        write(&lua::format_trimmed(score, DIGITS));
    }
    Ok(())
}

/// Writes a score, or null.
pub fn write_score(
    reply: &mut ReplyWriter<'_>,
    score: Option<f64>,
    meter: &RequestMeter,
) -> CommandResult {
    let Some(score) = score else {
        reply.null();
        return Ok(());
    };
    with_score_text(score, meter, |text| reply.double(text))
}
