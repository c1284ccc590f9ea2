//! Where a connection's request for a slot with [fronts](crate::fronts) goes: to this node's lane, to the owner in a
//! batch, or back to its client, who is *steered* to a better node.

use std::time::Duration;

use client_guard::Habit;
use cluster::{ClientHost, HashSlot, LaneRoute, MemberState, MonoTime, NodeId};
use commands::Forwardable;
use probes::{RarePath, Rule, follows_rule, reach};

use super::RequestPipeline;
use crate::clients::host::{FrontRoute, NodeContext};
use crate::clients::{RequestRunner, StopPhase};

/// Once one read has been redirected, so are the connection's later reads of that slot, which keeps their order.
/// That ends after this long, since a client that has not moved by then gains nothing.
const STEERING_TIME: Duration = Duration::from_millis(300);
/// Any other request runs only so long after the last redirection, so that it does not overtake that read. A write is
/// never steered: a front would send it back, and a later write could run meanwhile.
const STEERING_GAP: Duration = Duration::from_millis(50);
/// A connection is steered once in this time at most.
const STEERING_INTERVAL: Duration = Duration::from_secs(5);

/// The last time that a connection was told to move.
#[derive(Clone, Copy)]
pub struct Steering {
    slot: HashSlot,
    began_at: MonoTime,
    latest_at: MonoTime,
}

impl RequestPipeline {
    /// Decides what an attempt at the first request does about fronts.
    #[cold]
    pub(super) fn front_route(
        &mut self,
        input: &[u8],
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> FrontRoute {
        let (Some(host), Some(map)) = (runner.engine.client_host(self.client), node.map) else {
            return FrontRoute::Usual;
        };
        if self.is_scanning || (runner.stop_phase != StopPhase::Serving) {
            return FrontRoute::Usual;
        }
        let request = runner.engine.forwardable(self.client, input).filter(|_| !self.is_declined());
        let now = node.txn_options.now;
        let Some(request) = request else {
            return self.wait_behind_steered(now).unwrap_or(FrontRoute::Direct(host));
        };
        if !runner.fronts.has(request.slot) {
            return FrontRoute::Usual;
        }
        let lane = map.lane_of(request.slot);
        // A search may be part of a round over all masters, which follows no redirection.
        if !request.is_search {
            // [reads-follow-redirected]
            if runner.fronts.forwards(request.slot)
                && self.guard.redirects.has_left(lane, now)
                && follows_rule(Rule::ReadsFollowRedirected)
            {
                return FrontRoute::Follow(host);
            }
            if let Some(route) = self.steer(&request, (input, host), runner, node) {
                return route;
            }
        }
        let can_take = |owner: NodeId| {
            (owner != node.id)
                && (map.members[&owner].state == MemberState::Up)
                && node.lanes.outbox().is_reachable(owner)
        };
        match map.route(lane) {
            LaneRoute::Owner(owner) if owner == node.id => FrontRoute::Counted(request.slot),
            LaneRoute::Owner(owner) if can_take(owner) && (self.holds.overdue_bytes == 0) => {
                FrontRoute::Forward
            }
            _ if request.is_search => FrontRoute::Direct(host),
            _ => FrontRoute::Usual,
        }
    }

    fn wait_behind_steered(&self, now: MonoTime) -> Option<FrontRoute> {
        let Steering { slot, latest_at, .. } = self.steering?;
        let until = latest_at + STEERING_GAP;
        (now < until).then_some(FrontRoute::Wait(slot, until))
    }

    fn steer(
        &mut self,
        request: &Forwardable,
        (input, host): (&[u8], ClientHost),
        runner: &mut RequestRunner,
        node: &NodeContext<'_>,
    ) -> Option<FrontRoute> {
        let now = node.txn_options.now;
        let last = self.steering.filter(|it| now - it.began_at < STEERING_INTERVAL);
        let better_node = |runner: &RequestRunner| {
            let has_replies = runner.engine.has_replies_on(self.client);
            runner.fronts.better_node(request, (host, node.id), now).filter(|_| has_replies)
        };
        match last {
            Some(last) if last.slot != request.slot => None,
            Some(last) => {
                match (now - last.began_at < STEERING_TIME).then(|| better_node(runner)).flatten() {
                    Some(to) => {
                        self.steering = Some(Steering { latest_at: now, ..last });
                        Some(FrontRoute::Steer(to))
                    }
                    None => self.wait_behind_steered(now),
                }
            }
            None if self.wait().is_some() => None,
            None => {
                let to = better_node(runner)?;
                if !self.follows_redirection(request, input, runner)
                    || !runner.fronts.begin_steering(request, host)
                {
                    return None;
                }
                reach(RarePath::ClientSteered);
                self.steering =
                    Some(Steering { slot: request.slot, began_at: now, latest_at: now });
                Some(FrontRoute::Steer(to))
            }
        }
    }

    /// Whether the client's library would hide a redirection of the `first` request from its application. Every library
    /// does for a lone request, and most do for a pipeline that is redirected whole. A pipeline with anything but reads
    /// stays, since the rest of it would overtake them.
    fn follows_redirection(
        &self,
        first: &Forwardable,
        input: &[u8],
        runner: &mut RequestRunner,
    ) -> bool {
        let library = runner.engine.library(self.client);
        let redirects_each = Habit::RedirectsEachOfPipeline.is_of(library);
        let must_be_lone = Habit::RepeatsWithoutAsking.is_of(library);
        // Only a pipeline's first request is judged, so that none is parsed again for each of its reads.
        if (self.input.consumed_bytes != self.input.drained_bytes) || self.has_unread_input {
            return false;
        }
        let mut used = first.length;
        while (used < input.len()) && !must_be_lone {
            match runner.engine.forwardable(self.client, &input[used..]) {
                Some(next) if redirects_each || (next.slot == first.slot) => used += next.length,
                _ => return false,
            }
        }
        used == input.len()
    }
}
