//! How a node is set up.

use cluster::{NodeProfile, WorkClocks};

/// How a node is set up.
#[derive(Clone)]
pub struct NodeSettings {
    /// The node's addresses, failure domains and bound on memory.
    pub profile: NodeProfile,
    /// The address of every controller.
    pub controllers: Vec<String>,
    /// The source of the node's id. It must be random.
    pub seed: u64,
    /// Confirms each request with the other holders of its stripe, and so trusts no clock.
    pub confirm_reads: bool,
    /// Checks the pages of reads against their checksums, as is always done for writes.
    pub verify_reads: bool,
    /// The most client connections.
    pub max_clients: usize,
    /// The settings of the command engine.
    pub commands: commands::CommandSettings,
    /// The clocks that time requests and background work.
    pub clocks: WorkClocks,
    /// Returns the process's resident memory in bytes. It is used only in reports.
    pub resident_bytes: fn() -> u64,
    /// Whether sizes are real, or tiny for tests.
    pub scale: SizeProfile,
}

/// The sizes of pages, windows and buffers. Every node of a cluster must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeProfile {
    /// For real machines.
    Real,
    /// Pages, windows and bounds so small that a few keys reach every limit. Lanes live on the
    /// heap and hold 1 MiB at most.
    Miniature,
}
