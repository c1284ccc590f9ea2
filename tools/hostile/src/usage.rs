//! Measuring the CPU time and the memory that a piece of code uses.

#![allow(unsafe_code, reason = "an allocator, and a call to the C library")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};

/// A turn that has used this much CPU time counts as a hang.
const HANG_TIMEOUT: Duration = Duration::from_secs(1);

/// Incremented at the start and the end of each turn, so it is odd during one.
static TURN_EDGES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static HEAP: Cell<HeapUse> = const { Cell::new(HeapUse { bytes: 0, peak_bytes: 0 }) };
}

/// The bytes that some code has allocated and not freed, and their peak.
#[derive(Clone, Copy, Default)]
pub struct HeapUse {
    pub bytes: isize,
    pub peak_bytes: isize,
}

impl HeapUse {
    /// Runs `work`, and counts its allocations here.
    pub fn count<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let outer = HEAP.replace(*self);
        let result = work();
        *self = HEAP.replace(outer);
        result
    }
}

/// The product's allocator, with a count of bytes. The script interpreter allocates through it too.
struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn note(change: isize) {
    let HeapUse { bytes, peak_bytes } = HEAP.get();
    HEAP.set(HeapUse { bytes: bytes + change, peak_bytes: peak_bytes.max(bytes + change) });
}

// SAFETY: every call goes to mimalloc unchanged, and `note` does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note(layout.size() as isize);
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        note(layout.size() as isize);
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        note(size as isize - layout.size() as isize);
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        note(-(layout.size() as isize));
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

/// What one turn of a node's loop used.
pub struct TurnCost {
    pub cpu_time: Duration,
    /// How far the turn raised the process's peak resident size. This includes what C or C++ code
    /// gets from `malloc`, which [`HeapUse`] does not.
    pub resident_bytes: u64,
}

pub fn measure_turn(turn: impl FnOnce()) -> TurnCost {
    let (resident_bytes, began) = (peak_resident_bytes(), thread_cpu_time());
    TURN_EDGES.fetch_add(1, Relaxed);
    turn();
    TURN_EDGES.fetch_add(1, Relaxed);
    let cpu_time = thread_cpu_time() - began;
    // The system's count is approximate, so even its peak can fall a little.
    TurnCost { cpu_time, resident_bytes: peak_resident_bytes().saturating_sub(resident_bytes) }
}

/// Starts a watchdog that exits the process if a turn does not end. Only one thread may take turns.
pub fn exit_on_hang() {
    thread::spawn(|| {
        let (mut edges, mut since) = (0, Duration::ZERO);
        loop {
            thread::sleep(HANG_TIMEOUT / 20);
            let (latest, now) = (TURN_EDGES.load(Relaxed), cpu_time(ClockId::ProcessCPUTime));
            if latest != edges {
                (edges, since) = (latest, now);
            } else if edges % 2 == 1 && now - since > HANG_TIMEOUT {
                eprintln!("a turn has not ended after {HANG_TIMEOUT:?} of CPU time");
                std::process::exit(1);
            }
        }
    });
}

pub fn thread_cpu_time() -> Duration {
    cpu_time(ClockId::ThreadCPUTime)
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

fn peak_resident_bytes() -> u64 {
    // SAFETY: zeros are a valid `rusage`, and the call only writes to it.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    usage.ru_maxrss as u64 * 1024
}
