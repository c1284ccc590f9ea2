//! About when each key was last written, so that a doubtful write that could undo nothing need not wait (journal/1640).
//!
//! A write that follows a silence may be one that its client has given up on. It can undo another write only
//! if that has had the same key, in the silence. This is a Bloom filter whose cells hold times: it may take a
//! key for written later than it was, and never for earlier.

use std::time::Duration;

use cluster::MonoTime;
use twox_hash::XxHash3_64;

/// Both cells of a key are in one row, which is as long as a line of the CPU's cache.
const CELLS_PER_ROW: usize = 32;
/// That makes 128 KiB. After a silence of 2 s, one key in 200 seems written on a node with 1,250 writes a second.
const ROWS: usize = 2048;
const TICK: Duration = Duration::from_millis(16);
/// The time of a cell that no key has had.
const NEVER: u16 = 0;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Row([u16; CELLS_PER_ROW]);

/// The times of one node's writes.
pub struct RecentWrites {
    seed: u64,
    rows: Box<[Row]>,
    /// The present time in ticks, and as the cells hold it, which is modulo about 17 minutes.
    now_ticks: u64,
    now_cell: u16,
    /// When keys may last have been written that no command has named.
    all_written_ticks: u64,
}

fn ticks_of(time: MonoTime) -> u64 {
    time.0 / TICK.as_micros() as u64
}

impl RecentWrites {
    pub(crate) fn new(seed: u64) -> Self {
        let rows = vec![Row([NEVER; CELLS_PER_ROW]); ROWS].into();
        Self { seed, rows, now_ticks: 0, now_cell: 1, all_written_ticks: 0 }
    }

    /// The node must say the time before each run of requests.
    #[inline]
    pub fn set_time(&mut self, now: MonoTime) {
        self.now_ticks = ticks_of(now);
        self.now_cell = (self.now_ticks % u64::from(u16::MAX)) as u16 + 1;
    }

    /// A command that may write has named `key`. One that changes nothing counts too: a late `SET` would undo the
    /// `DEL` of a key that was absent.
    #[inline]
    pub(crate) fn record(&mut self, key: &[u8]) {
        let (row, cells) = cells_of(self.hash(key));
        cells.into_iter().for_each(|cell| self.rows[row].0[cell] = self.now_cell);
    }

    /// Any key may have been written, as by a flush or by another owner.
    pub fn record_all(&mut self) {
        self.all_written_ticks = self.now_ticks;
    }

    /// Whether `key` may have been written after the tick that includes `since`.
    pub fn may_be_written(&self, key: &[u8], since: MonoTime) -> bool {
        let silent_ticks = self.now_ticks.saturating_sub(ticks_of(since));
        let is_recent = |time: u16| {
            let period = u64::from(u16::MAX);
            let age_ticks = (period + u64::from(self.now_cell) - u64::from(time)) % period;
            time != NEVER && age_ticks < silent_ticks
        };
        let (row, cells) = cells_of(self.hash(key));
        self.all_written_ticks > ticks_of(since)
            || cells.into_iter().all(|cell| is_recent(self.rows[row].0[cell]))
    }

    #[inline]
    fn hash(&self, key: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.seed, key)
    }
}

#[inline]
fn cells_of(hash: u64) -> (usize, [usize; 2]) {
    (hash as usize % ROWS, [32, 48].map(|shift| (hash >> shift) as usize % CELLS_PER_ROW))
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonoTime = MonoTime(1 << 40);

    #[test]
    fn no_write_in_a_silence_is_missed_however_long_ago_it_was() {
        for age_s in [0, 1, 1000, 1048, 1049, 100_000] {
            let mut writes = RecentWrites::new(1);
            let written_at = START + 2 * TICK;
            writes.set_time(written_at);
            writes.record(b"key");
            writes.set_time(written_at + Duration::from_secs(age_s));
            assert!(writes.may_be_written(b"key", START), "after {age_s} s");
            assert!(!writes.may_be_written(b"other", START));
        }
    }

    #[test]
    fn a_write_before_the_silence_does_not_count_and_a_flush_in_it_does() {
        let mut writes = RecentWrites::new(1);
        writes.set_time(START);
        writes.record(b"key");
        writes.set_time(START + Duration::from_secs(2));
        assert!(!writes.may_be_written(b"key", START));
        writes.record_all();
        assert!(writes.may_be_written(b"key", START));
    }

    #[test]
    fn few_keys_of_a_busy_node_seem_written() {
        let mut writes = RecentWrites::new(1);
        for number in 0..100_000_u32 {
            writes.set_time(START + number * Duration::from_micros(800));
            writes.record(format!("session:{number}").as_bytes());
        }
        let since = START + Duration::from_secs(78);
        let seems_written = |it: &u32| writes.may_be_written(format!("new:{it}").as_bytes(), since);
        let count = (0..10_000).filter(seems_written).count();
        assert!(count < 150, "{count} keys of 10,000 seem written");
    }
}
