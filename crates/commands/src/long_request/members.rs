//! The steps of a long request that goes over the members of collections.
//!
//! The first pass takes the members as the input gives them. Those that are also needed in the order of their
//! scores or expiries are kept, in sorted runs, and the second pass merges those. What is left of a trimmed set
//! may be too much to keep, and so may a payload, so the second pass reads those again.

use std::collections::BTreeSet;

use keyspace::{Member, name_order};
use resp::RespVersion;

use super::chunk::{Chunk, OrderedMember};
use super::input::MemberReader;
use super::merge::Merge;
use super::payload_window::weight_of;
use super::reply::LongReply;
use super::reservoir::Reservoir;
use super::slice::{Progress, Slice, SliceResult};
use crate::long_plan::{Finding, MemberInput, MemberOutput, ReplyShape, StoreTarget};
use crate::random::SplitMix64;

pub struct MemberJob {
    reader: MemberReader,
    sink: Sink,
    pass: Pass,
    /// The members that are on their way to the sink, which may have had to wait.
    pending: Chunk,
    for_second_pass: Merge,
    /// If the second pass reads the members again, the orders by name that twins have.
    twin_orders: BTreeSet<u64>,
    /// How many members the first pass has had.
    count: usize,
}

enum Sink {
    Count,
    Sample(Reservoir),
    /// A reply of a sorted set's members `needs_ranking` if they do not come by rank.
    Reply {
        reply: LongReply,
        needs_ranking: bool,
    },
    Store(StoreTarget),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    First,
    Second,
    Over,
}

impl MemberJob {
    pub fn new(input: MemberInput, output: MemberOutput, protocol: RespVersion) -> Self {
        let sink = match output {
            MemberOutput::Count => Sink::Count,
            MemberOutput::Sample(count) => Sink::Sample(Reservoir::new(count)),
            MemberOutput::Reply(shape) => Sink::Reply {
                reply: LongReply::new(shape, protocol),
                needs_ranking: matches!(
                    (shape, &input),
                    (ReplyShape::Ranked { .. }, MemberInput::Combination(_))
                ),
            },
            MemberOutput::Store(target) => Sink::Store(target),
        };
        Self {
            reader: MemberReader::new(input, matches!(sink, Sink::Store(_))),
            sink,
            pass: Pass::First,
            pending: Chunk::default(),
            for_second_pass: Merge::default(),
            twin_orders: BTreeSet::new(),
            count: 0,
        }
    }

    pub fn held_bytes(&self) -> usize {
        let reply_bytes = match &self.sink {
            Sink::Reply { reply, .. } => reply.held_bytes(),
            Sink::Sample(reservoir) => reservoir.held_bytes(),
            Sink::Count | Sink::Store(_) => 0,
        };
        self.reader.held_bytes()
            + self.pending.held_bytes()
            + self.for_second_pass.held_bytes()
            + reply_bytes
    }

    pub fn step(&mut self, slice: &mut Slice) -> SliceResult<Progress> {
        match (self.pass, self.pending.is_empty()) {
            (Pass::First, true) if self.count >= self.reader.limit() => self.pass = Pass::Over,
            (Pass::First, true) => match self.reader.step(slice)? {
                Some(chunk) => self.pending = chunk,
                None => self.pass = Pass::Second,
            },
            (Pass::First, false) => self.deliver_first(slice)?,
            (Pass::Second, true) if self.reader.repeats_by_weight() => self.read_again(slice)?,
            (Pass::Second, true) => self.merge_some(slice.step_members()),
            (Pass::Second, false) => self.deliver_second(slice)?,
            (Pass::Over, _) => return self.answer(slice),
        }
        Ok(Progress::Unfinished)
    }

    fn deliver_first(&mut self, slice: &mut Slice) -> SliceResult {
        let (pending, mut kept) = (&self.pending, Chunk::default());
        match &mut self.sink {
            Sink::Count => {}
            Sink::Sample(reservoir) => {
                let random =
                    &mut SplitMix64(slice.context.random_seed ^ ((self.count as u64) << 32));
                pending.iter().for_each(|it| reservoir.offer(it.member.name, random));
            }
            Sink::Reply { needs_ranking: true, .. } => {
                pending.iter().for_each(|it| kept.push(it.member.sort_key().0, it.member, false));
            }
            Sink::Reply { reply, .. } => {
                let waits =
                    |member: &Member| member.expires_at_ms.filter(|_| reply.hides_expired_fields());
                let members = || pending.iter().map(|it| it.member);
                for (at_ms, member) in
                    members().filter_map(|member| Some((waits(&member)?, member)))
                {
                    kept.push(u64::MAX - at_ms, member, false);
                }
                let others = Vec::from_iter(members().filter(|member| waits(member).is_none()));
                reply.write(others.into_iter(), slice.context.meter)?;
            }
            Sink::Store(StoreTarget { kind, .. }) => {
                slice.write_draft((self.count == 0).then_some(*kind), |drafts, draft| {
                    drafts.append_by_name(draft, pending.iter().map(|it| it.member))
                })?;
                for OrderedMember { member, has_twin, order } in pending.iter() {
                    if self.reader.repeats_by_weight() {
                        self.twin_orders.extend(has_twin.then_some(order));
                    } else if let Some(weight) = weight_of(member, *kind) {
                        kept.push(weight, Member { value: &[], ..member }, has_twin);
                    }
                }
            }
        }
        self.for_second_pass.add_run(kept);
        self.count += std::mem::take(&mut self.pending).len();
        Ok(())
    }

    fn read_again(&mut self, slice: &mut Slice) -> SliceResult {
        let seed = slice.hash_seed();
        match self.reader.step_by_weight(slice)? {
            Some(chunk) => chunk.iter().for_each(|OrderedMember { member, .. }| {
                let order = name_order(member.name, seed).into();
                self.pending.push(order, member, self.twin_orders.contains(&order));
            }),
            None => self.pass = Pass::Over,
        }
        Ok(())
    }

    fn merge_some(&mut self, most: usize) {
        self.pending = self.for_second_pass.take(most);
        if self.pending.is_empty() {
            self.pass = Pass::Over;
        }
    }

    fn deliver_second(&mut self, slice: &mut Slice) -> SliceResult {
        let pending = &self.pending;
        match &mut self.sink {
            Sink::Count | Sink::Sample(_) => unreachable!("it keeps no member for a second pass"),
            Sink::Reply { reply, .. } => {
                reply.write(pending.iter().map(|it| it.member), slice.context.meter)?
            }
            Sink::Store(_) => slice.write_draft(None, |drafts, draft| {
                drafts.append_by_weight(draft, pending.iter().map(|it| (it.member, it.has_twin)))
            })?,
        }
        self.pending = Chunk::default();
        Ok(())
    }

    fn answer(&mut self, slice: &mut Slice) -> SliceResult<Progress> {
        let sources = self.reader.sources();
        match &mut self.sink {
            Sink::Count => {
                slice.conclude(sources, None)?;
                slice.context.reply.count(self.count.min(self.reader.limit()));
            }
            Sink::Sample(reservoir) => {
                return Ok(Progress::Prepared(Some(Finding::Sample(reservoir.take_names()))));
            }
            Sink::Reply { reply, .. } => return reply.release(slice, sources),
            Sink::Store(target) => _ = slice.conclude(sources, Some((target, self.count)))?,
        }
        Ok(Progress::Answered)
    }
}
