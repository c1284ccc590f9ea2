//! The CRC-64 that ends a payload or a file.

use std::io::{self, Read, Write};

use crc::{CRC_64_REDIS, Crc, Digest, Table};

pub static CRC_64: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_REDIS);

/// A reader or a writer that keeps the checksum of what has passed through it.
pub struct Checksummed<T> {
    pub inner: T,
    digest: Digest<'static, u64, Table<16>>,
}

impl<T> Checksummed<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, digest: CRC_64.digest() }
    }

    pub fn checksum(&self) -> u64 {
        self.digest.clone().finalize()
    }
}

impl<R: Read> Read for Checksummed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.inner.read(buffer)?;
        self.digest.update(&buffer[..count]);
        Ok(count)
    }
}

impl<W: Write> Write for Checksummed<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.inner.write(bytes)?;
        self.digest.update(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
