//! The cluster's functions, as a node finds them by name.

use std::collections::BTreeMap;
use std::sync::Arc;

use cluster::FunctionLibraries;

use crate::failure::{CommandResult, fail};
use crate::script_source::{ScriptAccess, ScriptDigest};

/// The most that the name of a library or of a function may take.
pub const MAX_NAME_BYTES: usize = 256;

#[derive(Default)]
pub struct FunctionIndex {
    pub libraries: Arc<FunctionLibraries>,
    /// By name, in lower case.
    functions: BTreeMap<Vec<u8>, IndexedFunction>,
}

pub struct IndexedFunction {
    pub library_name: Arc<str>,
    /// What the cache of scripts calls the library.
    pub digest: ScriptDigest,
    /// Where the function is among those that its library registers.
    pub position: usize,
    pub access: ScriptAccess,
    pub may_run_in_cluster: bool,
}

impl FunctionIndex {
    pub fn new(libraries: Arc<FunctionLibraries>) -> Self {
        let mut functions = BTreeMap::new();
        for (name, library) in &libraries.by_name {
            let (library_name, digest) =
                (Arc::from(&**name), ScriptDigest::of_library(&library.code));
            for (position, function) in library.functions.iter().enumerate() {
                let has_flag = |flag| function.flags.iter().any(|it| it == flag);
                let indexed = IndexedFunction {
                    library_name: Arc::clone(&library_name),
                    digest,
                    position,
                    access: if has_flag("no-writes") {
                        ScriptAccess::Read
                    } else {
                        ScriptAccess::Write
                    },
                    may_run_in_cluster: !has_flag("no-cluster"),
                };
                functions.insert(function.name.to_ascii_lowercase().into_bytes(), indexed);
            }
        }
        Self { libraries, functions }
    }

    pub fn find(&self, name: &[u8]) -> CommandResult<&IndexedFunction> {
        let name = (name.len() <= MAX_NAME_BYTES).then(|| name.to_ascii_lowercase());
        name.and_then(|name| self.functions.get(&name)).map_or(fail("ERR Function not found"), Ok)
    }

    pub fn function_count(&self) -> usize {
        self.functions.len()
    }
}
