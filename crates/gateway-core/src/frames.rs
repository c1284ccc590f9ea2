//! Requests and replies as bytes. Most replies are passed on unread, so only their ends need to be found.

use bytes::Bytes;
use commands::GatewayLinkId;
use resp::{
    ParseLimits, ParseProgress, ParsedRequest, ReplyFramer, ReplyWriter, RequestArgs,
    RequestParser, RespReply, RespVersion, encode_request,
};

use crate::random::RandomNumbers;

pub const OK: Bytes = Bytes::from_static(b"+OK\r\n");
pub const QUEUED: Bytes = Bytes::from_static(b"+QUEUED\r\n");
const USUAL_REQUEST_BYTES: usize = 96;

/// A `PING` that every user may send, with a word that no publisher knows.
pub struct OwnPing(String);

impl OwnPing {
    pub fn new(link: GatewayLinkId, random: &RandomNumbers) -> Self {
        Self(format!("{}{:016x}{:016x}", link.own_ping_prefix(), random.draw(), random.draw()))
    }

    pub fn request(&self) -> Bytes {
        request(&["PING", &self.0])
    }

    pub fn is_answered_by(&self, frame: &[u8]) -> bool {
        frame.strip_suffix(b"\r\n").is_some_and(|frame| frame.ends_with(self.0.as_bytes()))
    }
}

/// Reads a client's request once more.
pub fn with_args<T>(request: &[u8], read: impl FnOnce(RequestArgs<'_>) -> T) -> T {
    with_first_request(request, |parsed| read(parsed.args))
}

/// The same for each of a transaction's requests.
pub fn for_each_request(mut requests: &[u8], mut read: impl FnMut(RequestArgs<'_>)) {
    while !requests.is_empty() {
        requests = &requests[with_first_request(requests, |parsed| {
            read(parsed.args);
            parsed.length
        })..];
    }
}

fn with_first_request<T>(requests: &[u8], read: impl FnOnce(ParsedRequest<'_>) -> T) -> T {
    let (mut parser, limits) =
        (RequestParser::default(), ParseLimits { bytes: u32::MAX, words: u32::MAX });
    let parsed = parser.parse(requests, &mut ParseProgress::default(), limits).ok().flatten();
    read(parsed.expect("it has been parsed before"))
}

/// One of the requests of `commands/src/gateway_link.rs`.
pub fn gateway_request(verb: &str, numbers: &[i64]) -> Bytes {
    let mut bytes = Vec::with_capacity(USUAL_REQUEST_BYTES);
    write_gateway_request(&mut bytes, verb, numbers, None);
    bytes.into()
}

/// Appends such a request, which may have a `last` word.
pub fn write_gateway_request(out: &mut Vec<u8>, verb: &str, numbers: &[i64], last: Option<&str>) {
    let mut request = ReplyWriter::new(out, RespVersion::Resp2);
    request.array(3 + numbers.len() + usize::from(last.is_some()));
    ["STRIPEWELL", "GATEWAY", verb].into_iter().for_each(|word| request.bulk(word));
    numbers.iter().for_each(|&number| request.bulk(itoa::Buffer::new().format(number)));
    last.into_iter().for_each(|word| request.bulk(word));
}

/// The items of a whole reply, if it is an array.
pub fn items(reply: &Bytes) -> Option<Vec<Bytes>> {
    if !reply.starts_with(b"*") || reply.starts_with(b"*-") {
        return None;
    }
    let (mut rest, mut items) = (reply.slice(memchr::memchr(b'\n', reply)? + 1..), Vec::new());
    while !rest.is_empty() {
        let length = ReplyFramer::default().next(&rest).ok()??;
        items.push(rest.split_to(length));
    }
    Some(items)
}

pub fn array(items: &[Bytes]) -> Bytes {
    reply(RespVersion::Resp2, |reply| {
        reply.array(items.len());
        items.iter().for_each(|item| reply.raw(item));
    })
}

/// A whole reply, read. One that is nested too deeply reads as a null.
pub fn parse(reply: &[u8]) -> RespReply<'_> {
    RespReply::parse(reply).ok().flatten().map_or(RespReply::Null, |(reply, _)| reply)
}

/// The text of a reply, if it is an error.
pub fn error_in(reply: &[u8]) -> Option<&[u8]> {
    reply.strip_prefix(b"-")?.strip_suffix(b"\r\n")
}

/// Whether a session would pass this reply to a plain request on, and learn nothing from it.
pub fn is_final(reply: &[u8]) -> bool {
    !reply.starts_with(b"-") && (reply != QUEUED)
}

pub fn is_error(reply: &Bytes) -> bool {
    reply.starts_with(b"-")
}

pub fn reply(protocol: RespVersion, write: impl FnOnce(&mut ReplyWriter)) -> Bytes {
    let mut bytes = Vec::new();
    write(&mut ReplyWriter::new(&mut bytes, protocol));
    bytes.into()
}

pub fn error(text: &str) -> Bytes {
    reply(RespVersion::Resp2, |reply| reply.error(text))
}

pub fn integer(number: i64) -> Bytes {
    reply(RespVersion::Resp2, |reply| reply.integer(number))
}

pub fn request<W: AsRef<[u8]>>(words: &[W]) -> Bytes {
    let mut bytes = Vec::new();
    encode_request(&mut bytes, words);
    bytes.into()
}

pub fn request_of(args: RequestArgs<'_>) -> Bytes {
    request(&Vec::from_iter(args.iter()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_ends_at_the_same_byte_however_it_arrives() {
        let replies: [&[u8]; 5] = [
            b"+OK\r\n",
            b"$-1\r\n",
            b"$4\r\n\r\n\r\n\r\n",
            b"*0\r\n",
            b"*3\r\n%1\r\n$0\r\n\r\n_\r\n*-1\r\n~2\r\n:1\r\n,2.5\r\n",
        ];
        for reply in replies {
            let (mut framer, input) = (ReplyFramer::default(), [reply, b":7\r\n"].concat());
            assert!((0..reply.len()).all(|length| framer.next(&input[..length]) == Ok(None)));
            assert_eq!(framer.next(&input), Ok(Some(reply.len())));
            assert_eq!(framer.next(reply), Ok(Some(reply.len())));
        }
        assert_eq!(items(&Bytes::from_static(replies[4])).map(|items| items.len()), Some(3));
        assert_eq!(ReplyFramer::default().next(b"HTTP/1.1 400\r\n"), Err(resp::BadReply));
    }
}
