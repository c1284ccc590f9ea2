//! Which RDB files `stripewell restore --from` means. An input of which they are only a part is refused.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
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
            entries.into_iter().filter(|path| is_rdb(path)).collect()
        }
    };
    paths.iter().try_for_each(|path| check_has_no_later_writes(path))?;
    Ok(paths)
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
        files.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
        let found = find(&StoreUrl::Directory(folder.path().join(name)));
        found.map(|paths| paths.len()).map_err(|error| error.to_string())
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
    fn no_rdb_file_of_a_directory_is_passed_over() {
        assert_eq!(find_among(&[("a.rdb", ""), ("B.RDB", ""), ("a.rdb.sha256", "")], ""), Ok(2));
        assert_eq!(find_among(&[("a.rdb", ""), ("a.rdb.gz", "")], ""), Ok(1));
        let refusal = find_among(&[("a.rdb", ""), ("b.rdb.gz", "")], "").unwrap_err();
        assert!(refusal.contains("b.rdb.gz is compressed"));
    }
}
