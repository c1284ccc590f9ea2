//! A process with reserved addresses, which it keeps across restarts.

use std::fmt;

use anyhow::Result;

use crate::{ChildProcess, ReservedPort};

/// Identifies one process of a cluster, and its replacements after restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProcessId {
    /// A node.
    Node(usize),
    /// A controller.
    Controller(usize),
    /// A member of etcd.
    Etcd(usize),
}

impl ProcessId {
    /// The node's number, if this is a node.
    pub fn node(self) -> Option<usize> {
        match self {
            Self::Node(index) => Some(index),
            Self::Controller(_) | Self::Etcd(_) => None,
        }
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(index) => write!(out, "node{index}"),
            Self::Controller(index) => write!(out, "controller{index}"),
            Self::Etcd(index) => write!(out, "etcd{index}"),
        }
    }
}

/// The state that the test last put a process in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    /// The process was started or resumed.
    Running,
    /// The process was frozen with `SIGSTOP`.
    Paused,
    /// The process was killed.
    Killed,
}

/// A process and its addresses.
#[derive(Debug)]
pub struct SupervisedProcess {
    /// The client port of a node or a member of etcd.
    pub client: ReservedPort,
    /// The port for peers. A controller's peers are the nodes.
    pub peer: ReservedPort,
    /// Where a node or a controller serves HTTP.
    pub http: ReservedPort,
    /// The fault proxy's port in front of `peer`, if links are breakable.
    pub(crate) gate: Option<ReservedPort>,
    /// Extra flags for this process alone.
    pub(crate) flags: Vec<String>,
    pub(crate) process: Option<ChildProcess>,
    pub(crate) state: ProcessState,
    /// How many times the process has been started.
    pub(crate) starts: usize,
}

impl SupervisedProcess {
    pub(crate) fn new(gated: bool) -> Result<Self> {
        Ok(Self {
            client: ReservedPort::reserve()?,
            peer: ReservedPort::reserve()?,
            http: ReservedPort::reserve()?,
            gate: gated.then(ReservedPort::reserve).transpose()?,
            flags: Vec::new(),
            process: None,
            state: ProcessState::Killed,
            starts: 0,
        })
    }

    /// The address that peers are told to connect to.
    pub fn advertised(&self) -> &ReservedPort {
        self.gate.as_ref().unwrap_or(&self.peer)
    }

    /// The state that the test last put the process in.
    pub fn state(&self) -> ProcessState {
        self.state
    }

    /// The most recently started process.
    pub fn process(&self) -> &ChildProcess {
        self.process.as_ref().expect("a process is started as soon as it is added")
    }
}
