//! A client group: four clients with different retry policies, which contend for one key at a time.
//!
//! Groups share nothing, so a frozen node holds up only those whose keys are on it, and the other
//! lanes keep writing. A key is retired while its history is still small enough to search.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use testkit::{ClusterClient, RequestError, Slot};

use super::request::{self, Key};
use super::{KeyKind, LoadContext};
use crate::history::{HistoryEntry, ModelAnswer, Op, WriteStamp};

const MAX_ENTRIES: usize = 400;
/// Each write of unknown outcome can double the search.
const MAX_OPEN_WRITES: usize = 4;
/// How long most clients wait for a reply.
pub const SHORT_TIMEOUT: Duration = Duration::from_millis(400);
/// How long a [`RetryPolicy::LongTimeout`] client waits for a reply.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_DELAY: Duration = Duration::from_millis(15);

/// How a client behaves when its node does not answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryPolicy {
    /// Gives up soon and refreshes its routes, so it is the first to reach a new owner.
    ShortTimeout,
    /// Keeps its request waiting, so a former owner that resumes finds a write that it must not
    /// save.
    LongTimeout,
    /// Only reads, and leaves a node only when redirected. So a former owner that resumes finds a
    /// read that began after its successor's writes.
    Sticky,
}

impl RetryPolicy {
    /// The policies of a group's four clients.
    pub const GROUP: [Self; 4] =
        [Self::ShortTimeout, Self::ShortTimeout, Self::LongTimeout, Self::Sticky];
}

/// A key, and its history so far.
pub struct KeyUnderTest {
    pub key: Key,
    pub kind: KeyKind,
    pub entries: Mutex<Vec<HistoryEntry>>,
}

impl KeyUnderTest {
    fn new(context: &LoadContext, rng: &mut Rng, slot: Slot) -> Arc<Self> {
        let kind = *rng.choice(&context.workload.kinds).expect("a workload has a kind of key");
        let name = slot.key(&format!("{}:{kind:?}:{}", context.prefix, context.stamp().0));
        Arc::new(Self { key: Key { slot, name }, kind, entries: Mutex::default() })
    }

    /// Performs `op`, and records its outcome.
    pub fn perform(
        &self,
        context: &LoadContext,
        client: &mut ClusterClient,
        op: Op,
    ) -> HistoryEntry {
        let node = client.route(self.key.slot);
        let bytes = request::most_bytes_after(&self.key, self.kind, op);
        context.record.note_key_size(&self.key.name, self.key.slot, bytes as u64);
        let start = context.record.now();
        let outcome = request::perform(client, &node, &self.key, self.kind, op);
        let mut entries = self.entries.lock().unwrap();
        let entry = HistoryEntry { span: start..context.record.now(), node, op, outcome };
        entries.push(entry.clone());
        drop(entries);
        context.record.timeline().add_request(&entry);
        entry
    }

    fn latest_value(&self) -> Option<WriteStamp> {
        self.entries.lock().unwrap().iter().rev().find_map(|entry| {
            match (entry.op, &entry.outcome) {
                (_, Ok(ModelAnswer::Value(value))) => Some(*value),
                (Op::SetIfEqual { value, .. }, Ok(ModelAnswer::Done(true))) => Some(Some(value)),
                _ => None,
            }
        })?
    }

    /// The slot for the group's next key, if this key must be retired. The group stays in a slot
    /// that is having failures.
    fn next_slot(&self, rng: &mut Rng) -> Option<Slot> {
        let entries = self.entries.lock().unwrap();
        if entries.iter().filter(|entry| entry.is_open()).count() >= MAX_OPEN_WRITES {
            return Some(self.key.slot);
        }
        (entries.len() >= MAX_ENTRIES).then(|| Slot(rng.u16(..Slot::COUNT)))
    }
}

/// A client group, and the key that it is working on.
pub struct ClientGroup(Mutex<Arc<KeyUnderTest>>);

impl ClientGroup {
    pub fn new(context: &LoadContext, rng: &mut Rng) -> Self {
        let slot = Slot(rng.u16(..Slot::COUNT));
        Self(Mutex::new(KeyUnderTest::new(context, rng, slot)))
    }

    /// Runs one of the group's clients until the load stops.
    pub fn work(&self, context: &LoadContext, policy: RetryPolicy, mut rng: Rng) {
        let wait = if policy == RetryPolicy::LongTimeout { LONG_TIMEOUT } else { SHORT_TIMEOUT };
        let mut client = ClusterClient::new(&context.target, wait);
        while context.is_running() {
            thread::sleep(context.workload.mean_pause().mul_f64(2.0 * rng.f64()));
            let Some(key_under_test) = self.subject(context, &mut rng) else { continue };
            let op = if policy == RetryPolicy::Sticky || rng.u8(..4) == 0 {
                key_under_test.kind.read()
            } else {
                key_under_test.kind.write(&mut rng, context.stamp(), key_under_test.latest_value())
            };
            let entry = key_under_test.perform(context, &mut client, op);
            match (&entry.outcome, policy) {
                (Ok(_), _) | (Err(RequestError::TimedOut), RetryPolicy::Sticky) => {}
                (Err(RequestError::Refused(why)), _) if why.starts_with("MOVED") => {}
                (Err(RequestError::TimedOut), RetryPolicy::LongTimeout) => {
                    context.record.add_hang(entry)
                }
                (
                    Err(RequestError::Refused(_) | RequestError::Unknown(_)),
                    RetryPolicy::LongTimeout | RetryPolicy::Sticky,
                ) => {
                    thread::sleep(RETRY_DELAY);
                }
                (Err(_), _) => {
                    thread::sleep(RETRY_DELAY);
                    client.refresh();
                }
            }
        }
    }

    /// The key to work on, or none while too many keys wait to be checked.
    fn subject(&self, context: &LoadContext, rng: &mut Rng) -> Option<Arc<KeyUnderTest>> {
        let mut current = self.0.lock().unwrap();
        if let Some(slot) = current.next_slot(rng) {
            if context.retired.is_full() {
                return None;
            }
            let spent = std::mem::replace(&mut *current, KeyUnderTest::new(context, rng, slot));
            context.retired.push(spent, context.record.now());
        }
        Some(current.clone())
    }

    /// Retires the group's last key.
    pub fn finish(&self, context: &LoadContext) {
        context.retired.push(self.0.lock().unwrap().clone(), context.record.now());
    }
}
