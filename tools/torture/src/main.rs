//! The `torture` program, which `cargo xtask torture` builds and runs.

use std::process::ExitCode;

use clap::Parser;

/// Inject faults into a cluster under load, and check every answer for linearizability
#[derive(Parser)]
#[command(name = "torture", version)]
struct Cli {
    #[command(flatten)]
    args: stripewell_torture::TortureArgs,
}

fn main() -> ExitCode {
    let Cli { args } = Cli::parse();
    // After `prepare`, a panic in any client or checker ends the run, rather than its thread alone.
    runtime::process::prepare().and_then(|()| stripewell_torture::run(args)).unwrap_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        },
    )
}
