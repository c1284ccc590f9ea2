//! The short way for refusals: an overloaded node or gateway turns a run of requests away, and only finds where each ends.
//!
//! At five times its capacity a node refuses four requests for each that it runs. By the general way those would take
//! all its time (`journal/2650`). So [`Refusable`] knows every kind of request that can be refused (`journal/5058`).

use cluster::HashSlot;
use resp::{ParseProgress, ParsedRequest, RequestParser};

use crate::engine::CommandEngine;
use crate::groups::COMMAND_TABLE;
use crate::lookahead::AUTHENTICATED_LIMITS;
use crate::request::{ClientId, CommandFlag, CommandHandler, CommandSpec, KeySpec};
use crate::slot::slot_of;
use crate::unusual::Unusual;

/// One call refuses no more, so that the host can see to its other limits.
const MAX_REQUESTS: u32 = 256;

/// A request that uses keys, or a whole transaction that does. To refuse it changes nothing of its connection, unless that
/// has a watch.
pub struct Refusable<'a> {
    /// All its bytes.
    pub input: &'a [u8],
    /// How many requests those are.
    pub requests: u32,
    /// The slot of its first key, if that has been asked for.
    pub slot: Option<HashSlot>,
    /// Whether it may write, and has no ticket. Its library may then be sending it for the second time.
    pub is_bare_write: bool,
    /// That of its last request, which gets the error.
    command: &'static CommandSpec,
}

impl<'a> Refusable<'a> {
    /// What `input` begins with, if that is complete and can be refused.
    #[inline]
    pub fn find(parser: &mut RequestParser, input: &'a [u8], needs_slot: bool) -> Option<Self> {
        let (mut used, mut requests, mut slot) = (0, 0, None);
        let (mut uses_keys, mut may_write, mut is_queueing) = (false, false, false);
        loop {
            let parsed =
                parser.parse(&input[used..], &mut ParseProgress::default(), AUTHENTICATED_LIMITS);
            let ParsedRequest { args, length } = parsed.ok()??;
            let (ticket, args) = args.split_ticket();
            let command = COMMAND_TABLE.resolve(Some(args).filter(|it| !it.is_empty())?).ok()?;
            used += length;
            requests += 1;
            if is_work_on_keys(command)
                && let Some(key) = command.keys_in(args).next()
            {
                uses_keys = true;
                slot = slot.or_else(|| needs_slot.then(|| slot_of(key)));
            }
            if command.has_flag(CommandFlag::Unqueued) {
                is_queueing = match (command.name, is_queueing) {
                    ("multi", false) => true,
                    ("exec", true) => false,
                    _ => return None,
                };
            } else {
                may_write |= command.may_write();
            }
            if !is_queueing {
                let (input, is_bare_write) = (&input[..used], may_write && ticket.is_none());
                return uses_keys.then_some(Self { input, requests, slot, is_bare_write, command });
            }
        }
    }

    /// Whether it goes from `MULTI` to `EXEC`.
    pub fn is_transaction(&self) -> bool {
        self.requests > 1
    }

    /// Appends the replies to all its requests.
    #[inline]
    pub fn write_replies(&self, error: &str, out: &mut Vec<u8>) {
        if self.is_transaction() {
            out.extend_from_slice(b"+OK\r\n");
            (2..self.requests).for_each(|_| out.extend_from_slice(b"+QUEUED\r\n"));
        }
        out.push(b'-');
        out.extend_from_slice(error.as_bytes());
        out.extend_from_slice(b"\r\n");
    }
}

/// Some commands name keys or channels, and yet change their connection, as `WATCH` does.
#[inline]
fn is_work_on_keys(command: &CommandSpec) -> bool {
    matches!(command.handler, CommandHandler::Data(_))
        || (command.keys == KeySpec::SCRIPT)
        || (command.name == "spublish")
}

/// Which requests to refuse, and how.
#[derive(Clone, Copy)]
pub struct RefusalTerms {
    /// The reply to each.
    pub error: &'static str,
    /// Set if only this slot's requests are refused.
    pub slot: Option<HashSlot>,
    /// Whether the host must agree to the refusal of each write that has no ticket.
    pub guards_writes: bool,
}

impl CommandEngine {
    /// Refuses the first requests in `input` as [`Self::step`] would, for as long as they are [`Refusable`]. The last
    /// request is left to that. Returns their length, and the number of errors.
    ///
    /// The client's last step must have ended with an answer, so that nothing is known of these requests yet.
    pub fn step_refusals(
        &mut self,
        client: ClientId,
        input: &[u8],
        terms: RefusalTerms,
        mut may_refuse_write: impl FnMut(&Refusable<'_>) -> bool,
        out: &mut Vec<u8>,
    ) -> (usize, u32) {
        let Self { parser, lookahead, shared, .. } = self;
        let session = shared.sessions.get_mut(&client).expect("requests come from open sessions");
        let unusual = session.find_unusual(client, &shared.observers)
            - (Unusual::RESTRICTED | Unusual::NO_TOUCH);
        if !unusual.is_empty() || session.user.is_none() || session.gateway_link.is_some() {
            return (0, 0);
        }
        let needs_slot = terms.slot.is_some() || terms.guards_writes;
        let (mut used, mut count) = (0, 0);
        while count < MAX_REQUESTS
            && let Some(refused) = Refusable::find(parser, &input[used..], needs_slot)
            && (used + refused.input.len() < input.len())
            && (terms.slot.is_none() || (terms.slot == refused.slot))
            && !(refused.is_transaction() && (session.watches.requests > 0))
            && (!(terms.guards_writes && refused.is_bare_write) || may_refuse_write(&refused))
        {
            refused.write_replies(terms.error, out);
            shared.observers.stats.of(refused.command.id).rejected_calls += 1;
            (0..refused.requests).for_each(|_| lookahead.advance(&mut session.preparsed_requests));
            session.requests += u64::from(refused.requests);
            used += refused.input.len();
            count += 1;
        }
        if count > 0 {
            shared.observers.stats.record_errors(terms.error, count.into());
            shared.errors += u64::from(count);
        }
        (used, count)
    }
}
