//! What the loss of some hosts would cost a stripe: the rule that n hosts take at most n places with them.
//!
//! A place consists of *parts*: its holder and its layers, each on one host, and its recordings, each on several. It is lost
//! once any part has lost all its hosts. Without recordings, the rule is that a host has parts of one place only. With
//! them, two hosts that share a recording may have one more place between them, and no more (`journal/4301`).
//!
//! The rule binds the version that adds a part. A map may break it all the same, since hosts can be given other labels,
//! a recording can lose a copy, and release 0.4.0 did not keep it.

use crate::{ClusterMap, Layer, MAX_RECORDING_COPIES, MapVersion, NodeId, Recording, Stripe};

/// Pages that a place cannot do without. A stand-in's are none, since the place's other parts have all that it saved.
#[derive(Clone, Copy)]
struct Part {
    place: u8,
    /// Names the pages, on whichever nodes they are.
    origin: MapVersion,
    /// The nodes that have a copy. The first is repeated if there are too few.
    nodes: [NodeId; MAX_RECORDING_COPIES],
}

impl Part {
    fn of_layer(layer: Layer) -> Self {
        let origin = layer.recorded.map_or(layer.origin, |it| it.began);
        let mut nodes = layer.keepers().map(|it| it.node).fuse();
        let nodes = std::array::from_fn(|_| nodes.next().unwrap_or(layer.node));
        Self { place: layer.place, origin, nodes }
    }

    fn continues(self, former: Self) -> bool {
        (self.place == former.place) && (self.origin == former.origin || self.nodes == former.nodes)
    }
}

/// The hosts of the parts of a stripe's places, but for one place. `H` names a host.
pub struct Exposure<H> {
    parts: Vec<(u8, [H; MAX_RECORDING_COPIES])>,
    /// How many hosts the stripe must be able to lose.
    m: usize,
}

impl<H: Copy + Ord> Exposure<H> {
    fn of(
        parts: impl Iterator<Item = Part>,
        left_out: u8,
        m: u8,
        host_of: impl Fn(NodeId) -> H,
    ) -> Self {
        let others = parts.filter(|part| part.place != left_out);
        let parts = others.map(|part| (part.place, part.nodes.map(&host_of))).collect();
        Self { parts, m: m.into() }
    }

    /// Whether the place that is left out may have a part with copies on these hosts.
    pub fn admits(&self, hosts: impl IntoIterator<Item = H>) -> bool {
        let mut failed = Vec::from_iter(hosts);
        failed.sort_unstable();
        failed.dedup();
        !self.costs_too_much(&mut failed)
    }

    /// Whether these hosts, which take the place that is left out, take more places than their number. They may do so
    /// with further hosts, but only with those that share a recording with them.
    fn costs_too_much(&self, failed: &mut Vec<H>) -> bool {
        if failed.len() > self.m {
            return false;
        }
        let (mut lost_places, mut twins) = (0_u16, Vec::new());
        for &(place, hosts) in &self.parts {
            let mut left = hosts.into_iter().filter(|host| !failed.contains(host)).peekable();
            if left.peek().is_none() {
                lost_places |= 1 << place;
            } else if hosts.iter().any(|host| failed.contains(host)) {
                twins.extend(left);
            }
        }
        twins.sort_unstable();
        twins.dedup();
        (1 + lost_places.count_ones() as usize > failed.len())
            || twins.into_iter().any(|twin| {
                failed.push(twin);
                let costs_too_much = self.costs_too_much(failed);
                failed.pop();
                costs_too_much
            })
    }
}

impl Stripe {
    /// Tells on which hosts `place` may have a part.
    pub fn exposure_beside<H: Copy + Ord>(
        &self,
        place: u8,
        host_of: impl Fn(NodeId) -> H,
    ) -> Exposure<H> {
        Exposure::of(self.parts(), place, self.code.m, host_of)
    }

    fn parts(&self) -> impl Iterator<Item = Part> + '_ {
        let holders = self.placed().filter(|(_, holder)| !holder.stand_in);
        let layers = self.layers.iter().copied().filter(|layer| !layer.stand_in);
        let recordings = self.recordings.iter().filter_map(Recording::layer);
        holders
            .map(|(place, it)| Part { place, origin: it.origin, nodes: [it.node; _] })
            .chain(layers.chain(recordings).map(Part::of_layer))
    }
}

impl ClusterMap {
    /// Whether the parts that a `stripe` of this map has gained since its `former` state keep the rule, if they are added
    /// one by one in some order.
    pub(crate) fn admits_new_parts(&self, stripe: &Stripe, former: Option<&Stripe>) -> bool {
        let former = Vec::from_iter(former.into_iter().flat_map(Stripe::parts));
        let (old, mut new): (Vec<_>, Vec<_>) =
            stripe.parts().partition(|part| former.iter().any(|&it| part.continues(it)));
        let host_of = |node| self.members[&node].profile.host.as_str();
        // To take a part away never hinders another, so any that could be the last may be taken for the last.
        let could_be_last = |part: &Part, new: &[Part]| {
            let parts = old.iter().chain(new).copied();
            Exposure::of(parts, part.place, stripe.code.m, host_of).admits(part.nodes.map(host_of))
        };
        while let Some(last) = new.iter().position(|part| could_be_last(part, &new)) {
            new.swap_remove(last);
        }
        new.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exposure(m: usize, parts: &[[char; 2]]) -> Exposure<char> {
        let parts = parts.iter().map(|&[one, other]| [one, other, one, one]);
        Exposure { parts: (0..).zip(parts).collect(), m }
    }

    #[test]
    fn two_hosts_that_share_a_recording_may_have_one_more_place_between_them() {
        let one_recording = exposure(2, &[['b', 'c']]);
        assert!(one_recording.admits(['b', 'b']) && one_recording.admits(['b', 'c']));
        for full in [exposure(2, &[['b', 'c'], ['b', 'b']]), exposure(2, &[['b', 'c'], ['c', 'b']])]
        {
            assert!(
                !full.admits(['b', 'b']) && !full.admits(['c', 'c']) && !full.admits(['b', 'c'])
            );
            assert!(full.admits(['d', 'd']) && full.admits(['c', 'd']));
        }
    }

    #[test]
    fn a_recording_on_more_than_m_hosts_bars_none_of_them() {
        let parts = vec![(0, ['a', 'b', 'c', 'a']), (1, ['a'; 4]), (2, ['b'; 4])];
        assert!(Exposure { parts: parts.clone(), m: 2 }.admits(['c']));
        assert!(!Exposure { parts, m: 3 }.admits(['c']));
    }

    #[test]
    fn a_chain_of_recordings_counts_as_far_as_the_code_covers() {
        let chain = [['a', 'a'], ['a', 'b'], ['b', 'c']];
        assert!(exposure(2, &chain).admits(['c', 'c']));
        assert!(!exposure(3, &chain).admits(['c', 'c']));
    }
}
