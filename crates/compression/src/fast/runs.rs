//! Runs of characters from a small alphabet, packed at 4 or 6 bits each.

use wide::u8x16;

use super::decode::copy_prefix;

/// The alphabets, in the order in which they are preferred.
const ALPHABETS: [&[u8]; 5] = [
    b"0123456789abcdef",
    b"0123456789ABCDEF",
    b"0123456789.,:-TZ",
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_",
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/",
];
/// The first this many alphabets are hexadecimal, and so can be those of a UUID.
const HEX_ALPHABETS: usize = 2;
/// A shorter run of an alphabet of 64 saves at most a byte or two.
const MIN_BASE64_COUNT: usize = 16;

/// A UUID's dashes are five apart, and the first comes after at most eight digits: a match may
/// have taken some digits from either end.
const DASHES: usize = 4;
const DASH_STRIDE: usize = 5;
const FIRST_DASH_PLACES: usize = 9;
const UUID_BYTES: usize = 36;

/// For each byte, a bit for each alphabet that has it.
const MEMBERSHIP: [u8; 256] = TABLES.0;
/// For each alphabet, the place in it of each byte.
static PLACES: [[u8; 256]; ALPHABETS.len()] = TABLES.1;
const TABLES: ([u8; 256], [[u8; 256]; ALPHABETS.len()]) = {
    let (mut membership, mut places) = ([0; 256], [[0; 256]; ALPHABETS.len()]);
    let mut alphabet = 0;
    while alphabet < ALPHABETS.len() {
        let mut place = 0;
        while place < ALPHABETS[alphabet].len() {
            let byte = ALPHABETS[alphabet][place] as usize;
            membership[byte] |= 1 << alphabet;
            places[alphabet][byte] = place as u8;
            place += 1;
        }
        alphabet += 1;
    }
    (membership, places)
};

/// How the characters of a run are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunForm {
    Plain,
    Packed {
        alphabet: usize,
    },
    /// Packed without its dashes.
    Uuid {
        alphabet: usize,
        first_dash: usize,
    },
}

impl RunForm {
    /// The form that stores `text` in the fewest bytes.
    #[inline]
    pub fn of(text: &[u8]) -> Self {
        if let Some((first_dash, digits)) = without_dashes(text)
            && let alphabet @ ..HEX_ALPHABETS = first_alphabet(&digits[..text.len() - DASHES])
        {
            return Self::Uuid { alphabet, first_dash };
        }
        let alphabet = first_alphabet(text);
        match ALPHABETS.get(alphabet) {
            Some(letters) if letters.len() == 16 || text.len() >= MIN_BASE64_COUNT => {
                Self::Packed { alphabet }
            }
            _ => Self::Plain,
        }
    }

    /// The five bits that stand for this form in a token.
    pub fn code(self) -> u8 {
        let code = match self {
            Self::Plain => 0,
            Self::Packed { alphabet } => 1 + alphabet,
            Self::Uuid { alphabet, first_dash } => {
                1 + ALPHABETS.len() + first_dash * HEX_ALPHABETS + alphabet
            }
        };
        code as u8
    }

    #[inline]
    pub fn from_code(code: u8) -> Option<Self> {
        let Some(alphabet) = usize::from(code).checked_sub(1) else { return Some(Self::Plain) };
        let Some(uuid) = alphabet.checked_sub(ALPHABETS.len()) else {
            return Some(Self::Packed { alphabet });
        };
        let (alphabet, first_dash) = (uuid % HEX_ALPHABETS, uuid / HEX_ALPHABETS);
        (first_dash < FIRST_DASH_PLACES).then_some(Self::Uuid { alphabet, first_dash })
    }

    /// The bytes that `count` characters take.
    #[inline]
    pub fn packed_bytes(self, count: usize) -> usize {
        match self {
            Self::Plain => count,
            Self::Packed { alphabet } if ALPHABETS[alphabet].len() == 16 => count.div_ceil(2),
            Self::Packed { .. } => count - count / 4,
            Self::Uuid { .. } => count.saturating_sub(DASHES).div_ceil(2),
        }
    }

    /// Fills `packed`, which has [`Self::packed_bytes`]. The form must be that of `text`.
    #[inline]
    pub fn pack(self, text: &[u8], packed: &mut [u8]) {
        match self {
            Self::Plain => packed.copy_from_slice(text),
            Self::Packed { alphabet } if ALPHABETS[alphabet].len() == 16 => {
                pack::<2, 1>(alphabet, text, packed)
            }
            Self::Packed { alphabet } => pack::<4, 3>(alphabet, text, packed),
            Self::Uuid { alphabet, .. } => {
                let (_, digits) = without_dashes(text).expect("the text has this form");
                pack::<2, 1>(alphabet, &digits[..text.len() - DASHES], packed);
            }
        }
    }

    /// Fills the first `count` bytes of `out`, and perhaps a few more, from the start of `input`, which has at least
    /// their [`Self::packed_bytes`]. Fails if no text of that length has this form.
    #[inline(always)]
    pub fn unpack(self, input: &[u8], out: &mut [u8], count: usize) -> Option<()> {
        match self {
            Self::Plain => copy_prefix::<32>(input, out, count),
            Self::Packed { alphabet: alphabet @ ..HEX_ALPHABETS } => {
                unpack_hex(alphabet, input, out, count)
            }
            _ => self.unpack_exactly(&input[..self.packed_bytes(count)], out.get_mut(..count)?),
        }
    }

    fn unpack_exactly(self, packed: &[u8], text: &mut [u8]) -> Option<()> {
        match self {
            Self::Plain => text.copy_from_slice(packed),
            Self::Packed { alphabet } if ALPHABETS[alphabet].len() == 16 => {
                unpack::<2, 1>(alphabet, packed, text)
            }
            Self::Packed { alphabet } => unpack::<4, 3>(alphabet, packed, text),
            Self::Uuid { alphabet, first_dash } => {
                let (mut digits, mut uuid) = ([0; 2 * UUID_BYTES], [0; 2 * UUID_BYTES]);
                has_room_for_dashes(text.len(), first_dash).then_some(())?;
                uuid[..packed.len()].copy_from_slice(packed);
                unpack_hex(alphabet, &uuid, &mut digits, text.len() - DASHES)?;
                uuid[..16].copy_from_slice(&digits[..16]);
                for dashes in 0..DASHES {
                    let dash = first_dash + dashes * DASH_STRIDE;
                    uuid[dash] = b'-';
                    uuid[dash + 1..][..24].copy_from_slice(&digits[dash - dashes..][..24]);
                }
                text.copy_from_slice(&uuid[..text.len()]);
            }
        }
        Some(())
    }
}

/// The first alphabet that has every byte of `text`, or a number beyond the last.
#[inline]
fn first_alphabet(text: &[u8]) -> usize {
    let mut common = u8::MAX;
    for chunk in text.chunks(16) {
        common = chunk.iter().fold(common, |common, &byte| common & MEMBERSHIP[usize::from(byte)]);
        if common == 0 {
            break;
        }
    }
    common.trailing_zeros() as usize
}

fn has_room_for_dashes(length: usize, first_dash: usize) -> bool {
    (first_dash + (DASHES - 1) * DASH_STRIDE + 1..=UUID_BYTES).contains(&length)
}

/// If `text` has dashes where part of a UUID would, the place of the first and the rest of it.
#[inline]
fn without_dashes(text: &[u8]) -> Option<(usize, [u8; 2 * UUID_BYTES])> {
    let first_dash = text.get(..16)?[..FIRST_DASH_PLACES].iter().position(|&byte| byte == b'-')?;
    has_room_for_dashes(text.len(), first_dash).then_some(())?;
    let (mut uuid, mut digits) = ([0; 2 * UUID_BYTES], [0; 2 * UUID_BYTES]);
    uuid[..text.len()].copy_from_slice(text);
    digits[..16].copy_from_slice(&text[..16]);
    for dashes in 0..DASHES {
        let dash = first_dash + dashes * DASH_STRIDE;
        (uuid[dash] == b'-').then_some(())?;
        digits[dash - dashes..][..24].copy_from_slice(&uuid[dash + 1..][..24]);
    }
    Some((first_dash, digits))
}

/// Packs each `CHARACTERS` characters into `BYTES` bytes, low bits first.
#[inline]
fn pack<const CHARACTERS: usize, const BYTES: usize>(
    alphabet: usize,
    text: &[u8],
    packed: &mut [u8],
) {
    let join = |group: &[u8]| {
        let places = group.iter().map(|&byte| u32::from(PLACES[alphabet][usize::from(byte)]));
        places.rfold(0, |bits, place| bits << (8 * BYTES / CHARACTERS) | place).to_le_bytes()
    };
    let (groups, rest) = text.as_chunks::<CHARACTERS>();
    let (whole, last) = packed.split_at_mut(groups.len() * BYTES);
    for (group, bytes) in groups.iter().zip(whole.as_chunks_mut::<BYTES>().0) {
        bytes.copy_from_slice(&join(group)[..BYTES]);
    }
    last.iter_mut().zip(join(rest)).for_each(|(byte, bits)| *byte = bits);
}

/// Like [`unpack`], but in whole vectors for as long as `input` and `out` have room for them.
#[inline(always)]
fn unpack_hex(
    alphabet: usize,
    mut input: &[u8],
    mut out: &mut [u8],
    mut count: usize,
) -> Option<()> {
    let (low_bits, past_digits) =
        (u8x16::splat(15), u8x16::splat(ALPHABETS[alphabet][10] - b'0' - 10));
    let characters = |places: u8x16| {
        let is_letter = places.max(u8x16::splat(10)).simd_eq(places);
        (places + u8x16::splat(b'0') + (is_letter & past_digits)).to_array()
    };
    while let Some((&bytes, later_input)) = input.split_first_chunk::<16>()
        && out.len() >= 32
    {
        let (text, later_out) = out.split_at_mut(32);
        let (low, high) =
            (u8x16::from_array(bytes) & low_bits, u8x16::from_array(bytes.map(|it| it >> 4)));
        text[..16].copy_from_slice(&characters(u8x16::interleave_low(low, high)));
        text[16..].copy_from_slice(&characters(u8x16::interleave_high(low, high)));
        if count <= 32 {
            return Some(());
        }
        (input, out, count) = (later_input, later_out, count - 32);
    }
    RunForm::Packed { alphabet }.unpack_exactly(&input[..count.div_ceil(2)], out.get_mut(..count)?)
}

/// The inverse of [`pack`].
#[inline]
fn unpack<const CHARACTERS: usize, const BYTES: usize>(
    alphabet: usize,
    packed: &[u8],
    text: &mut [u8],
) {
    let width = 8 * BYTES / CHARACTERS;
    let letters = &ALPHABETS[alphabet][..1 << width];
    let split = |bytes: &[u8], group: &mut [u8]| {
        let bits = bytes.iter().rfold(0, |bits, &byte| bits << 8 | usize::from(byte));
        for (index, character) in group.iter_mut().enumerate() {
            *character = letters[(bits >> (index * width)) % (1 << width)];
        }
    };
    let (groups, rest) = text.as_chunks_mut::<CHARACTERS>();
    let (whole, last) = packed.split_at(groups.len() * BYTES);
    for (group, bytes) in groups.iter_mut().zip(whole.as_chunks::<BYTES>().0) {
        split(bytes, group);
    }
    split(last, rest);
}
