//! Whether a user may make a request. A command is checked wherever it comes from: a client, the
//! queue of a transaction, or a script.

use resp::RequestArgs;

use super::{CommandFlag, CommandSpec};
use crate::acl::{AccessControl, AclUser, Denial, DenialContext, DenialReason};
use crate::arg::ArgExt;
use crate::category::Category;
use crate::failure::{CommandResult, fail};
use crate::meter::RequestMeter;

/// What `user` lacks to make a request: the command or a key, and its name.
pub fn missing_right(
    user: &AclUser,
    command: &CommandSpec,
    args: RequestArgs<'_>,
    meter: &RequestMeter,
) -> CommandResult<Option<(DenialReason, String)>> {
    if !user.may_run(command.id) && !command.has_flag(CommandFlag::NoAuth) {
        return Ok(Some((DenialReason::Command, command.name.to_owned())));
    }
    let writes = command.has_flag(CommandFlag::Write)
        || command.categories.contains(Category::Scripting) && !command.has_flag(CommandFlag::Read);
    for (index, key) in command.keys_in(args).enumerate() {
        let is_source = command.destination.is_some_and(|it| usize::from(it) != index);
        if !user.may_access(key, writes && !is_source, meter)? {
            return Ok(Some((DenialReason::Key, key.excerpt().into_owned())));
        }
    }
    Ok(None)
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
        (DenialContext::Script, _) => {
            "ERR The user executing the script can't run this command or subcommand".into()
        }
        (_, DenialReason::Key) => {
            "NOPERM this user has no permissions to access one of the keys used as arguments".into()
        }
        _ => format!("NOPERM this user has no permissions to run the '{}' command", command.name),
    }
}
