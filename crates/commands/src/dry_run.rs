//! Looking ahead in a client's pipeline, so that the node can request or prefetch the pages that
//! later requests will need.

use std::ops::ControlFlow;

use cluster::HashSlot;
use keyspace::{Keyspace, TxnAbort};
use resp::{ParseProgress, ParsedRequest, ReplyWriter, RequestArgs, RespVersion};

use crate::engine::CommandEngine;
use crate::failure::CommandFailure;
use crate::groups::COMMAND_TABLE;
use crate::host::TxnBody;
use crate::lookahead::{AUTHENTICATED_LIMITS, MAX_LOOKAHEAD_REQUESTS};
use crate::meter::RequestMeter;
use crate::random::SplitMix64;
use crate::request::{
    ClientId, ClientSession, CommandFlag, CommandHandler, CommandSpec, CommandTxn, KeySpec,
    MultiQueue, SharedState, missing_right,
};
use crate::slot::slot_of;
use crate::ticket::Ticket;
use crate::typed_keyspace::TypedKeyspace;

/// Runs a transaction on the lane of a slot, rolls it back, and returns whether to go on to the
/// next request.
pub type DryRunFn<'a> = &'a mut dyn FnMut(HashSlot, TxnBody<'_>) -> ControlFlow<()>;

/// A dry run looks at no more of a client's input than this.
const MAX_DRY_RUN_BYTES: usize = 2 << 20;

/// How far a dry run has come in a client's input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DryRunCursor {
    /// The requests in this much of the input have been tried.
    bytes: usize,
    /// How many keys of the next request have been looked up.
    keys: usize,
}

impl DryRunCursor {
    /// Notes that the first `bytes` have left the input.
    #[inline]
    pub fn consume(&mut self, bytes: usize) {
        *self = match self.bytes.checked_sub(bytes) {
            Some(bytes) => Self { bytes, ..*self },
            None => Self::default(),
        };
    }

    /// Looks up those of a request's `keys` that have not been, each in a transaction of its own,
    /// so that one absent page does not hide the next.
    fn look_up<'k>(
        &mut self,
        keys: impl Iterator<Item = &'k [u8]>,
        dry_run: DryRunFn<'_>,
    ) -> ControlFlow<()> {
        keys.skip(self.keys).try_for_each(|key| {
            self.keys += 1;
            dry_run(slot_of(key), &mut |keys| keys.get(key).map(drop))
        })
    }
}

impl CommandEngine {
    /// Offers the requests in a client's `input` to `dry_run`, from `cursor` on. Nothing is answered
    /// or counted. Returns `Continue` if it has reached the end.
    ///
    /// A write needs the pages that it allocates and frees as well as those of its keys, and only
    /// running it can tell which they are. The same goes for a quick read of a collection's members.
    /// A script may run for long, so like any other read it only has its keys looked up. So do the
    /// commands that are queued for `EXEC`.
    pub fn dry_run(
        &mut self,
        client: ClientId,
        input: &[u8],
        cursor: &mut DryRunCursor,
        now_us: u64,
        dry_run: DryRunFn<'_>,
    ) -> ControlFlow<()> {
        let Self { parser, meter, shared, .. } = self;
        meter.start(0);
        meter.start_clock();
        let input = &input[..input.len().min(MAX_DRY_RUN_BYTES)];
        for _ in 0..MAX_LOOKAHEAD_REQUESTS {
            let rest = &input[cursor.bytes..];
            let parsed = parser.parse(rest, &mut ParseProgress::default(), AUTHENTICATED_LIMITS);
            let Ok(Some(ParsedRequest { args, length })) = parsed else {
                return ControlFlow::Continue(());
            };
            let ((ticket, args), mut flow) = (args.split_ticket(), ControlFlow::Continue(()));
            if !args.is_empty()
                && let Ok(command) = COMMAND_TABLE.resolve(args)
            {
                let is_run = command.has_flag(CommandFlag::Write)
                    && command.keys != KeySpec::SCRIPT
                    || command.has_flag(CommandFlag::Fast)
                        && matches!(command.keys, KeySpec::At(1));
                let session = shared.sessions.get(&client);
                // A value that is written may be sampled for a dictionary, even if it is rolled back.
                let is_run = is_run
                    && session.and_then(|it| it.user.as_ref()).is_some_and(|user| {
                        user.is_unrestricted
                            || matches!(missing_right(user, command, args, meter), Ok(None))
                    });
                if let Some(Ticket { client, number, .. }) = ticket.and_then(Ticket::parse)
                    && let Some(user) = session.map(ClientSession::user_name)
                    && let Some(key) =
                        command.keys_in(args).next().filter(|_| command.heeds_ticket())
                {
                    // The request's keys decide whether the dry run goes on.
                    _ = dry_run(slot_of(key), &mut |keys| {
                        keys.request_receipt(user, client, number)
                    });
                }
                let session = session.filter(|_| cursor.bytes == 0);
                let queue = session.and_then(|session| session.queue.as_ref());
                let queued = queue.into_iter().flat_map(MultiQueue::iter);
                // Running a command looks its first key up.
                let own = command.keys_in(args).skip(is_run.into());
                cursor
                    .look_up(queued.flat_map(|(it, args)| it.keys_in(args)).chain(own), dry_run)?;
                if is_run {
                    flow = dry_run_command(shared, meter, command, args, now_us, dry_run);
                }
            }
            *cursor = DryRunCursor { bytes: cursor.bytes + length, keys: 0 };
            flow?;
        }
        ControlFlow::Break(())
    }
}

fn dry_run_command(
    shared: &mut SharedState,
    meter: &RequestMeter,
    command: &CommandSpec,
    args: RequestArgs<'_>,
    now_us: u64,
    dry_run: DryRunFn<'_>,
) -> ControlFlow<()> {
    let (CommandHandler::Data(handler), Ok(Some(slot))) = (command.handler, command.slot(args))
    else {
        let look_up = |key| dry_run(slot_of(key), &mut |keys| keys.get(key).map(drop));
        return command.keys_in(args).take(1).try_for_each(look_up);
    };
    dry_run(slot, &mut |space: &mut Keyspace<'_>| -> Result<(), TxnAbort> {
        let mut reply = Vec::new();
        shared.observers.roll_back();
        meter.begin_transaction();
        let mut txn = CommandTxn {
            marks_script_errors: Default::default(),
            keys: TypedKeyspace::new(space, &mut shared.observers, meter, None),
            meter,
            reply: ReplyWriter::new(&mut reply, RespVersion::default())
                .limited_to(meter.max_bytes()),
            slot: Some(slot),
            wanted_slot: None,
            now_us,
            random: &mut SplitMix64(0),
            scripts: &shared.scripts,
            table: shared.table,
            access: &shared.access,
        };
        if let Err(CommandFailure::Abort(abort)) = handler.run(&mut txn, args) {
            Err(abort)
        } else {
            Ok(())
        }
    })
}
