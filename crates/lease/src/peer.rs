//! The grants between this node and one peer, in both directions.

use std::time::Duration;

use cluster::{MapVersion, MonoTime};
use probes::{Rule, follows_rule};

use crate::{LeaseMessage, LeaseMode, SharedEpochs};

/// How long a grant lasts on a fast network. After a crash, the dead node's keys are unavailable
/// for about this long (journal/045).
pub const MIN_LEASE: Duration = Duration::from_millis(60);
/// A grant lasts two round trips longer than [`MIN_LEASE`], so that a renewal arrives in time on a
/// slow network too, but never longer than this.
pub const MAX_LEASE: Duration = Duration::from_millis(200);
/// A client's request that finds a grant this old triggers its renewal.
pub const RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
const _: () = assert!(MIN_LEASE.as_millis() >= 3 * RENEWAL_INTERVAL.as_millis());

/// The grant that this node holds from one peer, and the grant that it has given to that peer.
#[derive(Default)]
pub struct PeerLease {
    shared: SharedEpochs,
    /// The time until which the peer may be using this node's grant.
    pub granted_until: MonoTime,
    /// The time until which this node may use the peer's grant. It is reset whenever `shared`
    /// changes.
    pub held_until: MonoTime,
    outstanding: Option<OutstandingRequest>,
    /// Set while a new grant is needed, to the time that the grant must outlast.
    wanted_beyond: Option<MonoTime>,
    /// This node's map version when the peer refused the last request.
    refused_at: Option<MapVersion>,
    round_trip: Duration,
}

#[derive(Clone, Copy)]
struct OutstandingRequest {
    shared: SharedEpochs,
    sent_at: MonoTime,
    duration: Duration,
}

impl PeerLease {
    /// A grant is valid only for the epochs that it was requested with, so it is dropped when they
    /// change.
    pub fn set_shared_epochs(&mut self, shared: SharedEpochs) {
        if std::mem::replace(&mut self.shared, shared) != shared {
            (self.held_until, self.wanted_beyond) = (MonoTime::default(), None);
        }
    }

    /// Grants the peer's request if both nodes have the same epochs. Returns whether it did.
    ///
    /// The peer's clock may run a seventh slower than ours, so we remember the grant for a sixth
    /// longer than it asked. A successor that is told what remains needs no further margin: its
    /// clock, too, is at most a sixth faster than the peer's.
    pub fn grant(&mut self, shared: SharedEpochs, duration_us: u32, now: MonoTime) -> bool {
        let agrees = shared == self.shared || !follows_rule(Rule::LeaseSameEpoch);
        if agrees {
            self.granted_until =
                self.granted_until.max(now + Duration::from_micros(duration_us.into()) * 7 / 6);
        }
        agrees
    }

    /// Records that a client's request, which `arrived` then, needs this peer's grant. Returns
    /// whether a new grant must be requested.
    pub fn want(&mut self, mode: LeaseMode, arrived: MonoTime, now: MonoTime) -> bool {
        let is_old = self.renewal_due_at(mode) < now;
        let is_wanted = self.held_until <= arrived || is_old && mode == LeaseMode::Timed;
        if is_wanted {
            self.wanted_beyond = self.wanted_beyond.max(Some(arrived.max(self.held_until)));
        }
        is_wanted
    }

    /// When the grant is [`RENEWAL_INTERVAL`] old.
    pub fn renewal_due_at(&self, mode: LeaseMode) -> MonoTime {
        let duration_us = self.duration(mode).as_micros() as u64;
        MonoTime((self.held_until + RENEWAL_INTERVAL).0.saturating_sub(duration_us))
    }

    /// When the request was sent that the peer has yet to answer, if there is one.
    pub fn asked_at(&self) -> Option<MonoTime> {
        self.outstanding.map(|request| request.sent_at)
    }

    /// How long the last grant took to come.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn needs_request(&self) -> bool {
        self.wanted_beyond.is_some() && self.outstanding.is_none()
    }

    pub fn poll_request(&mut self, mode: LeaseMode, now: MonoTime) -> Option<LeaseMessage> {
        let (shared, duration) = (self.shared, self.duration(mode));
        if !self.needs_request() || duration.is_zero() && self.wanted_beyond >= Some(now) {
            return None;
        }
        self.outstanding = Some(OutstandingRequest { shared, sent_at: now, duration });
        let (duration_us, min_map_version) = (duration.as_micros() as u32, self.refused_at.take());
        Some(LeaseMessage::Request { shared, duration_us, min_map_version })
    }

    /// A grant runs from the moment that it was requested, since the peer started its own timer at
    /// some unknown time after that. [lease-from-request]
    pub fn handle_grant(&mut self, now: MonoTime) {
        let Some(request) = self.outstanding.take() else { return };
        self.round_trip = now - request.sent_at;
        if request.shared == self.shared {
            let start = if follows_rule(Rule::LeaseFromRequest) { request.sent_at } else { now };
            self.held_until = self.held_until.max(start + request.duration);
            self.wanted_beyond.take_if(|wanted| *wanted < self.held_until);
        }
    }

    /// Records a refusal. This node's map, now at `version`, has caught up with the peer's. The
    /// next request makes the peer catch up in turn, so that both then agree.
    pub fn handle_refusal(&mut self, version: MapVersion) {
        (self.outstanding, self.refused_at) = (None, Some(version));
    }

    fn duration(&self, mode: LeaseMode) -> Duration {
        match mode {
            LeaseMode::Timed => (MIN_LEASE + 2 * self.round_trip).min(MAX_LEASE),
            LeaseMode::ConfirmEachRequest => Duration::ZERO,
        }
    }
}
