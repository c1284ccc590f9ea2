//! The check that a reshape switches slots only to an exact copy of their keys.
//!
//! The nodes compare only their counts of keys, and the clients read only a part of each large value.

use std::collections::BTreeMap;

use cluster::{ClusterMap, LaneId};
use keyspace::{Keyspace, PlainMemory, Superblock, TxnMemory, Unmetered, Value, ValueError};

use super::Violation;
use crate::fleet::ProcessTable;

/// Each key's value and expiry.
type LaneContents = BTreeMap<Vec<u8>, (Value, Option<u64>)>;

/// Compares the old and the new lanes of the slots that a version switches. It passes over a lane whose owner has
/// ended, or already has that version.
pub fn check_copies(
    before: &ClusterMap,
    after: &ClusterMap,
    processes: &ProcessTable,
) -> Result<(), Violation> {
    if !before.stripes.iter().any(|stripe| stripe.is_closed()) {
        return Ok(());
    }
    let mut lanes = BTreeMap::new();
    for (map, other) in [(before, after), (after, before)] {
        for lane in map.slots.iter().filter(|it| !other.slots.contains(it)).map(|it| it.lane) {
            if let Some(bytes) = bytes_before_switch(lane, before, processes) {
                let unreadable = |error| Violation::BadCopy(lane, format!("gives {error:?}"));
                lanes.insert(lane, (read_contents(bytes).map_err(unreadable)?, other));
            }
        }
    }
    for (&lane, (contents, other)) in &lanes {
        for (key, entry) in contents {
            let twin = other.lane_of(commands::slot_of(key));
            if let Some(found) = lanes.get(&twin).map(|(contents, _)| contents.get(key))
                && found != Some(entry)
            {
                let key = key.escape_ascii();
                let difference = format!("has {entry:?} in {key}, and lane {twin} has {found:?}");
                return Err(Violation::BadCopy(lane, difference));
            }
        }
    }
    Ok(())
}

fn bytes_before_switch<'a>(
    lane: LaneId,
    before: &ClusterMap,
    processes: &'a ProcessTable,
) -> Option<&'a [u8]> {
    let node = &processes.nodes[&processes.address_of(before.holder(lane)?.node)?].node;
    let is_unswitched =
        node.map()?.stripes.get(usize::from(lane.stripe.0))? == before.stripe(lane.stripe);
    let view = node.lanes().into_iter().find(|view| view.lane == lane && is_unswitched)?;
    view.bytes.get(..view.length)
}

/// Reads at a time of zero, so that keys and fields are compared even if they have expired.
fn read_contents(bytes: &[u8]) -> Result<LaneContents, ValueError> {
    let mut contents = LaneContents::new();
    if bytes.is_empty() {
        return Ok(contents);
    }
    let mut memory = PlainMemory::default();
    memory.resize(bytes.len() as u32)?;
    memory.write(0, bytes)?;
    let superblock = Superblock::read(bytes).map_err(|_| ValueError::Damaged)?;
    let mut keys = Keyspace::new(&mut memory, superblock, 0);
    let mut names = Vec::new();
    keys.scan(0, usize::MAX, &mut |name, _| names.push(name.to_vec()))?;
    for name in names {
        let (mut next_cursor, mut expires_at_ms) = (Some(0), None);
        let value = Value::from_pieces(|| {
            let Some(cursor) = next_cursor else { return Ok(None) };
            let piece =
                keys.read_piece(&name[..], cursor, &Unmetered)?.ok_or(ValueError::Damaged)?;
            next_cursor = piece.next_cursor;
            expires_at_ms = piece.expires_at_ms;
            Ok::<_, ValueError>(Some(piece.value))
        })?;
        contents.insert(name, (in_order_of_names(value.expect("it has a piece")), expires_at_ms));
    }
    Ok(contents)
}

/// A packed collection and a large one list the same members in different orders.
fn in_order_of_names(mut value: Value) -> Value {
    match &mut value {
        Value::Hash(fields) => fields.sort_by(|one, other| one.name.cmp(&other.name)),
        Value::Set(members) => members.sort(),
        Value::SortedSet(members) => members.sort_by(|one, other| one.0.cmp(&other.0)),
        Value::String(_) | Value::List(_) | Value::Stream(_) => {}
    }
    value
}
