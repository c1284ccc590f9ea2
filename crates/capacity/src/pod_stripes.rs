//! The stripes of a pod, added up by their codes.
//!
//! The map has its new code from the moment that a reshape is requested, but each stripe keeps its own until its
//! slots switch. So limits on memory follow from the stripes, and never from [`ClusterMap::code`] (`journal/1402`).

use cluster::{ClusterMap, ErasureCode, PodId};

use crate::pod_hosts::MeanCode;

/// The [weight](ClusterMap::stripe_weights) of a pod's stripes of each code.
///
/// The targets of a reshape are left out. Their copies take the room that is kept for heirs, and none from clients:
/// a failure cancels them.
pub struct PodStripes(Vec<(ErasureCode, u64)>);

impl PodStripes {
    pub fn of(map: &ClusterMap, pod: PodId, weights: &[u32]) -> Self {
        let mut codes = Vec::<(ErasureCode, u64)>::new();
        let stripes = map.stripes.iter().zip(weights);
        for (stripe, &weight) in stripes.filter(|(it, _)| it.pod == pod && it.has_slots()) {
            match codes.iter_mut().find(|(code, _)| *code == stripe.code) {
                Some((_, total)) => *total += u64::from(weight),
                None => codes.push((stripe.code, weight.into())),
            }
        }
        if codes.is_empty() {
            codes.push((map.code, 1));
        }
        Self(codes)
    }

    /// The weight of all their lanes.
    pub fn lane_weight(&self) -> u64 {
        self.sum(|code| code.width() as u64)
    }

    /// The weight that one place of all the stripes would have, if they all had this `code`.
    pub fn place_weight_at(&self, code: ErasureCode) -> f64 {
        self.sum(|it| it.k.into()) as f64 / f64::from(code.k)
    }

    pub fn mean_code(&self) -> MeanCode {
        let weight = self.sum(|_| 1) as f64;
        MeanCode {
            width: self.lane_weight() as f64 / weight,
            m: self.sum(|code| code.m.into()) as f64 / weight,
        }
    }

    /// The mean over the stripes of an `amount` that depends on the code.
    pub fn mean(&self, amount: impl Fn(ErasureCode) -> u64) -> u64 {
        self.sum(amount) / self.sum(|_| 1)
    }

    fn sum(&self, amount: impl Fn(ErasureCode) -> u64) -> u64 {
        self.0.iter().map(|&(code, weight)| weight * amount(code)).sum()
    }
}
