//! Settings come from a flag, else the environment, else a TOML file, else the default.
//!
//! Each is declared once, as a flag: `--peer-listen` is also `STRIPEWELL_PEER_LISTEN`, and
//! `peer-listen` in the file. All three pass the same checks.

mod file;
pub mod values;

use std::cmp::Ordering;
use std::ffi::OsString;
use std::path::PathBuf;

use anyhow::Context;
use clap::builder::BoolishValueParser;
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command, Parser, value_parser};

/// These commands take flags alone, so that a stray variable cannot alter a measurement.
const FLAGS_ONLY_COMMANDS: [&str; 1] = ["bench"];
/// These settings are flags alone too: a confirmation or an output format should not be inherited.
const FLAGS_ONLY_SETTINGS: &[&str] = &[
    "cancel",
    "cluster-is-gone",
    "count-on-compression",
    "delete-readable-keys",
    "drop-field-expiries",
    "finish",
    "json",
    "list",
    "lose-unsent-writes",
    "lost",
    "overwrite-source",
    "replace",
    "replace-copy",
    "resend",
    "silent-nodes-are-stopped",
    "skip-damaged",
    "skip-trial",
    "skip-unsupported",
    "trust-dates",
    "unverified-keys",
    "without",
    "yes",
];
/// What the name of every environment variable starts with.
pub const ENV_PREFIX: &str = "STRIPEWELL_";

/// The command line, with the other sources of each setting.
pub fn command<Cli: Parser>() -> Command {
    Cli::command().mut_subcommands(with_other_sources)
}

/// The command to run. A bad flag, or a call for help, ends the process.
pub fn parse<Cli: Parser>() -> anyhow::Result<Cli> {
    let (command, words) = gather::<Cli>(std::env::args_os().collect())?;
    Ok(Cli::from_arg_matches(&command.get_matches_from(words))?)
}

/// The settings that a child process would be given, by any source.
pub struct ChildSettings(ArgMatches);

impl ChildSettings {
    /// Reads those of a child that has this process's environment, and `words` after the program's name.
    pub fn read<Cli: Parser>(words: &[OsString]) -> anyhow::Result<Self> {
        let (command, words) = gather::<Cli>([&[OsString::new()], words].concat())?;
        let mut given = command.ignore_errors(true).try_get_matches_from(words)?;
        Ok(Self(given.remove_subcommand().context("the child has no command")?.1))
    }

    /// A setting's value, unless it is left to its default.
    pub fn get<T: Clone + Send + Sync + 'static>(&self, id: &str) -> Option<T> {
        self.0.get_one(id).filter(|_| is_given(&self.0, id)).cloned()
    }
}

/// The command line with the file's settings added, and the parser for it.
fn gather<Cli: Parser>(mut words: Vec<OsString>) -> anyhow::Result<(Command, Vec<OsString>)> {
    let mut command = command::<Cli>();
    if let Ok(given) = command.clone().ignore_errors(true).try_get_matches_from(&words)
        && let Some((name, given)) = given.subcommand()
    {
        let outranked = outranked_target(&command, name, given);
        if let Some(id) = outranked {
            command = command.mut_subcommand(name, |it| it.mut_arg(id, |arg| arg.env(None)));
        }
        if let Ok(Some(path)) = given.try_get_one::<PathBuf>("config") {
            let inner = given.subcommand();
            let program = with_inner_settings(&command, name, inner.map(|it| it.0));
            let is_overridden = |id: &str| {
                let mut matches = inner.map(|it| it.1).into_iter().chain([given]);
                matches.any(|it| it.ids().any(|known| known == id) && is_given(it, id))
                    || outranked == Some(id)
                    || has_secret_in_environment(id)
            };
            let unset = file::read(path, &program, name)?
                .into_iter()
                .filter(|it| !is_overridden(it.id.as_str()));
            // The file's settings go ahead of any `--`, but behind an inner command, since some may be its own.
            let place = if inner.is_some() { words.len() } else { 2 };
            words.splice(place..place, unset.flat_map(|setting| setting.words));
        }
    }
    Ok((command, words))
}

/// The `program`, in which the command called `name` also has the settings of its `inner` command.
fn with_inner_settings(program: &Command, name: &str, inner: Option<&str>) -> Command {
    program.clone().mut_subcommand(name, |command| {
        let inner = inner.and_then(|inner| command.find_subcommand(inner));
        let settings = Vec::from_iter(inner.into_iter().flat_map(Command::get_arguments).cloned());
        command.args(settings)
    })
}

/// Whether `id` is the setting of a file, such as `--password-file`, whose secret is in a variable of its own.
fn has_secret_in_environment(id: &str) -> bool {
    let secret =
        id.strip_suffix("_file").filter(|it| it.ends_with("password") || it.ends_with("secret"));
    secret.and_then(|name| std::env::var_os(variable_of(name))).is_some_and(|it| !it.is_empty())
}

fn variable_of(name: &str) -> String {
    format!("{ENV_PREFIX}{}", name.to_uppercase().replace('-', "_"))
}

/// `at` and `controller` are two ways to name the cluster, and two sources may name two clusters. So they count as one
/// setting: if one comes from a stronger source than the other, this returns the other, which must be left unset.
fn outranked_target(program: &Command, name: &str, given: &ArgMatches) -> Option<&'static str> {
    let command = program.find_subcommand(name)?;
    let has = |id| command.get_arguments().any(|arg| arg.get_id() == id);
    let source = |id| has(id).then(|| given.value_source(id));
    match source("at")?.cmp(&source("controller")?) {
        Ordering::Greater => Some("controller"),
        Ordering::Less => Some("at"),
        Ordering::Equal => None,
    }
}

/// Whether `--name` is on this process's command line, and no file of settings is in use. A setting from any
/// other source is likely to be there at every later start too.
pub fn is_typed_without_config(name: &str) -> bool {
    let is_typed = |name: &str| {
        std::env::args_os().any(|word| {
            let word = word.to_string_lossy();
            word.strip_prefix("--").and_then(|flag| flag.split('=').next()) == Some(name)
        })
    };
    let has_config =
        is_typed("config") || std::env::var_os(format!("{ENV_PREFIX}CONFIG")).is_some();
    is_typed(name) && !has_config
}

fn is_given(given: &ArgMatches, id: &str) -> bool {
    given.value_source(id).is_some_and(|source| source != ValueSource::DefaultValue)
}

fn with_other_sources(command: Command) -> Command {
    if FLAGS_ONLY_COMMANDS.contains(&command.get_name()) {
        return command;
    }
    let config = Arg::new("config")
        .long("config")
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help_heading(None::<&str>)
        .help("A TOML file of settings, named as the flags are");
    // A command that passes the file on to its children declares the flag itself.
    let has_config = command.get_arguments().any(|arg| arg.get_id() == "config");
    let command = command.args((!has_config).then_some(config)).mut_args(with_variable);
    let command = command.mut_subcommands(|inner| inner.mut_args(with_variable));
    // The settings of `backup` are also those of `backup list`, and may be given after `list`.
    let has_inner_commands = command.has_subcommands();
    command.mut_args(|arg| arg.global(has_inner_commands)).after_help(
        "Each option can also be set in the environment: --tls-key is STRIPEWELL_TLS_KEY.\n\
         Flags override the environment, which overrides --config.",
    )
}

fn with_variable(arg: Arg) -> Arg {
    let Some(name) = setting_name(&arg) else { return arg };
    let variable = variable_of(name);
    let arg = arg.env(variable).hide_env(true);
    if is_switch(&arg) { arg.value_parser(BoolishValueParser::new()) } else { arg }
}

fn setting_name(arg: &Arg) -> Option<&str> {
    arg.get_long().filter(|name| !FLAGS_ONLY_SETTINGS.contains(name))
}

fn is_switch(arg: &Arg) -> bool {
    matches!(arg.get_action(), ArgAction::SetTrue)
}
