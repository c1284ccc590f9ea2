//! The short way for refusals: an overloaded node turns a run of plain requests away, and only finds where each ends.
//!
//! At five times its capacity a node refuses four requests for each that it runs. By the general way those would take
//! all its time (`journal/2650`).

use cluster::HashSlot;
use resp::{ParseProgress, ParsedRequest};

use crate::category::Category;
use crate::engine::CommandEngine;
use crate::groups::COMMAND_TABLE;
use crate::lookahead::AUTHENTICATED_LIMITS;
use crate::request::{ClientId, CommandHandler, KeySpec};
use crate::slot::slot_of;
use crate::unusual::Unusual;

/// One call refuses no more, so that the host can see to its other limits.
const MAX_REQUESTS: u32 = 256;

/// Which requests to refuse, and how.
#[derive(Clone, Copy)]
pub struct RefusalTerms {
    /// The reply to each.
    pub error: &'static str,
    /// Set if only this slot's requests are refused.
    pub slot: Option<HashSlot>,
    /// Whether the host need not hear of each refused write.
    pub includes_writes: bool,
}

impl CommandEngine {
    /// Refuses the first requests in `input` as [`Self::step`] would, for as long as each is a plain command on one key.
    /// The last request is left to that. Returns their length and their number.
    ///
    /// The client's last step must have ended with an answer, so that nothing is known of these requests yet.
    pub fn step_refusals(
        &mut self,
        client: ClientId,
        input: &[u8],
        terms: RefusalTerms,
        out: &mut Vec<u8>,
    ) -> (usize, u32) {
        let Self { parser, lookahead, shared, .. } = self;
        let session = shared.sessions.get_mut(&client).expect("requests come from open sessions");
        let unusual = session.find_unusual(client, &shared.observers) - Unusual::RESTRICTED;
        if !unusual.is_empty() || session.user.is_none() || session.gateway_link.is_some() {
            return (0, 0);
        }
        let (mut used, mut count) = (0, 0);
        while count < MAX_REQUESTS
            && let Ok(Some(ParsedRequest { args, length })) =
                parser.parse(&input[used..], &mut ParseProgress::default(), AUTHENTICATED_LIMITS)
            && (used + length < input.len())
            && !args.is_empty()
            && let Ok(command) = COMMAND_TABLE.resolve(args)
            && let (CommandHandler::Data(_), KeySpec::At(key)) = (command.handler, command.keys)
            && !command.categories.contains(Category::Blocking)
            && (terms.includes_writes || !command.may_write())
            && terms.slot.is_none_or(|slot| slot == slot_of(&args[key.into()]))
        {
            out.push(b'-');
            out.extend_from_slice(terms.error.as_bytes());
            out.extend_from_slice(b"\r\n");
            shared.observers.stats.of(command.id).rejected_calls += 1;
            lookahead.advance(&mut session.preparsed_requests);
            used += length;
            count += 1;
        }
        if count > 0 {
            session.requests += u64::from(count);
            shared.observers.stats.record_errors(terms.error, count.into());
            shared.errors += u64::from(count);
        }
        (used, count)
    }
}
