//! From text to tokens, in one pass.

use crate::{CHUNK_NAME, ScriptError, number};

const KEYWORDS: [&str; 21] = [
    "and", "break", "do", "else", "elseif", "end", "false", "for", "function", "if", "in", "local",
    "nil", "not", "or", "repeat", "return", "then", "true", "until", "while",
];
/// An operator comes before any that is a prefix of it, so the first match is the longest.
const OPERATORS: [&str; 26] = [
    "(", ")", ",", "...", "..", ".", "==", "=", "[", "]", "{", "}", "~=", "<=", "<", ">=", ">",
    "+", "-", "*", "/", "%", "^", "#", ";", ":",
];
/// How much of a token an error shows.
const MAX_SHOWN_BYTES: usize = 200;

#[derive(Clone, PartialEq)]
pub enum Token<'t> {
    Name(&'t [u8]),
    Number(f64),
    String(Vec<u8>),
    /// A keyword or an operator.
    Symbol(&'static str),
    /// A byte that starts no token.
    Unknown,
    End,
}

#[derive(Clone)]
pub struct Lexer<'t> {
    text: &'t [u8],
    /// Where the latest token starts.
    start: usize,
    at: usize,
    /// The line on which the latest token ends.
    pub line: u32,
}

impl<'t> Lexer<'t> {
    pub fn new(text: &'t [u8]) -> Self {
        Self { text, start: 0, at: 0, line: 1 }
    }

    /// An error near the latest token.
    pub fn error(&self, message: &str) -> ScriptError {
        let token = &self.text[self.start..self.at.min(self.start + MAX_SHOWN_BYTES)];
        let near = if token.is_empty() { "<eof>".into() } else { String::from_utf8_lossy(token) };
        let message = format!("{CHUNK_NAME}:{}: {message} near '{near}'", self.line);
        ScriptError::Script { message, line: None }
    }

    fn error_at_end(&mut self, message: &str) -> ScriptError {
        self.start = self.at;
        self.error(message)
    }

    pub fn next_token(&mut self) -> Result<Token<'t>, ScriptError> {
        loop {
            self.start = self.at;
            match self.rest() {
                [] => return Ok(Token::End),
                [b'\n' | b'\r', ..] => self.end_line(),
                [space, ..] if number::is_space(*space) => self.at += 1,
                [b'-', b'-', ..] => self.skip_comment()?,
                [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => return self.number(),
                [first, ..] if is_word_byte(*first) => return Ok(self.word()),
                [quote @ (b'"' | b'\''), ..] => return self.quoted(*quote).map(Token::String),
                [b'[', b'[' | b'=', ..] => {
                    return match self.open_long_bracket() {
                        Some(level) => self.long_text(level, "string").map(Token::String),
                        None => Err(self.error("invalid long string delimiter")),
                    };
                }
                rest => {
                    let operator = OPERATORS.into_iter().find(|it| rest.starts_with(it.as_bytes()));
                    self.at += operator.map_or(1, str::len);
                    return Ok(operator.map_or(Token::Unknown, Token::Symbol));
                }
            }
        }
    }

    fn rest(&self) -> &'t [u8] {
        &self.text[self.at..]
    }

    fn skip_while(&mut self, wanted: impl Fn(u8) -> bool) -> usize {
        let count = self.rest().iter().take_while(|byte| wanted(**byte)).count();
        self.at += count;
        count
    }

    fn end_line(&mut self) {
        self.at +=
            if matches!(self.rest(), [b'\n', b'\r', ..] | [b'\r', b'\n', ..]) { 2 } else { 1 };
        self.line += 1;
    }

    fn skip_comment(&mut self) -> Result<(), ScriptError> {
        self.at += 2;
        if let Some(level) = self.open_long_bracket() {
            return self.long_text(level, "comment").map(drop);
        }
        self.skip_while(|byte| byte != b'\n' && byte != b'\r');
        Ok(())
    }

    fn word(&mut self) -> Token<'t> {
        self.skip_while(is_word_byte);
        let word = &self.text[self.start..self.at];
        let keyword = KEYWORDS.into_iter().find(|keyword| keyword.as_bytes() == word);
        keyword.map_or(Token::Name(word), Token::Symbol)
    }

    fn number(&mut self) -> Result<Token<'t>, ScriptError> {
        self.skip_while(|byte| byte.is_ascii_digit() || byte == b'.');
        if let [b'e' | b'E', b'+' | b'-', ..] = self.rest() {
            self.at += 2;
        }
        self.skip_while(is_word_byte);
        let number = number::parse(&self.text[self.start..self.at]);
        number.map(Token::Number).ok_or_else(|| self.error("malformed number"))
    }

    fn quoted(&mut self, quote: u8) -> Result<Vec<u8>, ScriptError> {
        self.at += 1;
        let mut bytes = Vec::new();
        loop {
            let Some(&byte) = self.rest().first() else {
                return Err(self.error_at_end("unfinished string"));
            };
            if byte == b'\n' || byte == b'\r' {
                return Err(self.error("unfinished string"));
            }
            self.at += 1;
            match byte {
                b'\\' => bytes.push(self.escape()?),
                _ if byte == quote => return Ok(bytes),
                _ => bytes.push(byte),
            }
        }
    }

    /// The byte meant by what follows a backslash.
    fn escape(&mut self) -> Result<u8, ScriptError> {
        match self.rest() {
            [] => Err(self.error_at_end("unfinished string")),
            [b'\n' | b'\r', ..] => {
                self.end_line();
                Ok(b'\n')
            }
            rest @ [b'0'..=b'9', ..] => {
                let digits = rest.iter().take(3).take_while(|byte| byte.is_ascii_digit());
                self.at += digits.clone().count();
                let code = digits.fold(0, |code, digit| code * 10 + u32::from(digit - b'0'));
                code.try_into().map_err(|_| self.error("escape sequence too large"))
            }
            [byte, ..] => {
                self.at += 1;
                // These escapes stand for consecutive ASCII codes, starting at 7.
                let control = b"abtnvfr".iter().position(|letter| letter == byte);
                Ok(control.map_or(*byte, |index| 7 + index as u8))
            }
        }
    }

    /// Takes an opening such as `[==[`, and returns the number of its `=`.
    fn open_long_bracket(&mut self) -> Option<usize> {
        self.rest().first().filter(|first| **first == b'[')?;
        self.at += 1;
        let level = self.skip_while(|byte| byte == b'=');
        self.rest().first().filter(|next| **next == b'[')?;
        self.at += 1;
        Some(level)
    }

    fn long_text(&mut self, level: usize, what: &str) -> Result<Vec<u8>, ScriptError> {
        if let [b'\n' | b'\r', ..] = self.rest() {
            self.end_line();
        }
        let mut bytes = Vec::new();
        loop {
            match self.rest() {
                [] => return Err(self.error_at_end(&format!("unfinished long {what}"))),
                [b'\n' | b'\r', ..] => {
                    self.end_line();
                    bytes.push(b'\n');
                }
                rest @ [b']', ..] => {
                    self.at += 1;
                    let signs = self.skip_while(|byte| byte == b'=');
                    if signs == level && self.rest().starts_with(b"]") {
                        self.at += 1;
                        return Ok(bytes);
                    }
                    bytes.extend(&rest[..=signs]);
                }
                [byte, ..] => {
                    self.at += 1;
                    bytes.push(*byte);
                }
            }
        }
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}
