//! Which RDB files `stripewell restore --from` means. An input of which they are only a part is refused.

use std::collections::BTreeSet;
use std::fs;
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use backup::SlotSpan;
use backup_store::StoreUrl;

const COMPRESSED_ENDINGS: [&str; 6] =
    [".rdb.gz", ".rdb.zst", ".rdb.xz", ".rdb.bz2", ".rdb.lz4", ".rdb.zip"];

/// The file at `url`, or the `*.rdb` files of a directory in order, unless it has a backup too.
pub fn find(url: &StoreUrl) -> anyhow::Result<Vec<PathBuf>> {
    let is_rdb = |path: &Path| has_ending(path, ".rdb");
    let paths = match url {
        StoreUrl::Bucket { prefix, .. } if is_rdb(prefix.as_ref()) => {
            bail!("RDB files must be on this machine: download {url} first")
        }
        StoreUrl::Bucket { .. } => Vec::new(),
        StoreUrl::Directory(path) if path.is_file() => vec![path.clone()],
        StoreUrl::Directory(path) if is_rdb(path) && !path.is_dir() => vec![path.clone()],
        StoreUrl::Directory(path) => {
            let entries = list(path)?;
            if entries.iter().any(|path| path.join("checkpoints").is_dir()) {
                return Ok(Vec::new());
            }
            let is_compressed =
                |path: &&PathBuf| COMPRESSED_ENDINGS.iter().any(|it| has_ending(path, it));
            // A compressed file that has been unpacked beside itself is loaded in that form.
            let mut compressed = entries.iter().filter(is_compressed);
            if let Some(file) = compressed.find(|it| !entries.contains(&it.with_extension(""))) {
                bail!(
                    "{} is compressed, and its keys would be left out: unpack it, or move it away",
                    file.display()
                );
            }
            let (files, mut others): (Vec<_>, Vec<_>) =
                entries.into_iter().partition(|path| is_rdb(path));
            if !files.is_empty() {
                // The log beside a base file has a check of its own.
                let has_base = files.iter().any(|it| has_ending(it, ".base.rdb"));
                others.retain(|it| {
                    !(is_compressed(&it) || (has_base && has_ending(it, ".incr.aof")))
                });
                check_has_no_other_keys(others)?;
                check_export_is_whole(&files)?;
            }
            files
        }
    };
    paths.iter().try_for_each(|path| check_has_no_later_writes(path))?;
    Ok(paths)
}

/// Redis itself would load an append-only file, and pass over the RDB file beside it, which is usually older.
fn check_has_no_other_keys(others: Vec<PathBuf>) -> anyhow::Result<()> {
    let mut unseen = others;
    while let Some(other) = unseen.pop() {
        // A folder such as `lost+found` may be closed to this user.
        if other.symlink_metadata().is_ok_and(|it| it.is_dir()) {
            unseen.extend(list(&other).unwrap_or_default());
        }
        let mut endings = [".aof", ".rdb"].iter().chain(&COMPRESSED_ENDINGS);
        ensure!(
            !endings.any(|ending| has_ending(&other, ending)) && !begins_as_rdb(&other),
            "{} would be left out, though it may have other or later keys. Name one file, or a directory \
             with only the RDB files that you mean. `redis-cli --rdb` saves a server's latest keys",
            other.display()
        );
    }
    Ok(())
}

/// A download or a copy may have given an RDB file any name, such as `dump.rdb.1`.
fn begins_as_rdb(path: &Path) -> bool {
    let mut start = [0; 9];
    path.is_file()
        && fs::File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok()
        && (start.starts_with(b"REDIS0") || start.starts_with(b"VALKEY0"))
}

/// The name of an export's file.
pub fn export_name(slots: SlotSpan) -> String {
    format!("slots-{:05}-{:05}.rdb", slots.first, slots.last)
}

/// The files of one export have every slot between them.
fn check_export_is_whole(files: &[PathBuf]) -> anyhow::Result<()> {
    let slots_of = |path: &PathBuf| {
        let name = path.file_name()?.to_str()?;
        let (first, last) = name.strip_prefix("slots-")?.strip_suffix(".rdb")?.split_once('-')?;
        Some(SlotSpan { first: first.parse().ok()?, last: last.parse().ok()? })
            .filter(|&it| export_name(it) == name)
    };
    let covered =
        BTreeSet::from_iter(files.iter().filter_map(slots_of).flat_map(|it| it.indexes()));
    match SlotSpan::ALL.indexes().find(|slot| !covered.is_empty() && !covered.contains(slot)) {
        Some(slot) => bail!(
            "the export lacks the file that begins at slot {slot}. Add it, or rename the others to restore only their keys"
        ),
        None => Ok(()),
    }
}

/// An append-only file of Redis 7 is a directory: a base file, which is an RDB file, and the writes since then.
fn check_has_no_later_writes(path: &Path) -> anyhow::Result<()> {
    let Some(folder) = path.parent().filter(|_| has_ending(path, ".base.rdb")) else {
        return Ok(());
    };
    for log in list(folder)?.iter().filter(|it| has_ending(it, ".incr.aof")) {
        if log.metadata().with_context(|| format!("cannot read {}", log.display()))?.len() > 0 {
            bail!(
                "{} is the base of an append-only file, and lacks the later writes in {}. Start a server on \
                 that directory, and save a whole RDB file with `redis-cli --rdb`",
                path.display(),
                log.display()
            );
        }
    }
    Ok(())
}

/// A directory's entries in order. One that does not exist has none, and the search for a backup then says so.
fn list(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let listed = fs::read_dir(folder)
        .and_then(|entries| entries.map(|it| Ok(it?.path())).collect::<Result<Vec<_>, _>>());
    let mut paths = match listed {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        listed => listed.with_context(|| format!("cannot read {}", folder.display()))?,
    };
    paths.sort();
    Ok(paths)
}

fn has_ending(path: &Path, ending: &str) -> bool {
    path.as_os_str().to_ascii_lowercase().as_encoded_bytes().ends_with(ending.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many files are found at `name`, in a directory that has `files` with these contents.
    fn find_among(files: &[(&str, &str)], name: &str) -> Result<usize, String> {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir_all(folder.path().join("inner/most")).unwrap();
        files.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
        let found = find(&StoreUrl::Directory(folder.path().join(name)));
        found.map(|paths| paths.len()).map_err(|error| error.to_string())
    }

    #[test]
    fn an_rdb_file_with_another_ending_is_not_passed_over() {
        for start in ["REDIS0011", "VALKEY080"] {
            let error = find_among(&[("dump.rdb", start), ("dump.rdb.1", start)], "").unwrap_err();
            assert!(error.contains("dump.rdb.1 would be left out"), "{error}");
        }
        assert_eq!(find_among(&[("dump.rdb", "REDIS0011"), ("notes", "REDIS keys")], ""), Ok(1));
    }

    #[test]
    fn the_base_of_an_append_only_file_is_refused_if_writes_have_followed_it() {
        let base = "appendonly.aof.2.base.rdb";
        let with_log = |log| [(base, "REDIS"), ("appendonly.aof.2.incr.aof", log)];
        for name in ["", base] {
            assert_eq!(find_among(&with_log(""), name), Ok(1));
            assert!(find_among(&with_log("*1"), name).unwrap_err().contains("later writes"));
        }
    }

    #[test]
    fn a_directory_with_keys_in_other_files_is_refused_unless_one_file_is_named() {
        for other in [
            "appendonly.aof",
            "inner/appendonly.aof.1.incr.aof",
            "inner/dump.rdb",
            "inner/dump.rdb.gz",
            "inner/most/dump.rdb",
            "a.incr.aof",
        ] {
            let files = [("dump.rdb", ""), (other, "*1")];
            assert!(find_among(&files, "").unwrap_err().contains(other));
            assert_eq!(find_among(&files, "dump.rdb"), Ok(1));
        }
    }

    #[test]
    fn an_export_that_lacks_a_file_is_refused() {
        let files = [("slots-00000-08191.rdb", ""), ("slots-08192-16383.rdb", "")];
        assert_eq!(find_among(&files, ""), Ok(2));
        assert!(find_among(&files[..1], "").unwrap_err().contains("begins at slot 8192"));
    }

    #[test]
    fn no_rdb_file_of_a_directory_is_passed_over() {
        assert_eq!(find_among(&[("a.rdb", ""), ("B.RDB", ""), ("a.rdb.sha256", "")], ""), Ok(2));
        assert_eq!(find_among(&[("a.rdb", ""), ("a.rdb.gz", "")], ""), Ok(1));
        let refusal = find_among(&[("a.rdb", ""), ("b.rdb.gz", "")], "").unwrap_err();
        assert!(refusal.contains("b.rdb.gz is compressed"));
    }
}
