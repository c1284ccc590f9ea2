//! Reads the files that people type: settings, credentials, users and certificates.
//!
//! Such a file is UTF-8, or whatever its byte order mark says. No error quotes a file, which may hold a secret.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use anyhow::bail;

/// The contents of a file of text.
pub struct TextFile {
    bytes: Vec<u8>,
}

impl TextFile {
    /// Reads a file. A pipe can be read only once, so what it gave is kept for later calls.
    pub fn read(path: &Path) -> io::Result<Self> {
        static PIPES: Mutex<BTreeMap<PathBuf, Vec<u8>>> = Mutex::new(BTreeMap::new());
        if path.is_file() {
            return Ok(Self { bytes: fs::read(path)? });
        }
        let mut pipes = PIPES.lock().expect("nothing panics under this lock");
        if !pipes.contains_key(path) {
            pipes.insert(path.to_owned(), fs::read(path)?);
        }
        Ok(Self { bytes: pipes[path].clone() })
    }

    /// The file as it was saved.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// Whether the file begins with UTF-8's byte order mark, which most programs take for part of the text.
    pub fn has_utf8_mark(&self) -> bool {
        self.bytes.starts_with("\u{feff}".as_bytes())
    }

    /// The text, with U+FFFD in place of whatever is not text.
    pub fn lossy_text(&self) -> String {
        encoding_rs::UTF_8.decode(&self.bytes).0.into_owned()
    }

    /// The text, without its byte order mark.
    pub fn text(&self) -> anyhow::Result<String> {
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&self.bytes);
        // UTF-16 with no mark is valid UTF-8, in which every other character is a NUL.
        let is_fault = |it| it == '\0' || (is_malformed && it == char::REPLACEMENT_CHARACTER);
        if let Some(index) = text.lines().position(|line| line.contains(is_fault)) {
            bail!("line {} is not UTF-8 text: save the file as UTF-8", index + 1);
        }
        Ok(text.into_owned())
    }
}

/// The text of a file.
pub fn read(path: &Path) -> anyhow::Result<String> {
    TextFile::read(path)?.text()
}
