//! What the files of credentials hold: secrets, the text of users, and PEM.
//!
//! A secret may be any text, and clients read the same files by rules of their own. So a line that could
//! have been meant in two ways is never tidied, which would silently make it another secret. The file is
//! refused, with the number of the line and never its text.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory};
use icu_properties::{CodePointMapData, CodePointSetData};
use runtime::text_file::TextFile;

const QUOTES: &[char] = &['"', '\'', '`', '‘', '’', '“', '”', '„'];

/// The secrets in `file`, which `flag` named, or else in the environment's `variable`. There is one on each
/// line that is not blank, so there are several while one is being changed, and none if neither is given.
pub fn read_secrets(
    file: Option<&Path>,
    flag: &str,
    variable: &str,
) -> anyhow::Result<Vec<String>> {
    match (file, std::env::var_os(variable)) {
        (Some(path), _) => read_private(path, flag, |file| secrets_in(&unmarked_text(file)?)),
        (None, Some(value)) => {
            let text = value.into_string().ok().context("it is not text");
            let secrets = text.and_then(|text| secrets_in_variable(&text));
            secrets.with_context(|| format!("cannot use {variable}"))
        }
        (None, None) => Ok(Vec::new()),
    }
}

/// The one password in a file, for logging in to another service. White space after it is no part of it.
pub fn read_login_password(path: &Path, flag: &str) -> anyhow::Result<String> {
    read_private(path, flag, |file| {
        let text = unmarked_text(file)?;
        let mut secrets = secrets_in(text.trim_end())?;
        if let Some((number, _)) = filled_lines(&text).nth(1) {
            bail!("line {number} is a second password: keep only one");
        }
        Ok(secrets.remove(0))
    })
}

/// The text of an ACL file.
pub(crate) fn read_users(path: &Path) -> anyhow::Result<String> {
    read_private(path, "--acl-file", |file| {
        let text = file.text()?;
        ensure!(!text.is_empty(), "it is empty: fill it, or leave it out");
        if let Some((number, _)) = filled_lines(&text).find(|(_, line)| hides_rule(line)) {
            bail!(
                "line {number} has an invisible character: remove that, or if it is part of a \
                 password, give the password's SHA-256 after `#`"
            );
        }
        Ok(text)
    })
}

/// Whether a line of an ACL file has a password that is not what it seems, or would be shown as two lines.
fn hides_rule(line: &str) -> bool {
    let is_comment = line.trim_start().starts_with('#');
    let mut passwords = line.split_whitespace().filter(|word| word.starts_with(['>', '<']));
    line.contains(['\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'])
        || (!is_comment && passwords.any(|word| word.contains(is_invisible)))
}

/// The text of a PEM file, in the strict form that parsers expect.
pub fn read_pem(path: &Path) -> std::io::Result<String> {
    // Only ASCII counts in PEM, so the remarks around it may be in any encoding.
    let text = TextFile::read(path)?.lossy_text();
    // A parser would silently skip a block that is indented, or that follows the byte order mark of a file
    // which was appended to another.
    let is_padding = |it: char| it.is_whitespace() || it == '\u{feff}';
    Ok(text.lines().flat_map(|line| [line.trim_matches(is_padding), "\n"]).collect())
}

/// Warns if a file that holds a credential is open to every user of the machine.
pub fn warn_if_public(file: &Path) {
    if file.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o006 != 0) {
        let file = file.display();
        tracing::warn!("{file} is open to every user of this machine: run `chmod o-rw {file}`");
    }
}

fn read_private<T>(
    path: &Path,
    flag: &str,
    parse: impl FnOnce(&TextFile) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    warn_if_public(path);
    let file =
        TextFile::read(path).with_context(|| format!("cannot read {flag} {}", path.display()))?;
    parse(&file).with_context(|| format!("cannot use {flag} {}", path.display()))
}

fn unmarked_text(file: &TextFile) -> anyhow::Result<String> {
    ensure!(
        !file.has_utf8_mark(),
        "line 1 begins with a byte order mark, which other programs take for part of the secret: \
         save the file as UTF-8 without one"
    );
    file.text()
}

/// The lines that are not blank, with their numbers.
fn filled_lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty())
}

/// A variable of one line is taken as it stands, so any secret can be given that way. One of several
/// lines was filled from a file.
fn secrets_in_variable(text: &str) -> anyhow::Result<Vec<String>> {
    match Vec::from_iter(filled_lines(text))[..] {
        [(_, only)] => Ok(vec![only.to_owned()]),
        _ => secrets_in(text),
    }
}

fn secrets_in(text: &str) -> anyhow::Result<Vec<String>> {
    let mut secrets = Vec::new();
    for (number, line) in filled_lines(text) {
        if let Some(doubt) = doubt_about(line) {
            bail!(
                "line {number} {doubt}: remove that, or if it is part of the secret, give the secret \
                 alone in its environment variable"
            );
        }
        secrets.push(line.to_owned());
    }
    ensure!(!secrets.is_empty(), "it is empty: fill it, or leave it out");
    Ok(secrets)
}

/// Why the whole of this line may not have been meant as a secret.
fn doubt_about(line: &str) -> Option<&'static str> {
    // Base64 can begin with `//`, so that begins a comment only as a word of its own.
    let begins_comment = |word: &str| word.starts_with('#') || matches!(word, "//" | ";");
    let is_remark = line.starts_with(';') || line.starts_with("//");
    if line.split_whitespace().any(begins_comment) || (is_remark && line.contains(' ')) {
        Some("seems to have a comment")
    } else if line.trim() != line {
        Some("begins or ends with white space")
    } else if line.contains(is_invisible) {
        Some("has an invisible character")
    } else if line.strip_prefix(QUOTES).is_some_and(|rest| rest.ends_with(QUOTES)) {
        Some("has a pair of quotes around it")
    } else if begins_with_setting(line) {
        Some("begins with the name of a setting")
    } else {
        None
    }
}

/// Whether an editor may show nothing for a character, or else a line's end or a plain space.
fn is_invisible(character: char) -> bool {
    let category = CodePointMapData::<GeneralCategory>::new().get(character);
    category == GeneralCategory::Format
        || CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
        || character.is_control()
        || (character.is_whitespace() && character != ' ')
}

/// Whether the line seems to come from a shell's script or a file of settings.
fn begins_with_setting(line: &str) -> bool {
    let rest = line.trim_start_matches(|it: char| it.is_ascii_alphanumeric() || "_-.".contains(it));
    let name = line[..line.len() - rest.len()].to_ascii_lowercase();
    let names_secret = name.starts_with("stripewell_")
        || ["password", "secret", "requirepass"].iter().any(|it| name.ends_with(it));
    match &*name {
        "" => false,
        "requirepass" | "masterauth" if rest.starts_with(' ') => true,
        "export" | "set" if rest.starts_with(' ') && rest.contains('=') => true,
        _ => {
            (names_secret && rest.starts_with(['=', ':']))
                || rest.starts_with(" =")
                || rest.starts_with(": ")
                || rest.strip_prefix('=').is_some_and(|value| value.starts_with(QUOTES))
        }
    }
}

#[cfg(test)]
mod tests;
