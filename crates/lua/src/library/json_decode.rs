//! `cjson.decode`, which accepts what Redis's does and gives the same errors.
//!
//! That is more than JSON: a string may hold any byte but zero, and a number is whatever C's
//! `strtod` reads. The parser keeps its own stack, so nesting does not recurse, and it pays for each
//! token and each piece of a long string as it goes.

use super::NativeCall;
use super::json_settings::{JsonSetting, ON};
use crate::budget::{StopReason, StringBuilder};
use crate::heap::TableHeap;
use crate::number;
use crate::table::Table;
use crate::value::Value;
use crate::vm::VmResult;

/// The stack of open containers is paid for only beyond this depth, which few scripts allow.
const UNPAID_DEPTH: usize = 1000;
const STEPS_PER_TOKEN: usize = 4;
/// Strings are scanned in pieces of this length, so that a long one can be interrupted.
const PIECE_BYTES: usize = 4 << 10;

pub fn decode(call: &mut NativeCall) -> VmResult {
    if call.count() != 1 {
        return call.fail_on_argument(0, "expected 1 argument");
    }
    let text = call.string(0)?;
    call.budget().spend(32)?;
    if let [0, _, ..] | [_, 0, ..] = text[..] {
        return call.vm.fail("JSON parser does not support UTF-16 or UTF-32");
    }
    let mut decoder = JsonDecoder {
        max_depth: JsonSetting::DecodeMaxDepth.get(call),
        takes_invalid_numbers: JsonSetting::DecodeInvalidNumbers.get(call) == ON,
        heap: &mut call.vm.heap,
        text: &text,
        at: 0,
        token_at: 0,
    };
    match decoder.document() {
        Ok(value) => call.push_result(value),
        Err(DecodeError::Syntax(message)) => call.vm.fail(message),
        Err(DecodeError::Stopped(stop)) => Err(stop.into()),
    }
}

enum DecodeError {
    Syntax(String),
    Stopped(StopReason),
}

impl From<StopReason> for DecodeError {
    fn from(stop: StopReason) -> Self {
        Self::Stopped(stop)
    }
}

enum JsonToken {
    /// One of `{}[]:,`.
    Mark(u8),
    Scalar(Value),
    End,
    /// Text that is no token, and what is wrong with it.
    Invalid(&'static str),
}

impl JsonToken {
    /// What an error calls the token.
    fn name(&self) -> &'static str {
        match self {
            Self::Mark(b'{') => "T_OBJ_BEGIN",
            Self::Mark(b'}') => "T_OBJ_END",
            Self::Mark(b'[') => "T_ARR_BEGIN",
            Self::Mark(b']') => "T_ARR_END",
            Self::Mark(b':') => "T_COLON",
            Self::Mark(_) => "T_COMMA",
            Self::Scalar(Value::String(_)) => "T_STRING",
            Self::Scalar(Value::Number(_)) => "T_NUMBER",
            Self::Scalar(Value::Boolean(_)) => "T_BOOLEAN",
            Self::Scalar(_) => "T_NULL",
            Self::End => "T_END",
            Self::Invalid(problem) => problem,
        }
    }
}

/// An array or an object whose closing bracket has yet to come.
struct OpenContainer {
    table: Table,
    /// In an object, the key whose value is being read. An array has none.
    key: Option<Value>,
}

struct JsonDecoder<'d, 'a> {
    heap: &'d mut TableHeap<'a>,
    max_depth: usize,
    takes_invalid_numbers: bool,
    text: &'d [u8],
    /// The offset of the next byte to read.
    at: usize,
    /// The offset that an error reports: where the latest token began, or where it went wrong.
    token_at: usize,
}

impl JsonDecoder<'_, '_> {
    fn document(&mut self) -> Result<Value, DecodeError> {
        let mut open: Vec<OpenContainer> = Vec::new();
        let mut token = self.token()?;
        loop {
            // `token` begins a value. A container with members goes on the stack.
            let mut value = match token {
                JsonToken::Scalar(value) => value,
                JsonToken::Mark(b'[' | b'{') if open.len() == self.max_depth => {
                    self.heap.budget.host.note_limit_of_redis();
                    return Err(DecodeError::Syntax(format!(
                        "Found too many nested data structures ({}) at character {}",
                        self.max_depth + 1,
                        self.at
                    )));
                }
                JsonToken::Mark(bracket @ (b'[' | b'{')) => match (bracket, self.token()?) {
                    (b'[', JsonToken::Mark(b']')) | (b'{', JsonToken::Mark(b'}')) => {
                        self.heap.add_table(Table::default())?.into()
                    }
                    (_, first) => {
                        let key;
                        (key, token) = self.begin_member(bracket == b'{', first)?;
                        let container = OpenContainer { table: Table::default(), key };
                        if open.len() < UNPAID_DEPTH {
                            open.push(container);
                        } else {
                            self.heap.budget.push(&mut open, container)?;
                        }
                        continue;
                    }
                },
                other => return self.unexpected("value", &other),
            };
            // `value` is complete, and may complete the containers around it in turn.
            token = loop {
                let Some(OpenContainer { table, key }) = open.last_mut() else {
                    return match self.token()? {
                        JsonToken::End => Ok(value),
                        other => self.unexpected("the end", &other),
                    };
                };
                let is_object = key.is_some();
                match key.take() {
                    Some(key) => table.set(key, value, &mut self.heap.budget)?,
                    None => table.push(value, &mut self.heap.budget)?,
                }
                match (self.token()?, is_object) {
                    (JsonToken::Mark(b','), _) => {
                        let (first, next) = (self.token()?, key);
                        let member = self.begin_member(is_object, first)?;
                        *next = member.0;
                        break member.1;
                    }
                    (JsonToken::Mark(b'}'), true) | (JsonToken::Mark(b']'), false) => {
                        value = self.heap.add_table(std::mem::take(table))?.into();
                        open.pop();
                    }
                    (other, true) => return self.unexpected("comma or object end", &other),
                    (other, false) => return self.unexpected("comma or array end", &other),
                }
            };
        }
    }

    /// Given a member's first token, returns its key, if it has one, and its value's first token.
    fn begin_member(
        &mut self,
        is_object: bool,
        first: JsonToken,
    ) -> Result<(Option<Value>, JsonToken), DecodeError> {
        match first {
            _ if !is_object => Ok((None, first)),
            JsonToken::Scalar(key @ Value::String(_)) => match self.token()? {
                JsonToken::Mark(b':') => Ok((Some(key), self.token()?)),
                other => self.unexpected("colon", &other),
            },
            other => self.unexpected("object key string", &other),
        }
    }

    fn unexpected<T>(&self, expected: &str, token: &JsonToken) -> Result<T, DecodeError> {
        let (found, character) = (token.name(), self.token_at + 1);
        let message = format!("Expected {expected} but found {found} at character {character}");
        Err(DecodeError::Syntax(message))
    }

    fn token(&mut self) -> Result<JsonToken, StopReason> {
        self.heap.budget.spend(STEPS_PER_TOKEN)?;
        while let Some(b' ' | b'\t' | b'\n' | b'\r') = self.text.get(self.at) {
            self.heap.budget.spend(1)?;
            self.at += 1;
        }
        self.token_at = self.at;
        let (token, length) = match &self.text[self.at..] {
            [] | [0, ..] => (JsonToken::End, 0),
            [mark @ (b'{' | b'}' | b'[' | b']' | b':' | b','), ..] => (JsonToken::Mark(*mark), 1),
            [b'"', ..] => return self.string(),
            [b't', b'r', b'u', b'e', ..] => (JsonToken::Scalar(true.into()), 4),
            [b'f', b'a', b'l', b's', b'e', ..] => (JsonToken::Scalar(false.into()), 5),
            [b'n', b'u', b'l', b'l', ..] => (JsonToken::Scalar(Value::Null), 4),
            rest => {
                let length = number_length(rest);
                self.heap.budget.spend(4 + length)?;
                let is_allowed = self.takes_invalid_numbers || !is_beyond_json(rest);
                let parsed = parse_number(&rest[..length]);
                if parsed.is_none() && length > number::MAX_NUMBER_BYTES {
                    self.heap.budget.host.note_limit();
                }
                let token = match (parsed.filter(|_| is_allowed), rest[0]) {
                    (None, b'+') if !is_allowed => JsonToken::Invalid("invalid token"),
                    (Some(number), _) => JsonToken::Scalar(number.into()),
                    (None, b'+' | b'-' | b'0'..=b'9') => JsonToken::Invalid("invalid number"),
                    (None, _) => JsonToken::Invalid("invalid token"),
                };
                (token, length)
            }
        };
        self.at += length;
        Ok(token)
    }

    fn string(&mut self) -> Result<JsonToken, StopReason> {
        let budget = &mut self.heap.budget;
        // Most strings are one piece with no escape, and are copied once, at their exact size.
        let mut earlier: Option<StringBuilder> = None;
        self.at += 1;
        let problem = loop {
            let rest = &self.text[self.at..];
            let piece = &rest[..rest.len().min(PIECE_BYTES)];
            let plain = &piece[..memchr::memchr3(b'"', b'\\', 0, piece).unwrap_or(piece.len())];
            let after = &rest[plain.len()..];
            self.at += plain.len();
            if let ([b'"', ..], None) = (after, &earlier) {
                self.at += 1;
                return Ok(JsonToken::Scalar(budget.string(plain)?.into()));
            }
            let mut out = earlier.take().map_or_else(|| StringBuilder::new(budget), Ok)?;
            out.append(plain, budget)?;
            budget.spend(STEPS_PER_TOKEN)?;
            match after {
                [] | [0, ..] => break "unexpected end of string",
                [b'"', ..] => {
                    self.at += 1;
                    return Ok(JsonToken::Scalar(out.finish().into()));
                }
                [b'\\', code @ ..] => match unescape(code) {
                    Some((character, length)) => {
                        out.append(character.encode_utf8(&mut [0; 4]), budget)?;
                        self.at += 1 + length;
                    }
                    None if code.starts_with(b"u") => break "invalid unicode escape code",
                    None => break "invalid escape code",
                },
                _ => {}
            }
            earlier = Some(out);
        };
        self.token_at = self.at;
        Ok(JsonToken::Invalid(problem))
    }
}

/// The character that the text after a backslash stands for, and how many bytes spell it.
fn unescape(code: &[u8]) -> Option<(char, usize)> {
    let utf16_unit = |text: &[u8]| {
        let mut digits = text.get(..4)?.iter().map(|&digit| char::from(digit).to_digit(16));
        digits.try_fold(0, |unit, digit| Some(unit << 4 | digit? as u16))
    };
    let character = match code.first()? {
        literal @ (b'"' | b'\\' | b'/') => char::from(*literal),
        b'b' => '\x08',
        b'f' => '\x0c',
        b'n' => '\n',
        b'r' => '\r',
        b't' => '\t',
        b'u' => {
            let first = utf16_unit(&code[1..])?;
            let second = code[5..].strip_prefix(b"\\u").and_then(utf16_unit);
            let character = char::decode_utf16([first].into_iter().chain(second)).next()?.ok()?;
            return Some((character, 6 * character.len_utf16() - 1));
        }
        _ => return None,
    };
    Some((character, 1))
}

/// Whether `text` begins with what only `strtod` takes for a number: a plus sign, a leading zero, a
/// hexadecimal number or a word.
fn is_beyond_json(text: &[u8]) -> bool {
    let unsigned = text.strip_prefix(b"-").unwrap_or(text);
    matches!(unsigned, [b'+' | b'A'..=b'z', ..] | [b'0', b'x' | b'X' | b'0'..=b'9', ..])
}

/// Unlike `tonumber`, this takes a decimal of any length, which has already been scanned and paid for.
fn parse_number(text: &[u8]) -> Option<f64> {
    str::from_utf8(text).ok()?.parse().ok().or_else(|| number::parse(text))
}

/// How many bytes of `text` C's `strtod` would read, except that hexadecimal numbers are whole.
fn number_length(text: &[u8]) -> usize {
    let after_sign = |at: usize| at + usize::from(matches!(text.get(at), Some(b'+' | b'-')));
    let after_digits = |at: usize, radix| {
        at + text[at..].iter().take_while(|&&byte| char::from(byte).is_digit(radix)).count()
    };
    let after_word = |at: usize, word: &str| {
        let end = at + word.len();
        text.get(at..end)?.eq_ignore_ascii_case(word.as_bytes()).then_some(end)
    };
    let start = after_sign(0);
    if let Some(end) = ["infinity", "inf", "nan"].iter().find_map(|word| after_word(start, word)) {
        return end;
    }
    if let Some(digits) = after_word(start, "0x")
        && after_digits(digits, 16) > digits
    {
        return after_digits(digits, 16);
    }
    let whole = after_digits(start, 10);
    let mantissa = after_word(whole, ".").map_or(whole, |fraction| after_digits(fraction, 10));
    match after_word(mantissa, "e").map(after_sign) {
        _ if text.starts_with(b".") => 0,
        Some(exponent) if after_digits(exponent, 10) > exponent => after_digits(exponent, 10),
        _ => mantissa,
    }
}
