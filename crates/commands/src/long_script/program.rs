//! The coroutine's side of a long script: it runs the request on a fork, and then hands over what has changed.

use std::cell::RefCell;
use std::rc::Rc;

use cluster::HashSlot;
use keyspace::{Fork, ForkChanges, JournalBatch, Snapshot, ValueCompressor};
use resp::{OwnedArgs, ReplyWriter, RequestArgs, RespVersion};

use crate::acl::AccessControl;
use crate::error_code::ScriptErrorMarks;
use crate::failure::{CommandFailure, CommandResult};
use crate::fork_link::{Errand, ForkLink, Holder};
use crate::fork_outcome::ForkRun;
use crate::groups;
use crate::meter::RequestMeter;
use crate::observers::TxnObservers;
use crate::pubsub::ForkMessages;
use crate::random::SplitMix64;
use crate::request::{CommandSpec, CommandTable, CommandTxn, MultiQueue, RequestContext};
use crate::script_cache::ScriptCache;
use crate::slot::slot_of;
use crate::typed_keyspace::TypedKeyspace;

/// A fork keeps this part of its memory in pages that it could fetch again.
const CACHE_DIVISOR: usize = 6;
/// A reply is copied in one step whenever its buffer doubles.
const MAX_REPLY_BYTES: usize = 64 << 20;
const KEYS_PER_ANNOUNCEMENT: usize = 256;

pub enum ProgramEnd {
    Ran(Box<ForkRun>),
    /// The request has named no key, and its script has now used one of this slot.
    WantsSlot(HashSlot),
    Failed(CommandFailure),
}

enum Request {
    Script(&'static CommandSpec, OwnedArgs),
    Queue(MultiQueue),
}

/// A request, with its own copy of everything that a transaction would borrow from the node.
pub struct Program {
    request: Request,
    link: Rc<ForkLink>,
    fork: Fork,
    slot: Option<HashSlot>,
    meter: RequestMeter,
    observers: TxnObservers,
    scripts: RefCell<ScriptCache>,
    access: AccessControl,
    table: &'static CommandTable,
    protocol: RespVersion,
    marks_script_errors: ScriptErrorMarks,
    now_us: u64,
    random_seed: u64,
}

impl Program {
    pub fn new(
        context: &mut RequestContext,
        args: RequestArgs,
        slot: Option<(HashSlot, &Snapshot)>,
        link: Rc<ForkLink>,
    ) -> CommandResult<Self> {
        let table = context.shared.table;
        let request = match &context.session().queue {
            Some(queue) => Request::Queue(queue.clone()),
            None => Request::Script(table.resolve(args)?, args.iter().collect()),
        };
        let (shared, meter) = (&*context.shared, context.meter.for_fork(link.clone()));
        Ok(Self {
            request,
            fork: Fork::new(slot.map(|it| it.1), link.clone(), meter.max_bytes() / CACHE_DIVISOR),
            link,
            slot: slot.map(|it| it.0),
            meter,
            observers: shared.observers.for_fork(),
            scripts: shared.scripts.borrow().for_fork().into(),
            access: AccessControl {
                users: shared.access.users.clone(),
                restricted_caller: shared.access.restricted_caller.clone(),
                denials: RefCell::default(),
            },
            table,
            protocol: context.reply.protocol,
            marks_script_errors: shared.marks_script_errors,
            now_us: context.now_us,
            random_seed: context.random_seed,
        })
    }

    /// The memory that the copy of the request takes.
    pub fn request_bytes(&self) -> usize {
        match &self.request {
            Request::Script(_, words) => words.held_bytes(),
            Request::Queue(queue) => queue.held_bytes(),
        }
    }

    /// The body of the coroutine. However it ends, it frees its memory in slices too.
    pub fn run(mut self) -> ProgramEnd {
        let (mut compressor, mut reply) = (ValueCompressor::default(), Vec::new());
        let (mut node_reply_offsets, mut wanted_slot) = (Vec::new(), None);
        let mut changes = ForkChanges::default();
        let mut run = || {
            let mut keys = self.fork.keys(&mut compressor);
            let used_bytes = keys.used_bytes()?;
            let mut txn = CommandTxn {
                keys: TypedKeyspace::new(&mut keys, &mut self.observers, &self.meter, None),
                reply: ReplyWriter::new(&mut reply, self.protocol)
                    .limited_to(self.meter.max_bytes().min(MAX_REPLY_BYTES)),
                meter: &self.meter,
                slot: self.slot,
                wanted_slot: None,
                now_us: self.now_us,
                random: &mut SplitMix64(self.random_seed),
                scripts: &self.scripts,
                marks_script_errors: self.marks_script_errors,
                table: self.table,
                access: &self.access,
            };
            let outcome = match &self.request {
                Request::Script(command, words) => txn.run(command, words.as_args()),
                Request::Queue(queue) => groups::run_queued_commands(&mut txn, queue, |reply| {
                    node_reply_offsets.push(reply.mark())
                }),
            };
            wanted_slot = txn.wanted_slot;
            let error = match outcome {
                Ok(()) => None,
                Err(CommandFailure::Reply(error)) => Some(error),
                Err(failure) => return Err(failure),
            };
            let has_grown = keys.used_bytes()? > used_bytes;
            changes = self.fork.take_changes();
            self.link.set_held_bytes(Holder::Interpreter, changes.held_bytes());
            let only_batch = self.stage(&mut changes, &mut compressor, has_grown)?;
            self.announce(&changes)?;
            Ok((error, only_batch, has_grown))
        };
        let outcome = run();
        changes.dismantle(&*self.link);
        let passed_deadline_ms = self.fork.passed_deadline_ms();
        self.fork.dismantle();
        match (self.link.check_stop().and(outcome), wanted_slot) {
            (_, Some(slot)) => ProgramEnd::WantsSlot(slot),
            (Err(failure), None) => ProgramEnd::Failed(failure),
            (Ok((error, only_batch, has_grown)), None) => ProgramEnd::Ran(Box::new(ForkRun {
                reply: reply.into(),
                node_reply_offsets,
                error,
                only_batch,
                has_grown,
                passed_deadline_ms,
                messages: ForkMessages::new(self.observers.pubsub.take_uncommitted(), || {
                    self.meter.rest()
                }),
                tracker: self.observers.tracker,
                stats: self.observers.stats,
                calls: self.observers.monitor.take_uncommitted(),
                denials: self.access.denials.into_inner(),
                scripts: self.scripts.into_inner(),
            })),
        }
    }

    /// Has the changes written to the draft of a journal, or returns them if one short batch has them all.
    fn stage(
        &mut self,
        changes: &mut ForkChanges,
        compressor: &mut ValueCompressor,
        has_grown: bool,
    ) -> CommandResult<Option<JournalBatch>> {
        let Self { link, fork, slot, .. } = self;
        let (mut first, mut count) = (None, 0);
        let is_locked = &|key: &[u8]| Some(slot_of(key)) == *slot;
        let (mut original, mut decompressor) = (fork.original(), ValueCompressor::default());
        let mut original = (!has_grown).then(|| original.keys(&mut decompressor));
        changes.write_batches(
            &mut fork.keys(compressor),
            original.as_mut(),
            is_locked,
            |batch| {
                count += 1;
                if count == 1 && batch.is_short() {
                    first = Some(batch);
                    return Ok(());
                }
                let mut batches = first.take().into_iter().chain([batch]);
                batches
                    .try_for_each(|batch| link.send(Errand::Stage { batch, has_grown }).map(drop))
            },
        )?;
        Ok(first)
    }

    fn announce(&self, changes: &ForkChanges) -> CommandResult {
        let mut keys = changes.keys().peekable();
        while keys.peek().is_some() {
            self.link
                .send(Errand::Announce(keys.by_ref().take(KEYS_PER_ANNOUNCEMENT).collect()))?;
        }
        Ok(())
    }
}
