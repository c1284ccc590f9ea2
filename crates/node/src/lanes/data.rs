//! A data lane with keys in it: when it may be written, and what its answers wait for.

use cluster::{Instant, LEASE, LEASE_MARGIN};
use keyspace::{Chores, Halt, Keyspace, Memory, Touch, Usage};
use probes::{Rare, Rule, keeps, reach};
use stripe::{Care, Draft, Obstacle, Owner, Port, Ticket, Transaction};

use super::unsaved::UnsavedKeys;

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
    /// It is a write, and those must wait for the lane's followers or for a lease to end.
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
    access: Access,
    unsaved: UnsavedKeys,
}

impl DataLane {
    pub fn new(owner: Owner, tenure: u64, now: Instant) -> Self {
        Self {
            owner,
            tenure,
            chores: Chores::default(),
            has_chores_due: false,
            usage: Usage::default(),
            since: now,
            leases_end: now + LEASE + LEASE_MARGIN,
            access: Access::Open,
            unsaved: UnsavedKeys::default(),
        }
    }

    /// An earlier owner may answer reads until its lease ends, and would miss a write made before
    /// then. Tells when that is, unless it is past. [outwait-lease]
    pub fn outwaits_until(&self, now: Instant) -> Option<Instant> {
        (!self.leases_are_over(now) && keeps(Rule::OutwaitLease)).then_some(self.leases_end)
    }

    pub fn leases_are_over(&self, now: Instant) -> bool {
        self.leases_end <= now || self.owner.was_handed_over()
    }

    pub fn is_halted(&self) -> bool {
        matches!(self.access, Access::Halting | Access::Halted)
    }

    /// Whether it is halted and still ours, with every unsaved write retracted.
    pub fn shows_only_saved(&self) -> bool {
        self.access == Access::Halted && self.owner.is_serving()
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
            self.unsaved.record(&[Touch::ChangedAll], self.owner.position());
        }
        done
    }

    pub fn forget_saved(&mut self) {
        self.unsaved.forget_up_to(self.owner.stable());
    }

    pub fn tidy(&mut self) {
        self.unsaved.tidy();
    }

    /// Runs `work` on the lane's keys, all or nothing.
    #[inline]
    pub fn transact(
        &mut self,
        terms: Terms,
        backlogged: bool,
        desk: &mut Desk,
        port: &mut dyn Port,
        work: impl FnOnce(&mut Keyspace<'_>) -> Result<(), Halt>,
    ) -> Result<Outcome, Denial> {
        if !self.owner.is_serving() {
            return Err(Denial::NotServing);
        }
        let outwaits = self.outwaits_until(terms.now).is_some();
        desk.touches.clear();
        let transaction = self.owner.begin(terms.care, &mut desk.draft, port);
        let mut memory = LaneMemory { transaction, touches: &mut desk.touches };
        match work(&mut Keyspace::new(&mut memory, terms.seed, terms.unix_ms)) {
            Ok(()) => {}
            Err(Halt::Absent) => return Err(Denial::Pending),
            Err(Halt::Full) => return Err(Denial::Full),
        }
        if !memory.transaction.has_changes() {
            drop(memory);
            let ticket = self.read_ticket(&desk.touches, terms.leased);
            return Ok(Outcome { ticket, wrote: false });
        }
        let LaneMemory { transaction, touches } = memory;
        let wrote =
            touches.iter().any(|touch| matches!(touch, Touch::Changed(_) | Touch::ChangedAll));
        match self.access {
            Access::Halting | Access::Halted => return Err(Denial::Unprotected),
            Access::ReadOnly if wrote => return Err(Denial::Unprotected),
            _ if outwaits || transaction.is_congested() => return Err(Denial::Congested),
            _ if backlogged => return Err(Denial::Backlogged),

            Access::Open | Access::ReadOnly => {}
        }
        let position = transaction.commit();
        self.unsaved.record(touches, position);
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

/// A transaction on coded bytes, as the keyspace sees it.
struct LaneMemory<'t> {
    transaction: Transaction<'t>,
    touches: &'t mut Vec<Touch>,
}

impl Memory for LaneMemory<'_> {
    fn length(&self) -> u32 {
        self.transaction.length()
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], Halt> {
        self.transaction.read(offset, length).map_err(halt)
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), Halt> {
        self.transaction.write(offset, bytes).map_err(halt)
    }

    fn resize(&mut self, length: u32) -> Result<(), Halt> {
        self.transaction.resize(length).map_err(halt)
    }

    fn touch(&mut self, touch: Touch) {
        self.touches.push(touch);
    }
}

fn halt(obstacle: Obstacle) -> Halt {
    match obstacle {
        Obstacle::Pending => Halt::Absent,
        Obstacle::Full => Halt::Full,
    }
}
