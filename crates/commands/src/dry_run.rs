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
use crate::request::{CommandFlag, CommandHandler, CommandSpec, CommandTxn, KeySpec, SharedState};
use crate::slot::slot_of;
use crate::typed_keyspace::TypedKeyspace;

/// Runs a transaction on the lane of a slot, rolls it back, and returns whether to go on to the
/// next request.
pub type DryRunFn<'a> = &'a mut dyn FnMut(HashSlot, TxnBody<'_>) -> ControlFlow<()>;

impl CommandEngine {
    /// Offers the requests in `input` to `dry_run`, each on its own. Nothing is answered or counted.
    pub fn dry_run(&mut self, input: &[u8], now_us: u64, dry_run: DryRunFn<'_>) {
        let Self { parser, meter, shared, .. } = self;
        meter.start(0);
        meter.start_clock();
        let mut rest = input;
        for _ in 0..MAX_LOOKAHEAD_REQUESTS {
            let parsed = parser.parse(rest, &mut ParseProgress::default(), AUTHENTICATED_LIMITS);
            let Ok(Some(ParsedRequest { args, length })) = parsed else { break };
            rest = &rest[length..];
            if !args.is_empty()
                && let Ok(command) = COMMAND_TABLE.resolve(args)
                && dry_run_request(shared, meter, command, args, now_us, dry_run).is_break()
            {
                break;
            }
        }
    }
}

/// A write needs the pages that it allocates and frees as well as those of its keys, and only
/// running it can tell which they are. A script may run for long, so like a read it only has its
/// keys looked up.
fn dry_run_request(
    shared: &mut SharedState,
    meter: &RequestMeter,
    command: &CommandSpec,
    args: RequestArgs<'_>,
    now_us: u64,
    dry_run: DryRunFn<'_>,
) -> ControlFlow<()> {
    let is_plain_write = command.has_flag(CommandFlag::Write) && command.keys != KeySpec::Counted;
    let (CommandHandler::Data(handler), Ok(Some(slot)), true) =
        (command.handler, command.slot(args), is_plain_write)
    else {
        let mut keys = command.keys_in(args);
        return keys.try_for_each(|key| dry_run(slot_of(key), &mut |keys| keys.get(key).map(drop)));
    };
    dry_run(slot, &mut |space: &mut Keyspace<'_>| -> Result<(), TxnAbort> {
        let mut reply = Vec::new();
        shared.observers.roll_back();
        meter.begin_transaction();
        let mut txn = CommandTxn {
            keys: TypedKeyspace::new(space, &mut shared.observers, meter, None),
            meter,
            reply: ReplyWriter::new(&mut reply, RespVersion::default())
                .limited_to(meter.max_bytes()),
            slot: Some(slot),
            now_us,
            random: &mut shared.random,
            scripts: &shared.scripts,
            table: shared.table,
        };
        if let Err(CommandFailure::Abort(abort)) = handler.run(&mut txn, args) {
            Err(abort)
        } else {
            Ok(())
        }
    })
}
