//! Lua scripts: the cache of their texts, and the interpreter that runs them.

mod bridge;
mod budget;
mod convert;
mod interpreter;
mod json;
mod library;
mod number;
mod pattern;
mod source;

use std::collections::BTreeMap;
use std::rc::Rc;

use interpreter::Interpreter;
use resp::Args;
pub use source::Digest;
use source::Source;

use crate::failure::{Failure, Outcome, fail};
use crate::meter::RequestMeter;
use crate::txn::Txn;

const MAX_SCRIPTS: usize = 1000;
const MAX_CACHED_BYTES: usize = 2 << 20;
/// An interpreter that has grown beyond this, or had a runaway script, is dropped. That gives all
/// its memory back.
const MAX_IDLE_INTERPRETER_BYTES: usize = 8 << 20;
const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";

/// What a script may do to keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

/// One call of a script.
pub struct Call<'a> {
    /// `KEYS`, then `ARGV`.
    pub words: Args<'a>,
    pub keys: usize,
    pub access: Access,
}

/// The scripts that a node knows.
pub struct Scripts {
    cache: BTreeMap<Digest, Cached>,
    cached_bytes: usize,
    uses: u64,
    /// Made when first needed, so that a node without scripts pays nothing.
    interpreter: Option<Interpreter>,
    meter: Rc<RequestMeter>,
}

struct Cached {
    source: Source,
    last_use: u64,
}

impl Scripts {
    pub fn new(meter: Rc<RequestMeter>) -> Self {
        Self { cache: BTreeMap::new(), cached_bytes: 0, uses: 0, interpreter: None, meter }
    }

    pub fn has(&self, digest: Digest) -> bool {
        self.cache.contains_key(&digest)
    }

    pub fn flush(&mut self) {
        *self = Self::new(self.meter.clone());
    }

    pub fn held_bytes(&self) -> usize {
        self.cached_bytes + self.interpreter.as_ref().map_or(0, Interpreter::used_bytes)
    }

    /// Keeps a script, if it compiles.
    pub fn load(&mut self, text: &[u8]) -> Outcome<Digest> {
        let digest = Digest::of(text);
        if self.has(digest) {
            return Ok(digest);
        }
        let source = Source::parse(text)?;
        let interpreter =
            self.interpreter.get_or_insert_with(|| Interpreter::new(self.meter.clone()));
        let compiled = interpreter.compile(digest, &source.code).map(drop);
        self.trim_interpreter();
        compiled?;
        self.cached_bytes += source.code.len();
        while self.cache.len() >= MAX_SCRIPTS || self.cached_bytes > MAX_CACHED_BYTES {
            self.evict_stalest();
        }
        self.uses += 1;
        self.cache.insert(digest, Cached { source, last_use: self.uses });
        Ok(digest)
    }

    pub fn run(&mut self, digest: Digest, mut call: Call<'_>, txn: &mut Txn<'_, '_>) -> Outcome {
        let Cached { source, last_use } = self.cache.get_mut(&digest).ok_or(NO_SCRIPT)?;
        self.uses += 1;
        *last_use = self.uses;
        if (source.access, call.access) == (Some(Access::Write), Access::Read) {
            return fail("ERR Can not execute a script with write flag using *_ro command.");
        }
        call.access = source.access.unwrap_or(call.access);
        let interpreter =
            self.interpreter.get_or_insert_with(|| Interpreter::new(self.meter.clone()));
        let outcome = interpreter.run(digest, &source.code, &call, txn);
        self.interpreter.take_if(|_| matches!(outcome, Err(Failure::Excess(_))));
        self.trim_interpreter();
        outcome
    }

    fn evict_stalest(&mut self) {
        let stalest = self.cache.iter().min_by_key(|(_, cached)| cached.last_use);
        let (&digest, cached) = stalest.expect("one script alone always fits");
        self.cached_bytes -= cached.source.code.len();
        self.cache.remove(&digest);
        if let Some(interpreter) = &mut self.interpreter {
            interpreter.forget(digest);
        }
    }

    fn trim_interpreter(&mut self) {
        self.interpreter
            .take_if(|interpreter| interpreter.used_bytes() > MAX_IDLE_INTERPRETER_BYTES);
    }
}
