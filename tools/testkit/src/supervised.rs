//! A place for a process: the addresses stay while processes come and go.

use std::fmt;

use anyhow::Result;

use crate::{ChildProcess, ReservedPort};

/// Names one process of a cluster, and whichever follows it after a restart.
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
    /// Its number, if it is a node.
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

/// What the rig last did to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    /// Started or resumed it.
    Running,
    /// Paused it.
    Paused,
    /// Killed it.
    Killed,
}

/// A process and its addresses.
#[derive(Debug)]
pub struct SupervisedProcess {
    /// Where a node or a member of etcd takes clients.
    pub client: ReservedPort,
    /// Where it takes its peers; for a controller, the nodes.
    pub peer: ReservedPort,
    /// Where a node or a controller serves HTTP.
    pub http: ReservedPort,
    /// What stands in front of `peer`, when links are breakable.
    pub(crate) gate: Option<ReservedPort>,
    /// More flags for this one alone.
    pub(crate) flags: Vec<String>,
    pub(crate) process: Option<ChildProcess>,
    pub(crate) state: ProcessState,
    /// How many processes it has had.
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

    /// Where its peers are told to find it.
    pub fn advertised(&self) -> &ReservedPort {
        self.gate.as_ref().unwrap_or(&self.peer)
    }

    /// What the rig last did to it.
    pub fn state(&self) -> ProcessState {
        self.state
    }

    /// Its latest process.
    pub fn process(&self) -> &ChildProcess {
        self.process.as_ref().expect("a seat is filled when it is made")
    }
}
