//! The only source of chance in a run.

use std::time::Duration;

/// Random choices that follow from a seed.
pub struct SimRng(fastrand::Rng);

impl SimRng {
    pub fn new(seed: u64) -> Self {
        // Hashed first, or neighbouring seeds would start from neighbouring states.
        Self(fastrand::Rng::with_seed(fastrand::Rng::with_seed(seed).u64(..)))
    }

    /// Dice for another part of the world, so that its choices leave ours alone.
    pub fn fork(&mut self) -> Self {
        Self::new(self.seed())
    }

    pub fn seed(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.f64() < probability
    }

    /// A number from `low` to `high`, both included.
    pub fn between(&mut self, low: usize, high: usize) -> usize {
        self.0.u64(low as u64..=high as u64) as usize
    }

    /// Like [`Self::between`], but each order of magnitude is about as likely as the next.
    pub fn magnitude(&mut self, low: usize, high: usize) -> usize {
        let bits = self.between(low.max(1).ilog2() as usize, high.max(1).ilog2() as usize);
        self.between(low.max(1 << bits).min(high), high.min((2 << bits) - 1))
    }

    /// A span of any magnitude from `low` to `high` microseconds.
    pub fn micros(&mut self, low: usize, high: usize) -> Duration {
        Duration::from_micros(self.magnitude(low, high) as u64)
    }

    /// A span of any magnitude from `low` to `high` milliseconds.
    pub fn millis(&mut self, low: usize, high: usize) -> Duration {
        self.micros(low * 1000, high * 1000)
    }

    /// A span from nothing to `most`.
    pub fn within(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.0.u64(..=most.as_micros() as u64))
    }

    /// One of `choices`, which must not be empty.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.between(0, choices.len() - 1)]
    }

    /// One of `choices`, if there is any.
    pub fn any<T: Copy>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| self.pick(&choices))
    }

    /// Each of `choices` with the given probability.
    pub fn some<T>(&mut self, choices: impl IntoIterator<Item = T>, probability: f64) -> Vec<T> {
        choices.into_iter().filter(|_| self.chance(probability)).collect()
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        self.0.shuffle(items);
    }

    pub fn letters(&mut self, count: usize) -> Vec<u8> {
        let mut letters = vec![0; count];
        self.0.fill(&mut letters);
        letters.iter_mut().for_each(|letter| *letter = b'a' + *letter % 26);
        letters
    }
}
