//! What `WAITAOF` waits for: the slots that a connection has written to, until their owners say that the backup has them
//! (journal/3800). A node and a gateway both keep this, and ask the same [`StoredQuestion`].
//!
//! No write is named. An owner knows a moment before which every acknowledged write of its lane is stored, whoever
//! acknowledged it. So it is enough to ask whether that moment is later than the connection's last acknowledgement. The
//! question gives that as an age, which needs no common clock: a question that is delayed only asks for more.

use std::ops::RangeInclusive;
use std::time::Duration;

use cluster::{HashSlot, MonoTime};
use resp::{ReplyWriter, RequestArgs, RespReply, encode_request, parse_integer};

/// So many slots are kept exactly. Beyond that, each slot stands for its whole group.
const EXACT_SLOTS: usize = 8;
const SLOTS_PER_GROUP: u16 = 64;
const GROUP_WORDS: usize = (HashSlot::COUNT / SLOTS_PER_GROUP / 64) as usize;

/// Valkey's error, with what it means here.
pub(crate) const NO_BACKUP_ERROR: &str = "ERR WAITAOF cannot be used when numlocal is set but appendonly is disabled. It needs a backup here.";
pub(crate) const UNDONE_ERROR: &str =
    "ERR a restore, a flush or a loss may have undone some of this connection's writes";

/// The arguments of a `WAITAOF`.
#[derive(Clone, Copy)]
pub struct StoreWait {
    /// Whether it waits for the backup.
    pub wants_backup: bool,
    /// Whether it waits for replicas, of which there are none.
    pub wants_replicas: bool,
    /// How long it may wait, unless that is for ever.
    pub timeout: Option<Duration>,
}

impl StoreWait {
    /// How often the owners are asked again.
    pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

    /// The errors are Valkey's.
    pub fn parse(args: RequestArgs<'_>) -> Result<Self, &'static str> {
        const NO_INTEGER: &str = "ERR value is not an integer or out of range";
        let wants_backup = match parse_integer(&args[1]).ok_or(NO_INTEGER)? {
            count @ (0 | 1) => count == 1,
            _ => return Err("ERR value is out of range, value must between 0 and 1"),
        };
        let replicas = parse_integer(&args[2]).filter(|&count| count >= 0);
        let wants_replicas = replicas.ok_or("ERR value is out of range, must be positive")? > 0;
        let timeout_ms =
            parse_integer(&args[3]).ok_or("ERR timeout is not an integer or out of range")?;
        let timeout_ms = u64::try_from(timeout_ms).map_err(|_| "ERR timeout is negative")?;
        let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms));
        Ok(Self { wants_backup, wants_replicas, timeout })
    }

    /// Whether the request is to be answered, after it has `waited` so long.
    pub fn is_over(self, is_stored: bool, waited: Duration) -> bool {
        let is_met = (is_stored || !self.wants_backup) && !self.wants_replicas;
        is_met || self.timeout.is_some_and(|timeout| waited >= timeout)
    }

    /// How long to wait before the next look.
    pub fn pause(self, waited: Duration) -> Duration {
        let left = self.timeout.map_or(Duration::MAX, |it| it.saturating_sub(waited));
        left.min(Self::POLL_INTERVAL)
    }

    /// Writes the reply.
    pub fn write_reply(reply: &mut ReplyWriter<'_>, is_stored: bool) {
        reply.array(2);
        reply.integer(is_stored.into());
        reply.integer(0);
    }
}

/// Asks the owner of a slot which of its slots have every write in the backup that was acknowledged some time ago.
#[derive(Clone, Copy)]
pub struct StoredQuestion {
    /// The first slot that is still awaited.
    pub slot: HashSlot,
    /// How long ago the writes had all been acknowledged.
    pub(crate) saved_ago: Duration,
    /// How long ago the first of them was made.
    pub(crate) first_ago: Duration,
}

impl StoredQuestion {
    /// The question as a request. Its reply lists the first and the last slot of each run.
    pub fn request(self) -> Vec<u8> {
        let numbers = [self.slot.0.into(), self.saved_ago.as_micros(), self.first_ago.as_micros()];
        let [slot, saved_ago, first_ago] = numbers.map(|it| it.to_string());
        let mut request = Vec::new();
        encode_request(&mut request, &["STRIPEWELL", "STORED", &slot, &saved_ago, &first_ago]);
        request
    }

    pub(crate) fn parse(args: RequestArgs<'_>) -> Option<Self> {
        let number = |index: usize| u64::try_from(parse_integer(&args[index])?).ok();
        let slot = u16::try_from(number(2)?).ok().filter(|&slot| slot < HashSlot::COUNT)?;
        let [saved_ago, first_ago] = [number(3)?, number(4)?].map(Duration::from_micros);
        Some(Self { slot: HashSlot(slot), saved_ago, first_ago })
    }
}

/// The writes of one connection that are not known to be in the backup. It takes no memory of its own between waits.
#[derive(Default)]
pub struct UnstoredWrites {
    /// When the first of them was made.
    first_at: Option<MonoTime>,
    exact: [u16; EXACT_SLOTS],
    /// How many slots there are, or one more than fit in `exact`.
    count: u8,
    groups: [u64; GROUP_WORDS],
    has_ever_written: bool,
    /// It outlasts a `WAITAOF` that times out, so that the next one need not start again.
    awaited: Option<Box<AwaitedSlots>>,
}

struct AwaitedSlots {
    saved_at: MonoTime,
    runs: Vec<RangeInclusive<u16>>,
    /// Whether the client has been told that the writes may be gone. It is told so until it writes again.
    is_undone: bool,
}

impl UnstoredWrites {
    /// Notes a request that may have written to `slot`, or with none, to any.
    #[inline]
    pub fn record(&mut self, slot: Option<HashSlot>, now: impl FnOnce() -> MonoTime) {
        if self.awaited.is_some() || self.first_at.is_none() {
            self.begin_writes(now());
        }
        let count = usize::from(self.count);
        let Some(HashSlot(slot)) = slot else {
            self.groups.fill(u64::MAX);
            self.count = EXACT_SLOTS as u8 + 1;
            return;
        };
        let group = usize::from(slot / SLOTS_PER_GROUP);
        self.groups[group / 64 % GROUP_WORDS] |= 1 << (group % 64);
        if (count <= EXACT_SLOTS) && !self.exact[..count].contains(&slot) {
            self.exact[count % EXACT_SLOTS] = slot;
            self.count += 1;
        }
    }

    #[cold]
    fn begin_writes(&mut self, now: MonoTime) {
        if self.awaited.take().is_some_and(|it| it.is_undone) {
            *self = Self::default();
        }
        self.first_at.get_or_insert(now);
        self.has_ever_written = true;
    }

    /// What to ask next, unless everything is stored. Every write so far must have been answered.
    ///
    /// A library may send `WAITAOF` over another connection than the write's, or over a new one after a failure. So a
    /// connection that has never written waits for all the `default_slots`.
    pub fn question(
        &mut self,
        now: MonoTime,
        default_slots: impl FnOnce() -> Vec<RangeInclusive<u16>>,
    ) -> Option<StoredQuestion> {
        if self.awaited.is_none() {
            let runs = if self.has_ever_written { self.written_runs() } else { default_slots() };
            self.awaited = Some(AwaitedSlots { saved_at: now, runs, is_undone: false }.into());
        }
        let AwaitedSlots { saved_at, runs, .. } = self.awaited.as_deref().expect("it is set");
        let Some(run) = runs.first() else {
            *self = Self { has_ever_written: self.has_ever_written, ..Self::default() };
            return None;
        };
        let (saved_ago, first_ago) = (now - *saved_at, now - self.first_at.unwrap_or(*saved_at));
        Some(StoredQuestion { slot: HashSlot(*run.start()), saved_ago, first_ago })
    }

    /// Ends a `WAITAOF`. With no writes of its own to go by, the connection's next one covers later writes too.
    pub fn end_wait(&mut self) {
        self.awaited.take_if(|_| !self.has_ever_written);
    }

    fn written_runs(&self) -> Vec<RangeInclusive<u16>> {
        if let Some(exact) = self.exact.get(..self.count.into()) {
            return exact.iter().map(|&slot| slot..=slot).collect();
        }
        let is_written = |&first: &u16| {
            let group = usize::from(first / SLOTS_PER_GROUP);
            (self.groups[group / 64] >> (group % 64)) & 1 == 1
        };
        let firsts = (0..HashSlot::COUNT).step_by(SLOTS_PER_GROUP.into()).filter(is_written);
        firsts.map(|first| first..=first + (SLOTS_PER_GROUP - 1)).collect()
    }

    /// Takes the reply to the latest question. Returns whether that has settled any slot, or else an error for the
    /// client. Any other error only means that the question must be asked again.
    pub fn handle_reply(&mut self, reply: &RespReply<'_>) -> Result<bool, &'static str> {
        let answer = match reply {
            RespReply::Error(text) => {
                let mut finals = [NO_BACKUP_ERROR, UNDONE_ERROR].into_iter();
                finals.find(|it| it.as_bytes() == *text).map_or(Ok(Vec::new()), Err)
            }
            reply => {
                let slot = |it: &RespReply<'_>| u16::try_from(it.as_integer()?).ok();
                let pairs = reply.as_array().unwrap_or_default().chunks_exact(2);
                Ok(pairs.filter_map(|pair| Some(slot(&pair[0])?..=slot(&pair[1])?)).collect())
            }
        };
        self.handle_answer(answer)
    }

    pub(crate) fn handle_answer(
        &mut self,
        answer: Result<Vec<RangeInclusive<u16>>, &'static str>,
    ) -> Result<bool, &'static str> {
        let Some(awaited) = &mut self.awaited else { return Ok(false) };
        awaited.is_undone |= answer == Err(UNDONE_ERROR);
        let first = awaited.runs.first().cloned();
        for stored in answer? {
            let without_stored = |run: &RangeInclusive<u16>| {
                let (first, last) = (*run.start(), *run.end());
                let before = stored.start().checked_sub(1).map(|end| first..=last.min(end));
                before.into_iter().chain([first.max(stored.end().saturating_add(1))..=last])
            };
            let rest = awaited.runs.iter().flat_map(without_stored);
            awaited.runs = rest.filter(|run| !run.is_empty()).collect();
        }
        Ok(awaited.runs.first() != first.as_ref())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next_slot(writes: &mut UnstoredWrites) -> Option<u16> {
        writes.question(MonoTime(9), || vec![7..=7]).map(|it| it.slot.0)
    }

    #[test]
    fn every_written_slot_is_awaited_however_many_there_are() {
        for count in 1..3 * EXACT_SLOTS as u16 {
            let mut writes = UnstoredWrites::default();
            let mut left = Vec::from_iter((0..count).map(|it| 16383 - 701 * it));
            left.iter().for_each(|&slot| writes.record(Some(HashSlot(slot)), || MonoTime(1)));
            while let Some(slot) = next_slot(&mut writes) {
                left.retain(|&it| it != slot);
                assert_eq!(writes.handle_answer(Ok(vec![slot..=slot])), Ok(true));
            }
            assert!(left.is_empty(), "{left:?} of {count} slots");
        }
    }

    #[test]
    fn a_later_write_makes_a_settled_slot_awaited_again() {
        let mut writes = UnstoredWrites::default();
        assert_eq!(next_slot(&mut writes), Some(7));
        [1, 2].into_iter().for_each(|slot| writes.record(Some(HashSlot(slot)), || MonoTime(1)));
        assert_eq!(next_slot(&mut writes), Some(1));
        assert_eq!(writes.handle_answer(Ok(vec![0..=1])), Ok(true));
        writes.record(Some(HashSlot(1)), || MonoTime(2));
        assert_eq!(next_slot(&mut writes), Some(1));
    }
}
