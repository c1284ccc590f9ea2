//! How an owner commits to something while its lane can save nothing.
//!
//! An absent holder may come back without the last deltas of a cut, or with more. A later owner's clock
//! may be slower. So before a reader is shown a cut that is not saved, or is told that a key has expired,
//! the owner has the lane's tail and the time of day kept by **witnesses**: the stripe's other holders.
//! A parity has the tail in its stream. The holder of another data lane keeps it in its log, where it
//! changes no page.
//!
//! Fewer than k places then lack them [witness-quorum], and every takeover asks k [ask-witnesses]. A new
//! holder is whole only once every owner has told it [whole-when-told].
//!
//! Each lane has its own floor. Wrong clocks may put it in the future, so once the keys that it hides
//! are deleted, the owner **releases** it in one more round.

use std::cmp::Reverse;

use probes::{RarePath, Rule, follows_rule, reach};

use super::{Owner, OwnerPhase};
use crate::message::{FloorRequest, TimeFloor, ToFollower, ToOwner};
use crate::{Contents, HolderId, LaneIo, LaneMessage, Position};

/// The owner's view of one other holder.
pub struct Witness {
    id: HolderId,
    is_whole: bool,
    told: Option<Testimony>,
    /// Whether it was last sent unsaved deltas, which it can drop once they are saved.
    has_deltas: bool,
    /// What it has last confirmed, and its floor then.
    confirmed: Option<(Testimony, u64)>,
    /// Whether it has yet to answer. It is sent nothing more meanwhile, or an absent one's queue would
    /// grow with every read.
    is_awaited: bool,
}

/// What a witness is asked to keep: the lane up to `position`, and the floor of one round.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Testimony {
    position: Position,
    round: u64,
}

/// What an owner has asked of its witnesses' floors.
#[derive(Default)]
pub struct FloorRounds {
    request: FloorRequest,
    /// The latest time asked for since the last release. Some witness may have gone that far.
    asked_ms: u64,
    releases: u16,
    is_releasing: bool,
}

impl Owner {
    /// The Unix time that the lane's clock must not be taken to be before. [obey-floor]
    #[inline]
    pub fn floor_ms(&self) -> u64 {
        self.witnessed_floor_ms(self.place)
    }

    /// The floor that this holder keeps for the data lane at `place`.
    #[inline]
    pub fn witnessed_floor_ms(&self, place: u8) -> u64 {
        self.log.floor(place).unix_ms
    }

    /// The highest floor that a later owner may find.
    #[inline]
    pub fn highest_floor_ms(&self) -> u64 {
        self.floor_ms().max(self.floor_rounds.asked_ms)
    }

    /// Begins a round, in which the witnesses raise their floors to `unix_ms`. None goes beyond its own
    /// clock, so that one wrong clock cannot hold the lane in the future.
    pub fn ask_for_floor(&mut self, unix_ms: u64) {
        let rounds = &mut self.floor_rounds;
        rounds.request = FloorRequest { round: rounds.request.round + 1, unix_ms };
        (rounds.asked_ms, rounds.is_releasing) = (rounds.asked_ms.max(unix_ms), false);
    }

    /// Goes on with that round. Once it is over, returns a time that no later owner will be before. Each
    /// will also begin with the lane as it is shown now.
    pub fn poll_floor(&mut self, io: &mut dyn LaneIo) -> Option<u64> {
        self.tell_witnesses(true, io);
        let floor_ms = self.witnessed_floor(self.shown())?.min(self.floor_rounds.request.unix_ms);
        let floor = self.own_floor(floor_ms.max(self.floor_ms()));
        self.log.keep_floor(self.place.into(), floor, &mut self.pages);
        Some(floor_ms)
    }

    /// Begins a round in which the witnesses forget the floor. The deletion of every key that it hides must
    /// be saved. The floor binds until the round is over, and stays if another round takes its place.
    pub fn begin_floor_release(&mut self) {
        self.ask_for_floor(0);
        self.floor_rounds.releases = self.floor_rounds.releases.saturating_add(1);
        self.floor_rounds.is_releasing = true;
    }

    /// Goes on with that round, and returns whether it is over. No later owner will then find the floor.
    pub fn poll_floor_release(&mut self, io: &mut dyn LaneIo) -> bool {
        self.tell_witnesses(true, io);
        let is_over =
            self.floor_rounds.is_releasing && self.witnessed_floor(Position::default()).is_some();
        if is_over {
            self.log.keep_floor(self.place.into(), self.own_floor(0), &mut self.pages);
            self.floor_rounds.asked_ms = 0;
        }
        is_over
    }

    fn own_floor(&self, unix_ms: u64) -> TimeFloor {
        TimeFloor { author: self.incarnation(), releases: self.floor_rounds.releases, unix_ms }
    }

    /// The highest floor that fewer than k places lack, along with the lane up to `position`.
    pub(super) fn witnessed_floor(&self, position: Position) -> Option<u64> {
        let round = self.floor_rounds.request.round;
        let floor_at = |id: HolderId| {
            if id == self.config.owner(self.place) || !follows_rule(Rule::WitnessQuorum) {
                return Some(u64::MAX);
            }
            let (kept, floor_ms) = self.witnesses.iter().find(|it| it.id == id)?.confirmed?;
            (kept.position >= position && kept.round == round).then_some(floor_ms)
        };
        // A holder that comes back takes in its heirs' logs, but not a stand-in's.
        let holders = self.config.holders().map(|it| it.id);
        let proper = holders.filter(|it| !self.config.provisional.contains(&it.place));
        let floor_of_place = |id: HolderId| {
            let incoming = self.config.incoming.filter(|it| it.place == id.place);
            floor_at(id).min(incoming.map_or(Some(u64::MAX), floor_at))
        };
        let mut floors = Vec::from_iter(proper.filter_map(floor_of_place));
        floors.sort_unstable_by_key(|&floor_ms| Reverse(floor_ms));
        floors.get(self.config.filled_count() - self.config.k()).copied()
    }

    /// Whether every other owner has told this holder what it must witness. [whole-when-told]
    pub fn is_told(&self) -> bool {
        self.log.is_told(Some(self.place))
    }

    /// Adds and removes witnesses to match the configuration. One that is catching up can hear nothing.
    pub(super) fn list_witnesses(&mut self) {
        let owners = (self.config.owners.iter())
            .filter(|it| it.id.place != self.place && it.contents != Contents::Returning);
        let parities = self.config.parities.iter().filter(|it| self.is_followed_by(it.id));
        let holders = owners.chain(parities).map(|it| (it.id, it.is_whole()));
        let listed = Vec::from_iter(holders.chain(self.config.incoming.map(|id| (id, false))));
        self.witnesses.retain(|witness| listed.iter().any(|&(id, _)| id == witness.id));
        for (id, is_whole) in listed {
            if self.witnesses.iter().all(|it| it.id != id) {
                let (told, has_deltas, confirmed, is_awaited) = (None, false, None, false);
                let witness = Witness { id, is_whole, told, has_deltas, confirmed, is_awaited };
                self.witnesses.push(witness);
            }
        }
    }

    /// Tells each witness once, and again if that `is_needed` or lets it drop deltas. A whole one is sent
    /// deltas only if they are needed, since most cuts are saved at once.
    pub(super) fn tell_witnesses(&mut self, is_needed: bool, io: &mut dyn LaneIo) {
        let FloorRounds { request, is_releasing, .. } = self.floor_rounds;
        let floor = self.own_floor(if is_releasing { 0 } else { self.floor_ms() });
        let present = Testimony { position: self.shown(), round: request.round };
        let has_deltas = self.stable() < present.position;
        for witness in self.witnesses.iter_mut().filter(|it| !it.is_awaited) {
            let may_drop = witness.has_deltas && !has_deltas;
            let is_due = match witness.told {
                None => is_needed || !has_deltas || !witness.is_whole,
                Some(told) => is_needed && told != present || may_drop,
            };
            if !is_due {
                continue;
            }
            let lacks_tail = self.followers.iter().all(|it| it.id != witness.id)
                && (may_drop || witness.told.is_none_or(|it| it.position < present.position));
            let tail = lacks_tail.then(|| self.log.stream(self.place).tail_to(present.position));
            witness.has_deltas = if lacks_tail { has_deltas } else { witness.has_deltas };
            (witness.told, witness.is_awaited) = (Some(present), true);
            let message = ToFollower::Witness { tail, floor, request };
            io.send(witness.id, &LaneMessage::ToFollower(message));
        }
    }

    pub(super) fn handle_witnessed(
        &mut self,
        from: HolderId,
        position: Position,
        round: u64,
        floor_ms: u64,
        io: &mut dyn LaneIo,
    ) {
        let Some(witness) = self.witnesses.iter_mut().find(|it| it.id == from) else { return };
        witness.confirmed = Some((Testimony { position, round }, floor_ms));
        witness.is_awaited = false;
        if let OwnerPhase::Confirming = self.phase {
            self.serve_if_confirmed(io);
        }
    }

    /// Handles a message from the owner of another lane. The map fences its predecessors here, since a
    /// message is read only under a map that is as new as its sender's.
    pub(super) fn handle_as_witness(
        &mut self,
        from: HolderId,
        message: ToFollower<'_>,
        io: &mut dyn LaneIo,
    ) {
        let is_holder = matches!(
            self.phase,
            OwnerPhase::Fencing(_) | OwnerPhase::Confirming | OwnerPhase::Serving
        );
        let is_owner = self.config.owners.iter().any(|it| it.id == from);
        if !is_holder || !is_owner || from.place == self.place {
            return;
        }
        let lane = usize::from(from.place);
        let reply = match message {
            ToFollower::Fence { epoch } => {
                let (tail, floor) = (self.log.stream(lane).tail(), self.log.floor(lane));
                ToOwner::Fenced { epoch, tail, floor }
            }
            ToFollower::Witness { tail, floor, request } => {
                if tail.as_ref().is_some_and(|it| !it.deltas.is_empty()) {
                    reach(RarePath::DeltasWitnessed);
                }
                self.log.keep_floor(lane, floor.raised(request, io.unix_ms()), &mut self.pages);
                self.log.witness(lane, tail, &mut self.pages);
                self.log.testify(lane, request)
            }
            _ => return,
        };
        io.send(from, &LaneMessage::ToOwner(reply));
    }
}
