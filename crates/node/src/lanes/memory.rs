//! Where the keyspace meets the stripe.

use commands::Work;
use keyspace::{Chart, Halt, Keyspace, Memory, Superblock, Touch, TransactionSize};
use stripe::{Obstacle, Owner, Port, Transaction};

use super::data::{Denial, Desk, Terms};

/// A transaction on coded bytes, as the keyspace sees it.
pub struct LaneMemory<'t> {
    pub transaction: Transaction<'t>,
    pub chart: &'t mut Chart,
    pub touches: &'t mut Vec<Touch>,
}

impl<'t> LaneMemory<'t> {
    #[inline]
    pub fn begin(
        owner: &'t mut Owner,
        chart: &'t mut Chart,
        terms: Terms,
        desk: &'t mut Desk,
        port: &'t mut dyn Port,
    ) -> Self {
        // What an earlier transaction did not commit, it has rolled back in the bytes already.
        chart.roll_back();
        desk.touches.clear();
        Self {
            transaction: owner.begin(terms.care, &mut desk.draft, port),
            chart,
            touches: &mut desk.touches,
        }
    }

    #[inline]
    pub fn run(
        &mut self,
        superblock: Superblock,
        terms: Terms,
        work: Work<'_>,
    ) -> Result<(), Denial> {
        work(&mut Keyspace::new(self, superblock, terms.unix_ms)).map_err(|halt| match halt {
            Halt::Absent => Denial::Pending,
            Halt::Full => Denial::Full,
            Halt::WrongSuperblock => Denial::Unreadable,
        })
    }
}

impl Memory for LaneMemory<'_> {
    fn length(&self) -> u32 {
        self.transaction.length()
    }

    fn read(&self, offset: u32, length: u32) -> Result<&[u8], Halt> {
        self.transaction.read(offset, length).map_err(halt)
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), Halt> {
        self.transaction.write(offset, bytes).map_err(halt)
    }

    fn resize(&mut self, length: u32) -> Result<(), Halt> {
        self.transaction.resize(length).map_err(halt)
    }

    fn chart(&mut self) -> &mut Chart {
        self.chart
    }

    fn touch(&mut self, touch: Touch) {
        self.touches.push(touch);
    }

    fn transaction_size(&self) -> TransactionSize {
        TransactionSize {
            touched_pages: self.transaction.touched_pages(),
            changed_bytes: self.transaction.changed_bytes(),
            touches: self.touches.len(),
        }
    }
}

fn halt(obstacle: Obstacle) -> Halt {
    match obstacle {
        Obstacle::Pending => Halt::Absent,
        Obstacle::Full => Halt::Full,
    }
}
