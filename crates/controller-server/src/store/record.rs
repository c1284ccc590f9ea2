//! The stored form of a map or of a change.
//!
//! ```text
//! | "stripewell" | cluster version: u16, little-endian | gzip of the value in that version |
//! ```
//!
//! The gzip brings a checksum, and keeps the largest map within one request to etcd.

use std::io::{Read, Write};

use anyhow::Context;
use cluster::{ProtocolVersion, UnsupportedClusterVersion, wire};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use runtime::process;
use serde::Serialize;
use serde::de::DeserializeOwned;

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

pub fn unpack<T: DeserializeOwned>(record: &[u8]) -> anyhow::Result<T> {
    let (version, packed) = (record.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk))
        .context("it was not written by Stripewell")?;
    let version = ProtocolVersion(u16::from_le_bytes(*version));
    process::protocol_versions().check(version)?;
    let mut plain = Vec::new();
    (GzDecoder::new(packed).take(MAX_UNPACKED_BYTES).read_to_end(&mut plain))
        .context("it is damaged")?;
    wire::decode(&plain, version).context("it is damaged")
}

/// Adds `advice`, which tells how to discard the map, unless the map is sound but of another release.
pub fn with_advice(error: anyhow::Error, advice: String) -> anyhow::Error {
    if error.is::<UnsupportedClusterVersion>() { error } else { error.context(advice) }
}
