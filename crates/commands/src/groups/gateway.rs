//! `STRIPEWELL GATEWAY`, and a node's part in what [`crate::gateway_link`] describes.

use std::time::Duration;

use cluster::{HashSlot, MonoTime, NodeId};
use resp::RequestArgs;

use super::COMMAND_TABLE;
use crate::acl::DenialContext;
use crate::arg::ArgExt;
use crate::error_code::{Fate, Refusal};
use crate::failure::{CommandFailure, CommandResult, SYNTAX, fail};
use crate::gateway_link::{GatewayLink, GatewayLinkId, PublisherStamp, UNRUN};
use crate::key_locks::GatewayClient;
use crate::left_keys::LeftKeys;
use crate::meter::TRIAL_US;
use crate::observers::TxnObservers;
use crate::pubsub::PubSubAction;
use crate::request::{
    ClientId, ClientSession, CommandFlag, CommandHandler, CommandSpec, MultiQueue, RequestContext,
    RequestTicket, authorize,
};
use crate::ticket::{INVALID_TICKET, Ticket};
use crate::wide_claims::WriteReach;

/// A command's costly runs for gateways may take one part in so many of the time, before it must leave shared links.
const COSTLY_SHARE: u64 = 10;
/// They may use the share of this much time in advance.
const COSTLY_CREDIT: Duration = Duration::from_millis(100);
/// The command is back on shared links this long after the last of a crowd, at the latest.
const MAX_COSTLY_DEBT: Duration = Duration::from_secs(3);
/// No cluster has so many nodes.
const MAX_GAP_WORDS: usize = 1 << 14;

pub fn gateway(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let (client, now) = (context.client, context.host.now());
    let (verb, session) = (&args[2], context.session());
    match (&mut session.gateway_link, args.len()) {
        // A gateway of 0.2.0 names its links first, and would pass this on for any of the clients that share one.
        (None, 4) if session.name.is_empty() => {
            let is_shared = verb.is_keyword("shared");
            if !is_shared && !verb.is_keyword("own") {
                return fail(SYNTAX);
            }
            let id = GatewayLinkId(args[3].integer()?);
            let link = GatewayLink { id, is_shared, ..GatewayLink::default() };
            session.gateway_link = Some(link.into());
            context.shared.gateway_links.insert((id, client));
            context.reply.simple(context.host.id().to_string());
            return Ok(());
        }
        (Some(link), 4) if verb.is_keyword("batch") => {
            let count = u32::try_from(args[3].integer()?).ok();
            // This request is counted too, once it has been answered.
            link.batch_left = count.and_then(|count| count.checked_add(1)).ok_or(SYNTAX)?;
            link.refused_slots.clear();
        }
        (Some(link), 4) if verb.is_keyword("mark") => {
            link.marked_client_since = Some(time_ago(&args[3], now)?);
        }
        (Some(link), 6 | 7) if verb.is_keyword("stamp") => {
            link.is_quiet = args.get(6).is_some_and(|word| word.is_keyword("quiet"));
            let [gateway, connection, serial] = [3, 4, 5].map(|index| args[index].integer());
            link.stamp = Some(PublisherStamp {
                gateway: gateway?,
                connection: connection?,
                serial: serial?,
            });
        }
        (Some(_), 3) if verb.is_keyword("heard") => session.watches.marks().handle_heard(now),
        (Some(_), 3) if verb.is_keyword("receipt") => {
            context.shared.lost_watches.handle_relayed_receipt(client)
        }
        (Some(_), 4) if verb.is_keyword("follow") || verb.is_keyword("succeed") => {
            let other = GatewayLinkId(args[3].integer()?);
            if verb.is_keyword("succeed") {
                close_link(context, other);
            }
            context.shared.observers.pubsub.actions.push(PubSubAction::Follow(other));
        }
        // The gateway answers some commands by means of others, and the user's rules must still decide.
        (Some(_), 4..) if verb.is_keyword("check") => {
            let (request, RequestContext { shared, meter, now_us, .. }) = (args.skip(3), &*context);
            let command = shared.table.resolve(request)?;
            authorize(&shared.access, command, request, DenialContext::TopLevel, meter, *now_us)?;
        }
        (Some(link), 5) if verb.is_keyword("share") => {
            link.share =
                Some((args[3].integer()?.cast_unsigned(), args[4].integer()?.cast_unsigned()));
        }
        (Some(_), 3) if verb.is_keyword("owed") => {
            let nodes = context.host.owed_nodes();
            context.reply.array(nodes.len());
            nodes.into_iter().for_each(|node| context.reply.integer(node.0.cast_signed()));
            return Ok(());
        }
        (Some(link), 3) if verb.is_keyword("optional") => link.is_receipt_optional = true,
        (Some(_), 4..MAX_GAP_WORDS) if verb.is_keyword("gap") => {
            tell_of_gap(context, args.skip(3))?
        }
        // With a halted stripe, the routes may be a standstill's, which has no version of its own.
        (Some(_), 3) if verb.is_keyword("version") => {
            match context.host.map().filter(|map| map.stripes.iter().all(|it| !it.halted)) {
                Some(map) => context.reply.integer(map.version().0.cast_signed()),
                None => context.reply.null(),
            }
            return Ok(());
        }
        (Some(_), 3) if verb.is_keyword("busy") => {
            let is_busy = context.shared.pause.is_none() && context.host.is_only_busy();
            context.reply.integer(is_busy.into());
            return Ok(());
        }
        (Some(_), 3) if verb.is_keyword("tickets") => {
            context.reply.integer(context.now_us.cast_signed());
            return Ok(());
        }
        (Some(link), 5..) if verb.is_keyword("claim") && !link.is_shared => {
            return claim(context, args);
        }
        (Some(link), 4) if verb.is_keyword("widen") && !link.is_shared => widen(context, &args[3])?,
        (Some(_), 3) if verb.is_keyword("unheard") => {
            context.shared.observers.long.locks.handle_unheard(client)
        }
        (Some(_), 3) if verb.is_keyword("release") => {
            context.shared.observers.long.locks.drop_claims(client)
        }
        (Some(link), 4) if verb.is_keyword("for") && !link.is_shared => {
            let name = GatewayClient(args[3].integer()?);
            context.shared.observers.long.locks.set_sender(client, Some(name));
        }
        (Some(_), 5) if verb.is_keyword("settle") => return settle(context, args),
        (Some(_), 3) if verb.is_keyword("nopass") => {
            let is_open = session.user.as_ref().is_some_and(|user| user.accepts_any_password);
            context.reply.integer(is_open.into());
            return Ok(());
        }
        _ => return fail("ERR only a gateway may send this, on its own links"),
    }
    context.reply.ok();
    Ok(())
}

/// The user's messages cannot have been on a channel that it may not publish on.
fn tell_of_gap(context: &mut RequestContext, nodes: RequestArgs) -> CommandResult {
    let commands = [&b"publish"[..], b"spublish"].map(|name| COMMAND_TABLE.find(name));
    let ids = Vec::from_iter(commands.into_iter().flatten().map(|command| command.id));
    let patterns = context.session().user.as_ref().map(|user| user.channels_for(&ids));
    let Some(patterns) = patterns.filter(|it| !it.is_empty()) else {
        return fail("NOPERM only a user who may publish can have subscribers closed");
    };
    for node in nodes.iter() {
        context.host.tell_of_gap(NodeId(node.integer()?.cast_unsigned()), &patterns);
    }
    Ok(())
}

fn settle(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let ticket = Ticket::parse(&args[3]).ok_or(INVALID_TICKET)?.without_watches();
    let slot = u16::try_from(args[4].integer()?).ok().filter(|it| *it < HashSlot::COUNT);
    let mut writes = COMMAND_TABLE.all_with_subcommands().filter(|command| command.may_write());
    if !context.session().user.as_ref().is_some_and(|user| writes.any(|it| user.may_run(it.id))) {
        return fail("NOPERM only a user who may write has receipts");
    }
    context.ticket = Some(RequestTicket::new(ticket));
    context.transact_once(Some(HashSlot(slot.ok_or(SYNTAX)?)), |_| fail(UNRUN))
}

fn claim(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let (link, now) = (context.client, context.host.now());
    let name = GatewayClient(args[3].integer()?);
    let rank = u64::try_from(args[4].integer()?).or(Err(SYNTAX))?;
    let Some(user) = context.session().user.clone() else { return fail(SYNTAX) };
    let TxnObservers { long, watches, .. } = &mut context.shared.observers;
    let writes = COMMAND_TABLE.all_with_subcommands().filter(|it| it.has_flag(CommandFlag::Write));
    let (writes, mut keys) = (Vec::from_iter(writes.map(|it| it.id)), LeftKeys::default());
    for key in args.skip(5).iter() {
        // A client must not hold up the writers of keys that it may not write itself.
        if user.may_write(key, &writes, context.meter)? {
            keys.add_key(key, watches);
        }
    }
    long.locks.claim_left_keys(link, &keys.into_hashes(), now);
    context.reply.integer(long.locks.appoint_agent(link, name, rank).cast_signed());
    Ok(())
}

/// Adds a whole slot to the claims of an agent, or `ALL` keys.
fn widen(context: &mut RequestContext, word: &[u8]) -> CommandResult {
    let reach = if word.is_keyword("all") {
        WriteReach::Everything
    } else {
        let slot = u16::try_from(word.integer()?).ok().filter(|it| *it < HashSlot::COUNT);
        WriteReach::Slot(HashSlot(slot.ok_or(SYNTAX)?))
    };
    let (link, now, mut keys) = (context.client, context.host.now(), LeftKeys::default());
    keys.add_reach(reach, context.session().user.as_deref().ok_or(SYNTAX)?, &COMMAND_TABLE);
    context.shared.observers.long.locks.claim_left_keys(link, &keys.into_hashes(), now);
    Ok(())
}

/// A gateway has another clock, so it gives a time as an age in milliseconds.
fn time_ago(age_ms: &[u8], now: MonoTime) -> CommandResult<MonoTime> {
    let age = Duration::from_millis(age_ms.integer()?.try_into().or(Err(SYNTAX))?);
    Ok(MonoTime(0) + (now - MonoTime(0)).saturating_sub(age))
}

/// The gateway has given a link up, but its reset may be lost, or behind requests that have yet to run.
fn close_link(context: &mut RequestContext, id: GatewayLinkId) {
    let links = context.shared.gateway_links.range((id, ClientId(0))..=(id, ClientId(u64::MAX)));
    if let Some(client) = links.map(|&(_, client)| client).next() {
        context.shared.kill(client);
    }
}

/// Whether this is a request that a gateway makes for itself, with whatever login it has.
pub fn is_gateways_own(session: &ClientSession, command: &CommandSpec, args: RequestArgs) -> bool {
    let Some(link) = &session.gateway_link else { return false };
    let is_own_ping =
        || args.get(1).is_some_and(|it| it.starts_with(link.id.own_ping_prefix().as_bytes()));
    command.name == "cluster|slots" || (command.name == "ping" && is_own_ping())
}

/// Call this before each attempt at a request on a gateway's link. Returns whether the request must be skipped, since it
/// would overtake an earlier one of its batch that has been refused.
#[cold]
pub fn begin_gateway_request(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> bool {
    let is_quiet = context.session().gateway_link.as_ref().is_some_and(|link| link.is_quiet);
    context.shared.observers.pubsub.is_quiet = is_quiet;
    // A preface belongs to the next request, which may be for another slot and run.
    let is_preface = || {
        command.name == "asking"
            || (command.name == "stripewell|gateway" && !args[2].is_keyword("settle"))
    };
    context.session().gateway_link.as_ref().is_some_and(|link| {
        !link.refused_slots.is_empty()
            && !is_preface()
            && command.slot(args).is_ok_and(|slot| link.refused_slots.contains(&slot))
    })
}

/// A request has used `cost_us` of CPU time, and has held the node up for `took_us`.
#[inline]
pub fn charge_gateway_link(
    context: &mut RequestContext,
    command: &CommandSpec,
    cost_us: u64,
    took_us: u64,
) {
    if cost_us >= TRIAL_US && context.session().gateway_link.is_some() {
        let now = context.host.now();
        let until = context.shared.costs.spent_until.entry(command.name).or_default();
        let debt = (*until - now) + Duration::from_micros(took_us * COSTLY_SHARE);
        *until = now + debt.min(MAX_COSTLY_DEBT);
    }
}

/// Whether a request must come again on a link of its own, since costly ones would queue on this shared link. The node
/// is fair only among connections, and knows an overload only by their number (journal/1347).
#[inline(never)]
pub fn must_leave_shared_link(context: &RequestContext, command: &CommandSpec) -> bool {
    let link = context.shared.sessions[&context.client].gateway_link.as_ref();
    let is_for_keys = matches!(command.handler, CommandHandler::Data(_))
        || command.name == "exec"
        || command.name.starts_with("eval");
    let is_spent = |&until: &MonoTime| until - context.host.now() > COSTLY_CREDIT;
    link.is_some_and(|link| link.is_shared)
        && is_for_keys
        && !command.has_flag(CommandFlag::Fast)
        && context.shared.costs.spent_until.get(command.name).is_some_and(is_spent)
}

/// Call this with the outcome of each attempt at a request on a gateway's link.
#[inline(never)]
pub fn handle_outcome_for_gateway(
    context: &mut RequestContext,
    args: RequestArgs,
    outcome: &CommandResult,
) {
    context.shared.observers.pubsub.is_quiet = false;
    let (ticket, session) = (context.ticket, context.session());
    let Some(link) = &mut session.gateway_link else { return };
    let error = match outcome {
        Err(CommandFailure::Wait | CommandFailure::Yield) => return,
        Err(CommandFailure::Reply(error) | CommandFailure::LimitExceeded(error)) => Some(error),
        _ => None,
    };
    // The transaction's commands are already behind it, and would each run alone.
    if error.is_some() && args[0].is_keyword("multi") {
        session.queue.get_or_insert_with(MultiQueue::default).dirty = true;
    }
    if args[0].is_keyword("watch") || args[0].is_keyword("exec") {
        link.marked_client_since = None;
    }
    link.is_receipt_optional &= ticket.is_none();
    link.batch_left = link.batch_left.saturating_sub(1);
    if link.batch_left == 0 {
        link.refused_slots.clear();
        return;
    }
    let may_come_again = |error: &[u8]| match Refusal::of(error) {
        Some(refusal) => refusal != Refusal::Skipped,
        None => ticket.is_some() && Fate::of(error).leaves_no_receipt(),
    };
    let declared_slot = || COMMAND_TABLE.resolve(args).and_then(|command| command.slot(args)).ok();
    if error.is_some_and(|it| may_come_again(it.as_bytes()))
        && let Some(slot) = declared_slot()
    {
        link.refused_slots.insert(slot);
        // `SETTLE` and `EXEC` declare no key.
        link.refused_slots.extend(ticket.and_then(|it| it.slot).map(Some));
    }
}
