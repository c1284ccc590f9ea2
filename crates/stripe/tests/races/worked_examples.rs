//! The two worked examples of `docs/design.md`, with the same numbers.

use stripewell_stripe::{Position, TxnError};

use crate::fixture::TestStripe;
use crate::{NODE_P, NODE_Q};

const OFFSET: u32 = 10;

fn parity_bytes(stripe: &mut TestStripe) -> [u8; 2] {
    [NODE_P, NODE_Q].map(|node| stripe.parity(node).bytes()[OFFSET as usize])
}

/// What P and Q give for D0 and D1, once D2's byte of 3 is cancelled out of both.
fn solve(parities: [u8; 2]) -> [u8; 2] {
    [0, 1].map(|lane| {
        let mut byte = [0];
        for (row, factor) in (0..2).zip(code::recovery_factors(&[0, 1], &[0, 1], lane)) {
            let mut residual = [parities[row]];
            code::mul_add(&mut residual, code::coefficient(row, 2), &[3]);
            code::mul_add(&mut byte, factor, &residual);
        }
        byte[0]
    })
}

#[test]
fn the_worked_example_of_a_cut() {
    let mut stripe = TestStripe::new();
    assert_eq!([0, 1, 2].map(|lane| code::coefficient(1, lane)), [1, 196, 143]);
    assert_eq!(parity_bytes(&mut stripe), [0, 24]);

    assert_eq!(stripe.write(0, OFFSET, &[9]), Ok(Position(2)));
    stripe.deliver();
    assert_eq!(parity_bytes(&mut stripe), [8, 16]);

    stripe.stall(0, NODE_Q);
    assert_eq!(stripe.write(0, OFFSET, &[5]), Ok(Position(3)));
    stripe.deliver();
    assert_eq!(parity_bytes(&mut stripe), [4, 16]);
    assert_eq!(solve([4, 16]), [118, 113]);

    stripe.replace(&[0, 1]);
    let successor = stripe.at(0);
    assert_eq!(stripe.owner(successor).position(), Position(2));
    assert_eq!(parity_bytes(&mut stripe), [8, 16]);
    assert_eq!(solve([8, 16]), [9, 2]);
    assert_eq!([stripe.read(0, OFFSET), stripe.read(1, OFFSET)], [9, 2]);
}

#[test]
fn the_worked_example_of_a_decode() {
    probes::avoid_shortcuts(true);
    let mut stripe = TestStripe::new();
    stripe.replace(&[0]);
    let successor = stripe.at(0);
    // Owners ask the parities in turn. Use up Q's turn, and make sure that Q cannot answer.
    stripe.read(0, 900);
    stripe.stall(NODE_Q, successor);

    stripe.stall(NODE_P, 2);
    assert_eq!(stripe.try_read(successor, OFFSET), Err(TxnError::Pending));
    stripe.deliver();
    assert_eq!(parity_bytes(&mut stripe)[0], 0);
    stripe.write(1, OFFSET, &[7]).unwrap();
    stripe.deliver();
    assert_eq!(parity_bytes(&mut stripe)[0], 5);
    stripe.write(2, OFFSET, &[8]).unwrap();
    stripe.deliver();
    assert_eq!(parity_bytes(&mut stripe)[0], 14);
    assert_eq!(stripe.try_read(successor, OFFSET), Err(TxnError::Pending));

    stripe.heal();
    stripe.stall(NODE_Q, successor);
    stripe.deliver();
    assert_eq!(stripe.try_read(successor, OFFSET), Ok(1));
}
