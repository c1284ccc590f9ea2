use super::*;
use crate::Geometry;

#[test]
fn the_room_of_large_deltas_is_kept_only_while_more_of_them_come() {
    let streams = vec![StreamLog::new(1, Incarnation(1))];
    let mut log = LaneLog::new(MemoryRegion::Heap(Vec::new()), None, streams);
    let pages = &mut LanePages::new(Geometry::MINIATURE);
    let keeps_room_after = |log: &mut LaneLog, pages: &mut LanePages, delta_bytes| {
        log.push(0, &vec![0; delta_bytes], 0);
        log.commit_delta(0, pages);
        log.advance_stable(0, log.streams[0].applied);
        log.trim();
        log.size_bytes() > MAX_SPARE_BYTES
    };
    assert!(!keeps_room_after(&mut log, pages, 2 * MAX_SPARE_BYTES));
    assert!(!keeps_room_after(&mut log, pages, 2 * MAX_REGROWN_BYTES));
    assert!(keeps_room_after(&mut log, pages, 2 * MAX_SPARE_BYTES));
    log.tick(pages);
    assert!(keeps_room_after(&mut log, pages, 1));
    log.tick(pages);
    assert!(log.size_bytes() <= MAX_SPARE_BYTES);
}
