//! Commands with hostile arguments, and the data that makes them costly.

use std::fmt;

use crate::lua::PRELUDE;
use crate::payloads::payload;
use crate::random::Random;
use crate::signatures::{ArgKind, OPTIONS, Signature};

/// The hash tag of the keys that are attacked. Their owner gets every request.
pub const TAG: &str = "{t}";
/// These are the node's documented limits.
pub const MAX_KEY_BYTES: usize = 1 << 10;
pub const MAX_VALUE_BYTES: usize = 1 << 20;
pub const MAX_REQUEST_BYTES: usize = 16 << 20;

pub const KEYS: &str = "{t}long {t}long {t}noise {t}medium {t}number {t}many-fields \
    {t}many-fields {t}long-fields {t}long-fields {t}missing";
const NUMBERS: &str = "0 0 0 0 0 0 1 1 -1 2 3 1000 10000 -10000 16383 16384 65536 1048575 1048576 \
    -1000000 536870911 2147483647 2147483648 -2147483648 4294967295 4294967296 9007199254740993 \
    4611686018427387904 9223372036854775807 -9223372036854775807 -9223372036854775808 \
    18446744073709551615 1e4932 -1e4932 1e-4950 0x1p16383 inf nan";
const GLOB_PARTS: &str = "a a *a a* ? *? [a] [^b] [a-z] \\a * [ ab *aaaaaaaaaaaaaaaaaaaaaaaaaaaaaa";
const NAMES: &str = "get all everything command eval on lib-name lib-ver f1 maxmemory * server";

/// The words of one request.
#[derive(Clone, Default)]
pub struct Request(pub Vec<Vec<u8>>);

impl Request {
    /// The request that has these words.
    pub fn of(line: &str) -> Self {
        Self(line.split_whitespace().map(Vec::from).collect())
    }

    /// Appends one more word.
    pub fn with(mut self, word: impl Into<Vec<u8>>) -> Self {
        self.0.push(word.into());
        self
    }

    /// The request's approximate size on the wire.
    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|word| word.len() + 8).sum()
    }
}

/// Shows only the start of the request, which is enough to identify it.
impl fmt::Display for Request {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, word) in self.0.iter().enumerate().take(8) {
            let is_script = index <= 2 && word.starts_with(PRELUDE.as_bytes());
            let word = if is_script { &word[PRELUDE.len()..] } else { word };
            let shown = word.len().min(if is_script { 700 } else { 40 });
            write!(
                out,
                "{} ",
                String::from_utf8_lossy(&word[..shown]).replace(char::is_control, "?")
            )?;
            if shown < word.len() {
                write!(out, "<{} bytes> ", word.len())?;
            }
        }
        write!(out, "({} words)", self.0.len())
    }
}

/// Sets the [`KEYS`] to values that are as costly as the limits allow.
pub fn fixtures(random: &mut Random) -> Vec<Request> {
    let hash = |key: &str, fields: usize, field: &dyn Fn(usize) -> String| {
        let pairs = (0..fields).flat_map(|index| [field(index).into_bytes(), Vec::new()]);
        Request(Request::of("HSET").with(key).0.into_iter().chain(pairs).collect())
    };
    let length = random.size(MAX_VALUE_BYTES / 2);
    let mut requests = vec![
        Request::of("DEL {t}many-fields {t}long-fields {t}missing"),
        Request::of("SET {t}long").with(vec![b'a'; MAX_VALUE_BYTES - random.pick(&[0, 100])]),
        Request::of("SET {t}noise").with(random.bytes(MAX_VALUE_BYTES)),
        Request::of("SET {t}medium").with(vec![b'a'; random.size(6000)]),
        Request::of("SET {t}number").with(random.word(NUMBERS)),
        hash("{t}long-fields", 1_000_000 / (length + 16), &|it| {
            format!("{}{it}", "a".repeat(length))
        }),
    ];
    for part in 0..random.size(6) {
        requests.push(hash("{t}many-fields", 20_000, &|it| format!("{:x}", part * 20_000 + it)));
    }
    requests
}

/// A request of about `most_bytes` at most. A few are wrong on purpose.
pub fn command(random: &mut Random, signature: &Signature, most_bytes: usize) -> Request {
    let mut request = Request::of(&signature.name.join(" "));
    for &kind in &signature.required {
        request.0.push(argument(random, kind, most_bytes / 2));
    }
    let any_option = [random.pick(&OPTIONS.split(',').collect::<Vec<_>>())];
    let options = if random.one_in(20) { &any_option[..] } else { &signature.options };
    if !options.is_empty() {
        let is_flood = random.one_in(10);
        let count = if is_flood { random.size(most_bytes / 64) } else { random.below(4) };
        for _ in 0..count {
            for word in random.pick(options).split(' ') {
                request.0.push(match word {
                    "#" => argument(random, ArgKind::Number, most_bytes / count),
                    "$" => argument(random, ArgKind::Text, most_bytes / count),
                    _ => word.into(),
                });
            }
        }
    } else if !signature.repeated.is_empty() && !random.one_in(5) {
        repeat(random, &signature.repeated, most_bytes, &mut request);
    }
    request
}

/// Adds a group of arguments many times: the same each time, or made distinct by a number.
fn repeat(random: &mut Random, kinds: &[ArgKind], most_bytes: usize, request: &mut Request) {
    let most_words = random.pick(&[1_000, 16_000, 99_990, 99_990, 1_048_000]);
    let count = random.size(most_words.min(most_bytes / 12) / kinds.len());
    let word_bytes = most_bytes / count / kinds.len();
    let group: Vec<_> = kinds.iter().map(|&kind| argument(random, kind, word_bytes)).collect();
    let are_distinct = random.one_in(2);
    let group_bytes = group.iter().map(|word| word.len() + 8).sum::<usize>() + 5;
    for index in 0..count.min(most_bytes / group_bytes) {
        let start = request.0.len();
        request.0.extend(group.iter().cloned());
        if are_distinct {
            request.0[start].extend(format!("{index:x}").bytes());
        }
    }
}

fn argument(random: &mut Random, kind: ArgKind, most_bytes: usize) -> Vec<u8> {
    let length = random.size(most_bytes.min(MAX_VALUE_BYTES));
    match (kind, random.below(12)) {
        (ArgKind::Payload, _) => payload(random, most_bytes),
        (ArgKind::Keyword(words), _) => random.word(words).into(),
        (ArgKind::Key, 0) => [TAG.as_bytes(), &vec![b'a'; length.min(MAX_KEY_BYTES - 8)]].concat(),
        (ArgKind::Key, 1) => TAG.into(),
        (ArgKind::Key, _) => random.word(KEYS).into(),
        (ArgKind::Number, 0) => [random.word("0 0. 1 -"), &"0".repeat(length), "1"].concat().into(),
        (ArgKind::Number, _) | (ArgKind::Text, 0) => random.word(NUMBERS).into(),
        (ArgKind::Text, 1) => Vec::new(),
        (ArgKind::Text, 2 | 3) => random.word(NAMES).into(),
        (ArgKind::Text, 4) => vec![b'a'; length],
        (ArgKind::Text, 5) => random.bytes(length),
        (ArgKind::Text, 6) => glob(random, length),
        (ArgKind::Text, _) => {
            let length = random.size(most_bytes.min(1000));
            glob(random, length)
        }
    }
}

/// A pattern that nearly matches a run of `a`s at every place.
fn glob(random: &mut Random, length: usize) -> Vec<u8> {
    let part = random.word(GLOB_PARTS);
    let (start, end) = random.pick(&[("*", "b"), ("*", "b*"), ("*[", "]b*"), ("", "*")]);
    [start, &part.repeat(length / part.len()), end].concat().into()
}
