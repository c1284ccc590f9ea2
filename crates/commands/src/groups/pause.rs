//! `CLIENT PAUSE`: holds this node's requests, or only its writes, for a time.

use std::time::Duration;

use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::category::Category;
use crate::failure::{CommandResult, fail};
use crate::host::Hold;
use crate::request::{ClientPause, CommandFlag, CommandSpec, RequestContext};

pub fn pause(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let holds_reads = match args.get(3) {
        _ if args.len() > 4 => return fail(crate::failure::SYNTAX),
        Some(mode) if mode.is_keyword("write") => false,
        Some(mode) if !mode.is_keyword("all") => {
            return fail("ERR CLIENT PAUSE mode must be WRITE or ALL");
        }
        _ => true,
    };
    let time_ms =
        args[2].integer().or_else(|_| fail("ERR timeout is not an integer or out of range"))?;
    let time_ms = u64::try_from(time_ms).or_else(|_| fail("ERR timeout is negative"))?;
    let now = context.host.now();
    let mut pause =
        ClientPause { until: now + Duration::from_millis(time_ms).min(LONGEST_PAUSE), holds_reads };
    // As in Redis, a second pause never shortens or weakens the first.
    if let Some(former) = context.shared.pause.filter(|former| now < former.until) {
        pause.until = pause.until.max(former.until);
        pause.holds_reads |= former.holds_reads;
    }
    context.shared.set_pause(Some(pause));
    context.reply.ok();
    Ok(())
}

/// This only keeps the clock's arithmetic from overflowing.
const LONGEST_PAUSE: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

pub fn unpause(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.shared.set_pause(None);
    context.reply.ok();
    Ok(())
}

/// Whether a pause holds this request. If so, the node offers it again later.
#[cold]
pub fn is_held_by_pause(context: &mut RequestContext, command: &CommandSpec) -> bool {
    let now = context.host.now();
    context.shared.set_pause(context.shared.pause.filter(|pause| now < pause.until));
    let Some(pause) = context.shared.pause else { return false };
    // The operator's commands and an import must get through, and a scan that has begun must not be left half done.
    let session = context.session();
    if command.has_flag(CommandFlag::NoAuth)
        || command.name.starts_with("stripewell|")
        || session.scan.is_some()
    {
        return false;
    }
    let queue = session.queue.as_ref().filter(|_| command.name == "exec");
    let writes =
        may_write(command) || queue.is_some_and(|queue| queue.iter().any(|(it, _)| may_write(it)));
    (writes || pause.holds_reads) && context.host.hold(Hold::Pause(pause.until))
}

fn may_write(command: &CommandSpec) -> bool {
    let runs_script =
        command.categories.contains(Category::Scripting) && command.name.starts_with("eval");
    command.has_flag(CommandFlag::Write)
        || (runs_script && !command.has_flag(CommandFlag::Read))
        || command.name.ends_with("publish")
}
