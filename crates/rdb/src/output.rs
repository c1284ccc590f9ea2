//! Writes the lengths and strings that `input` reads.

use std::io::{self, Write};

pub fn write_string(out: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    write_length(out, bytes.len() as u64)?;
    out.write_all(bytes)
}

pub fn write_length(out: &mut impl Write, length: u64) -> io::Result<()> {
    let (tag, bytes) = match length {
        0..0x40 => return out.write_all(&[length as u8]),
        0x40..0x4000 => (0x40 | (length >> 8) as u8, 1),
        0x4000..=0xffff_ffff => (0x80, 4),
        _ => (0x81, 8),
    };
    out.write_all(&[tag])?;
    out.write_all(&length.to_be_bytes()[8 - bytes..])
}
