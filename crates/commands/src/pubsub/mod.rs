//! Publish and subscribe, as far as one node's clients are concerned: what they have subscribed to, and what
//! their requests have published. The node finds the subscribers elsewhere, and delivers.

mod fork_messages;
mod message;
mod subscriptions;
mod topics;

use std::cell::RefCell;
use std::rc::Rc;

use cluster::{HashSlot, KeyEventFlags, LaneId};

use crate::gateway_link::GatewayLinkId;
use resp::OwnedArgs;

pub use self::fork_messages::ForkMessages;
pub use self::message::{KEYEVENT_PREFIX, Message, MessageOrigin, TopicKind, write_change};
pub use self::subscriptions::{InterestChange, Subscriptions};
pub use self::topics::{TopicMatch, TopicName, TopicTable};

/// About what the node keeps of a message until it is delivered, beside its bytes.
pub const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// What an answered request has left for the node to do.
#[derive(Debug)]
pub enum PubSubAction {
    /// Deliver a message. If it came from a transaction in a slot and its lane, that must first be saved.
    Publish(Option<(HashSlot, LaneId)>, Message),
    /// The same for all the messages of a long script.
    PublishAll(Option<(HashSlot, LaneId)>, Vec<Message>),
    /// Keep the reply back until the whole cluster would send this topic's messages here.
    Confirm(TopicKind, TopicName),
    /// Send the later messages of this gateway's link only after those that another of its links has left here.
    Follow(GatewayLinkId),
}

/// The other nodes that have subscribers to each topic whose home this node is. The node keeps it, and commands only read it.
pub type ListedTopics = std::rc::Rc<std::cell::RefCell<TopicTable<cluster::NodeId>>>;

#[derive(Default)]
pub struct PubSubState {
    pub subscriptions: Subscriptions,
    pub listed: ListedTopics,
    pub actions: Vec<PubSubAction>,
    /// The messages of the running transaction. They are published only if it commits.
    uncommitted: Vec<Message>,
    uncommitted_bytes: usize,
    /// The messages of a long script, for which those only stand.
    of_fork: Option<Rc<RefCell<Vec<Message>>>>,
    /// Whether the running request is a gateway's, which expects it to publish nothing.
    pub is_quiet: bool,
    /// `None` unless they announce something.
    key_event_flags: Option<KeyEventFlags>,
    /// The keys that the running command has written, while events are announced.
    written_keys: OwnedArgs,
    /// The events that the running command has named itself, each with its key.
    pub named_events: Vec<(&'static str, Vec<u8>)>,
}

impl PubSubState {
    #[inline]
    pub fn key_event_flags(&self) -> Option<KeyEventFlags> {
        self.key_event_flags
    }

    pub fn set_key_event_flags(&mut self, flags: KeyEventFlags) {
        self.key_event_flags = flags.announce_any().then_some(flags);
    }

    #[inline]
    pub fn record_write(&mut self, key: &[u8]) {
        if self.key_event_flags.is_some() {
            self.written_keys.push(key);
        }
    }

    /// The keys that have been written since the last call, in order. A key may be there several times.
    pub fn take_written_keys(&mut self) -> OwnedArgs {
        std::mem::take(&mut self.written_keys)
    }

    /// The running transaction publishes a message.
    pub fn stage(&mut self, message: Message) {
        self.uncommitted_bytes += MESSAGE_OVERHEAD_BYTES + message.size_bytes();
        self.uncommitted.push(message);
    }

    /// The running transaction commits a long script, and publishes only the script's messages.
    pub fn stage_all(&mut self, messages: &ForkMessages) {
        assert!(!self.has_uncommitted(), "the script has run on its fork");
        self.uncommitted.clone_from(&messages.samples);
        self.of_fork = self.has_uncommitted().then(|| messages.all.clone());
    }

    /// The memory that those messages will take until they are delivered.
    pub fn uncommitted_bytes(&self) -> usize {
        self.uncommitted_bytes
    }

    pub fn uncommitted(&self) -> &[Message] {
        &self.uncommitted
    }

    pub fn take_uncommitted(&mut self) -> Vec<Message> {
        self.uncommitted_bytes = 0;
        self.of_fork = None;
        std::mem::take(&mut self.uncommitted)
    }

    /// The state for a long script's coroutine, which announces the same events.
    pub fn for_fork(&self) -> Self {
        Self { key_event_flags: self.key_event_flags, ..Self::default() }
    }

    #[inline]
    pub fn has_uncommitted(&self) -> bool {
        !self.uncommitted.is_empty()
    }

    #[inline]
    pub fn roll_back(&mut self) {
        if self.has_uncommitted() {
            self.take_uncommitted();
        }
    }

    /// The transaction has committed, in this slot and lane if it had keys.
    pub fn commit(&mut self, place: Option<(HashSlot, LaneId)>) {
        if let Some(all) = self.of_fork.take() {
            self.uncommitted.clear();
            self.actions.push(PubSubAction::PublishAll(place, all.take()));
        }
        self.actions.extend(self.uncommitted.drain(..).map(|it| PubSubAction::Publish(place, it)));
        self.uncommitted.shrink_to(16);
        self.uncommitted_bytes = 0;
    }
}
