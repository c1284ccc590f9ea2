//! What the owners of a reshape's lanes say to each other. `jobs/reshape` has the protocol.

use cluster::{LaneId, MapVersion, Proposal, ReshapeBatchId, StripeId, VoteAnswer};
use compression::{Dictionary, MAX_DICTIONARY_BYTES};
use keyspace::{KeyCopy, TrainedDictionary};
use serde::{Deserialize, Serialize};

/// The two lanes that a message is between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyFlow {
    pub batch: ReshapeBatchId,
    pub source: LaneId,
    pub target: LaneId,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ReshapeMessage {
    /// Asks the target to apply these, in order.
    Keys(Vec<KeyCopy>),
    /// The target has saved a message of this size, and has so many more keys for it.
    Saved { bytes: u64, added_keys: i64 },
    /// The target will save no more.
    Failed { lacks_room: bool },
    /// What the source compresses its values with. It comes before any key, since keys travel expanded.
    #[serde(with = "cluster::wire::AddedVariant::<3>")]
    Dictionary(SourceDictionary),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceDictionary {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    trained_ms: u64,
}

impl SourceDictionary {
    pub fn of(trained: &TrainedDictionary) -> Self {
        Self { bytes: trained.dictionary.bytes().to_vec(), trained_ms: trained.trained_ms }
    }

    /// Returns `None` if no dictionary has such a length.
    pub fn load(&self) -> Option<TrainedDictionary> {
        (1..=MAX_DICTIONARY_BYTES).contains(&self.bytes.len()).then(|| TrainedDictionary {
            dictionary: Dictionary::new(&self.bytes),
            trained_ms: self.trained_ms,
        })
    }
}

/// What nodes say to each other about slots that stay closed. `reopening` has the protocol.
#[derive(Debug, Serialize, Deserialize)]
pub enum ReopeningMessage {
    Propose(Box<Proposal>),
    Voted(Box<VoteAnswer>),
    /// The sender has this version. A receiver that lacks it asks for the map, as after any message.
    Version(MapVersion),
    /// From the owner of a closed source, to a holder of a target.
    #[serde(with = "cluster::wire::AddedVariant::<4>")]
    AskIfSwitched(SwitchQuestion),
    /// The sender still holds a lane of that target, and has no map in which the batch has ended.
    #[serde(with = "cluster::wire::AddedVariant::<4>")]
    Unswitched(SwitchQuestion),
}

/// Asks whether a target has been given its slots.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SwitchQuestion {
    pub batch: ReshapeBatchId,
    pub target: StripeId,
    /// When it was asked, by the asker's monotonic clock.
    pub asked_us: u64,
}

impl ReopeningMessage {
    pub fn min_map_version(&self) -> Option<MapVersion> {
        match self {
            Self::Propose(proposal) => Some(proposal.base.1),
            Self::Voted(_) | Self::Unswitched(_) => None,
            Self::AskIfSwitched(question) => Some(question.batch.began),
            Self::Version(version) => Some(*version),
        }
    }
}
