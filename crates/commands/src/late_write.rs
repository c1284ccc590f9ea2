//! Whether a request could undo a later write, if the network had delayed it. This is told without running it.

use cluster::MonoTime;
use resp::{ParsedRequest, RequestArgs};

use crate::engine::CommandEngine;
use crate::groups::COMMAND_TABLE;
use crate::lookahead::AUTHENTICATED_LIMITS;
use crate::recent_writes::RecentWrites;
use crate::request::{ClientId, CommandSpec, KeySpec, MultiQueue};

/// A request with more keys is taken to meet a later write, so that judging it takes little time.
const MAX_JUDGED_KEYS: usize = 256;

/// What a request could do, if it had been sent long ago. The cases get worse in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LateEffect {
    /// It changes no key.
    Reads,
    /// It changes only keys that nobody else has written.
    UndoesNothing,
    /// It is a write to a key that may have been written since.
    MayUndo,
}

impl CommandEngine {
    /// The node must say the time before each run of requests.
    #[inline]
    pub fn set_time(&mut self, now: MonoTime) {
        self.shared.observers.recent_writes.set_time(now);
    }

    /// What the first request in `input` could do, if it had been on its way `since` then, or for ever. Call
    /// [`Self::end_doubtful_request`] once it has been offered.
    #[cold]
    pub fn late_effect(
        &mut self,
        client: ClientId,
        input: &[u8],
        since: Option<MonoTime>,
    ) -> LateEffect {
        let session = &self.shared.sessions[&client];
        // A large request arrives in many pieces, and must not be parsed from its start for each.
        let mut progress = session.progress;
        let parsed = self.parser.parse(input, &mut progress, AUTHENTICATED_LIMITS);
        let Ok(Some(ParsedRequest { args, .. })) = parsed else { return LateEffect::Reads };
        if args.is_empty() {
            return LateEffect::Reads;
        }
        let Ok(command) = COMMAND_TABLE.resolve(args) else { return LateEffect::Reads };
        let writes = &mut self.shared.observers.recent_writes;
        let mut judge = Judge { writes, since, key_count: 0 };
        let effect = match &session.queue {
            Some(queue) if command.name == "exec" => judge.effect_of_queue(queue),
            Some(_) => LateEffect::Reads,
            None => judge.effect_of(command, args),
        };
        if effect == LateEffect::UndoesNothing {
            writes.begin_clearance();
        }
        effect
    }

    /// Returns whether the request has yielded because a script wrote a key that it had not declared.
    pub fn end_doubtful_request(&mut self) -> bool {
        let writes = &mut self.shared.observers.recent_writes;
        let has_exceeded = writes.is_clearance_exceeded();
        writes.end_clearance();
        has_exceeded
    }
}

struct Judge<'a> {
    writes: &'a mut RecentWrites,
    since: Option<MonoTime>,
    key_count: usize,
}

impl Judge<'_> {
    fn effect_of_queue(&mut self, queue: &MultiQueue) -> LateEffect {
        if queue.len() > MAX_JUDGED_KEYS {
            return LateEffect::MayUndo;
        }
        let effects = queue.iter().map(|(command, args)| self.effect_of(command, args));
        effects.max().unwrap_or(LateEffect::Reads)
    }

    fn effect_of(&mut self, command: &CommandSpec, args: RequestArgs<'_>) -> LateEffect {
        if !command.may_write() {
            return LateEffect::Reads;
        }
        // A flush names no key, and writes them all.
        let may_undo = command.keys == KeySpec::None
            || self.since.is_none()
            || command.keys_in(args).any(|key| {
                self.key_count += 1;
                self.writes.allow(key);
                self.key_count > MAX_JUDGED_KEYS
                    || self.since.is_some_and(|since| self.writes.may_be_written(key, since))
            });
        if may_undo { LateEffect::MayUndo } else { LateEffect::UndoesNothing }
    }
}
