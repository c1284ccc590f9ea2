//! Inline requests, as people type them: one line of words, with quotes and escapes.

use crate::args::{ArgRange, OwnedArgs};

/// Adds the words of `line` to `words`, or returns `None` if its quotes do not balance.
pub(crate) fn split(mut line: &[u8], words: &mut OwnedArgs) -> Option<()> {
    loop {
        line = line.trim_ascii_start();
        if line.is_empty() {
            return Some(());
        }
        let start = words.bytes.len();
        line = word(line, &mut words.bytes)?;
        words.spans.push(ArgRange::new(start, words.bytes.len()));
    }
}

/// Copies one word to `out`, and returns what follows it.
fn word<'a>(mut text: &'a [u8], out: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        match text {
            [quote @ (b'"' | b'\''), rest @ ..] => {
                let rest = quoted(rest, *quote, out)?;
                return rest.first().is_none_or(u8::is_ascii_whitespace).then_some(rest);
            }
            [byte, rest @ ..] if !byte.is_ascii_whitespace() => {
                out.push(*byte);
                text = rest;
            }
            _ => return Some(text),
        }
    }
}

fn quoted<'a>(mut text: &'a [u8], quote: u8, out: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        let (byte, rest) = match text {
            [] => return None,
            [byte, rest @ ..] if *byte == quote => return Some(rest),
            [b'\\', b'\'', rest @ ..] => (b'\'', rest),
            [b'\\', rest @ ..] if quote == b'"' => escape(rest)?,
            [byte, rest @ ..] => (*byte, rest),
        };
        out.push(byte);
        text = rest;
    }
}

fn escape(text: &[u8]) -> Option<(u8, &[u8])> {
    let nibble = |digit: &u8| char::from(*digit).to_digit(16);
    if let [b'x', high, low, rest @ ..] = text
        && let (Some(high), Some(low)) = (nibble(high), nibble(low))
    {
        return Some(((high << 4 | low) as u8, rest));
    }
    let (letter, rest) = text.split_first()?;
    let byte = match letter {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => *other,
    };
    Some((byte, rest))
}
