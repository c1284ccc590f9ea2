//! What the map says of a *reshape*, which changes the code or the number of stripes (`journal/980`).
//!
//! A stripe never changes its code or its slots. Instead the keys of a few old stripes, the *sources*, are copied
//! into new ones, the *targets*. Those stripes together are a *batch*, and one version of the map switches all its slots.
//!
//! ```text
//! sources   Serving --> Source, open ---> Source, closed --> Retired
//! targets               Target                           --> Serving
//! ```
//!
//! Any other change to a stripe of the batch cancels it: the sources serve on, and the targets are retired.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterMap, ErasureCode, Holder, LaneId, MapVersion, MemberState, PodId, SlotRange, Stripe,
    StripeId,
};

/// A stripe is left alone if its lanes are within this factor of the size that is wanted.
const SIZE_TOLERANCE: f64 = 1.5;
/// A batch stays closed for at most this long, which is less than a node holds a request.
const CLOSED_TIMEOUT: Duration = Duration::from_secs(1);
/// From this many overdue closures since the last switch, each doubles that time.
/// A huge key that keeps being replaced needs longer.
const CLOSURES_BEFORE_PATIENCE: u32 = 3;
const MAX_DOUBLINGS: u32 = 6;

/// The reshape that is under way. Its code is [`ClusterMap::code`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReshapeJob {
    /// The version at which it began. The stripes that it has made are never converted again.
    pub began: MapVersion,
    /// About how many stripes there are to be.
    pub stripes: u16,
    /// How many batches it has begun.
    pub batches: u32,
    /// How many batches have been cancelled since the last switch.
    pub setbacks: u32,
    /// Whether one of those was cancelled because a target had no room.
    pub lacks_room: bool,
    /// Whether targets may grow beyond their nodes' limits on writes. They may not if the change adds parity and
    /// turns nothing back, since it would then leave the nodes beyond those limits.
    #[serde(with = "wire::AddedField::<3>")]
    pub passes_limits: bool,
    /// How many of the setbacks had another cause than a batch that stayed closed for too long.
    #[serde(with = "wire::AddedField::<3>")]
    pub failures: u32,
}

/// Names a batch, and is never used for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReshapeBatchId {
    /// The version at which the batch began.
    pub began: MapVersion,
    /// Its first target.
    pub first_target: StripeId,
}

/// A stripe's part in a reshape.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StripeStage {
    /// The stripe has its slots, and is in no batch.
    #[default]
    Serving,
    /// The stripe has its slots, and its owners copy their keys to the batch's targets.
    Source {
        /// The stripe's batch.
        batch: ReshapeBatchId,
        /// The epoch in which the batch began, or else closed the stripe. Any other epoch cancels the batch.
        since: MapVersion,
        /// Whether the owners hold all requests, so that the copy can become exact.
        is_closed: bool,
    },
    /// The stripe is being filled, and no client can reach it.
    Target {
        /// The stripe's batch.
        batch: ReshapeBatchId,
        /// The slots that its data lanes will have. The last few lanes may have none.
        slots: Vec<SlotRange>,
    },
    /// The stripe has no places. A later reshape may give its id to a new one.
    Retired,
}

/// What the owner of a source lane says of its copy. It holds for one epoch of the lane's stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// The lane is open, and the targets lack only its latest writes.
    CaughtUp,
    /// The lane is closed, all its writes are saved, and the targets have saved exactly its keys.
    Sealed,
    /// The copy cannot be finished.
    Failed,
    /// The copy cannot be finished, because a target has no room.
    OutOfRoom,
}

impl ReshapeJob {
    /// How long a batch may stay closed before it is cancelled.
    pub fn closed_timeout(&self) -> Duration {
        let overdue_closures = self.setbacks.saturating_sub(self.failures);
        let doublings =
            overdue_closures.saturating_sub(CLOSURES_BEFORE_PATIENCE).min(MAX_DOUBLINGS);
        CLOSED_TIMEOUT * (1 << doublings)
    }
}

impl StripeStage {
    /// The stripe's batch, if it is in one.
    pub fn batch(&self) -> Option<ReshapeBatchId> {
        match self {
            Self::Source { batch, .. } | Self::Target { batch, .. } => Some(*batch),
            Self::Serving | Self::Retired => None,
        }
    }
}

impl Stripe {
    /// A stripe that begins in this `version`, and has yet to be given its holders.
    pub fn vacant(code: ErasureCode, version: MapVersion) -> Self {
        Self {
            epoch: version,
            pod: PodId(0),
            group: None,
            places: vec![None; code.width()],
            layers: Vec::new(),
            incoming: None,
            halted: false,
            code,
            born: version,
            stage: StripeStage::Serving,
            recordings: Vec::new(),
        }
    }

    /// What is left of a stripe that ends in this `version`.
    pub fn retired(version: MapVersion) -> Self {
        let nothing = Self::vacant(ErasureCode { k: 0, m: 0 }, version);
        Self { pod: PodId(u16::MAX), stage: StripeStage::Retired, ..nothing }
    }

    /// Whether the stripe has ended.
    pub fn is_retired(&self) -> bool {
        matches!(self.stage, StripeStage::Retired)
    }

    /// Whether the map's slots lead to this stripe.
    pub fn has_slots(&self) -> bool {
        matches!(self.stage, StripeStage::Serving | StripeStage::Source { .. })
    }

    /// Whether the stripe's requests are held, because its slots are about to switch.
    pub fn is_closed(&self) -> bool {
        matches!(self.stage, StripeStage::Source { is_closed: true, .. })
    }

    /// The slots that the stripe will have, if it is a target.
    pub fn future_slots(&self) -> &[SlotRange] {
        if let StripeStage::Target { slots, .. } = &self.stage { slots } else { &[] }
    }
}

impl ClusterMap {
    /// The owner of a data lane, unless its stripe has no slots. Use this for a lane that an earlier map has named.
    pub fn serving_owner(&self, lane: LaneId) -> Option<Holder> {
        let stripe = self.stripes.get(usize::from(lane.stripe.0))?;
        self.holder(lane).filter(|_| stripe.has_slots() && lane.place < stripe.code.k)
    }

    /// The targets whose lanes count against no limit on writes, but only against their nodes' room.
    pub fn unlimited_targets(&self) -> impl Iterator<Item = StripeId> {
        let is_allowed = self.settings.reshape.is_some_and(|job| job.passes_limits);
        let stripes = self.stripes_with_ids().take_while(move |_| is_allowed);
        stripes
            .filter(|(_, stripe)| matches!(stripe.stage, StripeStage::Target { .. }))
            .map(|(id, _)| id)
    }

    /// Cancels these `batches` in this `version`: their sources serve on, and their targets end.
    pub fn cancel_batches(&mut self, batches: &BTreeSet<ReshapeBatchId>, version: MapVersion) {
        for index in 0..self.stripes.len() {
            let stripe = &mut self.stripes[index];
            if stripe.stage.batch().is_none_or(|batch| !batches.contains(&batch)) {
                continue;
            }
            if stripe.has_slots() {
                stripe.stage = StripeStage::Serving;
                stripe.epoch = version;
            } else {
                self.retire_stripe(StripeId(index as u16), version);
            }
        }
    }

    /// Ends a stripe in this `version`. No slot may lead to it.
    pub fn retire_stripe(&mut self, id: StripeId, version: MapVersion) {
        self.stripes[usize::from(id.0)] = Stripe::retired(version);
        self.settings.unverified_stripes.remove(&id);
    }

    /// How many stripes have slots.
    pub fn stripe_count(&self) -> usize {
        self.stripes.iter().filter(|stripe| stripe.has_slots()).count()
    }

    /// How many places all the stripes have.
    pub fn place_count(&self) -> usize {
        self.stripes.iter().map(|stripe| stripe.places.len()).sum()
    }

    /// How many slots each stripe has, or will have if it is a target.
    pub fn slots_by_stripe(&self) -> Vec<u32> {
        let mut slots = vec![0_u32; self.stripes.len()];
        for range in self.slots.iter().chain(self.stripes.iter().flat_map(Stripe::future_slots)) {
            slots[usize::from(range.lane.stripe.0)] += range.count() as u32;
        }
        slots
    }

    /// Why no batch may begin now, if that is so.
    pub fn reshape_obstacle(&self) -> Option<&'static str> {
        let is_sound = |it: Holder| {
            it.whole && !it.stand_in && self.members[&it.node].state == MemberState::Up
        };
        let mut places = self.stripes.iter().flat_map(|stripe| &stripe.places);
        let willing = self.members.values().filter(|member| member.accepts_lanes());
        if self.settings.restores().any(|job| !job.is_complete()) {
            Some("a restore or a flush has not ended: wait for it, or end it with its `--cancel`")
        } else if self.settings.restores().any(|job| job.awaits_backup()) {
            Some("the backup has yet to copy the keys that a restore has loaded")
        } else if self.settings.import.is_some() {
            Some("an import has not ended")
        } else if !places.all(|place| place.is_some_and(is_sound)) {
            Some("some stripes are not fully protected")
        } else if BTreeSet::from_iter(willing.map(|it| &it.profile.host)).len() < self.code.width()
        {
            Some("too few hosts can take lanes: add hosts, or set a narrower code")
        } else if self.places_in_racks() < self.code.width() {
            Some("the racks cannot hold a stripe: add hosts to the smallest racks, or add a rack")
        } else {
            None
        }
    }

    /// How many places of one stripe the hosts that accept lanes could take, with at most m in a rack.
    fn places_in_racks(&self) -> usize {
        let mut racks = BTreeMap::<_, BTreeSet<_>>::new();
        for member in self.members.values().filter(|member| member.accepts_lanes()) {
            racks.entry(&member.profile.rack).or_default().insert(&member.profile.host);
        }
        // A host that names no rack is a rack of its own.
        let lone_hosts = racks.remove(&None).map_or(0, |hosts| hosts.len());
        lone_hosts + racks.values().map(|hosts| hosts.len().min(self.code.m.into())).sum::<usize>()
    }

    /// The stripes that the reshape has yet to retire, each with its number of slots.
    pub fn outdated_stripes(&self) -> Vec<(StripeId, u32)> {
        let Some(job) = self.settings.reshape else { return Vec::new() };
        let wanted_slots = f64::from(crate::HashSlot::COUNT) / f64::from(job.stripes);
        let is_outdated = |stripe: &Stripe, slots: u32| {
            let ratio = f64::from(slots) / wanted_slots;
            let has_shape = stripe.code == self.code && ratio.max(1.0 / ratio) < SIZE_TOLERANCE;
            stripe.has_slots() && stripe.born < job.began && !has_shape
        };
        let slots = self.slots_by_stripe();
        let stripes = self.stripes_with_ids().map(|(id, it)| (id, it, slots[usize::from(id.0)]));
        stripes.filter(|&(_, it, slots)| is_outdated(it, slots)).map(|it| (it.0, it.2)).collect()
    }
}
