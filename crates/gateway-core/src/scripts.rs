//! The bodies of the scripts that the nodes may have accepted. A client of one server expects `EVALSHA` to work
//! for any key from then on, so the gateway sends the body to a node that lacks it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use resp::RequestArgs;
use rustc_hash::FxHashSet;

use crate::frames::{self, with_args};

/// Beyond this, the oldest are forgotten. Their clients get `NOSCRIPT`, as after a restart of Redis.
const MAX_BYTES: usize = 16 << 20;
/// About what one takes besides its body.
const OVERHEAD_BYTES: usize = 256;
const MAX_PUBLISHERS: usize = 1024;

#[derive(Default)]
pub struct ScriptBodies(Mutex<ScriptTable>);

#[derive(Default)]
struct ScriptTable {
    by_digest: BTreeMap<Digest, Script>,
    oldest_first: VecDeque<Digest>,
    bytes: usize,
    /// The digests of the scripts that have been found to publish in a transaction.
    publishers: BTreeSet<Digest>,
}

/// In lower case.
type Digest = [u8; 2 * sha1_smol::DIGEST_LENGTH];

struct Script {
    body: Bytes,
    mention: Mention,
}

/// How a script has the name of `PUBLISH` in it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mention {
    None,
    /// Somewhere, or else its body is unknown here.
    Possible,
    /// As a whole string. To go by that only spares a first try that its node would refuse.
    Plain,
}

impl Mention {
    fn in_text(text: &[u8]) -> Self {
        const NAME: &[u8] = b"publish";
        let is_name_at = |start: usize| {
            text.get(start..start + NAME.len()).is_some_and(|it| it.eq_ignore_ascii_case(NAME))
        };
        if !memchr::memchr2_iter(b'p', b'P', text).any(is_name_at) {
            return Self::None;
        }
        let is_name =
            |word: &[u8]| word.eq_ignore_ascii_case(NAME) || word.eq_ignore_ascii_case(b"spublish");
        let is_plain = text.split(|byte| b"'\"[]".contains(byte)).any(is_name);
        if is_plain { Self::Plain } else { Self::Possible }
    }
}

impl ScriptBodies {
    pub fn get(&self, digest: &[u8]) -> Option<Bytes> {
        Some(self.table().by_digest.get(&parse_digest(digest)?)?.body.clone())
    }

    pub fn has_body_for(&self, evalsha: &[u8]) -> bool {
        with_args(evalsha, |args| self.get(&args[1]).is_some())
    }

    /// The `EVAL` that does what an `EVALSHA` asks for, unless the gateway lacks the script or its digest is among
    /// those that have been `sent`.
    pub fn eval_for(&self, evalsha: &[u8], sent: &mut FxHashSet<Vec<u8>>) -> Option<Bytes> {
        with_args(evalsha, |args| {
            let name: &[u8] =
                if args[0].eq_ignore_ascii_case(b"evalsha") { b"EVAL" } else { b"EVAL_RO" };
            let body = self.get(&args[1]).filter(|_| sent.insert(args[1].to_vec()))?;
            let words = [name, &body].into_iter().chain(args.skip(2).iter());
            Some(frames::request(&Vec::from_iter(words)))
        })
    }

    pub fn remember_eval(&self, eval: &[u8]) {
        with_args(eval, |args| self.remember(&args[1]));
    }

    pub fn remember(&self, body: &[u8]) {
        if body.len() > commands::MAX_SCRIPT_BYTES {
            return;
        }
        let digest = digest_of(body);
        let mut table = self.table();
        if table.by_digest.contains_key(&digest) {
            return;
        }
        table.by_digest.insert(
            digest,
            Script { body: Bytes::copy_from_slice(body), mention: Mention::in_text(body) },
        );
        table.oldest_first.push_back(digest);
        table.bytes += body.len() + OVERHEAD_BYTES;
        while table.bytes > MAX_BYTES
            && let Some(oldest) = table.oldest_first.pop_front()
        {
            table.bytes -=
                table.by_digest.remove(&oldest).map_or(0, |it| it.body.len() + OVERHEAD_BYTES);
        }
    }

    /// The most that the script of an `EVAL` or an `EVALSHA` says of `PUBLISH`, in its body or among its arguments.
    pub fn mention_in(&self, args: RequestArgs<'_>, is_digest: bool) -> Mention {
        let table = self.table();
        if !table.publishers.is_empty()
            && script_in(args).is_some_and(|it| table.publishers.contains(&it))
        {
            return Mention::Plain;
        }
        let known = || Some(table.by_digest.get(&parse_digest(&args[1])?)?.mention);
        let in_stored = is_digest.then(|| known().unwrap_or(Mention::Possible));
        drop(table);
        let in_body = in_stored.unwrap_or_else(|| Mention::in_text(&args[1]));
        args.skip(2).iter().map(Mention::in_text).fold(in_body, Ord::max)
    }

    /// Notes the script of a request, if it has one.
    pub fn note_publisher(&self, args: RequestArgs<'_>) {
        if let Some(digest) = script_in(args) {
            let publishers = &mut self.table().publishers;
            if publishers.len() >= MAX_PUBLISHERS {
                publishers.clear();
            }
            publishers.insert(digest);
        }
    }

    pub fn clear(&self) {
        *self.table() = ScriptTable::default();
    }

    fn table(&self) -> MutexGuard<'_, ScriptTable> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

fn digest_of(body: &[u8]) -> Digest {
    let mut digest = [0; _];
    for (pair, byte) in digest.chunks_mut(2).zip(sha1_smol::Sha1::from(body).digest().bytes()) {
        pair.copy_from_slice(
            &[byte >> 4, byte & 15].map(|it| b"0123456789abcdef"[usize::from(it)]),
        );
    }
    digest
}

fn parse_digest(word: &[u8]) -> Option<Digest> {
    Some(Digest::try_from(word).ok()?.map(|byte| byte.to_ascii_lowercase()))
}

/// The digest of the script that a request runs, if it runs one.
fn script_in(args: RequestArgs<'_>) -> Option<Digest> {
    match &*args[0].to_ascii_lowercase() {
        b"eval" | b"eval_ro" => Some(digest_of(&args[1])),
        b"evalsha" | b"evalsha_ro" => parse_digest(&args[1]),
        _ => None,
    }
}
