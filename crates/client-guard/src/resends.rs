//! Keeps a library from applying a write twice by sending it again after a timeout (journal/1031 and journal/1356).
//!
//! go-redis, redis-py and Jedis close a connection that has timed out, and send its whole pipeline again on another.
//! The node knows which of those writes it has applied. So it answers the same bytes from the same client with
//! `UNCERTAIN`, once for each such write. No library retries that error, and it is true of a new request too.
//!
//! In each slot, it refuses every write of the pipeline up to the last that must not run again. An earlier one
//! would otherwise undo that write, as a `DEL` undoes the `RPUSH` behind it.

use std::time::Duration;

use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use cluster::{HashSlot, MonoTime};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::habits::ResendingLibrary;
use crate::request::Fingerprint;

/// The most writes that are remembered of one pipeline, and of all abandoned pipelines together.
const MAX_REMEMBERED_WRITES: usize = 1 << 14;
/// The most that a connection keeps of pieces that have been answered. A bulk job looks like one endless pipeline.
const MAX_ANSWERED_WRITES: usize = 1 << 12;
/// A library sends a pipeline again within a tenth of a second, unless it is short of CPU too.
const ABANDONED_WRITE_LIFETIME_S: u8 = 5;
/// redis-py sends the requests again one at a time, and each may time out in its turn.
const SLOWLY_RESENT_WRITE_LIFETIME_S: u8 = 60;
/// A client that hangs up this long after its last request has waited for the reply, and given up.
pub const MIN_PATIENCE: Duration = Duration::from_millis(200);
/// A client may have timed out on a reply that took this long, even though the reply was sent.
const SLOW_REPLY_TIME: Duration = Duration::from_millis(500);
/// The reset of such a client follows the reply within this time.
const CROSSED_HANGUP_TIME: Duration = Duration::from_secs(1);
/// A longer pipeline is a bulk job, whose waits for backpressure and for pages may add up to any time.
const MAX_TIMED_PIPELINE_BYTES: usize = 64 << 10;
/// A library writes a pipeline in pieces only if one of two neighbours is at least this long.
const MIN_LONG_PIECE_BYTES: usize = 4 << 10;
/// The longest pause between two pieces of one pipeline.
const MAX_PAUSE_BETWEEN_PIECES: Duration = Duration::from_secs(1);

/// One write of one client. Equal writes of that client's other connections have the same id.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct WriteId(u64);

/// A request that may write, whether or not it did.
#[derive(Clone, Copy)]
struct AnsweredWrite {
    id: WriteId,
    slot: HashSlot,
    must_not_run_again: bool,
    /// The number of its piece, which wraps.
    piece: u16,
}

/// The writes of a connection's latest pipeline.
///
/// A *piece* is input that arrives when all before it has been answered. It may begin a pipeline, or continue one
/// whose client has yet to read. Only a repeat shows which.
#[derive(Default)]
pub struct AppliedWrites {
    /// A hash of the client's identity, if its library sends requests again.
    client: Option<(u64, ResendingLibrary)>,
    writes: Vec<AnsweredWrite>,
    piece: u16,
    piece_bytes: usize,
    /// Whether the latest piece has a write that must not run again.
    has_counted: bool,
    /// A client times its pipeline from its last byte, and may have sent the first long before.
    waiting_since: MonoTime,
    answered_at: MonoTime,
    /// The slots in which a write of the latest piece has been refused as a repeat, in ascending order.
    refused_slots: Vec<HashSlot>,
}

impl AppliedWrites {
    /// The connection has named its library. `client` is a hash of all that the client's connections have in common.
    pub fn handle_resending_client(&mut self, client: u64, library: ResendingLibrary) {
        self.client = Some((client, library));
    }

    /// Whether this connection's writes are remembered.
    #[inline]
    pub fn is_kept(&self) -> bool {
        self.client.is_some()
    }

    /// The connection's library, if it sends requests again.
    #[inline]
    pub fn library(&self) -> Option<ResendingLibrary> {
        self.client.map(|(_, library)| library)
    }

    /// Input has arrived. It `begins_piece` if all earlier input has been answered.
    #[inline]
    pub fn handle_input(&mut self, bytes: usize, begins_piece: bool, now: MonoTime) {
        if begins_piece {
            let may_continue = (self.piece_bytes.max(bytes) >= MIN_LONG_PIECE_BYTES)
                && (now - self.waiting_since < MAX_PAUSE_BETWEEN_PIECES);
            let kept = if may_continue { MAX_ANSWERED_WRITES } else { 0 };
            self.writes.drain(..self.writes.len().saturating_sub(kept));
            self.piece = self.piece.wrapping_add(1);
            self.piece_bytes = 0;
            self.has_counted = false;
            self.refused_slots = Vec::new();
        }
        self.waiting_since = now;
        self.piece_bytes += bytes;
    }

    /// A write of this connection has been refused as a repeat.
    pub fn handle_refused_repeat(&mut self, slot: HashSlot) {
        if let Err(index) = self.refused_slots.binary_search(&slot) {
            self.refused_slots.insert(index, slot);
        }
    }

    /// Whether the latest piece has had such a refusal.
    #[inline]
    pub fn has_refused_repeat(&self) -> bool {
        !self.refused_slots.is_empty()
    }

    /// Whether it has had one in `slot`.
    pub fn has_refused_repeat_in(&self, slot: HashSlot) -> bool {
        self.refused_slots.binary_search(&slot).is_ok()
    }

    /// Whether the latest piece is so long that more of its pipeline may follow it.
    pub fn may_continue(&self) -> bool {
        self.piece_bytes >= MIN_LONG_PIECE_BYTES
    }

    /// A request is slow by design: it blocks, is paused, or runs in slices.
    pub fn restart_clock(&mut self, now: MonoTime) {
        self.waiting_since = now;
    }

    /// Replies are on their way to the client.
    #[inline]
    pub fn handle_replies_sent(&mut self, now: MonoTime) {
        self.answered_at = now;
    }

    /// A request that may write has been answered.
    pub fn record(&mut self, request: Fingerprint, slot: HashSlot, must_not_run_again: bool) {
        if let Some(id) = self.id_of(request).filter(|_| self.writes.len() < MAX_REMEMBERED_WRITES)
        {
            self.writes.push(AnsweredWrite { id, slot, must_not_run_again, piece: self.piece });
            self.has_counted |= must_not_run_again;
        }
    }

    /// Whether the rest of the pipeline may wait no longer. Its writes could be sent again to another node, which
    /// would not know them, if their lanes moved before the client timed out.
    pub fn is_overdue(&self, now: MonoTime) -> bool {
        self.has_counted
            && self.piece_bytes <= MAX_TIMED_PIPELINE_BYTES
            && now - self.waiting_since >= REQUEST_HOLD_TIMEOUT
    }

    /// Whether the client may have timed out just before its last reply arrived, and may only now be hanging up.
    pub fn follows_slow_reply(&self, now: MonoTime) -> bool {
        let was_slow = self.piece_bytes <= MAX_TIMED_PIPELINE_BYTES
            && self.answered_at - self.waiting_since >= SLOW_REPLY_TIME;
        was_slow && now - self.answered_at < CROSSED_HANGUP_TIME
    }

    /// How long ago the client has sent the pipeline, if any write of that is remembered.
    pub fn age(&self, now: MonoTime) -> Option<Duration> {
        (!self.writes.is_empty()).then(|| now - self.waiting_since)
    }

    /// Whether `request` is among the remembered writes.
    pub fn contains(&self, request: Fingerprint) -> bool {
        self.id_of(request).is_some_and(|id| self.writes.iter().any(|write| write.id == id))
    }

    /// Every request has been answered. Forgets the writes once neither a reset nor a further piece can follow them.
    pub fn expire(&mut self, now: MonoTime) {
        if now - self.answered_at > CROSSED_HANGUP_TIME.max(MAX_PAUSE_BETWEEN_PIECES) {
            self.writes = Vec::new();
            self.refused_slots = Vec::new();
        }
    }

    /// The memory that the remembered writes take.
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.writes.capacity() * size_of::<AnsweredWrite>()
    }

    /// Gives back spare memory.
    pub fn shrink(&mut self) {
        self.writes.shrink_to(4);
    }

    fn id_of(&self, request: Fingerprint) -> Option<WriteId> {
        self.client.map(|(client, _)| WriteId(client ^ request.0))
    }

    /// Takes, in order, the writes whose repeats must be refused. The others stay, since a request that has yet to
    /// run may add to them.
    fn take_refused(&mut self) -> Vec<AnsweredWrite> {
        let mut slots = FxHashSet::default();
        self.writes.reverse();
        let is_refused = |write: &mut AnsweredWrite| {
            if write.must_not_run_again {
                slots.insert(write.slot);
            }
            slots.contains(&write.slot)
        };
        let mut refused = Vec::from_iter(self.writes.extract_if(.., is_refused));
        self.writes.reverse();
        refused.reverse();
        refused
    }
}

/// The applied writes whose clients have hung up without their replies.
#[derive(Default)]
pub struct AbandonedWrites {
    expected: FxHashMap<WriteId, ExpectedResends>,
    /// The writes of the pieces before an abandoned one, by the first write of that. They are expected too only
    /// if a repeat begins with one of those pieces, since they may be whole pipelines that their client has read.
    earlier_pieces: FxHashMap<WriteId, EarlierPieces>,
    /// For the first write of each such piece, its key in `earlier_pieces` and its place there.
    piece_starts: FxHashMap<WriteId, (WriteId, usize)>,
    /// At least as many writes as `earlier_pieces` has.
    earlier_count: usize,
}

#[derive(Default)]
struct ExpectedResends {
    count: u32,
    seconds_left: u8,
}

struct EarlierPieces {
    writes: Vec<AnsweredWrite>,
    seconds_left: u8,
}

impl AbandonedWrites {
    /// Whether no repeat is expected.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.expected.is_empty() && self.earlier_pieces.is_empty()
    }

    /// A client has reset its connection, as its kernel does if a reply was left unread. Jedis and some proxies
    /// end every connection so, and therefore this counts only just after a slow reply.
    pub fn handle_reset(&mut self, applied: &mut AppliedWrites, now: MonoTime) {
        if applied.follows_slow_reply(now) {
            self.take_over(applied);
        }
    }

    /// A fault has ended a connection before its pipeline was answered. A client that merely cancels a call, or wants no
    /// reply, sends nothing again, and its next equal write must run.
    pub fn take_over(&mut self, applied: &mut AppliedWrites) {
        let seconds_left = match applied.library() {
            None => return,
            Some(ResendingLibrary::RedisPy) => SLOWLY_RESENT_WRITE_LIFETIME_S,
            Some(_) => ABANDONED_WRITE_LIFETIME_S,
        };
        let mut writes = applied.take_refused();
        let latest = writes.split_off(writes.partition_point(|it| it.piece != applied.piece));
        self.expect(&latest, seconds_left);

        let Some(first) = writes.first() else { return };
        if self.earlier_count + writes.len() > MAX_REMEMBERED_WRITES {
            return;
        }
        let key = latest.first().unwrap_or(first).id;
        let mut start = 0;
        for piece in writes.chunk_by(|one, other| one.piece == other.piece) {
            self.piece_starts.insert(piece[0].id, (key, start));
            start += piece.len();
        }
        self.earlier_count += writes.len();
        self.earlier_pieces.insert(key, EarlierPieces { writes, seconds_left });
    }

    fn expect(&mut self, writes: &[AnsweredWrite], seconds_left: u8) {
        let room = MAX_REMEMBERED_WRITES - self.expected.len();
        for write in writes.iter().take(room) {
            let resends = self.expected.entry(write.id).or_default();
            resends.count += 1;
            resends.seconds_left = seconds_left;
        }
    }

    /// Whether `request` must be refused, as it may repeat an abandoned write.
    pub fn take_resend(&mut self, applied: &AppliedWrites, request: Fingerprint) -> bool {
        let Some(write) = applied.id_of(request) else { return false };
        if self.take_expected(write) {
            // The repeat has come to the last piece, so any earlier pieces that it left out were no part of it.
            self.earlier_pieces.remove(&write);
            return true;
        }
        if let Some((key, start)) = self.piece_starts.remove(&write)
            && let Some(pieces) = self.earlier_pieces.remove(&key)
        {
            self.expect(pieces.writes.get(start..).unwrap_or_default(), pieces.seconds_left);
        }
        self.take_expected(write)
    }

    fn take_expected(&mut self, write: WriteId) -> bool {
        let resends = self.expected.get_mut(&write).filter(|it| it.count > 0);
        resends.map(|it| it.count -= 1).is_some()
    }

    /// Counts the node's own seconds, so that a pause of the node does not use the time up.
    pub fn handle_second(&mut self) {
        self.expected.retain(|_, resends| {
            resends.seconds_left -= 1;
            resends.seconds_left > 0 && resends.count > 0
        });
        self.earlier_pieces.retain(|_, pieces| {
            pieces.seconds_left -= 1;
            pieces.seconds_left > 0
        });
        self.piece_starts.retain(|_, (key, _)| self.earlier_pieces.contains_key(key));
        self.earlier_count = self.earlier_pieces.values().map(|it| it.writes.len()).sum();
        self.expected.shrink_to(2 * self.expected.len());
        self.earlier_pieces.shrink_to(2 * self.earlier_pieces.len());
        self.piece_starts.shrink_to(2 * self.piece_starts.len());
    }
}
