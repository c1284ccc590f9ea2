//! Sends one client's requests to their nodes, and follows redirections and failovers for it.
//!
//! A request is sent again only if that can change no answer:
//!
//! - It was refused, or never left, or else it changes nothing. A write whose fate is unknown gets `UNCERTAIN`.
//! - No later request of the client has run in its slot meanwhile, unless both only read.
//! - Its client is still there. One that has given up may have gone on over another connection.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use cluster::HashSlot;
use resp::{ParseLimits, ParseProgress, RequestParser};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::budget::Account;
use crate::frames::{self, error_in};
use crate::link::{Link, LinkFailure, Replies};
use crate::nodes::{Address, LinkPool, NO_NODE, Nodes, is_about_login, join_address};

/// For how long a request that is refused is tried again. That outlasts a failover.
pub const RETRY_TIME: Duration = Duration::from_secs(3);
/// So many redirections are followed with no pause.
const PROMPT_TRIES: u32 = 3;
const MAP_AGE_AFTER_MOVE: Duration = Duration::from_millis(100);

pub const UNCERTAIN: &str = "UNCERTAIN the gateway lost its connection to the key's node; the write may or may not be applied";
const OVERTAKEN: &str =
    "TRYAGAIN a later request for this slot ran while its node changed; nothing was changed";
const UNSETTLED: &str = "TRYAGAIN this key's slot keeps moving; nothing was changed";
const ASKING: &[u8] = b"*1\r\n$6\r\nASKING\r\n";

/// One request for one node. A transaction is one part, with many replies.
pub struct Part {
    /// With none, any node will do.
    pub slot: Option<HashSlot>,
    request: Bytes,
    reply_count: usize,
    /// Whether it changes nothing, and so may run twice.
    pub is_repeatable: bool,
    next: NextTry,
    /// The last reply of the last try.
    pub reply: Bytes,
}

#[derive(Clone, PartialEq, Eq)]
enum NextTry {
    AtOwner,
    At(Address),
    Asking(Address),
    /// The same, once the map has been read again.
    Later,
    /// The part may have run, and has its reply.
    None,
    /// It has not run, and is not to be tried again.
    GivenUp,
}

impl Part {
    pub fn new(slot: Option<HashSlot>, request: Bytes, is_repeatable: bool) -> Self {
        Self {
            slot,
            request,
            reply_count: 1,
            is_repeatable,
            next: NextTry::AtOwner,
            reply: Bytes::new(),
        }
    }

    /// Runs `commands` as one transaction.
    pub fn transaction(slot: Option<HashSlot>, commands: &[&Self]) -> Self {
        let mut request = frames::request(&["MULTI"]).to_vec();
        commands.iter().for_each(|command| request.extend(&command.request));
        request.extend(frames::request(&["EXEC"]));
        let is_repeatable = commands.iter().all(|command| command.is_repeatable);
        Self { reply_count: commands.len() + 2, ..Self::new(slot, request.into(), is_repeatable) }
    }

    fn is_open(&self) -> bool {
        !matches!(self.next, NextTry::None | NextTry::GivenUp)
    }

    fn is_asking(&self) -> bool {
        matches!(self.next, NextTry::Asking(_))
    }
}

/// Which links a call uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Via {
    Shared,
    /// The client's own, which a watch or a blocking command needs.
    Own,
}

/// The cluster, as one client that has logged in calls it.
pub struct Caller {
    pub nodes: Rc<Nodes>,
    pub pool: Rc<LinkPool>,
    pub account: Rc<Account>,
    has_hung_up: Rc<Cell<bool>>,
    /// The node that takes the requests with no keys. Keeping to one keeps the order of the client's messages.
    home: Option<Address>,
    own_link: Option<(Address, Rc<Link>)>,
    /// Whether the nodes no longer take the client's password.
    is_logged_out: bool,
}

impl Caller {
    pub fn new(
        nodes: Rc<Nodes>,
        pool: Rc<LinkPool>,
        account: Rc<Account>,
        has_hung_up: Rc<Cell<bool>>,
    ) -> Self {
        Self { nodes, pool, account, has_hung_up, home: None, own_link: None, is_logged_out: false }
    }

    pub fn is_logged_out(&self) -> bool {
        self.is_logged_out
    }

    pub fn is_client_gone(&self) -> bool {
        self.has_hung_up.get() || self.account.is_evicted()
    }

    pub fn home(&mut self) -> Address {
        self.home.get_or_insert_with(|| self.nodes.any_node()).clone()
    }

    /// The link that the last call [`Via::Own`] has used. A later call opens another.
    pub fn take_own_link(&mut self) -> Option<(Address, Rc<Link>)> {
        self.own_link.take()
    }

    /// Gives a link back that has no watches.
    pub fn restore_own_link(&mut self, link: (Address, Rc<Link>)) {
        self.own_link = Some(link);
    }

    pub async fn call(&mut self, part: Part, via: Via) -> Bytes {
        let mut parts = [part];
        self.call_all(&mut parts, via).await;
        let [part] = parts;
        part.reply
    }

    /// Sends `part` over `link` and no other, once.
    pub async fn call_over(&mut self, link: &Link, mut part: Part) -> Bytes {
        let pending =
            link.send([&part.request[..]].into_iter(), part.reply_count, Some(&self.account));
        let Replies { replies, failure } = pending.receive().await;
        match failure {
            Some(failure) => self.handle_failure(&mut part, failure),
            None => self.handle_replies(&mut part, &replies),
        }
        part.reply
    }

    /// Gives each of `parts` its reply. Those of one slot run in their order.
    pub async fn call_all(&mut self, parts: &mut [Part], via: Via) {
        let mut deadline = None;
        for tries in 1.. {
            self.try_once(parts, via).await;
            if !parts.iter().any(Part::is_open) {
                return;
            }
            give_up_overtaken(parts);
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + RETRY_TIME);
            if tries >= PROMPT_TRIES || parts.iter().any(|part| part.next == NextTry::Later) {
                self.nodes.refresh(&self.pool).await;
            }
            // A blocking command may be redirected again and again, with long waits in between.
            let is_only_moved =
                via == Via::Own && parts.iter().all(|part| part.next != NextTry::Later);
            if self.is_client_gone() || (Instant::now() > deadline && !is_only_moved) {
                return;
            }
        }
    }

    async fn try_once(&mut self, parts: &mut [Part], via: Via) {
        let (mut by_node, now) = (Vec::<(Address, Vec<usize>)>::new(), Instant::now());
        // The parts of a slot must go over one link, even if they were not all sent to the same place.
        let mut detours = FxHashMap::default();
        for part in parts.iter() {
            if let NextTry::At(node) | NextTry::Asking(node) = &part.next {
                detours.insert(part.slot, node.clone());
            }
        }
        for (index, part) in parts.iter().enumerate().filter(|(_, part)| part.is_open()) {
            let node = detours.get(&part.slot).cloned().or_else(|| self.nodes.owner(part.slot?));
            let node = node.unwrap_or_else(|| self.home());
            match by_node.iter_mut().find(|(other, _)| *other == node) {
                Some((_, indexes)) => indexes.push(index),
                None => by_node.push((node, vec![index])),
            }
        }

        let mut sent = Vec::with_capacity(by_node.len());
        for (node, indexes) in by_node {
            let link = self.link_to(&node, via, now);
            let own_parts = || indexes.iter().map(|&index| &parts[index]);
            let requests = own_parts()
                .flat_map(|part| [if part.is_asking() { ASKING } else { &[] }, &part.request]);
            let reply_count =
                own_parts().map(|part| part.reply_count + usize::from(part.is_asking())).sum();
            let pending = link.send(requests, reply_count, Some(&self.account));
            sent.push((pending, indexes, link));
        }
        for (pending, indexes, _link) in sent {
            let Replies { replies, failure } = pending.receive().await;
            let mut replies = &replies[..];
            for index in indexes {
                let part = &mut parts[index];
                match replies.split_off(..part.reply_count + usize::from(part.is_asking())) {
                    Some(own) => self.handle_replies(part, own),
                    None => {
                        replies = &[];
                        self.handle_failure(
                            part,
                            failure.clone().expect("a reply is missing for a reason"),
                        );
                    }
                }
            }
        }
    }

    fn link_to(&mut self, node: &Address, via: Via, now: Instant) -> Rc<Link> {
        if via == Via::Shared {
            return self.nodes.shared_link(node, &self.pool, now);
        }
        self.own_link.take_if(|(other, link)| other != node || link.is_closed());
        let open = || (node.clone(), self.nodes.open_link(node, &self.pool, None).into());
        self.own_link.get_or_insert_with(open).1.clone()
    }

    fn handle_replies(&mut self, part: &mut Part, replies: &[Bytes]) {
        part.reply = replies.last().expect("a part has a reply").clone();
        part.next = NextTry::None;
        if !frames::is_error(&part.reply) {
            return;
        }
        // A transaction is discarded for the first error of a command that was being queued.
        let cause = replies.iter().find_map(|reply| error_in(reply)).expect("the last is one");
        let cause = String::from_utf8_lossy(cause);
        let words = Vec::from_iter(cause.splitn(3, ' '));
        match words[..] {
            [code @ ("MOVED" | "ASK"), slot, node] => {
                let slot = slot.parse().ok().filter(|slot| *slot < HashSlot::COUNT).map(HashSlot);
                let Some((slot, (host, port))) = slot.zip(node.rsplit_once(':')) else { return };
                let node = join_address(host, port);
                if !self.nodes.is_known(&node) {
                    // A script can return any error. No address but the map's may be given the client's password.
                    part.next = NextTry::Later;
                } else if code == "ASK" {
                    part.next = NextTry::Asking(node);
                } else {
                    self.nodes.handle_move(slot, node.clone());
                    part.next = NextTry::At(node);
                }
                self.nodes.refresh_in_background(&self.pool, MAP_AGE_AFTER_MOVE);
                part.reply = frames::error(UNSETTLED);
            }
            // A script may write, and then give its caller this advice in words of its own.
            ["TRYAGAIN", ..] if !part.is_repeatable && !cause.ends_with("nothing was changed") => {}
            ["TRYAGAIN" | "CLUSTERDOWN" | "NOREPLICAS", ..] => {
                self.home = self.home.take().filter(|_| part.slot.is_some());
                part.next = NextTry::Later;
            }
            ["NOSCRIPT", ..] => {
                let with_body = self.with_script_body(&part.request);
                part.next = if with_body.is_some() { NextTry::AtOwner } else { NextTry::GivenUp };
                part.request = with_body.unwrap_or_default();
            }
            _ => {}
        }
    }

    fn handle_failure(&mut self, part: &mut Part, failure: LinkFailure) {
        self.home = None;
        (part.reply, part.next) = match failure {
            LinkFailure::Lost if !part.is_repeatable => (frames::error(UNCERTAIN), NextTry::None),
            LinkFailure::LoginRefused(error) if is_about_login(&error) => {
                self.is_logged_out = true;
                (error, NextTry::GivenUp)
            }
            _ => (frames::error(NO_NODE), NextTry::Later),
        };
    }

    /// The `EVAL` that does what an `EVALSHA` asks for, if the gateway has seen the script.
    pub fn with_script_body(&self, request: &[u8]) -> Option<Bytes> {
        let (mut parser, limits) =
            (RequestParser::default(), ParseLimits { bytes: u32::MAX, words: u32::MAX });
        let args = parser.parse(request, &mut ParseProgress::default(), limits).ok()??.args;
        let name: &[u8] = match &*args[0].to_ascii_lowercase() {
            b"evalsha" => b"EVAL",
            b"evalsha_ro" => b"EVAL_RO",
            _ => return None,
        };
        let body = self.nodes.gateway.scripts.get(&args[1])?;
        Some(frames::request(&Vec::from_iter([name, &body].into_iter().chain(args.skip(2).iter()))))
    }
}

/// Ends the tries of each part that would otherwise run after a later one, unless both only read.
fn give_up_overtaken(parts: &mut [Part]) {
    // For each slot in which a later part has run, whether all of those only read.
    let mut later_only_read = FxHashMap::default();
    for part in parts.iter_mut().rev() {
        if part.next == NextTry::None {
            *later_only_read.entry(part.slot).or_insert(true) &= part.is_repeatable;
        } else if part.is_open()
            && later_only_read.get(&part.slot).is_some_and(|&reads| !(reads && part.is_repeatable))
        {
            part.next = NextTry::GivenUp;
            part.reply = frames::error(OVERTAKEN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_request_is_not_sent_again_behind_a_later_one_unless_both_read() {
        let part = |slot, is_read, next| Part {
            next,
            ..Part::new(Some(HashSlot(slot)), Bytes::new(), is_read)
        };
        let cases = [
            (true, true, 1, true),
            (false, true, 1, false),
            (true, false, 1, false),
            (false, false, 2, true),
        ];
        for (is_read, is_later_read, later_slot, is_tried_again) in cases {
            let mut parts =
                [part(1, is_read, NextTry::Later), part(later_slot, is_later_read, NextTry::None)];
            give_up_overtaken(&mut parts);
            assert_eq!(parts[0].is_open(), is_tried_again);
        }
    }
}
