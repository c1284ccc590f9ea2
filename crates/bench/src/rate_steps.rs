//! An open loop whose rate changes on a schedule, for ramps and surges.

use std::str::FromStr;
use std::time::Duration;

/// A span of the run phase with a rate of its own, written as `2x15s`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RateStep {
    /// The multiple of `--rate`.
    pub factor: f64,
    /// How long the step lasts.
    pub length: Duration,
}

impl FromStr for RateStep {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (factor, length) = text.split_once('x')?;
            let factor = factor.parse().ok().filter(|it| (0.001..=1000.0).contains(it))?;
            Some(Self { factor, length: humantime::parse_duration(length).ok()? })
        };
        parse().ok_or("give a factor from 0.001 to 1000 and a duration, such as 2x15s")
    }
}

/// The multiple of `--rate` that holds this long after the start. It is 1 once the steps are over.
pub(crate) fn factor_at(steps: &[RateStep], mut elapsed: Duration) -> f64 {
    for step in steps {
        match elapsed.checked_sub(step.length) {
            Some(rest) => elapsed = rest,
            None => return step.factor,
        }
    }
    1.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_holds_for_its_length_and_then_the_plain_rate_does() {
        let steps = ["0.5x2s", "3x1s"].map(|it| it.parse().unwrap());
        let factors = [0, 1999, 2000, 2999, 3000];
        let factors = factors.map(|ms| factor_at(&steps, Duration::from_millis(ms)));
        assert_eq!(factors, [0.5, 0.5, 3.0, 3.0, 1.0]);
    }

    #[test]
    fn a_step_needs_a_usable_factor_and_a_length() {
        for text in ["2", "2x", "x1s", "0x1s", "-1x1s", "NaNx1s", "infx1s", "2x15"] {
            assert!(text.parse::<RateStep>().is_err(), "{text}");
        }
    }
}
