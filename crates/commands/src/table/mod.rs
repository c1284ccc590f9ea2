//! Every command, and how a request finds its own.

mod command;
mod manual;
mod unsupported;

use std::sync::LazyLock;

pub use command::{
    CommandFlag, CommandHandler, CommandSpec, KeySpec, container, data, node, same_slot,
};
pub use manual::manual;
use resp::RequestArgs;
use rustc_hash::FxHashMap;

use crate::arg::ArgExt;
use crate::failure::{CommandResult, fail, wrong_arity};
use crate::groups::GROUPS;

/// Commands that belong together.
pub struct CommandGroup {
    /// Its heading in the manual.
    pub title: &'static str,
    /// Its group in `COMMAND DOCS`.
    pub group: &'static str,
    pub parts: &'static [&'static [CommandSpec]],
}

impl CommandGroup {
    pub fn commands(&self) -> impl Iterator<Item = &'static CommandSpec> + use<> {
        self.parts.iter().copied().flatten()
    }
}

static BY_NAME: LazyLock<FxHashMap<u128, &'static CommandSpec>> = LazyLock::new(|| {
    all()
        .map(|command| (pack(command.name.as_bytes()).expect("names are short"), command))
        .collect()
});

/// A name in lower case, as one number. The leading 1 keeps its length.
#[inline]
fn pack(name: &[u8]) -> Option<u128> {
    let push = |packed, byte: &u8| packed << 8 | u128::from(byte.to_ascii_lowercase());
    (name.len() < size_of::<u128>()).then(|| name.iter().fold(1, push))
}

/// Every command but the subcommands.
pub fn all() -> impl Iterator<Item = &'static CommandSpec> {
    GROUPS.iter().flat_map(CommandGroup::commands)
}

#[inline]
pub fn find(name: &[u8]) -> Option<&'static CommandSpec> {
    BY_NAME.get(&pack(name)?).copied()
}

pub fn find_subcommand(container: &CommandSpec, name: &[u8]) -> Option<&'static CommandSpec> {
    container
        .subcommands
        .iter()
        .find(|command| name.is_keyword(&command.name[container.name.len() + 1..]))
}

/// The command or subcommand that a request names, if it has the right number of words.
#[inline]
pub fn resolve(args: RequestArgs<'_>) -> CommandResult<&'static CommandSpec> {
    let Some(mut command) = find(&args[0]) else { return unknown(args) };
    if let ([_, ..], Some(name)) = (command.subcommands, args.get(1)) {
        command = find_subcommand(command, name).ok_or_else(|| {
            let container = command.name.to_uppercase();
            format!("ERR unknown subcommand '{}'. Try {container} HELP.", name.excerpt())
        })?;
    }
    if command.accepts_arity(args.len()) { Ok(command) } else { wrong_arity(command.name) }
}

#[cold]
fn unknown<T>(args: RequestArgs<'_>) -> CommandResult<T> {
    let name = args[0].excerpt();
    if let Some(what) = unsupported::feature_of(&args[0]) {
        return fail(format!("ERR unknown command '{name}': Stripewell has no {what}"));
    }
    let mut quoted = String::new();
    for word in args.skip(1).iter() {
        let Some(room @ 1..) = 128usize.checked_sub(quoted.len()) else { break };
        quoted += &format!("'{}' ", word[..word.len().min(room)].excerpt());
    }
    fail(format!("ERR unknown command '{name}', with args beginning with: {quoted}"))
}
