//! `COMMAND`: the table, as clients read it to learn where keys are.

use resp::{ReplyWriter, RequestArgs};

use crate::arg::ArgExt;
use crate::category::Category;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::glob::GlobPattern;
use crate::request::{CommandFlag, CommandSpec, CommandTable, KeySpec, RequestContext, node};

pub const COMMANDS: &[CommandSpec] = &[node("command", -1, &[], info, "Describes every command.")
    .category(Category::Connection)
    .subcommands(SUBCOMMANDS)];

const SUBCOMMANDS: &[CommandSpec] = &[
    node("command|info", -2, &[], info, "Describes some commands.")
        .category(Category::Connection)
        .with_difference("Flags, categories and tips are fewer, and describe Stripewell."),
    node("command|count", 2, &[], count, "Counts the commands.").category(Category::Connection),
    node("command|list", -2, &[], list, "Names the commands.").category(Category::Connection),
    node("command|docs", -2, &[], docs, "Returns their summaries.")
        .category(Category::Connection)
        .with_difference("Does not describe arguments."),
    node("command|getkeys", -4, &[], getkeys, "Picks the keys out of a request.")
        .category(Category::Connection),
    node("command|help", 2, &[], help, "Lists the subcommands.").category(Category::Connection),
];

const FLAG_NAMES: &[(CommandFlag, &str)] = &[
    (CommandFlag::Write, "write"),
    (CommandFlag::Read, "readonly"),
    (CommandFlag::Grows, "denyoom"),
    (CommandFlag::NoScript, "noscript"),
    (CommandFlag::Fast, "fast"),
    (CommandFlag::NoAuth, "no_auth"),
    (CommandFlag::NoMulti, "no_multi"),
];

/// The `HELP` of any command that has subcommands.
pub fn help(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let container = context.shared.table.find(&args[0]).expect("its subcommand is running");
    context.reply.array(1 + 2 * container.subcommands.len());
    let name = container.name.to_uppercase();
    context
        .reply
        .simple(format!("{name} <subcommand> [<arg> [value] [opt] ...]. Subcommands are:"));
    for command in container.subcommands {
        context.reply.simple(command.name[name.len() + 1..].to_uppercase());
        context.reply.simple(format!("    {}", command.summary));
    }
    Ok(())
}

fn count(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.count(context.shared.table.all().count());
    Ok(())
}

fn list(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let mut commands: Vec<_> = context.shared.table.all_with_subcommands().collect();
    if args.len() > 2 {
        if args.len() != 5 || !args[2].is_keyword("filterby") {
            return fail(SYNTAX);
        }
        let wanted = args[4].to_ascii_lowercase();
        let pattern = GlobPattern::new(&wanted)?;
        match &args[3].to_ascii_lowercase()[..] {
            b"pattern" => {
                for command in std::mem::take(&mut commands) {
                    let matches = pattern.matches(command.name.as_bytes(), context.meter)?;
                    commands.extend(matches.then_some(command));
                }
            }
            b"aclcat" => commands.retain(|command| {
                Category::named(&wanted).is_some_and(|wanted| command.categories.contains(wanted))
            }),
            b"module" => commands.clear(),
            _ => return fail(SYNTAX),
        }
    }
    context.reply.bulks(&commands.iter().map(|command| command.name).collect::<Vec<_>>());
    Ok(())
}

fn getkeys(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let request = args.skip(2);
    context.shared.table.find(&request[0]).ok_or("ERR Invalid command specified")?;
    let command = context
        .shared
        .table
        .resolve(request)
        .or(fail("ERR Invalid number of arguments specified for command"))?;
    if command.keys == KeySpec::None || command.categories.contains(Category::PubSub) {
        return fail("ERR The command has no key arguments");
    }
    context.reply.bulks(&command.keys_in(request).collect::<Vec<_>>());
    Ok(())
}

/// The commands that `names` asks for, or all of them.
fn named(table: &CommandTable, names: RequestArgs) -> Vec<Option<&'static CommandSpec>> {
    if names.is_empty() {
        table.all().map(Some).collect()
    } else {
        names.iter().map(|name| table.find_by_full_name(name)).collect()
    }
}

fn info(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let commands = named(context.shared.table, args.skip(2));
    context.reply.array(commands.len());
    for command in commands {
        match command {
            Some(command) => write_info(command, &mut context.reply),
            None => context.reply.null(),
        }
        context.meter.charge_reply_item(&context.reply)?;
    }
    Ok(())
}

fn write_info(command: &CommandSpec, reply: &mut ReplyWriter) {
    reply.array(10);
    reply.bulk(command.name);
    reply.integer(command.arity.into());
    let flags =
        FLAG_NAMES.iter().filter(|(flag, _)| command.has_flag(*flag)).map(|(_, name)| *name);
    let is_movable = command.keys.count_index().is_some()
        || matches!(command.keys, KeySpec::Streams | KeySpec::OneAndStore);
    let movable = is_movable.then_some("movablekeys");
    let flags = flags.chain(command.categories.contains(Category::Blocking).then_some("blocking"));
    // redis-py looks for channels in the commands that have this flag.
    let pubsub = command.categories.contains(Category::PubSub).then_some("pubsub");
    write_statuses(&flags.chain(movable).chain(pubsub).collect::<Vec<_>>(), reply);
    key_range(command).into_iter().for_each(|number| reply.integer(number));
    reply.set(command.categories.names().count());
    command.categories.names().for_each(|name| reply.simple(format!("@{name}")));
    reply.set(command.tips.len());
    command.tips.iter().for_each(|tip| reply.bulk(tip));
    write_key_specs(command, reply);
    reply.array(command.subcommands.len());
    command.subcommands.iter().for_each(|subcommand| write_info(subcommand, reply));
}

fn write_statuses(names: &[&str], reply: &mut ReplyWriter) {
    reply.set(names.len());
    names.iter().for_each(|name| reply.simple(name));
}

/// The first key, the last, and the step between them.
fn key_range(command: &CommandSpec) -> [i64; 3] {
    match command.keys {
        KeySpec::None if command.has_flag(CommandFlag::RoutedByCursor) => [1, 1, 1],
        KeySpec::AllButLast => [1, -2, 1],
        KeySpec::AfterTimeout | KeySpec::Streams | KeySpec::None | KeySpec::Counted(_) => [0, 0, 0],
        KeySpec::OneAndStore | KeySpec::OneAndCounted => [1, 1, 1],
        KeySpec::At(index) => [index.into(), index.into(), 1],
        KeySpec::From(index) => [index.into(), -1, 1],
        KeySpec::Two => [1, 2, 1],
        KeySpec::Every(step) => [1, -1, step.into()],
    }
}

fn write_key_specs(command: &CommandSpec, reply: &mut ReplyWriter) {
    let ([first, last, step], count_index) = (key_range(command), command.keys.count_index());
    let has_streams = command.keys == KeySpec::Streams;
    reply.set(usize::from(first > 0) + usize::from(count_index.is_some() || has_streams));
    let is_channel = command.categories.contains(Category::PubSub);
    let access: &[_] = if is_channel || command.has_flag(CommandFlag::RoutedByCursor) {
        &["not_key"]
    } else if command.has_flag(CommandFlag::Read) {
        &["RO", "access"]
    } else {
        &["RW", "access", "update"]
    };
    let mut write_spec = |start: i64, kind: &str, search: &[(&str, i64)]| {
        reply.map(3);
        write_statuses(access, reply.key("flags"));
        if has_streams {
            reply.key("begin_search").map(2);
            reply.key("type").bulk("keyword");
            reply.key("spec").map(2);
            reply.key("keyword").bulk("STREAMS");
            reply.key("startfrom").integer(start);
        } else {
            write_search(reply.key("begin_search"), "index", &[("index", start)]);
        }
        write_search(reply.key("find_keys"), kind, search);
    };
    if first > 0 {
        let last = if last < 0 { last } else { last - first };
        write_spec(first, "range", &[("lastkey", last), ("keystep", step), ("limit", 0)]);
    }
    if has_streams {
        // The search starts behind the words that the command always has, but for a key and an id.
        let start = i64::from(command.arity.abs()) - 3;
        write_spec(start, "range", &[("lastkey", -1), ("keystep", 1), ("limit", 2)]);
    }
    if let Some(index) = count_index {
        write_spec(index.into(), "keynum", &[("keynumidx", 0), ("firstkey", 1), ("keystep", 1)]);
    }
}

fn write_search(reply: &mut ReplyWriter, kind: &str, spec: &[(&str, i64)]) {
    reply.map(2);
    reply.key("type").bulk(kind);
    reply.key("spec").map(spec.len());
    spec.iter().for_each(|(name, value)| reply.key(name).integer(*value));
}

fn docs(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let commands: Vec<_> =
        named(context.shared.table, args.skip(2)).into_iter().flatten().collect();
    context.reply.map(commands.len());
    for command in commands {
        let top = command.name.split('|').next();
        let mut groups = context.shared.table.groups.iter();
        let group = groups.find(|group| group.commands().any(|known| Some(known.name) == top));
        write_docs(command, group.expect("every command is in a group").group, &mut context.reply);
        context.meter.charge_reply_item(&context.reply)?;
    }
    Ok(())
}

fn write_docs(command: &CommandSpec, group: &str, reply: &mut ReplyWriter) {
    reply.key(command.name).map(if command.subcommands.is_empty() { 2 } else { 3 });
    reply.key("summary").bulk(command.summary);
    reply.key("group").bulk(group);
    if !command.subcommands.is_empty() {
        reply.key("subcommands").map(command.subcommands.len());
        command.subcommands.iter().for_each(|subcommand| write_docs(subcommand, group, reply));
    }
}
