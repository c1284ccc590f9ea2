//! The bodies of the scripts that clients have loaded or run. A client of one server expects `EVALSHA` to work
//! for any key from then on, so the gateway sends the body to a node that lacks it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;

/// Beyond this, the oldest are forgotten. Their clients get `NOSCRIPT`, as after a restart of Redis.
const MAX_BYTES: usize = 16 << 20;
/// About what one takes besides its body.
const OVERHEAD_BYTES: usize = 256;

#[derive(Default)]
pub struct ScriptBodies(Mutex<ScriptTable>);

#[derive(Default)]
struct ScriptTable {
    by_digest: HashMap<Vec<u8>, Bytes>,
    oldest_first: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl ScriptBodies {
    pub fn get(&self, digest: &[u8]) -> Option<Bytes> {
        self.table().by_digest.get(&digest.to_ascii_lowercase()).cloned()
    }

    pub fn remember(&self, body: &[u8]) {
        let digest = sha1_smol::Sha1::from(body).digest().to_string().into_bytes();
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

    pub fn clear(&self) {
        *self.table() = ScriptTable::default();
    }

    fn table(&self) -> MutexGuard<'_, ScriptTable> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
