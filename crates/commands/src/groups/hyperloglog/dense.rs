//! The dense encoding: six bits for each register, from the lowest bit of the first byte. So each *group* of
//! three bytes has four registers.

use super::registers::{Histogram, Observation, REGISTER_COUNT, Registers, histogram_of_groups};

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

pub fn histogram(body: &[u8]) -> Histogram {
    histogram_of_groups(groups(body).iter().map(|&group| unpack_group(group)))
}
