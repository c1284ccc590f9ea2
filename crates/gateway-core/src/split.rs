//! Commands whose keys are in several slots. Each slot's keys get a command of their own, and the replies are
//! joined. Every key's part is atomic, and the whole is not.

use bytes::Bytes;
use commands::{Fate, Route, SUPERSEDED, slot_of};
use resp::RequestArgs;
use rustc_hash::FxHashMap;

use crate::Gateway;
use crate::frames::{self, error_in};
use crate::part::{Part, has_room_for_ticket, is_harmless_twice};
use crate::tickets::PartTicket;

/// Which requests on several slots a gateway divides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "clap", derive(clap::ValueEnum))]
pub enum Dividing {
    /// Every request keeps to one slot
    Nothing,
    /// MGET, MSET, DEL, UNLINK, EXISTS, TOUCH and the blocking pops. A transaction stays all or nothing
    Commands,
    // Django's `set_many` needs this. It is off because a reader can then see half of a transaction (journal/1307).
    /// Also the transactions that caches send, which only read keys, or only set, expire and delete them
    Cache,
    // This lets redis-py's default pipelines hold any command. It is off because a failure could then leave half
    // of a transfer between two keys. Turn it on only where `MULTI` is mere batching (journal/1092).
    /// Also any other transaction that follows no WATCH
    Transactions,
}

/// What a command does, as far as that decides whether its transaction may be divided.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Reads,
    /// It leaves its keys the same whatever they held, so a client can mend a part that failed by sending it all again.
    Overwrites,
    Other,
}

impl Effect {
    pub fn of(route: &Route, args: RequestArgs<'_>) -> Self {
        let is_expiry = |word: &[u8]| {
            ["ex", "px", "exat", "pxat"].iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()))
        };
        match (route.name, args.len()) {
            _ if route.is_repeatable => Self::Reads,
            ("mset" | "setex" | "psetex" | "del" | "unlink" | "persist", _) => Self::Overwrites,
            // A further word would be a condition.
            ("set" | "expire" | "pexpire" | "expireat" | "pexpireat", 3) => Self::Overwrites,
            ("set", 5) if is_expiry(&args[3]) => Self::Overwrites,
            _ => Self::Other,
        }
    }

    /// A read beside a write may be a claim, such as `GET` and `DEL` of two tickets.
    pub fn and(self, other: Self) -> Self {
        if self == other { self } else { Self::Other }
    }
}

/// How the replies to a command's parts make its own.
pub enum Joining {
    /// It has one part.
    Whole,
    Sum,
    AllOk,
    /// For each key in turn, the part that has its value.
    Values(Vec<usize>),
}

/// Adds the parts of a command to `parts`. One that cannot be divided is left to a node, which refuses it.
pub fn split(
    route: &Route,
    args: RequestArgs<'_>,
    request: Bytes,
    gateway: &Gateway,
    parts: &mut Vec<Part>,
) -> Joining {
    let (words_per_key, joining) = match route.name {
        _ if !route.crosses_slots || gateway.settings.divide == Dividing::Nothing => {
            (0, Joining::Whole)
        }
        "del" | "unlink" | "exists" | "touch" => (1, Joining::Sum),
        "mget" => (1, Joining::Values(Vec::new())),
        "mset" if args.len() % 2 == 1 => (2, Joining::AllOk),
        _ => (0, Joining::Whole),
    };
    let is_harmless_twice = is_harmless_twice(route, args);
    if let Joining::Whole = joining {
        let part = Part::of(route, args, request, &gateway.scripts);
        parts.push(Part { is_harmless_twice: is_harmless_twice || part.is_repeatable, ..part });
        return joining;
    }
    let (mut commands, mut index_of_slot, mut order) =
        (Vec::new(), FxHashMap::default(), Vec::new());
    for first in (1..args.len()).step_by(words_per_key) {
        let index = *index_of_slot.entry(slot_of(&args[first])).or_insert_with_key(|&slot| {
            commands.push((slot, vec![&args[0]]));
            commands.len() - 1
        });
        commands[index].1.extend(args.slice(first..first + words_per_key).iter());
        order.push(index);
    }
    parts.extend(commands.iter().map(|(slot, words)| {
        let request = frames::request(words);
        Part {
            is_harmless_twice,
            takes_ticket: !route.is_repeatable && has_room_for_ticket(&request, words.len()),
            ..Part::new(Some(*slot), request, route.is_repeatable)
        }
    }));
    if let Joining::Values(_) = joining { Joining::Values(order) } else { joining }
}

/// Gives the `parts` of one request the ticket that their client has sent with it.
pub fn share_ticket(ticket: Option<&PartTicket>, parts: &mut [Part]) {
    let (Some(ticket), is_divided) = (ticket, parts.len() > 1) else { return };
    // What a transaction reads beside its writes is part of the reply that every try must get.
    if parts.iter().any(|part| !part.is_repeatable) {
        parts.iter_mut().for_each(|part| part.ticket = Some(ticket.for_part(is_divided)));
    }
}

impl Joining {
    pub fn join(&self, parts: &mut [Part]) -> Bytes {
        if let Self::Whole = self {
            return std::mem::take(&mut parts[0].reply);
        }
        if let Some(error) = first_error(parts) {
            return error;
        }
        match self {
            Self::Whole | Self::AllOk => frames::OK,
            Self::Sum => frames::integer(
                parts.iter().filter_map(|part| frames::parse(&part.reply).as_integer()).sum(),
            ),
            Self::Values(order) => {
                let values_of =
                    |part: &Part| frames::items(&part.reply).unwrap_or_default().into_iter();
                let mut values = Vec::from_iter(parts.iter().map(values_of));
                frames::array(&Vec::from_iter(
                    order.iter().filter_map(|&index| values[index].next()),
                ))
            }
        }
    }
}

/// The error for a request of which some parts have failed. A refusal says that nothing was changed, so it stands
/// only if no part has written.
pub fn first_error(parts: &[Part]) -> Option<Bytes> {
    // `SUPERSEDED` says that no try has run, which a share with any other refusal may have.
    let failed = (parts.iter().filter(|part| frames::is_error(&part.reply)))
        .min_by_key(|part| error_in(&part.reply) == Some(SUPERSEDED.as_bytes()))?;
    let may_have_run = |error: &[u8]| matches!(Fate::of(error), Fate::Done | Fate::Unknown);
    let may_have_written =
        |part: &Part| !part.is_repeatable && error_in(&part.reply).is_none_or(may_have_run);
    if !parts.iter().any(may_have_written) {
        return Some(failed.reply.clone());
    }
    let cause = String::from_utf8_lossy(error_in(&failed.reply)?);
    Some(frames::error(&format!(
        "UNCERTAIN some of the keys may have been written, and others got: {cause}"
    )))
}
