//! The one gate to a key. It knows all that can hold one: a long script's lock on the slot, its journal, and the locks
//! and watches on the key itself.
//!
//! - **A request** reaches each key through [`TypedKeyspace`](crate::typed_keyspace::TypedKeyspace), which asks
//!   [`admit`]. So it does not matter which slot the request has named: an import's names one, and goes over many.
//! - **Eviction** asks [`is_held`], and passes such a key over.
//! - **Expiry** reclaims nothing that a script has seen alive, by the time of its [snapshot](keyspace::Snapshot).
//! - **A reshape** copies a journal as the key that it is, and logs each of its steps.
//!
//! A look-up may reclaim a key that the script has prolonged, so reads must pass the gate as writes do. Writes also
//! wait for the locks and claims on single keys, in [`TxnObservers::record_write`] and `CommandTxn::run_as`.

use cluster::HashSlot;
use keyspace::{Keyspace, TxnAbort};
use probes::{Rule, follows_rule};

use crate::failure::{CommandFailure, CommandResult};
use crate::observers::TxnObservers;
use crate::slot::slot_of;

/// Whether a transaction that begins now may meet a slot that is held. If not, it need not ask for each key.
#[inline]
pub fn is_needed(observers: &TxnObservers, space: &Keyspace<'_>) -> bool {
    observers.long.has_contested_slots() || space.has_journal()
}

/// Stops the running request unless it may use `key`. It then waits in line, and runs again. [gate-every-key]
#[cold]
pub fn admit(observers: &mut TxnObservers, space: &Keyspace<'_>, key: &[u8]) -> CommandResult {
    let slot = slot_of(key);
    if !follows_rule(Rule::GateEveryKey) {
        Ok(())
    } else if !observers.long.admit_to_slot(slot) {
        Err(CommandFailure::Yield)
    } else if space.journal_slot() == Some(slot.0) && follows_rule(Rule::JournalHoldsSlot) {
        Err(TxnAbort::Busy.into())
    } else {
        Ok(())
    }
}

/// Whether a long script or its journal has `slot`, or some request still waits for it.
pub fn is_slot_held(observers: &mut TxnObservers, space: &Keyspace<'_>, slot: HashSlot) -> bool {
    space.journal_slot() == Some(slot.0) || observers.long.lock_of(slot).is_some()
}

/// Whether a long script or its journal has the slot of `key`, or some request has locked the key, watches it or is blocked
/// on it. Requests that only wait for the slot do not count, since they may be waiting for room.
pub fn is_held(observers: &mut TxnObservers, space: &Keyspace<'_>, key: &[u8]) -> bool {
    let TxnObservers { long, watches, .. } = observers;
    let mut is_slot_taken = |slot: HashSlot| {
        space.journal_slot() == Some(slot.0)
            || long.lock_of(slot).is_some_and(|lock| long.locks.is_locked(lock))
    };
    watches.contains(key) || is_slot_taken(slot_of(key))
}
