//! `FUNCTION`. Libraries are in the map, so a change holds for the whole cluster (journal/3851).
//!
//! A client sends each change to every master. So a request says what the libraries should come to, and succeeds once
//! this node's map shows that, whichever node has brought it about.

use std::collections::BTreeMap;

use cluster::{ClusterConfig, FunctionLibraries, FunctionLibrary, LibraryChange, LibraryFunction};
use lua::RegisteredFunction;
use resp::{ReplyWriter, RequestArgs};

use super::introspection::help;
use super::scripting::kill;
use crate::arg::ArgExt;
use crate::category::Category::Write;
use crate::failure::{CommandFailure, CommandResult, NOT_FORMED, fail};
use crate::function_index::MAX_NAME_BYTES;
use crate::glob::GlobPattern;
use crate::host::Hold;
use crate::request::CommandFlag::NoMulti;
use crate::request::{CommandSpec, RequestContext, container, node};
use crate::script_runner;
use crate::script_source::LibrarySource;

pub const COMMANDS: &[CommandSpec] =
    &[container("function", SUBCOMMANDS, "Manages the cluster's libraries of functions.")];

const FOR_ALL_SHARDS: &[&str] = &["request_policy:all_shards", "response_policy:all_succeeded"];
/// In the order in which Redis lists them.
const FLAGS: [&str; 5] =
    ["no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"];
/// Twice what all of a cluster's libraries may take.
const MAX_PAYLOAD_BYTES: usize = 512 << 10;
const UNCONFIRMED: &str = "UNCERTAIN no controller has confirmed the change, which may yet take effect: see `stripewell status`";

#[rustfmt::skip]
const SUBCOMMANDS: &[CommandSpec] = &[
    node("function|load", -3, &[NoMulti], load, "Adds or replaces a library, in the whole cluster.")
        .category(Write).tips(FOR_ALL_SHARDS)
        .with_difference("Needs no `REPLACE` if the cluster has the very same text. See [what holds for functions](#what-holds-for-functions)."),
    node("function|delete", 3, &[NoMulti], delete, "Deletes a library, in the whole cluster.")
        .category(Write).tips(FOR_ALL_SHARDS)
        .with_difference("Also succeeds for any of the last 64 libraries that were deleted."),
    node("function|flush", -2, &[NoMulti], flush, "Deletes every library.").category(Write).tips(FOR_ALL_SHARDS),
    node("function|restore", -3, &[NoMulti], restore, "Loads the libraries that `FUNCTION DUMP` has given, here or in Redis.")
        .category(Write).tips(FOR_ALL_SHARDS),
    node("function|dump", 2, &[], dump, "Returns all libraries, for `FUNCTION RESTORE`."),
    node("function|list", -2, &[], list, "Describes the libraries."),
    node("function|stats", 2, &[], stats, "Counts the libraries and their functions.")
        .tips(&["request_policy:all_shards", "response_policy:special"])
        .with_difference("Never shows a running function."),
    node("function|kill", 2, &[], kill, "The same as `SCRIPT KILL`.")
        .tips(&["request_policy:all_shards", "response_policy:one_succeeded"]),
    node("function|help", 2, &[], help, "Lists the subcommands."),
];

/// What becomes of the libraries that the cluster has, when others are loaded.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LoadPolicy {
    /// They all stay.
    Append,
    /// Those with other names stay.
    Replace,
    Flush,
}

fn load(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let options = args.slice(2..args.len() - 1);
    if let Some(unknown) = options.iter().find(|word| !word.is_keyword("replace")) {
        return fail(format!("ERR Unknown option given: {}", unknown.excerpt()));
    }
    let (name, library) = build_library(context, &args[args.len() - 1])?;
    let policy = if options.is_empty() { LoadPolicy::Append } else { LoadPolicy::Replace };
    install(context, [(name.clone(), library)].into(), policy)?;
    context.reply.bulk(name);
    Ok(())
}

fn restore(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let policy = match args.get(3) {
        _ if args.len() > 4 => {
            return fail(
                "ERR unknown subcommand or wrong number of arguments for 'restore'. Try FUNCTION HELP.",
            );
        }
        None => LoadPolicy::Append,
        Some(word) if word.is_keyword("append") => LoadPolicy::Append,
        Some(word) if word.is_keyword("replace") => LoadPolicy::Replace,
        Some(word) if word.is_keyword("flush") => LoadPolicy::Flush,
        Some(_) => {
            return fail(
                "ERR Wrong restore policy given, value should be either FLUSH, APPEND or REPLACE.",
            );
        }
    };
    if args[2].len() > MAX_PAYLOAD_BYTES {
        return fail(
            "ERR the payload has more than a cluster's libraries may take; nothing was changed",
        );
    }
    let texts = rdb::read_libraries(&args[2], MAX_PAYLOAD_BYTES).map_err(|error| match error {
        rdb::RdbError::WrongChecksum => "ERR DUMP payload version or checksum are wrong".to_owned(),
        error => format!("ERR the payload cannot be read: {error}"),
    })?;
    let mut libraries = BTreeMap::new();
    for text in &texts {
        let (name, library) = build_library(context, text)?;
        if libraries.insert(name.clone(), library).is_some() {
            return fail(format!("ERR Library '{name}' already exists"));
        }
    }
    install(context, libraries, policy)?;
    context.reply.ok();
    Ok(())
}

fn flush(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    if args.len() > 3 {
        return fail(
            "ERR unknown subcommand or wrong number of arguments for 'flush'. Try FUNCTION HELP.",
        );
    }
    if args.get(2).is_some_and(|mode| !mode.is_keyword("sync") && !mode.is_keyword("async")) {
        return fail("ERR FUNCTION FLUSH only supports SYNC|ASYNC option");
    }
    install(context, BTreeMap::new(), LoadPolicy::Flush)?;
    context.reply.ok();
    Ok(())
}

fn delete(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let libraries = context.libraries()?;
    let is_named = |name: &&String| name.as_bytes() == &args[2];
    let deleted = Vec::from_iter(libraries.by_name.keys().find(is_named).cloned());
    if deleted.is_empty() && !libraries.deleted_names.iter().any(|name| is_named(&name)) {
        return fail("ERR Library not found");
    }
    await_change(
        context,
        LibraryChange { revision: libraries.revision, deleted, loaded: BTreeMap::new() },
    )?;
    context.reply.ok();
    Ok(())
}

/// Succeeds once the map has all the `loaded` libraries, and none that the `policy` rules out.
fn install(
    context: &mut RequestContext,
    mut loaded: BTreeMap<String, FunctionLibrary>,
    policy: LoadPolicy,
) -> CommandResult {
    let libraries = context.libraries()?;
    let others = libraries.by_name.keys().filter(|name| !loaded.contains_key(*name));
    let deleted = others.filter(|_| policy == LoadPolicy::Flush).cloned().collect();
    loaded.retain(|name, new| libraries.by_name.get(name).is_none_or(|old| old.code != new.code));
    let replaced = loaded.keys().find(|name| libraries.by_name.contains_key(*name));
    if let Some(name) = replaced.filter(|_| policy == LoadPolicy::Append) {
        return fail(format!("ERR Library '{name}' already exists"));
    }
    await_change(context, LibraryChange { revision: libraries.revision, deleted, loaded })
}

/// Unless nothing is left of the `change`, asks for it and has the request wait for the next map.
fn await_change(context: &mut RequestContext, change: LibraryChange) -> CommandResult {
    if change.deleted.is_empty() && change.loaded.is_empty() {
        return Ok(());
    }
    let map = context.host.map().ok_or(NOT_FORMED)?;
    if map.settings.cluster_version < FunctionLibraries::VERSION {
        return fail(format!("ERR {}", ClusterConfig::NEEDS_UPGRADE));
    }
    map.libraries.changed_by(&change).map_err(|why| format!("ERR {why}"))?;
    if !context.host.hold(Hold::Map) {
        return fail(UNCONFIRMED);
    }
    context.shared.wanted_libraries = Some(change);
    Err(CommandFailure::Wait)
}

/// Compiles a library's text and runs its body. Also returns its name.
fn build_library(
    context: &mut RequestContext,
    text: &[u8],
) -> CommandResult<(String, FunctionLibrary)> {
    let name = parse_name(LibrarySource::parse(text)?.name)?;
    let mut registered = Vec::new();
    context
        .transact(None, |txn| script_runner::list_functions(text, txn).map(|it| registered = it))?;
    if registered.is_empty() {
        return fail("ERR No functions registered");
    }
    let functions = registered.iter().map(describe).collect::<CommandResult<_>>()?;
    Ok((name, FunctionLibrary { code: text.to_vec(), functions }))
}

fn parse_name(name: &[u8]) -> CommandResult<String> {
    if name.is_empty() || !name.iter().all(|byte| byte.is_ascii_alphanumeric() || (*byte == b'_')) {
        return fail(
            "ERR Library names can only contain letters, numbers, or underscores(_) and must be at least one character long",
        );
    }
    if name.len() > MAX_NAME_BYTES {
        return fail(format!(
            "ERR the name of a library or a function may take at most {MAX_NAME_BYTES} bytes"
        ));
    }
    Ok(String::from_utf8_lossy(name).into_owned())
}

fn describe(function: &RegisteredFunction) -> CommandResult<LibraryFunction> {
    if !function.flags.iter().all(|given| FLAGS.iter().any(|flag| given.is_keyword(flag))) {
        return fail("ERR Error registering functions: ERR unknown flag given");
    }
    let is_given = |flag: &&str| function.flags.iter().any(|given| given.is_keyword(flag));
    Ok(LibraryFunction {
        name: parse_name(&function.name)?,
        description: function
            .description
            .as_ref()
            .map(|text| String::from_utf8_lossy(text).into_owned()),
        flags: FLAGS.into_iter().filter(is_given).map(String::from).collect(),
    })
}

fn dump(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let libraries = context.libraries()?;
    context.reply.bulk(rdb::dump_libraries(libraries.by_name.values().map(|it| &it.code[..])));
    Ok(())
}

fn list(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let (mut with_code, mut pattern, mut words) = (false, None, args.skip(2).iter());
    while let Some(word) = words.next() {
        if !with_code && word.is_keyword("withcode") {
            with_code = true;
        } else if pattern.is_none() && word.is_keyword("libraryname") {
            pattern = Some(
                words.next().ok_or("ERR library name argument was not given")?.to_ascii_lowercase(),
            );
        } else {
            return fail(format!("ERR Unknown argument {}", word.excerpt()));
        }
    }
    let pattern = GlobPattern::new(pattern.as_deref().unwrap_or(b"*"))?;
    let (libraries, mut matching) = (context.libraries()?, Vec::new());
    for (name, library) in &libraries.by_name {
        if pattern.matches(name.to_ascii_lowercase().as_bytes(), context.meter)? {
            matching.push((name, library));
        }
    }
    context.reply.array(matching.len());
    for (name, library) in matching {
        write_library(&mut context.reply, name, library, with_code);
    }
    Ok(())
}

fn write_library(reply: &mut ReplyWriter, name: &str, library: &FunctionLibrary, with_code: bool) {
    reply.map(3 + usize::from(with_code));
    reply.key("library_name").bulk(name);
    reply.key("engine").bulk("LUA");
    reply.key("functions").array(library.functions.len());
    for function in &library.functions {
        reply.map(3);
        reply.key("name").bulk(&function.name);
        reply.key("description").optional_bulk(function.description.as_ref());
        reply.key("flags").set(function.flags.len());
        function.flags.iter().for_each(|flag| reply.simple(flag));
    }
    if with_code {
        reply.key("library_code").bulk(&library.code);
    }
}

fn stats(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.libraries()?;
    let (index, reply) = (&context.shared.scripts.get_mut().functions, &mut context.reply);
    reply.map(2);
    reply.key("running_script").null();
    reply.key("engines").map(1);
    reply.key("LUA").map(2);
    reply.key("libraries_count").count(index.libraries.by_name.len());
    reply.key("functions_count").count(index.function_count());
    Ok(())
}
