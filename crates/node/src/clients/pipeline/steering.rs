//! Where a connection's request for a slot with [fronts](crate::fronts) goes: to this node's lane, to the owner in a
//! batch, or back to its client, who is *steered* to a better node.

use std::time::Duration;

use client_guard::{Habit, MIN_PATIENCE};
use cluster::{ClientHost, HashSlot, LaneRoute, MemberState, MonoTime, NodeId};
use commands::Forwardable;
use probes::{RarePath, reach};

use super::RequestPipeline;
use crate::clients::host::{FrontRoute, NodeContext};
use crate::clients::{RequestRunner, StopPhase};

/// A pipeline that begins with so many requests for one slot is taken to have no others.
const MAX_JUDGED_REQUESTS: usize = 128;
/// Once one request has been redirected, so are the connection's later ones for that slot, which keeps their order.
/// That ends after this long, since a client that has not moved by then gains nothing.
const STEERING_TIME: Duration = Duration::from_millis(300);
/// The next request then runs only so long after the last redirection, so that it does not overtake that request.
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
        let Some(request) = request else { return FrontRoute::Direct(host) };
        if !runner.fronts.has(request.slot) {
            return FrontRoute::Usual;
        }
        if request.is_search {
            // Any other front answers for itself, or a round over all masters would get each key from all of them.
            if !runner.fronts.is_front_for(request.slot, host, node.id) {
                return FrontRoute::Usual;
            }
        } else if let Some(route) = self.steer(&request, (input, host), runner, node) {
            return route;
        }
        let is_too_old = request.is_write()
            && (self.age_of_write(&runner.engine, node.txn_options.now) >= MIN_PATIENCE);
        let lane = map.lane_of(request.slot);
        let can_take = |owner: NodeId| {
            (owner != node.id)
                && (map.members[&owner].state == MemberState::Up)
                && node.lanes.outbox().is_reachable(owner)
        };
        match map.route(lane) {
            LaneRoute::Owner(owner) if owner == node.id => FrontRoute::Counted(request.slot),
            LaneRoute::Owner(owner)
                if can_take(owner) && (self.holds.overdue_bytes == 0) && !is_too_old =>
            {
                FrontRoute::Forward { is_write: request.is_write() }
            }
            _ if request.is_search => FrontRoute::Direct(host),
            _ => FrontRoute::Usual,
        }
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
                    None => Some(last.latest_at + STEERING_GAP)
                        .filter(|it| now < *it)
                        .map(FrontRoute::Wait),
                }
            }
            None if request.is_write() || self.wait().is_some() => None,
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
    /// does for a lone request, and most do for a pipeline that is redirected whole.
    fn follows_redirection(
        &self,
        first: &Forwardable,
        input: &[u8],
        runner: &mut RequestRunner,
    ) -> bool {
        let library = runner.engine.library(self.client);
        if Habit::RedirectsEachOfPipeline.is_of(library) {
            return true;
        }
        let most = if Habit::RepeatsWithoutAsking.is_of(library) { 1 } else { MAX_JUDGED_REQUESTS };
        let (mut used, mut count) = (first.length, 1);
        while (used < input.len()) && (count < most) {
            match runner.engine.forwardable(self.client, &input[used..]) {
                Some(next) if next.slot == first.slot => used += next.length,
                _ => return false,
            }
            count += 1;
        }
        (self.input.consumed_bytes == self.input.drained_bytes)
            && ((used == input.len()) || (count == MAX_JUDGED_REQUESTS))
    }
}
