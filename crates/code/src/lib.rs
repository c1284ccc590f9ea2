//! Reed-Solomon arithmetic over GF(2^8).

/// The most data lanes in a stripe.
pub const MAX_K: usize = 10;
/// The most parity lanes in a stripe.
pub const MAX_M: usize = 3;

/// The factor of data lane `lane` in parity `row`, both counted from 0. Row 0 is plain XOR.
pub fn coefficient(_row: usize, _lane: usize) -> u8 {
    todo!()
}

/// Adds `factor` times `source` to `target`, which must be as long.
pub fn mul_add(_target: &mut [u8], _factor: u8, _source: &[u8]) {
    todo!()
}

/// How to recover `wanted`, one of the `absent` data lanes, from the residuals of as many
/// parity `rows`: the lane is the sum of each residual times its factor here.
pub fn recovery(_rows: &[usize], _absent: &[usize], _wanted: usize) -> [u8; MAX_M] {
    todo!()
}
