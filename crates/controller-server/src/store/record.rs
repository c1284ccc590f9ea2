//! The stored form of a map or of a change.
//!
//! ```text
//! | "stripewell" | format: u16, little-endian | gzip of postcard |
//! ```
//!
//! The gzip brings a checksum, and keeps the largest map within one request to etcd.

use std::io::{Read, Write};

use anyhow::{Context, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAGIC: &[u8] = b"stripewell";
/// Raise this whenever the encoding of `ClusterMap` or `MapChange` changes.
const FORMAT: u16 = 1;
const MAX_UNPACKED_BYTES: u64 = 64 << 20;

pub fn pack(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("maps and changes can be encoded");
    let mut packer = GzEncoder::new([MAGIC, &FORMAT.to_le_bytes()].concat(), Compression::fast());
    packer.write_all(&plain).and_then(|()| packer.finish()).expect("a vector takes any bytes")
}

pub fn unpack<T: DeserializeOwned>(record: &[u8]) -> anyhow::Result<T> {
    let (format, packed) = (record.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk))
        .context("it was not written by Stripewell")?;
    let format = u16::from_le_bytes(*format);
    ensure!(
        format == FORMAT,
        "it has format {format}, and this release reads format {FORMAT}: run the release that wrote it"
    );
    let mut plain = Vec::new();
    (GzDecoder::new(packed).take(MAX_UNPACKED_BYTES).read_to_end(&mut plain))
        .context("it is damaged")?;
    postcard::from_bytes(&plain).context("it is damaged")
}
