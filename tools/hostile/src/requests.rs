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
pub const MAX_MEMBER_BYTES: usize = 64 << 10;
pub const MAX_REQUEST_BYTES: usize = 16 << 20;

/// A request can always add this many short members.
const BATCH_MEMBERS: usize = 1000;

pub const KEYS: &str = "{t}long {t}long {t}noise {t}medium {t}number {t}many-fields \
    {t}many-fields {t}long-fields {t}long-fields {t}missing {t}many-scores {t}long-ties \
    {t}many-elements {t}many-entries";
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

    /// The same command, called by a script that takes its reply in RESP3.
    pub fn in_script(&self) -> Self {
        let script = Self::of("EVAL").with("redis.setresp(3) return redis.pcall(unpack(ARGV))");
        self.0.iter().cloned().fold(script.with("1").with(TAG), Self::with)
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
    let mut requests = vec![
        Request::of("DEL {t}many-fields {t}long-fields {t}timed-fields {t}missing"),
        Request::of("DEL {t}many-members {t}long-members {t}many-scores {t}long-ties"),
        Request::of("DEL {t}many-elements {t}long-elements {t}many-entries {t}long-entries"),
        Request::of("XGROUP CREATE {t}many-entries g 0 MKSTREAM"),
        Request::of("XGROUP CREATE {t}long-entries g 0 MKSTREAM"),
        Request::of("SET {t}long").with(vec![b'a'; MAX_VALUE_BYTES - random.pick(&[0, 100])]),
        Request::of("SET {t}noise").with(random.bytes(MAX_VALUE_BYTES)),
        Request::of("SET {t}medium").with(vec![b'a'; random.size(6000)]),
        Request::of("SET {t}number").with(random.word(NUMBERS)),
        Request::of("SADD {t}few-members 0 1 a"),
    ];
    // Long names that differ only at their ends make for the longest keys in a tree's branches.
    let length = random.size(MAX_MEMBER_BYTES - 8);
    let long_names = (0..(1_000_000 / (length + 16)).min(BATCH_MEMBERS))
        .map(|it| format!("{}{it:x}", "a".repeat(length)));
    let long_names: Vec<_> = long_names.collect();
    let value = "v".repeat(random.size(MAX_VALUE_BYTES / long_names.len()));
    requests.push(members("HSET {t}long-fields", &long_names, |name| vec![name, &value]));
    requests.push(members("SADD {t}long-members", &long_names, |name| vec![name]));
    requests.push(members("ZADD {t}long-ties", &long_names, |name| vec!["0", name]));

    requests.push(members("RPUSH {t}long-elements", &long_names, |name| vec![name, &value]));
    let long_entry = members("XADD {t}long-entries 0-*", &long_names, |name| vec![name, ""]);
    requests.extend(vec![long_entry; 3]);

    let (padding, life_ms) = ("a".repeat(random.pick(&[0, 0, 70])), random.size(5000));
    let score = random.word("0 1e300 4.9e-324");
    for batch in 0..random.size(60) {
        let numbers = batch * BATCH_MEMBERS..(batch + 1) * BATCH_MEMBERS;
        let names: Vec<_> = numbers.map(|it| format!("{padding}{it:x}")).collect();
        let timed = format!("HSETEX {{t}}timed-fields PX {life_ms} FIELDS {BATCH_MEMBERS}");
        requests.push(members("HSET {t}many-fields", &names, |name| vec![name, ""]));
        requests.push(members(&timed, &names, |name| vec![name, ""]));
        requests.push(members("RPUSH {t}many-elements", &names, |name| vec![name, ""]));
        let adds =
            "for _, name in ipairs(ARGV) do redis.call('xadd', KEYS[1], '0-*', name, '') end";
        let script = Request::of("EVAL").with(adds).with("1").with("{t}many-entries");
        requests.push(names.iter().map(String::as_str).fold(script, Request::with));
        requests.push(Request::of("XREADGROUP GROUP g 0 COUNT 900 STREAMS {t}many-entries >"));
        requests.push(members("SADD {t}many-members", &names, |name| vec![name]));
        requests.push(members("ZADD {t}many-scores", &names, |name| vec![score, name]));
    }
    requests
}

fn members<'a>(
    start: &str,
    names: &'a [String],
    words: impl Fn(&'a str) -> Vec<&'a str>,
) -> Request {
    names.iter().flat_map(|name| words(name)).fold(Request::of(start), Request::with)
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
            let option = random.pick(options);
            add_option(random, option, most_bytes / count, &mut request);
        }
    } else if !signature.repeated.is_empty() && !random.one_in(5) {
        let required = request.0.len();
        repeat(random, &signature.repeated, most_bytes, &mut request);
        if let Some(index) = signature.required.iter().position(|kind| *kind == ArgKind::Count) {
            let groups = (request.0.len() - required) / signature.repeated.len();
            request.0[signature.name.len() + index] = groups.to_string().into();
        }
    }
    add_option(random, signature.ending, most_bytes / 4, &mut request);
    request
}

fn add_option(random: &mut Random, option: &str, most_bytes: usize, request: &mut Request) {
    for word in option.split_whitespace() {
        request.0.push(match word {
            "#" => argument(random, ArgKind::Number, most_bytes),
            "$" => argument(random, ArgKind::Text, most_bytes),
            _ => word.into(),
        });
    }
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
            let member = kinds.iter().position(|kind| *kind == ArgKind::Member);
            request.0[start + member.unwrap_or(0)].extend(format!("{index:x}").bytes());
        }
    }
}

fn argument(random: &mut Random, kind: ArgKind, most_bytes: usize) -> Vec<u8> {
    let length = random.size(most_bytes.min(MAX_VALUE_BYTES));
    match (kind, random.below(12)) {
        (ArgKind::Payload, _) => payload(random, most_bytes),
        (ArgKind::Collection(_), 0) => random.word(KEYS).into(),
        // Once `repeat` has added a number, these are the names of the fixtures' members.
        (ArgKind::Member, 0..6) => vec![b'a'; random.pick(&[0, 0, 70]).min(most_bytes)],
        (ArgKind::Member, 6..8) => format!("{:x}", random.below(1000)).into(),
        (ArgKind::Member, 8) => vec![b'a'; length],
        (ArgKind::Member, _) => vec![b'a'; length.min(MAX_MEMBER_BYTES - 8)],
        (ArgKind::Keyword(words) | ArgKind::Collection(words), _) => random.word(words).into(),
        (ArgKind::Key, 0) => [TAG.as_bytes(), &vec![b'a'; length.min(MAX_KEY_BYTES - 8)]].concat(),
        (ArgKind::Key, 1) => TAG.into(),
        (ArgKind::Key, _) => random.word(KEYS).into(),
        (ArgKind::Number, 0) => [random.word("0 0. 1 -"), &"0".repeat(length), "1"].concat().into(),
        (ArgKind::Number | ArgKind::Count, _) | (ArgKind::Text, 0) => random.word(NUMBERS).into(),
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
pub fn glob(random: &mut Random, length: usize) -> Vec<u8> {
    let part = random.word(GLOB_PARTS);
    let (start, end) = random.pick(&[("*", "b"), ("*", "b*"), ("*[", "]b*"), ("", "*")]);
    [start, &part.repeat(length / part.len()), end].concat().into()
}
