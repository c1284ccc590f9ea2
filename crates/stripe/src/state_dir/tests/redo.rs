//! Kills in the middle of a delta.

use super::*;
use crate::delta::{DeltaBuilder, Plane};

/// The files at `before`, with some of the stores to pages and checksums that came before `after`.
fn partway(before: &Snapshot, after: &Snapshot, is_stored: fn(usize) -> bool) -> Snapshot {
    let mut files = before.clone();
    let is_plane = |path: &Path| path.extension().is_some_and(|it| it != "log");
    for (path, bytes) in files.0.iter_mut().filter(|(path, _)| is_plane(path)) {
        let pairs = bytes.iter_mut().zip(&after.0[path]).enumerate();
        pairs.filter(|&(at, _)| is_stored(at)).for_each(|(_, (old, &new))| *old = new);
    }
    files
}

/// Every crash point, and for each some moments before the next. A processor may store a block in any order.
fn with_torn_blocks(kills: &[Snapshot]) -> Vec<Snapshot> {
    let orders: [fn(usize) -> bool; 3] = [|_| false, |at| at % 3 == 0, |at| at % 64 >= 30];
    let torn = kills.windows(2).flat_map(|it| orders.map(|order| partway(&it[0], &it[1], order)));
    let mut torn = Vec::from_iter(torn);
    torn.dedup();
    torn
}

#[test]
fn a_delta_is_finished_after_a_kill_at_any_step_and_after_a_kill_of_that_restart() {
    let (path, mut dir) = new_dir();
    let mut lane = MirroredLane::new(&mut dir);
    let kills = killed_in_a_delta(&mut lane, 4, path.path());
    let (position, history) = (lane.owner.position(), std::mem::take(&mut lane.history));
    drop((lane, dir));

    let kills = with_torn_blocks(&kills);
    assert!(kills.len() > 20, "{}", kills.len());
    let check = |kill: &Snapshot| {
        let (found, lane) = kill.recover(path.path()).unwrap().lanes.swap_remove(0);
        assert_eq!((found, check_against(&history, lane)), (label(OWNER), position));
    };
    for kill in &kills {
        check(kill);
        let restart = at_each_crash_point(path.path(), || drop(kill.recover(path.path())));
        with_torn_blocks(&restart).iter().step_by(3).for_each(check);
    }
}

/// The two streams have equal deltas at equal positions, and each delta changes some bytes twice.
#[test]
fn a_parity_finishes_the_delta_of_the_right_stream_with_the_right_factor() {
    let (path, mut dir) = new_dir();
    let mut config = config(OWNER);
    config.owners.push(config.owners[0]);
    let holder = HolderId { place: 3, ..PARITY };
    let mut lane = dir.create_lane(label(holder)).unwrap().begin(holder.place, true, &config);
    let mut delta = DeltaBuilder::default();
    delta.push(Plane::Bytes, 10, &Vec::from_iter(1..=250));
    delta.push(Plane::Bytes, 100, b"again");
    delta.push(Plane::Checksums, 4, b"twosums!");
    let delta = lane.log.next_delta(0, &delta.bytes, 300);
    let (mut undo, mut states) = (dir.take_undo_log(), vec![Vec::new()]);
    let state_of = |pages: &LanePages| {
        let slice = pages.slice(PageSpan { first: 0, count: pages.count() });
        [slice.bytes, slice.checksums].concat()
    };
    let kills = at_each_crash_point(path.path(), || {
        for stream in [0, 1] {
            lane.log.append(stream, delta, &mut lane.pages, &mut undo);
            states.push(state_of(&lane.pages));
        }
    });
    assert_ne!(lane.log.streams()[0].factor, lane.log.streams()[1].factor);
    drop((lane, undo, dir));

    for kill in with_torn_blocks(&kills) {
        let (_, lane) = kill.recover(path.path()).unwrap().lanes.pop().expect("it is recovered");
        let count: u64 = lane.log.streams().iter().map(|it| it.position().0).sum();
        assert_eq!(state_of(&lane.pages), states[count as usize]);
    }
}

#[test]
fn a_torn_lane_is_dropped_if_the_cursor_is_of_another_delta_or_does_not_fit_the_pages() {
    type Spoiler = fn(&mut Vec<u8>, &[u8]);
    let spoilers: [Spoiler; 4] = [
        |cursor, later| *cursor = later.to_vec(),
        |cursor, _| cursor[64..400].iter_mut().for_each(|byte| *byte ^= 0x55),
        |cursor, _| cursor[0] ^= 1,
        |cursor, _| cursor.clear(),
    ];
    for spoil in spoilers {
        let (path, mut dir) = new_dir();
        let mut lane = MirroredLane::new(&mut dir);
        let [mut kill, later] =
            [(); 2].map(|()| killed_in_a_delta(&mut lane, 3, path.path()).swap_remove(4));
        drop((lane, dir));

        let undo = path.path().join(UNDO_FILE);
        spoil(kill.0.get_mut(&undo).unwrap(), &later.0[&undo]);
        let recovered = kill.recover(path.path()).unwrap();
        assert_eq!((recovered.damaged_count, recovered.lanes.len()), (1, 1));
    }
}
