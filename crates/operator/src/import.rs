//! The part of `stripewell restore` that reads RDB files.
//!
//! The files are read twice: to check them and report what cannot be held, before anything is written,
//! and then to stage their keys where the nodes can load them by slot.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::hash::Hasher;
use std::io::{BufReader, Seek};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use backup::{ObjectStore, StagedKeys};
use backup_store::StoreUrl;
use cluster::{ClusterId, ClusterMap, HashSlot, RestoreSource};
use rdb::{FileKey, FileReader, RdbError, Value};
use status::format;
use twox_hash::{XxHash3_64, XxHash3_128};

use crate::backup_source::BackupSource;
use crate::controller_client::ControllerClient;
use crate::import_job::read_map;
use crate::{print_line, progress, rdb_paths};

/// How much is sorted in memory at a time.
const RUN_BYTES: usize = 128 << 20;
/// A key and its overheads must fit into one lane, and into one section of a run.
const MAX_COLLECTION_BYTES: usize = 1 << 30;
const EXAMPLE_KEYS: usize = 3;

/// Files that are open, so that both readings see the same bytes even if a server replaces them.
pub struct RdbFiles {
    files: Vec<(PathBuf, File)>,
    size_bytes: u64,
    /// The same for the same files and cluster, so that a second run finds the job of the first.
    pub staged: StagedKeys,
}

/// Takes a key that has not expired, the index of its file, and its value or why it cannot be held.
type FileKeyVisitor<'a, V> =
    &'a mut dyn FnMut(FileKey, usize, Result<V, String>) -> anyhow::Result<()>;

/// What a reading keeps of a value.
trait Gathered: From<Value> {
    fn add(&mut self, piece: Value);
}

impl Gathered for Value {
    fn add(&mut self, piece: Value) {
        self.append(piece);
    }
}

/// A check keeps only the size, so it takes little memory whatever the file expands to.
struct RawBytes(usize);

impl From<Value> for RawBytes {
    fn from(piece: Value) -> Self {
        Self(piece.raw_bytes())
    }
}

impl Gathered for RawBytes {
    fn add(&mut self, piece: Value) {
        self.0 += piece.raw_bytes();
    }
}

impl RdbFiles {
    /// The file at `url`, or the `*.rdb` files of a directory, unless it has a backup too.
    pub fn find(url: &StoreUrl, target_cluster: Option<&str>) -> anyhow::Result<Option<Self>> {
        let paths = rdb_paths::find(url)?;
        let (mut files, mut size_bytes, mut id) = (Vec::new(), 0, XxHash3_64::new());
        id.write(target_cluster.unwrap_or_default().as_bytes());
        for path in paths {
            let file =
                File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
            let metadata = file.metadata()?;
            id.write(
                format!(
                    "{path:?} {} {}.{}",
                    metadata.len(),
                    metadata.mtime(),
                    metadata.mtime_nsec()
                )
                .as_bytes(),
            );
            size_bytes += metadata.len();
            files.push((path, file));
        }
        let staged = StagedKeys { id: ClusterId(id.finish()) };
        Ok((!files.is_empty()).then_some(Self { files, size_bytes, staged }))
    }

    /// The directory of the files.
    pub fn directory(&self) -> StoreUrl {
        StoreUrl::Directory(self.files[0].0.parent().expect("a file is in a directory").to_owned())
    }

    /// Reads the files through, and says what they hold. Fails if some of it would be lost unasked.
    pub fn check(&self, skips_unsupported: bool) -> anyhow::Result<()> {
        let (mut keys, mut raw_bytes) = (0, 0);
        let mut unsupported = BTreeMap::<String, (usize, Vec<String>)>::new();
        let mut first_file_of = vec![None; HashSlot::COUNT.into()];
        let mut is_shared = vec![false; HashSlot::COUNT.into()];
        let libraries = self.read("Checking", &mut |key, file, value| {
            match value {
                Ok(RawBytes(bytes)) => {
                    (keys, raw_bytes) = (keys + 1, raw_bytes + key.name.len() + bytes);
                    let slot = slot_index(&key);
                    is_shared[slot] |= *first_file_of[slot].get_or_insert(file) != file;
                }
                Err(reason) => {
                    let (count, examples) = unsupported.entry(reason).or_default();
                    *count += 1;
                    examples.extend((*count <= EXAMPLE_KEYS).then(|| format::key(&key.name)));
                }
            }
            Ok(())
        })?;
        if is_shared.contains(&true) {
            self.check_keys_differ(&is_shared)?;
        }
        let (files, size) =
            (format::count(self.files.len(), "RDB file"), format::bytes(raw_bytes as u64));
        print_line(format!("Found {} of {size} in {files}.", format::count(keys, "key")));
        if libraries > 0 {
            print_line("What was loaded with FUNCTION LOAD is left out: use EVAL instead.");
        }
        if !unsupported.is_empty() {
            print_line("Stripewell cannot hold these others:");
        }
        for (reason, (count, examples)) in &unsupported {
            let (keys, examples) = (format::count(*count, "key"), examples.join(", "));
            print_line(format!("    {keys} {reason}, such as {examples}"));
        }
        ensure!(
            unsupported.is_empty() || skips_unsupported,
            "nothing was changed. To restore all but those, add --skip-unsupported"
        );
        Ok(())
    }

    /// The masters of a cluster have no slot in common, so only other files need this reading.
    fn check_keys_differ(&self, is_shared: &[bool]) -> anyhow::Result<()> {
        let mut file_of = HashMap::new();
        let libraries = self.read::<RawBytes>("Comparing", &mut |key, file, value| {
            if value.is_ok()
                && is_shared[slot_index(&key)]
                && let Some(other) = file_of.insert(XxHash3_128::oneshot(&key.name), file)
            {
                let [one, other] = [other, file].map(|index| self.files[index].0.display());
                bail!(
                    "nothing was changed, because both {one} and {other} have the key {}: give one \
                     file for each master, and none for a replica",
                    format::key(&key.name)
                );
            }
            Ok(())
        });
        libraries.map(drop)
    }

    /// Stages every key that can be held, unless an earlier run has.
    pub async fn stage(self, url: StoreUrl) -> anyhow::Result<RestoreSource> {
        let (id, text) = (self.staged.id, url.to_string());
        print_line(format!("Staging them in {url}, which every node must reach."));
        BackupSource::with(url, move |source| self.stage_in(&source.store)).await?;
        Ok(RestoreSource {
            url: text,
            cluster: id,
            is_import: true,
            announced_us: None,
            damaged_slots: None,
            until_us: None,
            skips_damage: false,
        })
    }

    fn stage_in(&self, store: &dyn ObjectStore) -> anyhow::Result<()> {
        if self.staged.is_complete(store)? {
            return Ok(());
        }
        let mut writer = self.staged.writer(store, RUN_BYTES);
        self.read::<Value>("Sorting", &mut |key, _, value| {
            Ok(value.map_or(Ok(()), |value| writer.push(&key.name, &value, key.expires_at_ms))?)
        })?;
        Ok(writer.finish()?)
    }

    /// Reads every file from its start. Returns how many libraries of functions they have.
    fn read<V: Gathered>(&self, work: &str, visit: FileKeyVisitor<'_, V>) -> anyhow::Result<u64> {
        let bar = progress::bar(work, "{bytes}/{total_bytes}")?;
        bar.set_length(self.size_bytes);
        let (now_ms, mut libraries) = (runtime::clock::now().unix_us / 1000, 0);
        for (index, (path, file)) in self.files.iter().enumerate() {
            let unreadable =
                || format!("nothing was changed, because {} cannot be read", path.display());
            let mut file = file;
            file.rewind()?;
            let source = BufReader::with_capacity(1 << 20, bar.wrap_read(file));
            let mut reader = FileReader::new(source).with_context(unreadable)?;
            while let Some(key) = reader.next_key().with_context(unreadable)? {
                let value = storable(&key, || reader.next_piece()).with_context(unreadable)?;
                let is_live = key.expires_at_ms.is_none_or(|at_ms| at_ms >= now_ms);
                if let Some(value) = value.filter(|_| is_live) {
                    visit(key, index, value)?;
                }
            }
            libraries += reader.function_libraries();
        }
        Ok(libraries)
    }
}

/// Removes the staged keys of a job that has ended, if it had any.
pub async fn remove_staged(source: Option<&RestoreSource>) {
    let Some(source) = source.filter(|source| source.is_import) else { return };
    let staged = StagedKeys { id: source.cluster };
    let removal = async {
        let url = source.url.parse().map_err(anyhow::Error::msg)?;
        BackupSource::with(url, move |source| Ok(staged.remove(&source.store)?)).await
    };
    if let Err(error) = removal.await {
        print_line(format!("The staged keys are still in {}: {error:#}", source.url));
    }
}

/// The staged keys that the jobs of `map` may still need.
pub fn staged_in(map: &ClusterMap) -> Vec<RestoreSource> {
    let jobs = map.settings.restores();
    jobs.filter_map(|job| job.source.clone()).filter(|source| source.is_import).collect()
}

/// Removes those of the `staged` keys that no job of `map` needs.
pub async fn remove_unneeded(staged: &[RestoreSource], map: &ClusterMap) {
    let needed = staged_in(map);
    for source in
        staged.iter().filter(|source| needed.iter().all(|it| it.cluster != source.cluster))
    {
        remove_staged(Some(source)).await;
    }
}

/// Removes the staged keys of the jobs that have left the map since it was as `before`.
pub async fn remove_replaced(client: &mut ControllerClient, before: &ClusterMap) {
    let staged = staged_in(before);
    if !staged.is_empty()
        && let Ok(map) = read_map(client).await
    {
        remove_unneeded(&staged, &map).await;
    }
}

fn slot_index(key: &FileKey) -> usize {
    commands::slot_of(&key.name).0.into()
}

/// The value, or why it cannot be held. An empty collection gives neither, as Redis drops it too.
///
/// A few bytes of a file can expand without bound, so no piece is taken after one that passes a limit.
fn storable<V: Gathered>(
    key: &FileKey,
    mut next_piece: impl FnMut() -> Result<Option<Value>, RdbError>,
) -> Result<Option<Result<V, String>>, RdbError> {
    if let Some(name) = key.unsupported_type {
        return Ok(Some(Err(format!("holding a {name}"))));
    }
    let (mut value, mut size_bytes) = (None::<V>, 0);
    while let Some(piece) = next_piece()? {
        size_bytes += piece.raw_bytes() + 64 * piece.member_count();
        let reason = match piece.exceeded_limit(&key.name) {
            _ if key.database != 0 => Some("in databases other than 0"),
            _ if size_bytes > MAX_COLLECTION_BYTES => {
                Some("with a collection of about 1 GiB or more")
            }
            limit => limit,
        };
        match (reason, &mut value) {
            (Some(reason), _) => return Ok(Some(Err(reason.to_owned()))),
            (None, Some(value)) => value.add(piece),
            (None, None) => value = Some(piece.into()),
        }
    }
    Ok(value.map(Ok))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_more_of_a_value_is_kept_once_it_has_passed_a_limit() {
        let key =
            FileKey { database: 0, name: b"k".into(), expires_at_ms: None, unsupported_type: None };
        for (member_bytes, most_pieces, reason) in
            [(1 << 20, 1, "64 KiB"), (64 << 10, 1 << 14, "1 GiB")]
        {
            let mut pieces = 0;
            let endless = || {
                pieces += 1;
                assert!(pieces <= most_pieces, "it went on reading");
                Ok(Some(Value::Set(vec![vec![0; member_bytes]])))
            };
            assert!(
                storable::<Value>(&key, endless).unwrap().unwrap().unwrap_err().contains(reason)
            );
        }
    }
}
