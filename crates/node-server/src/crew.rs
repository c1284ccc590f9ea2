//! Threads that read and write clients' sockets for the event loop, in batches.
//!
//! A *job* is one read or one write, with its encryption. It takes the connection's channel along, so no
//! state is shared. The threads start with the first job at the latest, and sleep while there is none.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, unbounded};
use mio::{Token, Waker};

use crate::channel::{ConnError, ScratchBuffers, SocketChannel};
use crate::exit_helpers;

/// The most that one batch reads and writes together.
pub const BATCH_BYTES: usize = 64 << 10;
/// A shorter read would cost a system call for a part of an ordinary request.
const MIN_READ_BYTES: usize = 4 << 10;

/// How far ahead of its output a batch's buffer is prefetched.
const WRITE_AHEAD_BYTES: usize = 2 << 10;

/// How a crew works.
#[derive(Clone, Copy)]
pub struct CrewPlan {
    /// The start of its threads' names.
    pub name: &'static str,
    pub threads: usize,
    pub jobs_per_batch: usize,
    /// Whether its threads give way to the event loops of the host's nodes.
    pub gives_way: bool,
}

/// Wakes the event loop, with no system call unless it sleeps.
pub struct Doorbell {
    is_asleep: AtomicBool,
    waker: Arc<Waker>,
}

impl Doorbell {
    pub fn new(waker: Arc<Waker>) -> Arc<Self> {
        Arc::new(Self { is_asleep: AtomicBool::new(false), waker })
    }

    /// The event loop sets this, then looks for finished batches, and only then sleeps. A thread finishes
    /// its batch and then rings. So one of the two always sees the other.
    pub fn set_asleep(&self, is_asleep: bool) {
        self.is_asleep.store(is_asleep, SeqCst);
    }

    fn ring(&self) {
        if self.is_asleep.load(SeqCst) && self.is_asleep.swap(false, SeqCst) {
            self.waker.wake().expect("the poller is open");
        }
    }
}

/// One read or write.
pub struct Job {
    pub token: Token,
    pub channel: SocketChannel,
    pub work: Work,
    pub error: Option<ConnError>,
}

/// What a job is to do, or has done. `start` is an offset in the bytes of its batch.
#[derive(Clone, Copy)]
pub enum Work {
    Read { limit: usize, start: usize, length: usize },
    Write { start: usize, length: usize, taken: usize },
}

/// Jobs that travel together, and their bytes.
#[derive(Default)]
pub struct Batch {
    pub jobs: Vec<Job>,
    pub bytes: Vec<u8>,
    /// About how much its reads will bring.
    expected_bytes: usize,
    /// How much of `bytes` is for its writes. That comes first.
    output_bytes: usize,
    /// How long a thread of the crew took over it.
    took: Duration,
}

/// The event loop's end of some threads.
pub struct Crew {
    plan: CrewPlan,
    doorbell: Arc<Doorbell>,
    started_threads: usize,
    todo: (Sender<Batch>, Receiver<Batch>),
    done: (Sender<Batch>, Receiver<Batch>),
    /// The batch that is being filled.
    open: Batch,
    /// Empty batches, the warmest last.
    spare: Vec<Batch>,
    /// How many batches have been posted, and have yet to be given back to [`Self::recycle`].
    out: usize,
    busy: Duration,
}

impl Crew {
    pub fn new(plan: CrewPlan, doorbell: Arc<Doorbell>) -> Self {
        Self {
            plan,
            doorbell,
            started_threads: 0,
            todo: unbounded(),
            done: unbounded(),
            open: Batch::default(),
            spare: Vec::new(),
            out: 0,
            busy: Duration::ZERO,
        }
    }

    pub fn threads(&self) -> usize {
        self.plan.threads
    }

    /// How many batches are away. The caller bounds that, and with it the crew's memory.
    #[inline]
    pub fn batches_out(&self) -> usize {
        self.out
    }

    /// How many batches no thread has begun.
    pub fn batches_waiting(&self) -> usize {
        self.todo.1.len()
    }

    /// Adds a read of up to `limit` bytes, which is likely to bring `expected_bytes`.
    #[inline]
    pub fn read(
        &mut self,
        token: Token,
        channel: SocketChannel,
        limit: usize,
        expected_bytes: usize,
    ) {
        self.make_room(expected_bytes);
        self.open.expected_bytes += expected_bytes;
        self.add(token, channel, Work::Read { limit, start: 0, length: 0 });
    }

    /// Adds a write of `output`, which must fit in a batch.
    #[inline]
    pub fn write(&mut self, token: Token, channel: SocketChannel, output: &[u8]) {
        let length = output.len();
        assert!(length <= BATCH_BYTES);
        self.make_room(length);
        let start = self.open.bytes.len();
        self.open.append(output);
        self.open.output_bytes += length;
        let end = self.open.bytes.as_ptr_range().end;
        prefetch_for_writing(
            end.wrapping_add(WRITE_AHEAD_BYTES.saturating_sub(length)),
            length.min(WRITE_AHEAD_BYTES),
        );
        self.add(token, channel, Work::Write { start, length, taken: 0 });
    }

    /// Sends off the jobs that have been added.
    pub fn post(&mut self) {
        if self.open.jobs.is_empty() {
            return;
        }
        let mut batch = std::mem::replace(&mut self.open, self.spare.pop().unwrap_or_default());
        prefetch_for_writing(self.open.jobs.as_ptr(), self.open.jobs.capacity() * size_of::<Job>());
        prefetch_for_writing(
            self.open.bytes.as_ptr(),
            self.open.bytes.capacity().min(WRITE_AHEAD_BYTES),
        );
        self.out += 1;
        self.start_threads();
        if self.started_threads == 0 {
            batch.run(&mut ScratchBuffers::new(BATCH_BYTES));
            return send(&self.done.0, batch);
        }
        send(&self.todo.0, batch);
    }

    /// Runs a batch that no thread has begun, on this one.
    pub fn help(&mut self, scratch: &mut ScratchBuffers) {
        if let Ok(mut batch) = self.todo.1.try_recv() {
            batch.run(scratch);
            send(&self.done.0, batch);
        }
    }

    #[inline]
    pub fn has_finished(&self) -> bool {
        self.out > 0 && !self.done.1.is_empty()
    }

    /// The next batch that is done. Empty its jobs, and pass it to [`Self::recycle`].
    #[inline]
    pub fn poll_finished(&mut self) -> Option<Batch> {
        (self.out > 0).then(|| self.done.1.try_recv().ok())?
    }

    pub fn recycle(&mut self, mut batch: Batch) {
        assert!(batch.jobs.is_empty(), "every channel goes back to its connection");
        self.out -= 1;
        self.busy += std::mem::take(&mut batch.took);
        batch.bytes.clear();
        batch.expected_bytes = 0;
        batch.output_bytes = 0;
        self.spare.push(batch);
    }

    /// How long the threads have worked since the last call, all together.
    pub fn take_busy_time(&mut self) -> Duration {
        std::mem::take(&mut self.busy)
    }

    /// Frees the batches that are not in use.
    pub fn shrink(&mut self) {
        self.spare = Vec::new();
    }

    /// The memory of the batches, and of the threads' own buffers. A batch that is away counts as full.
    pub fn buffer_bytes(&self) -> usize {
        let here = self.spare.iter().chain([&self.open]).map(|batch| batch.bytes.capacity());
        here.sum::<usize>() + (self.out + 2 * self.started_threads) * BATCH_BYTES
    }

    #[inline]
    fn make_room(&mut self, bytes: usize) {
        if self.open.bytes.len() + self.open.expected_bytes + bytes > BATCH_BYTES {
            self.post();
        }
    }

    #[inline]
    fn add(&mut self, token: Token, channel: SocketChannel, work: Work) {
        self.open.jobs.push(Job { token, channel, work, error: None });
        if self.open.jobs.len() == self.plan.jobs_per_batch {
            self.post();
        }
    }

    /// If the system allows fewer threads than the plan has, the crew makes do with those.
    #[inline]
    pub fn start_threads(&mut self) {
        while self.started_threads < self.plan.threads {
            // These threads share the sockets, and would keep a killed node's open while one of them frees
            // its memory.
            exit_helpers::leave_memory_to_a_child();
            let (todo, done) = (self.todo.1.clone(), self.done.0.clone());
            let doorbell = self.doorbell.clone();
            let name = format!("{}-{}", self.plan.name, self.started_threads);
            let gives_way = self.plan.gives_way;
            let work = move || {
                if gives_way {
                    runtime::process::lower_thread_priority();
                }
                work(&todo, &done, &doorbell);
            };
            match std::thread::Builder::new().name(name).spawn(work) {
                Ok(_) => self.started_threads += 1,
                Err(error) => {
                    tracing::warn!("cannot start a thread for {}: {error}", self.plan.name);
                    self.plan.threads = self.started_threads;
                }
            }
        }
    }
}

fn send(queue: &Sender<Batch>, batch: Batch) {
    // This fails only once the event loop is gone, which has then no connection left to use a socket.
    let _ = queue.send(batch);
}

/// One thread's loop, which ends with its crew.
fn work(todo: &Receiver<Batch>, done: &Sender<Batch>, doorbell: &Doorbell) {
    let mut scratch = ScratchBuffers::new(BATCH_BYTES);
    for mut batch in todo {
        let began = Instant::now();
        batch.run(&mut scratch);
        batch.took = began.elapsed();
        send(done, batch);
        doorbell.ring();
    }
}

/// Asks for the cache lines from `start` on, to write them. Another core has read them last, and a store
/// would wait for each in turn.
#[inline]
#[allow(unsafe_code)]
fn prefetch_for_writing<T>(start: *const T, bytes: usize) {
    for line in (start.addr()..start.addr() + bytes).step_by(64) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch of any address does nothing wrong, and a processor that lacks this one skips it.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) line, options(nostack, preserves_flags));
        }
        let _ = line;
    }
}

impl Batch {
    /// What the batch's reads have brought.
    pub fn input(&self) -> &[u8] {
        &self.bytes[self.output_bytes..]
    }

    fn run(&mut self, scratch: &mut ScratchBuffers) {
        let mut jobs = std::mem::take(&mut self.jobs);
        for job in &mut jobs {
            job.error = self.run_job(&mut job.channel, &mut job.work, scratch).err();
        }
        self.jobs = jobs;
    }

    #[inline]
    fn run_job(
        &mut self,
        channel: &mut SocketChannel,
        work: &mut Work,
        scratch: &mut ScratchBuffers,
    ) -> Result<(), ConnError> {
        match work {
            Work::Read { limit, start, length } => {
                // A read that finds the batch full is left undone. Its channel comes back readable.
                let room = BATCH_BYTES.saturating_sub(self.bytes.len());
                if room >= MIN_READ_BYTES {
                    let input = channel.receive(scratch, room.min(*limit))?;
                    *start = self.bytes.len();
                    *length = input.len();
                    self.append(input);
                }
            }
            Work::Write { start, length, taken } => {
                while taken < length {
                    match channel.send(&self.bytes[*start..][*taken..*length], scratch)? {
                        0 => break,
                        more => *taken += more,
                    }
                }
            }
        }
        Ok(())
    }

    /// Grows the buffer by doubling only as far as a batch needs.
    #[inline]
    fn append(&mut self, bytes: &[u8]) {
        let needed = self.bytes.len() + bytes.len();
        if needed > self.bytes.capacity() {
            let capacity = needed.next_power_of_two().min(BATCH_BYTES).max(needed);
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(bytes);
    }
}
