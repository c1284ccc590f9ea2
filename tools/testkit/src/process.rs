//! A child process that cannot outlive its parent.

use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

/// A child process. It is killed when this is dropped, or when this process dies.
#[derive(Debug)]
pub struct ChildProcess {
    child: Child,
    log: PathBuf,
    /// Keeps alive the thread that the child is tied to.
    _parent: mpsc::Sender<()>,
}

impl ChildProcess {
    /// Runs `command`, and appends its output to the file `log`.
    pub fn spawn(command: Command, log: &Path) -> Result<Self> {
        let program = command.get_program();
        ensure!(is_runnable(program.as_ref()), "cannot run {program:?}: there is no such program");
        let mut command = tied_to_parent(&command);
        let file = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file);
        // A process group of its own keeps Ctrl-C from the child, which this process may still
        // need.
        command.process_group(0);
        let (child, _parent) = spawn_from_thread(command).context("cannot run setpriv")?;
        Ok(Self { child, log: log.to_owned(), _parent })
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
    pub fn status_bytes(&self, field: &str) -> Result<u64> {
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

fn is_runnable(program: &Path) -> bool {
    let path = std::env::var_os("PATH").unwrap_or_default();
    program.exists() || std::env::split_paths(&path).any(|dir| dir.join(program).exists())
}

/// The same command, under a program that has it killed when its parent thread ends.
///
/// A hook before `exec` could ask for that signal too, but it would take a `fork`. In a process that
/// runs many tests, that stalls every thread, and kept restarts waiting for seconds.
fn tied_to_parent(command: &Command) -> Command {
    let mut tied = Command::new("setpriv");
    tied.args(["--pdeathsig", "KILL", "--"]).arg(command.get_program()).args(command.get_args());
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => tied.env(name, value),
            None => tied.env_remove(name),
        };
    }
    if let Some(dir) = command.get_current_dir() {
        tied.current_dir(dir);
    }
    tied
}

/// Spawns a child from a thread of its own, which lasts until the returned sender is dropped.
fn spawn_from_thread(mut command: Command) -> io::Result<(Child, mpsc::Sender<()>)> {
    let ((reply, child), (keep_alive, dropped)) = (mpsc::channel(), mpsc::channel::<()>());
    thread::spawn(move || {
        reply.send(command.spawn()).expect("the caller waits");
        _ = dropped.recv();
    });
    Ok((child.recv().expect("the thread always replies")?, keep_alive))
}
