//! The table of commands, and how a request finds its command in it.

use std::ops::RangeFrom;

use resp::RequestArgs;
use rustc_hash::FxHashMap;

use super::{CommandFlag, CommandSpec};
use crate::arg::ArgExt;
use crate::category::Category;
use crate::failure::{CommandResult, fail, wrong_arity};
use crate::statistics::CommandId;
use crate::unsupported;

/// Commands that belong together.
pub struct CommandGroup {
    /// The group's heading in the manual.
    pub title: &'static str,
    /// The group's name in `COMMAND DOCS`.
    pub group: &'static str,
    pub parts: &'static [&'static [CommandSpec]],
}

impl CommandGroup {
    pub fn commands(&self) -> impl Iterator<Item = &'static CommandSpec> + use<> {
        self.parts.iter().copied().flatten()
    }
}

pub struct CommandTable {
    pub groups: &'static [CommandGroup],
    /// Copies of the declarations, with their numbers and categories filled in.
    commands: &'static [CommandSpec],
    by_name: FxHashMap<u128, &'static CommandSpec>,
}

impl CommandTable {
    /// A process makes one table, and never frees it.
    pub fn new(groups: &'static [CommandGroup]) -> Self {
        let mut ids = 0..;
        let declared = groups.iter().flat_map(|group| group.commands().map(move |it| (group, it)));
        let commands: Vec<_> = declared.map(|(group, it)| complete(it, group, &mut ids)).collect();
        let commands = &*commands.leak();
        let by_name = commands
            .iter()
            .map(|command| (pack_name(command.name.as_bytes()).expect("names are short"), command))
            .collect();
        Self { groups, commands, by_name }
    }

    /// Every command, without the subcommands.
    pub fn all(&self) -> impl Iterator<Item = &'static CommandSpec> + use<> {
        self.commands.iter()
    }

    /// Every command and subcommand, in the order of their numbers.
    pub fn all_with_subcommands(&self) -> impl Iterator<Item = &'static CommandSpec> + use<> {
        self.all().flat_map(|top| top.subcommands.iter().chain([top]))
    }

    /// The command or subcommand of a name such as `get` or `client|id`.
    pub fn find_by_full_name(&self, name: &[u8]) -> Option<&'static CommandSpec> {
        match name.iter().position(|byte| *byte == b'|') {
            Some(bar) => self.find(&name[..bar])?.find_subcommand(&name[bar + 1..]),
            None => self.find(name),
        }
    }

    #[inline]
    pub fn find(&self, name: &[u8]) -> Option<&'static CommandSpec> {
        self.by_name.get(&pack_name(name)?).copied()
    }

    /// The command or subcommand that a request names, if it has the right number of words.
    #[inline]
    pub fn resolve(&self, args: RequestArgs<'_>) -> CommandResult<&'static CommandSpec> {
        let Some(mut command) = self.find(&args[0]) else { return unknown(args) };
        if let ([_, ..], Some(name)) = (command.subcommands, args.get(1)) {
            command = command.find_subcommand(name).ok_or_else(|| {
                let container = command.name.to_uppercase();
                format!("ERR unknown subcommand '{}'. Try {container} HELP.", name.excerpt())
            })?;
        }
        if command.accepts_arity(args.len()) { Ok(command) } else { wrong_arity(command.name) }
    }
}

/// Numbers a command and its subcommands, and derives their categories.
fn complete(
    declared: &CommandSpec,
    group: &CommandGroup,
    ids: &mut RangeFrom<CommandId>,
) -> CommandSpec {
    let subcommands: Vec<_> =
        declared.subcommands.iter().map(|it| complete(it, group, ids)).collect();
    let of_group = Category::of_group(group.group);
    let derived = [
        of_group,
        // A script's rights are those of the commands that it calls.
        (declared.has_flag(CommandFlag::Read) && of_group != Some(Category::Scripting))
            .then_some(Category::Read),
        declared.has_flag(CommandFlag::Write).then_some(Category::Write),
        Some(if declared.has_flag(CommandFlag::Fast) { Category::Fast } else { Category::Slow }),
    ];
    let mut command = derived.into_iter().flatten().fold(*declared, CommandSpec::category);
    command.id = ids.next().expect("the range has no end");
    command.subcommands(subcommands.leak())
}

/// A name in lower case as one integer, which is quick to hash. A leading 1 marks the length of
/// any but the longest names, which therefore must not start with a 0 or a 1.
#[inline]
fn pack_name(name: &[u8]) -> Option<u128> {
    let push = |packed, byte: &u8| packed << 8 | u128::from(byte.to_ascii_lowercase());
    let fits = name.len() < size_of::<u128>() || name.len() == size_of::<u128>() && name[0] > 1;
    fits.then(|| name.iter().fold(1, push))
}

#[cold]
fn unknown<T>(args: RequestArgs<'_>) -> CommandResult<T> {
    let name = args[0].excerpt();
    if let Some(reason) = unsupported::explain_absence(&args[0]) {
        return fail(format!("ERR unknown command '{name}': {reason}"));
    }
    let mut quoted = String::new();
    for word in args.skip(1).iter() {
        let Some(room @ 1..) = 128usize.checked_sub(quoted.len()) else { break };
        quoted += &format!("'{}' ", word[..word.len().min(room)].excerpt());
    }
    fail(format!("ERR unknown command '{name}', with args beginning with: {quoted}"))
}
