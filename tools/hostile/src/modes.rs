//! Requests after which a connection no longer gets one prompt reply to each, and requests whose cost
//! grows with the subscriptions.

use crate::random::Random;
use crate::requests::{MAX_VALUE_BYTES, Request, TAG, glob};

/// A change of subscriptions of about `most_bytes` at most, or of when replies come.
pub fn change(random: &mut Random, most_bytes: usize) -> Request {
    if random.one_in(5) {
        // A longer pause would rightly hold the harmless client too.
        return Request::of(random.pick(&[
            "CLIENT REPLY OFF",
            "CLIENT REPLY SKIP",
            "CLIENT REPLY ON",
            "CLIENT PAUSE 1 ALL",
            "CLIENT PAUSE 300 WRITE",
            "CLIENT PAUSE -1",
            "CLIENT PAUSE 18446744073709551615",
            "MULTI",
            "MONITOR",
        ]));
    }
    let name = random.word(
        "SUBSCRIBE SUBSCRIBE SSUBSCRIBE PSUBSCRIBE PSUBSCRIBE UNSUBSCRIBE SUNSUBSCRIBE PUNSUBSCRIBE",
    );
    if name.contains("UN") && random.one_in(2) {
        return Request::of(name);
    }
    let count = random.size(100_000.min(most_bytes / 20));
    let length = random.size((most_bytes / count).min(MAX_VALUE_BYTES));
    let (first, stem) =
        if name.starts_with('P') { ("*", glob(random, length)) } else { (TAG, channel(length)) };
    let names = (0..count).map(|index| [&stem, format!("{index:x}").as_bytes()].concat());
    names.fold(Request::of(name).with(first), Request::with)
}

/// A request that reaches every subscriber, or is matched against every pattern or channel.
pub fn broadcast(random: &mut Random) -> Request {
    let length = random.size(MAX_VALUE_BYTES);
    let publish = Request::of(random.word("PUBLISH PUBLISH SPUBLISH"));
    match random.below(6) {
        0 => Request::of("PUBSUB")
            .with(random.word("CHANNELS SHARDCHANNELS"))
            .with(glob(random, length)),
        1 | 2 => publish.with(channel(length)).with("m"),
        3 => publish.with(TAG).with(vec![b'm'; length]).in_script(),
        _ => publish.with(TAG).with(vec![b'm'; length]),
    }
}

/// A name that every [`glob`] nearly matches.
fn channel(length: usize) -> Vec<u8> {
    [TAG.as_bytes(), &vec![b'a'; length]].concat()
}
