//! Connects the leases to the lanes that they cover, and to the peers that grant them.

use cluster::{ClusterMap, LaneId, MonoTime, NodeId};
use lease::LeaseMessage;

use super::Holding;
use crate::continuity::Withheld;
use crate::lanes::{LaneHandle, LaneTable, TxnDenial};
use crate::transport::PeerMessage;

impl Holding {
    /// Admits a request that a lane's own admission has not: the lease must have held at some moment since the
    /// request `arrived`. Later requests then run unasked, until the lease is due for renewal.
    #[cold]
    pub fn admit<'a>(
        &mut self,
        lanes: &'a mut LaneTable,
        id: LaneId,
        arrived: MonoTime,
        now: MonoTime,
    ) -> Result<LaneHandle<'a>, TxnDenial> {
        if !self.leases.covers(id, arrived, now) {
            let is_established = self.leases.is_established(id);
            return Err(if is_established { TxnDenial::NoLease } else { TxnDenial::NotServing });
        }
        // A lease that has lapsed has ended its lane's admission, so the next request comes by here.
        self.cache_guard.handle_request(id);
        let mut lane = lanes.lane(id).ok_or(TxnDenial::NotServing)?;
        lane.admit_until(self.leases.covered_until(id))?;
        Ok(lane)
    }

    /// A lane that a reshape has closed has served a read, whose value no client may keep.
    pub fn handle_read_of_closed_lane(&mut self) {
        self.cache_guard.handle_read_of_closed_lane();
    }

    /// Panics unless each data lane is consistent, and claims no more than its lease allows.
    pub fn check_invariants(&self, lanes: &LaneTable) {
        for (id, data) in lanes.data_lanes() {
            data.check_invariants();
            let is_covered = data.admission().runs_until() <= self.leases.covered_until(id);
            assert!(is_covered, "{id} admits requests beyond its lease");
            let is_confirmed = self.leases.is_epoch_confirmed(id) || data.is_retiring();
            assert!(
                data.acknowledged().is_none() || is_confirmed,
                "{id} acknowledges in an unconfirmed epoch"
            );
        }
    }

    /// See [`LeaseTable::is_established`](lease::LeaseTable::is_established).
    pub fn is_established(&self, id: LaneId) -> bool {
        self.leases.is_established(id)
    }

    /// See [`LeaseTable::covers`](lease::LeaseTable::covers).
    pub fn lease_covers(&mut self, id: LaneId, since: MonoTime, now: MonoTime) -> bool {
        self.leases.covers(id, since, now)
    }

    /// Sends the leases' messages, and tells the lanes what has changed. Call it before each flush.
    #[inline]
    pub fn flush_leases(&mut self, lanes: &mut LaneTable, now: MonoTime) {
        self.leases.handle_turn(now);
        while let Some((to, message)) = self.leases.poll_message() {
            let must_wait = match message {
                LeaseMessage::Request { .. } => self.withheld == Withheld::HistoryAndLeases,
                // A new holder of an empty stripe asks for no page, and would be whole at this word alone.
                LeaseMessage::Recognized { .. } => self.withheld != Withheld::Nothing,
                _ => false,
            };
            if must_wait {
                self.unsent_requests.push((to, message));
            } else if !self.unheard_heirs.withhold(to, message) {
                lanes.outbox_mut().send(to, &PeerMessage::Lease(message));
            }
        }
        while let Some(id) = self.leases.poll_ready().or_else(|| self.lease_news.pop()) {
            if self.leases.is_epoch_confirmed(id)
                && let Some((data, mut io)) = lanes.data_mut(id)
            {
                data.confirm_epoch(&mut io);
            }
            lanes.mark_dirty(id);
        }
    }

    /// When there is more to do, if no message comes first.
    pub fn deadline(&self, now: MonoTime) -> Option<MonoTime> {
        if self.lease_news.is_empty() { self.leases.deadline(now) } else { Some(now) }
    }

    /// Says what the node may not vouch for, and sends on what no longer has to wait.
    pub fn withhold(
        &mut self,
        lanes: &mut LaneTable,
        withheld: Withheld,
        map: Option<&ClusterMap>,
        now: MonoTime,
    ) {
        if std::mem::replace(&mut self.withheld, withheld) > withheld {
            for (to, request) in std::mem::take(&mut self.unsent_requests) {
                lanes.outbox_mut().send(to, &PeerMessage::Lease(request));
            }
            map.into_iter().for_each(|map| self.retry_waiting(lanes, None, map, now));
        }
    }

    pub fn handle_lease_message(
        &mut self,
        peer: NodeId,
        message: LeaseMessage,
        map: &ClusterMap,
        now: MonoTime,
    ) {
        self.leases.handle_message(peer, message, map, now);
    }

    /// Whether clients must drop their caches, because the node has gained or lost a lane since the
    /// last call, or cannot renew a lease. Call it at every tick, and in every turn while the node
    /// `has_caches` to guard.
    pub fn check_caches(
        &mut self,
        lanes: &LaneTable,
        has_caches: bool,
        is_tick: bool,
        now: MonoTime,
    ) -> bool {
        let has_changed = self.cache_guard.check_lanes(lanes, &self.leases, now);
        if !has_caches {
            self.cache_guard.forget_lapses(now);
            return false;
        }
        has_changed | (is_tick && self.cache_guard.renew_leases(&mut self.leases, now))
    }

    /// Whether a lane that this node owns cannot be served until its stripe has more nodes. Either too
    /// few holders are left for a lease, or the halt caught the stripe in a change of holders.
    pub fn is_stranded(&self, lanes: &LaneTable, id: LaneId, map: &ClusterMap) -> bool {
        map.stripe(id.stripe).halted && !self.is_readable(lanes, id, map)
    }

    /// Whether a lane serves here, and the members that are up can grant it a lease.
    fn is_readable(&self, lanes: &LaneTable, id: LaneId, map: &ClusterMap) -> bool {
        let is_up = |node| map.members[&node].state == cluster::MemberState::Up;
        lanes.data(id).is_some_and(|it| it.owner().is_serving())
            && self.leases.has_quorum(id, is_up)
    }
}
