//! Where the recorders of an absent place go.
//!
//! A place's changes are lost only with both of its recorders, so each is half a place. A host takes two halves of a
//! stripe at most, and only if it has no place of it. Every pair, and every later heir, must also keep the map's
//! [rule](cluster::Exposure) that to lose some hosts costs no more than as many places. The two are in different racks,
//! so to lose a rack costs none of the changes (`journal/2550`).
//!
//! A wide recording has copies on m+1 hosts, in two racks or more. It is no part of any host's share, and any host will do.

use std::collections::BTreeSet;

use cluster::{LaneId, NodeId, Stripe, stable_hash};
use itertools::Itertools;
use probes::{Rule, follows_rule};

use super::placement::{MemberLoad, Placement};

/// The most places of one stripe whose changes a host may have.
const MAX_HALVES_PER_HOST: usize = 2;

impl Placement {
    /// Both recorders for a place that can have no heir, of which the first is any that has been `chosen`. Neither is
    /// the `stand_in`, since a node runs one lane of a place.
    pub(super) fn recorders(
        &self,
        lane: LaneId,
        stripe: &Stripe,
        stand_in: Option<NodeId>,
        chosen: Option<NodeId>,
    ) -> Option<[NodeId; 2]> {
        let is_free = self.recorder_test(lane, stripe);
        let may_record = |it: &MemberLoad| {
            it.may_record()
                && Some(it.node) != stand_in
                && is_free(it)
                && self.halves_on_host(it, lane, stripe) < MAX_HALVES_PER_HOST
        };
        self.search(stripe.pod, may_record, |candidates| {
            self.best_pair(candidates, chosen, lane, stripe)
        })
    }

    /// All m+1 recorders of a wide recording, from those that have been `chosen`.
    pub(super) fn wide_recorders(
        &self,
        lane: LaneId,
        stripe: &Stripe,
        stand_in: Option<NodeId>,
        mut chosen: Vec<NodeId>,
    ) -> Option<Vec<NodeId>> {
        while chosen.len() <= stripe.code.m.into() {
            let is_fit = |it: &MemberLoad| Some(it.node) != stand_in;
            chosen.push(self.next_keeper(lane, stripe, &chosen, is_fit)?);
        }
        Some(chosen)
    }

    /// The node for a further copy of a recording, beside those on the `present` nodes.
    pub(super) fn copy_target(
        &self,
        lane: LaneId,
        stripe: &Stripe,
        present: &[NodeId],
        has_room: impl Fn(&MemberLoad) -> bool,
        must_be_wide: bool,
    ) -> Option<NodeId> {
        let exposure = self.exposure(lane, stripe);
        let is_the_last = |it: &MemberLoad| {
            let hosts = present.iter().map(|&node| self.member_load(node).host);
            !must_be_wide && exposure.admits(hosts.chain([it.host]))
        };
        self.next_keeper(lane, stripe, present, |it| has_room(it) && is_the_last(it))
            .or_else(|| self.next_keeper(lane, stripe, present, has_room))
    }

    /// The best node to have a place's changes beside some `others`: on another host, and in another rack if they share one.
    fn next_keeper(
        &self,
        lane: LaneId,
        stripe: &Stripe,
        others: &[NodeId],
        is_fit: impl Fn(&MemberLoad) -> bool,
    ) -> Option<NodeId> {
        let others = Vec::from_iter(others.iter().map(|&node| self.member_load(node)));
        let only_rack = others.iter().map(|it| it.rack).all_equal_value().ok();
        let may_keep = |it: &MemberLoad| {
            it.may_record()
                && Some(it.rack) != only_rack
                && others.iter().all(|other| other.host != it.host)
                && is_fit(it)
        };
        let has_a_place = |host| {
            stripe.placed().any(|(_, it)| !it.stand_in && self.member_load(it.node).host == host)
        };
        // A node's budget follows its running recorders, and the hosts of a pair are known to keep the rule.
        let is_recorder =
            |node| stripe.recorders().any(|(place, it)| (place, it.node) == (lane.place, node));
        let rank = |it: &&MemberLoad| {
            let flaws = (it.sheds_lanes, it.pod != stripe.pod, !is_recorder(it.node));
            let shares = (has_a_place(it.host), self.halves_on_host(it, lane, stripe));
            (flaws, shares, it.recorded_load, stable_hash((lane.stripe, it.node)), it.node)
        };
        self.search(stripe.pod, may_keep, |nodes| Some(nodes.into_iter().min_by_key(rank)?.node))
    }

    /// Whether `lane` could have an heir but for recordings, and those of `place` are on a host that would do.
    pub(super) fn is_barred_by(&self, lane: LaneId, stripe: &Stripe, place: u8) -> bool {
        let hosts = BTreeSet::from_iter(
            self.heirs_but_for_recordings(lane, stripe).iter().map(|it| it.host),
        );
        let mut halves = self.halves_beside(lane, stripe).filter(|it| it.0 == place);
        halves.any(|(_, node)| hosts.contains(&self.member_load(node).host))
            && BTreeSet::from_iter(self.hosts_barred_by_recordings(lane, stripe))
                .is_superset(&hosts)
    }

    fn best_pair(
        &self,
        mut candidates: Vec<&MemberLoad>,
        chosen: Option<NodeId>,
        lane: LaneId,
        stripe: &Stripe,
    ) -> Option<[NodeId; 2]> {
        let chosen = chosen.map(|node| self.member_load(node));
        let is_apart = |one: &MemberLoad, other: &MemberLoad| {
            (one.host != other.host)
                && ((one.rack != other.rack) == follows_rule(Rule::RecordersApart))
        };
        // To try every pair of one large rack would take long.
        if follows_rule(Rule::RecordersApart)
            && candidates.iter().chain(&chosen).map(|it| it.rack).all_equal()
        {
            return None;
        }
        // The stripes of one group follow each other, and a node pays for each peer. But memory matters more.
        candidates.sort_by_cached_key(|it| {
            let tiebreak = (stable_hash((lane.stripe, it.node)), it.node);
            (it.sheds_lanes, it.pod != stripe.pod, it.recorded_load, tiebreak)
        });
        let exposure = self.exposure(lane, stripe);
        let firsts = chosen
            .map_or_else(|| self.best_sources_first(&candidates, lane, stripe), |it| vec![it]);
        let mut pairs = firsts.iter().cartesian_product(&candidates);
        let (first, second) = pairs
            .find(|(one, other)| is_apart(one, other) && exposure.admits([one.host, other.host]))?;
        Some([first.node, second.node])
    }

    /// The `candidates` in the order in which they should be a place's first recorder.
    ///
    /// Nothing can check a recorder's pages, so damage there passes into the place that takes them in. A return takes the
    /// first recorder's. So a host should be the first for one place only, and a place should use few such hosts
    /// (`journal/4305`).
    fn best_sources_first<'a>(
        &self,
        candidates: &[&'a MemberLoad],
        lane: LaneId,
        stripe: &Stripe,
    ) -> Vec<&'a MemberLoad> {
        let running = stripe.recordings.iter();
        let running = running.filter_map(|it| Some((it.place, it.recorders.first()?.node)));
        let ended = stripe.layers.iter().filter(|it| it.recorded.is_some());
        let sources = running.chain(ended.map(|it| (it.place, it.node)));
        let sources = Vec::from_iter(sources.map(|(place, it)| (place, self.member_load(it).host)));
        let mut firsts = candidates.to_vec();
        firsts.sort_by_key(|it| {
            let serves_another =
                sources.iter().any(|&(place, host)| place != lane.place && host == it.host);
            (serves_another, it.sheds_lanes, !sources.contains(&(lane.place, it.host)))
        });
        firsts
    }

    /// How many other places of the stripe have changes on the host of `node`.
    pub(super) fn halves_on_host(&self, node: &MemberLoad, lane: LaneId, stripe: &Stripe) -> usize {
        let on_host =
            self.halves_beside(lane, stripe).filter(|it| self.member_load(it.1).host == node.host);
        on_host.fold(0_u16, |places, (place, _)| places | 1 << place).count_ones() as usize
    }

    /// The hosts that have changes of other places, and so must not hold `lane`. [recordings-bar-hosts]
    pub(super) fn hosts_barred_by_recordings(&self, lane: LaneId, stripe: &Stripe) -> Vec<usize> {
        let hosts = self.halves_beside(lane, stripe).map(|(_, node)| self.member_load(node).host);
        let mut hosts = Vec::from_iter(hosts);
        if !hosts.is_empty() {
            let exposure = self.exposure(lane, stripe);
            hosts.sort_unstable();
            hosts.dedup();
            hosts
                .retain(|&host| !exposure.admits([host]) && follows_rule(Rule::RecordingsBarHosts));
        }
        hosts
    }

    /// The place and the node of each copy of a recording, running or ended, of the stripe's other places. Wide ones are
    /// left out. That goes by hosts, since a replaced node's copy may be listed beside its successor's (`journal/5010`).
    fn halves_beside(&self, lane: LaneId, stripe: &Stripe) -> impl Iterator<Item = (u8, NodeId)> {
        let running = stripe.recordings.iter().filter(|it| it.extra_recorders == 0);
        let running = running.flat_map(|it| it.recorders.iter().map(|copy| (it.place, copy.node)));
        let most = usize::from(stripe.code.m).max(2);
        let ended = stripe.layers.iter().filter(move |layer| {
            let hosts = layer.keepers().map(|it| self.member_load(it.node).host);
            layer.recorded.is_some()
                && (layer.keepers().count() <= most || hosts.unique().count() <= most)
        });
        let ended = ended.flat_map(|it| it.keepers().map(|copy| (it.place, copy.node)));
        running.chain(ended).filter(move |it| it.0 != lane.place)
    }
}
