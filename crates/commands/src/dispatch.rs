//! From a client's bytes to a command, and from its outcome to a reply.

use resp::{Args, Limits, Writer};

use crate::context::Context;
use crate::failure::{Failure, Outcome, fail};
use crate::table::{self, Command, Flag, Run};
use crate::word::Word;
use crate::{ClientId, Clients, Host, Step, family};

/// The longest request. It is far above the longest value, so that a client that sends too large
/// a value gets an error and keeps its connection.
pub const MAX_REQUEST_BYTES: usize = 16 << 20;

pub const MEMBER: Limits = Limits { bytes: MAX_REQUEST_BYTES as u32, words: 1 << 20 };
const STRANGER: Limits = Limits { bytes: 16 << 10, words: 16 };

#[inline]
pub fn step(
    clients: &mut Clients,
    client: ClientId,
    input: &[u8],
    host: &mut dyn Host,
    out: &mut Vec<u8>,
) -> Step {
    let Clients { parser, meter, shared } = clients;
    let session = shared.sessions.get_mut(&client).expect("requests come from open sessions");
    meter.start(std::mem::take(&mut session.retries));
    let mut reply = Writer::new(out, session.protocol).limited_to(meter.max_bytes());
    let limits = if session.authenticated { MEMBER } else { STRANGER };
    let (args, consumed) = match parser.parse(input, &mut session.progress, limits) {
        Ok(None) => return Step::Incomplete,
        Ok(Some(blank)) if blank.args.is_empty() => {
            return Step::Answered { consumed: blank.length };
        }
        Ok(Some(request)) => (request.args, request.length),
        Err(bad) => {
            let unless = if session.authenticated { "" } else { " (before AUTH)" };
            reply.error(format!("ERR Protocol error: {bad}{unless}"));
            return Step::Close;
        }
    };

    let now_us = host.unix_us();
    let command =
        meter.admit(args.len(), consumed).and_then(|()| admit(args, session.authenticated));
    let (queueing, start) = (session.queue.is_some(), reply.mark());
    session.latest_us = now_us;
    session.latest_command = command.as_ref().map_or("NULL", |command| command.name);

    let mut context = Context { shared, meter, host, client, reply, now_us, closing: false };
    let outcome = match command {
        Ok(command) if queueing && !command.has_flag(Flag::Unqueued) => {
            family::enqueue(&mut context, command, args)
        }
        Ok(command) if command.has_flag(Flag::Fast) => run(&mut context, command, args),
        Ok(command) => run_timed(&mut context, command, args),
        Err(failure) => reject(&mut context, args, failure),
    };
    finish_request(&mut context, outcome, start, consumed)
}

#[inline]
fn admit(args: Args<'_>, authenticated: bool) -> Outcome<&'static Command> {
    let command = table::resolve(args)?;
    if !authenticated && !command.has_flag(Flag::NoAuth) {
        return fail("NOAUTH Authentication required.");
    }
    Ok(command)
}

#[inline]
fn run(context: &mut Context<'_>, command: &Command, args: Args<'_>) -> Outcome {
    match command.handler {
        Run::Data(handler) => {
            if command.has_flag(Flag::Write) {
                context.host.expect_write();
            }
            context.transact(command.slot(args)?, |txn| handler.run(txn, args))
        }
        Run::Node(handler) => handler.run(context, args),
    }
}

/// Two readings of a clock cost as much as the rest of a `GET`, so fast commands go without.
fn run_timed(context: &mut Context<'_>, command: &Command, args: Args<'_>) -> Outcome {
    context.meter.start_clock();
    let outcome = run(context, command, args);
    let took_us = context.meter.elapsed_us();
    let shared = &mut *context.shared;
    shared.slowlog.record_if_slow(args, took_us, context.now_us, &shared.sessions[&context.client]);
    outcome
}

#[cold]
fn reject(context: &mut Context<'_>, args: Args<'_>, failure: Failure) -> Outcome {
    // A web page can make a browser send HTTP to loopback, with commands in its body.
    context.closing = args[0].is_keyword("post") || args[0].is_keyword("host:");
    family::mark_dirty(context);
    match failure {
        Failure::Reply(error) if args[0].is_keyword("exec") => {
            context.shared.end_transaction(context.client);
            let error = error.trim_start_matches("ERR ");
            fail(format!("EXECABORT Transaction discarded because of: {error}"))
        }
        failure => Err(failure),
    }
}

#[inline]
fn finish_request(
    context: &mut Context<'_>,
    outcome: Outcome,
    start: usize,
    consumed: usize,
) -> Step {
    if let Err(failure) = outcome {
        context.reply.rewind(start);
        if let Failure::Wait | Failure::Yield = failure {
            context.session().retries = context.meter.retries();
        }
        match failure {
            Failure::Wait => return Step::Waiting,
            Failure::Yield => return Step::Yielded,
            Failure::Reply(error) => context.reply.error(&*error),
            Failure::LimitExceeded(error) => context.reply.error(error),
            Failure::Abort(_) => unreachable!("a halt ends with its transaction"),
        }
        context.shared.errors += 1;
    }
    context.shared.requests += 1;
    if context.closing { Step::Close } else { Step::Answered { consumed } }
}
