//! The dense encoding: six bits for each register, from the lowest bit of the first byte. So each *group* of
//! three bytes has four registers.

use super::registers::{
    Histogram, Observation, REGISTER_COUNT, Registers, estimate, estimate_from_sum,
    histogram_of_groups,
};

type Group = [u8; 3];

pub const BYTES: usize = REGISTER_COUNT / 4 * size_of::<Group>();

fn unpack_group([low, middle, high]: Group) -> [u8; 4] {
    let bits = u32::from_le_bytes([low, middle, high, 0]);
    [0, 6, 12, 18].map(|shift| (bits >> shift) as u8 % 64)
}

fn pack_group(registers: [u8; 4]) -> Group {
    let bits = registers.iter().rfold(0, |bits, &value| (bits << 6) | u32::from(value));
    let [low, middle, high, _] = bits.to_le_bytes();
    [low, middle, high]
}

fn groups(body: &[u8]) -> &[Group] {
    body.as_chunks().0
}

pub fn get(body: &[u8], register: usize) -> u8 {
    unpack_group(groups(body)[register / 4])[register % 4]
}

/// The offset of the group that `observation` falls to, and that group with it.
pub fn raised_group(body: &[u8], Observation { register, rank }: Observation) -> (usize, Group) {
    let mut registers = unpack_group(groups(body)[register / 4]);
    registers[register % 4] = registers[register % 4].max(rank);
    (register / 4 * size_of::<Group>(), pack_group(registers))
}

pub fn raise(body: &mut [u8], observation: Observation) {
    let (offset, group) = raised_group(body, observation);
    body[offset..][..group.len()].copy_from_slice(&group);
}

pub fn pack(registers: &Registers) -> Vec<u8> {
    registers.as_chunks().0.iter().flat_map(|&four| pack_group(four)).collect()
}

pub fn merge_into(body: &[u8], registers: &mut Registers) {
    for (four, &group) in registers.as_chunks_mut::<4>().0.iter_mut().zip(groups(body)) {
        let values = unpack_group(group);
        *four = std::array::from_fn(|index| four[index].max(values[index]));
    }
}

fn histogram(body: &[u8]) -> Histogram {
    histogram_of_groups(groups(body).iter().map(|&group| unpack_group(group)))
}

/// A term's unit is two to the minus this. Greater values are common only beyond billions of elements.
const MAX_SUMMED_RANK: usize = 31;
/// A term counts zeros from this bit on, which the sum of all the rest does not reach.
const ZEROS_SHIFT: u32 = 48;
/// For each two neighbouring registers, what they add to the estimator's sum and to its count of zeros.
static PAIR_TERMS: [u64; 1 << 12] = {
    const fn term(value: usize) -> u64 {
        match value {
            0 => 1 << ZEROS_SHIFT,
            1..=MAX_SUMMED_RANK => 1 << (MAX_SUMMED_RANK - value),
            _ => 0,
        }
    }
    let (mut terms, mut pair) = ([0; _], 0);
    while pair < terms.len() {
        terms[pair] = term(pair % 64) + term(pair / 64);
        pair += 1;
    }
    terms
};

/// The estimate. It needs no histogram while every term of its sum is exact, in any order (`journal/3252`).
pub fn count(body: &[u8]) -> u64 {
    /// The highest bit of each of eight registers.
    const HIGH_BITS: u64 = 0x8208_2082_0820;
    let (mut terms, mut all_bits) = (0, 0);
    for block in body.as_chunks::<24>().0 {
        let word =
            |at: usize| u64::from_le_bytes(*block[at..].first_chunk().expect("it is within"));
        for eight in [word(0), word(6), word(12), word(16) >> 16] {
            all_bits |= eight;
            let term = |shift: u32| PAIR_TERMS[(eight >> shift) as usize % PAIR_TERMS.len()];
            terms += (term(0) + term(12)) + (term(24) + term(36));
        }
    }
    if all_bits & HIGH_BITS != 0 {
        return estimate(&histogram(body));
    }
    let sum = (terms % (1 << ZEROS_SHIFT)) as f64 / (1_u64 << MAX_SUMMED_RANK) as f64;
    estimate_from_sum(sum, (terms >> ZEROS_SHIFT) as u32)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_count_is_that_of_the_histogram(
            least in prop_oneof![Just(0_u8), 0..40_u8],
            steps in prop::collection::vec(0..8_u8, 1..50),
            outlier in prop::option::of((0..REGISTER_COUNT, 0..64_u8)),
        ) {
            let mut registers = std::array::from_fn(|it| least + steps[it % steps.len()]);
            outlier.into_iter().for_each(|(register, value)| registers[register] = value);
            let body = pack(&registers);
            prop_assert_eq!(count(&body), estimate(&histogram(&body)));
        }
    }

    #[test]
    fn registers_that_are_all_alike_overflow_nothing() {
        for value in 0..64 {
            let body = pack(&[value; REGISTER_COUNT]);
            assert_eq!(count(&body), estimate(&histogram(&body)));
        }
    }
}
