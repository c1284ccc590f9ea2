//! The interface between a controller and the store that keeps the map.

use std::sync::Arc;

use cluster::{ClusterId, ClusterMap, MapChange, MapVersion, UnsupportedClusterVersion};

/// A linearizable operation on the store. A controller has one under way at a time.
#[derive(Clone, Debug)]
pub enum StoreRequest {
    /// Reads the map.
    Read {
        /// The version that the controller has, which need not be sent again.
        known: Option<MapVersion>,
    },
    /// Writes the map by compare-and-swap.
    Swap {
        /// The version that the store must hold, or `None` if it must be empty.
        expected: Option<MapVersion>,
        /// The new map.
        map: Arc<ClusterMap>,
        /// The change from `expected` to `map`, if they are consecutive. A store may write just
        /// this.
        change: Option<MapChange>,
    },
}

/// What came of a [`StoreRequest`].
#[derive(Clone, Debug)]
pub enum StoreReply {
    /// The store holds the known version.
    Unchanged,
    /// The store holds this other map, which may be older.
    Found(Arc<ClusterMap>),
    /// The store holds no map.
    Empty,
    /// The store holds no map, but still names the cluster whose map it had.
    Emptied(ClusterId),
    /// The swap took place.
    Swapped,
    /// The store was not as expected.
    Conflict,
    /// No answer came in time. A swap may have taken place, or may yet.
    Failed,
    /// The store holds a map in a format that this release does not know.
    Unsupported(UnsupportedClusterVersion),
}
