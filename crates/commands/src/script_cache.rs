//! The compiled scripts that a node keeps, with least-recently-used eviction.

use std::collections::BTreeMap;
use std::rc::Rc;

use lua::{CompiledScript, Library};

use crate::failure::{CommandResult, exceed, fail};
use crate::meter::RequestMeter;
use crate::script_source::{NO_SCRIPT, ScriptAccess, ScriptDigest};

const MAX_SCRIPTS: usize = 1000;
/// What a script takes in the cache's own tree, whose nodes may be half empty.
const ENTRY_BYTES: usize = 2 * size_of::<(ScriptDigest, CachedScript)>();
const TURNED_OFF: &str = "ERR scripts are turned off on this node, by --no-scripts";

/// The cache is all that scripting holds between requests. The least recently used scripts make way
/// for new ones, so the cache is never a reason to close a client.
#[derive(Clone)]
pub struct ScriptCache {
    is_enabled: bool,
    cache: BTreeMap<ScriptDigest, CachedScript>,
    cached_bytes: usize,
    uses: u64,
    /// What `uses` was when this was copied for a fork.
    inherited_uses: u64,
    /// Made when first needed, so that a node without scripts pays nothing.
    library: Option<Rc<Library>>,
}

#[derive(Clone)]
pub struct CachedScript {
    pub script: Rc<CompiledScript>,
    /// The access that the script's `#!lua` line declares, if it has one.
    pub access: Option<ScriptAccess>,
    bytes: usize,
    last_use: u64,
}

/// What the cache may take: a 128th of the node's memory, from 1.5 to 8 MiB.
fn max_cached_bytes(meter: &RequestMeter) -> usize {
    (meter.max_bytes() / 2).min(8 << 20)
}

impl ScriptCache {
    pub fn new(is_enabled: bool) -> Self {
        Self {
            is_enabled,
            cache: BTreeMap::new(),
            cached_bytes: 0,
            uses: 0,
            inherited_uses: 0,
            library: None,
        }
    }

    pub fn has(&self, digest: ScriptDigest) -> bool {
        self.cache.contains_key(&digest)
    }

    /// A copy for a long script's coroutine.
    pub fn for_fork(&self) -> Self {
        Self { inherited_uses: self.uses, ..self.clone() }
    }

    /// Adds the scripts that a `fork` has loaded or run, as far as there is room.
    pub fn add_newly_used(&mut self, fork: &Self, meter: &RequestMeter) {
        for (&digest, cached) in
            fork.cache.iter().filter(|(_, it)| it.last_use > fork.inherited_uses)
        {
            if !self.has(digest) {
                _ = self.insert(digest, cached.script.clone(), cached.access, meter);
            }
        }
    }

    pub fn flush(&mut self) {
        *self = Self::new(self.is_enabled);
    }

    /// Adds a script that the cache does not have, and evicts others if it must.
    pub fn insert(
        &mut self,
        digest: ScriptDigest,
        script: Rc<CompiledScript>,
        access: Option<ScriptAccess>,
        meter: &RequestMeter,
    ) -> CommandResult {
        let bytes = script.held_bytes() + ENTRY_BYTES;
        self.make_room(bytes, meter)?;
        self.cached_bytes += bytes;
        self.uses += 1;
        self.cache.insert(digest, CachedScript { script, access, bytes, last_use: self.uses });
        Ok(())
    }

    /// A script that is about to run, and the library to run it with.
    pub fn get_for_run(
        &mut self,
        digest: ScriptDigest,
    ) -> CommandResult<(&CachedScript, &Library)> {
        let cached = self.cache.get_mut(&digest).ok_or(NO_SCRIPT)?;
        self.uses += 1;
        cached.last_use = self.uses;
        Ok((cached, self.library.get_or_insert_default()))
    }

    pub fn check_enabled(&self) -> CommandResult {
        if self.is_enabled { Ok(()) } else { fail(TURNED_OFF) }
    }

    /// Forgets the scripts that have gone unused for longest, until one of this size fits.
    fn make_room(&mut self, bytes: usize, meter: &RequestMeter) -> CommandResult {
        let Some(most_bytes) = max_cached_bytes(meter).checked_sub(bytes) else {
            return exceed("ERR the compiled script is too large for a node with so little memory");
        };
        while self.cache.len() >= MAX_SCRIPTS || self.cached_bytes > most_bytes {
            meter.charge(self.cache.len() * 10)?;
            let oldest = self.cache.iter().min_by_key(|(_, cached)| cached.last_use);
            let (&digest, cached) = oldest.expect("an empty cache has room");
            self.cached_bytes -= cached.bytes;
            self.cache.remove(&digest);
        }
        Ok(())
    }
}
