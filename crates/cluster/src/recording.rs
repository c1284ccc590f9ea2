//! The recorders that let a stripe save writes while one of its places can have no heir.
//!
//! If a zone of three is lost, the other two already have m places of every stripe, and can take no more. Each absent
//! place then gets two *recorders*, in different racks. A recorder follows the place's deltas from zeros and is never
//! filled, so it holds only what the absent holder has missed. That holder can come back with either of the two
//! (`journal/2550`).

use serde::{Deserialize, Serialize};

use crate::{Holder, Layer, MapVersion, NodeId, Stripe, interned};

/// How much the recorders of absent places may hold. Writes are refused beyond that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordingLimit {
    /// As much as keeps the living nodes under the promised ratio of memory to data.
    #[default]
    Promise,
    /// As much as the nodes have room for. Writes then go on for several times as long, and for good in a cluster that
    /// is under a third full. It is not the default, because memory may reach 2.5 times the data. Choose it if the
    /// nodes' memory has no other use (`journal/2550`).
    Room,
    /// No place gets recorders.
    Nothing,
}

/// The recorders of one provisional place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    /// The place whose changes are recorded.
    pub place: u8,
    /// Up to two. Each is added by a version of its own, since pages are named by the version that began them.
    /// Writes wait for both.
    pub recorders: Vec<Recorder>,
    /// Whether the place's stand-in holds new writes, so that it has none in flight when it loses the place.
    pub is_closing: bool,
    /// The version at which both recorders last went on with their frozen pages. It is their incarnation.
    #[serde(with = "wire::AddedField::<5>")]
    pub resumed_at: Option<MapVersion>,
}

/// One of the two nodes that have a place's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorder {
    /// The node that was last known to have the pages.
    #[serde(with = "interned::number")]
    pub node: NodeId,
    /// The version that began those pages.
    #[serde(with = "interned::number")]
    pub origin: MapVersion,
}

/// What a layer adds if it is a recording that has ended. The layer itself names the copy that a return takes in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedLayer {
    /// The origin of the first recorder. It names the layer, whichever copy is taken in.
    #[serde(with = "interned::number")]
    pub began: MapVersion,
    /// The other copy, unless it is lost.
    pub twin: Option<Recorder>,
    /// Whether no returning holder can have begun to take the layer in. While such a layer is its place's highest, its
    /// recorders may go on with it.
    #[serde(with = "wire::AddedField::<5>")]
    pub may_go_on: bool,
}

impl Recording {
    /// The first cluster version at which recorders may go on with a recording that has ended.
    pub const RESUMES_SINCE: crate::ProtocolVersion = crate::ProtocolVersion(5);

    /// Both recorders, once the place has them. Until then neither is sent anything.
    pub fn pair(&self) -> Option<[Recorder; 2]> {
        self.recorders.as_slice().try_into().ok()
    }

    /// The layer that the recording leaves if it ends now.
    pub fn layer(&self) -> Option<Layer> {
        let [first, second] = self.pair()?;
        let recorded = RecordedLayer { began: first.origin, twin: Some(second), may_go_on: true };
        Some(first.layer(self.place, recorded))
    }

    /// Each recorder as a holder of the place, which is never whole.
    pub fn holders(&self) -> impl Iterator<Item = Holder> + '_ {
        self.recorders.iter().map(|&Recorder { node, origin }| Holder {
            node,
            incarnation: self.resumed_at.unwrap_or(origin),
            whole: false,
            stand_in: false,
            origin,
            has_resumed: self.resumed_at.is_some(),
        })
    }
}

impl Recorder {
    fn layer(self, place: u8, recorded: RecordedLayer) -> Layer {
        let Self { node, origin } = self;
        let recorded = Some(recorded);
        Layer {
            place,
            node,
            incarnation: origin,
            origin,
            stand_in: false,
            may_resume: false,
            recorded,
        }
    }
}

impl Layer {
    /// The same layer, to be taken in from its other copy.
    pub fn twin(self) -> Option<Self> {
        let recorded = self.recorded?;
        let this = Recorder { node: self.node, origin: self.origin };
        Some(recorded.twin?.layer(self.place, RecordedLayer { twin: Some(this), ..recorded }))
    }

    /// The layer as each of its copies, of which a return needs any one.
    pub fn copies(self) -> impl Iterator<Item = Self> {
        std::iter::once(self).chain(self.twin())
    }

    /// The same layer, once a returning holder may have begun to take it in.
    pub fn sealed(self) -> Self {
        let recorded = self.recorded.map(|it| RecordedLayer { may_go_on: false, ..it });
        Self { may_resume: false, recorded, ..self }
    }

    /// The layer with only the copy that it names.
    pub fn without_twin(self) -> Self {
        Self { recorded: self.recorded.map(|it| RecordedLayer { twin: None, ..it }), ..self }
    }
}

impl Stripe {
    /// The recording of a place, if one has begun and has yet to end.
    pub fn recording(&self, place: u8) -> Option<&Recording> {
        self.recordings.iter().find(|it| it.place == place)
    }

    /// Every recorder of such a recording, with its place.
    pub fn recorders(&self) -> impl Iterator<Item = (u8, Holder)> + '_ {
        let recordings = self.recordings.iter();
        recordings.flat_map(|it| it.holders().map(|holder| (it.place, holder)))
    }

    /// Every node that has a running lane of the stripe, with its place: the holders and the recorders.
    pub fn holders_and_recorders(&self) -> impl Iterator<Item = (u8, Holder)> + '_ {
        self.holders().chain(self.recorders())
    }

    /// Every copy of every layer.
    pub fn layer_copies(&self) -> impl Iterator<Item = Layer> + '_ {
        self.layers.iter().flat_map(|layer| layer.copies())
    }

    /// The provisional places that hold writes up for as long as their holders are away.
    pub fn unrecorded_places(&self) -> impl Iterator<Item = u8> + '_ {
        self.provisional_places().filter(|&place| self.recording(place).is_none())
    }

    /// Whether recorders have some of a place's saved writes, or may have.
    pub fn has_been_recorded(&self, place: u8) -> bool {
        self.recording(place).is_some() || self.layers_of(place).any(|it| it.recorded.is_some())
    }

    /// Whether a write to this data place can be saved, if need be with recorders.
    pub fn takes_writes(&self, place: u8) -> bool {
        let has_owner = self.places[usize::from(place)].is_some_and(|it| !it.stand_in);
        !self.halted
            && (has_owner || self.recording(place).is_some())
            && self.filled_count() == self.places.len()
            && self.unrecorded_places().all(|it| it < self.code.k)
    }

    /// Whether it can be saved with no recorder, and so however much of the lane it changes.
    pub fn takes_any_writes(&self, place: u8) -> bool {
        self.takes_writes(place)
            && self.recordings.iter().all(|it| it.place != place && it.place < self.code.k)
    }
}
