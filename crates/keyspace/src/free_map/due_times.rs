//! When each part of the index next has a key to expire.
//!
//! Keys are grouped by the low bits of their hashes, one or two buckets to a group, and each group has one time.
//! That takes under a third of a byte for each key, where a list of the keys that expire would take sixteen
//! (`journal/901`).

/// Each so many groups have a time in common too, so that a search need not read them all.
const GROUPS_PER_BLOCK: usize = 64;
/// Times are 32 bits of milliseconds from an origin, which is this long before the table is made. A table is
/// made anew once it is twice as old, which is 25 days. No time that it cannot hold has come by then.
const ORIGIN_AGE_MS: u64 = 1 << 30;
const NEVER: u32 = u32::MAX;

/// The hashes whose low bits are `index`, among `count` groups. The table may have been resized since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HashGroup {
    pub index: u32,
    count: u32,
}

impl HashGroup {
    pub fn contains(self, hash: u32) -> bool {
        hash & (self.count - 1) == self.index
    }
}

/// No key or field expires before its group's time, unless the table is unknown, the group is being visited, or the
/// table awaits a survey that has yet to read that record.
/// A time may be too early, which costs only a visit. So a write lowers it, and that is never undone.
#[derive(Clone, Debug, Default)]
pub struct DueTimes {
    is_known: bool,
    awaits_survey: bool,
    origin_ms: u64,
    /// A power of two of them, or none while no key has had an expiry.
    groups: Vec<u32>,
    /// For each block, a time that is no later than any of its groups'.
    blocks: Vec<u32>,
}

impl DueTimes {
    /// The table of a lane in which nothing expires.
    pub fn none() -> Self {
        Self { is_known: true, ..Self::default() }
    }

    /// The table of a lane whose survey is to note the time of each record that it reads.
    pub fn to_be_surveyed() -> Self {
        Self { awaits_survey: true, ..Self::none() }
    }

    pub fn awaits_survey(&self) -> bool {
        self.awaits_survey
    }

    pub fn is_known(&self) -> bool {
        self.is_known
    }

    /// Notes that a key or a field expires at `at_ms`, in an index of so many `buckets`.
    #[inline]
    pub fn lower(&mut self, hash: u64, at_ms: u64, buckets: u32, now_ms: u64) {
        if !self.is_known {
            return;
        }
        if 2 * self.groups.len() <= buckets.max(1) as usize {
            self.grow(buckets, now_ms);
        }
        let index = hash as usize & (self.groups.len() - 1);
        self.lower_group(index, self.offset_of(at_ms));
    }

    /// Readies the table for a search. If nothing is known, or times have left its range, every group is due.
    pub fn prepare(&mut self, buckets: u32, may_shrink: bool, now_ms: u64) {
        let is_in_range = (self.origin_ms..self.origin_ms + 3 * ORIGIN_AGE_MS).contains(&now_ms);
        if !self.is_known || (!is_in_range && !self.groups.is_empty()) {
            *self = Self::none();
            self.grow(buckets, now_ms);
            self.groups.fill(0);
            self.blocks.fill(0);
        } else if 2 * self.groups.len() <= buckets.max(1) as usize {
            self.grow(buckets, now_ms);
        } else if may_shrink && self.groups.len() > 2 * buckets.max(1) as usize {
            let upper = self.groups.split_off(self.groups.len() / 2);
            self.groups.iter_mut().zip(upper).for_each(|(time, other)| *time = other.min(*time));
            self.groups.shrink_to_fit();
            self.summarize();
        }
    }

    /// The first group from `index` on that may have something which has expired.
    pub fn next_due(&mut self, index: u32, now_ms: u64) -> Option<HashGroup> {
        let (now, first) = (self.offset_of(now_ms), index as usize);
        let count = self.groups.len() as u32;
        let blocks = self.blocks.iter_mut().zip(self.groups.chunks(GROUPS_PER_BLOCK)).enumerate();
        for (block, (soonest, times)) in blocks.skip(first / GROUPS_PER_BLOCK) {
            if *soonest >= now {
                continue;
            }
            let numbered = (block * GROUPS_PER_BLOCK..).zip(times);
            if let Some((index, _)) = numbered.skip_while(|it| it.0 < first).find(|it| *it.1 < now)
            {
                return Some(HashGroup { index: index as u32, count });
            }
            *soonest = soonest_of(times);
        }
        None
    }

    /// Forgets the time of a group that [`Self::next_due`] has just returned. Its visitor notes each key anew.
    pub(super) fn clear(&mut self, group: HashGroup) {
        self.groups[group.index as usize] = NEVER;
    }

    /// Notes that some key of a group expires at `at_ms`.
    pub fn lower_all(&mut self, group: HashGroup, at_ms: u64) {
        let (count, time) = (self.groups.len(), self.offset_of(at_ms));
        let first = group.index as usize & count.saturating_sub(1);
        (first..count).step_by(group.count as usize).for_each(|it| self.lower_group(it, time));
    }

    /// Makes a group due again, since its visit has not been completed.
    pub fn make_due(&mut self, group: HashGroup) {
        self.lower_all(group, 0);
    }

    #[inline]
    fn lower_group(&mut self, index: usize, time: u32) {
        if time < self.groups[index] {
            self.groups[index] = time;
            let block = &mut self.blocks[index / GROUPS_PER_BLOCK];
            *block = time.min(*block);
        }
    }

    #[inline]
    fn offset_of(&self, time_ms: u64) -> u32 {
        time_ms.saturating_sub(self.origin_ms).try_into().unwrap_or(NEVER)
    }

    /// Both halves of a group inherit its time.
    #[cold]
    fn grow(&mut self, buckets: u32, now_ms: u64) {
        let count = 1 << buckets.max(1).ilog2();
        if self.groups.is_empty() {
            self.origin_ms = now_ms.saturating_sub(ORIGIN_AGE_MS);
            self.groups.push(NEVER);
        }
        self.groups = self.groups.repeat(count / self.groups.len());
        self.summarize();
    }

    fn summarize(&mut self) {
        self.blocks = self.groups.chunks(GROUPS_PER_BLOCK).map(soonest_of).collect();
    }
}

fn soonest_of(times: &[u32]) -> u32 {
    times.iter().copied().min().unwrap_or(NEVER)
}
