//! Protocol versions, and how two processes choose one.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One layout of every message and of the map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProtocolVersion(pub u16);

impl ProtocolVersion {
    /// The newest version that this release speaks.
    pub const NEWEST: Self = VersionRange::SUPPORTED.newest;
}

impl fmt::Display for ProtocolVersion {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

/// The versions that a process can read and write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The oldest, inclusive.
    pub oldest: ProtocolVersion,
    /// The newest, inclusive.
    pub newest: ProtocolVersion,
}

impl VersionRange {
    /// This release's versions. A release that changes any layout adds a version, and keeps the
    /// newest of the release before it.
    pub const SUPPORTED: Self = Self::new(4, 5 + cfg!(feature = "next-release") as u16);

    /// The versions from `oldest` to `newest`.
    pub const fn new(oldest: u16, newest: u16) -> Self {
        Self { oldest: ProtocolVersion(oldest), newest: ProtocolVersion(newest) }
    }

    /// Whether `version` is in the range.
    pub fn contains(self, version: ProtocolVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// The newest version in both ranges. Both ends of a connection compute the same one.
    pub fn negotiate(self, other: Self) -> Option<ProtocolVersion> {
        let version = self.newest.min(other.newest);
        (self.contains(version) && other.contains(version)).then_some(version)
    }

    /// Checks that a process with these versions can hold the map of a cluster at `cluster_version`.
    pub fn check(self, cluster_version: ProtocolVersion) -> Result<(), UnsupportedClusterVersion> {
        let error = UnsupportedClusterVersion { cluster_version, supported: self };
        self.contains(cluster_version).then_some(()).ok_or(error)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} to {}", self.oldest, self.newest)
    }
}

/// A process has met a map in a format that it does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "another build of Stripewell wrote the map, in the format of cluster version \
     {cluster_version}, and this build supports versions {supported}: {}",
    self.advice()
)]
pub struct UnsupportedClusterVersion {
    cluster_version: ProtocolVersion,
    supported: VersionRange,
}

impl UnsupportedClusterVersion {
    fn advice(&self) -> &'static str {
        if self.cluster_version > self.supported.newest {
            "run a newer release"
        } else {
            "run the release before this one, and raise the version with `stripewell set cluster-version`"
        }
    }
}
