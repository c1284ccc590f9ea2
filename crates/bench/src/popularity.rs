//! How often each key is asked for: one Zipf law, which several instances can share.
//!
//! If each instance had a law of its own, a run would have as many top keys as instances, and none would be
//! as hot as a real one. Instances cannot use the same keys, since each checks its answers against its own
//! writes. So the law's ranks are dealt out to them in turn, and each sends the traffic of its own ranks.

use std::num::NonZeroU32;
use std::str::FromStr;

use anyhow::Context;
use rand::Rng;
use rand_distr::Zipf;

use crate::dataset::KeyRank;

/// The weights of this many ranks are added up one by one, and the rest by an integral.
const SUMMED_RANKS: u64 = 10_000;

/// Which of a run's instances this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Instance {
    /// It counts from 1.
    number: u32,
    count: u32,
}

impl Instance {
    pub const ONLY: Self = Self { number: 1, count: 1 };
}

impl FromStr for Instance {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(number, count): (&str, &str)| {
            Some(Self { number: number.parse().ok()?, count: count.parse().ok()? })
        };
        let instance = text.split_once('/').and_then(parse);
        instance
            .filter(|it| (1..=it.count).contains(&it.number))
            .ok_or("give I/N, with I from 1 to N")
    }
}

/// An instance's part of the law. Its key number `n`, from 0, has the weight `(n + offset)^-exponent`.
#[derive(Clone, Copy)]
pub(crate) struct Popularity {
    exponent: f64,
    offset: f64,
    /// The law of an instance that is alone, from which the others' keys are drawn by rejection.
    plain: Zipf<f64>,
    first_key_share: f64,
    rate_factor: f64,
}

impl Popularity {
    pub fn new(keys: NonZeroU32, exponent: f64, instance: Instance) -> anyhow::Result<Self> {
        let plain = Zipf::new(keys.get().into(), exponent).context("--zipf must be 0 or more")?;
        let (keys, instances) = (u64::from(keys.get()), f64::from(instance.count));
        let offset = f64::from(instance.number) / instances;
        let own_weight = total_weight(keys, offset, exponent);
        let weight_of_all = total_weight(keys * u64::from(instance.count), 1.0, exponent)
            * instances.powf(exponent);
        Ok(Self {
            exponent,
            offset,
            plain,
            first_key_share: offset.powf(-exponent) / own_weight,
            rate_factor: instances * own_weight / weight_of_all,
        })
    }

    /// This instance's rate of requests, over the mean of all instances.
    pub fn rate_factor(&self) -> f64 {
        self.rate_factor
    }

    pub fn sample(&self, rng: &mut impl Rng) -> KeyRank {
        if self.offset == 1.0 {
            return KeyRank(rng.sample(self.plain) as u32 - 1);
        }
        if rng.random::<f64>() < self.first_key_share {
            return KeyRank(0);
        }
        // The ratio of a key's weight to its plain one is greatest for the second key.
        let ratio = |key: f64| (key + 1.0) / (key + self.offset);
        loop {
            let key = rng.sample(self.plain) - 1.0;
            if key > 0.0 && rng.random::<f64>() < (ratio(key) / ratio(1.0)).powf(self.exponent) {
                return KeyRank(key as u32);
            }
        }
    }
}

/// The sum of `(n + offset)^-exponent` over the first `ranks` values of `n`.
fn total_weight(ranks: u64, offset: f64, exponent: f64) -> f64 {
    let summed = ranks.min(SUMMED_RANKS);
    let head: f64 = (0..summed).map(|rank| (rank as f64 + offset).powf(-exponent)).sum();
    let [from, to] = [summed, ranks].map(|rank| rank as f64 + offset - 0.5);
    let power = 1.0 - exponent;
    head + if power == 0.0 { (to / from).ln() } else { (to.powf(power) - from.powf(power)) / power }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn instances_together_follow_one_law() {
        const INSTANCES: u32 = 5;
        const KEYS: u32 = 40_000;
        const MEAN_REQUESTS: f64 = 200_000.0;
        for exponent in [0.0, 0.99, 1.0, 1.3] {
            let mut requests = vec![0.0; (KEYS * INSTANCES) as usize];
            let mut rng = SmallRng::seed_from_u64(1);
            for number in 1..=INSTANCES {
                let instance = Instance { number, count: INSTANCES };
                let law = Popularity::new(KEYS.try_into().unwrap(), exponent, instance).unwrap();
                for _ in 0..(MEAN_REQUESTS * law.rate_factor()) as u32 {
                    requests[(law.sample(&mut rng).0 * INSTANCES + number - 1) as usize] += 1.0;
                }
            }
            let weights =
                Vec::from_iter((1..=requests.len()).map(|it| (it as f64).powf(-exponent)));
            let scale = MEAN_REQUESTS * f64::from(INSTANCES) / weights.iter().sum::<f64>();
            for ranks in [0..1, 1..2, 4..5, 5..6, 6..100, 100..10_000, 10_000..weights.len()] {
                let expected = scale * weights[ranks.clone()].iter().sum::<f64>();
                let seen: f64 = requests[ranks.clone()].iter().sum();
                assert!(
                    (seen - expected).abs() < 5.0 * expected.sqrt(),
                    "{exponent}, {ranks:?}: {seen}, {expected}"
                );
            }
        }
    }

    #[test]
    fn an_instance_counts_from_one() {
        assert_eq!("2/2".parse(), Ok(Instance { number: 2, count: 2 }));
        for bad in ["0/2", "3/2", "1/0", "2", "a/b"] {
            assert!(bad.parse::<Instance>().is_err(), "{bad}");
        }
    }
}
