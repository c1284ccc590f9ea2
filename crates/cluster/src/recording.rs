//! The recorders that let a stripe save writes while one of its places can have no heir.
//!
//! If a zone of three is lost, the other two already have m places of every stripe, and can take no more. Each absent
//! place then gets two *recorders*, in different racks. A recorder follows the place's deltas from zeros and is never
//! filled, so it holds only what the absent holder has missed. That holder can come back with either of the two
//! (`journal/2550`).
//!
//! A recording that has ended can be copied, to make up for a copy that is gone. One with copies on m+1 hosts is *wide*:
//! no m failures can take it, so those hosts may have places of their own (`journal/5000`).

use serde::{Deserialize, Serialize};

use crate::{Holder, Layer, MapVersion, NodeId, Stripe, interned};

/// The most copies that a recording can have, which makes it wide under any code.
pub const MAX_RECORDING_COPIES: usize = 4;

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
    /// Each is added by a version of its own, since pages are named by the version that began them. Writes wait for all.
    pub recorders: Vec<Recorder>,
    /// Whether the place's stand-in holds new writes, so that it has none in flight when it loses the place.
    pub is_closing: bool,
    /// The version at which the recorders last went on with their frozen pages. It is their incarnation.
    #[serde(with = "wire::AddedField::<5>")]
    pub resumed_at: Option<MapVersion>,
    /// How many recorders the place is to have beyond two.
    #[serde(with = "wire::AddedField::<5>")]
    pub extra_recorders: u8,
}

/// One of the nodes that have a place's changes.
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
    /// The next copy, unless all others are lost.
    pub twin: Option<Recorder>,
    /// Whether no returning holder can have begun to take the layer in. While such a layer is its place's highest, its
    /// recorders may go on with it.
    #[serde(with = "wire::AddedField::<5>")]
    pub may_go_on: bool,
    /// See [`Recording::extra_recorders`].
    #[serde(with = "wire::AddedField::<5>")]
    pub extra_recorders: u8,
    /// The copies after the twin.
    #[serde(with = "wire::AddedField::<5>")]
    pub further_copies: [Option<Recorder>; MAX_RECORDING_COPIES - 2],
    /// The copy that is being made, which counts for nothing yet.
    #[serde(with = "wire::AddedField::<5>")]
    pub planned_copy: Option<PlannedCopy>,
}

/// A further copy of a recording that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedCopy {
    /// The node that makes the copy, and the version that began it.
    pub target: Recorder,
    /// The origin of the copy that is read. Copies differ in their unsaved deltas, so no other will do.
    #[serde(with = "interned::number")]
    pub source: MapVersion,
}

impl Recording {
    /// The first cluster version at which recorders may go on with a recording that has ended.
    pub const RESUMES_SINCE: crate::ProtocolVersion = crate::ProtocolVersion(5);
    /// The first cluster version at which a recording may be copied, or have more than two recorders.
    pub const COPIED_SINCE: crate::ProtocolVersion = crate::ProtocolVersion(5);

    /// Whether the place has all its recorders. Until then none is sent anything.
    pub fn is_complete(&self) -> bool {
        self.recorders.len() == 2 + usize::from(self.extra_recorders)
    }

    /// The layer that the recording leaves if it ends now.
    pub fn layer(&self) -> Option<Layer> {
        let Recorder { node, origin } = *self.recorders.first().filter(|_| self.is_complete())?;
        let recorded = RecordedLayer {
            began: origin,
            twin: None,
            may_go_on: true,
            extra_recorders: self.extra_recorders,
            further_copies: Default::default(),
            planned_copy: None,
        };
        let layer = Layer {
            place: self.place,
            node,
            incarnation: origin,
            origin,
            stand_in: false,
            may_resume: false,
            recorded: Some(recorded),
        };
        Some(layer.with_copies(self.recorders.iter().copied()))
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

impl Layer {
    /// Where each copy of the layer is, from the one that it names. Only a recording has several.
    pub fn keepers(self) -> impl Iterator<Item = Recorder> + Clone {
        let others =
            self.recorded.into_iter().flat_map(|it| [it.twin].into_iter().chain(it.further_copies));
        std::iter::once(Recorder { node: self.node, origin: self.origin }).chain(others.flatten())
    }

    /// The same layer with these copies, of which it names the first.
    pub fn with_copies(self, copies: impl IntoIterator<Item = Recorder>) -> Self {
        let mut copies = copies.into_iter().fuse();
        let Recorder { node, origin } = copies.next().expect("a layer has a copy");
        let recorded = self.recorded.map(|it| RecordedLayer {
            twin: copies.next(),
            further_copies: std::array::from_fn(|_| copies.next()),
            ..it
        });
        assert!(copies.next().is_none(), "a layer has no room for so many copies");
        let incarnation = if recorded.is_some() { origin } else { self.incarnation };
        Self { node, incarnation, origin, recorded, ..self }
    }

    /// The layer as each of its copies, of which a return needs any one.
    pub fn copies(self) -> impl Iterator<Item = Self> {
        let count = self.keepers().count();
        (0..count)
            .map(move |first| self.with_copies(self.keepers().cycle().skip(first).take(count)))
    }

    /// The layer with only the copies that are to be kept, unless that leaves none. It cannot go on without the others.
    pub fn keeping_copies(self, is_kept: impl Fn(Self) -> bool) -> Option<Self> {
        let kept = self.copies().filter(|&it| is_kept(it));
        let kept = Vec::from_iter(kept.map(|it| Recorder { node: it.node, origin: it.origin }));
        match kept.len() {
            0 => None,
            count if count == self.keepers().count() => Some(self),
            _ => Some(self.with_copies(kept).sealed()),
        }
    }

    /// The copy that is being made of this layer, if it is a recording.
    pub fn planned_copy(self) -> Option<PlannedCopy> {
        self.recorded?.planned_copy
    }

    /// The same layer with this copy under way, or with none.
    pub fn with_planned_copy(self, planned_copy: Option<PlannedCopy>) -> Self {
        Self { recorded: self.recorded.map(|it| RecordedLayer { planned_copy, ..it }), ..self }
    }

    /// The same layer, once a returning holder may have begun to take it in.
    pub fn sealed(self) -> Self {
        let recorded = self.recorded.map(|it| RecordedLayer { may_go_on: false, ..it });
        Self { may_resume: false, recorded, ..self }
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

    /// The copies that are being made, each with the layer that it is read from.
    pub fn planned_copies(&self) -> impl Iterator<Item = (Recorder, Layer)> + '_ {
        self.layers.iter().filter_map(|layer| {
            let PlannedCopy { target, source } = layer.planned_copy()?;
            Some((target, layer.copies().find(|it| it.origin == source)?))
        })
    }

    /// Whether the pages of this origin are a copy that is being made for `place`.
    pub fn has_planned_copy(&self, place: u8, origin: MapVersion) -> bool {
        self.layers_of(place).filter_map(Layer::planned_copy).any(|it| it.target.origin == origin)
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
