//! Single elements of GF(2^8). Addition is XOR.

/// x^8 + x^4 + x^3 + x^2 + 1, less its top bit: the field that storage codes customarily use.
const POLYNOMIAL: u8 = 0x1d;

/// The product, the slow way. The kernels' tables are made from it at compile time.
pub const fn mul(mut a: u8, mut b: u8) -> u8 {
    let mut product = 0;
    while b != 0 {
        if b & 1 != 0 {
            product ^= a;
        }
        a = (a << 1) ^ if a & 0x80 != 0 { POLYNOMIAL } else { 0 };
        b >>= 1;
    }
    product
}

/// The quotient. The field has 255 units, so the inverse of `b` is b^254 = b^2 b^4 ... b^128.
pub const fn div(mut a: u8, mut b: u8) -> u8 {
    assert!(b != 0, "division by zero");
    let mut squarings = 0;
    while squarings < 7 {
        b = mul(b, b);
        a = mul(a, b);
        squarings += 1;
    }
    a
}

#[cfg(test)]
mod tests {
    use reed_solomon_erasure::galois_8;

    #[test]
    fn every_product_and_quotient_agrees_with_another_library() {
        for a in 0..=255 {
            for b in 0..=255 {
                assert_eq!(super::mul(a, b), galois_8::mul(a, b));
                assert!(b == 0 || super::div(a, b) == galois_8::div(a, b));
            }
        }
    }
}
