//! The stored form of a map or of a change.
//!
//! ```text
//! | "stripewell" | cluster version: u16, little-endian | gzip of the value in that version |
//! ```
//!
//! The gzip brings a checksum, and keeps the largest map within one request to etcd.

use std::io::{Read, Write};

use anyhow::Context;
use cluster::stored::{self, UnusableMap};
use cluster::{ClusterMap, MapChange, ProtocolVersion, wire};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use runtime::process;
use serde::Serialize;

const MAGIC: &[u8] = b"stripewell";
const MAX_UNPACKED_BYTES: u64 = 64 << 20;

/// `version` is the cluster version of the map, or of the map that the change leads to.
pub fn pack(value: &impl Serialize, version: ProtocolVersion) -> Vec<u8> {
    let mut plain = Vec::new();
    wire::encode(value, version, &mut plain).expect("a map fits its cluster version");
    let mut packer =
        GzEncoder::new([MAGIC, &version.0.to_le_bytes()].concat(), Compression::fast());
    packer.write_all(&plain).and_then(|()| packer.finish()).expect("a vector takes any bytes")
}

/// The map in a record, converted if an earlier release wrote it.
pub fn unpack_map(record: &[u8]) -> anyhow::Result<ClusterMap> {
    let (version, plain) = unzip(record)?;
    let versions = process::protocol_versions();
    let map = stored::decode_map(&plain, version, versions)?;
    // A controller must also be able to send the map to its members, and to write it back.
    versions.check(map.settings.cluster_version).map_err(UnusableMap::Version)?;
    Ok(map)
}

/// The change to a map with this `code` that is in a record, converted if an earlier release wrote it.
pub fn unpack_change(record: &[u8], code: cluster::ErasureCode) -> anyhow::Result<MapChange> {
    let (version, plain) = unzip(record)?;
    Ok(stored::decode_change(&plain, code, version, process::protocol_versions())?)
}

/// The version that a record was written in, and the rest of the record.
pub fn split_version(record: &[u8]) -> anyhow::Result<(ProtocolVersion, &[u8])> {
    let (version, packed) = (record.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk))
        .context("it was not written by Stripewell")?;
    Ok((ProtocolVersion(u16::from_le_bytes(*version)), packed))
}

fn unzip(record: &[u8]) -> anyhow::Result<(ProtocolVersion, Vec<u8>)> {
    let (version, packed) = split_version(record)?;
    // A later build may pack its records in another way, which must not pass for damage.
    stored::check_version(version, process::protocol_versions())?;
    let mut plain = Vec::new();
    (GzDecoder::new(packed).take(MAX_UNPACKED_BYTES).read_to_end(&mut plain))
        .context("it is damaged")?;
    Ok((version, plain))
}

/// Adds `advice`, which tells how to discard the map, unless the map is sound but of another build.
pub fn with_advice(error: anyhow::Error, advice: String) -> anyhow::Error {
    if error.is::<UnusableMap>() { error } else { error.context(advice) }
}
