//! The ticket of a request in `ONCE ticket command ...`, as its client has written it, and the errors about tickets.

use cluster::wire::ProtocolVersion;

/// The first cluster version at which a lane may be given receipts.
pub const TICKET_VERSION: ProtocolVersion = cluster::ClusterSettings::TICKET_VERSION;

/// The error of a request that has no receipt, but may have had one. A number that the lane would take follows.
pub const FORGOTTEN_PREFIX: &str = "UNCERTAIN forgotten ";
/// The error of a request whose number is too far in the future. A number that the lane would take follows.
pub const AHEAD_PREFIX: &str = "ERR ticket ahead ";
/// The error of a request that its own client has shut out.
pub const SUPERSEDED: &str =
    "SUPERSEDED this ticket is behind its client's oldest or fence; nothing was changed";
/// What a repeat gets in place of a reply that was not kept.
pub const DONE: &str = "DONE this request has run, but its reply was too long to keep";
/// The error of a malformed ticket.
pub const INVALID_TICKET: &str = "ERR invalid ticket: write client.number.oldest.fence[.watch...], each as 1 to 16 \
                                  hexadecimal digits, with fence < number and oldest <= number";
/// The error of a ticket in a cluster that may still go back to a release without them.
pub const TICKETS_NEED_UPGRADE: &str = "ERR tickets need cluster version 4: once every node and controller runs this \
                                        release, run `stripewell set cluster-version 4`";

/// `client.number.oldest.fence[.watch...]`, in hexadecimal. The first two are the same in every try of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket<'a> {
    /// A random number that the client has chosen for itself.
    pub client: u64,
    /// It rises with each request of the client, and is about the Unix time in microseconds.
    pub number: u64,
    /// The client waits for no lower number.
    pub oldest: u64,
    /// The highest number that the client has given up on.
    pub fence: u64,
    /// The rest of the word, in which each number follows a dot.
    watches: &'a [u8],
}

/// The value of each hexadecimal digit, and 16 for any other byte.
const DIGIT_VALUES: [u8; 256] = {
    let (mut values, mut byte) = ([16; 256], 0);
    while byte < values.len() {
        if let Some(value) = (byte as u8 as char).to_digit(16) {
            values[byte] = value as u8;
        }
        byte += 1;
    }
    values
};

/// The number that `text` starts with, and what follows it.
#[inline(always)]
fn take_number(text: &[u8]) -> Option<(u64, &[u8])> {
    let (mut number, mut length) = (0, 0);
    for &byte in text.iter().take(16) {
        let value @ ..16 = DIGIT_VALUES[usize::from(byte)] else { break };
        number = number << 4 | u64::from(value);
        length += 1;
    }
    (length > 0).then(|| (number, &text[length..]))
}

#[inline(always)]
fn take_next_number(text: &[u8]) -> Option<(u64, &[u8])> {
    take_number(text.strip_prefix(b".")?)
}

impl<'a> Ticket<'a> {
    /// Returns `None` if `word` is no ticket.
    pub fn parse(word: &'a [u8]) -> Option<Self> {
        let (client, rest) = take_number(word)?;
        let (number, rest) = take_next_number(rest)?;
        let (oldest, rest) = take_next_number(rest)?;
        let (fence, watches) = take_next_number(rest)?;
        let mut rest = watches;
        while !rest.is_empty() {
            rest = take_next_number(rest)?.1;
        }
        let ticket = Self { client, number, oldest, fence, watches };
        (oldest <= number && fence < number).then_some(ticket)
    }

    /// The same ticket, but for the watches that it names.
    pub(crate) fn without_watches(self) -> Ticket<'static> {
        let Self { client, number, oldest, fence, .. } = self;
        Ticket { client, number, oldest, fence, watches: &[] }
    }

    /// The first field of `word`, which may be no ticket.
    pub(crate) fn client_in(word: &[u8]) -> Option<u64> {
        take_number(word).map(|(client, _)| client)
    }

    /// The numbers of the tickets of the `WATCH`es that an `EXEC` relies on.
    pub fn watches(&self) -> impl Iterator<Item = u64> + use<'a> {
        std::iter::successors(take_next_number(self.watches), |(_, rest)| take_next_number(rest))
            .map(|(number, _)| number)
    }
}
