//! The ticket of a request in `ONCE ticket command ...`, as its client has written it, and the errors about tickets.

use wide::u8x16;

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
                                  hexadecimal digits, with fence < number, oldest <= number and at most 10,000 watches";
/// The error of a ticket that cannot be its request's.
pub const REUSED_TICKET: &str =
    "ERR invalid ticket: it has been sent with another request; nothing was changed";
/// The script that the client packages send with a write's key and ticket, to learn whether that write has run and to
/// shut it out. Their order of writes rests on it, so it needs neither Lua nor the right to run scripts (journal/5111).
pub const SETTLING_SCRIPT: &str = "return redis.error_reply('NOTRUN the script has not run')";
/// What that script fails with.
pub const NOT_RUN: &str = "NOTRUN the script has not run";
/// A connection may have no more watches, and so a ticket may name no more.
pub const MAX_WATCHES: usize = 10_000;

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

const MAX_DIGITS: usize = 16;

/// The number that `text` starts with, and what follows it. A ticket has over 40 digits, so all of a number's are
/// converted at once.
#[inline]
fn take_number(text: &[u8]) -> Option<(u64, &[u8])> {
    let mut padded = [0; MAX_DIGITS];
    let bytes = u8x16::from_array(*text.first_chunk().unwrap_or_else(|| {
        padded[..text.len()].copy_from_slice(text);
        &padded
    }));
    let is_at_most = |values: u8x16, most: u8| values.min(u8x16::splat(most)).simd_eq(values);
    let lower_case = bytes | u8x16::splat(b'a' - b'A');
    let is_letter = is_at_most(lower_case - u8x16::splat(b'a'), 5);
    let length =
        (is_letter | is_at_most(bytes - u8x16::splat(b'0'), 9)).to_bitmask().trailing_ones();
    if length == 0 {
        return None;
    }
    let digits = (bytes & u8x16::splat(0xf)) + (is_letter & u8x16::splat(9));
    let digits = u128::from_be_bytes(digits.to_array());
    let all = join_digits((digits >> u64::BITS) as u64) << u32::BITS | join_digits(digits as u64);
    Some((all >> (u64::BITS - 4 * length), &text[length as usize..]))
}

/// Packs the low halves of a word's eight bytes. The high halves must be zero.
#[inline(always)]
fn join_digits(digits: u64) -> u64 {
    let pairs = (digits | digits >> 4) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs | pairs >> 8) & 0x0000_ffff_0000_ffff;
    (fours | fours >> 16) & 0xffff_ffff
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
        let mut count = 0;
        while !rest.is_empty() {
            rest = take_next_number(rest).filter(|_| count < MAX_WATCHES)?.1;
            count += 1;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_ends_at_the_first_byte_that_is_no_digit_or_after_sixteen() {
        for digits in [b"0123456789abcdefA", b"FfEeDdCcBbAa98765"] {
            let cases = (0..digits.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte)));
            for (at, byte) in cases {
                let mut whole = *digits;
                whole[at] = byte;
                for text in [&whole[..at], &whole[..=at], &whole] {
                    let length =
                        text.iter().take(16).take_while(|it| it.is_ascii_hexdigit()).count();
                    let number = u64::from_str_radix(str::from_utf8(&text[..length]).unwrap(), 16);
                    assert_eq!(take_number(text), number.ok().map(|it| (it, &text[length..])));
                }
            }
        }
    }
}
