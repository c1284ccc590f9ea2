//! `CLIENT KILL`.

use resp::{RequestArgs, parse_integer};

use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::request::{ClientId, ClientSession, RequestContext};

/// What a connection must have in common with the request, to be killed.
#[derive(Default)]
struct KillFilter<'a> {
    id: Option<ClientId>,
    address: Option<&'a [u8]>,
    user: Option<&'a [u8]>,
    opened_by_us: Option<u64>,
    client_type: Option<ClientType>,
    skips_caller: bool,
}

impl<'a> KillFilter<'a> {
    fn parse(args: RequestArgs<'a>, context: &RequestContext) -> CommandResult<Self> {
        let mut filter = Self { skips_caller: true, ..Self::default() };
        for (name, value) in args.pairs() {
            match &*name.excerpt().to_lowercase() {
                "id" => {
                    let id = parse_integer(value).filter(|id| *id > 0);
                    filter.id =
                        Some(ClientId(id.ok_or("ERR client-id should be greater than 0")? as u64));
                }
                "addr" => filter.address = Some(value),
                "user" if context.shared.access.users.get(value).is_none() => {
                    return fail(format!("ERR No such user '{}'", value.excerpt()));
                }
                "user" => filter.user = Some(value),
                "maxage" if let age_s @ 1.. = value.integer()? => {
                    let age_us = (age_s as u64).saturating_mul(1_000_000);
                    filter.opened_by_us = Some(context.now_us.saturating_sub(age_us));
                }
                "type" => filter.client_type = Some(ClientType::parse(value)?),
                "skipme" if value.is_keyword("yes") || value.is_keyword("no") => {
                    filter.skips_caller = value.is_keyword("yes");
                }
                _ => return fail(SYNTAX),
            }
        }
        if args.len().is_multiple_of(2) { Ok(filter) } else { fail(SYNTAX) }
    }

    fn matches(&self, id: ClientId, session: &ClientSession, context: &RequestContext) -> bool {
        self.client_type.is_none_or(|wanted| wanted == ClientType::of(id, context))
            && self.id.is_none_or(|wanted| wanted == id)
            && self.address.is_none_or(|wanted| wanted == session.address.as_bytes())
            && self.user.is_none_or(|wanted| wanted == session.user_name().as_bytes())
            && self.opened_by_us.is_none_or(|latest_us| session.opened_us <= latest_us)
    }
}

/// Redis's types of client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientType {
    Normal,
    Subscriber,
    /// A master or a replica, which no client is here.
    Replication,
}

impl ClientType {
    pub fn parse(name: &[u8]) -> CommandResult<Self> {
        match &*name.excerpt().to_lowercase() {
            "normal" => Ok(Self::Normal),
            "pubsub" => Ok(Self::Subscriber),
            "master" | "replica" | "slave" => Ok(Self::Replication),
            _ => fail(format!("ERR Unknown client type '{}'", name.excerpt())),
        }
    }

    pub fn of(client: ClientId, context: &RequestContext) -> Self {
        let subscriptions = &context.shared.observers.pubsub.subscriptions;
        if subscriptions.is_subscriber(client) { Self::Subscriber } else { Self::Normal }
    }
}

pub fn kill(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let is_old_form = args.len() == 3;
    let filter = if is_old_form {
        KillFilter { address: Some(&args[2]), ..KillFilter::default() }
    } else {
        KillFilter::parse(args.skip(2), context)?
    };
    let matching = context
        .shared
        .sessions
        .iter()
        .filter(|(id, session)| filter.matches(**id, session, context));
    let is_spared = |id: &ClientId| filter.skips_caller && *id == context.client;
    let victims: Vec<_> = matching.map(|(id, _)| *id).filter(|id| !is_spared(id)).collect();
    match (is_old_form, victims.len()) {
        (true, 0) => return fail("ERR No such client"),
        (true, _) => context.reply.ok(),
        (false, count) => context.reply.count(count),
    }
    for victim in victims {
        if victim == context.client {
            context.closing = true;
        } else {
            context.shared.kill(victim);
        }
    }
    Ok(())
}
