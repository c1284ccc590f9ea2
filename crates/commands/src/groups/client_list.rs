//! `CLIENT LIST`, `CLIENT INFO` and `CLIENT KILL`.

use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::census::CensusScope;
use crate::client_report::{ClientFilter, ClientReport, SessionCounts};
use crate::failure::{CommandFailure, CommandResult, fail};
use crate::pubsub::TopicKind;
use crate::request::{ClientId, RequestContext};
use crate::tracking::TrackingMode;

/// What a gateway's link shows as its library.
const GATEWAY_LIBRARY: &str = "stripewell-gateway";

pub fn info(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    await_census(context, CensusScope::Caller)?;
    write_lines(context, &[context.client])
}

pub fn list(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let filter = parse_filter(context, args)?;
    await_census(context, CensusScope::All)?;
    write_lines(context, &matching(context, &filter))
}

pub fn kill(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let filter = parse_filter(context, args)?;
    let victims = matching(context, &filter);
    match (filter.is_bare_address, victims.len()) {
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

fn parse_filter(context: &RequestContext, args: RequestArgs) -> CommandResult<ClientFilter> {
    let filter = ClientFilter::parse(args)?;
    if let Some(name) = filter.users().find(|name| context.shared.access.users.get(name).is_none())
    {
        return fail(format!("ERR No such user '{}'", name.excerpt()));
    }
    Ok(filter)
}

fn await_census(context: &mut RequestContext, scope: CensusScope) -> CommandResult {
    let request = context.session().requests;
    let is_ready = context.shared.census.ask(context.client, request, scope);
    if is_ready { Ok(()) } else { Err(CommandFailure::Yield) }
}

/// In the order in which they have connected.
fn matching(context: &RequestContext, filter: &ClientFilter) -> Vec<ClientId> {
    let is_meant =
        |&id: &ClientId| with_report(id, context, |it| filter.matches(it, context.client.0));
    let mut clients = Vec::from_iter(context.shared.sessions.keys().copied().filter(is_meant));
    clients.sort_unstable();
    clients
}

fn write_lines(context: &mut RequestContext, clients: &[ClientId]) -> CommandResult {
    let mut lines = String::new();
    for &client in clients {
        let start = lines.len();
        with_report(client, context, |report| report.write(&mut lines));
        context.meter.charge_memory(lines.len() - start)?;
    }
    context.reply.verbatim(&lines);
    Ok(())
}

fn with_report<T>(
    client: ClientId,
    context: &RequestContext,
    read: impl FnOnce(&ClientReport) -> T,
) -> T {
    let (session, observers) = (&context.shared.sessions[&client], &context.shared.observers);
    let [age_s, idle_s] = [session.opened_us, session.latest_us]
        .map(|then| context.now_us.saturating_sub(then) / 1_000_000);
    let tracking = observers.tracker.client(client).map(|it| it.mode);
    let subscriptions = &observers.pubsub.subscriptions;
    let mut traffic = context.shared.census.traffic_of(client);
    traffic.held_bytes += session.held_bytes() + subscriptions.held_by(client);
    read(&ClientReport {
        id: client.0,
        address: &session.address,
        name: &session.name,
        age_s,
        idle_s,
        flags: &[
            ('O', observers.monitor.has(client)),
            ('P', subscriptions.is_subscriber(client)),
            ('x', session.queue.is_some()),
            ('b', observers.blocked.contains(client)),
            ('t', tracking.is_some()),
            ('B', tracking == Some(TrackingMode::Broadcast)),
            ('T', session.is_no_touch),
        ],
        counts: Some(SessionCounts {
            subscriptions: TopicKind::ALL.map(|kind| subscriptions.count_of(client, kind)),
            queue: session.queue.as_ref().map(|queue| (queue.len(), queue.held_bytes())),
            watches: session.watches.iter().len(),
        }),
        traffic,
        command: session.latest_command,
        user: session.user_name(),
        protocol: session.protocol,
        library: if session.gateway_link.is_some() { GATEWAY_LIBRARY } else { &session.library },
        library_version: &session.library_version,
        requests: session.requests,
    })
}
