//! The priority of the threads that do a node's background work.

use std::time::Duration;

/// With this, a thread still gets a quarter of a core that the node's own thread would fill.
const NICENESS: i32 = 5;
/// Linux lets a waking thread with a shorter slice preempt this one at once.
const SLICE: Duration = Duration::from_millis(20);

/// Has the calling thread give way to the node's own. `SCHED_IDLE` would do that too, but clients could then take
/// all of a repair's time, and the thread could hold one of the kernel's locks for as long.
#[allow(unsafe_code)]
pub fn give_way() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: 0,
        sched_nice: (rustix::process::getpriority_process(None).unwrap_or(0) + NICENESS).min(19),
        sched_priority: 0,
        sched_runtime: SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the attributes, which outlive the call. If it refuses, clients wait longer.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
