//! The CRC-64 that ends a payload or a file.

use std::io::{self, Read, Write};

use crc::{CRC_64_REDIS, Crc, Digest, Table};

static CRC_64: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_REDIS);

/// The checksum of the bytes so far.
pub struct RunningChecksum(Digest<'static, u64, Table<16>>);

impl Default for RunningChecksum {
    fn default() -> Self {
        Self(CRC_64.digest())
    }
}

impl RunningChecksum {
    /// Takes the next bytes in.
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub(crate) fn value(&self) -> u64 {
        self.0.clone().finalize()
    }
}

/// A reader or a writer that keeps the checksum of what has passed through it.
pub struct Checksummed<T> {
    pub inner: T,
    so_far: RunningChecksum,
}

impl<T> Checksummed<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, so_far: RunningChecksum::default() }
    }

    pub fn checksum(&self) -> u64 {
        self.so_far.value()
    }
}

impl<R: Read> Read for Checksummed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.inner.read(buffer)?;
        self.so_far.add(&buffer[..count]);
        Ok(count)
    }
}

impl<W: Write> Write for Checksummed<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.inner.write(bytes)?;
        self.so_far.add(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
