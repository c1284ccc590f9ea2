//! What a gateway needs to know of a request, to forward it.

use cluster::HashSlot;
use resp::RequestArgs;

use crate::arg::ArgExt;
use crate::category::Category;
use crate::failure::CommandFailure;
use crate::groups::COMMAND_TABLE;
use crate::left_keys::reach_of;
use crate::request::{CommandFlag, CommandHandler};
use crate::slot::slot_of;
use crate::wide_claims::WriteReach;

/// Where a request must go, and what may be done if it gets no answer.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// The command's name in lower case, with any subcommand after a `|`.
    pub name: &'static str,
    /// The slot of its first key.
    pub slot: Option<HashSlot>,
    /// Whether it has keys in other slots too.
    pub crosses_slots: bool,
    /// Whether it changes nothing and sends no message, and so may run twice.
    pub is_repeatable: bool,
    /// Whether it may wait for an element.
    pub may_block: bool,
    /// Whether it only reads or writes keys: it runs no script, sends no message and changes no connection.
    pub is_plain: bool,
}

impl Route {
    /// Whether one reply may answer all who send the request. Each client must get a random sample of its own.
    pub fn is_shareable(&self) -> bool {
        self.is_repeatable && !self.name.contains("rand")
    }
}

/// The route of a request, or the error that any node would give it.
pub fn route(args: RequestArgs<'_>) -> Result<Route, String> {
    let command = COMMAND_TABLE.resolve(args).map_err(|failure| match failure {
        CommandFailure::Reply(error) | CommandFailure::LimitExceeded(error) => error.into_owned(),
        _ => unreachable!("finding a command runs nothing"),
    })?;
    let mut slots = command.keys_in(args).map(slot_of);
    let slot = slots.next().or_else(|| (command.name == "spublish").then(|| slot_of(&args[1])));
    let is_in = |category| command.categories.contains(category);
    let has_effects = command.has_flag(CommandFlag::Write)
        || is_in(Category::Scripting)
        || (is_in(Category::PubSub) && !command.name.starts_with("pubsub"));
    let asks_to_block =
        || !is_in(Category::Stream) || args.iter().any(|word| word.is_keyword("block"));
    Ok(Route {
        name: command.name,
        slot,
        crosses_slots: slots.any(|other| Some(other) != slot),
        is_repeatable: !has_effects,
        may_block: is_in(Category::Blocking) && asks_to_block(),
        is_plain: matches!(command.handler, CommandHandler::Data(_))
            && !is_in(Category::Scripting)
            && !is_in(Category::PubSub),
    })
}

/// The keys that a request names, and what else it could change, if it may write.
pub fn written_keys<'a>(
    args: RequestArgs<'a>,
) -> Option<(impl Iterator<Item = &'a [u8]>, Option<WriteReach>)> {
    let command = COMMAND_TABLE.resolve(args).ok().filter(|command| command.may_write())?;
    Some((command.keys_in(args), reach_of(command, args)))
}
