//! Which codes a cluster may have, and which to advise (`journal/720`).

use std::fmt;

use crate::ErasureCode;

/// The code to advise from each number of hosts up. The widest leaves two hosts to rebuild on.
const ADVISED_CODES: [(usize, ErasureCode); 5] = [
    (3, ErasureCode { k: 2, m: 1 }),
    (4, ErasureCode { k: 3, m: 1 }),
    (5, ErasureCode { k: 3, m: 2 }),
    (6, ErasureCode { k: 4, m: 2 }),
    (10, ErasureCode { k: 6, m: 2 }),
];

/// Says which code to use, as a clause such as "on 4 hosts, use --code 3+1".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodeAdvice {
    /// How many hosts there are. If that is not known, every choice is listed.
    pub hosts: Option<usize>,
}

impl fmt::Display for CodeAdvice {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(hosts) = self.hosts else {
            let choices = ADVISED_CODES.map(|(fewest, code)| format!("{code} from {fewest} hosts"));
            return write!(out, "use --code {}", choices.join(", "));
        };
        match ADVISED_CODES.iter().rfind(|(fewest, _)| *fewest <= hosts) {
            Some((_, code)) => write!(out, "on {hosts} hosts, use --code {code}"),
            None => {
                let (fewest, code) = ADVISED_CODES[0];
                write!(out, "use at least {fewest} hosts, with --code {code}")
            }
        }
    }
}

/// A code has no more data lanes than parity lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the code {code} is not supported, since K must be greater than M for most of a stripe to \
     outlive M failures: {advice}"
)]
pub struct TooFewDataLanes {
    code: ErasureCode,
    advice: CodeAdvice,
}

impl TooFewDataLanes {
    /// What to do with a cluster that an earlier release formed with such a code.
    pub const HOW_TO_MOVE_DATA: &str = "If a cluster already has this code, run `stripewell backup` \
        with the release that formed it, form a new cluster with this release, and run \
        `stripewell restore` there.";
}

impl ErasureCode {
    /// Checks that a cluster may have this code. The error advises one for that many `hosts`.
    ///
    /// With k at most m, the holders that outlive m failures are no majority of their stripe. They could
    /// not tell the others' deaths from a partition, nor be a quorum for a change of the map.
    pub fn check_allowed(self, hosts: Option<usize>) -> Result<(), TooFewDataLanes> {
        if self.k > self.m {
            Ok(())
        } else {
            Err(TooFewDataLanes { code: self, advice: CodeAdvice { hosts } })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_needs_more_data_lanes_than_parity_lanes() {
        let is_allowed =
            |text: &str| text.parse::<ErasureCode>().unwrap().check_allowed(None).is_ok();
        assert_eq!(["2+2", "2+3", "3+3"].map(is_allowed), [false; 3]);
        assert_eq!(["2+1", "3+2", "4+3", "10+1"].map(is_allowed), [true; 4]);
    }

    #[test]
    fn the_advice_is_an_allowed_code_that_fits_the_hosts() {
        for hosts in 3..30 {
            let advice = CodeAdvice { hosts: Some(hosts) }.to_string();
            let code: ErasureCode = advice.rsplit(' ').next().unwrap().parse().unwrap();
            assert!(code.check_allowed(None).is_ok() && code.width() <= hosts, "{advice}");
        }
        assert_eq!(CodeAdvice { hosts: Some(4) }.to_string(), "on 4 hosts, use --code 3+1");
        assert!(CodeAdvice { hosts: Some(2) }.to_string().contains("at least 3 hosts"));
        assert!(CodeAdvice { hosts: None }.to_string().contains("3+2 from 5 hosts"));
    }
}
