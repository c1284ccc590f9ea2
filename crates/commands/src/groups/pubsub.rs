//! Publish and subscribe.

use resp::RequestArgs;

use super::introspection::help;
use crate::failure::{CommandFailure, CommandResult, SYNTAX, exceed, fail, wrong_arity};
use crate::glob::GlobPattern;
use crate::pubsub::TopicKind::{Channel, Pattern, ShardChannel};
use crate::pubsub::{
    MESSAGE_OVERHEAD_BYTES, Message, MessageOrigin, PubSubAction, TopicKind, TopicName,
    write_change,
};
use crate::request::CommandFlag::{Fast, NoMulti};
use crate::request::{CommandSpec, CommandTxn, KeySpec, RequestContext, container, data, node};

pub const COMMANDS: &[CommandSpec] = &[
    data("publish", 3, &[Fast], |txn, args| publish(txn, args, MessageOrigin::Plain),
        "Sends a message to a channel's subscribers on every node, and counts those on this one.")
        .keyless()
        .with_difference("A channel may take 2 KiB, and a message 8 MiB. See [publish and subscribe](../messaging.md#publish-and-subscribe)."),
    data("spublish", 3, &[Fast], |txn, args| publish(txn, args, MessageOrigin::Sharded),
        "`PUBLISH`, for a shard channel, at the owner of its slot.")
        .with_difference("A shard channel may take 1 KiB."),
    node("subscribe", -2, &[], |context, args| subscribe(context, args, Channel),
        "Listens to channels."),
    node("psubscribe", -2, &[], |context, args| subscribe(context, args, Pattern),
        "Listens to the channels that match patterns."),
    node("ssubscribe", -2, &[NoMulti], |context, args| subscribe(context, args, ShardChannel),
        "Listens to shard channels of one slot, at its owner.")
        .keys(KeySpec::Every(1))
        .with_difference("The subscription lasts when its slot moves."),
    node("unsubscribe", -1, &[], |context, args| unsubscribe(context, args, Channel),
        "Stops listening to some channels, or to all."),
    node("punsubscribe", -1, &[], |context, args| unsubscribe(context, args, Pattern),
        "The same for patterns."),
    node("sunsubscribe", -1, &[], |context, args| unsubscribe(context, args, ShardChannel),
        "The same for shard channels.")
        .keys(KeySpec::Every(1))
        .with_difference("Is never redirected."),
    container("pubsub", SUBCOMMANDS, "Describes this node's subscriptions."),
];

const SUBCOMMANDS: &[CommandSpec] = &[
    data(
        "pubsub|channels",
        -2,
        &[],
        |txn, args| list(txn, args, Channel),
        "Names the channels with subscribers on this node.",
    )
    .keyless(),
    data(
        "pubsub|shardchannels",
        -2,
        &[],
        |txn, args| list(txn, args, ShardChannel),
        "The same for shard channels.",
    )
    .keyless(),
    data(
        "pubsub|numsub",
        -2,
        &[],
        |txn, args| count(txn, args, Channel),
        "Counts this node's subscribers to each channel.",
    )
    .keyless(),
    data(
        "pubsub|shardnumsub",
        -2,
        &[],
        count_in_shards,
        "The same for shard channels.",
    )
    .keyless().with_difference("Fails for the one channel `0`, by which Redisson asks whether to use shard channels. Redisson 3 loses those when a slot moves."),
    data("pubsub|numpat", 2, &[], count_patterns, "Counts this node's patterns.").keyless(),
    node("pubsub|help", 2, &[], help, "Lists the subcommands."),
];

/// There is room for the channel of the longest key's events. The bound limits the time of matching.
const MAX_CHANNEL_BYTES: usize = 2 << 10;
const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// About as many subscriptions as can be changed in a request's time.
const MAX_NAMES: usize = 25_000;
const MAX_NAMES_IN_TRANSACTION: usize = 10_000;
const MAX_NAMES_BYTES: usize = 2 << 20;
/// About the time to count one subscriber, or to look one channel up.
const SUBSCRIBER_NS: usize = 2;
const CHANNEL_NS: usize = 500;

fn check_channel(name: &[u8]) -> CommandResult {
    if name.len() > MAX_CHANNEL_BYTES {
        return exceed(format!("ERR a channel may take at most {MAX_CHANNEL_BYTES} bytes"));
    }
    Ok(())
}

fn publish(txn: &mut CommandTxn, args: RequestArgs, origin: MessageOrigin) -> CommandResult {
    let (channel, payload) = (&args[1], &args[2]);
    check_channel(channel)?;
    if payload.len() > MAX_MESSAGE_BYTES {
        return exceed(format!("ERR a message may take at most {MAX_MESSAGE_BYTES} bytes"));
    }
    txn.meter.charge_memory(MESSAGE_OVERHEAD_BYTES + channel.len() + payload.len())?;
    let message = Message::new(origin, channel, payload);
    let pubsub = &mut txn.keys.observers.pubsub;
    if pubsub.is_quiet {
        return exceed(crate::gateway_link::UNDECLARED);
    }
    let mut subscribers = 0;
    let matching_ns =
        pubsub.subscriptions.match_channel(message.kind(), channel, |_, _| subscribers += 1);
    // A shard subscription stays at its node when its slot moves. Redis counts every subscriber of a shard channel.
    if origin == MessageOrigin::Sharded {
        subscribers += pubsub.listed.borrow().members(ShardChannel, channel).len();
    }
    txn.meter.charge(CHANNEL_NS + matching_ns + subscribers * SUBSCRIBER_NS)?;
    pubsub.stage(message);
    txn.reply.count(subscribers);
    Ok(())
}

fn subscribe(context: &mut RequestContext, args: RequestArgs, kind: TopicKind) -> CommandResult {
    let (command, names) = (context.shared.table.resolve(args)?, args.skip(1));
    check_amount(context, names)?;
    for name in names.iter() {
        if kind == Pattern { GlobPattern::new(name).map(drop) } else { check_channel(name) }?;
    }
    match command.slot(args)? {
        // Few libraries follow a redirection of a subscriber, and any node can carry a channel.
        Some(slot) if context.host.is_front_of(slot) => {}
        // An empty transaction sends the client to the slot's owner.
        slot @ Some(_) => context.transact(slot, |_| Ok(()))?,
        None => context.await_map()?,
    }
    // A node that takes no messages cannot be sure of getting any. One that has stopped closes its clients anyway.
    if let Some(error) = context.host.publish_refusal().filter(|_| !context.host.has_stopped()) {
        return fail(error);
    }
    let pubsub = &mut context.shared.observers.pubsub;
    let mut count = pubsub.subscriptions.reported_count(context.client, kind);
    // No transaction has so many names, so this request can yield.
    let are_new = if names.len() > MAX_NAMES_IN_TRANSACTION {
        let are_new = pubsub.subscriptions.subscribe_in_slices(context.client, kind, names);
        Some(are_new.ok_or(CommandFailure::Yield)?)
    } else {
        None
    };
    for (index, name) in names.iter().map(TopicName::from).enumerate() {
        if let Some(are_new) = &are_new {
            count += usize::from(are_new[index]);
        } else {
            pubsub.subscriptions.subscribe(context.client, kind, &name);
            count = pubsub.subscriptions.reported_count(context.client, kind);
        }
        write_change(&mut context.reply, command.name, Some(&name), count);
        pubsub.actions.push(PubSubAction::Confirm(kind, name));
    }
    Ok(())
}

fn unsubscribe(context: &mut RequestContext, args: RequestArgs, kind: TopicKind) -> CommandResult {
    let (verb, client) = (context.shared.table.resolve(args)?.name, context.client);
    if args.len() == 1 {
        return unsubscribe_all(context, verb, kind);
    }
    check_amount(context, args.skip(1))?;
    let subscriptions = &mut context.shared.observers.pubsub.subscriptions;
    for name in args.skip(1).iter() {
        subscriptions.unsubscribe(client, kind, name);
        let count = subscriptions.reported_count(client, kind);
        write_change(&mut context.reply, verb, Some(name), count);
    }
    Ok(())
}

fn unsubscribe_all(context: &mut RequestContext, verb: &str, kind: TopicKind) -> CommandResult {
    let subscriptions = &mut context.shared.observers.pubsub.subscriptions;
    let mut count = subscriptions.reported_count(context.client, kind);
    if subscriptions.count_of(context.client, kind) == 0 {
        write_change(&mut context.reply, verb, None, count);
    }
    for name in subscriptions.topics_of(context.client, kind) {
        count -= 1;
        write_change(&mut context.reply, verb, Some(name), count);
        context.meter.check_reply(&context.reply)?;
        context.meter.charge(CHANNEL_NS + name.len())?;
    }
    subscriptions.unsubscribe_all(context.client, kind);
    Ok(())
}

/// A change of subscriptions cannot be rolled back, so one that would take too much time or room must fail first.
fn check_amount(context: &RequestContext, names: RequestArgs) -> CommandResult {
    const MAX_FRAMING_BYTES: usize = 48;
    let bytes: usize = names.iter().map(<[u8]>::len).sum();
    if names.len() > MAX_NAMES || bytes > MAX_NAMES_BYTES {
        return fail(
            "ERR one command may name 25,000 channels, or 2 MiB of them; nothing was changed",
        );
    }
    context.meter.check_size(bytes + names.len() * MAX_FRAMING_BYTES)
}

/// A transaction may have to undo its changes of subscriptions, which takes a copy of all that its client has.
/// So those count too, with the `names` of all its commands.
pub fn check_amount_in_transaction<'a>(
    context: &'a RequestContext,
    names: impl Iterator<Item = &'a [u8]>,
) -> CommandResult {
    let subscriptions = &context.shared.observers.pubsub.subscriptions;
    let present =
        TopicKind::ALL.into_iter().flat_map(|kind| subscriptions.topics_of(context.client, kind));
    let lengths = present.map(|it| it.len()).chain(names.map(<[u8]>::len));
    let (count, bytes) = lengths
        .take(MAX_NAMES_IN_TRANSACTION + 1)
        .fold((0, 0), |(count, bytes), length| (count + 1, bytes + length));
    if count > MAX_NAMES_IN_TRANSACTION || bytes > MAX_NAMES_BYTES {
        return fail(
            "ERR a transaction may change subscriptions only if it and its connection have 10,000 channels or fewer, of 2 MiB in all; nothing was changed",
        );
    }
    Ok(())
}

/// Whether a request may add subscriptions, by itself or as a transaction.
#[cold]
pub fn adds_subscriptions(context: &mut RequestContext, command: &CommandSpec) -> bool {
    let adds = |it: &CommandSpec| matches!(it.name, "subscribe" | "psubscribe" | "ssubscribe");
    match &context.session().queue {
        Some(queue) if command.name == "exec" => queue.iter().any(|(it, _)| adds(it)),
        _ => adds(command),
    }
}

/// Deals with a subscriber's request, unless it may run as usual. In RESP2 a subscriber takes whatever it
/// reads for a message, so it may send little else.
#[cold]
pub fn intercept_while_subscribed(
    context: &mut RequestContext,
    command: &CommandSpec,
    args: RequestArgs,
) -> Option<CommandResult> {
    Some(match command.name {
        _ if context.reply.protocol == resp::RespVersion::Resp3 => return None,
        name if name.ends_with("subscribe") || matches!(name, "quit" | "reset") => return None,
        "ping" if args.len() > 2 => wrong_arity("ping"),
        "ping" => {
            context.reply.bulks(&[&b"pong"[..], args.get(1).unwrap_or_default()]);
            context.meter.check_reply(&context.reply)
        }
        name => fail(format!(
            "ERR Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / \
             RESET are allowed in this context"
        )),
    })
}

fn list(txn: &mut CommandTxn, args: RequestArgs, kind: TopicKind) -> CommandResult {
    if args.len() > 3 {
        return fail(SYNTAX);
    }
    let text = args.get(2).unwrap_or(b"*");
    let (pattern, mut names) = (GlobPattern::new(text)?, Vec::new());
    let table = txn.keys.observers.pubsub.subscriptions.table();
    for (name, _) in table.names(kind, GlobPattern::literal_prefix(text)) {
        names.extend(pattern.matches(name, txn.meter)?.then_some(name));
    }
    txn.reply.array(names.len());
    names.into_iter().try_for_each(|name| {
        txn.reply.bulk(name);
        txn.meter.charge_reply_item(&txn.reply)
    })
}

fn count(txn: &mut CommandTxn, args: RequestArgs, kind: TopicKind) -> CommandResult {
    let table = txn.keys.observers.pubsub.subscriptions.table();
    txn.reply.array(2 * args.skip(2).len());
    for name in args.skip(2).iter() {
        txn.meter.charge(CHANNEL_NS + name.len())?;
        txn.reply.bulk(name);
        txn.reply.count(table.members(kind, name).len());
    }
    Ok(())
}

/// Redisson 3 ends a shard subscription when its slot moves, and then fails to make it again, which leaves its
/// local caches stale for good. If its probe fails it uses plain channels, which cost no more here (journal/902).
fn count_in_shards(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if args.len() == 3 && &args[2] == b"0" {
        return fail("ERR this is Redisson's probe, and Redisson should use plain channels here");
    }
    count(txn, args, ShardChannel)
}

fn count_patterns(txn: &mut CommandTxn, _: RequestArgs) -> CommandResult {
    txn.reply.count(txn.keys.observers.pubsub.subscriptions.table().count(Pattern));
    Ok(())
}
