//! Work that has a stack of its own, and so can be suspended at any depth. It runs on its caller's thread, and only
//! when it is resumed, so it is as deterministic as a plain call.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr::NonNull;

use corosensei::stack::DefaultStack;
use corosensei::{CoroutineResult, Yielder};

/// As much as a node's own thread has. Only the pages that are used take memory.
const STACK_BYTES: usize = 8 << 20;

thread_local! {
    /// Invariant: this is set only while the body of that coroutine is the innermost that is running.
    static RUNNING: Cell<Option<NonNull<Yielder<(), ()>>>> = const { Cell::new(None) };
    /// How many [small steps](count_small_step) it has taken since it was resumed.
    static SMALL_STEPS: Cell<u32> = const { Cell::new(0) };
}

/// Dropping one that has not ended unwinds its stack.
pub struct Coroutine<T: 'static> {
    inner: corosensei::Coroutine<(), (), T>,
}

/// Clears [`RUNNING`] when a body returns or unwinds.
struct EndOfBody;

impl Drop for EndOfBody {
    fn drop(&mut self) {
        RUNNING.set(None);
    }
}

impl<T> Coroutine<T> {
    /// Nothing runs until it is resumed. Returns `None` if there is no memory for its stack.
    pub fn new(body: impl FnOnce() -> T + 'static) -> Option<Self> {
        let stack = DefaultStack::new(STACK_BYTES).ok()?;
        // The library copies only a small closure to the new stack.
        let body = Box::new(body);
        let inner = corosensei::Coroutine::with_stack(stack, |yielder, ()| {
            let _end = EndOfBody;
            RUNNING.set(Some(yielder.into()));
            body()
        });
        Some(Self { inner })
    }

    /// Runs the body until it calls [`suspend`], or returns what it gives at its end.
    pub fn resume(&mut self) -> Option<T> {
        assert!(RUNNING.get().is_none(), "coroutines do not nest");
        SMALL_STEPS.set(0);
        match self.inner.resume(()) {
            CoroutineResult::Yield(()) => None,
            CoroutineResult::Return(outcome) => Some(outcome),
        }
    }

    pub fn has_ended(&self) -> bool {
        self.inner.done()
    }
}

/// Returns from [`Coroutine::resume`], and goes on at the next.
///
/// # Panics
/// If no coroutine is running.
pub fn suspend() {
    let yielder = RUNNING.take().expect("only a coroutine suspends");
    // SAFETY: by the invariant of `RUNNING`, this code was called by the yielder's body, which has it on its stack.
    unsafe { yielder.as_ref() }.suspend(());
    RUNNING.set(Some(yielder));
}

/// Counts up to about 100 ns of work that has no meter at hand, and suspends the coroutine now and then, if one is
/// running.
#[inline]
pub fn count_small_step() {
    const STEPS_PER_SUSPENSION: u32 = 20_000;
    if RUNNING.get().is_some()
        && SMALL_STEPS.replace(SMALL_STEPS.get() + 1) >= STEPS_PER_SUSPENSION
        && !std::thread::panicking()
    {
        suspend();
    }
}
