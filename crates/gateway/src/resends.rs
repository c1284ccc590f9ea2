//! Keeps a library from applying a write twice by sending it again after a timeout, as a node does (journal/1304).
//!
//! go-redis, redis-py and Jedis close a connection that has timed out, and send its whole pipeline again on another.
//! The gateway knows which of those writes it has forwarded. So it answers the same bytes from the same client with
//! `UNCERTAIN`, once for each such write. No library retries that error, and it is true of a new request too.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use crate::frames;
use crate::part::{NextTry, Part};

/// Each has one pipeline at a time on a connection.
const RESENDING_LIBRARIES: [&str; 4] = ["go-redis", "redis-py", "valkey-py", "jedis"];
/// The most writes that are remembered of one pipeline, and of all abandoned pipelines together.
const MAX_REMEMBERED_WRITES: usize = 1 << 14;
/// That outlasts a library's longest backoff.
const ABANDONED_WRITE_LIFETIME: Duration = Duration::from_secs(10);
const RESENT: &str = "UNCERTAIN this client has just sent the same write, and hung up without its reply: it was not run again";

/// A hash of a client and one of its writes.
type WriteId = u64;

/// The writes whose clients have given up on them, which all threads share.
#[derive(Default)]
pub struct AbandonedWrites {
    /// How often each is expected again, and until when.
    table: Mutex<HashMap<WriteId, (u32, Instant)>>,
    has_any: AtomicBool,
    swept_at: Mutex<Option<Instant>>,
    hasher: RandomState,
}

impl AbandonedWrites {
    fn add(&self, writes: impl Iterator<Item = WriteId>, now: Instant) {
        let mut table = self.table(now);
        let room = MAX_REMEMBERED_WRITES.saturating_sub(table.len());
        for write in writes.take(room) {
            let (count, until) = table.entry(write).or_insert((0, now));
            *count += 1;
            *until = now + ABANDONED_WRITE_LIFETIME;
        }
        self.has_any.store(!table.is_empty(), Release);
    }

    fn take(&self, write: WriteId) -> bool {
        if !self.has_any.load(Acquire) {
            return false;
        }
        let mut table = self.table(Instant::now());
        let expected = table.get_mut(&write).filter(|(count, _)| *count > 0);
        expected.map(|(count, _)| *count -= 1).is_some()
    }

    /// The table, from which the old entries are removed once a second.
    fn table(&self, now: Instant) -> MutexGuard<'_, HashMap<WriteId, (u32, Instant)>> {
        let mut table = self.table.lock().expect("nothing panics under this lock");
        let mut swept_at = self.swept_at.lock().expect("nothing panics under this lock");
        if swept_at.is_none_or(|at| now - at > Duration::from_secs(1)) {
            *swept_at = Some(now);
            table.retain(|_, (count, until)| *count > 0 && now < *until);
            self.has_any.store(!table.is_empty(), Release);
        }
        table
    }
}

/// The writes of one connection's present pipeline that have been forwarded.
pub struct ForwardedWrites {
    abandoned: Arc<AbandonedWrites>,
    /// A hash of all that the client's next connection would have in common with this, if its library resends.
    client: Cell<Option<u64>>,
    writes: RefCell<Vec<WriteId>>,
    /// How many of those reach up to the last that does harm if it runs twice. To run one of them again could undo a
    /// later one that is refused.
    guarded_count: Cell<usize>,
}

impl ForwardedWrites {
    pub fn new(abandoned: Arc<AbandonedWrites>) -> Self {
        let (client, writes, guarded_count) = Default::default();
        Self { abandoned, client, writes, guarded_count }
    }

    pub fn handle_library(&self, library: &[u8], client: impl Hash) {
        let resends = RESENDING_LIBRARIES.iter().any(|it| library.starts_with(it.as_bytes()));
        self.client.set(resends.then(|| self.abandoned.hasher.hash_one((library, client))));
    }

    /// Notes the writes among `parts`, and ends those that may repeat abandoned ones. Those are noted too, since
    /// this connection may time out in its turn.
    pub fn screen(&self, parts: &mut [Part]) {
        let Some(client) = self.client.get() else { return };
        let mut writes = self.writes.borrow_mut();
        for part in parts.iter_mut().filter(|part| !part.is_repeatable) {
            let write = self.abandoned.hasher.hash_one((client, &part.request));
            if self.abandoned.take(write) {
                part.reply = frames::error(RESENT);
                part.next = NextTry::None;
            }
            if writes.len() < MAX_REMEMBERED_WRITES {
                writes.push(write);
                if !part.is_harmless_twice {
                    self.guarded_count.set(writes.len());
                }
            }
        }
    }

    /// The client has been sent all its replies.
    pub fn handle_pipeline_end(&self) {
        let mut writes = self.writes.borrow_mut();
        writes.clear();
        writes.shrink_to(16);
        self.guarded_count.set(0);
    }

    /// The client has waited, and hung up without its replies.
    pub fn abandon(&self) {
        let (writes, count) = (self.writes.take(), self.guarded_count.take());
        if count > 0 {
            self.abandoned.add(writes.into_iter().take(count), Instant::now());
        }
    }
}
