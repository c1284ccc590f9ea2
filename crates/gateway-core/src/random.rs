//! Numbers that follow from a seed, and that no client can foresee from those that it has seen.

use std::cell::Cell;

pub struct RandomNumbers {
    seed: [u8; 16],
    count: Cell<u64>,
}

impl RandomNumbers {
    pub fn new(seed: [u8; 16]) -> Self {
        Self { seed, count: Cell::new(0) }
    }

    pub fn draw(&self) -> u64 {
        let mut hash = sha1_smol::Sha1::from(self.seed);
        hash.update(&self.count.replace(self.count.get() + 1).to_le_bytes());
        u64::from_le_bytes(*hash.digest().bytes().first_chunk().expect("a digest has 20 bytes"))
    }
}
