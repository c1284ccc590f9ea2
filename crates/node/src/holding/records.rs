//! The versions of the records that a node keeps beside its lanes (`journal/741`).
//!
//! ```text
//! map          | protocol version: u16 | the map in that version |
//! map-changes  | protocol version: u16 | the changes since that map, in that version |
//! vote         | protocol version: u16 | the vote id and the vote in that version |
//! tenancy      | the words of a Tenancy | its format: u16 |
//! ```
//!
//! The state directory keeps a hash with each record, and takes a damaged record for a missing one. So a
//! record that reaches this module and cannot be read was written by another build.

use std::path::Path;
use std::sync::Arc;

use cluster::stored::{self, UnusableMap};
use cluster::{ClusterMap, MapChange, ProtocolVersion, VersionRange, Vote, wire};
use serde::Serialize;
use stripe::{NodeRecord, StateDir};

use super::tenancy::Tenancy;

/// Why a node must not start on a state directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnusableRecord {
    /// The saved map cannot be used.
    #[error(transparent)]
    Map(#[from] UnusableMap),
    /// This record has a version or a layout that this build does not know.
    #[error(
        "another build of Stripewell wrote its file `{}`, in a format that this build does not \
         know. Nothing was changed: start the build that wrote it",
        .0.file_name()
    )]
    OtherBuild(NodeRecord),
}

/// Checks that a node with these `versions` can read the records and lanes of a state directory, and
/// changes nothing. A node that took an unreadable record for a missing one would write over it.
pub fn check_records(path: &Path, versions: VersionRange) -> Result<(), UnusableRecord> {
    if let Some(bytes) = StateDir::peek(path, NodeRecord::Map) {
        stored::check_lane_format(&decode_map(&bytes, versions)?, keyspace::OLDEST_LANE_FORMAT)?;
    }
    if let Some(bytes) = StateDir::peek(path, NodeRecord::MapChanges) {
        decode_map_changes(&bytes, versions)?;
    }
    if let Some(bytes) = StateDir::peek(path, NodeRecord::Vote) {
        decode_vote(&bytes, versions)?;
    }
    if let Some(bytes) = StateDir::peek(path, NodeRecord::Tenancy) {
        Tenancy::decode(&bytes).ok_or(UnusableRecord::OtherBuild(NodeRecord::Tenancy))?;
    }
    Ok(())
}

pub(super) fn encode_map(map: &ClusterMap) -> Vec<u8> {
    encode(map, map.settings.cluster_version).expect("a map keeps to its cluster version")
}

pub(super) fn decode_map(
    record: &[u8],
    versions: VersionRange,
) -> Result<ClusterMap, UnusableRecord> {
    let (version, map) =
        split_version(record).ok_or(UnusableRecord::OtherBuild(NodeRecord::Map))?;
    Ok(stored::decode_map(map, version, versions)?)
}

/// Encodes the `changes` that lead to `map`.
pub(super) fn encode_map_changes(changes: &[Arc<MapChange>], map: &ClusterMap) -> Vec<u8> {
    encode(&changes, map.settings.cluster_version).expect("the cluster version only rises")
}

pub(super) fn decode_map_changes(
    record: &[u8],
    versions: VersionRange,
) -> Result<Vec<MapChange>, UnusableRecord> {
    decode(record, NodeRecord::MapChanges, versions, stored::decode_changes)
}

/// Encodes a vote in the oldest of these `versions` that holds all of it. So the release before this one
/// can read it for as long as the cluster may be rolled back.
pub(super) fn encode_vote(vote_id: u64, vote: &Vote, versions: VersionRange) -> Vec<u8> {
    let holds_all = |&version: &ProtocolVersion| wire::restrict(vote, version).as_ref() == Ok(vote);
    let mut older = (versions.oldest.0..versions.newest.0).map(ProtocolVersion);
    let version = older.find(holds_all).unwrap_or(versions.newest);
    encode(&(vote_id, vote), version).expect("a vote comes in one of the node's versions")
}

pub(super) fn decode_vote(
    record: &[u8],
    versions: VersionRange,
) -> Result<(u64, Vote), UnusableRecord> {
    decode(record, NodeRecord::Vote, versions, stored::decode_vote)
}

fn decode<T>(
    record: &[u8],
    kind: NodeRecord,
    versions: VersionRange,
    decoder: fn(&[u8], ProtocolVersion, VersionRange) -> Result<T, UnusableMap>,
) -> Result<T, UnusableRecord> {
    split_version(record)
        .and_then(|(version, value)| decoder(value, version, versions).ok())
        .ok_or(UnusableRecord::OtherBuild(kind))
}

fn encode(value: &impl Serialize, version: ProtocolVersion) -> Result<Vec<u8>, wire::NotInVersion> {
    let mut record = version.0.to_le_bytes().to_vec();
    wire::encode(value, version, &mut record)?;
    Ok(record)
}

fn split_version(record: &[u8]) -> Option<(ProtocolVersion, &[u8])> {
    let (version, rest) = record.split_first_chunk()?;
    Some((ProtocolVersion(u16::from_le_bytes(*version)), rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_is_read_after_a_rollback_and_after_two_upgrades() {
        let this = ProtocolVersion::NEWEST.0;
        let record = encode_vote(7, &Vote::default(), VersionRange::new(this, this + 1));
        for reader in [VersionRange::new(this, this), VersionRange::new(this + 1, this + 2)] {
            assert_eq!(decode_vote(&record, reader), Ok((7, Vote::default())));
        }
    }
}
