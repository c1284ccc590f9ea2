//! Where the keyspace meets the stripe.

use commands::Work;
use keyspace::{Chart, Halt, Keyspace, Memory, Superblock, Touch, TransactionSize};
use stripe::{Obstacle, Owner, Port, Transaction};

use super::data::{Denial, Desk, Terms};

/// A transaction on coded bytes, as the keyspace sees it.
pub struct LaneMemory<'t> {
    pub transaction: Transaction<'t>,
    pub free_map: &'t mut Chart,
    pub accesses: &'t mut Vec<Touch>,
}

impl<'t> LaneMemory<'t> {
    #[inline]
    pub fn begin(
        owner: &'t mut Owner,
        free_map: &'t mut Chart,
        options: Terms,
        buffers: &'t mut Desk,
        io: &'t mut dyn Port,
    ) -> Self {
        // What an earlier transaction did not commit, it has rolled back in the bytes already.
        free_map.roll_back();
        buffers.accesses.clear();
        Self {
            transaction: owner.begin(options.verify, &mut buffers.delta, io),
            free_map,
            accesses: &mut buffers.accesses,
        }
    }

    #[inline]
    pub fn run(
        &mut self,
        superblock: Superblock,
        options: Terms,
        work: Work<'_>,
    ) -> Result<(), Denial> {
        work(&mut Keyspace::new(self, superblock, options.unix_ms)).map_err(|abort| match abort {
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
        self.transaction.read(offset, length).map_err(to_abort)
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), Halt> {
        self.transaction.write(offset, bytes).map_err(to_abort)
    }

    fn resize(&mut self, length: u32) -> Result<(), Halt> {
        self.transaction.resize(length).map_err(to_abort)
    }

    fn free_map(&mut self) -> &mut Chart {
        self.free_map
    }

    fn record_access(&mut self, access: Touch) {
        self.accesses.push(access);
    }

    fn transaction_size(&self) -> TransactionSize {
        TransactionSize {
            touched_pages: self.transaction.touched_pages(),
            changed_bytes: self.transaction.changed_bytes(),
            key_accesses: self.accesses.len(),
        }
    }
}

fn to_abort(error: Obstacle) -> Halt {
    match error {
        Obstacle::Pending => Halt::Absent,
        Obstacle::Full => Halt::Full,
    }
}
