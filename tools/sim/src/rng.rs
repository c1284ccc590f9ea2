//! The only source of randomness in a run.

use std::time::Duration;

/// A seeded random number generator.
#[derive(Clone)]
pub struct SimRng(fastrand::Rng);

impl SimRng {
    pub fn new(seed: u64) -> Self {
        // Hashed first, or neighbouring seeds would start from neighbouring states.
        Self(fastrand::Rng::with_seed(fastrand::Rng::with_seed(seed).u64(..)))
    }

    /// An independent generator for another part of the simulation, whose draws do not shift this
    /// one's.
    pub fn fork(&mut self) -> Self {
        Self::new(self.seed())
    }

    pub fn seed(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.f64() < probability
    }

    /// A uniform number from `low` to `high`, inclusive.
    pub fn between(&mut self, low: usize, high: usize) -> usize {
        self.0.u64(low as u64..=high as u64) as usize
    }

    /// Like [`Self::between`], but roughly log-uniform.
    pub fn magnitude(&mut self, low: usize, high: usize) -> usize {
        let bits = self.between(low.max(1).ilog2() as usize, high.max(1).ilog2() as usize);
        self.between(low.max(1 << bits).min(high), high.min((2 << bits) - 1))
    }

    /// A roughly log-uniform duration from `low` to `high` microseconds.
    pub fn micros(&mut self, low: usize, high: usize) -> Duration {
        Duration::from_micros(self.magnitude(low, high) as u64)
    }

    /// A roughly log-uniform duration from `low` to `high` milliseconds.
    pub fn millis(&mut self, low: usize, high: usize) -> Duration {
        self.micros(low * 1000, high * 1000)
    }

    /// A uniform duration from zero to `most`.
    pub fn within(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.0.u64(..=most.as_micros() as u64))
    }

    /// One of `choices`, which must not be empty.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.between(0, choices.len() - 1)]
    }

    /// One of `choices`, each as likely as its weight says.
    pub fn weighted<T: Copy>(&mut self, choices: &[(T, usize)]) -> T {
        let tickets = choices.iter().flat_map(|&(it, weight)| std::iter::repeat_n(it, weight));
        self.any(tickets).expect("some choice has weight")
    }

    /// One of `choices`, if there is any.
    pub fn any<T: Copy>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| self.pick(&choices))
    }

    /// Keeps each of `choices` with the given probability.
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
