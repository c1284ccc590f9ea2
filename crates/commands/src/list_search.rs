//! The search for an element in a list, in one turn or in slices.

use std::ops::{ControlFlow, Range};

use keyspace::Direction;

use crate::failure::CommandResult;
use crate::typed_keyspace::List;

/// Goes over the elements of `ranks` until it has found `count` that equal `wanted`, or has passed `most_bytes`.
/// Returns their ranks, and how many elements it has gone over.
pub fn search_list(
    list: &List,
    wanted: &[u8],
    ranks: Range<usize>,
    (direction, count): (Direction, usize),
    most_bytes: usize,
) -> CommandResult<(Vec<usize>, usize)> {
    /// To visit an element takes as long as to go over this many bytes.
    const VISIT_BYTES: usize = 8;
    let (mut found, mut searched, mut bytes) = (Vec::new(), 0, 0);
    list.for_each(ranks, direction, |rank, element| {
        // Elements often share a prefix, so this spares most calls of `memcmp`.
        if element.last() == wanted.last() && element == wanted {
            list.meter().charge_memory(2 * size_of::<usize>())?;
            found.push(rank);
        }
        searched += 1;
        bytes += VISIT_BYTES + element.len();
        let goes_on = (found.len() < count) && (bytes < most_bytes);
        Ok(if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok((found, searched))
}
