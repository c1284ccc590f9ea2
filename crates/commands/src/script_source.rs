//! A script's text: its limit, its `#!lua` line, and the digest that names it.

use crate::arg::ArgExt;
use crate::failure::{CommandResult, exceed, fail};
use crate::meter::RequestMeter;

/// A script of this length compiles within a request's time, and fits in the cache.
pub const MAX_SCRIPT_BYTES: usize = 64 << 10;
pub const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";
const DIGEST_NS_PER_BYTE: usize = 4;

/// What a script may do to keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScriptAccess {
    Read,
    Write,
}

/// A script's SHA-1, in lower-case hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScriptDigest([u8; 40]);

impl ScriptDigest {
    pub fn of(text: &[u8], meter: &RequestMeter) -> CommandResult<Self> {
        meter.charge(text.len() * DIGEST_NS_PER_BYTE)?;
        let hex = sha1_smol::Sha1::from(text).digest().to_string();
        Ok(Self(hex.as_bytes().try_into().expect("SHA-1 has 160 bits")))
    }

    pub fn parse(word: &[u8]) -> CommandResult<Self> {
        let mut hex =
            <[u8; 40]>::try_from(word).ok().filter(|hex| hex.is_ascii()).ok_or(NO_SCRIPT)?;
        hex.make_ascii_lowercase();
        Ok(Self(hex))
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a digest is ASCII")
    }
}

pub struct ScriptSource<'t> {
    pub code: &'t [u8],
    /// The access that the script's `#!lua` line declares, if it has one.
    pub access: Option<ScriptAccess>,
}

impl<'t> ScriptSource<'t> {
    pub fn parse(text: &'t [u8]) -> CommandResult<Self> {
        if text.len() > MAX_SCRIPT_BYTES {
            return exceed(format!("ERR a script may take at most {MAX_SCRIPT_BYTES} bytes"));
        }
        if !text.starts_with(b"#!") {
            return Ok(Self { code: text, access: None });
        }
        // The line end stays with the code, so that errors give the right line.
        let (line, code) =
            text.split_at(memchr::memchr(b'\n', text).ok_or("ERR Invalid script shebang")?);
        Ok(Self { code, access: Some(parse_shebang(&line.excerpt())?) })
    }
}

fn parse_shebang(line: &str) -> CommandResult<ScriptAccess> {
    let (mut words, mut access) = (line.split_whitespace(), ScriptAccess::Write);
    if let Some(engine) = words.next().filter(|engine| *engine != "#!lua") {
        return fail(format!("ERR Unexpected engine in script shebang: {engine}"));
    }
    for option in words {
        let flags = option.strip_prefix("flags=");
        for flag in
            flags.ok_or_else(|| format!("ERR Unknown lua shebang option: {option}"))?.split(',')
        {
            match flag {
                "no-writes" => access = ScriptAccess::Read,
                "" | "allow-oom" | "allow-stale" | "allow-cross-slot-keys" => {}
                "no-cluster" => {
                    return fail("ERR Can not run script on cluster, 'no-cluster' flag is set.");
                }
                _ => return fail(format!("ERR Unexpected flag in script shebang: {flag}")),
            }
        }
    }
    Ok(access)
}
