//! Which requests a front may forward to the owner of their slot, and its sessions' part in that (journal/3000).
//!
//! Only reads are forwarded. The guards that keep writes in order need the client's socket and the lane's locks in one
//! place, so a write sends its client to the owner (journal/4000).
//!
//! A forwarded request runs on a new connection, which has only the client's user and protocol. So it must depend on
//! nothing else of its session, and leave nothing in it.

use cluster::{ClientHost, HashSlot};
use resp::{ParseLimits, ParseProgress, ParsedRequest, RespVersion};
use serde::{Deserialize, Serialize};

use crate::crowds::KeyHash;
use crate::engine::CommandEngine;
use crate::groups::{COMMAND_TABLE, searched_slot};
use crate::request::{ClientId, CommandFlag, ReplyMode};
use crate::route::route;
use crate::slot::slot_of;
use crate::unusual::Unusual;

/// A longer request goes to the owner by itself, since it would hold up the link between the two nodes.
const LIMITS: ParseLimits = ParseLimits { bytes: 256 << 10, words: 1 << 14 };

/// A read that a front may forward.
#[derive(Clone, Copy, Debug)]
pub struct Forwardable {
    /// Its command.
    pub name: &'static str,
    /// The slot of its keys.
    pub slot: HashSlot,
    /// Its first key.
    pub key: KeyHash,
    /// How much of the input it takes.
    pub length: usize,
    /// Whether one reply may answer all the clients that send it.
    pub is_shareable: bool,
    /// Whether it names no key, and searches the slot. Its client may be asking every master.
    pub is_search: bool,
}

/// All of a session that a forwarded request takes along.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedLogin {
    /// The user's name. The owner checks that user's rights.
    pub user: String,
    /// Whether the client speaks RESP3.
    pub is_resp3: bool,
}

impl CommandEngine {
    /// The machine of a client that may be sent to a front.
    pub fn client_host(&self, client: ClientId) -> Option<ClientHost> {
        self.shared.sessions[&client].host()
    }

    /// Says whether the node owns a slot that has fronts, and so must see each read.
    pub fn set_has_fronts(&mut self, has_fronts: bool) {
        self.shared.unusual.set(Unusual::HAS_FRONTS, has_fronts);
    }

    /// Whether `CLIENT PAUSE` may hold a request.
    pub fn may_be_paused(&self) -> bool {
        self.shared.unusual.contains(Unusual::PAUSED)
    }

    /// The request that `input` begins with, if it is complete and may be forwarded in the client's present state.
    pub fn forwardable(&mut self, client: ClientId, input: &[u8]) -> Option<Forwardable> {
        let session = &self.shared.sessions[&client];
        if session.user.is_none() || session.queue.is_some() {
            return None;
        }
        let reads_depend_on_session = session.is_no_touch || self.tracker().may_cache(client);
        let ParsedRequest { args, length } =
            self.parser.parse(input, &mut ParseProgress::default(), LIMITS).ok()??;
        let (_, args) = args.split_ticket();
        let route = route(Some(args).filter(|it| !it.is_empty())?).ok()?;
        let command = COMMAND_TABLE.resolve(args).ok()?;
        let searched = searched_slot(route.name, args);
        let slot = searched.or(route
            .slot
            .filter(|_| route.is_plain && !route.may_block && !route.crosses_slots))?;
        let is_watched = session.watches.iter().any(|(key, _)| slot_of(key) == slot);
        let needs_session = searched.is_none() && (reads_depend_on_session || is_watched);
        if !route.is_repeatable || needs_session || command.has_flag(CommandFlag::RoutedByCursor) {
            return None;
        }
        Some(Forwardable {
            name: route.name,
            slot,
            key: KeyHash::of(command.keys_in(args).next().unwrap_or_default()),
            length,
            is_shareable: route.is_shareable() && searched.is_none(),
            is_search: searched.is_some(),
        })
    }

    /// The client's first request is being forwarded, so nothing is kept of its attempts here.
    pub fn begin_forwarding(&mut self, client: ClientId) -> ForwardedLogin {
        self.shared.end_request(client);
        let session = &self.shared.sessions[&client];
        let is_resp3 = session.protocol == RespVersion::Resp3;
        ForwardedLogin { user: session.user_name().to_owned(), is_resp3 }
    }

    /// Answers the client's first request, whose command has this `name`, with the owner's reply.
    pub fn answer_forwarded(
        &mut self,
        client: ClientId,
        (name, reply): (&'static str, &[u8]),
        unix_us: u64,
        out: &mut Vec<u8>,
    ) {
        let session = self.shared.sessions.get_mut(&client).expect("the session is open");
        session.progress = ParseProgress::default();
        session.unusual = None;
        session.retries = 0;
        session.latest_command = name;
        session.latest_us = unix_us;
        let start = out.len();
        if session.reply_mode == ReplyMode::On {
            out.extend_from_slice(reply);
        }
        self.shared.advance_session(client, &mut self.lookahead, out, start);
    }

    /// Readies a new session for a front's requests. Returns whether this node knows their user.
    pub fn admit_forwarded(&mut self, client: ClientId, login: &ForwardedLogin) -> bool {
        let session = self.shared.sessions.get_mut(&client).expect("it has just been opened");
        session.protocol = if login.is_resp3 { RespVersion::Resp3 } else { RespVersion::Resp2 };
        session.is_relayed = true;
        let user = self.shared.access.users.for_login(login.user.as_bytes());
        session.user = user.filter(|user| user.is_enabled).cloned();
        session.user.is_some()
    }
}
