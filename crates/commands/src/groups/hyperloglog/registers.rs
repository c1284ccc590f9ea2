//! The arithmetic of a HyperLogLog. It must be Redis's to the bit, or an element would count twice after a move.

const INDEX_BITS: u32 = 14;
pub const REGISTER_COUNT: usize = 1 << INDEX_BITS;
/// The bits of a hash that are left for its rank.
const RANK_BITS: usize = 64 - INDEX_BITS as usize;

/// Each register has the greatest rank of the elements that fall to it.
pub type Registers = [u8; REGISTER_COUNT];
/// How many registers have each value.
pub type Histogram = [u32; 64];

/// What an element says of one register.
#[derive(Clone, Copy)]
pub struct Observation {
    pub register: usize,
    /// One more than the number of zeros with which the rest of the element's hash ends.
    pub rank: u8,
}

impl Observation {
    pub fn of(element: &[u8]) -> Self {
        let hash = murmur2::murmur64a(element, 0xadc8_3b19);
        let rank = ((hash >> INDEX_BITS) | (1 << RANK_BITS)).trailing_zeros() + 1;
        Self { register: hash as usize % REGISTER_COUNT, rank: rank as u8 }
    }
}

pub fn histogram(registers: &Registers) -> Histogram {
    histogram_of_groups(registers.as_chunks().0.iter().copied())
}

/// Neighbours often have the same value. With a count for each of four, no increment waits for the one before.
pub fn histogram_of_groups(groups: impl Iterator<Item = [u8; 4]>) -> Histogram {
    let mut counts = [[0; 64]; 4];
    for group in groups {
        for (counts, value) in counts.iter_mut().zip(group) {
            counts[usize::from(value % 64)] += 1;
        }
    }
    std::array::from_fn(|value| counts.iter().map(|counts| counts[value]).sum())
}

/// The improved estimator of Otmar Ertl's "New cardinality estimation algorithms for HyperLogLog sketches".
pub fn estimate(histogram: &Histogram) -> u64 {
    let registers = REGISTER_COUNT as f64;
    let mut sum = registers * tau(1.0 - f64::from(histogram[RANK_BITS + 1]) / registers);
    for &count in histogram[1..=RANK_BITS].iter().rev() {
        sum = (sum + f64::from(count)) * 0.5;
    }
    estimate_from_sum(sum, histogram[0])
}

/// The same, given how many registers are zero, and the `sum` of two to the minus each other's value.
pub fn estimate_from_sum(mut sum: f64, zeros: u32) -> u64 {
    const ALPHA: f64 = 0.5 * std::f64::consts::LOG2_E;
    let registers = REGISTER_COUNT as f64;
    sum += registers * sigma(f64::from(zeros) / registers);
    (ALPHA * registers * registers / sum).round() as u64
}

/// Corrects for the share `x` of the registers that are still zero.
fn sigma(mut x: f64) -> f64 {
    if x == 1.0 {
        return f64::INFINITY;
    }
    let (mut sum, mut factor) = (x, 1.0);
    loop {
        x *= x;
        let before = sum;
        sum += x * factor;
        factor *= 2.0;
        if sum == before {
            return sum;
        }
    }
}

/// Corrects for the registers that have the greatest rank. `x` is the share of the others.
fn tau(mut x: f64) -> f64 {
    if x == 0.0 || x == 1.0 {
        return 0.0;
    }
    let (mut sum, mut factor) = (1.0 - x, 1.0);
    loop {
        x = x.sqrt();
        factor *= 0.5;
        let before = sum;
        sum -= (1.0 - x).powi(2) * factor;
        if sum == before {
            return sum / 3.0;
        }
    }
}
