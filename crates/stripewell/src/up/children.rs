//! The processes of a cluster. They end with `up`: stopped here if it has the chance, and by the
//! kernel if it has not.

use std::ffi::OsString;
use std::fmt;
use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
use runtime::{logging, process, settings};
use rustix::process::{Pid, Signal as ProcessSignal, kill_process};
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::work_dir::WorkDir;

/// The variables that children inherit. Any other of ours was meant for `up` itself.
const INHERITED_VARS: [&str; 5] = [
    auth::SECRET_VAR,
    auth::PASSWORD_VAR,
    logging::FILTER_VAR,
    process::PLANT_BUG_VAR,
    IO_THREADS_VAR,
];
/// The nodes' `--io-threads`, which benchmarks set.
const IO_THREADS_VAR: &str = "STRIPEWELL_IO_THREADS";
const LOG_TAIL_LINES: usize = 4;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The living children, by name.
pub struct ChildProcesses<'a> {
    work_dir: &'a WorkDir,
    program: PathBuf,
    living: Vec<RunningChild>,
    exits: Signal,
}

struct RunningChild {
    name: String,
    words: Vec<OsString>,
    process: Child,
}

/// How a child ended.
pub struct ChildExit {
    /// The arguments that it was started with.
    pub words: Vec<OsString>,
    name: String,
    pid: u32,
    status: ExitStatus,
    log: PathBuf,
}

impl<'a> ChildProcesses<'a> {
    /// An empty set, whose children will log to `work_dir`.
    pub fn new(work_dir: &'a WorkDir) -> anyhow::Result<Self> {
        let (program, exits) = (std::env::current_exe()?, signal(SignalKind::child())?);
        Ok(Self { work_dir, program, living: Vec::new(), exits })
    }

    /// Runs this program with `words`, and returns its process id. Call it on the main thread: the
    /// kernel ties a child to the thread that made it.
    pub fn start(&mut self, name: &str, words: &[OsString]) -> anyhow::Result<u32> {
        let log = File::create(self.work_dir.log(name))?;
        let mut command = Command::new(&self.program);
        command.args(words).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        for variable in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
            if variable.starts_with(settings::ENV_PREFIX)
                && !INHERITED_VARS.contains(&variable.as_str())
            {
                command.env_remove(variable);
            }
        }
        command.env(process::PARENT_PID_VAR, std::process::id().to_string());
        let process = command.spawn().with_context(|| format!("cannot start {name}"))?;
        let pid = process.id();
        self.living.push(RunningChild { name: name.to_owned(), words: words.to_vec(), process });
        Ok(pid)
    }

    /// Whether all have ended.
    pub fn is_empty(&self) -> bool {
        self.living.is_empty()
    }

    /// Waits until one ends.
    pub async fn next_exit(&mut self) -> ChildExit {
        loop {
            let mut living = self.living.iter_mut().enumerate();
            let ended = living.find_map(|(at, child)| Some((at, child.process.try_wait().ok()??)));
            if let Some((at, status)) = ended {
                let RunningChild { name, words, process } = self.living.remove(at);
                let log = self.work_dir.log(&name);
                return ChildExit { words, name, pid: process.id(), status, log };
            }
            self.exits.recv().await;
        }
    }

    /// Lets the nodes answer all that they have run, while the controller still runs.
    fn stop_nodes(&mut self) {
        let mut nodes = Vec::from_iter(self.living.iter_mut().filter(|it| it.words[0] == "node"));
        for node in &nodes {
            // A user may have frozen a node, to see what happens.
            for signal in [ProcessSignal::TERM, ProcessSignal::CONT] {
                _ = kill_process(Pid::from_child(&node.process), signal);
            }
        }
        let deadline = Instant::now() + 2 * node_server::STOP_TIMEOUT;
        while !nodes.is_empty() && Instant::now() < deadline {
            std::thread::sleep(STOP_POLL_INTERVAL);
            nodes.retain_mut(|node| matches!(node.process.try_wait(), Ok(None)));
        }
        nodes.iter().for_each(|node| eprintln!("{} does not stop, and is killed.", node.name));
    }
}

impl Drop for ChildProcesses<'_> {
    fn drop(&mut self) {
        self.stop_nodes();
        // Either call fails only if the child has gone already.
        self.living.iter_mut().for_each(|child| drop(child.process.kill()));
        self.living.iter_mut().for_each(|child| drop(child.process.wait()));
    }
}

impl ChildExit {
    /// Whether the child failed by itself, rather than being killed or told to stop.
    pub fn is_failure(&self) -> bool {
        let killed = matches!(self.status.signal(), Some(libc::SIGKILL | libc::SIGTERM));
        !killed && !self.status.success()
    }
}

impl fmt::Display for ChildExit {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, pid, status, log, .. } = self;
        write!(out, "{name} (pid {pid}) ")?;
        if !self.is_failure() {
            return write!(out, "was killed. It will not be restarted.");
        }
        write!(out, "has failed ({status}). {} ends:", log.display())?;
        let text = fs::read_to_string(log).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        let last = &lines[lines.len().saturating_sub(LOG_TAIL_LINES)..];
        last.iter().try_for_each(|line| write!(out, "\n    {line}"))
    }
}
