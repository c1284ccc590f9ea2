//! A child process that cannot outlive its parent.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::thread;

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, kill_process, set_parent_process_death_signal, waitid,
};

/// A child process. It is killed when this is dropped, or when this process dies.
#[derive(Debug)]
pub struct ChildProcess {
    child: Child,
    log: PathBuf,
}

impl ChildProcess {
    /// Runs `command`, and appends its output to the file `log`.
    pub fn spawn(command: Command, log: &Path) -> Result<Self> {
        Self::start(command, log, spawn_tied)
    }

    /// Like [`Self::spawn`], for a command that soon ends by itself, and so need not be tied to this
    /// process. A tied one takes a `fork`, which stalls every thread here, and a place in one queue.
    /// With every test polling `status`, that queue kept a restart waiting for seconds.
    pub fn spawn_brief(command: Command, log: &Path) -> Result<Self> {
        Self::start(command, log, |mut command| command.spawn())
    }

    fn start(
        mut command: Command,
        log: &Path,
        spawn: fn(Command) -> io::Result<Child>,
    ) -> Result<Self> {
        let file = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file);
        // A process group of its own keeps Ctrl-C from the child, which this process may still
        // need.
        command.process_group(0);
        let program = command.get_program().to_owned();
        let child = spawn(command).with_context(|| format!("cannot run {program:?}"))?;
        Ok(Self { child, log: log.to_owned() })
    }

    /// The operating system's id for the process.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Freezes the process, and returns when every thread has stopped. Its ports stay open.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
        let states = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&self.child)), states).ok();
    }

    /// Lets a frozen process run again.
    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
    }

    /// Sends the process a signal, unless it has exited.
    pub fn signal(&mut self, signal: Signal) {
        if self.ended().is_none() {
            kill_process(Pid::from_child(&self.child), signal).expect("a child takes signals");
        }
    }

    /// Kills the process, and returns when its ports are closed.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        self.child.wait().expect("a child can be waited for");
    }

    /// The exit status, if the process has exited.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("a child can be waited for")
    }

    /// Everything that the process has printed.
    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    /// The peak resident size of the process.
    pub fn peak_resident_bytes(&self) -> Result<u64> {
        self.status_bytes("VmHWM:")
    }

    /// A size from its `status` file in /proc.
    pub(crate) fn status_bytes(&self, field: &str) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.id()))?;
        let line = status.lines().find_map(|line| line.strip_prefix(field));
        let kib = line.context("the process has ended")?.trim_end_matches("kB").trim();
        Ok(kib.parse::<u64>()? * 1024)
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Spawns a child that is killed when this process dies. The kernel ties that signal to the parent
/// *thread*, so one permanent thread spawns every child.
fn spawn_tied(mut command: Command) -> io::Result<Child> {
    type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);
    static PARENT: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, orders) = mpsc::channel::<SpawnRequest>();
        thread::spawn(move || {
            for (mut command, reply) in orders {
                reply.send(command.spawn()).expect("the caller waits");
            }
        });
        sender
    });

    #[allow(unsafe_code)]
    // SAFETY: the hook makes one system call, and neither allocates nor locks.
    unsafe {
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    let (reply, child) = mpsc::channel();
    PARENT.send((command, reply)).expect("the thread never ends");
    child.recv().expect("the thread always replies")
}
