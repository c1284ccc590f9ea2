//! The kernel for any processor, and for the ends that are too short for a vector.

use crate::field;

/// For each factor, its products with every low nibble and with every high nibble.
pub static NIBBLE_PRODUCTS: [[[u8; 16]; 2]; 256] = {
    let mut tables = [[[0; 16]; 2]; 256];
    let mut cell = 0;
    while cell < 256 * 16 {
        let (factor, nibble) = (cell / 16, cell % 16);
        tables[factor][0][nibble] = field::mul(factor as u8, nibble as u8);
        tables[factor][1][nibble] = field::mul(factor as u8, (nibble as u8) << 4);
        cell += 1;
    }
    tables
};

/// Inlined, so that the XOR loop is vectorised with the caller's instructions.
#[inline(always)]
pub fn mul_add(target: &mut [u8], factor: u8, source: &[u8]) {
    let pairs = target.iter_mut().zip(source);
    if factor == 1 {
        return pairs.for_each(|(sum, byte)| *sum ^= byte);
    }
    let [low, high] = &NIBBLE_PRODUCTS[usize::from(factor)];
    for (sum, &byte) in pairs {
        *sum ^= low[usize::from(byte & 0xf)] ^ high[usize::from(byte >> 4)];
    }
}
