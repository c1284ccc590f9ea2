//! Which slot a key belongs to.

use cluster::HashSlot;

/// `TABLES[n][byte]` is the CRC-16/XMODEM of `byte` and `n` zeros. With eight of them, the look-ups
/// for eight bytes need not wait for one another.
static TABLES: [[u16; 256]; 8] = {
    let mut tables = [[0; 256]; 8];
    let mut byte = 0;
    while byte < 256 {
        let mut crc = (byte as u16) << 8;
        let mut bit = 0;
        while bit < 64 {
            crc = (crc << 1) ^ ((crc >> 15) * 0x1021);
            tables[bit / 8][byte] = crc;
            bit += 1;
        }
        byte += 1;
    }
    tables
};

/// The slot of `key`, or of its `{hash tag}` if it has one.
#[inline]
pub fn slot_of(key: &[u8]) -> HashSlot {
    HashSlot(crc16(hash_tag(key).unwrap_or(key)) % HashSlot::COUNT)
}

fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[memchr::memchr(b'{', key)? + 1..];
    let tag = &rest[..memchr::memchr(b'}', rest)?];
    (!tag.is_empty()).then_some(tag)
}

fn crc16(bytes: &[u8]) -> u16 {
    let (blocks, tail) = bytes.as_chunks::<8>();
    let crc = blocks.iter().fold(0, |crc, block| {
        let block = (u64::from_be_bytes(*block) ^ (u64::from(crc) << 48)).to_le_bytes();
        TABLES.iter().zip(block).fold(0, |sum, (table, byte)| sum ^ table[usize::from(byte)])
    });
    tail.iter().fold(crc, |crc, byte| (crc << 8) ^ TABLES[0][usize::from((crc >> 8) as u8 ^ byte)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_those_of_the_cluster_specification() {
        assert_eq!(crc16(b"123456789"), 0x31c3);
        assert_eq!(slot_of(b"{user1000}.following"), slot_of(b"user1000"));
        assert_eq!(slot_of(b"foo{{bar}}zap"), slot_of(b"{bar"));
        assert_eq!(hash_tag(b"foo{}{bar}"), None);
    }
}
