//! Reads of so many slots that their parts would not fit in the buffers. They go a slice of their keys at a time.

use bytes::Bytes;
use commands::Route;
use resp::{OwnedArgs, RequestArgs};

use crate::budget::Holding;
use crate::caller::{Caller, Via};
use crate::part::PART_BYTES;
use crate::split::{Dividing, split};
use crate::{Gateway, frames};

pub const MIN_SLICE_KEYS: usize = 32;

/// Whether the request is divided by slots, and changes nothing.
pub fn can_be_sliced(route: &Route, gateway: &Gateway) -> bool {
    route.crosses_slots
        && matches!(route.name, "mget" | "exists")
        && gateway.settings.divide != Dividing::Nothing
}

/// The keys of one slot stay in one slice, and so are read at one moment.
pub async fn read_in_slices(caller: &mut Caller, route: &Route, args: RequestArgs<'_>) -> Bytes {
    let slot_and_index = |index: usize| (commands::slot_of(&args[index]), index as u32);
    let mut order = Vec::from_iter((1..args.len()).map(slot_and_index));
    order.sort_unstable();
    caller.account.add(Holding::Replies, size_of_val(&order[..]));
    let (mut rest, mut replies) = (&order[..], Vec::new());
    while !rest.is_empty() {
        let gateway = &caller.nodes.gateway;
        let most_slots = (gateway.budget.spare_bytes() / PART_BYTES).max(MIN_SLICE_KEYS);
        let slots = rest.chunk_by(|one, other| one.0 == other.0).take(most_slots);
        let keys = rest.split_off(..slots.map(<[_]>::len).sum()).expect("they are of the rest");
        let (mut slice, mut parts) = (OwnedArgs::default(), Vec::new());
        slice.push(&args[0]);
        keys.iter().for_each(|&(_, index)| slice.push(&args[index as usize]));
        let request = frames::request_of(slice.as_args());
        let joining = split(route, slice.as_args(), request, gateway, &mut parts);
        drop(slice);
        caller.account.add(Holding::Replies, parts.len() * PART_BYTES);
        caller.call_all(&mut parts, Via::Shared).await;
        caller.account.remove(Holding::Replies, parts.len() * PART_BYTES);
        match joining.join(&mut parts) {
            error if frames::is_error(&error) => return error,
            reply => replies.push(reply),
        }
    }
    if route.name == "exists" {
        return frames::integer(
            replies.iter().filter_map(|it| frames::parse(it).as_integer()).sum(),
        );
    }
    let mut values = vec![Bytes::new(); order.len()];
    let items = replies.iter().flat_map(|reply| frames::items(reply).unwrap_or_default());
    order.iter().zip(items).for_each(|(&(_, index), value)| values[index as usize - 1] = value);
    frames::array(&values)
}
