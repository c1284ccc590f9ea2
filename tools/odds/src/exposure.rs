//! Which failures of hosts a map does not survive, and how likely those are.

use std::collections::HashSet;
use std::time::Duration;

use cluster::ClusterMap;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng, seq};

use crate::fleet::Fleet;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
/// An estimate of a burst's chance is within about a hundredth of itself.
const DRAWS: usize = 100_000;

pub struct Exposure {
    fleet: Fleet,
    m: usize,
    /// The hosts of each stripe. Stripes that have the same hosts are listed once.
    stripes: Vec<Vec<usize>>,
    /// How many stripes each of those stands for.
    copies: Vec<usize>,
    /// For each host, the indexes of its `stripes`.
    stripes_of: Vec<Vec<usize>>,
    /// Every m+1 hosts that share a stripe.
    fatal_sets: Vec<Vec<usize>>,
}

impl Exposure {
    pub fn of(map: &ClusterMap, fleet: Fleet) -> Self {
        let hosts = |stripe: &cluster::Stripe| {
            stripe.placed().map(|(_, holder)| fleet.host_of(holder.node)).sorted().collect()
        };
        Self::new(fleet, map.code.m.into(), map.stripes.iter().map(hosts).collect())
    }

    fn new(fleet: Fleet, m: usize, stripes: Vec<Vec<usize>>) -> Self {
        let (copies, stripes): (_, Vec<_>) =
            stripes.into_iter().sorted().dedup_with_count().unzip();
        let mut stripes_of = vec![Vec::new(); fleet.hosts];
        for (index, hosts) in stripes.iter().enumerate() {
            hosts.iter().for_each(|&host| stripes_of[host].push(index));
        }
        let fatal_sets = stripes.iter().flat_map(|hosts| hosts.iter().copied().combinations(m + 1));
        let fatal_sets = fatal_sets.unique().collect();
        Self { fleet, m, stripes, copies, stripes_of, fatal_sets }
    }

    /// The chance of a loss in a year, if hosts fail independently. Any host of a fatal set may be the last to
    /// fail, and each of the m others must then have failed within the `rebuild_time` before.
    pub fn yearly_chance(&self, failures_per_year: f64, rebuild_time: Duration) -> f64 {
        let chance_down = (failures_per_year * rebuild_time.div_duration_f64(YEAR)).min(1.0);
        let last_failures = (self.fatal_sets.len() * (self.m + 1)) as f64 * failures_per_year;
        -(-last_failures * chance_down.powi(self.m as i32)).exp_m1()
    }

    /// The chance that `count` hosts, chosen at random, include a fatal set. It is `None` if there are not so many.
    ///
    /// Plain draws would never see a rare loss. So each draw begins with a fatal set, and counts for less the more
    /// fatal sets it has in the end, as in Karp and Luby's estimate of a union.
    pub fn chance_in_burst(&self, count: usize) -> Option<f64> {
        let (hosts, least) = (self.fleet.hosts, self.m + 1);
        if count > hosts || count < least {
            return (count <= hosts).then_some(0.0);
        }
        let chance_of_set: f64 =
            (0..least).map(|n| (count - n) as f64 / (hosts - n) as f64).product();
        let expected_sets = chance_of_set * self.fatal_sets.len() as f64;
        let mut random = StdRng::seed_from_u64(0);
        let mut draw = || {
            let others = seq::index::sample(&mut random, hosts, count).into_iter();
            if expected_sets >= 1.0 {
                return f64::from(u8::from(self.is_fatal(others)));
            }
            let first = &self.fatal_sets[random.random_range(..self.fatal_sets.len())];
            let failed = first.iter().copied().chain(others.filter(|host| !first.contains(host)));
            expected_sets / self.count_fatal_sets(&Vec::from_iter(failed.take(count))) as f64
        };
        Some((0..DRAWS).map(|_| draw()).sum::<f64>() / DRAWS as f64)
    }

    /// The share of all choices of `count` racks whose loss is fatal. It is `None` if there are not so many.
    pub fn chance_with_racks(&self, count: usize) -> Option<f64> {
        let Fleet { hosts, racks, .. } = self.fleet;
        let outcomes = Vec::from_iter((0..racks).combinations(count).map(|lost| {
            self.is_fatal((0..hosts).filter(|&host| lost.contains(&self.fleet.rack_of(host))))
        }));
        let fatal_count = outcomes.iter().filter(|&&is_fatal| is_fatal).count();
        (!outcomes.is_empty()).then(|| fatal_count as f64 / outcomes.len() as f64)
    }

    /// The share of all stripes that one fatal set breaks, on average.
    pub fn share_of_broken_stripes(&self) -> f64 {
        let broken =
            self.fatal_sets.iter().flat_map(|set| self.broken_stripes(set.iter().copied()));
        let broken_count: usize = broken.map(|index| self.copies[index]).sum();
        broken_count as f64 / (self.fatal_sets.len() * self.copies.iter().sum::<usize>()) as f64
    }

    fn is_fatal(&self, failed: impl Iterator<Item = usize>) -> bool {
        self.broken_stripes(failed).next().is_some()
    }

    fn count_fatal_sets(&self, failed: &[usize]) -> usize {
        let sets = self.broken_stripes(failed.iter().copied()).flat_map(|index| {
            let hosts = self.stripes[index].iter().filter(|host| failed.contains(host));
            hosts.combinations(self.m + 1)
        });
        HashSet::<_>::from_iter(sets).len()
    }

    fn broken_stripes(&self, failed: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
        let hits = failed.flat_map(|host| &self.stripes_of[host]).sorted_unstable();
        hits.dedup_with_count().filter(|&(count, _)| count > self.m).map(|(_, &index)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_for_a_burst_agrees_with_trying_every_burst_on_a_real_map() {
        let fleet = Fleet { hosts: 30, racks: 10, nodes_per_host: 1 };
        let map = fleet.first_map("4+2".parse().unwrap()).unwrap();
        let is_lost = |failed: &Vec<u64>| {
            let lost =
                |it: &cluster::Stripe| it.nodes().filter(|it| failed.contains(&it.0)).count();
            map.stripes.iter().any(|stripe| lost(stripe) > 2)
        };
        for count in 2..=5 {
            let bursts = Vec::from_iter((0..30).combinations(count));
            let exact = bursts.iter().filter(|it| is_lost(it)).count() as f64 / bursts.len() as f64;
            let estimate = Exposure::of(&map, fleet).chance_in_burst(count).unwrap();
            assert!((estimate - exact).abs() <= exact / 50.0, "{count}: {estimate}, not {exact}");
        }
    }

    #[test]
    fn two_stripes_of_three_hosts_have_the_chances_that_can_be_counted_by_hand() {
        let fleet = Fleet { hosts: 6, racks: 3, nodes_per_host: 1 };
        let exposure = Exposure::new(fleet, 1, [vec![0, 1, 2], vec![3, 4, 5]].into());
        let racks = [1, 2, 4].map(|count| exposure.chance_with_racks(count));
        assert_eq!(racks, [Some(0.0), Some(1.0), None]);
        assert!((exposure.chance_in_burst(2).unwrap() - 6.0 / 15.0).abs() < 1e-9);
        assert_eq!(exposure.chance_in_burst(7), None);
        assert_eq!(exposure.share_of_broken_stripes(), 0.5);
        // Six hosts fail once each, and each has two partners that are down a millionth of the time.
        let yearly = exposure.yearly_chance(1.0, YEAR / 1_000_000);
        assert!((yearly / 12e-6 - 1.0).abs() < 1e-3, "{yearly}");
    }
}
