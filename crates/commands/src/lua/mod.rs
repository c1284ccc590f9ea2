//! The scripts that a node keeps, and running one. The interpreter is the crate `lua`.

mod bridge;
mod source;

use std::collections::BTreeMap;

use bridge::ScriptBridge;
use lua::{CHUNK_NAME, CompiledScript, Invocation, Library};
use resp::RequestArgs;
pub use source::ScriptDigest;
use source::ScriptSource;

use crate::failure::{CommandResult, fail};
use crate::meter::RequestMeter;
use crate::txn::CommandTxn;

const MAX_SCRIPTS: usize = 1000;
/// What a script takes in the cache's own tree, whose nodes may be half empty.
const ENTRY_BYTES: usize = 2 * size_of::<(ScriptDigest, CachedScript)>();
const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";
const TURNED_OFF: &str = "ERR scripts are turned off on this node, by --no-scripts";

/// What a script may do to keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScriptAccess {
    Read,
    Write,
}

/// One call of a script.
pub struct ScriptCall<'a> {
    /// `KEYS`, then `ARGV`.
    pub words: RequestArgs<'a>,
    pub keys: usize,
    pub access: ScriptAccess,
}

/// The compiled scripts that a node knows. They are all that scripting holds between requests, and
/// the stalest make way for new ones, so they are never a reason to close a client.
pub struct ScriptCache {
    is_enabled: bool,
    cache: BTreeMap<ScriptDigest, CachedScript>,
    cached_bytes: usize,
    uses: u64,
    /// Made when first needed, so that a node without scripts pays nothing.
    library: Option<Library>,
}

struct CachedScript {
    script: CompiledScript,
    /// What its `#!lua` line declares, if it has one.
    access: Option<ScriptAccess>,
    bytes: usize,
    last_use: u64,
}

/// What one run may take: a sixteenth of the node's memory, from 12 to 32 MiB.
fn max_memory_bytes(meter: &RequestMeter) -> usize {
    (4 * meter.max_bytes()).min(32 << 20)
}

/// What the cache may take: a 128th of the node's memory, from 1.5 to 8 MiB.
fn max_cached_bytes(meter: &RequestMeter) -> usize {
    (meter.max_bytes() / 2).min(8 << 20)
}

impl ScriptCache {
    pub fn new(is_enabled: bool) -> Self {
        Self { is_enabled, cache: BTreeMap::new(), cached_bytes: 0, uses: 0, library: None }
    }

    pub fn has(&self, digest: ScriptDigest) -> bool {
        self.cache.contains_key(&digest)
    }

    pub fn flush(&mut self) {
        *self = Self::new(self.is_enabled);
    }

    /// Keeps a script, if it compiles.
    pub fn load(
        &mut self,
        text: &[u8],
        txn: &mut CommandTxn<'_, '_>,
    ) -> CommandResult<ScriptDigest> {
        self.check_enabled()?;
        let ScriptSource { code, access } = ScriptSource::parse(text)?;
        let digest = ScriptDigest::of(text, txn.meter)?;
        if self.has(digest) {
            return Ok(digest);
        }
        let mut bridge = ScriptBridge::new(txn, ScriptAccess::Read);
        let script = CompiledScript::compile(code, &mut bridge).map_err(|error| match error {
            lua::ScriptError::Script { message, .. } => {
                format!("ERR Error compiling script (new function): {message}").into()
            }
            lua::ScriptError::Stopped(stop) => bridge.explain(stop),
        })?;
        let bytes = script.held_bytes() + ENTRY_BYTES;
        self.make_room(bytes, txn.meter)?;
        self.cached_bytes += bytes;
        self.uses += 1;
        self.cache.insert(digest, CachedScript { script, access, bytes, last_use: self.uses });
        Ok(digest)
    }

    pub fn run(
        &mut self,
        digest: ScriptDigest,
        call: ScriptCall<'_>,
        txn: &mut CommandTxn<'_, '_>,
    ) -> CommandResult {
        self.check_enabled()?;
        let cached = self.cache.get_mut(&digest).ok_or(NO_SCRIPT)?;
        self.uses += 1;
        cached.last_use = self.uses;
        if (cached.access, call.access) == (Some(ScriptAccess::Write), ScriptAccess::Read) {
            return fail("ERR Can not execute a script with write flag using *_ro command.");
        }
        let invocation = Invocation {
            words: call.words,
            keys: call.keys,
            seed: txn.random.next(),
            memory_bytes: max_memory_bytes(txn.meter),
        };
        let mut bridge = ScriptBridge::new(txn, cached.access.unwrap_or(call.access));
        let outcome =
            cached.script.run(self.library.get_or_insert_default(), invocation, &mut bridge);
        // Its blocks have been freed, in time that the clock has counted.
        lua::ScriptHost::reserve_cleanup(&mut bridge, 0);
        match outcome {
            Ok(()) => Ok(()),
            Err(lua::ScriptError::Script { message, line: None }) => fail(message),
            Err(lua::ScriptError::Script { message, line: Some(line) }) => {
                fail(format!("{message} script: {}, on @{CHUNK_NAME}:{line}.", digest.as_str()))
            }
            Err(lua::ScriptError::Stopped(stop)) => Err(bridge.explain(stop)),
        }
    }

    fn check_enabled(&self) -> CommandResult {
        if self.is_enabled { Ok(()) } else { fail(TURNED_OFF) }
    }

    /// Forgets the scripts that have gone unused for longest, until one of this size fits.
    fn make_room(&mut self, bytes: usize, meter: &RequestMeter) -> CommandResult {
        let Some(most_bytes) = max_cached_bytes(meter).checked_sub(bytes) else {
            return fail("ERR the compiled script is too large for a node with so little memory");
        };
        while self.cache.len() >= MAX_SCRIPTS || self.cached_bytes > most_bytes {
            meter.charge(self.cache.len() * 10)?;
            let stalest = self.cache.iter().min_by_key(|(_, cached)| cached.last_use);
            let (&digest, cached) = stalest.expect("an empty cache has room");
            self.cached_bytes -= cached.bytes;
            self.cache.remove(&digest);
        }
        Ok(())
    }
}
