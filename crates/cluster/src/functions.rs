//! The libraries of `FUNCTION LOAD`.
//!
//! They are in the map, so a node has them before it can be given any slot. They are not among the settings, which
//! every failover sends whole (journal/3851).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use wire::ProtocolVersion;

/// Every node and controller holds and stores all libraries, and each change sends them to all.
const MAX_TOTAL_BYTES: usize = 256 << 10;
/// About what a function takes besides its name and its description.
const FUNCTION_BYTES: usize = 32;
/// So many names of deleted libraries are remembered.
const MAX_DELETED_NAMES: usize = 64;

/// All of a cluster's libraries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionLibraries {
    /// Rises with each change.
    pub revision: u64,
    /// The libraries, by name.
    pub by_name: BTreeMap<String, FunctionLibrary>,
    /// The libraries that were deleted last, oldest first. A client sends its `FUNCTION DELETE` to every master,
    /// and all but the first find the library gone.
    pub deleted_names: VecDeque<String>,
}

/// One library.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionLibrary {
    /// The text that was loaded, with its `#!lua` line.
    #[serde(with = "serde_bytes")]
    pub code: Vec<u8>,
    /// What that text registers, in order.
    pub functions: Vec<LibraryFunction>,
}

/// What a library has said of one of its functions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LibraryFunction {
    /// Its name. As in Redis, the case of letters does not matter.
    pub name: String,
    /// Its description.
    pub description: Option<String>,
    /// Its flags, such as `no-writes`.
    pub flags: Vec<String>,
}

/// A node's request for other libraries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LibraryChange {
    /// The revision that the node saw. Every controller gets the request, so a copy may come late. It is refused if
    /// the libraries have changed since.
    pub revision: u64,
    /// The libraries to delete.
    pub deleted: Vec<String>,
    /// The libraries to add or replace.
    pub loaded: BTreeMap<String, FunctionLibrary>,
}

impl FunctionLibraries {
    /// The first cluster version at which the map can hold libraries.
    pub const VERSION: ProtocolVersion = ProtocolVersion(4);

    /// The libraries after all of a change. Where Redis has the same error, this one is in its words.
    pub fn changed_by(&self, change: &LibraryChange) -> Result<Self, String> {
        if change.revision != self.revision {
            return Err("the libraries have been changed meanwhile".to_owned());
        }
        let mut changed = Self { revision: self.revision + 1, ..self.clone() };
        for name in &change.deleted {
            changed.by_name.remove(name);
            changed.deleted_names.push_back(name.clone());
        }
        changed.by_name.extend(change.loaded.clone());
        changed.deleted_names.retain(|name| !change.loaded.contains_key(name));
        let excess = changed.deleted_names.len().saturating_sub(MAX_DELETED_NAMES);
        changed.deleted_names.drain(..excess);
        changed.check().map(|()| changed)
    }

    fn check(&self) -> Result<(), String> {
        let (mut names, mut bytes) = (BTreeSet::new(), 0);
        for library in self.by_name.values() {
            bytes += library.code.len();
            for LibraryFunction { name, description, .. } in &library.functions {
                bytes += FUNCTION_BYTES + name.len() + description.as_ref().map_or(0, String::len);
                if !names.insert(name.to_ascii_lowercase()) {
                    return Err(format!("Function {name} already exists"));
                }
            }
        }
        if bytes > MAX_TOTAL_BYTES {
            return Err(format!(
                "a cluster's libraries may take at most {MAX_TOTAL_BYTES} bytes in all; nothing was changed"
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(revision: u64, name: &str, code_bytes: usize) -> LibraryChange {
        let library = FunctionLibrary { code: vec![b' '; code_bytes], functions: Vec::new() };
        LibraryChange { revision, deleted: Vec::new(), loaded: [(name.to_owned(), library)].into() }
    }

    #[test]
    fn a_late_copy_of_a_load_does_not_bring_a_deleted_library_back() {
        let loaded = FunctionLibraries::default().changed_by(&load(0, "shop", 1)).unwrap();
        let delete =
            LibraryChange { revision: 1, deleted: vec!["shop".into()], ..Default::default() };
        let deleted = loaded.changed_by(&delete).unwrap();
        assert!(deleted.by_name.is_empty());
        assert!(deleted.changed_by(&load(0, "shop", 1)).is_err());
    }

    #[test]
    fn the_limit_is_on_all_libraries_together() {
        let full = FunctionLibraries::default().changed_by(&load(0, "a", MAX_TOTAL_BYTES)).unwrap();
        assert!(full.changed_by(&load(1, "b", 1)).is_err());
        assert!(full.changed_by(&load(1, "a", 1)).is_ok());
    }
}
