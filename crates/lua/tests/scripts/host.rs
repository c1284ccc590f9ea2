//! A host that counts steps, and answers every command with its words.

use resp::{OwnedArgs, ReplyWriter, RequestArgs, RespVersion};
use stripewell_lua::{CompiledScript, Invocation, Library, ScriptError, ScriptHost, StopReason};

pub const MEMORY_BYTES: usize = 32 << 20;
/// More than a request's time allows on any machine.
const MAX_STEPS: usize = 30_000_000;

/// `on_charge` hears the total of the steps so far, and tells whether the script may go on.
pub struct TestHost<F> {
    on_charge: F,
    steps: usize,
    reply: Vec<u8>,
}

impl<F: FnMut(usize) -> bool> ScriptHost for TestHost<F> {
    fn charge(&mut self, steps: usize) -> Result<(), StopReason> {
        self.steps += steps;
        if (self.on_charge)(self.steps) { Ok(()) } else { Err(StopReason::Host) }
    }

    fn report_memory(&mut self, _: usize, _: usize) {}

    fn call(
        &mut self,
        command: RequestArgs<'_>,
        protocol: RespVersion,
    ) -> Result<Vec<u8>, StopReason> {
        let mut reply = Vec::new();
        let words: Vec<_> = command.iter().map(|word| &word[..word.len().min(100)]).collect();
        ReplyWriter::new(&mut reply, protocol).bulks(&words);
        Ok(reply)
    }

    fn is_permitted(&mut self, _: RequestArgs<'_>) -> Result<Result<bool, String>, StopReason> {
        Ok(Ok(true))
    }

    fn reply(&mut self) -> ReplyWriter<'_> {
        ReplyWriter::new(&mut self.reply, RespVersion::Resp2)
    }
}

/// Compiles and runs a script, and returns its reply.
pub fn run_with(
    script: &[u8],
    argv: &OwnedArgs,
    on_charge: impl FnMut(usize) -> bool,
) -> Result<Vec<u8>, ScriptError> {
    let mut host = TestHost { on_charge, steps: 0, reply: Vec::new() };
    let invocation =
        Invocation { words: argv.as_args(), keys: 0, seed: 1, memory_bytes: MEMORY_BYTES };
    CompiledScript::compile(script, &mut host)?.run(&Library::default(), invocation, &mut host)?;
    Ok(host.reply)
}

pub fn run(script: impl AsRef<[u8]>) -> Result<Vec<u8>, ScriptError> {
    run_with(script.as_ref(), &OwnedArgs::default(), |steps| steps < MAX_STEPS)
}
