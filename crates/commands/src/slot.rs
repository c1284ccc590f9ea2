//! Which slot a key belongs to.

use std::sync::LazyLock;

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

/// The shortest hash tag of letters and digits that belongs to `slot`. Valkey chooses the same.
pub fn tag_of(slot: HashSlot) -> String {
    const ALPHABET: &[u8] = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
    /// Each slot's tag, padded with zeros. Three characters reach every slot.
    static TAGS: LazyLock<Vec<[u8; 3]>> = LazyLock::new(|| {
        let mut tags = vec![[0; 3]; HashSlot::COUNT.into()];
        for length in 1..=3 {
            for mut number in 0..ALPHABET.len().pow(length as u32) {
                let mut tag = [0; 3];
                for character in tag[..length].iter_mut().rev() {
                    *character = ALPHABET[number % ALPHABET.len()];
                    number /= ALPHABET.len();
                }
                let known = &mut tags[usize::from(crc16(&tag[..length]) % HashSlot::COUNT)];
                if known[0] == 0 {
                    *known = tag;
                }
            }
        }
        tags
    });
    TAGS[usize::from(slot.0)].into_iter().take_while(|&byte| byte != 0).map(char::from).collect()
}

pub fn hash_tag(key: &[u8]) -> Option<&[u8]> {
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
