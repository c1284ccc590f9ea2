//! Random choices that follow from a seed, and lean towards extremes.

pub struct Random(fastrand::Rng);

impl Random {
    pub fn new(seed: u64) -> Self {
        // The seed is hashed first, or neighbouring seeds would start from neighbouring states.
        Self(fastrand::Rng::with_seed(fastrand::Rng::with_seed(seed).u64(..)))
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.usize(..bound)
    }

    /// A number from 1 to `most`. A third are near `most`, and the rest of any magnitude.
    pub fn size(&mut self, most: usize) -> usize {
        let most = most.max(1);
        let ceiling = if self.one_in(3) { most } else { most >> self.0.u32(..=most.ilog2()) };
        if self.one_in(2) { ceiling } else { self.0.usize(ceiling.div_ceil(2)..=ceiling) }
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// One of the words of `choices`.
    pub fn word<'a>(&mut self, choices: &'a str) -> &'a str {
        self.pick(&choices.split_whitespace().collect::<Vec<_>>())
    }

    pub fn bytes(&mut self, count: usize) -> Vec<u8> {
        let mut bytes = vec![0; count];
        self.0.fill(&mut bytes);
        bytes
    }
}
