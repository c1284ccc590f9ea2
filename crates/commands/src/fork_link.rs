//! All that a long script's coroutine shares with the request that resumes it.
//!
//! The coroutine can reach nothing of the node. When it needs something, it leaves an [`Errand`] here and suspends.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use keyspace::{ForkSource, JournalBatch, TxnAbort};
use resp::{OwnedArgs, RespVersion};

use crate::coroutine;
use crate::failure::{CommandResult, exceed};

pub const TOO_LARGE_IN_FORK: &str = "ERR the script or transaction needed more than a twentieth of its node's memory \
                                     and 32 MiB (less on a node with under 512 MiB), or a reply of over 64 MiB, and was rolled back";

/// What the request must do before it resumes the coroutine.
pub enum Errand {
    /// Answer with these bytes of the snapshot.
    Fetch(Range<u32>),
    /// Answer with the reply to this command on subscriptions. It must publish nothing yet.
    Consult(OwnedArgs, RespVersion),
    /// Add a batch to the draft of the journal.
    Stage { batch: JournalBatch, has_grown: bool },
    /// Tell the observers that these keys are about to change.
    Announce(OwnedArgs),
}

/// What a long script holds memory for.
#[derive(Clone, Copy)]
pub enum Holder {
    /// The copy of the request, and the lane's snapshot.
    Request,
    Fork,
    Interpreter,
    /// The running command's scratch space.
    Command,
    /// The reply and the messages so far.
    Output,
}

pub struct ForkLink {
    stopwatch_us: fn() -> u64,
    /// The coroutine suspends once the stopwatch has passed this.
    slice_end_us: Cell<u64>,
    /// The time of day at which the latest slice began.
    now_us: Cell<u64>,
    /// The error with which the script must end, once there is one.
    stop: Cell<Option<&'static str>>,
    most_bytes: usize,
    held_bytes: [Cell<usize>; Holder::Output as usize + 1],
    /// The least time that Valkey would have taken for the work so far.
    reference_ns: Cell<u64>,
    pub errand: RefCell<Option<Errand>>,
    answer: Cell<Vec<u8>>,
}

impl ForkLink {
    pub fn new(stopwatch_us: fn() -> u64, most_bytes: usize) -> Self {
        Self {
            stopwatch_us,
            slice_end_us: Cell::new(0),
            now_us: Cell::new(0),
            stop: Cell::new(None),
            most_bytes,
            held_bytes: Default::default(),
            reference_ns: Cell::new(0),
            errand: RefCell::new(None),
            answer: Cell::default(),
        }
    }

    /// Lets the coroutine run for `length_us` from now.
    pub fn begin_slice(&self, length_us: u64) {
        self.slice_end_us.set((self.stopwatch_us)() + length_us);
    }

    pub fn set_now_us(&self, now_us: u64) {
        self.now_us.set(now_us);
    }

    pub fn now_us(&self) -> u64 {
        self.now_us.get()
    }

    /// Makes all further work fail with `error`, unless it has been stopped already. The coroutine must still be
    /// resumed until it has freed its memory.
    pub fn stop(&self, error: &'static str) {
        self.stop.update(|earlier| earlier.or(Some(error)));
    }

    pub fn check_stop(&self) -> CommandResult {
        self.stop.get().map_or(Ok(()), exceed)
    }

    pub fn set_held_bytes(&self, holder: Holder, bytes: usize) {
        self.held_bytes[holder as usize].set(bytes);
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.iter().map(Cell::get).sum()
    }

    pub fn add_reference_ns(&self, work_ns: u64) {
        self.reference_ns.update(|ns| ns + work_ns);
    }

    pub fn reference_us(&self) -> u64 {
        self.reference_ns.get() / 1000
    }

    /// Suspends the coroutine if its slice is over, and then fails if it must stop.
    pub fn check(&self) -> CommandResult {
        if self.held_bytes() > self.most_bytes {
            self.stop(TOO_LARGE_IN_FORK);
        }
        self.rest();
        self.check_stop()
    }

    /// Suspends the coroutine until `errand` has been run, and returns the answer.
    pub fn send(&self, errand: Errand) -> CommandResult<Vec<u8>> {
        self.check()?;
        *self.errand.borrow_mut() = Some(errand);
        coroutine::suspend();
        self.check_stop().map(|()| self.answer.take())
    }

    /// Ends the errand.
    pub fn answer(&self, answer: Vec<u8>) {
        *self.errand.borrow_mut() = None;
        self.answer.set(answer);
    }
}

/// The fork only has to give up, so any abort will do. The link knows the reason.
impl ForkSource for ForkLink {
    fn fetch(&self, offset: u32, length: u32) -> Result<Vec<u8>, TxnAbort> {
        self.send(Errand::Fetch(offset..offset.saturating_add(length))).map_err(|_| TxnAbort::Full)
    }

    fn report(&self, held_bytes: usize) -> Result<(), TxnAbort> {
        self.set_held_bytes(Holder::Fork, held_bytes);
        self.check().map_err(|_| TxnAbort::Full)
    }

    fn rest(&self) {
        if (self.stopwatch_us)() >= self.slice_end_us.get() {
            coroutine::suspend();
        }
    }
}
