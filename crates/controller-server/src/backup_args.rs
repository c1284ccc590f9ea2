//! The flags that set a cluster's backup, which `up` takes too.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use backup_store::StoreUrl;
use controller::BackupConfig;

/// Where to back up to.
#[derive(clap::Args, Debug)]
pub struct BackupArgs {
    /// Back up continuously to a directory that every node has, or to s3://BUCKET/PREFIX. The cluster
    /// remembers it until this is `off`
    #[arg(long, value_name = "URL", value_parser = parse_target)]
    backup: Option<BackupTarget>,
    /// How far back `restore --until` can go, such as 6h or 7d. Four restore points are kept in that time.
    /// The cluster remembers it [default: as it is, and 24h at first]
    #[arg(long, value_name = "TIME", value_parser = parse_retention)]
    backup_retention: Option<Duration>,
    /// How far back it can go to any moment. Every write of that time is kept [default: as it is, and 1h at first]
    #[arg(long, value_name = "TIME", value_parser = parse_retention)]
    backup_log_retention: Option<Duration>,
}

#[derive(Clone, Debug)]
enum BackupTarget {
    Off,
    Url(StoreUrl),
}

impl BackupArgs {
    /// What to put in the map. A directory is created here, and never by a node, where
    /// its absence may mean that a shared file system is not mounted.
    pub(crate) fn config(&self) -> anyhow::Result<BackupConfig> {
        anyhow::ensure!(
            self.backup_log_retention
                .zip(self.backup_retention)
                .is_none_or(|(log, all)| log <= all),
            "--backup-log-retention cannot be longer than --backup-retention: change one, or leave one out"
        );
        if let Some(BackupTarget::Url(StoreUrl::Directory(path))) = self.backup.clone() {
            // Failovers must not wait for a mount that hangs.
            std::thread::spawn(move || {
                if let Err(error) = create_private_directory(&path) {
                    tracing::warn!("cannot create {} for the backup: {error}", path.display());
                }
            });
        }
        let target = self.backup.as_ref().map(|target| match target {
            BackupTarget::Off => controller::BackupTarget::Off,
            BackupTarget::Url(url) => controller::BackupTarget::Url(url.to_string()),
        });
        Ok(BackupConfig {
            target,
            retention_s: self.backup_retention.map(|it| it.as_secs()),
            log_retention_s: self.backup_log_retention.map(|it| it.as_secs()),
        })
    }

    /// The same flags, for a controller's command line.
    pub fn flags(&self) -> [(&'static str, Option<String>); 3] {
        let target = self.backup.as_ref().map(|target| match target {
            BackupTarget::Off => "off".to_owned(),
            BackupTarget::Url(url) => url.to_string(),
        });
        let seconds = |span: Option<Duration>| span.map(|it| format!("{}s", it.as_secs()));
        [
            ("--backup", target),
            ("--backup-retention", seconds(self.backup_retention)),
            ("--backup-log-retention", seconds(self.backup_log_retention)),
        ]
    }
}

/// A backup has every key in the clear. A directory that exists keeps the rights that it was given.
fn create_private_directory(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn parse_target(text: &str) -> Result<BackupTarget, String> {
    if text == "off" { Ok(BackupTarget::Off) } else { text.parse().map(BackupTarget::Url) }
}

fn parse_retention(text: &str) -> Result<Duration, String> {
    const MOST: Duration = Duration::from_secs(10 * 366 * 86_400);
    let retention = humantime::parse_duration(text).ok();
    let retention = retention.filter(|it| (Duration::from_secs(1)..=MOST).contains(it));
    retention.ok_or_else(|| "write a time from 1s to 10y, such as 6h or 7d".to_owned())
}
