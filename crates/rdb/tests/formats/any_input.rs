//! Reads arbitrary bytes in every way. The fuzzer's target runs this too.

use stripewell_rdb::{FileReader, PayloadReader, dump};

const MAX_STRING_BYTES: usize = 1 << 20;

/// A payload with a valid checksum, as any client can make one.
pub fn sealed(body: &[u8], version: u16) -> Vec<u8> {
    let checked = [body, &version.to_le_bytes()].concat();
    let checksum = crc::Crc::<u64>::new(&crc::CRC_64_REDIS).checksum(&checked);
    [&checked[..], &checksum.to_le_bytes()].concat()
}

/// Panics if the reader does, or if a value that it accepts does not survive being written again.
pub fn read(bytes: &[u8]) {
    let value_in = |payload: &[u8]| PayloadReader::new(payload, MAX_STRING_BYTES)?.into_value();
    for (version, header) in [(12, b"REDIS0012"), (80, b"VALKEY080")] {
        if let Ok(Some(value)) = value_in(&sealed(bytes, version)) {
            assert_eq!(value_in(&dump(&value)).unwrap(), Some(value));
        }
        let file = [header, bytes].concat();
        let mut reader = FileReader::new(&file[..]).unwrap();
        while let Ok(Some(_)) = reader.next_key() {}
    }
}
