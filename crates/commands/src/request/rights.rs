//! Whether a user may make a request. A command is checked wherever it comes from: a client, the
//! queue of a transaction, or a script.

use resp::RequestArgs;

use super::{CommandFlag, CommandSpec};
use crate::acl::{
    AccessControl, AclRights, AclUser, Denial, DenialContext, DenialReason, KeyAccess,
};
use crate::arg::ArgExt;
use crate::category::Category;
use crate::failure::{CommandResult, fail};
use crate::meter::RequestMeter;
use crate::pubsub::TopicKind;

/// What `user` lacks to make a request: the command, a key or a channel, and its name.
pub fn missing_right(
    user: &AclUser,
    command: &CommandSpec,
    args: RequestArgs<'_>,
    meter: &RequestMeter,
) -> CommandResult<Option<(DenialReason, String)>> {
    let mut missing = missing_from(&user.rights, command, args, meter)?;
    for selector in &user.selectors {
        if missing.is_none() {
            break;
        }
        match missing_from(selector, command, args, meter)? {
            // As in Redis, a key is blamed if any set of rights allows the command.
            Some((DenialReason::Command, _)) => {}
            nearer => missing = nearer,
        }
    }
    Ok(missing)
}

fn missing_from(
    rights: &AclRights,
    command: &CommandSpec,
    args: RequestArgs<'_>,
    meter: &RequestMeter,
) -> CommandResult<Option<(DenialReason, String)>> {
    if !rights.may_run(command.id)
        && !command.has_flag(CommandFlag::NoAuth)
        && !command.has_flag(CommandFlag::Unrestricted)
    {
        return Ok(Some((DenialReason::Command, command.name.to_owned())));
    }
    if command.categories.contains(Category::PubSub) {
        return missing_channel(rights, command, args, meter);
    }
    let writes = command.has_flag(CommandFlag::Write)
        || (command.categories.contains(Category::Scripting)
            && !command.has_flag(CommandFlag::Read));
    for (index, key) in command.keys_in(args).enumerate() {
        let is_source = command.destination.is_some_and(|it| usize::from(it) != index);
        let is_allowed = if writes && !is_source {
            rights.may_access(key, KeyAccess::ReadWrite, meter)?
                || (shows_no_old_value(command, args, index)
                    && rights.may_access(key, KeyAccess::Write, meter)?)
        } else {
            rights.may_access(key, KeyAccess::Read, meter)?
        };
        if !is_allowed {
            return Ok(Some((DenialReason::Key, key.excerpt().into_owned())));
        }
    }
    Ok(None)
}

/// A shard channel is routed as a key is, but needs no right to any key. Anyone may unsubscribe.
fn missing_channel(
    rights: &AclRights,
    command: &CommandSpec,
    args: RequestArgs<'_>,
    meter: &RequestMeter,
) -> CommandResult<Option<(DenialReason, String)>> {
    let (kind, names) = match command.name {
        "publish" | "spublish" => (TopicKind::Channel, args.slice(1..2)),
        "subscribe" | "ssubscribe" => (TopicKind::Channel, args.skip(1)),
        "psubscribe" => (TopicKind::Pattern, args.skip(1)),
        _ => return Ok(None),
    };
    for name in names.iter() {
        if !rights.may_use_topic(kind, name, |work_ns| meter.charge(work_ns))? {
            return Ok(Some((DenialReason::Channel, name.excerpt().into_owned())));
        }
    }
    Ok(None)
}

/// Whether a write needs no right to read a key that it changes. A command that is not listed needs both.
fn shows_no_old_value(command: &CommandSpec, args: RequestArgs<'_>, key_index: usize) -> bool {
    const BLIND_WRITES: &str = "append del delifeq expire expireat hdel hexpire hexpireat hmset \
        hpersist hpexpire hpexpireat hset hsetex hsetnx mset msetnx persist pexpire pexpireat psetex \
        restore restore-asking sadd setex setnx setrange srem unlink zadd zrem zremrangebylex \
        zremrangebyrank zremrangebyscore linsert lpush lpushx lrem lset ltrim rpush rpushx xack xadd \
        xdel xgroup|create xgroup|createconsumer xgroup|delconsumer xgroup|destroy xgroup|setid xsetid \
        xtrim";
    match command.name {
        "set" => !args.iter().skip(3).any(|word| word.is_keyword("get")),
        "lmove" | "blmove" | "rpoplpush" | "brpoplpush" => key_index == 1,
        name => command.destination.is_some() || BLIND_WRITES.split(' ').any(|it| it == name),
    }
}

/// Fails, and logs the denial, unless the running request's user may run this command.
pub fn authorize(
    access: &AccessControl,
    command: &CommandSpec,
    args: RequestArgs<'_>,
    context: DenialContext,
    meter: &RequestMeter,
    unix_us: u64,
) -> CommandResult {
    let Some((client, user)) = &access.restricted_caller else { return Ok(()) };
    let Some((reason, object)) = missing_right(user, command, args, meter)? else { return Ok(()) };
    let denial = Denial { reason, context, object, user: user.name.clone() };
    access.denials.borrow_mut().record(denial, *client, unix_us);
    fail(error(reason, context, command))
}

#[cold]
fn error(reason: DenialReason, context: DenialContext, command: &CommandSpec) -> String {
    match (context, reason) {
        (DenialContext::Script, DenialReason::Key) => {
            "ERR The user executing the script can't access at least one of the keys mentioned in \
             the command arguments"
                .into()
        }
        (DenialContext::Script, DenialReason::Channel) => {
            "ERR The user executing the script can't publish to the channel mentioned in the command"
                .into()
        }
        (DenialContext::Script, _) => {
            "ERR The user executing the script can't run this command or subcommand".into()
        }
        (_, DenialReason::Key) => {
            "NOPERM this user has no permissions to access one of the keys used as arguments".into()
        }
        (_, DenialReason::Channel) => {
            "NOPERM this user has no permissions to access one of the channels used as arguments"
                .into()
        }
        _ => format!("NOPERM this user has no permissions to run the '{}' command", command.name),
    }
}
