//! The code's coefficients, and the factors that recover lost lanes.

use crate::field::{div, mul};
use crate::{MAX_K, MAX_M};

/// A Cauchy matrix, of which every square submatrix is invertible: any m losses can be recovered,
/// and a smaller code is just a corner of it. Scaling rows and columns preserves that, so they are
/// scaled to make the first row and the first column all ones, the cheapest factor.
const COEFFICIENTS: [[u8; MAX_K]; MAX_M] = {
    const fn cauchy(row: usize, lane: usize) -> u8 {
        div(1, (row ^ (MAX_M + lane)) as u8)
    }
    let mut matrix = [[0; MAX_K]; MAX_M];
    let mut cell = 0;
    while cell < MAX_M * MAX_K {
        let (row, lane) = (cell / MAX_K, cell % MAX_K);
        let scale = div(cauchy(0, 0), mul(cauchy(0, lane), cauchy(row, 0)));
        matrix[row][lane] = mul(cauchy(row, lane), scale);
        cell += 1;
    }
    matrix
};

/// The factor of data lane `lane` in parity `row`, both counted from 0. Row 0 is plain XOR.
#[inline]
pub fn coefficient(row: usize, lane: usize) -> u8 {
    COEFFICIENTS[row][lane]
}

/// How to recover `wanted`, one of the `absent` data lanes, from the residuals of as many
/// parity `rows`: the lane is the sum of each residual times its factor here.
///
/// The factors are in the order of `rows`, and the rest are zero.
pub fn recovery_factors(rows: &[usize], absent: &[usize], wanted: usize) -> [u8; MAX_M] {
    assert_eq!(rows.len(), absent.len(), "one residual for each absent lane");
    assert!(absent.contains(&wanted), "only an absent lane is recovered");

    // There is one equation for each absent lane: its coefficients, weighted by the factors, add up
    // to 1 for the wanted lane and to 0 for the others.
    let unknowns = rows.len();
    let mut equations = [[0; MAX_M + 1]; MAX_M];
    for (equation, &lane) in equations.iter_mut().zip(absent) {
        for (term, &row) in equation.iter_mut().zip(rows) {
            *term = coefficient(row, lane);
        }
        equation[MAX_M] = u8::from(lane == wanted);
    }
    eliminate(&mut equations[..unknowns]);
    equations.map(|equation| equation[MAX_M])
}

/// How to recover data lane `wanted` from the lanes at k other `places` of its stripe, data or
/// parity: it is the sum of each of them times its factor here.
///
/// The factors are indexed by place, and the rest are zero.
pub fn decoding_factors(
    k: usize,
    places: impl Iterator<Item = usize> + Clone,
    wanted: usize,
) -> [u8; MAX_K + MAX_M] {
    let rows: Vec<usize> = places.clone().filter_map(|place| place.checked_sub(k)).collect();
    let (present, absent): (Vec<usize>, Vec<usize>) =
        (0..k).partition(|&lane| places.clone().any(|place| place == lane));
    // A residual is its parity plus each present lane times that lane's coefficient.
    let mut factors = [0; MAX_K + MAX_M];
    for (&row, factor) in rows.iter().zip(recovery_factors(&rows, &absent, wanted)) {
        factors[k + row] = factor;
        present.iter().for_each(|&lane| factors[lane] ^= mul(factor, coefficient(row, lane)));
    }
    factors
}

/// Gauss-Jordan elimination. Every leading submatrix is invertible, so no pivoting is needed.
fn eliminate(equations: &mut [[u8; MAX_M + 1]]) {
    for pivot in 0..equations.len() {
        assert!(equations[pivot][pivot] != 0, "rows and lanes are distinct");
        let inverse = div(1, equations[pivot][pivot]);
        let unit = equations[pivot].map(|term| mul(term, inverse));
        for equation in equations.iter_mut() {
            let weight = equation[pivot];
            *equation = std::array::from_fn(|term| equation[term] ^ mul(weight, unit[term]));
        }
        equations[pivot] = unit;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mul_add;

    fn subsets(of: usize) -> impl Iterator<Item = Vec<usize>> {
        (1..1u32 << of).map(move |set| (0..of).filter(|bit| set >> bit & 1 != 0).collect())
    }

    fn lane(index: usize) -> [u8; 40] {
        std::array::from_fn(|at| ((index * 40 + at + 1).pow(3) % 251) as u8)
    }

    fn assert_recovers(rows: &[usize], absent: &[usize]) {
        for &wanted in absent {
            let mut recovered = [0; 40];
            for (&row, factor) in rows.iter().zip(recovery_factors(rows, absent, wanted)) {
                let mut residual = [0; 40];
                for &index in absent {
                    mul_add(&mut residual, coefficient(row, index), &lane(index));
                }
                mul_add(&mut recovered, factor, &residual);
            }
            assert_eq!(recovered, lane(wanted), "rows {rows:?}, absent {absent:?}");
        }
    }

    #[test]
    fn any_k_other_lanes_give_a_data_lane() {
        const K: usize = 6;
        let held_at = |place: usize| {
            let Some(row) = place.checked_sub(K) else { return lane(place) };
            let mut parity = [0; 40];
            (0..K).for_each(|index| mul_add(&mut parity, coefficient(row, index), &lane(index)));
            parity
        };
        for places in subsets(K + MAX_M).filter(|places| places.len() == K) {
            for wanted in (0..K).filter(|wanted| !places.contains(wanted)) {
                let factors = decoding_factors(K, places.iter().copied(), wanted);
                let mut sum = [0; 40];
                places.iter().for_each(|&it| mul_add(&mut sum, factors[it], &held_at(it)));
                assert_eq!(sum, lane(wanted), "places {places:?}");
            }
        }
    }

    #[test]
    fn the_first_parity_is_plain_xor() {
        assert_eq!(COEFFICIENTS[0], [1; MAX_K]);
    }

    #[test]
    fn every_pattern_of_losses_is_recovered_from_any_rows_in_any_order() {
        let mut patterns = 0;
        for absent in subsets(MAX_K) {
            for mut rows in subsets(MAX_M).filter(|rows| rows.len() == absent.len()) {
                for _ in 0..rows.len() {
                    assert_recovers(&rows, &absent);
                    rows.rotate_left(1);
                }
                patterns += 1;
            }
        }
        assert_eq!(patterns, 10 * 3 + 45 * 3 + 120);
    }
}
