//! How long the calls of one command have taken.

/// Each doubling of the time has this many buckets, so a percentile is at most 6% too high.
const STEPS: u64 = 16;
/// Longer calls count as this long.
const MAX_US: u64 = (1 << 26) - 1;
const BUCKETS: usize = bucket_of(MAX_US) + 1;

/// It takes memory only once it has a call.
#[derive(Clone, Default)]
pub struct CallLatencies(Option<Box<[u64; BUCKETS]>>);

const fn bucket_of(micros: u64) -> usize {
    let shift = (micros | STEPS).ilog2() - STEPS.ilog2();
    (shift as u64 * STEPS + (micros >> shift)) as usize
}

/// The longest time in a bucket. As in Valkey, no call takes less than a microsecond.
fn bound_us(bucket: usize) -> u64 {
    let shift = (bucket as u64 / STEPS).saturating_sub(1);
    (((bucket as u64 - shift * STEPS + 1) << shift) - 1).max(1)
}

impl CallLatencies {
    #[inline]
    pub fn record(&mut self, took_us: u64, calls: u64) {
        self.0.get_or_insert_with(|| Box::new([0; BUCKETS]))[bucket_of(took_us.min(MAX_US))] +=
            calls;
    }

    pub fn calls(&self) -> u64 {
        self.0.as_ref().map_or(0, |buckets| buckets.iter().sum())
    }

    /// The bound of each bucket that has calls, and how many have taken no longer.
    fn running_totals(&self) -> impl Iterator<Item = (u64, u64)> {
        let buckets = self.0.iter().flat_map(|it| it.iter().enumerate()).filter(|it| *it.1 > 0);
        buckets.scan(0, |total, (bucket, calls)| {
            *total += calls;
            Some((bound_us(bucket), *total))
        })
    }

    pub fn percentile_us(&self, percent: f64) -> Option<u64> {
        let wanted = self.calls() as f64 * percent / 100.0;
        self.running_totals().find(|&(_, calls)| calls as f64 >= wanted).map(|(micros, _)| micros)
    }

    /// The same totals by powers of two, as `LATENCY HISTOGRAM` gives them.
    pub fn coarse_totals(&self) -> Vec<(u64, u64)> {
        let mut totals = Vec::new();
        for (micros, calls) in self.running_totals() {
            let power = micros.next_power_of_two();
            totals.pop_if(|(last, _)| *last == power);
            totals.push((power, calls));
        }
        totals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_rounded_up_by_a_sixteenth_at_most() {
        for micros in (1..5000).chain([MAX_US - 1, MAX_US]) {
            let bound = bound_us(bucket_of(micros));
            assert!((micros..=micros + micros / STEPS).contains(&bound), "{micros}: {bound}");
        }
    }

    #[test]
    fn a_few_slow_calls_show_only_in_the_tail() {
        let mut latencies = CallLatencies::default();
        assert_eq!(latencies.percentile_us(50.0), None);
        [(0, 500), (3, 400), (4, 95), (1000, 5)].iter().for_each(|it| latencies.record(it.0, it.1));
        assert_eq!([50.0, 99.0, 99.9].map(|it| latencies.percentile_us(it).unwrap()), [1, 4, 1023]);
        assert_eq!(latencies.coarse_totals(), [(1, 500), (4, 995), (1024, 1000)]);
    }
}
