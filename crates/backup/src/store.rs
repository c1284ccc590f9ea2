//! The interface to a directory or a bucket, and one in memory for tests and the simulator.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;

/// The store did not answer, or refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct StoreError(pub String);

/// An object, as a listing shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    /// The object's whole name.
    pub name: String,
    /// The object's size.
    pub size_bytes: u64,
}

/// A request for an object's bytes.
#[derive(Clone, Debug)]
pub struct ObjectRead {
    /// The object's whole name.
    pub name: String,
    /// The part to read, which is not empty and lies within the object, or `None` for all of it.
    pub range: Option<Range<u64>>,
    /// If there is more than this to read, the answer has no bytes, as for an object that was cut short.
    pub max_bytes: u64,
}

/// Named objects. A folder is a prefix of names, without its last `/`.
///
/// Calls may block. Those that take a slice may work on all its items at once, and answer in its
/// order.
pub trait ObjectStore {
    /// Stores the concatenation of `pieces`, durably, and whole or not at all.
    fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), StoreError>;

    /// Reads objects. One that does not exist gives `None`.
    fn get(&self, reads: &[ObjectRead]) -> Result<Vec<Option<Bytes>>, StoreError>;

    /// Whether an object exists.
    fn contains(&self, name: &str) -> Result<bool, StoreError>;

    /// The objects of each folder, in any order. Names that sort before the second string are left
    /// out.
    fn list(&self, folders: &[(String, String)]) -> Result<Vec<Vec<ObjectInfo>>, StoreError>;

    /// The objects of a folder whose names lie in a range, in any order. No object may be named as its start.
    fn list_between(
        &self,
        folder: &str,
        names: Range<&str>,
    ) -> Result<Vec<ObjectInfo>, StoreError> {
        let mut objects = self.list(&[(folder.to_owned(), names.start.to_owned())])?.concat();
        objects.retain(|it| *it.name < *names.end);
        Ok(objects)
    }

    /// The last parts of the names of the folders that lie directly in `folder`.
    fn list_folders(&self, folder: &str) -> Result<Vec<String>, StoreError>;

    /// Removes objects. It is no error if some are gone already.
    fn delete(&self, names: Vec<String>) -> Result<(), StoreError>;

    /// Removes what unfinished puts have left in a folder. One that is still under way there may fail.
    fn delete_unfinished(&self, _folder: &str) -> Result<(), StoreError> {
        Ok(())
    }

    /// All the objects of one folder, in any order.
    fn list_all(&self, folder: String) -> Result<Vec<ObjectInfo>, StoreError> {
        Ok(self.list(&[(folder, String::new())])?.concat())
    }
}

/// A store in memory, which never fails.
#[derive(Clone, Default)]
pub struct MemoryStore {
    /// Every object, by name.
    pub objects: RefCell<BTreeMap<String, Bytes>>,
}

impl MemoryStore {
    fn objects_in(&self, folder: &str) -> Vec<ObjectInfo> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let objects = self.objects.borrow();
        let within = objects.range(prefix.clone()..).take_while(|(it, _)| it.starts_with(&prefix));
        let describe = |(name, bytes): (&String, &Bytes)| ObjectInfo {
            name: name.clone(),
            size_bytes: bytes.len() as u64,
        };
        within.map(describe).collect()
    }
}

impl ObjectStore for MemoryStore {
    fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), StoreError> {
        self.objects.borrow_mut().insert(name.to_owned(), pieces.concat().into());
        Ok(())
    }

    fn get(&self, reads: &[ObjectRead]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let read = |ObjectRead { name, range, max_bytes }: &ObjectRead| {
            let whole = self.objects.borrow().get(name)?.clone();
            let part = range.as_ref().map(|it| whole.slice(it.start as usize..it.end as usize));
            let bytes = part.unwrap_or(whole);
            Some(if bytes.len() as u64 > *max_bytes { Bytes::new() } else { bytes })
        };
        Ok(reads.iter().map(read).collect())
    }

    fn contains(&self, name: &str) -> Result<bool, StoreError> {
        Ok(self.objects.borrow().contains_key(name))
    }

    fn list(&self, folders: &[(String, String)]) -> Result<Vec<Vec<ObjectInfo>>, StoreError> {
        let list = |(folder, first): &(String, String)| {
            self.objects_in(folder).into_iter().filter(|it| it.name >= *first).collect()
        };
        Ok(folders.iter().map(list).collect())
    }

    fn list_folders(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        let inner_folder = |object: ObjectInfo| {
            let rest = object.name[folder.len()..].trim_start_matches('/');
            Some(rest.split_once('/')?.0.to_owned())
        };
        let names: BTreeSet<_> =
            self.objects_in(folder).into_iter().filter_map(inner_folder).collect();
        Ok(names.into_iter().collect())
    }

    fn delete(&self, names: Vec<String>) -> Result<(), StoreError> {
        names.iter().for_each(|name| drop(self.objects.borrow_mut().remove(name)));
        Ok(())
    }
}
