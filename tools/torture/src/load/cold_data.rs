//! Cold data, which is written once. It makes rebuilds take real time, and shows any damage that
//! they do to other keys.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use redis::{Cmd, Value, cmd};
use testkit::{ClusterClient, RequestError, Slot, SlotSet, wait_for};

use super::client_group::SHORT_TIMEOUT;
use super::value::{encode, encoded_length, ordinary};
use super::{LoadContext, Workload};
use crate::history::WriteStamp;

const KEYS_PER_BATCH: u64 = 16;
const MAX_KEY_BYTES: usize = 48;
const MEAN_BATCH_BYTES: u64 = KEYS_PER_BATCH * 1100;
/// Shares no factor with the number of slots, so that batches spread evenly.
const SLOT_STRIDE: u64 = 10_125;
const THREADS: usize = 8;
const BULK_TIMEOUT: Duration = Duration::from_secs(2);
const SPOT_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// A few keys of the cold data, all in one slot.
#[derive(Clone, Copy, Debug)]
pub struct ColdBatch(u64);

impl ColdBatch {
    /// The slot of its keys.
    pub fn slot(self) -> Slot {
        Slot((self.0 * SLOT_STRIDE % u64::from(Slot::COUNT)) as u16)
    }

    fn stamps(self) -> impl Iterator<Item = WriteStamp> {
        (self.0 * KEYS_PER_BATCH..).take(KEYS_PER_BATCH as usize).map(ordinary)
    }
}

impl Workload {
    fn cold_batch_count(&self) -> u64 {
        (self.cold_data_bytes / MEAN_BATCH_BYTES).max(1)
    }

    /// The slot of each batch, and the size of its keys and values.
    pub(crate) fn cold_bytes_by_batch(&self) -> impl Iterator<Item = (Slot, u64)> {
        (0..self.cold_batch_count()).map(ColdBatch).map(|batch| {
            let sizes = batch.stamps().map(|stamp| MAX_KEY_BYTES + encoded_length(stamp));
            (batch.slot(), sizes.sum::<usize>() as u64)
        })
    }
}

/// The cold data of a load.
#[derive(Clone, Copy)]
pub struct ColdData<'a>(pub(super) &'a LoadContext);

impl ColdData<'_> {
    /// Every batch. Consecutive batches are spread over the slots.
    pub fn batches(self) -> impl Iterator<Item = ColdBatch> {
        (0..self.batch_count()).map(ColdBatch)
    }

    fn batch_count(self) -> u64 {
        self.0.workload.cold_batch_count()
    }

    /// Writes the batches that belong in `slots`. These writes are idempotent, so they alone are
    /// resent.
    pub fn fill(self, slots: &SlotSet) -> Result<()> {
        let batches: Vec<_> = self.batches().filter(|batch| slots.contains(batch.slot())).collect();
        self.for_each("the cold data to be written", &batches, |client, batch| {
            let mut write = cmd("MSET");
            for stamp in batch.stamps() {
                write.arg(self.key(batch, stamp)).arg(encode(stamp));
            }
            let reply = client.ask(batch.slot(), &write)?;
            ensure!(reply == Value::Okay, "MSET answered {reply:?}");
            Ok(())
        })
    }

    /// Reads and verifies all the cold data.
    pub fn read_back(self) -> Result<()> {
        let batches: Vec<_> = self.batches().collect();
        self.for_each("the cold data to be read back", &batches, |client, batch| {
            Ok(self.inspect(client, batch)?)
        })
    }

    /// Deletes all the cold data.
    pub fn remove(self) -> Result<()> {
        let batches: Vec<_> = self.batches().collect();
        self.for_each("the cold data to be deleted", &batches, |client, batch| {
            Ok(client.ask(batch.slot(), &self.on_keys("DEL", batch)).map(drop)?)
        })
    }

    /// Reads random batches until the load stops. During a rebuild, these are degraded reads.
    pub(super) fn spot_check(self, mut rng: Rng) {
        let mut client = ClusterClient::new(&self.0.target, SHORT_TIMEOUT);
        while self.0.is_running() {
            self.inspect(&mut client, ColdBatch(rng.u64(..self.batch_count()))).ok();
            thread::sleep(SPOT_CHECK_INTERVAL);
        }
    }

    /// Reads a batch. A wrong answer is recorded as a failure of the run. An `Err` means only that
    /// no answer came.
    pub fn inspect(self, client: &mut ClusterClient, batch: ColdBatch) -> Result<(), RequestError> {
        let (record, slot) = (&self.0.record, batch.slot());
        let (node, start) = (client.route(slot), record.now());
        let reply = client.ask(slot, &self.on_keys("MGET", batch))?;
        let may_be_gone = record.losses_of(slot).iter().any(|span| span.end >= start);

        let values = reply.as_sequence().unwrap_or_default();
        let fault = batch.stamps().enumerate().find_map(|(index, stamp)| match values.get(index) {
            Some(Value::BulkString(bytes)) if *bytes == encode(stamp) => None,
            Some(Value::Nil) if may_be_gone => None,
            Some(Value::Nil) => Some((stamp, "is missing".to_owned())),
            Some(_) => Some((stamp, "is corrupt".to_owned())),
            None => Some((stamp, format!("got {reply:?}"))),
        });
        if let Some((stamp, fault)) = fault {
            let key = self.key(batch, stamp);
            record.fail(format!("wrong answer: {key} (slot {}) {fault} at {node}", slot.0));
        }
        Ok(())
    }

    fn key(self, batch: ColdBatch, stamp: WriteStamp) -> String {
        batch.slot().key(&format!("{}:ballast:{}", self.0.prefix, stamp.0))
    }

    fn on_keys(self, name: &str, batch: ColdBatch) -> Cmd {
        let keys: Vec<_> = batch.stamps().map(|stamp| self.key(batch, stamp)).collect();
        cmd(name).arg(keys).clone()
    }

    /// Repeats `act` on each batch until it succeeds, in several threads.
    fn for_each(
        self,
        what: &str,
        batches: &[ColdBatch],
        act: impl Fn(&mut ClusterClient, ColdBatch) -> Result<()> + Sync,
    ) -> Result<()> {
        let next = AtomicUsize::new(0);
        let work = || {
            let mut client = ClusterClient::new(&self.0.target, BULK_TIMEOUT);
            while let Some(&batch) = batches.get(next.fetch_add(1, Ordering::Relaxed)) {
                wait_for(what, self.0.workload.stall_limit, || act(&mut client, batch))?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            let workers = [(); THREADS].map(|()| scope.spawn(work));
            workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))
        })
    }
}
