//! Keeps the large writes of many owners from arriving at one small node together.
//!
//! A follower cannot refuse a delta, and each owner bounds only what it sends itself. So before a write that
//! is larger than its share of a follower's buffers, an owner gets a *permit* from every follower, and returns
//! them once the write is saved (`journal/259`). It asks in the order of their ids, so no two owners wait
//! for each other. A node makes one such write at a time.
//!
//! Permits bound memory and nothing else, so one that is not returned simply lapses.

use std::collections::VecDeque;
use std::time::Duration;

use cluster::{ClusterMap, LaneId, MonoTime, NodeId};
use stripe::{Geometry, Position};

use crate::transport::{Outbox, PeerMessage, PermitMessage};

/// A follower has permitted writes of one part in this many of its memory at a time, or one larger write.
const MEMORY_PER_PERMITTED_BYTE: u64 = 32;
/// A permit lapses this long after it was granted, and an owner starts over after waiting as long for one.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// Permits are returned if their write has not come after this long, since its client may have gone.
const UNUSED_TIMEOUT: Duration = Duration::from_millis(200);

/// What an owner must know of a lane that wants a permit.
pub struct LaneProgress {
    pub followers: Vec<NodeId>,
    pub stable: Position,
}

/// A node's permits, as an owner and as a follower.
pub struct WritePermits {
    most_free_bytes: usize,
    /// The lanes whose writes wait, each with the size of its first.
    wanted: VecDeque<(LaneId, u32)>,
    attempt: Option<Attempt>,
    attempts: u64,
    pool_bytes: u64,
    /// Other owners' requests. Those that are granted come first.
    requests: VecDeque<Request>,
}

struct Attempt {
    lane: LaneId,
    bytes: u32,
    followers: Vec<NodeId>,
    stage: Stage,
    since: MonoTime,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The follower at this index has been asked, and those before it have granted.
    Asking(usize),
    Permitted,
    /// The write has this position.
    Sent(Position),
}

struct Request {
    owner: NodeId,
    attempt: u64,
    bytes: u32,
    granted_at: Option<MonoTime>,
}

impl WritePermits {
    pub fn new() -> Self {
        Self {
            most_free_bytes: usize::MAX,
            wanted: VecDeque::new(),
            attempt: None,
            attempts: 0,
            pool_bytes: u64::MAX,
            requests: VecDeque::new(),
        }
    }

    /// A write is free if every node of the pod could send one like it to the smallest at once.
    pub fn handle_map(&mut self, map: &ClusterMap, node: NodeId, geometry: &Geometry) {
        let Some(me) = map.members.get(&node) else { return };
        let pool =
            |memory: Option<u64>| memory.map_or(u64::MAX, |it| it / MEMORY_PER_PERMITTED_BYTE);
        let pod = || map.members.values().filter(|it| it.pod == me.pod);
        let least_bytes = pod().map(|it| pool(it.profile.memory_bytes)).min().unwrap_or(u64::MAX);
        let share_bytes = usize::try_from(least_bytes / pod().count() as u64).unwrap_or(usize::MAX);
        self.most_free_bytes = share_bytes.max(geometry.unsaved_bytes / 4);
        self.pool_bytes = pool(me.profile.memory_bytes);
    }

    /// A write of more than this needs permits. A node that `has_much_unsaved` may still make one write in
    /// each of its lanes, so those must be shorter.
    #[inline]
    pub fn most_free_bytes(&self, has_much_unsaved: bool) -> usize {
        if has_much_unsaved { self.most_free_bytes / 4 } else { self.most_free_bytes }
    }

    /// Whether a large write may be made on `lane` now.
    #[inline]
    pub fn allow(&self, lane: LaneId) -> bool {
        self.attempt.as_ref().is_some_and(|it| it.lane == lane && it.stage == Stage::Permitted)
    }

    /// Notes that a write of so many bytes waits for permits.
    #[cold]
    pub fn want(&mut self, lane: LaneId, bytes: usize) {
        if !self.is_awaited_by(lane) {
            self.wanted.push_back((lane, bytes as u32));
        }
    }

    /// Whether a write on `lane` waits for permits that have yet to come.
    pub fn is_awaited_by(&self, lane: LaneId) -> bool {
        let is_asking = |it: &Attempt| it.lane == lane && matches!(it.stage, Stage::Asking(_));
        self.attempt.as_ref().is_some_and(is_asking)
            || !self.allow(lane) && self.wanted.iter().any(|&(it, _)| it == lane)
    }

    /// Notes the write that [`Self::allow`] has let through.
    #[cold]
    pub fn record_sent(&mut self, position: Position) {
        self.attempt.iter_mut().for_each(|attempt| attempt.stage = Stage::Sent(position));
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.attempt.is_none() && self.wanted.is_empty() && self.requests.is_empty()
    }

    /// The lanes of which [`Self::advance`] needs to know.
    pub fn lanes(&self) -> impl Iterator<Item = LaneId> {
        self.attempt.iter().map(|it| it.lane).chain(self.wanted.iter().map(|&(lane, _)| lane))
    }

    /// Returns a lane whose write may now be made, if there is one.
    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: PermitMessage,
        outbox: &mut Outbox,
        now: MonoTime,
    ) -> Option<LaneId> {
        match message {
            PermitMessage::Request { attempt, bytes } => {
                self.requests.retain(|it| it.owner != peer);
                self.requests.push_back(Request { owner: peer, attempt, bytes, granted_at: None });
            }
            PermitMessage::Return => self.requests.retain(|it| it.owner != peer),
            PermitMessage::Grant { attempt } => {
                let own = self.attempt.as_mut().filter(|_| attempt == self.attempts)?;
                let Stage::Asking(index) = own.stage else { return None };
                return own.ask(index + 1, attempt, outbox, now);
            }
        }
        self.grant(outbox, now);
        None
    }

    /// Ends an attempt that is over, and begins the next. `lanes` leaves out those that take no
    /// writes now. Their writes ask again at the next tick: woken at once, they would run in every turn.
    /// Returns a lane whose write may now be made, if there is one.
    pub fn advance(
        &mut self,
        lanes: &[(LaneId, LaneProgress)],
        outbox: &mut Outbox,
        now: MonoTime,
    ) -> Option<LaneId> {
        self.grant(outbox, now);
        let progress = |lane| lanes.iter().find(|(id, _)| *id == lane).map(|(_, it)| it);
        let is_over = |it: &mut Attempt| match (it.stage, progress(it.lane)) {
            (_, None) => true,
            (Stage::Permitted, _) => now - it.since > UNUSED_TIMEOUT,
            (Stage::Sent(position), Some(lane)) if position <= lane.stable => true,
            _ => now - it.since > PERMIT_TIMEOUT,
        };
        if let Some(attempt) = self.attempt.take_if(is_over) {
            for follower in attempt.followers {
                outbox.send(follower, &PeerMessage::Permit(PermitMessage::Return));
            }
        }
        self.wanted.retain(|&(lane, _)| progress(lane).is_some());
        if self.attempt.is_some() {
            return None;
        }
        let (lane, bytes) = self.wanted.pop_front()?;
        let mut followers = progress(lane)?.followers.clone();
        followers.sort_unstable();
        followers.dedup();
        self.attempts += 1;
        let attempt = Attempt { lane, bytes, followers, stage: Stage::Asking(0), since: now };
        self.attempt.insert(attempt).ask(0, self.attempts, outbox, now)
    }

    /// Grants the oldest requests that fit, once the permits of owners that have gone have lapsed.
    fn grant(&mut self, outbox: &mut Outbox, now: MonoTime) {
        self.requests.retain(|it| {
            outbox.is_reachable(it.owner)
                && it.granted_at.is_none_or(|at| now - at <= PERMIT_TIMEOUT)
        });
        let mut total_bytes = 0;
        for (rank, request) in self.requests.iter_mut().enumerate() {
            total_bytes += u64::from(request.bytes);
            if request.granted_at.is_none() {
                if rank > 0 && total_bytes > self.pool_bytes {
                    return;
                }
                request.granted_at = Some(now);
                let grant = PermitMessage::Grant { attempt: request.attempt };
                outbox.send(request.owner, &PeerMessage::Permit(grant));
            }
        }
    }
}

impl Attempt {
    /// Asks the follower at `index`. Returns the lane if none is left to ask.
    fn ask(
        &mut self,
        index: usize,
        attempt: u64,
        outbox: &mut Outbox,
        now: MonoTime,
    ) -> Option<LaneId> {
        self.since = now;
        let Some(&follower) = self.followers.get(index) else {
            self.stage = Stage::Permitted;
            return Some(self.lane);
        };
        self.stage = Stage::Asking(index);
        let request = PermitMessage::Request { attempt, bytes: self.bytes };
        outbox.send(follower, &PeerMessage::Permit(request));
        None
    }
}

#[cfg(test)]
mod tests {
    use cluster::StripeId;

    use super::*;
    use crate::memory::limits::NodeLimits;

    const FOLLOWERS: [NodeId; 2] = [NodeId(2), NodeId(3)];
    const LANES: [LaneId; 2] =
        [LaneId { stripe: StripeId(0), place: 0 }, LaneId { stripe: StripeId(1), place: 0 }];

    /// A node whose messages are all lost.
    struct Rig {
        permits: WritePermits,
        outbox: Outbox,
        now: MonoTime,
    }

    impl Rig {
        fn new() -> Self {
            let permits = WritePermits { pool_bytes: 100, ..WritePermits::new() };
            let outbox = Outbox::new(NodeId(1), NodeLimits::real(None), MonoTime(0));
            Self { permits, outbox, now: MonoTime(0) }
        }

        /// Takes a turn after `time`, in which only the `writable` lanes take writes.
        fn advance(&mut self, time: Duration, writable: &[LaneId], stable: u64) -> Option<LaneId> {
            self.now = self.now + time;
            let progress =
                || LaneProgress { followers: FOLLOWERS.into(), stable: Position(stable) };
            let lanes = self.permits.lanes().filter(|lane| writable.contains(lane));
            let lanes = Vec::from_iter(lanes.map(|lane| (lane, progress())));
            self.permits.advance(&lanes, &mut self.outbox, self.now)
        }

        fn receive(&mut self, peer: NodeId, message: PermitMessage) -> Option<LaneId> {
            self.permits.handle_message(peer, message, &mut self.outbox, self.now)
        }

        fn receive_grants(&mut self, attempt: u64) -> [Option<LaneId>; 2] {
            FOLLOWERS.map(|follower| self.receive(follower, PermitMessage::Grant { attempt }))
        }

        fn granted(&self) -> Vec<NodeId> {
            let granted = self.permits.requests.iter().filter(|it| it.granted_at.is_some());
            granted.map(|it| it.owner).collect()
        }
    }

    #[test]
    fn the_next_large_write_waits_until_the_last_is_saved() {
        let mut rig = Rig::new();
        LANES.into_iter().for_each(|lane| rig.permits.want(lane, 1000));
        rig.advance(Duration::ZERO, &LANES, 0);
        assert_eq!(rig.receive_grants(1), [None, Some(LANES[0])]);
        assert_eq!(LANES.map(|lane| rig.permits.allow(lane)), [true, false]);
        rig.permits.record_sent(Position(7));
        rig.advance(Duration::ZERO, &LANES, 6);
        assert_eq!(rig.receive_grants(2), [None, None]);
        rig.advance(Duration::ZERO, &LANES, 7);
        assert_eq!(rig.receive_grants(2), [None, Some(LANES[1])]);
    }

    #[test]
    fn a_lane_that_takes_no_writes_is_not_woken_and_holds_up_no_other() {
        let mut rig = Rig::new();
        LANES.into_iter().for_each(|lane| rig.permits.want(lane, 1000));
        assert_eq!(rig.advance(Duration::ZERO, &LANES[1..], 0), None);
        assert_eq!(rig.receive_grants(1), [None, Some(LANES[1])]);
    }

    #[test]
    fn an_attempt_ends_with_its_lane_or_in_time_and_its_late_grants_count_for_nothing() {
        for (time, writable) in [(Duration::ZERO, &[][..]), (PERMIT_TIMEOUT * 2, &LANES)] {
            let mut rig = Rig::new();
            rig.permits.want(LANES[0], 1000);
            rig.advance(Duration::ZERO, &LANES, 0);
            assert!(rig.permits.is_awaited_by(LANES[0]));
            rig.advance(time, writable, 0);
            assert!(rig.permits.is_idle());

            rig.permits.want(LANES[0], 1000);
            rig.advance(Duration::ZERO, &LANES, 0);
            assert_eq!(rig.receive_grants(1), [None, None]);
            assert_eq!(rig.receive_grants(2), [None, Some(LANES[0])]);
            rig.advance(UNUSED_TIMEOUT * 2, &LANES, 0);
            assert!(rig.permits.is_idle());
        }
    }

    #[test]
    fn a_follower_grants_in_order_what_fits_and_takes_back_what_is_not_returned() {
        let mut rig = Rig::new();
        for (owner, bytes) in [(4, 500), (5, 60), (6, 40), (7, 1)] {
            rig.receive(NodeId(owner), PermitMessage::Request { attempt: 1, bytes });
        }
        assert_eq!(rig.granted(), [NodeId(4)]);
        rig.receive(NodeId(4), PermitMessage::Return);
        assert_eq!(rig.granted(), [NodeId(5), NodeId(6)]);
        rig.advance(PERMIT_TIMEOUT * 2, &[], 0);
        assert_eq!(rig.granted(), [NodeId(7)]);
    }
}
