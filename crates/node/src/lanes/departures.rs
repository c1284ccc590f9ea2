//! What a node remembers of the data lanes that have left it by plan, for the replies that still wait (journal/3550).
//!
//! A former owner can save its last writes only with the followers that it had, and only until it is fenced. But the
//! next owner's cut usually has them. So the former owner asks that one how far its writes have been saved.

use cluster::timeouts::REPLY_TIMEOUT;
use cluster::{ClusterMap, LaneId, MonoTime, NodeId, ProtocolVersion};
use stripe::{Cut, Incarnation, Position};

use super::flush::LaneEvent;
use super::held::HeldLane;
use super::table::LaneTable;
use super::txn::{GateState, ReplyGate};

/// The first cluster version in which every node answers an inquiry.
const INQUIRIES_SINCE: ProtocolVersion = ProtocolVersion(5);

/// The last generation of a lane that was moved, given back, or retired by a reshape.
pub(super) struct Departure {
    generation: u64,
    /// The latest position that may be acknowledged, if any may.
    saved: Option<Position>,
    /// The cut that the lane began with here, since its own former owner may have yet to ask.
    saved_cut: Option<Cut>,
    inquiry: Option<Inquiry>,
}

/// The wait for a later owner's word on the writes above [`Departure::saved`].
struct Inquiry {
    author: Incarnation,
    /// The nodes that have been seen to own the lane since. The first of them to choose a cut knows the answer.
    owners: Vec<NodeId>,
    until: MonoTime,
}

impl LaneTable {
    /// Notes how much a lane has saved, because it is leaving by plan. Call this before the lane is frozen, and again
    /// before it ends. A `successor` will be asked about the writes that are unsaved.
    pub fn note_departure(
        &mut self,
        id: LaneId,
        lane: &HeldLane,
        successor: Option<NodeId>,
        now: MonoTime,
    ) {
        let Some(data) = lane.data().filter(|it| it.has_clients()) else { return };
        let (generation, saved) = (data.generation, data.acknowledged());
        if let Some(known) = self.departures.get_mut(&id).filter(|it| it.generation == generation) {
            known.saved = known.saved.max(saved);
            return;
        }
        let inquiry = successor.filter(|_| !data.has_saved_everything()).map(|successor| Inquiry {
            author: Incarnation(lane.incarnation().0),
            owners: vec![successor],
            until: now + REPLY_TIMEOUT,
        });
        let saved_cut = data.saved_cut();
        self.departures.insert(id, Departure { generation, saved, saved_cut, inquiry });
    }

    /// The state of a gate by what is known of the departures alone.
    #[cold]
    pub(super) fn check_gate_of_ended(&self, gate: &ReplyGate) -> GateState {
        match self.departures.get(&gate.lane).filter(|it| it.generation == gate.generation) {
            Some(it) if Some(gate.position) <= it.saved => GateState::Open,
            Some(Departure { inquiry: Some(_), .. }) => GateState::Pending,
            _ => GateState::Failed,
        }
    }

    /// Ends the inquiries that are overdue, and returns whom to ask about which lane. Call it at each tick.
    pub fn poll_inquiries(&mut self, map: &ClusterMap, now: MonoTime) -> Vec<(NodeId, LaneId)> {
        let is_answered = map.settings.cluster_version >= INQUIRIES_SINCE;
        let mut questions = Vec::new();
        for (&id, departure) in &mut self.departures {
            if departure.inquiry.take_if(|it| (it.until <= now) || !is_answered).is_some() {
                self.events.push_back((id, LaneEvent::Progressed));
            }
            let Some(Inquiry { owners, .. }) = &mut departure.inquiry else { continue };
            let stripe = map.stripes.get(usize::from(id.stripe.0));
            let holder = stripe.and_then(|it| *it.places.get(usize::from(id.place))?);
            owners.extend(holder.map(|it| it.node).filter(|it| !owners.contains(it)));
            questions.extend(owners.iter().map(|&owner| (owner, id)));
        }
        questions
    }

    /// Gives up the inquiries, since this node may have been set back. Its positions could then be those of other writes.
    pub fn abandon_inquiries(&mut self) {
        self.departures.values_mut().for_each(|it| it.inquiry = None);
    }

    /// The saved cuts with which this node has lately taken the lane over.
    pub fn saved_cuts(&self, id: LaneId) -> impl Iterator<Item = Cut> + use<> {
        let present = self.data(id).and_then(|it| it.saved_cut());
        present.into_iter().chain(self.departures.get(&id).and_then(|it| it.saved_cut))
    }

    /// A later owner has saved `cut`. If this node is its author, that settles every write.
    pub fn handle_saved_cut(&mut self, id: LaneId, cut: Cut) {
        if let Some(departure) = self.departures.get_mut(&id)
            && departure.inquiry.take_if(|it| it.author == cut.author).is_some()
        {
            departure.saved = departure.saved.max(Some(cut.position));
            self.events.push_back((id, LaneEvent::Progressed));
        }
    }
}
