//! The channels on which a request with a ticket has published, as its receipt keeps them (journal/2802).
//!
//! A message leaves only after its write has been saved, and so can end with its node while the receipt lives on. A
//! repeat cannot know. So it has those channels' subscribers closed before it is answered.
//!
//! The channels stand before the reply. Each is a tag that begins no reply, a length of four bytes, and the name.

use std::collections::BTreeSet;

use crate::pubsub::{Message, MessageOrigin, TopicKind};

const PLAIN_TAG: u8 = 1;
const SHARDED_TAG: u8 = 2;

/// What a receipt keeps of a request that has this `reply`, and has published `messages`.
#[cold]
pub fn with_channels(messages: &[Message], reply: &[u8]) -> Vec<u8> {
    let published = messages.iter().filter(|message| !message.is_key_event());
    let mut kept = Vec::new();
    for (kind, channel) in BTreeSet::from_iter(published.map(|it| (it.kind(), it.channel()))) {
        kept.push(if kind == TopicKind::ShardChannel { SHARDED_TAG } else { PLAIN_TAG });
        kept.extend((channel.len() as u32).to_le_bytes());
        kept.extend(channel);
    }
    kept.extend(reply);
    kept
}

/// Leaves only the reply in `kept`, and returns a gap for each channel.
pub fn take_gaps(kept: &mut Vec<u8>) -> Vec<Message> {
    let (mut rest, mut gaps) = (&kept[..], Vec::new());
    while let [tag @ (PLAIN_TAG | SHARDED_TAG), tail @ ..] = rest {
        let (length, tail) = tail.split_first_chunk().expect("a length follows each tag");
        let (channel, tail) = tail.split_at(u32::from_le_bytes(*length) as usize);
        let origin =
            if *tag == SHARDED_TAG { MessageOrigin::Sharded } else { MessageOrigin::Plain };
        gaps.push(Message::gap(origin, channel));
        rest = tail;
    }
    kept.drain(..kept.len() - rest.len());
    gaps
}
