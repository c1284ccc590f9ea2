//! The messages about leases. A link delivers them exactly once, and in order.

use cluster::{LaneId, MapVersion, StripeId};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// A message about leases. Every length of time that safety depends on travels in the message, so
/// nodes need not agree on any constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseMessage {
    /// Asks for a grant. A node has one request at a time outstanding with each peer.
    Request {
        /// The sender's view of the stripes that the two nodes share.
        shared: SharedEpochs,
        /// How long the sender will use the grant, counted from before it sent this.
        duration_us: u32,
        /// The sender's map version, if its last request was refused, since the receiver may be the
        /// one that is behind.
        min_map_version: Option<MapVersion>,
    },
    /// Grants the request.
    Grant,
    /// Refuses the request, because the two nodes disagree on the epoch of a stripe.
    Refusal {
        /// The sender's map version, which the receiver must catch up with.
        map_version: MapVersion,
    },
    /// Tells an owner that the sender, a whole holder, has entered this epoch, and so grants
    /// nothing more to the lane's earlier owners.
    Revoked {
        /// The receiver's lane.
        lane: LaneId,
        /// The stripe's epoch at the sender. The message counts in that epoch only.
        epoch: MapVersion,
        /// How long the sender's last grant to an earlier owner may still be used.
        remaining_us: u64,
        /// The place that the sender holds.
        by_place: u8,
    },
    /// Tells a new holder that an established owner no longer counts grants from the holder that it
    /// replaced.
    Recognized {
        /// The receiver's lane.
        lane: LaneId,
        /// The stripe's epoch at the sender.
        epoch: MapVersion,
        /// The receiver's incarnation.
        incarnation: MapVersion,
        /// The place that the sender owns.
        by_place: u8,
    },
    /// Tells an heir that the owner just before it, which was established, answers no more reads.
    Relinquished {
        /// The receiver's lane.
        lane: LaneId,
        /// The receiver's incarnation.
        incarnation: MapVersion,
    },
}

impl LeaseMessage {
    /// The version that the receiver's map must include before it acts on this.
    pub fn min_map_version(&self) -> Option<MapVersion> {
        match *self {
            Self::Request { min_map_version, .. } => min_map_version,
            Self::Grant => None,
            Self::Refusal { map_version } => Some(map_version),
            Self::Revoked { epoch, .. } | Self::Recognized { epoch, .. } => Some(epoch),
            Self::Relinquished { incarnation, .. } => Some(incarnation),
        }
    }

    /// Whether this is part of a busy node's steady traffic, which may be held briefly to share a
    /// packet with deltas.
    pub fn can_coalesce(&self) -> bool {
        matches!(self, Self::Request { .. } | Self::Grant)
    }
}

/// A hash of the stripes that two nodes both hold lanes of, and of those stripes' epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedEpochs(u64);

impl SharedEpochs {
    /// Adds a stripe. Both nodes add theirs in the order of the map.
    pub(crate) fn add(&mut self, stripe: StripeId, epoch: MapVersion) {
        let words = [self.0, stripe.0.into(), epoch.0].map(u64::to_le_bytes);
        self.0 = XxHash3_64::oneshot(words.as_flattened());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two releases that hashed differently would refuse each other every grant.
    #[test]
    fn golden_shared_epochs() {
        let mut shared = SharedEpochs::default();
        shared.add(StripeId(1), MapVersion(2));
        shared.add(StripeId(3), MapVersion(4));
        golden::check_text("shared-epochs", |_| format!("{:016x}\n", shared.0));
    }
}
