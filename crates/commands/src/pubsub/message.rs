//! Messages, and the topics that they are subscribed to by.

use cluster::{HashSlot, KeyEventFlags};
use resp::{ReplyWriter, RespVersion};
use serde::{Deserialize, Serialize};

use crate::glob::GlobPattern;
use crate::slot::slot_of;

/// The start of the channel that has all the events of one key.
const KEYSPACE_PREFIX: &[u8] = b"__keyspace@0__:";
/// The start of the channel that has one event of all keys.
pub const KEYEVENT_PREFIX: &[u8] = b"__keyevent@0__:";

/// What a subscription names. Each kind has names of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TopicKind {
    /// A channel of `SUBSCRIBE`.
    Channel,
    /// A pattern of `PSUBSCRIBE`, which matches channels of that kind only.
    Pattern,
    /// A channel of `SSUBSCRIBE`.
    ShardChannel,
}

impl TopicKind {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::Channel, Self::Pattern, Self::ShardChannel];

    /// The slot whose owner keeps the list of a topic's subscribers. A pattern has none. The channel of a
    /// key's events is in that key's slot, so that the node which makes the events has the list.
    pub fn home_slot(self, name: &[u8]) -> Option<HashSlot> {
        match self {
            Self::Channel => Some(slot_of(name.strip_prefix(KEYSPACE_PREFIX).unwrap_or(name))),
            Self::Pattern => None,
            Self::ShardChannel => Some(slot_of(name)),
        }
    }

    /// What every channel of a topic begins with.
    pub fn channel_prefix(self, name: &[u8]) -> &[u8] {
        match self {
            Self::Pattern => GlobPattern::literal_prefix(name),
            Self::Channel | Self::ShardChannel => name,
        }
    }

    /// Whether a topic could match the channel of an event. A pattern is judged by its first, literal bytes.
    pub(crate) fn may_match_events(self, name: &[u8]) -> bool {
        let wildcard = match self {
            Self::Channel => None,
            Self::Pattern => name.iter().position(|byte| b"*?[\\".contains(byte)),
            Self::ShardChannel => return false,
        };
        [KEYSPACE_PREFIX, KEYEVENT_PREFIX].iter().any(|prefix| {
            name.starts_with(prefix) || wildcard.is_some_and(|end| prefix.starts_with(&name[..end]))
        })
    }
}

/// Where a message came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageOrigin {
    /// `PUBLISH`.
    Plain,
    /// `SPUBLISH`.
    Sharded,
    /// Something has happened to a key.
    KeyEvent,
}

/// One message on one channel.
#[derive(Clone, Debug)]
pub struct Message {
    origin: MessageOrigin,
    /// The channel, and then the payload.
    bytes: Box<[u8]>,
    channel_bytes: usize,
    is_gap: bool,
}

impl Message {
    /// A copy of a channel and a payload.
    pub fn new(origin: MessageOrigin, channel: &[u8], payload: &[u8]) -> Self {
        Self {
            origin,
            bytes: [channel, payload].concat().into(),
            channel_bytes: channel.len(),
            is_gap: false,
        }
    }

    /// Stands for messages on `channel` that may have been lost. Its subscribers are closed, and get nothing.
    pub fn gap(origin: MessageOrigin, channel: &[u8]) -> Self {
        Self { is_gap: true, ..Self::new(origin, channel, &[]) }
    }

    pub(super) fn without_payload(&self) -> Self {
        Self::new(self.origin, self.channel(), &[])
    }

    /// Whether it has been made by [`Self::gap`].
    pub fn is_gap(&self) -> bool {
        self.is_gap
    }

    /// The messages that announce an `event` of a `key`, if `flags` ask for events of its `class`.
    pub fn of_key_event<'a>(
        flags: KeyEventFlags,
        class: KeyEventFlags,
        event: &'a str,
        key: &'a [u8],
    ) -> impl Iterator<Item = Self> + 'a {
        let forms = [
            (KeyEventFlags::KEYSPACE, [KEYSPACE_PREFIX, key, event.as_bytes()]),
            (KeyEventFlags::KEYEVENT, [KEYEVENT_PREFIX, event.as_bytes(), key]),
        ];
        let is_wanted = move |form| flags.contains(class) && flags.contains(form);
        forms.into_iter().filter(move |(form, _)| is_wanted(*form)).map(|(_, parts)| Self {
            origin: MessageOrigin::KeyEvent,
            bytes: parts.concat().into(),
            channel_bytes: parts[0].len() + parts[1].len(),
            is_gap: false,
        })
    }

    /// Whether the node has made the message, and no client.
    pub fn is_key_event(&self) -> bool {
        self.origin == MessageOrigin::KeyEvent
    }

    /// The key that the message names, if it is on a channel of events.
    pub fn announced_key(&self) -> Option<&[u8]> {
        let channel = self.channel();
        (channel.strip_prefix(KEYSPACE_PREFIX))
            .or_else(|| channel.starts_with(KEYEVENT_PREFIX).then(|| self.payload()))
    }

    /// The kind of the message's channel, which is never a pattern.
    pub fn kind(&self) -> TopicKind {
        match self.origin {
            MessageOrigin::Plain | MessageOrigin::KeyEvent => TopicKind::Channel,
            MessageOrigin::Sharded => TopicKind::ShardChannel,
        }
    }

    #[expect(missing_docs)]
    pub fn channel(&self) -> &[u8] {
        &self.bytes[..self.channel_bytes]
    }

    #[expect(missing_docs)]
    pub fn payload(&self) -> &[u8] {
        &self.bytes[self.channel_bytes..]
    }

    /// The bytes of the channel and the payload.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Appends the message as a subscriber gets it, through a `pattern` or else directly.
    pub fn write(&self, pattern: Option<&[u8]>, protocol: RespVersion, out: &mut Vec<u8>) {
        let mut frame = ReplyWriter::new(out, protocol);
        begin_push(&mut frame, 3 + usize::from(pattern.is_some()));
        match (pattern, self.kind()) {
            (Some(pattern), _) => frame.key("pmessage").bulk(pattern),
            (None, TopicKind::ShardChannel) => frame.bulk("smessage"),
            (None, _) => frame.bulk("message"),
        }
        frame.bulk(self.channel());
        frame.bulk(self.payload());
    }
}

/// Tells a client that its subscription has begun or ended, and how many it then has.
pub fn write_change(reply: &mut ReplyWriter<'_>, verb: &str, name: Option<&[u8]>, count: usize) {
    begin_push(reply, 3);
    reply.key(verb).optional_bulk(name);
    reply.count(count);
}

fn begin_push(reply: &mut ReplyWriter<'_>, length: usize) {
    match reply.protocol {
        RespVersion::Resp2 => reply.array(length),
        RespVersion::Resp3 => reply.push(length),
    }
}
