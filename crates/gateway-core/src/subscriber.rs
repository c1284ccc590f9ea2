//! A client's subscriptions, which are those of a link of its own to any node.
//!
//! If that link fails, messages may have been missed. The client is then closed, as a node would close it. So a
//! client has such a link only while it has a subscription. Some libraries unsubscribe each connection that they free.

use std::rc::Rc;

use bytes::Bytes;
use resp::{RequestArgs, RespVersion};
use tokio::sync::mpsc;

use crate::budget::{Account, Holding};
use crate::caller::{Caller, Via};
use crate::frames::{self, OwnPing};
use crate::link::{Link, LinkUse, Subscription};
use crate::nodes::LinkPool;
use crate::part::Part;

/// The link is not read while so many messages wait. The node then buffers them, within its own bound.
const QUEUED_MESSAGES: usize = 16;

pub struct Subscriber {
    link: Rc<Link>,
    /// The pool that the link was opened with, by which it reads the map, and that of its present login.
    _first_pool: Rc<LinkPool>,
    pool: Rc<LinkPool>,
    account: Rc<Account>,
    frames: mpsc::Receiver<Bytes>,
    /// A command may have any number of replies, and messages come among them. So this follows each, and its
    /// answer ends the command.
    marker: OwnPing,
    /// How many replies to a change of the login have yet to come.
    login_replies: usize,
    /// Whether the link is in RESP2's mode for subscribers, which allows few commands.
    is_restricted: bool,
    /// Whether the node's latest count of the link's subscriptions was above 0.
    has_subscriptions: bool,
}

/// Something that the node has sent.
pub enum Delivery {
    ForClient(Bytes),
    EndOfCommand,
}

impl Subscriber {
    pub async fn open(caller: &mut Caller) -> Self {
        // This leaves the caller with a home that answers.
        caller.call(Part::new(None, frames::request(&["HELLO"]), true), Via::Shared).await;
        let ((sender, frames), home) = (mpsc::channel(QUEUED_MESSAGES), caller.home());
        let (pool, account) = (caller.pool.clone(), caller.account.clone());
        let subscription = Subscription { frames: sender, account: account.clone() };
        let link = caller.nodes.open_clients_link(&home, &pool, LinkUse::Subscriber(subscription));
        Self {
            marker: OwnPing::new(link.id(), &caller.nodes.random),
            link,
            _first_pool: pool.clone(),
            pool,
            account,
            frames,
            login_replies: 0,
            is_restricted: false,
            has_subscriptions: false,
        }
    }

    pub fn is_restricted(&self) -> bool {
        self.is_restricted
    }

    pub fn has_subscriptions(&self) -> bool {
        self.has_subscriptions
    }

    pub fn send(&self, request: &[u8]) {
        self.link.send_unawaited([request, &self.marker.request()].into_iter());
    }

    /// Gives the link the client's present user and protocol, if they have changed. Returns whether they have. That
    /// counts as a command, with no reply for the client.
    pub fn follow_login(&mut self, pool: &Rc<LinkPool>) -> bool {
        let has_changed = !Rc::ptr_eq(&self.pool, pool);
        if has_changed {
            let requests = pool.identity.login_requests();
            self.login_replies = requests.len();
            self.pool = pool.clone();
            self.send(&requests.concat());
        }
        has_changed
    }

    /// Returns `None` once the link has failed.
    pub async fn receive(&mut self) -> Option<Delivery> {
        loop {
            let frame = self.frames.recv().await?;
            self.account.remove(Holding::Messages, frame.len());
            if self.marker.is_answered_by(&frame) {
                self.is_restricted = frame.starts_with(b"*");
                return Some(Delivery::EndOfCommand);
            }
            // No subscriber can log in again in RESP2, so any message meanwhile is a push.
            if self.login_replies == 0 || frame.starts_with(b">") {
                if is_count_of_subscriptions(&frame) {
                    self.has_subscriptions = !frame.ends_with(b"\r\n:0\r\n");
                }
                return Some(Delivery::ForClient(frame));
            }
            if frames::is_error(&frame) {
                return None;
            }
            self.login_replies -= 1;
        }
    }

    pub fn has_more(&self) -> bool {
        !self.frames.is_empty()
    }
}

fn is_count_of_subscriptions(frame: &[u8]) -> bool {
    let mut lines = frame.split(|&byte| byte == b'\n');
    matches!(lines.next(), Some(b"*3\r" | b">3\r"))
        && lines.nth(1).is_some_and(|verb| verb.ends_with(b"subscribe\r"))
}

/// The replies to the command `verb`, which ends subscriptions, for a client that has none.
pub fn replies_with_no_subscription(
    verb: &str,
    args: RequestArgs<'_>,
    protocol: RespVersion,
) -> Bytes {
    frames::reply(protocol, |reply| {
        if args.len() == 1 {
            commands::write_change(reply, verb, None, 0);
        }
        args.skip(1).iter().for_each(|name| commands::write_change(reply, verb, Some(name), 0));
    })
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.account.set(Holding::Messages, 0);
        self.account.set(Holding::PartialMessage, 0);
    }
}
