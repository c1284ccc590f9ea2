//! `string.format`, which follows C's `printf`.

use super::NativeCall;
use crate::budget::StringBuilder;
use crate::number;
use crate::vm::VmResult;

const FLAGS: &[u8] = b"-+ #0";
const STEPS_PER_CONVERSION: usize = 32;

/// The flags, width and precision between a `%` and its conversion letter. Each number has at most
/// two digits.
struct FormatSpec<'f> {
    flags: &'f [u8],
    width: usize,
    precision: Option<usize>,
}

pub fn format(call: &mut NativeCall) -> VmResult {
    let template = call.string(0)?;
    let (mut rest, mut argument) = (&template[..], 0);
    let mut out = StringBuilder::new(call.budget())?;
    while let Some(percent) = memchr::memchr(b'%', rest) {
        out.append(&rest[..percent], call.budget())?;
        rest = &rest[percent + 1..];
        if let [b'%', after @ ..] = rest {
            out.append("%", call.budget())?;
            rest = after;
            continue;
        }
        argument += 1;
        if argument >= call.count() {
            return call.fail_on_argument(argument, "no value");
        }
        call.budget().spend(STEPS_PER_CONVERSION)?;
        let specification = FormatSpec::parse(&mut rest).or_else(|error| call.vm.fail(error))?;
        let letter = rest.split_off_first().copied().unwrap_or(0);
        specification.convert(letter, call, argument, &mut out)?;
    }
    out.append(rest, call.budget())?;
    call.push_result(out.finish())
}

/// Takes the leading bytes that `wanted` accepts, or returns `None` if there are more than `most`.
fn take<'f>(rest: &mut &'f [u8], most: usize, wanted: fn(&u8) -> bool) -> Option<&'f [u8]> {
    let count = rest.iter().take(most + 1).take_while(|byte| wanted(byte)).count();
    rest.split_off(..count).filter(|_| count <= most)
}

fn take_number(rest: &mut &[u8]) -> std::result::Result<usize, &'static str> {
    let digits =
        take(rest, 2, u8::is_ascii_digit).ok_or("invalid format (width or precision too long)")?;
    Ok(digits.iter().fold(0, |number, digit| number * 10 + usize::from(digit - b'0')))
}

impl<'f> FormatSpec<'f> {
    fn parse(rest: &mut &'f [u8]) -> std::result::Result<Self, &'static str> {
        let flags = take(rest, FLAGS.len(), |byte| FLAGS.contains(byte))
            .ok_or("invalid format (repeated flags)")?;
        let (width, mut precision) = (take_number(rest)?, None);
        if let [b'.', after @ ..] = *rest {
            *rest = after;
            precision = Some(take_number(rest)?);
        }
        Ok(Self { flags, width, precision })
    }

    fn has(&self, flag: u8) -> bool {
        self.flags.contains(&flag)
    }

    fn convert(
        &self,
        letter: u8,
        call: &mut NativeCall,
        argument: usize,
        out: &mut StringBuilder,
    ) -> VmResult {
        let (prefix, digits, may_pad_with_zeros) = match letter {
            b'q' => return quote(&call.string(argument)?, call, out),
            b'c' => return self.pad("", &[call.integer(argument)? as u8], false, call, out),
            b's' => {
                let text = call.string(argument)?;
                let length = self.precision.map_or(text.len(), |most| most.min(text.len()));
                return self.pad("", &text[..length], false, call, out);
            }
            b'd' | b'i' | b'o' | b'u' | b'x' | b'X' => {
                let (prefix, digits) = self.integer_parts(letter, call.number(argument)?);
                (prefix, digits, self.precision.is_none())
            }
            b'e' | b'E' | b'f' | b'g' | b'G' => {
                let value = call.number(argument)?;
                let digits = self.float_digits(letter, value.abs(), call)?;
                (self.sign(value.is_sign_negative()), digits, value.is_finite())
            }
            _ => {
                let letter = letter.escape_ascii();
                return call.vm.fail(format!("invalid option '%{letter}' to 'format'"));
            }
        };
        let digits = if letter.is_ascii_uppercase() { digits.to_ascii_uppercase() } else { digits };
        self.pad(prefix, digits.as_bytes(), may_pad_with_zeros, call, out)
    }

    fn sign(&self, is_negative: bool) -> &'static str {
        match (is_negative, self.has(b'+'), self.has(b' ')) {
            (true, ..) => "-",
            (_, true, _) => "+",
            (.., true) => " ",
            _ => "",
        }
    }

    /// The sign or the `0x` of a whole number, and its digits.
    fn integer_parts(&self, letter: u8, value: f64) -> (&'static str, String) {
        let signed = number::truncate(value);
        let unsigned = if value < 0.0 { signed as u64 } else { value as u64 };
        let least = self.precision.unwrap_or(1).max((letter == b'o' && self.has(b'#')).into());
        let if_marked = |prefix| if self.has(b'#') && unsigned != 0 { prefix } else { "" };
        let (prefix, digits) = match letter {
            b'd' | b'i' => (self.sign(signed < 0), signed.unsigned_abs().to_string()),
            b'u' => ("", unsigned.to_string()),
            b'o' => ("", format!("{}{unsigned:o}", if_marked("0"))),
            b'x' => (if_marked("0x"), format!("{unsigned:x}")),
            _ => (if_marked("0X"), format!("{unsigned:x}")),
        };
        (prefix, format!("{:0>least$}", if digits == "0" { "" } else { &digits }))
    }

    fn float_digits(&self, letter: u8, magnitude: f64, call: &mut NativeCall) -> VmResult<String> {
        let precision = self.precision.unwrap_or(6);
        number::pay_for_digits(magnitude, precision, call.budget())?;
        let mut digits = match letter {
            b'f' => number::format_fixed(magnitude, precision),
            b'e' | b'E' => number::format_scientific(magnitude, precision),
            _ if self.has(b'#') => number::format_padded(magnitude, precision.max(1)),
            _ => number::format_general(magnitude, precision.max(1), call.budget())?,
        };
        if self.has(b'#') && magnitude.is_finite() && !digits.contains('.') {
            digits.insert(digits.find('e').unwrap_or(digits.len()), '.');
        }
        Ok(digits)
    }

    fn pad(
        &self,
        prefix: &str,
        body: &[u8],
        may_use_zeros: bool,
        call: &mut NativeCall,
        out: &mut StringBuilder,
    ) -> VmResult {
        let (prefix, missing) =
            (prefix.as_bytes(), self.width.saturating_sub(prefix.len() + body.len()));
        let (spaces, zeros) = (&[b' '; 99][..missing], &[b'0'; 99][..missing]);
        let parts = match (self.has(b'-'), self.has(b'0') && may_use_zeros) {
            (true, _) => [prefix, body, spaces],
            (false, true) => [prefix, zeros, body],
            (false, false) => [spaces, prefix, body],
        };
        Ok(parts.into_iter().try_for_each(|part| out.append(part, call.budget()))?)
    }
}

/// `%q`: a string as Lua would read it back.
fn quote(text: &[u8], call: &mut NativeCall, out: &mut StringBuilder) -> VmResult {
    let budget = call.budget();
    out.append("\"", budget)?;
    for &byte in text {
        match byte {
            b'"' | b'\\' | b'\n' => out.append([b'\\', byte], budget),
            b'\r' => out.append("\\r", budget),
            0 => out.append("\\000", budget),
            _ => out.append([byte], budget),
        }?;
    }
    Ok(out.append("\"", budget)?)
}
