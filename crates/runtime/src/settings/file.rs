//! The TOML file. A setting in a table such as `[node]` is for that command. One at the top is for
//! every command that has it, so a machine's nodes and its operators can share a file. `controller`
//! cannot stand there, since it names a table too. So operators take it from `[node]`.

use std::ffi::OsString;
use std::path::Path;

use anyhow::{Context, anyhow, bail};
use clap::{Arg, Command};
use toml::{Table, Value};

use super::{is_switch, setting_name};

/// One setting, as it would be given on the command line.
pub struct FileSetting {
    /// The flag that the setting stands for.
    pub id: clap::Id,
    /// The flag and its value.
    pub words: Vec<OsString>,
}

/// The settings in a file for the command called `name`.
pub fn read(path: &Path, program: &Command, name: &str) -> anyhow::Result<Vec<FileSetting>> {
    let text = crate::text_file::read(path)
        .with_context(|| format!("cannot read the settings in {}", path.display()))?;
    select(&text, program, name).with_context(|| format!("in {}", path.display()))
}

fn select(text: &str, program: &Command, name: &str) -> anyhow::Result<Vec<FileSetting>> {
    let command = program.find_subcommand(name).expect("the command was parsed");
    let (mut shared, mut own) = (Table::new(), Table::new());
    let file = parse(text)?;
    let nodes_controllers = file.get("node").and_then(|it| it.get("controller")).cloned();
    for (key, value) in file {
        match value {
            Value::Table(table) if key == name => own = table,
            // A line that is added at the end of a file lands in its last table.
            Value::Table(table) if let Some(other) = program.find_subcommand(&key) => {
                let is_astray =
                    |it: &&String| find(other, it).is_none() && find(command, it).is_some();
                if let Some(setting) = table.keys().find(is_astray) {
                    bail!("`{setting}` is not a setting of [{key}]: move it under [{name}]");
                }
            }
            Value::Table(_) => bail!("[{key}] names no command: use [node] or [controller]"),
            value if find(command, &key).is_some() => drop(shared.insert(key, value)),
            _ if program.get_subcommands().any(|other| find(other, &key).is_some()) => {}
            _ => return Err(unknown(command, &key)),
        }
    }
    shared.extend(own);
    let is_operator = find(command, "at").and(find(command, "controller")).is_some();
    if let Some(controllers) = nodes_controllers
        && is_operator
        && !shared.contains_key("at")
    {
        shared.entry("controller").or_insert(controllers);
    }
    let settings = shared.iter().map(|(key, value)| {
        let arg = find(command, key).ok_or_else(|| unknown(command, key))?;
        let words = words(arg, key, value).with_context(|| format!("{key} = {}", show(value)))?;
        Ok(FileSetting { id: arg.get_id().clone(), words })
    });
    settings.collect()
}

/// An error gives the line's number but not the line, which may be a misplaced secret.
fn parse(text: &str) -> anyhow::Result<Table> {
    text.parse().map_err(|error: toml::de::Error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        anyhow!("line {}: {}", before.split(|&byte| byte == b'\n').count(), error.message())
    })
}

fn find<'a>(command: &'a Command, key: &str) -> Option<&'a Arg> {
    command.get_arguments().find(|arg| setting_name(arg) == Some(key))
}

fn unknown(command: &Command, key: &str) -> anyhow::Error {
    if let "secret" | "password" = key {
        return anyhow!("`{key}` does not belong here: put it in a file, and set `{key}-file`");
    }
    let known: Vec<_> = command.get_arguments().filter_map(setting_name).collect();
    anyhow!("`{key}` is not a setting of `{}`, which has: {}", command.get_name(), known.join(", "))
}

fn words(arg: &Arg, key: &str, value: &Value) -> anyhow::Result<Vec<OsString>> {
    match (is_switch(arg), value) {
        (true, Value::Boolean(on)) => Ok(Vec::from_iter(on.then(|| format!("--{key}").into()))),
        (true, _) => bail!("write true or false"),
        (false, Value::Boolean(_))
            if !arg.get_possible_values().iter().any(|it| it.matches("true", false)) =>
        {
            bail!("it is no switch: give it a value in quotes, or leave it out")
        }
        (false, value) => {
            let word = OsString::from(format!("--{key}={}", show(value)));
            check(arg, key, &word)?;
            Ok(vec![word])
        }
    }
}

/// Tries the value alone, so that an error can name the file rather than a flag that nobody typed.
fn check(arg: &Arg, key: &str, word: &OsString) -> anyhow::Result<()> {
    let alone = Arg::new("value")
        .long(key.to_owned())
        .value_parser(arg.get_value_parser().clone())
        .value_delimiter(arg.get_value_delimiter());
    let tried = Command::new("").no_binary_name(true).arg(alone).try_get_matches_from([word]);
    tried.map(drop).map_err(|error| match std::error::Error::source(&error) {
        Some(reason) => anyhow!("{reason}"),
        None => anyhow!("{}", error.kind()),
    })
}

fn show(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Integer(number) => number.to_string(),
        Value::Float(number) => number.to_string(),
        Value::Boolean(on) => on.to_string(),
        Value::Array(values) => values.iter().map(show).collect::<Vec<_>>().join(","),
        Value::Datetime(_) | Value::Table(_) => format!("a {}", value.type_str()),
    }
}
