//! The configuration of a test cluster.

use std::path::PathBuf;

/// Where the controllers keep the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreKind {
    /// In a file, for one controller.
    File,
    /// In an etcd of three members. `etcd` must be on the path.
    Etcd {
        /// How many controllers share it.
        controllers: usize,
    },
}

/// The configuration of a test cluster. Start from [`ClusterPlan::new`], and change what the test
/// needs.
#[derive(Clone, Debug)]
pub struct ClusterPlan {
    /// The `stripewell` program.
    pub binary: PathBuf,
    /// How many nodes the cluster is formed with.
    pub nodes: usize,
    /// Data lanes in a stripe.
    pub k: usize,
    /// Parity lanes in a stripe.
    pub m: usize,
    /// Where the map is kept.
    pub store: StoreKind,
    /// How many consecutive nodes share a host label.
    pub nodes_per_host: usize,
    /// How many racks the hosts are assigned to, round-robin.
    pub racks: Option<usize>,
    /// Whether nodes and controllers talk through a [`FaultProxy`](crate::FaultProxy).
    pub breakable_links: bool,
    /// Whether each node has a state directory, on which a restart finds its lanes.
    pub keeps_lanes: bool,
    /// About how many data lanes each node gets, if not the default. `--stripes` among the flags overrides this.
    pub lanes_per_node: Option<usize>,
    /// More flags for every node.
    pub node_flags: Vec<String>,
    /// More flags for every controller.
    pub controller_flags: Vec<String>,
    /// More environment for nodes, controllers and operator commands.
    pub env: Vec<(String, String)>,
}

impl ClusterPlan {
    /// Eight nodes at 4+2, each its own host, under one controller. Each has as many lanes as in a cluster that
    /// release 0.3.0 formed, so a fault touches more lanes at once than at the default.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self { lanes_per_node: Some(80), ..Self::with_default_stripes(binary) }
    }

    /// The same, with the stripes that the program itself chooses.
    pub fn with_default_stripes(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            nodes: 8,
            k: 4,
            m: 2,
            store: StoreKind::File,
            nodes_per_host: 1,
            racks: None,
            breakable_links: false,
            keeps_lanes: false,
            lanes_per_node: None,
            node_flags: Vec::new(),
            controller_flags: Vec::new(),
            env: Vec::new(),
        }
    }

    /// How many controllers there are.
    pub fn controllers(&self) -> usize {
        match self.store {
            StoreKind::File => 1,
            StoreKind::Etcd { controllers } => controllers,
        }
    }

    /// The host that a node is on.
    pub fn host_of(&self, node: usize) -> usize {
        node / self.nodes_per_host
    }

    /// The rack that a node is in.
    pub fn rack_of(&self, node: usize) -> Option<usize> {
        self.racks.map(|racks| self.host_of(node) % racks)
    }
}
