//! The operator's commands. Each finds a controller through any node, and sends it admin requests.

mod backup;
mod backup_source;
mod controller_client;
mod drain;
mod export;
mod flush;
mod import;
mod import_job;
mod init;
mod live_import;
mod loss;
mod memory_patience;
mod node_client;
mod progress;
mod rdb_paths;
mod report;
mod reshape;
mod restore;
mod restore_cancel;
mod restore_copies;
mod restore_trial;
mod safe_to_stop;
mod scrub;
mod set;
mod status;
mod switch;
mod top;

use std::io::{self, Write};
use std::process::ExitCode;

use ::status::Health;
use auth::{self, Credentials};
use controller_client::ControllerClient;
use runtime::settings::values;

/// What an operator can ask of a running cluster.
#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// Form a new, empty cluster of the nodes that are calling the controllers
    Init(init::InitArgs),
    /// Tell whether the data is safe, and how the cluster is doing
    Status(status::StatusArgs),
    /// List the worst clients, commands and keys of the cluster, and its memory by prefix
    Top(top::TopArgs),
    /// Check every page against its checksum and its parity, and repair what is wrong
    Scrub(scrub::ScrubArgs),
    /// Move every lane off a node, so that it can be stopped
    Drain(drain::DrainArgs),
    /// Exit with 0 only if these nodes can be restarted now, as in a rolling upgrade
    SafeToStop(safe_to_stop::SafeToStopArgs),
    /// Give up the keys of lanes that cannot be rebuilt, and serve their slots again, empty
    AcceptLoss(loss::AcceptLossArgs),
    /// Wait until every saved write is in the backup, or else list or verify backups
    Backup(Box<backup::BackupArgs>),
    /// Load a backup or RDB files into an empty cluster, or bring back the slots that are lost
    Restore(restore::RestoreArgs),
    /// Copy a running Redis or Valkey into this empty cluster, and follow its writes
    Import(Box<live_import::ImportArgs>),
    /// Move the clients from an import's source to this cluster, once both have the same keys
    CutOver(switch::CutOverArgs),
    /// Move the clients back to the source, with every write that they have made here
    GoBack(Box<switch::GoBackArgs>),
    /// Delete every key of the cluster
    Flush(flush::FlushArgs),
    /// Turn a backup into RDB files, for Redis or Valkey
    Export(export::ExportArgs),
    /// Change a setting of the running cluster
    Set(set::SetArgs),
}

/// How to reach the cluster.
#[derive(clap::Args)]
struct TargetArgs {
    /// The client address of any node
    #[arg(long, value_name = "HOST:PORT", value_parser = values::address)]
    at: Option<String>,
    /// Go straight to these controllers
    #[arg(long, value_name = "ADDRS", value_delimiter = ',', value_parser = values::address)]
    controller: Vec<String>,
    #[command(flatten)]
    auth: auth::CallerArgs,
}

/// Runs one command to its end.
pub fn run(command: OperatorCommand) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        match command {
            OperatorCommand::Init(args) => init::run(args).await,
            OperatorCommand::Status(args) => status::run(args).await,
            OperatorCommand::Top(args) => top::run(args).await,
            OperatorCommand::Scrub(args) => scrub::run(args).await,
            OperatorCommand::Drain(args) => drain::run(args).await,
            OperatorCommand::SafeToStop(args) => safe_to_stop::run(args).await,
            OperatorCommand::AcceptLoss(args) => loss::run(args).await,
            OperatorCommand::Backup(args) => backup::run(*args).await,
            OperatorCommand::Restore(args) => restore::run(args).await,
            OperatorCommand::Import(args) => live_import::run(*args).await,
            OperatorCommand::CutOver(args) => switch::cut_over(args).await,
            OperatorCommand::GoBack(args) => switch::go_back(*args).await,
            OperatorCommand::Flush(args) => flush::run(args).await,
            OperatorCommand::Export(args) => export::run(args).await,
            OperatorCommand::Set(args) => set::run(args).await,
        }
    });
    // A DNS look-up that timed out may still be running.
    runtime.shutdown_background();
    outcome
}

/// Whether the cluster of this controller has formed, and is protected.
pub async fn is_protected(controller: &str, credentials: &Credentials) -> anyhow::Result<bool> {
    let mut client = ControllerClient::new(vec![controller.to_owned()], credentials.clone());
    Ok(client.status().await?.health == Health::Protected)
}

/// Prints a line, and ignores a closed pipe, as when the output goes to `head`.
fn print_line(text: impl std::fmt::Display) {
    let _ = writeln!(io::stdout(), "{text}");
}
