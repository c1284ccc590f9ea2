//! `stripewell manual`: everything that is written from the command line's own definition. The
//! release packs the manual pages and the completions, and `docs/reference/flags.md` is the third.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use clap::{Arg, Command};
use clap_complete::Shell;

const FLAGS_PREFACE: &str = "\
# Flags

<!-- Generated from the command line. To refresh: cargo xtask reference -->

A flag overrides the environment, where `--tls-key` is `STRIPEWELL_TLS_KEY`. That overrides the file of `--config`, where it is
`tls-key`, at the top or in a table named for the command. `bench`, confirmations and `--json` take flags alone.
";

/// Where to write.
#[derive(clap::Args, Debug)]
pub struct ManualArgs {
    /// The directory, which must exist
    dir: PathBuf,
}

/// Writes a manual page for each command, each shell's completions, and `flags.md`.
pub fn run(ManualArgs { dir }: ManualArgs, mut program: Command) -> anyhow::Result<()> {
    for shell in [Shell::Bash, Shell::Fish, Shell::Zsh] {
        clap_complete::generate_to(shell, &mut program.clone(), "stripewell", &dir)?;
    }
    clap_mangen::generate_to(program.clone(), &dir)?;

    program.build();
    let mut page = FLAGS_PREFACE.to_owned();
    describe_commands(&mut page, &program, "")?;
    Ok(fs::write(dir.join("flags.md"), page)?)
}

fn describe_commands(page: &mut String, parent: &Command, prefix: &str) -> std::fmt::Result {
    let is_shown = |command: &&Command| !command.is_hide_set() && command.get_name() != "help";
    for command in parent.get_subcommands().filter(is_shown) {
        let name = format!("{prefix}{}", command.get_name());
        writeln!(page, "\n## {name}\n\n{}.", command.get_about().unwrap_or_default())?;
        let args =
            command.get_arguments().filter(|arg| !arg.is_hide_set() && arg.get_id() != "help");
        let rows: String = args.map(row).collect();
        if !rows.is_empty() {
            write!(page, "\n|flag|meaning|\n|---|---|\n{rows}")?;
        }
        describe_commands(page, command, &format!("{name} "))?;
    }
    Ok(())
}

fn row(arg: &Arg) -> String {
    let mut meaning = arg.get_help().unwrap_or_default().to_string();
    if arg.get_action().takes_values() {
        let choices = arg.get_possible_values().into_iter().map(|it| it.get_name().to_owned());
        let defaults = arg.get_default_values().iter().map(|it| it.display().to_string());
        for (label, values) in
            [("one of", Vec::from_iter(choices)), ("default", defaults.collect())]
        {
            if !values.is_empty() {
                meaning += &format!(" [{label}: {}]", values.join(", "));
            }
        }
    }
    let [flag, meaning] = [arg.to_string(), meaning].map(|cell| cell.replace('|', "\\|"));
    format!("|`{flag}`|{meaning}|\n")
}
