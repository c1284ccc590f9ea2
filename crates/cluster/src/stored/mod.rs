//! Reads a map that a store or a state directory has kept, whichever release wrote it (`journal/740`).
//!
//! The caller has already checked the record's checksum. So bytes that cannot be read here are not
//! damaged: another build wrote them, and nothing may replace them.

pub mod unspoken;
pub mod version_1;

use std::sync::Arc;

use serde::de::DeserializeOwned;

use crate::{
    ClusterMap, MapChange, ProtocolVersion, TooFewDataLanes, UnsupportedClusterVersion,
    VersionRange, Vote,
};

/// Why this build cannot use a stored map that is sound in itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnusableMap {
    /// The record names a version that this build does not support.
    #[error(transparent)]
    Version(#[from] UnsupportedClusterVersion),
    /// The record names this version, and lacks that version's layout.
    #[error(
        "another build of Stripewell wrote the map, in a layout of version {0} that this build does \
         not know. Nothing was changed: start the build that wrote it"
    )]
    Layout(ProtocolVersion),
    /// Release 0.1.0 formed the cluster with a code that is no longer allowed.
    #[error(
        "the map is of release 0.1.0, and {0}. Nothing was changed. {advice}",
        advice = TooFewDataLanes::HOW_TO_MOVE_DATA
    )]
    Code(TooFewDataLanes),
    /// The cluster's lanes have a format that the node's build does not read.
    #[error(
        "another build of Stripewell wrote the cluster's lanes, in format {written}, and this build \
         reads format {read}. Nothing was changed: start the build that wrote them"
    )]
    #[allow(missing_docs, reason = "the message explains them")]
    LaneFormat { written: u32, read: u32 },
}

/// Checks that a build which reads lanes of this format can hold those of `map`. If it joined all the same,
/// it would take every lane for damaged while the cluster seemed protected.
pub fn check_lane_format(map: &ClusterMap, read: u32) -> Result<(), UnusableMap> {
    match map.members.values().map(|it| it.profile.lane_format).find(|&format| format != read) {
        Some(written) => Err(UnusableMap::LaneFormat { written, read }),
        None => Ok(()),
    }
}

/// Decodes a map that was stored in `version`, for a process that supports these `versions`.
pub fn decode_map(
    bytes: &[u8],
    version: ProtocolVersion,
    versions: VersionRange,
) -> Result<ClusterMap, UnusableMap> {
    let mut map = if version == version_1::VERSION {
        version_1::decode_map(bytes)
    } else {
        decode(bytes, version, versions)
    }?;
    if version <= unspoken::NEWEST {
        unspoken::convert_map(&mut map);
    }
    Ok(map)
}

/// Like [`decode_map`], for a change to a map that has this `code`.
pub fn decode_change(
    bytes: &[u8],
    code: crate::ErasureCode,
    version: ProtocolVersion,
    versions: VersionRange,
) -> Result<MapChange, UnusableMap> {
    let mut change = if version == version_1::VERSION {
        version_1::decode_change(bytes, code)
    } else {
        decode(bytes, version, versions)
    }?;
    if version <= unspoken::NEWEST {
        unspoken::convert_change(&mut change);
    }
    Ok(change)
}

/// Like [`decode_map`], for the changes that a state directory keeps after its last whole map.
pub fn decode_changes(
    bytes: &[u8],
    version: ProtocolVersion,
    versions: VersionRange,
) -> Result<Vec<MapChange>, UnusableMap> {
    let mut changes: Vec<MapChange> = decode(bytes, version, versions)?;
    if version <= unspoken::NEWEST {
        changes.iter_mut().for_each(unspoken::convert_change);
    }
    Ok(changes)
}

/// Like [`decode_map`], for a node's vote id and its vote.
pub fn decode_vote(
    bytes: &[u8],
    version: ProtocolVersion,
    versions: VersionRange,
) -> Result<(u64, Vote), UnusableMap> {
    let (vote_id, mut vote): (u64, Vote) = decode(bytes, version, versions)?;
    // A vote is stored in the oldest version that holds it, whatever the cluster's. So only its contents tell.
    if let Some(change) = vote.accepted_change_mut()
        && unspoken::needs_conversion(change)
    {
        unspoken::convert_change(Arc::make_mut(change));
    }
    Ok((vote_id, vote))
}

/// Refuses a record of a later build. Older versions are read for ever.
pub fn check_version(version: ProtocolVersion, versions: VersionRange) -> Result<(), UnusableMap> {
    if version > versions.newest {
        versions.check(version)?;
    }
    Ok(())
}

/// Decodes a value that was stored in version 2 or later. Today's types describe all of those
/// versions, including the ones that a process no longer speaks.
fn decode<T: DeserializeOwned>(
    bytes: &[u8],
    version: ProtocolVersion,
    versions: VersionRange,
) -> Result<T, UnusableMap> {
    check_version(version, versions)?;
    if version <= version_1::VERSION {
        return Err(UnusableMap::Layout(version));
    }
    wire::decode(bytes, version).map_err(|_| UnusableMap::Layout(version))
}
