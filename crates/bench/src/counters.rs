//! Keys that several instances read and write together, as players do the score of a live event.
//!
//! An instance cannot know what the others have written. But a count only grows, so an answer is stale if
//! it shows less than this instance had seen when it sent the request.

use std::sync::atomic::{AtomicU64, Ordering};

use resp::{RespReply, encode_request};

use crate::dataset::KeyRank;
use crate::verifier::{BenchRequest, Operation};
use crate::version_oracle::WrongAnswer;

const COUNT_BYTES: usize = 8;

pub(crate) struct SharedCounters {
    highest_seen: Vec<AtomicU64>,
    value_bytes: usize,
    /// The offset of a value's last byte, as `BITFIELD` spells it.
    last_byte: String,
}

impl SharedCounters {
    pub fn new(keys: u32, value_bytes: usize) -> Self {
        let value_bytes = value_bytes.max(COUNT_BYTES + 1);
        Self {
            highest_seen: (0..keys).map(|_| AtomicU64::new(0)).collect(),
            value_bytes,
            last_byte: format!("#{}", value_bytes - 1),
        }
    }

    pub fn highest_seen(&self, key: KeyRank) -> u64 {
        self.highest_seen[key.0 as usize].load(Ordering::Acquire)
    }

    /// A write also clears the last byte, which gives a new value its length.
    pub fn encode(&self, operation: Operation, name: &[u8], out: &mut Vec<u8>) {
        let last_byte = self.last_byte.as_bytes();
        match operation {
            Operation::Get => encode_request(out, &[b"GET", name]),
            Operation::Set => encode_request(
                out,
                &[b"BITFIELD", name, b"INCRBY", b"u63", b"1", b"1", b"SET", b"u8", last_byte, b"0"],
            ),
            Operation::Delete => unreachable!("counters have no delete phase"),
        }
    }

    /// Returns the count that `reply` shows. `floor` was the highest seen when the request was sent.
    pub fn judge(
        &self,
        request: &BenchRequest,
        floor: u64,
        reply: &RespReply,
    ) -> Result<u64, WrongAnswer> {
        let (count, least) = match request.operation {
            Operation::Get => (self.count_in_value(reply), floor),
            _ => (count_in_reply_to_write(reply), floor + 1),
        };
        let count = count.ok_or(WrongAnswer::Corrupt)?;
        if count < least {
            return Err(WrongAnswer::CountFell { count, floor });
        }
        // Most reads bring no news, and those need not take the cache line from the other threads.
        if count > self.highest_seen(request.key) {
            self.highest_seen[request.key.0 as usize].fetch_max(count, Ordering::AcqRel);
        }
        Ok(count)
    }

    fn count_in_value(&self, reply: &RespReply) -> Option<u64> {
        if matches!(reply, RespReply::Null) {
            return Some(0);
        }
        let value = reply.as_bytes().filter(|it| it.len() == self.value_bytes)?;
        let (count, rest) = value.split_first_chunk::<COUNT_BYTES>()?;
        rest.iter().all(|&byte| byte == 0).then_some(u64::from_be_bytes(*count))
    }
}

fn count_in_reply_to_write(reply: &RespReply) -> Option<u64> {
    reply.as_array()?.first()?.as_integer()?.try_into().ok()
}
