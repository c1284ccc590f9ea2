//! The node as one client's request sees it: whether it runs here, waits, or is turned away.

use cluster::{Instant, LaneId, Map, NodeId, Presence, Route, Vitals};
use commands::{Host, Stop, Work};
use rustc_hash::FxHashSet;

use super::{Tally, Wait};
use crate::control::Control;
use crate::lanes::{Condition, Denial, Lanes, Terms};
use crate::peers::Peers;
use crate::{Settings, vitals};

const NOT_FORMED: &str = "CLUSTERDOWN the cluster has not formed yet";
const LOST: &str = "CLUSTERDOWN this key's stripe has lost more lanes than its parity covers: \
                    see `stripewell status`";
const UNPROTECTED: &str = "NOREPLICAS this key's stripe is short of nodes, so a write could not \
                           be protected: see `stripewell status`";
const UNREADABLE: &str = "TRYAGAIN the memory that holds this key is damaged, and is being checked";
const FULL: &str = "OOM command not allowed when used memory > 'maxmemory'.";
const TOO_SLOW: &str =
    "TRYAGAIN this key's stripe is recovering from a failure; nothing was changed";

/// All of the node that requests use.
pub struct Premises<'a> {
    pub settings: &'a Settings,
    pub controllers: &'a Control,
    pub map: Option<&'a Map>,
    pub lanes: &'a mut Lanes,
    pub peers: &'a mut Peers,
    pub txn_options: Terms,
    pub unix_us: u64,
    pub started: Instant,
}

/// One attempt at one request.
pub struct Attempt<'a, 'p> {
    pub node: &'a mut Premises<'p>,
    pub stats: &'a mut Tally,
    /// What the reply must wait for.
    pub gates: &'a mut Vec<Condition>,
    /// Whether the request has waited as long as it may.
    pub is_overdue: bool,
    /// A time by which the request had arrived.
    pub arrived: Instant,
    /// Whether it may be ordered before unsaved writes. Not if one of those could be its own.
    pub may_look_back: bool,
    /// The lanes that writes are queued for.
    pub backlogged: &'a FxHashSet<LaneId>,
    /// Whether it is expected to write.
    pub is_write: bool,
    /// What it waits for, if it does.
    pub wait: Option<Wait>,
    /// Whether it ran a transaction.
    pub ran_txn: bool,
}

impl Attempt<'_, '_> {
    /// Few clients retry, so a request is held for as long as it may be before it meets `otherwise`.
    fn hold(&mut self, wait: Wait, otherwise: Stop) -> Stop {
        if self.is_overdue {
            return otherwise;
        }
        self.wait = Some(wait);
        Stop::Wait
    }

    fn deny(&mut self, lane: LaneId, denial: Denial, map: &Map) -> Stop {
        let now = self.node.txn_options.now;
        let is_stranded = || map.stripe(lane.stripe).halted && !map.owner(lane).whole;
        match denial {
            Denial::NotServing => self.redirect(lane, map),
            Denial::Unreadable => Stop::Refused(UNREADABLE),
            Denial::Full => Stop::Refused(FULL),
            Denial::Unprotected => Stop::Refused(UNPROTECTED),
            Denial::Pending if is_stranded() => Stop::Refused(LOST),
            Denial::NoLease if lacks_lease_quorum(map, lane) => Stop::Refused(LOST),
            Denial::NoLease if map.stripe(lane.stripe).halted => {
                self.hold(Wait::after(denial, lane, now), Stop::Refused(LOST))
            }
            _ => self.hold(Wait::after(denial, lane, now), Stop::Refused(TOO_SLOW)),
        }
    }

    /// Sends the client to the lane's owner, unless that is about to change.
    fn redirect(&mut self, lane: LaneId, map: &Map) -> Stop {
        let Route::Owner(owner) = map.route(lane) else { return Stop::Refused(LOST) };
        let (wait, member) = (Wait::on(lane, None), &map.members[&owner]);
        let Premises { lanes, peers, .. } = &*self.node;
        let moved = Stop::Moved(member.profile.client_address.clone());
        if owner == peers.id() {
            let halted = map.stripe(lane.stripe).halted;
            if halted { Stop::Refused(LOST) } else { self.hold(wait, Stop::Refused(TOO_SLOW)) }
        } else if member.state != Presence::Up
            || !peers.is_reachable(owner)
            || lanes.is_incoming(lane)
        {
            self.hold(wait, moved)
        } else {
            moved
        }
    }
}

/// Whether a stripe has halted with so many holders away that the rest cannot grant a lease.
fn lacks_lease_quorum(map: &Map, lane: LaneId) -> bool {
    let stripe = map.stripe(lane.stripe);
    let up = stripe.placed().filter(|(_, it)| map.members[&it.node].state == Presence::Up);
    stripe.halted && up.count() < map.code.lease_quorum(stripe.placed().count())
}

impl Host for Attempt<'_, '_> {
    fn transact(&mut self, lane: LaneId, work: Work<'_>) -> Result<(), Stop> {
        let Premises { map, lanes, peers, txn_options, .. } = &mut *self.node;
        let map = map.ok_or(Stop::Refused(NOT_FORMED))?;
        if self.is_write && !self.is_overdue && self.backlogged.contains(&lane) {
            // If the lane has room again, its wake may be past, and nobody else may be in line.
            let denial = lanes.backpressure(lane, peers).unwrap_or(Denial::LinksBacklogged);
            return Err(self.deny(lane, denial, map));
        }
        match lanes.transact(
            lane,
            self.arrived,
            Terms { may_look_back: self.may_look_back, ..*txn_options },
            peers,
            work,
        ) {
            Ok(gate) => {
                self.ran_txn = true;
                self.gates.extend(gate);
                Ok(())
            }
            Err(denial) => {
                let stop = self.deny(lane, denial, map);
                self.stats.refusals += u64::from(matches!(stop, Stop::Refused(_)));
                Err(stop)
            }
        }
    }

    fn forbid_look_back(&mut self) {
        self.may_look_back = false;
    }

    fn expect_write(&mut self) {
        self.is_write = true;
    }

    fn lane_generation(&self, lane: LaneId) -> Option<u64> {
        self.node.lanes.generation(lane)
    }

    fn map(&self) -> Option<&Map> {
        self.node.map
    }

    fn id(&self) -> NodeId {
        self.node.peers.id()
    }

    fn stats(&mut self) -> Vitals {
        vitals::gather(self.node, self.stats)
    }

    fn controllers(&self) -> &[String] {
        &self.node.settings.controllers
    }

    fn unix_us(&self) -> u64 {
        self.node.unix_us
    }

    fn flip_bit(&mut self, parity: bool) -> bool {
        let Some(k) = self.node.map.map(|map| map.code.k) else { return false };
        self.node.lanes.flip_bit(self.node.unix_us, |lane| (lane.place >= k) == parity)
    }
}
