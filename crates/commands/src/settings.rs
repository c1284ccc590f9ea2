//! What the process tells the commands at its start, and the limits that follow from that.

use keyspace::MAX_VALUE_BYTES;
use rdb::{PayloadReader, RdbError};

/// The version of Redis whose replies these are.
pub const REDIS_VERSION: &str = "7.0.15";

/// The longest request, but for a `RESTORE`. It is far above the longest value, so that a client that sends too large
/// a value gets an error and keeps its connection.
pub const MAX_REQUEST_BYTES: usize = 16 << 20;
const _: () = assert!(MAX_REQUEST_BYTES <= client_guard::Fingerprint::MAX_HASHED_BYTES);
/// What a `RESTORE` may take besides its payload.
const RESTORE_WORDS_BYTES: usize = 4 << 10;
/// The longest payload that every node takes, and that is handled in one turn.
pub const MAX_PAYLOAD_BYTES: usize = MAX_REQUEST_BYTES - RESTORE_WORDS_BYTES;
/// What a request in slices holds for each member that it must sort, besides the member's bytes.
const SORTED_MEMBER_BYTES: usize = 32;

/// What the commands need to know of their process.
#[derive(Clone)]
pub struct CommandSettings {
    /// How much one request may handle.
    pub limits: RequestLimits,
    /// Whether clients may load and run scripts.
    pub scripts_enabled: bool,
    /// The process id that `INFO` reports.
    pub process_id: u32,
    /// Seeds `RANDOMKEY` and the other random choices.
    pub seed: u64,
}

/// The limits on one request that differ between nodes.
#[derive(Clone, Copy, Debug)]
pub struct RequestLimits {
    /// The most memory that a request may hold in each of its delta, its reply and its temporary
    /// buffers.
    pub(crate) bytes: usize,
    /// The most memory that a request which runs in slices may hold, with its reply.
    pub(crate) long_bytes: usize,
    /// What a script's values may take within a turn.
    pub(crate) script_bytes: usize,
    /// The CPU time after which a long script may be taken to have no end.
    pub(crate) long_script_us: u64,
    /// A command that is expected to take longer than this runs in slices, if it can.
    pub(crate) unsliced_work_ns: usize,
    /// How many members such a command handles in one step.
    pub(crate) step_members: usize,
    /// How much work may be charged between two readings of the clock.
    pub(crate) unchecked_work_ns: usize,
    /// The most memory that all requests together may leave in the tables of `CLIENT TRACKING`.
    pub(crate) tracking_bytes: usize,
}

impl RequestLimits {
    /// For a node with no bound on its memory.
    pub const MAX: Self = Self {
        bytes: 64 << 20,
        long_bytes: 400 << 20,
        script_bytes: 32 << 20,
        long_script_us: 2_000_000,
        unsliced_work_ns: 3_000_000,
        step_members: 1024,
        unchecked_work_ns: 32_000,
        tracking_bytes: 64 << 20,
    };

    /// For the simulator, whose requests are small and must read the clock at every charge.
    pub const MINIATURE: Self = Self {
        script_bytes: 256 << 10,
        unsliced_work_ns: 20_000,
        step_members: 32,
        unchecked_work_ns: 0,
        tracking_bytes: 1200,
        ..Self::MAX
    };

    /// The same limits, but a long script is stopped sooner. It is for tests, whose clocks may be their own.
    pub const fn with_long_script_us(self, long_script_us: u64) -> Self {
        Self { long_script_us, ..self }
    }

    /// What a long script may hold in all.
    pub(crate) fn fork_bytes(self) -> usize {
        self.long_bytes + self.script_bytes
    }

    /// The longest reply of a command on one string. It can hold any string that the node has room to take.
    #[inline]
    pub(crate) fn string_reply_bytes(self) -> usize {
        const FRAMING_BYTES: usize = 1024;
        self.bytes.max(self.long_bytes.min(keyspace::MAX_STRING_BYTES) + FRAMING_BYTES)
    }

    /// The longest `RESTORE`. The buffer that receives a request may grow to twice its length.
    pub(crate) fn restore_bytes(self) -> usize {
        MAX_REQUEST_BYTES.max(self.long_bytes / 2)
    }

    /// Opens the payload of a `RESTORE`, which has been checked.
    pub(crate) fn payload_reader(self, payload: &[u8]) -> Result<PayloadReader<'_>, RdbError> {
        // Redis compresses the nodes of lists and streams. Each piece is short, however much all expand to.
        let expanded_bytes = self.restore_bytes().saturating_mul(2);
        PayloadReader::of_checked(payload, MAX_PAYLOAD_BYTES, expanded_bytes)
    }

    /// Whether a payload of so many `bytes` is short, or `RESTORE` has room to sort all its `members` at once.
    pub(crate) fn can_restore(self, bytes: usize, members: usize) -> bool {
        let sorted_bytes = if members > 0 { bytes + members * SORTED_MEMBER_BYTES } else { 0 };
        let held_bytes = 2 * (bytes + RESTORE_WORDS_BYTES) + sorted_bytes;
        (bytes <= MAX_PAYLOAD_BYTES) || (held_bytes <= self.long_bytes)
    }

    /// For a node with this much memory. A write takes several times its size while it is being
    /// saved, and there must always be enough to rewrite the longest value.
    pub fn for_memory(memory_bytes: u64) -> Self {
        let bytes = ((memory_bytes / 64) as usize).clamp(3 * MAX_VALUE_BYTES, Self::MAX.bytes);
        let tracking_bytes = ((memory_bytes / 64) as usize).min(Self::MAX.tracking_bytes);
        // The node closes its largest clients once they all hold a sixteenth.
        let long_bytes = ((memory_bytes / 20) as usize).min(Self::MAX.long_bytes);
        let script_bytes = (4 * bytes).min(Self::MAX.script_bytes);
        Self { bytes, long_bytes, script_bytes, tracking_bytes, ..Self::MAX }
    }
}
