//! Generates `docs/reference/commands.md` from the command table.

use crate::groups::COMMAND_TABLE;
use crate::request::{CommandFlag, CommandHandler, CommandSpec};
use crate::unsupported::ABSENT_FEATURES;

/// The manual of commands, in Markdown.
pub fn manual() -> String {
    let mut text = include_str!("preface.md").to_owned();
    for group in COMMAND_TABLE.groups {
        text += &format!("\n## {}\n\n", group.title);
        text += "| command | what it does | works in | how it differs from Redis |\n|---|---|---|---|\n";
        // DEBUG is in no release build.
        let released = group.commands().filter(|command| command.name != "debug");
        let mut commands: Vec<_> = released.flat_map(callable).collect();
        commands.sort_by_key(|command| command.name);
        text.extend(commands.into_iter().map(row));
    }
    text += "\n## Absent\n\nEach gets an error that starts `ERR unknown command` and says what to do instead. ";
    text += "So does any subcommand\nthat is not listed above, with `ERR unknown subcommand`.\n\n";
    text += "| Stripewell has no | commands | instead |\n|---|---|---|\n";
    text.extend(
        ABSENT_FEATURES.iter().map(|it| {
            format!("| {} | {} | {} |\n", it.name, it.commands.to_uppercase(), it.advice)
        }),
    );
    text
}

fn callable(command: &'static CommandSpec) -> impl Iterator<Item = &'static CommandSpec> {
    let alone = command.subcommands.is_empty() || command.accepts_arity(1);
    command.subcommands.iter().chain(alone.then_some(command))
}

fn row(command: &CommandSpec) -> String {
    let name = command.name.replace('|', " ").to_uppercase();
    let works_in = match command.handler {
        _ if command.has_flag(CommandFlag::NoMulti) || command.has_flag(CommandFlag::Unqueued) => {
            ""
        }
        CommandHandler::Data(_) if !command.has_flag(CommandFlag::NoScript) => "`MULTI`, scripts",
        _ => "`MULTI`",
    };
    format!(
        "| `{name}` | {} | {works_in} | {} |\n",
        command.summary,
        command.difference.unwrap_or("")
    )
}
