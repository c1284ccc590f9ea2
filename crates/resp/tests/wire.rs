//! What one side writes, the other reads, however it is cut up.

use proptest::collection::vec;
use proptest::prelude::*;
use stripewell_resp::{
    BadRequest, ParseLimits, ParseProgress, ReplyWriter, RequestParser, RespReply, RespVersion,
    encode_request, parse_integer,
};

const LIMITS: ParseLimits = ParseLimits { bytes: 4096, words: 64 };

type Parsed = Result<Option<(Vec<Vec<u8>>, usize)>, BadRequest>;

/// Offers `input` in ever longer prefixes, `stride` bytes more each time.
fn trickle(input: &[u8], stride: usize) -> Parsed {
    let (mut parser, mut progress) = (RequestParser::default(), ParseProgress::default());
    for end in (0..input.len()).step_by(stride).chain([input.len()]) {
        if let Some(request) = parser.parse(&input[..end], &mut progress, LIMITS)? {
            return Ok(Some((request.args.iter().map(Vec::from).collect(), request.length)));
        }
    }
    Ok(None)
}

fn parse(input: &[u8]) -> Parsed {
    trickle(input, usize::MAX)
}

#[test]
fn inline_requests_have_quotes_and_escapes() {
    let (words, _) = parse(b"set  \"a b\\x41\\n\" 'it\\'s\\n' \"\"\r\n").unwrap().unwrap();
    assert_eq!(words, [&b"set"[..], b"a bA\n", b"it's\\n", b""]);
    assert_eq!(parse(b"get \"a\n"), Err(BadRequest::Quotes));
    assert_eq!(parse(b"get \"a\"b\n"), Err(BadRequest::Quotes));
}

#[test]
fn claims_beyond_the_limits_are_refused_before_the_bytes_come() {
    assert_eq!(parse(b"*65\r\n"), Err(BadRequest::TooManyWords(64)));
    assert_eq!(parse(b"*1\r\n$9223372036854775807\r\n"), Err(BadRequest::TooLong(4096)));
    assert_eq!(parse(&[b'a'; 4096]), Err(BadRequest::TooLong(4096)));
    assert_eq!(parse(b"*1\r\n$-1\r\n"), Err(BadRequest::Length));
    assert_eq!(parse(b"*1\r\n$1\r\nab\r\n"), Err(BadRequest::Length));
    assert_eq!(parse(b"*1\r\n:1\r\n"), Err(BadRequest::Marker(b':')));
}

#[test]
fn limits_may_fall_below_what_has_been_scanned() {
    let (mut parser, mut progress) = (RequestParser::default(), ParseProgress::default());
    assert!(parser.parse(&[b'a'; 200], &mut progress, LIMITS).unwrap().is_none());
    let outcome = parser.parse(&[b'a'; 201], &mut progress, ParseLimits { bytes: 100, ..LIMITS });
    assert_eq!(outcome.err(), Some(BadRequest::TooLong(100)));
}

#[test]
fn words_that_were_skimmed_are_not_read_again_until_the_request_is_whole() {
    let (mut parser, mut progress) = (RequestParser::default(), ParseProgress::default());
    assert!(parser.parse(b"*3\r\n$1\r\na\r\n", &mut progress, LIMITS).unwrap().is_none());
    let first_word_spoiled = b"*3\r\n???????$1\r\nb\r\n";
    assert!(parser.parse(first_word_spoiled, &mut progress, LIMITS).unwrap().is_none());
}

#[test]
fn every_kind_of_reply_reads_back() {
    let mut bytes = Vec::new();
    let mut writer = ReplyWriter::new(&mut bytes, RespVersion::Resp3);
    writer.array(6);
    writer.map(1);
    writer.key("k").integer(-7);
    writer.error("ERR two\r\nlines");
    writer.null();
    writer.boolean(true);
    writer.double("1.5");
    writer.verbatim("text");

    let expected = RespReply::Array(vec![
        RespReply::Map(vec![(RespReply::Bulk(b"k"), RespReply::Integer(-7))]),
        RespReply::Error(b"ERR two  lines"),
        RespReply::Null,
        RespReply::Boolean(true),
        RespReply::Double(b"1.5"),
        RespReply::Bulk(b"text"),
    ]);
    assert_eq!(RespReply::parse(&bytes), Ok(Some((expected, bytes.len()))));
    assert!((0..bytes.len()).all(|end| RespReply::parse(&bytes[..end]) == Ok(None)));
}

proptest! {
    #[test]
    fn requests_read_back(words in vec(vec(any::<u8>(), 0..200), 0..8), stride in 1..50usize) {
        let mut bytes = Vec::new();
        encode_request(&mut bytes, &words);
        let length = bytes.len();
        bytes.extend(b"*1\r\n");
        prop_assert_eq!(trickle(&bytes, stride), Ok(Some((words, length))));
    }

    #[test]
    fn garbage_means_the_same_however_it_is_cut(text in "([*$%][-0-3]{0,2}\r\n|[a\"' \\\\]|\r\n){0,12}") {
        prop_assert_eq!(trickle(text.as_bytes(), 1), parse(text.as_bytes()));
        let _ = RespReply::parse(text.as_bytes());
    }

    #[test]
    fn an_integer_has_one_spelling(text in "[-+ ]?[0-9]{0,3}|-?922337203685477580[0-9]{1,2}") {
        let expected = text.parse::<i64>().ok().filter(|number| number.to_string() == text);
        prop_assert_eq!(parse_integer(text.as_bytes()), expected);
    }
}

#[test]
fn a_long_reply_is_not_copied_once_it_is_large_and_keeps_no_spare_capacity() {
    let (mut out, item) = (Vec::new(), vec![b'v'; 100_000]);
    while out.len() <= 64 << 20 {
        let (length, capacity) = (out.len(), out.capacity());
        let mut reply = ReplyWriter::new(&mut out, RespVersion::Resp2);
        *reply.limit_mut() = 64 << 20;
        reply.bulk(&item);
        assert!(out.capacity() == capacity || length < 8 << 20, "it grew at {length} bytes");
    }
    out.clear();
    let mut reply = ReplyWriter::new(&mut out, RespVersion::Resp2).limited_to(64 << 20);
    reply.bulk(&item);
    reply.release_spare_capacity();
    assert_eq!(out.capacity(), out.len());
}
