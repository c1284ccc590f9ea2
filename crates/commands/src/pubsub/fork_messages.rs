//! The messages of a long script, which may be too many to copy, or even to go over, in one turn.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use super::Message;

/// A transaction that is rolled back leaves them here, and one that commits takes them.
pub struct ForkMessages {
    pub(super) all: Rc<RefCell<Vec<Message>>>,
    /// What a receipt needs: an empty message on each channel that the script has published on. If there are only
    /// events of keys, one stands for those.
    pub(super) samples: Vec<Message>,
}

impl ForkMessages {
    /// Calls `rest` after each message.
    pub fn new(all: Vec<Message>, rest: impl Fn()) -> Self {
        let (mut channels, mut samples) = (BTreeSet::new(), Vec::new());
        for message in &all {
            let is_new =
                !message.is_key_event() && channels.insert((message.kind(), message.channel()));
            if is_new || samples.is_empty() {
                samples.push(message.without_payload());
            }
            rest();
        }
        Self { all: Rc::new(all.into()), samples }
    }
}
