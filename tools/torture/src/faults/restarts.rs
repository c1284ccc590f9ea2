//! Nodes that come back with their lanes, or with state directories that have been tampered with.
//!
//! A process that is killed and restarted on its own directory is no failure, so any number may be.
//! A directory that is spoilt or removed counts as a death, and there are never more than m of those.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use testkit::spoil::{self, DirSnapshot};
use testkit::{NodeJson, ProcessId, ProcessState};

use super::injector::FaultInjector;
use super::recovery::fully_protected;
use crate::timeline::FaultCategory;

/// How long a node keeps a lane that the cluster does not ask it for.
const DORMANT_LANE_TIMEOUT: Duration = Duration::from_secs(20);

/// What can be done to the directory of a dead node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Tampering {
    Remove,
    Copy,
    CopyOlderOver,
    RollBack,
    FlipPages,
    FlipChecksums,
    FlipLogs,
    TruncateFiles,
    RemoveFiles,
}

impl Tampering {
    const ALL: [Self; 9] = [
        Self::Remove,
        Self::Copy,
        Self::CopyOlderOver,
        Self::RollBack,
        Self::FlipPages,
        Self::FlipChecksums,
        Self::FlipLogs,
        Self::TruncateFiles,
        Self::RemoveFiles,
    ];

    /// Whether it may leave damage that is found only once a lane is in use again.
    fn is_latent(self) -> bool {
        matches!(self, Self::FlipPages | Self::FlipChecksums | Self::FlipLogs)
    }

    /// What the node must say when it next starts, if it is sure to notice by then.
    fn warning(self) -> Option<&'static str> {
        match self {
            Self::Copy => Some("because it is a copy"),
            Self::CopyOlderOver => Some("an older copy has been put back over it"),
            Self::RemoveFiles => Some("whose files were damaged or replaced"),
            _ => None,
        }
    }
}

impl FaultInjector<'_> {
    /// A node freezes for long enough that its lanes are given to others.
    pub fn pause_and_return(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let victim = self.victim();
        self.pause(&[victim]);
        self.let_run(2000..6000);
        self.audit.expect_returns();
        Ok(())
    }

    /// Up to m nodes are killed and restarted. One may be killed again while it catches up.
    pub fn restart_few(&mut self) -> Result<()> {
        self.perhaps_slow_repair()?;
        let count = self.rng.usize(1..=self.m());
        let victims = self.stripe_peers(count);
        self.kill_processes(&victims);
        self.let_run(0..2000);
        self.audit.expect_returns();
        self.perhaps_kill_again(&victims[..1])
    }

    /// More than m nodes of a stripe are killed at once, and any others too.
    pub fn restart_many(&mut self) -> Result<()> {
        let mut victims = self.stripe_peers(self.m() + 1);
        let mut others = self.running();
        others.retain(|node| !victims.contains(node) && self.rng.bool());
        victims.extend(others);
        self.kill_processes(&victims);
        self.let_run(0..1500);
        self.start_in_any_order(&victims)
    }

    /// Every node is killed at once, and perhaps the controllers too. It may happen again while the
    /// lanes resume.
    pub fn restart_all(&mut self) -> Result<()> {
        let mut victims = self.running();
        if self.rng.u8(..3) == 0 {
            victims.extend(self.controllers());
        }
        self.kill_processes(&victims);
        self.let_run(0..1500);
        self.start_in_any_order(&victims)?;
        self.audit.expect_returns();
        self.perhaps_kill_again(&victims)
    }

    /// Every node is killed at once, and m holders of one stripe lose their directories too. The
    /// others must serve every slot before those are started again.
    pub fn restart_and_deaths(&mut self) -> Result<()> {
        let (dead, mut restarted) = (self.stripe_peers(self.m()), self.running());
        self.kill_processes(&restarted);
        dead.iter().for_each(|&node| self.remove_state_dir(node));
        restarted.retain(|node| !dead.contains(node));
        self.let_run(0..1000);
        self.start_in_any_order(&restarted)?;
        self.audit.expect_returns();
        self.await_service("GET", self.stall_limit())
    }

    /// Up to m nodes of a stripe start on directories that have been tampered with. Half the time
    /// every other node is restarted too, so that no living one knows better.
    pub fn bad_state_dirs(&mut self) -> Result<()> {
        let count = self.rng.usize(1..=self.m());
        let victims = self.stripe_peers(count);
        let snapshots: Vec<_> =
            victims.iter().map(|&node| self.snapshot(node)).collect::<Result<_>>()?;
        // The directory's clock must move on, or the snapshot would not be older.
        self.let_run(600..1500);
        let killed = if self.rng.bool() { self.running() } else { victims.clone() };
        self.kill_processes(&killed);
        let mut damaged = Vec::new();
        for (&node, snapshot) in victims.iter().zip(&snapshots) {
            let tampering = Tampering::ALL[self.rng.usize(..Tampering::ALL.len())];
            self.tamper(node, tampering, snapshot)?;
            damaged.extend(tampering.is_latent().then_some(node));
        }
        self.start_in_any_order(&killed)?;
        if damaged.is_empty() { Ok(()) } else { self.scrub_away_damage(&damaged) }
    }

    fn state_dir(&self, node: ProcessId) -> Result<PathBuf> {
        node.node().and_then(|node| self.cluster.state_dir(node)).context("it has no directory")
    }

    fn snapshot(&mut self, node: ProcessId) -> Result<DirSnapshot> {
        self.cluster.pause(node);
        let snapshot = DirSnapshot::take(&self.state_dir(node)?);
        self.cluster.resume(node);
        snapshot
    }

    fn tamper(&mut self, node: ProcessId, tampering: Tampering, older: &DirSnapshot) -> Result<()> {
        let dir = self.state_dir(node)?;
        if let Some(warning) = tampering.warning() {
            self.audit.expect_warning(self.cluster, node, warning);
        }
        match tampering {
            Tampering::Remove => fs::remove_dir_all(&dir)?,
            Tampering::Copy => spoil::replace_by_copy(&dir)?,
            Tampering::CopyOlderOver => older.copy_into(&dir)?,
            Tampering::RollBack => older.roll_back(&dir)?,
            Tampering::FlipPages => self.flip_bytes(&dir, "pages")?,
            Tampering::FlipChecksums => self.flip_bytes(&dir, "sums")?,
            Tampering::FlipLogs => self.flip_bytes(&dir, "log")?,
            Tampering::TruncateFiles => {
                let extension = ["pages", "sums", "log"][self.rng.usize(..3)];
                let files = spoil::lane_files(&dir, extension)?;
                files.iter().try_for_each(|file| spoil::truncate_to_half(file))?;
            }
            Tampering::RemoveFiles => {
                spoil::lane_files(&dir, "sums")?.iter().try_for_each(fs::remove_file)?;
            }
        }
        self.mark(FaultCategory::StateDir, format!("{tampering:?} in the directory of {node}"));
        Ok(())
    }

    fn flip_bytes(&mut self, dir: &Path, extension: &str) -> Result<()> {
        for file in spoil::lane_files(dir, extension)? {
            spoil::flip_bytes(&file, self.rng.usize(1..50), &mut self.rng)?;
        }
        Ok(())
    }

    /// Damaged pages count as failures until they are repaired, and only `victims` may have any. A
    /// scrub does not see a lane that waits in its directory to be taken back, so none may be left.
    fn scrub_away_damage(&mut self, victims: &[ProcessId]) -> Result<()> {
        self.heal()?;
        let addresses: Vec<_> = victims.iter().map(|&node| self.address(node)).collect();
        let dirs: Vec<_> = victims.iter().map(|&it| self.state_dir(it)).collect::<Result<_>>()?;
        let limit = DORMANT_LANE_TIMEOUT + self.stall_limit();
        self.cluster.watch("every lane to be back or given up", limit, |cluster| {
            let status = fully_protected(cluster)?;
            ensure!(status.stripes.iter().all(|stripe| !stripe.moving), "a lane is moving");
            for (address, dir) in addresses.iter().zip(&dirs) {
                let held = status.living_at(address).map_or(0, NodeJson::lanes);
                let kept = spoil::lane_files(dir, "log")?.len();
                ensure!(kept <= held, "{address} holds {held} lanes, and has the files of {kept}");
            }
            Ok(())
        })?;
        self.cluster.run(&["scrub"])?;
        self.excused_damage.excuse_at(&self.cluster.statuses()?, &addresses);
        Ok(())
    }

    /// Starts killed processes in a random order, either at once or over a second or two.
    fn start_in_any_order(&mut self, processes: &[ProcessId]) -> Result<()> {
        let (mut order, is_gradual) = (processes.to_vec(), self.rng.bool());
        self.rng.shuffle(&mut order);
        for process in order {
            self.cluster.restart(process)?;
            if is_gradual {
                self.let_run(0..300);
            }
        }
        Ok(())
    }

    fn perhaps_kill_again(&mut self, victims: &[ProcessId]) -> Result<()> {
        if self.rng.u8(..3) == 0 {
            for &victim in victims {
                if self.cluster.supervised(victim).state() == ProcessState::Killed {
                    self.cluster.restart(victim)?;
                }
            }
            self.let_run(0..400);
            self.kill_processes(victims);
        }
        Ok(())
    }
}
