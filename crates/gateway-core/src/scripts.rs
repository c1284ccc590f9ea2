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
    by_digest: BTreeMap<Vec<u8>, Bytes>,
    oldest_first: VecDeque<Vec<u8>>,
    bytes: usize,
    /// The digests of the scripts that have been found to publish in a transaction.
    publishers: BTreeSet<Vec<u8>>,
}

impl ScriptBodies {
    pub fn get(&self, digest: &[u8]) -> Option<Bytes> {
        let digest = Some(digest).filter(|it| it.len() == 2 * sha1_smol::DIGEST_LENGTH)?;
        self.table().by_digest.get(&digest.to_ascii_lowercase()).cloned()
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
        table.by_digest.insert(digest.clone(), Bytes::copy_from_slice(body));
        table.oldest_first.push_back(digest);
        table.bytes += body.len() + OVERHEAD_BYTES;
        while table.bytes > MAX_BYTES
            && let Some(oldest) = table.oldest_first.pop_front()
        {
            table.bytes -=
                table.by_digest.remove(&oldest).map_or(0, |body| body.len() + OVERHEAD_BYTES);
        }
    }

    /// Whether the script with this digest names `PUBLISH`, or is unknown here.
    pub fn may_name_publish(&self, digest: &[u8]) -> bool {
        self.get(digest).is_none_or(|body| names_publish(&body))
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

    pub fn has_published(&self, args: RequestArgs<'_>) -> bool {
        let has_any = !self.table().publishers.is_empty();
        has_any && script_in(args).is_some_and(|digest| self.table().publishers.contains(&digest))
    }

    pub fn clear(&self) {
        *self.table() = ScriptTable::default();
    }

    fn table(&self) -> MutexGuard<'_, ScriptTable> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

fn digest_of(body: &[u8]) -> Vec<u8> {
    sha1_smol::Sha1::from(body).digest().to_string().into_bytes()
}

/// The digest of the script that a request runs, if it runs one.
fn script_in(args: RequestArgs<'_>) -> Option<Vec<u8>> {
    match &*args[0].to_ascii_lowercase() {
        b"eval" | b"eval_ro" => Some(digest_of(&args[1])),
        b"evalsha" | b"evalsha_ro" if args[1].len() == 2 * sha1_smol::DIGEST_LENGTH => {
            Some(args[1].to_ascii_lowercase())
        }
        _ => None,
    }
}

/// Whether the script of an `EVAL` or an `EVALSHA` has the name of that command as a whole string, in its body or among
/// its arguments. This only spares a first try that its node would refuse.
pub fn calls_publish(args: RequestArgs<'_>, scripts: &ScriptBodies) -> bool {
    let is_name = |word: &[u8]| {
        word.eq_ignore_ascii_case(b"publish") || word.eq_ignore_ascii_case(b"spublish")
    };
    let body = scripts.get(&args[1]);
    let mut strings = body.as_deref().unwrap_or(&args[1]).split(|byte| b"'\"[]".contains(byte));
    strings.any(is_name) || args.skip(2).iter().any(is_name)
}

/// Whether a script's body or argument has the name of that command in it.
pub fn names_publish(text: &[u8]) -> bool {
    const NAME: &[u8] = b"publish";
    let mut starts = memchr::memchr2_iter(b'p', b'P', text);
    starts.any(|start| {
        text.get(start..start + NAME.len()).is_some_and(|it| it.eq_ignore_ascii_case(NAME))
    })
}
