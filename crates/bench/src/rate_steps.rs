//! An open loop whose rate changes on a schedule, for ramps and surges.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// A span of the run phase with a rate of its own, written as `2x15s` or `2x15s@0.99`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RateStep {
    /// The multiple of `--rate`.
    pub factor: f64,
    /// How long the step lasts.
    pub length: Duration,
    /// The exponent of the step's Zipf law, if it is not that of `--zipf`.
    pub zipf: Option<f64>,
}

impl FromStr for RateStep {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (step, zipf) = match text.split_once('@') {
                Some((step, zipf)) => (step, Some(zipf.parse().ok().filter(|it| *it >= 0.0)?)),
                None => (text, None),
            };
            let (factor, length) = step.split_once('x')?;
            let factor = factor.parse().ok().filter(|it| (0.001..=1000.0).contains(it))?;
            Some(Self { factor, length: humantime::parse_duration(length).ok()?, zipf })
        };
        parse().ok_or("give a factor from 0.001 to 1000 and a duration, such as 2x15s")
    }
}

impl fmt::Display for RateStep {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}x{}ms", self.factor, self.length.as_millis())?;
        self.zipf.map_or(Ok(()), |zipf| write!(out, "@{zipf}"))
    }
}

/// The index of the step that holds this long after the start, unless the steps are over.
pub(crate) fn step_at(steps: &[RateStep], mut elapsed: Duration) -> Option<usize> {
    steps.iter().position(|step| {
        let is_within = elapsed < step.length;
        elapsed = elapsed.saturating_sub(step.length);
        is_within
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_holds_for_its_length_and_then_the_plain_rate_does() {
        let steps = ["0.5x2s", "3x1s"].map(|it| it.parse().unwrap());
        let found =
            [0, 1999, 2000, 2999, 3000].map(|ms| step_at(&steps, Duration::from_millis(ms)));
        let factors = found.map(|step| step.map(|index| steps[index].factor));
        assert_eq!(factors, [Some(0.5), Some(0.5), Some(3.0), Some(3.0), None]);
    }

    #[test]
    fn a_step_may_have_its_own_law_and_is_written_as_it_is_read() {
        for (text, zipf) in [("2x1500ms", None), ("0.5x1000ms@0.99", Some(0.99))] {
            let step: RateStep = text.parse().unwrap();
            assert_eq!((step.zipf, step.to_string().as_str()), (zipf, text));
        }
    }

    #[test]
    fn a_step_needs_a_usable_factor_and_a_length() {
        for text in
            ["2", "2x", "x1s", "0x1s", "-1x1s", "NaNx1s", "infx1s", "2x15", "2x1s@", "2x1s@-1"]
        {
            assert!(text.parse::<RateStep>().is_err(), "{text}");
        }
    }
}
