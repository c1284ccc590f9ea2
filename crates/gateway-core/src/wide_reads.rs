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
    let mut order = Vec::from_iter((1..args.len()).map(|it| (commands::slot_of(&args[it]), it)));
    order.sort_unstable();
    let mut slots = order.chunk_by(|one, other| one.0 == other.0);
    let (mut values, mut count) = (Vec::new(), 0);
    loop {
        let gateway = &caller.nodes.gateway;
        let most_slots = (gateway.budget.spare_bytes() / PART_BYTES).max(MIN_SLICE_KEYS);
        let indexes = Vec::from_iter(slots.by_ref().take(most_slots).flatten().map(|it| it.1));
        if indexes.is_empty() {
            break;
        }
        let (mut slice, mut parts) = (OwnedArgs::default(), Vec::new());
        [0].iter().chain(&indexes).for_each(|&index| slice.push(&args[index]));
        let joining =
            split(route, slice.as_args(), frames::request_of(slice.as_args()), gateway, &mut parts);
        caller.account.add(Holding::Replies, parts.len() * PART_BYTES);
        caller.call_all(&mut parts, Via::Shared).await;
        caller.account.remove(Holding::Replies, parts.len() * PART_BYTES);
        let reply = joining.join(&mut parts);
        match (frames::parse(&reply).as_integer(), frames::items(&reply)) {
            (Some(found), _) => count += found,
            (_, Some(items)) => values.extend(indexes.into_iter().zip(items)),
            _ => return reply,
        }
    }
    if route.name == "exists" {
        return frames::integer(count);
    }
    values.sort_unstable_by_key(|&(index, _)| index);
    frames::array(&Vec::from_iter(values.into_iter().map(|(_, value)| value)))
}
