//! The numbers of questions. An answer names only its question, so the number says which part has asked.

/// The part of the broker that has put a question.
#[derive(Clone, Copy)]
pub enum Questioner {
    Lookups,
    Witnesses,
    EndedHosts,
    FormerOwners,
    Inquiries,
}

/// A question whose answer nobody awaits. Every serial begins at one.
pub const PROBE: u64 = 0;

const SERIAL_BITS: u32 = 61;

impl Questioner {
    pub fn number(self, serial: u64) -> u64 {
        (self as u64) << SERIAL_BITS | serial
    }

    pub fn of(number: u64) -> Self {
        [Self::Lookups, Self::Witnesses, Self::EndedHosts, Self::FormerOwners, Self::Inquiries]
            [(number >> SERIAL_BITS) as usize]
    }
}
