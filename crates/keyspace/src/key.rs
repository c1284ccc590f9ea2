//! A key to look up, with its hash if the caller has worked that out already.

use siphasher::sip::SipHasher13;

/// A key's hash under one seed.
#[derive(Clone, Copy, Debug)]
pub struct SeededHash {
    seed: u64,
    pub(crate) value: u64,
}

impl SeededHash {
    /// Uses keyed SipHash, since clients choose the keys and must not be able to make them collide.
    #[inline]
    pub fn of(key: &[u8], seed: u64) -> Self {
        Self { seed, value: SipHasher13::new_with_keys(seed, !seed).hash(key) }
    }

    /// The hash as a number, by which to tell keys apart.
    #[inline]
    pub fn value(self) -> u64 {
        self.value
    }
}

/// A key's bytes, and perhaps its hash. Any reference to bytes converts to one.
#[derive(Clone, Copy, Debug)]
pub struct LookupKey<'k> {
    bytes: &'k [u8],
    hash: Option<SeededHash>,
}

impl<'k> LookupKey<'k> {
    /// `hash` must be that of `bytes`. It is ignored in a lane that has another seed.
    #[inline]
    pub fn with_hash(bytes: &'k [u8], hash: SeededHash) -> Self {
        debug_assert_eq!(hash.value, SeededHash::of(bytes, hash.seed).value);
        Self { bytes, hash: Some(hash) }
    }

    /// The key itself.
    #[inline]
    pub fn bytes(self) -> &'k [u8] {
        self.bytes
    }

    /// The same key, which will not be hashed again.
    #[inline]
    pub(crate) fn hashed(self, seed: u64) -> Self {
        Self { hash: Some(SeededHash { seed, value: self.hash(seed) }), ..self }
    }

    #[inline]
    pub(crate) fn hash(self, seed: u64) -> u64 {
        let known = self.hash.filter(|hash| hash.seed == seed);
        known.unwrap_or_else(|| SeededHash::of(self.bytes, seed)).value
    }
}

impl<'k, T: AsRef<[u8]> + ?Sized> From<&'k T> for LookupKey<'k> {
    #[inline]
    fn from(bytes: &'k T) -> Self {
        Self { bytes: bytes.as_ref(), hash: None }
    }
}
