//! A reply that is written over many turns.
//!
//! Its length is not known at first, and to move a buffer of tens of megabytes would take more than a turn. So it
//! is written in parts, which are then joined one at a time in a buffer of the right size.

use std::collections::VecDeque;

use keyspace::Member;
use rdb::PayloadWriter;
use resp::{ReplyWriter, RespVersion};

use crate::failure::{CommandResult, PAYLOAD_TOO_LARGE, exceed};
use crate::long_plan::ReplyShape;
use crate::meter::RequestMeter;
use crate::score::write_score;
use crate::settings::MAX_PAYLOAD_BYTES;

/// The connection's earlier replies are put in front of this one, and take no more than this.
const HEADROOM_BYTES: usize = 256 << 10;
/// A payload's header and trailer take no more than this.
const PAYLOAD_FRAME_BYTES: usize = 32;

pub struct LongReply {
    shape: ReplyShape,
    protocol: RespVersion,
    parts: VecDeque<Vec<u8>>,
    joined: Vec<u8>,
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
        let body_bytes = self.body_bytes + part.len();
        if !self.hides_expired_fields() && body_bytes + PAYLOAD_FRAME_BYTES > MAX_PAYLOAD_BYTES {
            return exceed(PAYLOAD_TOO_LARGE);
        }
        self.count += count;
        self.body_bytes = body_bytes;
        self.parts.push_back(part);
        self.expiring_count += expiring.len();
        self.expiring.push(expiring);
        Ok(())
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

    /// Joins one more part to the others, once all have been written. Returns whether there was one.
    pub fn join_some(&mut self) -> bool {
        if self.joined.is_empty() {
            self.joined = Vec::with_capacity(self.body_bytes + HEADROOM_BYTES);
            self.joined.extend(self.header());
        }
        self.parts.pop_front().map(|part| self.joined.extend(part)).is_some()
    }

    /// The whole reply, once it has been joined, without the fields that have expired by `now_ms`.
    pub fn finish(&mut self, now_ms: u64) -> Vec<u8> {
        let mut whole = std::mem::take(&mut self.joined);
        let header_bytes = whole.len() - self.body_bytes;
        if let ReplyShape::Payload(writer) = self.shape {
            writer.finish(&mut whole, header_bytes - writer.header(self.count).len());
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
