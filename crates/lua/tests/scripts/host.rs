//! A host that counts steps, and answers every command with its words.

use resp::{Args, OwnedArgs, Protocol, Writer};
use stripewell_lua::{Error, Host, Invocation, Library, Script, Stop};

pub const MEMORY_BYTES: usize = 32 << 20;
/// More than a request's time allows on any machine.
const MAX_STEPS: usize = 30_000_000;

/// `on_charge` hears the total of the steps so far, and tells whether the script may go on.
pub struct TestHost<F> {
    on_charge: F,
    steps: usize,
    reply: Vec<u8>,
}

impl<F: FnMut(usize) -> bool> Host for TestHost<F> {
    fn charge(&mut self, steps: usize) -> Result<(), Stop> {
        self.steps += steps;
        if (self.on_charge)(self.steps) { Ok(()) } else { Err(Stop::Host) }
    }

    fn reserve_cleanup(&mut self, _: usize) {}

    fn call(&mut self, command: Args<'_>, protocol: Protocol) -> Result<Vec<u8>, Stop> {
        let mut reply = Vec::new();
        let words: Vec<_> = command.iter().map(|word| &word[..word.len().min(100)]).collect();
        Writer::new(&mut reply, protocol).bulks(&words);
        Ok(reply)
    }

    fn reply(&mut self) -> Writer<'_> {
        Writer::new(&mut self.reply, Protocol::Resp2)
    }
}

/// Compiles and runs a script, and returns its reply.
pub fn run_with(
    script: &[u8],
    argv: &OwnedArgs,
    on_charge: impl FnMut(usize) -> bool,
) -> Result<Vec<u8>, Error> {
    let mut host = TestHost { on_charge, steps: 0, reply: Vec::new() };
    let invocation =
        Invocation { words: argv.as_args(), keys: 0, seed: 1, memory_bytes: MEMORY_BYTES };
    Script::compile(script, &mut host)?.run(&Library::default(), invocation, &mut host)?;
    Ok(host.reply)
}

pub fn run(script: impl AsRef<[u8]>) -> Result<Vec<u8>, Error> {
    run_with(script.as_ref(), &OwnedArgs::default(), |steps| steps < MAX_STEPS)
}
