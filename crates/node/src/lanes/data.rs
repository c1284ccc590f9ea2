//! A data lane with keys in it: when it may be written, and what its answers wait for.

use std::time::Duration;

use cluster::{Instant, LEASE, LEASE_MARGIN};
use commands::Work;
use keyspace::{Chart, Chores, Touch, Usage};
use probes::{Rare, Rule, keeps, reach};
use stripe::{Care, Draft, Owner, Port, Ticket};

use super::memory::LaneMemory;
use super::port::LanePort;
use super::unsaved::UnsavedKeys;

/// Looking back undoes and redoes all that is unsaved. A lane does so much of that in a period, and
/// then its reads wait. Else a hot key's reads would slow its writes, and so have ever more to undo.
const LOOK_BACK_BYTES: usize = 32 << 10;
const LOOK_BACK_PERIOD: Duration = Duration::from_millis(1);

/// What the map allows a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Open,
    /// A write would have less protection than promised. Only expiry goes on.
    ReadOnly,
    /// No write can be saved, and the unsaved ones have yet to be retracted.
    Halting,
    /// No write can be saved. The lane shows only what is.
    Halted,
}

/// Why a transaction was rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// The lane is not here, or is not serving.
    NotServing,
    /// Pages or room are on their way.
    Pending,
    /// An earlier owner may be answering reads until then.
    TooSoon(Instant),
    /// It is a write, and those must wait for the lane's followers.
    Congested,
    /// It is a write, and the node's links are full.
    Backlogged,
    Full,
    /// It is a write, and the stripe is short of lanes.
    Unprotected,
}

/// What came of a transaction.
#[derive(Clone, Copy)]
pub struct Outcome {
    pub ticket: Ticket,
    /// Whether it changed a key in a way that a client could tell.
    pub wrote: bool,
}

/// What a transaction runs under.
#[derive(Clone, Copy)]
pub struct Terms {
    pub now: Instant,
    pub unix_ms: u64,
    pub seed: u64,
    pub care: Care,
    /// Whether a read needs no confirming.
    pub leased: bool,
    /// Whether a read may show what is saved, rather than wait for a later write to be.
    pub may_look_back: bool,
}

/// Working space for transactions, shared by all lanes.
#[derive(Default)]
pub struct Desk {
    pub draft: Draft,
    pub touches: Vec<Touch>,
}

pub struct DataLane {
    pub owner: Owner,
    /// Changes whenever answers that are waiting can no longer be given.
    pub tenure: u64,
    pub chores: Chores,
    /// Whether it is in the queue for chores.
    pub has_chores_due: bool,
    /// As last read.
    pub usage: Usage,
    /// When the lane came here, or, once it is retiring, when it began to.
    pub since: Instant,
    /// When every earlier owner's lease will have run out.
    leases_end: Instant,
    /// For how long after a write a read may look back past it.
    look_back: Duration,
    /// When the present period of looking back ends, and how much it has undone.
    looked_back: (Instant, usize),
    /// When no earlier owner can be looking back any more. Known once the lane serves.
    reads_from: Option<Instant>,
    access: Access,
    chart: Chart,
    unsaved: UnsavedKeys,
}

impl DataLane {
    pub fn new(owner: Owner, tenure: u64, look_back: Duration, now: Instant) -> Self {
        Self {
            owner,
            tenure,
            chores: Chores::default(),
            has_chores_due: false,
            usage: Usage::default(),
            since: now,
            leases_end: now + LEASE + LEASE_MARGIN,
            look_back,
            looked_back: (now, 0),
            reads_from: None,
            access: Access::Open,
            chart: Chart::default(),
            unsaved: UnsavedKeys::default(),
        }
    }

    /// The lane has had no earlier owner, so there is no lease to outwait.
    pub fn founding(self) -> Self {
        Self { leases_end: self.since, ..self }
    }

    /// An earlier owner may answer reads until its lease ends, and would miss a write made before
    /// then. [outwait-lease]
    pub fn leases_are_over(&self, now: Instant) -> bool {
        self.leases_end <= now || self.owner.was_handed_over()
    }

    pub fn lacks_pages(&self) -> bool {
        self.owner.is_serving() && !self.owner.is_whole()
    }

    pub fn is_halted(&self) -> bool {
        matches!(self.access, Access::Halting | Access::Halted)
    }

    /// Whether it is still ours, and all that an answer saw is saved.
    pub fn shows_saved(&self, ticket: Ticket) -> bool {
        self.owner.is_serving() && ticket.position <= self.owner.stable()
    }

    /// Takes what the map now allows, and tells whether answers that are waiting must fail: they
    /// would be retracted, or saved by too few.
    pub fn set_access(&mut self, access: Access, port: &mut dyn Port) -> bool {
        let before = self.access;
        if !(access == Access::Halting && self.is_halted()) {
            self.access = access;
        }
        let weakened = self.access != before && self.access != Access::Open;
        self.finish_halting(port) || weakened
    }

    /// Retracts what is unsaved, if that is due and can be done, and tells whether it did.
    pub fn finish_halting(&mut self, port: &mut dyn Port) -> bool {
        let done =
            self.access == Access::Halting && self.owner.is_serving() && self.owner.retract(port);
        if done {
            self.access = Access::Halted;
            // It shows the room that the retracted writes took and left. [forget-chart]
            if keeps(Rule::ForgetChart) {
                self.chart = Chart::default();
            }
            self.unsaved.record_all(self.owner.position());
        }
        done
    }

    pub fn forget_saved(&mut self) {
        self.unsaved.forget_up_to(self.owner.stable());
    }

    pub fn tidy(&mut self) {
        self.unsaved.tidy();
    }

    /// An earlier owner may look back past a write that the cut has kept, but only just after it
    /// was sent, which was before the cut. Tells when that is over. [outwait-look-back]
    pub fn reads_from(&mut self, now: Instant) -> Option<Instant> {
        if self.reads_from.is_none() && self.owner.is_serving() {
            let waits = !self.leases_are_over(now) && keeps(Rule::OutwaitLookBack);
            self.reads_from = Some(if waits { now + self.look_back * 6 / 5 } else { now });
        }
        self.reads_from
    }

    /// Runs `work` on the lane's keys, all or nothing.
    #[inline]
    pub fn transact(
        &mut self,
        terms: Terms,
        desk: &mut Desk,
        port: &mut LanePort<'_>,
        work: Work<'_>,
    ) -> Result<Outcome, Denial> {
        match self.reads_from(terms.now).filter(|_| self.owner.is_serving()) {
            None => return Err(Denial::NotServing),
            Some(from) if terms.now < from => return Err(Denial::TooSoon(from)),
            Some(_) => {}
        }
        let position = self.owner.position();
        let outcome = self.run(terms, desk, port, work)?;
        let waits_for_others =
            (self.owner.stable().0 + 1..=position.0).contains(&outcome.ticket.position.0);
        if !waits_for_others
            || !self.may_look_back(terms, desk)
            || !self.affords_look_back(terms.now)
        {
            return Ok(outcome);
        }
        let mut past = Chart::default();
        let mut memory = LaneMemory::begin(&mut self.owner, &mut past, terms, desk, port);
        memory.transaction.look_back();
        let ran = memory.run(terms, work).is_ok();
        if ran && !memory.transaction.has_changes() && only_reads(memory.touches) {
            reach(Rare::LookedBack);
            return Ok(Outcome { ticket: Ticket::default(), wrote: false });
        }
        drop(memory);
        self.run(terms, desk, port, work)
    }

    /// Why a write that ran now would have to wait for the followers, if it would.
    pub fn congestion(&self, port: &mut LanePort<'_>) -> Option<Denial> {
        if self.access != Access::Open || !self.owner.is_serving() {
            None
        } else if self.owner.is_congested(port) {
            Some(Denial::Congested)
        } else {
            port.peers.is_backlogged().then_some(Denial::Backlogged)
        }
    }

    /// Runs `work` and rolls it back, so that the pages that it lacks are sent for.
    pub fn rehearse(
        &mut self,
        terms: Terms,
        desk: &mut Desk,
        port: &mut LanePort<'_>,
        work: Work<'_>,
    ) -> Result<(), Denial> {
        LaneMemory::begin(&mut self.owner, &mut self.chart, terms, desk, port).run(terms, work)
    }

    /// Whether the transaction that has just run was a read that could be ordered before the
    /// unsaved writes instead. Nobody has been told of those, so it may be, as long as no later
    /// owner is showing them.
    fn may_look_back(&self, terms: Terms, desk: &Desk) -> bool {
        let is_fresh = |since| terms.now - since < self.look_back;
        terms.may_look_back
            && terms.leased
            && only_reads(&desk.touches)
            && self.unsaved.unsaved_since(self.owner.stable()).is_some_and(is_fresh)
    }

    /// Counts one more look back, if this period has room for it.
    fn affords_look_back(&mut self, now: Instant) -> bool {
        if self.looked_back.0 <= now {
            self.looked_back = (now + LOOK_BACK_PERIOD, 0);
        }
        self.looked_back.1 += self.owner.unsaved_bytes();
        self.looked_back.1 <= LOOK_BACK_BYTES
    }

    #[inline]
    fn run(
        &mut self,
        terms: Terms,
        desk: &mut Desk,
        port: &mut LanePort<'_>,
        work: Work<'_>,
    ) -> Result<Outcome, Denial> {
        let outwaits = !self.leases_are_over(terms.now) && keeps(Rule::OutwaitLease);
        let backlogged = port.peers.is_backlogged();
        let mut memory = LaneMemory::begin(&mut self.owner, &mut self.chart, terms, desk, port);
        memory.run(terms, work)?;
        if !memory.transaction.has_changes() {
            drop(memory);
            self.chart.commit();
            let ticket = self.read_ticket(&desk.touches, terms.leased);
            return Ok(Outcome { ticket, wrote: false });
        }

        let LaneMemory { transaction, chart, touches } = memory;
        let wrote = touches.iter().any(|it| matches!(it, Touch::Changed(_) | Touch::ChangedAll));
        match self.access {
            Access::Halting | Access::Halted => return Err(Denial::Unprotected),
            Access::ReadOnly if wrote => return Err(Denial::Unprotected),
            _ if outwaits => return Err(Denial::TooSoon(self.leases_end)),
            _ if transaction.is_congested() => return Err(Denial::Congested),
            _ if backlogged && wrote => return Err(Denial::Backlogged),
            Access::Open | Access::ReadOnly => {}
        }
        chart.commit();
        let position = transaction.commit();
        self.unsaved.record(touches, position, terms.now);
        Ok(Outcome { ticket: Ticket { position, round: 0 }, wrote })
    }

    /// A read waits for the unsaved writes that it saw [read-waits], and with no lease for proof
    /// that this is still the owner [read-confirmed].
    #[inline]
    fn read_ticket(&mut self, touches: &[Touch], leased: bool) -> Ticket {
        let mut ticket = Ticket::default();
        let shows_unsaved =
            self.owner.stable() < self.owner.position() && self.access != Access::Halted;
        if shows_unsaved && keeps(Rule::ReadWaits) {
            ticket.position = self.unsaved.seen_by(touches);
        }
        if !leased && keeps(Rule::ReadConfirmed) {
            reach(Rare::ReadConfirmed);
            ticket.round = self.owner.confirm();
        }
        ticket
    }
}

/// A write that leaves the same bytes is still a write: it breaks a watch.
fn only_reads(touches: &[Touch]) -> bool {
    touches.iter().all(|touch| matches!(touch, Touch::Read(_)))
}
