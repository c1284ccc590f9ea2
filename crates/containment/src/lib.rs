//! Keeps a panic in work on values from ending a node.
//!
//! A node that dies of a value or of a request is followed by an heir, which gets the same value and the client's
//! retry. So such work runs within [`contain`], and whoever calls that rolls it back after a panic. The stripe
//! protocol has nothing to roll back to, and parity does cover its node's death. So it runs within [`exempt`], where
//! a panic ends the process as it does anywhere else (`journal/1201`).

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

/// The work has panicked, and has been unwound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Panicked;

thread_local! {
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
    /// Whether the innermost region is one of [`contain`]. Unwinding leaves this as it was at the panic.
    static IS_INSIDE: Cell<bool> = const { Cell::new(false) };
    static PANIC_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Has this thread contain panics from now on, or not. A node's thread does. Tests and the simulator do not, unless
/// they have planted a panic, so that every other one fails them.
pub fn set_enabled(is_enabled: bool) {
    IS_ENABLED.set(is_enabled);
}

/// Runs `work`, and catches its panic. All that `work` may have changed must then be rolled back or dropped.
#[inline(always)]
pub fn contain<T>(work: impl FnOnce() -> T) -> Result<T, Panicked> {
    let was_inside = IS_INSIDE.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(work)).map_err(count_or_resume);
    IS_INSIDE.set(was_inside);
    outcome
}

/// Like [`contain`], on any thread. It is for `work` that only reads bytes which are expected to be malformed.
pub fn contain_always<T>(work: impl FnOnce() -> T) -> Result<T, Panicked> {
    let was_enabled = IS_ENABLED.replace(true);
    let outcome = contain(work);
    IS_ENABLED.set(was_enabled);
    outcome
}

#[cold]
fn count_or_resume(payload: Box<dyn std::any::Any + Send>) -> Panicked {
    if !is_active() {
        IS_INSIDE.set(false);
        panic::resume_unwind(payload);
    }
    PANIC_COUNT.set(PANIC_COUNT.get() + 1);
    Panicked
}

/// Runs `work`, whose panic no outer [`contain`] catches.
#[inline(always)]
pub fn exempt<T>(work: impl FnOnce() -> T) -> T {
    let was_inside = IS_INSIDE.replace(false);
    let outcome = work();
    IS_INSIDE.set(was_inside);
    outcome
}

/// Whether a panic here and now would be caught. A panic hook must then let it unwind.
pub fn is_active() -> bool {
    IS_ENABLED.get() && IS_INSIDE.get()
}

/// How many panics this thread has caught.
pub fn panic_count() -> u64 {
    PANIC_COUNT.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fail() {
        panic!("planted");
    }

    #[test]
    fn the_innermost_region_decides() {
        set_enabled(true);
        assert_eq!(contain(fail), Err(Panicked));
        assert_eq!(contain(|| exempt(|| contain(fail))), Ok(Err(Panicked)));
        assert!(panic::catch_unwind(|| contain(|| contain(|| exempt(fail)))).is_err());
        assert_eq!((panic_count(), is_active()), (2, false));
    }

    #[test]
    fn nothing_is_caught_on_other_threads() {
        assert!(panic::catch_unwind(|| contain(fail)).is_err());
    }
}
