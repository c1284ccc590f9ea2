//! Decodes the index of a lane that is being rebuilt before the rest of it, so that a cold key then
//! takes one decode, for its record.

use cluster::LaneId;
use stripe::RepairScope;

use crate::jobs::JobTable;
use crate::lanes::progress::IndexFirst;
use crate::lanes::txn::TxnOptions;

/// The most blocks that a node starts to decode in one turn.
const BLOCKS_PER_TURN: usize = 64;
/// The most that it decodes at once.
const MAX_BLOCKS_IN_FLIGHT: usize = 512;
/// The blocks are scattered, and each takes a page or two that the rebuild will decode again. So
/// where records are small, the walk ends once it has listed a block for each this many pages.
const PAGES_PER_BLOCK: u32 = 16;
const PAGES_OF_A_BLOCK: u32 = 2;
/// Even a short lane may list this many.
const MIN_BLOCKS: u32 = 8;

/// Starts to decode more index blocks of `lanes`, with about `most_pages` in all. Returns how many pages
/// it has asked for.
pub fn decode_indexes(
    table: &mut JobTable<'_>,
    lanes: impl Iterator<Item = LaneId>,
    most_pages: u32,
    options: TxnOptions,
) -> u32 {
    let (mut unfinished, mut in_flight) = (Vec::new(), 0);
    for id in lanes.filter(|_| probes::takes_shortcuts()) {
        let Some((data, io)) = table.data_mut(id) else { continue };
        let IndexFirst { walk, blocks_listed } = data.progress().index_first;
        let most_blocks = MIN_BLOCKS.max(data.owner().page_count() / PAGES_PER_BLOCK);
        if !walk.is_done()
            && blocks_listed < most_blocks
            && data.owner().can_rebuild(RepairScope::All, &io)
            && !data.owner().is_undecodable()
        {
            let awaited = data.owner().decodes_ahead_in_flight();
            in_flight += awaited;
            unfinished.push((walk.depth(), id, walk.is_between_passes() && awaited > 0));
        }
    }
    unfinished.sort_unstable();
    let mut room = MAX_BLOCKS_IN_FLIGHT
        .saturating_sub(in_flight)
        .min(BLOCKS_PER_TURN)
        .min(most_pages.div_ceil(PAGES_OF_A_BLOCK) as usize);
    let (mut has_more, mut pages) = (in_flight > 0, 0);
    for &(_, id, _) in unfinished.iter().filter(|&&(.., awaits_last_pass)| !awaits_last_pass) {
        if room == 0 {
            break;
        }
        let Some((data, _)) = table.data_mut(id) else { continue };
        let (mut walk, mut blocks) = (data.progress().index_first.walk, Vec::new());
        table.request_pages(id, options, &mut |keys| keys.walk_index(&mut walk, room, &mut blocks));
        let Some((data, mut io)) = table.data_mut(id) else { continue };
        has_more |= walk != std::mem::replace(&mut data.progress_mut().index_first.walk, walk);
        data.progress_mut().index_first.blocks_listed += blocks.len() as u32;
        room -= blocks.len();
        pages +=
            blocks.into_iter().map(|it| data.owner_mut().decode_ahead(it, &mut io)).sum::<u32>();
        // The next step is due even if this one has sent nothing that will be answered.
        if has_more {
            table.mark_dirty(id);
        }
    }
    pages
}
