//! A reply that is written over many turns.
//!
//! Its length is not known at first, and to move a buffer of tens of megabytes would take more than a turn. So it
//! is written in parts, which are then joined one at a time in a buffer of the right size.

use std::collections::VecDeque;

use keyspace::Member;
use rdb::{PayloadWriter, RunningChecksum};
use resp::{ReplyWriter, RespVersion};

use super::slice::{Progress, Slice, SliceResult};
use crate::failure::{CommandResult, PAYLOAD_TOO_LARGE, exceed};
use crate::long_plan::{ReplyShape, Source};
use crate::meter::RequestMeter;
use crate::score::write_score;

/// The connection's earlier replies are put in front of this one, and take no more than this.
const HEADROOM_BYTES: usize = 256 << 10;
/// A payload's header and trailer take no more than this.
const PAYLOAD_FRAME_BYTES: usize = 32;

pub struct LongReply {
    shape: ReplyShape,
    protocol: RespVersion,
    parts: VecDeque<Vec<u8>>,
    joined: Vec<u8>,
    /// That of as much of a payload as has been joined.
    checksum: RunningChecksum,
    count: usize,
    body_bytes: usize,
    /// The fields that expire, part by part. They come last, and the soonest at the very end, so those that expire
    /// before the reply is released are cut off.
    expiring: Vec<Vec<ExpiringField>>,
    expiring_count: usize,
}

struct ExpiringField {
    at_ms: u64,
    bytes: usize,
}

impl LongReply {
    pub fn new(shape: ReplyShape, protocol: RespVersion) -> Self {
        let (parts, joined, expiring) = Default::default();
        Self {
            shape,
            protocol,
            parts,
            joined,
            checksum: RunningChecksum::default(),
            count: 0,
            body_bytes: 0,
            expiring,
            expiring_count: 0,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.body_bytes + self.expiring_count * size_of::<ExpiringField>()
    }

    /// A payload gives each field's expiry, so its reader leaves out those that have passed.
    pub fn hides_expired_fields(&self) -> bool {
        !matches!(self.shape, ReplyShape::Payload(_))
    }

    /// Adds all of `members`, or after an error none.
    pub fn write<'a>(
        &mut self,
        members: impl Iterator<Item = Member<'a>>,
        meter: &RequestMeter,
    ) -> CommandResult {
        let (mut part, mut expiring, mut count) = (Vec::new(), Vec::new(), 0);
        for member in members {
            let start = part.len();
            self.write_member(&mut part, member, meter)?;
            let expiry = member.expires_at_ms.filter(|_| self.hides_expired_fields());
            expiring.extend(expiry.map(|at_ms| ExpiringField { at_ms, bytes: part.len() - start }));
            count += 1;
        }
        self.add_part(part, count, meter)?;
        self.expiring_count += expiring.len();
        self.expiring.push(expiring);
        Ok(())
    }

    /// Adds the bytes of `count` more items. It gives no payload that this node could not take back.
    pub fn add_part(&mut self, part: Vec<u8>, count: usize, meter: &RequestMeter) -> CommandResult {
        let body_bytes = self.body_bytes + part.len();
        if let ReplyShape::Payload(writer) = self.shape {
            let members = if writer.kind().has_members() { self.count + count } else { 0 };
            if !meter.limits().can_restore(body_bytes + PAYLOAD_FRAME_BYTES, members) {
                return exceed(PAYLOAD_TOO_LARGE);
            }
        }
        self.count += count;
        self.body_bytes = body_bytes;
        self.parts.push_back(part);
        Ok(())
    }

    /// The header of a stream's payload depends on its groups, which are read last.
    pub fn set_shape(&mut self, shape: ReplyShape) {
        assert!(self.joined.is_empty(), "the header has yet to be written");
        self.shape = shape;
    }

    #[inline]
    fn write_member(
        &self,
        part: &mut Vec<u8>,
        member: Member,
        meter: &RequestMeter,
    ) -> CommandResult {
        if let ReplyShape::Payload(writer) = self.shape {
            writer.write(part, member);
            return Ok(());
        }
        let mut reply = ReplyWriter::new(part, self.protocol);
        let has_score = self.shape == ReplyShape::Ranked { with_scores: true };
        if has_score && self.protocol == RespVersion::Resp3 {
            reply.array(2);
        }
        if self.shape != ReplyShape::Values {
            reply.bulk(member.name);
        }
        if matches!(self.shape, ReplyShape::Values | ReplyShape::Map) {
            reply.bulk(member.value);
        }
        if has_score { write_score(&mut reply, Some(member.score), meter) } else { Ok(()) }
    }

    /// Does one of the steps that follow the last part. The last of them answers the request.
    pub fn release(&mut self, slice: &mut Slice, sources: &[Source]) -> SliceResult<Progress> {
        if self.join_some() {
            return Ok(Progress::Unfinished);
        }
        let now_ms = slice.conclude(sources, None)?;
        slice.context.reply.raw_owned(self.finish(now_ms));
        Ok(Progress::Answered)
    }

    /// Joins one more part to the others. Returns whether there was one.
    fn join_some(&mut self) -> bool {
        if self.joined.is_empty() {
            self.joined = Vec::with_capacity(self.body_bytes + HEADROOM_BYTES);
            self.joined.extend(self.header());
            if let ReplyShape::Payload(writer) = self.shape {
                self.checksum.add(&writer.header(self.count));
            }
        }
        let Some(part) = self.parts.pop_front() else { return false };
        if let ReplyShape::Payload(_) = self.shape {
            self.checksum.add(&part);
        }
        self.joined.extend(part);
        true
    }

    /// The whole reply, once it has been joined, without the fields that have expired by `now_ms`.
    fn finish(&mut self, now_ms: u64) -> Vec<u8> {
        let mut whole = std::mem::take(&mut self.joined);
        let header_bytes = whole.len() - self.body_bytes;
        if let ReplyShape::Payload(writer) = self.shape {
            writer.finish(&mut whole, std::mem::take(&mut self.checksum));
            whole.extend(b"\r\n");
            return whole;
        }
        for field in self.expiring.iter().flatten().rev().take_while(|field| field.at_ms < now_ms) {
            whole.truncate(whole.len() - field.bytes);
            self.count -= 1;
        }
        whole.splice(..header_bytes, self.header());
        whole
    }

    fn header(&self) -> Vec<u8> {
        let mut header = Vec::new();
        let mut reply = ReplyWriter::new(&mut header, self.protocol);
        match self.shape {
            ReplyShape::Set => reply.set(self.count),
            ReplyShape::Map => reply.map(self.count),
            ReplyShape::Ranked { with_scores: true } if self.protocol == RespVersion::Resp2 => {
                reply.array(2 * self.count);
            }
            ReplyShape::Names | ReplyShape::Values | ReplyShape::Ranked { .. } => {
                reply.array(self.count)
            }
            ReplyShape::Payload(writer) => {
                let start = writer.header(self.count);
                let length = start.len() + self.body_bytes + PayloadWriter::TRAILER_BYTES;
                reply.raw(&[format!("${length}\r\n").into_bytes(), start].concat());
            }
        }
        header
    }
}
