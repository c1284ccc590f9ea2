//! The slots that a lane and a shard have in common, and the requests about them.
//! `commands/src/groups/import.rs` answers those.

use cluster::{ClusterMap, HashSlot, ImportJob, LaneId};
use resp::{ReplyWriter, RespReply, RespVersion};

/// The slots that one lane has of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// The lane.
    pub lane: LaneId,
    /// The first of the slots, which names the part.
    pub slot: HashSlot,
    shard: usize,
    job: u64,
    revision: u64,
}

impl Part {
    /// The request `STRIPEWELL IMPORT verb` about this part, with further `words`.
    pub fn request<W: AsRef<[u8]>>(&self, verb: &str, words: &[W]) -> Vec<u8> {
        let mut request =
            Vec::with_capacity(words.iter().map(|it| it.as_ref().len() + 12).sum::<usize>() + 128);
        let mut writer = ReplyWriter::new(&mut request, RespVersion::Resp2);
        writer.array(7 + words.len());
        for word in ["STRIPEWELL", "IMPORT", verb] {
            writer.bulk(word);
        }
        for number in [self.job, self.revision, self.shard as u64, self.slot.0.into()] {
            writer.bulk(number.cast_signed().to_string());
        }
        words.iter().for_each(|word| writer.bulk(word));
        request
    }

    /// The request whose reply is an [`Inspection`].
    pub fn inspect(&self) -> Vec<u8> {
        self.request::<&str>("INSPECT", &[])
    }
}

/// The parts of one shard. Their requests run only on owners that have this revision of the job, or a later one.
#[derive(Clone)]
pub struct PartTable {
    parts: Vec<Part>,
    /// The runs of the shard's slots that are in one lane: each one's first and last slot, and its part.
    runs: Vec<(u16, u16, usize)>,
}

impl PartTable {
    /// The parts of the job's shard with this index.
    pub fn new(map: &ClusterMap, job: &ImportJob, shard: usize) -> Self {
        let (mut parts, mut runs) = (Vec::<Part>::new(), Vec::new());
        for slots in &job.source.shards[shard].slots {
            let skipped = map.slots.partition_point(|range| range.last.0 < *slots.start());
            for range in map.slots[skipped..].iter().take_while(|it| it.first.0 <= *slots.end()) {
                let first = range.first.0.max(*slots.start());
                // A lane has one range of slots, so its runs follow each other.
                if parts.last().is_none_or(|part| part.lane != range.lane) {
                    let slot = HashSlot(first);
                    parts.push(Part {
                        lane: range.lane,
                        slot,
                        shard,
                        job: job.id,
                        revision: job.revision,
                    });
                }
                runs.push((first, range.last.0.min(*slots.end()), parts.len() - 1));
            }
        }
        Self { parts, runs }
    }

    /// The parts, in the order of their slots.
    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    /// The part that has `key`, if the shard has it.
    pub fn part_of(&self, key: &[u8]) -> Option<Part> {
        self.index_of(commands::slot_of(key)).map(|index| self.parts[index])
    }

    /// The index of the part that has `slot`, if the shard has it.
    pub fn index_of(&self, slot: HashSlot) -> Option<usize> {
        let run = self.runs.get(self.runs.partition_point(|&(_, last, _)| last < slot.0))?;
        let &(first, _, index) = run;
        (first <= slot.0).then_some(index)
    }
}

/// What an owner says of a part. It covers only saved writes, and all of those.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inspection {
    /// The bytes of the part's [`Mark`](crate::Mark), which are empty if it has none.
    pub mark: Vec<u8>,
    /// The keys of the whole lane, with its marks.
    pub lane_keys: u64,
    /// The basis of the part's log of changes, which is empty if it has none.
    pub basis: Vec<u8>,
    /// How many keys that log lists.
    pub changed_keys: u64,
}

impl Inspection {
    /// Reads the reply to [`Part::inspect`].
    pub fn parse(reply: &RespReply<'_>) -> Option<Self> {
        let [mark, lane_keys, basis, changed_keys] = reply.as_array()? else { return None };
        Some(Self {
            mark: mark.as_bytes()?.to_vec(),
            lane_keys: lane_keys.as_integer()?.try_into().ok()?,
            basis: basis.as_bytes()?.to_vec(),
            changed_keys: changed_keys.as_integer()?.try_into().ok()?,
        })
    }
}
