//! The programs, the cores and the scale that every experiment uses.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use testkit::redis_server::valkey_program;

use crate::experiment::{Contender, CorePinning};
use crate::machine::{self, CoreSet};
use crate::{Args, binaries};

pub struct TestEnvironment {
    pub cores: CoreSet,
    /// When, on what machine, and with which programs.
    pub setting: String,
    /// The program that generates the load for every contender.
    bench: PathBuf,
    stripewell: PathBuf,
    profile_guided: Option<PathBuf>,
    baseline: Option<PathBuf>,
    valkey: PathBuf,
    server_cores: CoreSet,
    load_cores: CoreSet,
    only: Vec<Contender>,
    quick: bool,
    node_gib: f64,
}

/// The settings for one run of one contender.
pub struct Trial<'a> {
    pub contender: Contender,
    pub pinning: CorePinning,
    pub stripewell: &'a Path,
    pub bench: &'a Path,
    pub valkey: &'a Path,
    pub server_cores: &'a CoreSet,
    pub load_cores: &'a CoreSet,
    pub quick: bool,
    pub node_gib: f64,
}

impl TestEnvironment {
    pub fn prepare(args: &Args) -> anyhow::Result<Self> {
        machine::allow_many_files()?;
        let cores = CoreSet::allowed()?;
        let (server_cores, load_cores) = cores
            .split(args.server_cores.unwrap_or(cores.count() / 2))
            .context("the servers and the load each need a core: change --server-cores")?;
        let bench = binaries::current()?;
        let profile_guided =
            args.profile_guided.clone().map(|file| file.map_or_else(binaries::profile_guided, Ok));
        let profile_guided = profile_guided.transpose()?;
        Ok(Self {
            setting: setting(args, profile_guided.as_deref(), &cores, &server_cores)?,
            stripewell: args.binary.clone().unwrap_or_else(|| bench.clone()),
            profile_guided,
            baseline: args.baseline.as_deref().map(binaries::earlier).transpose()?,
            valkey: valkey_of(args),
            only: args.only.clone(),
            quick: args.quick,
            node_gib: args.node_gib,
            bench,
            cores,
            server_cores,
            load_cores,
        })
    }

    pub fn admits(&self, contender: Contender) -> bool {
        let wanted = self.only.is_empty() || self.only.contains(&contender);
        wanted && self.stripewell_for(contender).is_some()
    }

    /// The contender's build, or `None` if it is one that was not asked for.
    fn stripewell_for(&self, contender: Contender) -> Option<&Path> {
        match contender {
            Contender::ProfileGuided => self.profile_guided.as_deref(),
            Contender::Baseline => self.baseline.as_deref(),
            _ => Some(&self.stripewell),
        }
    }

    pub fn trial(&self, contender: Contender, pinning: CorePinning) -> Trial<'_> {
        let pinned = pinning == CorePinning::Pinned;
        Trial {
            contender,
            pinning,
            stripewell: self.stripewell_for(contender).expect("the contender is admitted"),
            bench: &self.bench,
            valkey: &self.valkey,
            server_cores: if pinned { &self.server_cores } else { &self.cores },
            load_cores: if pinned { &self.load_cores } else { &self.cores },
            quick: self.quick,
            node_gib: self.node_gib,
        }
    }
}

impl Trial<'_> {
    /// `keys`, or a tenth of it with `--quick`.
    pub fn keys(&self, keys: u64) -> u64 {
        if self.quick { keys / 10 } else { keys }
    }

    /// `seconds`, or a third of it with `--quick`.
    pub fn seconds(&self, seconds: u64) -> Duration {
        Duration::from_secs(seconds) / if self.quick { 3 } else { 1 }
    }
}

fn valkey_of(args: &Args) -> PathBuf {
    args.valkey.clone().unwrap_or_else(valkey_program)
}

/// A program's own word on its version, which says so if it is a profile-guided build.
fn describe(stripewell: &Path) -> String {
    let version = binaries::printed(stripewell, &["--version"]);
    version.map_or_else(|| stripewell.display().to_string(), |it| it.replace("stripewell ", ""))
}

fn setting(
    args: &Args,
    profile_guided: Option<&Path>,
    cores: &CoreSet,
    server_cores: &CoreSet,
) -> anyhow::Result<String> {
    let now = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
    let (day, _) = now.split_once('T').expect("a timestamp has a date and a time");
    let ours = match &args.binary {
        Some(binary) => Some(describe(binary)),
        None => binaries::printed("git", &["describe", "--always", "--dirty", "--exclude=*"])
            .map(|commit| format!("{commit}, a plain `cargo build --release`")),
    };
    let version_of = |server: &Path| {
        let line = binaries::printed(server, &["--version"])?;
        Some(line.split(' ').find_map(|it| it.strip_prefix("v="))?.to_owned())
    };
    let parts = [
        Some(day.to_owned()),
        Some(machine::describe(cores)?),
        Some(format!("{} cores for pinned servers", server_cores.count())),
        ours.map(|version| format!("Stripewell {version}")),
        profile_guided.map(|binary| format!("beside it {}", describe(binary))),
        args.baseline.as_ref().map(|version| format!("baseline `{version}`")),
        version_of(Path::new("redis-server")).map(|version| format!("Redis {version}")),
        version_of(&valkey_of(args)).map(|version| format!("Valkey {version}")),
        args.quick.then(|| "quick mode, not to be quoted".to_owned()),
    ];
    Ok(parts.into_iter().flatten().collect::<Vec<_>>().join("; "))
}
