//! Finding the end of a request without keeping its bytes.

use crate::request::{BadRequest, MAX_HEADER_BYTES, ParseProgress, header};

/// Passes over one request, which is not inline, as it arrives.
#[derive(Debug, Default)]
pub struct RequestSkipper {
    /// As much of the next header as has arrived.
    line: Vec<u8>,
    /// How many words have yet to begin, once that is known.
    words_left: Option<usize>,
    /// What is left of the present word and its line end.
    bytes_left: usize,
}

impl RequestSkipper {
    /// A skipper that begins where a parser has got to in `input`, and the bytes that it has yet to take.
    pub fn after(progress: ParseProgress, input: &[u8]) -> (Self, &[u8]) {
        match progress.words_left {
            0 => (Self::default(), input),
            words => {
                (Self { words_left: Some(words), ..Self::default() }, &input[progress.offset..])
            }
        }
    }

    /// Takes the next bytes. If the request ends in them, returns those that follow it.
    pub fn skip<'a>(&mut self, mut input: &'a [u8]) -> Result<Option<&'a [u8]>, BadRequest> {
        loop {
            let skipped = self.bytes_left.min(input.len());
            self.bytes_left -= skipped;
            input = &input[skipped..];
            if (self.bytes_left == 0) && (self.words_left == Some(0)) {
                return Ok(Some(input));
            }
            if input.is_empty() {
                return Ok(None);
            }
            let earlier = self.line.len();
            self.line.extend(&input[..input.len().min(MAX_HEADER_BYTES)]);
            if self.line[0] != if self.words_left.is_none() { b'*' } else { b'$' } {
                return Err(BadRequest::Marker(self.line[0]));
            }
            let Some((number, end)) = header(&self.line, BadRequest::Length)? else {
                return Ok(None);
            };
            let number = usize::try_from(number).map_err(|_| BadRequest::Length)?;
            input = &input[end - earlier..];
            self.line.clear();
            match &mut self.words_left {
                None => self.words_left = Some(number),
                Some(words) => {
                    *words -= 1;
                    self.bytes_left = number + 2;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ParseLimits, RequestParser};

    #[test]
    fn the_words_that_a_parser_has_passed_are_not_read_again() {
        let input = b"*3\r\n$3\r\nSET\r\n$0\r\n\r\n$10\r\n*1\r\n$1\r\nab\r\nNEXT";
        let limits = ParseLimits { bytes: 100, words: 100 };
        for length in 0..input.len() - "NEXT".len() {
            let (mut parser, mut progress) = (RequestParser::default(), ParseProgress::default());
            assert!(parser.parse(&input[..length], &mut progress, limits).unwrap().is_none());
            let (mut skipper, unread) = RequestSkipper::after(progress, input);
            assert!(length < 19 || unread.starts_with(b"$10"), "after {length}");
            assert_eq!(skipper.skip(unread), Ok(Some(&b"NEXT"[..])), "after {length}");
        }
    }

    #[test]
    fn the_end_is_found_however_the_request_is_cut() {
        let input = b"*3\r\n$3\r\nSET\r\n$0\r\n\r\n$10\r\n*1\r\n$1\r\nab\r\nNEXT";
        for length in 1..=input.len() {
            let (mut skipper, mut parts) = (RequestSkipper::default(), input.chunks(length));
            let rest = parts.find_map(|part| skipper.skip(part).unwrap()).unwrap();
            assert!(rest.iter().chain(parts.flatten()).eq(b"NEXT"), "parts of {length}");
        }
        for bad in ["PING\r\n", "*1\r\n+a\r\n", "*1\r\n$-1\r\n"] {
            assert!(RequestSkipper::default().skip(bad.as_bytes()).is_err(), "{bad}");
        }
    }
}
