//! `ACL`: who the users are, and what they have been denied. Only their file changes them.

use resp::{ReplyWriter, RequestArgs};

use super::introspection::help;
use crate::acl::{AclRights, DenialReason};
use crate::arg::ArgExt;
use crate::category::{CATEGORY_NAMES, Category};
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::request::CommandFlag::{Fast, NoMulti};
use crate::request::{CommandSpec, RequestContext, container, missing_right, node};

pub const COMMANDS: &[CommandSpec] = &[container("acl", SUBCOMMANDS, "Describes the users.")];

const FROM_FILE_NOTE: &str = "Users come from `--acl-file`, which each node reloads by itself.";

const SUBCOMMANDS: &[CommandSpec] = &[
    node("acl|whoami", 2, &[], whoami, "Returns the connection's user."),
    node("acl|cat", -2, &[], cat, "Names the categories, or the commands in one.")
        .with_difference("`@fast` and `@slow` describe Stripewell."),
    node("acl|users", 2, &[], users, "Names the users.").admin(),
    node("acl|list", 2, &[], list, "Returns each user's rules.").admin(),
    node("acl|getuser", 3, &[], getuser, "Describes a user.").admin(),
    node("acl|dryrun", -4, &[], dryrun, "Tells whether a user may make a request.").admin(),
    node(
        "acl|log",
        -2,
        &[NoMulti],
        log,
        "Returns what this node has lately denied, or forgets it.",
    )
    .admin()
    .with_difference(
        "`client-info` has only the connection's id and, while it is open, its address.",
    ),
    // The `Fast` flag keeps its passwords out of the slow log.
    node("acl|setuser", -3, &[Fast], from_file, "Fails.").admin().with_difference(FROM_FILE_NOTE),
    node("acl|deluser", -3, &[], from_file, "Fails.").admin().with_difference(FROM_FILE_NOTE),
    node("acl|load", 2, &[], from_file, "Fails.").admin().with_difference(FROM_FILE_NOTE),
    node("acl|help", 2, &[], help, "Lists the subcommands."),
];

fn from_file(_: &mut RequestContext, _: RequestArgs) -> CommandResult {
    fail(
        "ERR to change users, edit the --acl-file of every node: each reloads it in about a second",
    )
}

fn whoami(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.bulk(context.shared.sessions[&context.client].user_name());
    Ok(())
}

fn cat(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let names: Vec<_> = match args.len() {
        2 => CATEGORY_NAMES.iter().map(|(_, name)| *name).collect(),
        3 => {
            let category = Category::named(&args[2])
                .ok_or_else(|| format!("ERR Unknown category '{}'", args[2].excerpt()))?;
            let all = context.shared.table.all_with_subcommands();
            let callable = all.filter(|it| it.subcommands.is_empty() || it.accepts_arity(1));
            callable.filter(|it| it.categories.contains(category)).map(|it| it.name).collect()
        }
        _ => return fail(SYNTAX),
    };
    context.reply.bulks(&names);
    Ok(())
}

fn users(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.bulks(&context.shared.access.users.iter().map(|it| &it.name).collect::<Vec<_>>());
    Ok(())
}

fn list(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let users = context.shared.access.users.iter();
    context.reply.array(users.len());
    for user in users {
        context.reply.bulk(user.describe());
        context.meter.charge_reply_item(&context.reply)?;
    }
    Ok(())
}

fn getuser(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let reply = &mut context.reply;
    let Some(user) = context.shared.access.users.get(&args[2]) else {
        reply.null();
        return Ok(());
    };
    reply.map(6);
    reply.key("flags").set(user.flags().len());
    user.flags().iter().for_each(|flag| reply.bulk(flag));
    reply.key("passwords").bulks(&user.passwords_in_hex());
    describe_rights(reply, &user.rights);
    reply.key("selectors").array(user.selectors.len());
    for selector in &user.selectors {
        reply.map(3);
        describe_rights(reply, selector);
    }
    Ok(())
}

fn describe_rights(reply: &mut ReplyWriter, rights: &AclRights) {
    reply.key("commands").bulk(rights.command_rules.join(" "));
    reply.key("keys").bulk(rights.key_rules().join(" "));
    reply.key("channels").bulk(rights.channel_rules().join(" "));
}

fn dryrun(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let user = context.shared.access.users.get(&args[2]);
    let user = user.ok_or_else(|| format!("ERR User '{}' not found", args[2].excerpt()))?;
    let request = args.skip(3);
    match missing_right(user, context.shared.table.resolve(request)?, request, context.meter)? {
        None => context.reply.ok(),
        Some((reason @ (DenialReason::Key | DenialReason::Channel), name)) => {
            let what = reason.name();
            context
                .reply
                .bulk(format!("This user has no permissions to access the '{name}' {what}"));
        }
        Some((_, name)) => {
            context.reply.bulk(format!("This user has no permissions to run the '{name}' command"));
        }
    }
    Ok(())
}

fn log(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let (entries, reply) =
        (&mut context.shared.access.denials.get_mut().entries, &mut context.reply);
    let most = match args.get(2) {
        _ if args.len() > 3 => return fail(SYNTAX),
        Some(word) if word.is_keyword("reset") => {
            entries.clear();
            reply.ok();
            return Ok(());
        }
        Some(word) => word.integer()?.max(0) as usize,
        None => 10,
    };
    reply.array(entries.len().min(most));
    for entry in entries.iter().take(most) {
        let age_s = context.now_us.saturating_sub(entry.unix_us) as f64 / 1e6;
        let address = context.shared.sessions.get(&entry.client).map_or("", |it| &it.address);
        reply.map(7);
        reply.key("count").integer(entry.count as i64);
        reply.key("reason").bulk(entry.denial.reason.name());
        reply.key("context").bulk(entry.denial.context.name());
        reply.key("object").bulk(&entry.denial.object);
        reply.key("username").bulk(&entry.denial.user);
        reply.key("age-seconds").double(&format!("{age_s:.3}"));
        reply.key("client-info").bulk(format!("id={} addr={address}", entry.client.0));
    }
    Ok(())
}
