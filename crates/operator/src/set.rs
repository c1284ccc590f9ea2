//! `stripewell set`.

use std::process::ExitCode;

use anyhow::Context;
use clap::ValueEnum;
use cluster::{
    ClusterConfig, CompressionMode, ConfigChange, KeyEventScope, ProtocolVersion, RecordingLimit,
};
use controller::AdminRequest;
use runtime::settings::values;
use status::format;

use crate::progress::WaitArgs;
use crate::{TargetArgs, print_line, reshape};

#[derive(clap::Args)]
pub struct SetArgs {
    setting: SettingName,
    /// Such as 10+2 for the code, auto for the stripes, 200MiB for the rate, tight for compression, cluster for key events, 2 for the version, or rebuild for a lost rack
    #[arg(allow_negative_numbers = true)]
    value: String,
    /// Return once a change of the code or the stripes has begun, instead of following it
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    wait: WaitArgs,
    #[command(flatten)]
    target: TargetArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SettingName {
    /// The erasure code. The stripes are converted a few at a time, while the cluster serves
    Code,
    /// The number of stripes, or auto for what suits the present nodes. They are converted in the same way
    Stripes,
    /// The most that one node sends in a second for rebuilds, moves and scrubs
    RepairRate,
    /// How values are compressed: fast, tight or none. Stored values follow in the background
    Compress,
    /// Who hears the events of a key: the subscribers of its own node, or of the whole cluster
    KeyEvents,
    /// The protocol version of the whole cluster. Raising it ends an upgrade, and cannot be undone
    ClusterVersion,
    /// What to do when a rack or zone is lost and too few are left for a stripe: record what it misses, record-all whatever the memory, wait, or rebuild in the others
    LostRack,
    /// Which keys a full cluster evicts: noeviction, volatile-lru, volatile-ttl, volatile-random, allkeys-lru or allkeys-random
    MaxmemoryPolicy,
    /// Confines eviction to the keys that begin with one of these, such as 'page: feed:', or '*' for all keys
    MaxmemoryPrefixes,
    /// The seconds after which a node closes an idle client, or 0 for never
    Timeout,
    /// The microseconds from which a command goes into SLOWLOG, or -1 for never
    SlowlogLogSlowerThan,
    /// How many entries each node's SLOWLOG keeps
    SlowlogMaxLen,
}

pub async fn run(
    SetArgs { setting, value, no_wait, wait, target }: SetArgs,
) -> anyhow::Result<ExitCode> {
    let wait = (!no_wait).then_some(wait);
    let (request, confirmation) = match setting {
        SettingName::Code => return reshape::run(Some(value.parse()?), None, wait, target).await,
        SettingName::Stripes => {
            return reshape::run(None, Some(reshape::parse_stripes(&value)?), wait, target).await;
        }
        SettingName::RepairRate => {
            let bytes_per_s = values::bytes(&value).map_err(anyhow::Error::msg)?;
            let rate = format::bytes(bytes_per_s);
            (
                AdminRequest::SetRepairRate { bytes_per_s },
                format!("Each node now sends up to {rate}/s for rebuilds, moves and scrubs."),
            )
        }
        SettingName::Compress => {
            let mode = value.parse().map_err(anyhow::Error::msg)?;
            let effect = match mode {
                CompressionMode::None => {
                    "Stored values are being expanded, as far as memory allows"
                }
                CompressionMode::Fast | CompressionMode::Tight => {
                    "Stored values are rewritten where that saves memory"
                }
            };
            (AdminRequest::SetCompression(mode), format!("Compression is now `{mode}`. {effect}."))
        }
        SettingName::LostRack => {
            let (request, effect) = match value.as_str() {
                "record" => (
                    AdminRequest::RecordLostRacks(RecordingLimit::Promise),
                    "the others record what it misses. Writes are refused once that would pass 1.7 times the data",
                ),
                "record-all" => (
                    AdminRequest::RecordLostRacks(RecordingLimit::Room),
                    "the others record what it misses. Writes are refused once their memory is full",
                ),
                "wait" => (
                    AdminRequest::RebuildLostRacks(false),
                    "its stripes refuse writes until it is back, or another is added",
                ),
                "rebuild" => (
                    AdminRequest::RebuildLostRacks(true),
                    "the others take its lanes after 10 s. Until those have moved back, a second lost rack loses data",
                ),
                _ => anyhow::bail!("lost-rack is `record`, `record-all`, `wait` or `rebuild`"),
            };
            (request, format!("If a lost rack leaves too few for a stripe: {effect}."))
        }
        SettingName::KeyEvents => {
            let scope = value.parse().map_err(anyhow::Error::msg)?;
            let effect = match scope {
                KeyEventScope::Node => "A subscriber now hears the events of its own node's keys.",
                KeyEventScope::Cluster => {
                    "A subscriber at any node now hears the events of all keys."
                }
            };
            (AdminRequest::SetKeyEventScope(scope), effect.to_owned())
        }
        SettingName::MaxmemoryPolicy
        | SettingName::MaxmemoryPrefixes
        | SettingName::Timeout
        | SettingName::SlowlogLogSlowerThan
        | SettingName::SlowlogMaxLen => return change_config(setting, value, target).await,
        SettingName::ClusterVersion => {
            let version = value.parse().context("write the version as a number, such as 2")?;
            (
                AdminRequest::SetClusterVersion(ProtocolVersion(version)),
                format!("The cluster is at version {version}. A release without it cannot join."),
            )
        }
    };
    target.controller_client().await?.request(request).await?;
    print_line(confirmation);
    Ok(ExitCode::SUCCESS)
}

async fn change_config(
    setting: SettingName,
    value: String,
    target: TargetArgs,
) -> anyhow::Result<ExitCode> {
    let name = setting.to_possible_value().expect("none is hidden").get_name().to_owned();
    ClusterConfig::default().set(&name, &value).map_err(anyhow::Error::msg)?;
    let mut confirmation = format!("`{name}` is now `{value}` on every node.");
    let change = ConfigChange { values: vec![(name, value)], revision: None };
    let mut controller = target.controller_client().await?;
    controller.request(AdminRequest::ChangeConfig(change)).await?;
    // Two settings decide what may be deleted, and the operator should see what they come to.
    if matches!(setting, SettingName::MaxmemoryPolicy | SettingName::MaxmemoryPrefixes) {
        let keys = controller.status().await?.eviction.settings.describe_keys();
        confirmation += &format!(" A full cluster evicts {keys}.");
    }
    print_line(confirmation);
    Ok(ExitCode::SUCCESS)
}
