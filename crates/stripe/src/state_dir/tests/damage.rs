//! What happens to the files of a running lane, and what a restart then finds.

use super::*;
use crate::TxnError;
use crate::delta::{DeltaBuilder, Plane};
use crate::log::file::HEADER_BYTES;

fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (open_private(path, false).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
}

fn written_lane(dir: &mut StateDir) -> MirroredLane {
    let mut lane = MirroredLane::new(dir);
    (0..3).for_each(|step| lane.step(step));
    lane
}

#[track_caller]
fn assert_survives_a_restart(mut lane: MirroredLane, dir: StateDir, path: &Path) {
    let (position, history) = (lane.owner.position(), std::mem::take(&mut lane.history));
    drop((lane, dir));
    assert_kept(path, &history, position);
}

#[test]
fn a_checksum_that_has_been_repaired_costs_no_lane_at_the_next_start() {
    let (path, mut dir) = new_dir();
    let mut lane = written_lane(&mut dir);
    flip(&path.path().join("0.sums"), 5);
    lane.owner.check_pages(0, u32::MAX, &mut lane.io);
    lane.deliver();
    assert_eq!(lane.owner.take_damaged_pages(), 1);

    flip(&path.path().join("1.sums"), 9);
    lane.parity.scrub(crate::SpanAllowance { pages: 4, span_pages: 4 }, &mut lane.io);
    lane.deliver();
    lane.owner.answer_scrub_requests(&mut lane.io);
    lane.deliver();
    assert_eq!(lane.parity.take_corrected_pages(), 1);
    assert_survives_a_restart(lane, dir, path.path());
}

#[test]
fn a_flipped_checksum_that_a_parity_has_cut_off_costs_no_lane_at_the_next_start() {
    let (path, mut dir) = new_dir();
    let mut lane = written_lane(&mut dir);
    // A bit of the last page's checksum.
    lane.parity.flip_bit(8 * (2 * u64::from(lane.parity.length()) - 1));
    (0..21).for_each(|_| lane.parity.tick(&mut lane.io));
    lane.change(300, 0, b"shorter", || true);
    lane.deliver();
    lane.parity.tick(&mut lane.io);
    assert_survives_a_restart(lane, dir, path.path());
}

#[test]
fn a_checksum_that_flips_in_a_dormant_lane_soon_costs_only_its_page() {
    let (path, mut dir) = new_dir();
    let mut dormant = written_lane(&mut dir).parity.freeze();
    flip(&path.path().join("1.sums"), 9);
    (0..30).for_each(|_| dormant.tick());
    drop((dormant, dir));
    assert_eq!(StateDir::open(path.path(), GEOMETRY, BOOT).unwrap().1.lanes.len(), 2);
}

fn flip_the_last_byte(path: &Path) {
    flip(path, fs::metadata(path).unwrap().len() - 1);
}

#[test]
fn a_flip_beyond_the_last_checksum_costs_no_whole_lane() {
    let (path, mut dir) = new_dir();
    let lane = written_lane(&mut dir);
    ["0.sums", "1.sums"].iter().for_each(|name| flip_the_last_byte(&path.path().join(name)));
    assert_survives_a_restart(lane, dir, path.path());
}

#[test]
fn a_flip_beyond_the_last_checksum_of_a_layer_is_soon_mended() {
    let (path, mut dir) = new_dir();
    let mut lane = written_lane(&mut dir);
    lane.deliver();
    let former = lane.replace(PARITY.place, &mut dir);
    lane.change(800, 0, b"missed", || true);
    lane.deliver();
    flip_the_last_byte(&path.path().join("2.sums"));
    (0..30).for_each(|_| lane.parity.tick(&mut lane.io));
    drop((lane, former, dir));
    assert_eq!(StateDir::open(path.path(), GEOMETRY, BOOT).unwrap().1.lanes.len(), 3);
}

#[test]
fn a_flip_in_the_header_of_a_log_is_mended_at_the_next_tick() {
    for offset in (0..HEADER_BYTES as u64 / 4).step_by(3) {
        let (path, mut dir) = new_dir();
        let mut lane = written_lane(&mut dir);
        ["0.log", "1.log"].iter().for_each(|name| flip(&path.path().join(name), offset));
        flip(&clock_of(path.path()), offset % 16);
        lane.owner.tick(&mut lane.io);
        lane.parity.tick(&mut lane.io);
        assert_survives_a_restart(lane, dir, path.path());
    }
}

#[test]
fn old_files_that_are_written_back_in_place_are_refused_however_little_they_lack() {
    let (path, mut dir) = new_dir();
    let mut lane = written_lane(&mut dir);
    let mut old = Snapshot::of(path.path());
    lane.change(800, 0, b"saved", || true);
    lane.deliver();
    drop((lane, dir));

    old.1 = fs::read(clock_of(path.path())).unwrap();
    let recovered = old.recover(path.path()).unwrap();
    assert_eq!((recovered.old_count, recovered.lanes.len()), (2, 0));
}

#[test]
fn a_lane_is_not_called_kept_once_a_file_that_it_needs_is_removed_or_replaced() {
    let replace = |path: &Path| {
        let bytes = fs::read(path).unwrap();
        fs::remove_file(path).unwrap();
        fs::write(path, bytes).unwrap();
    };
    for name in ["0.pages", "0.sums", "0.log", UNDO_FILE, "identity", "clock-1"] {
        for spoil in [replace, |path: &Path| fs::remove_file(path).unwrap()] {
            let (path, mut dir) = new_dir();
            let lane = written_lane(&mut dir);
            let list = || dir.list().unwrap();
            let kept = || [lane.owner.keeping_in(&list()), lane.parity.keeping_in(&list())];
            assert_eq!(kept(), [crate::Keeping::Kept; 2]);
            spoil(&path.path().join(name));
            let lost = crate::Keeping::FilesLost;
            let parity = if name.starts_with('0') { crate::Keeping::Kept } else { lost };
            assert_eq!(kept(), [lost, parity], "{name}");
        }
    }
}

#[test]
fn a_bit_that_flips_during_a_transaction_is_not_sealed_in() {
    // In the page that is written, in the very bytes, and in a page that is only read.
    for (offset, is_in_place) in [60, 1, 200].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        probes::avoid_shortcuts(is_in_place);
        let (path, mut dir) = new_dir();
        let mut lane = written_lane(&mut dir);
        let mut buffers = DeltaBuffers::default();
        let mut txn = lane.owner.begin(&mut buffers, &mut lane.io);
        txn.read(0, 256).unwrap();
        txn.write(0, b"first").unwrap();
        flip(&path.path().join("0.pages"), offset);
        let copied = txn.read(offset as u32, 1).unwrap().to_vec();
        txn.write(10, &copied).unwrap();
        probes::avoid_shortcuts(false);
        if is_in_place {
            assert_eq!(txn.commit(), Err(TxnError::Pending));
        } else {
            txn.commit().unwrap();
            let mut expected = lane.history.last().unwrap().clone();
            expected[..5].copy_from_slice(b"first");
            expected[10] = expected[offset as usize];
            assert_eq!(lane.owner.check_pages(0, 4, &mut lane.io), 4);
            assert_eq!(lane.owner.take_damaged_pages(), 1);
            lane.history.push(expected);
        }

        lane.deliver();
        assert_eq!(lane.owner.bytes(), lane.history.last().unwrap());
        assert_survives_a_restart(lane, dir, path.path());
    }
}

#[test]
fn a_commit_does_not_cover_up_an_old_header() {
    let (path, mut dir) = new_dir();
    let mut lane = written_lane(&mut dir);
    let logs = ["0.log", "1.log"].map(|name| path.path().join(name));
    let old = logs.each_ref().map(|it| fs::read(it).unwrap());
    lane.change(800, 0, b"saved", || true);
    lane.deliver();
    for (log, old) in logs.iter().zip(old) {
        open_private(log, false).unwrap().write_all_at(&old, 0).unwrap();
    }
    lane.change(800, 0, b"later", || true);
    lane.deliver();
    assert!(lane.owner.has_old_files() && lane.parity.has_old_files());
}

#[test]
fn a_commit_takes_no_flip_in_the_header_for_an_old_one() {
    for offset in 0..40 {
        let (path, mut dir) = new_dir();
        let mut lane = written_lane(&mut dir);
        ["0.log", "1.log"].iter().for_each(|name| flip(&path.path().join(name), offset));
        lane.change(800, 0, b"later", || true);
        lane.deliver();
        assert!(!lane.owner.has_old_files() && !lane.parity.has_old_files());
    }
}

/// The old log has a write that was cut, at the position and in the place of the one that replaced it.
/// It is put back from byte `start` on. Returns how many lanes the next start calls old, and damaged.
fn restart_after_a_commit_on_an_old_log(start: usize) -> (usize, usize) {
    let (path, mut dir) = new_dir();
    let mut lane = written_lane(&mut dir);
    let (stable, length) = (lane.owner.stable(), lane.owner.bytes().len() as u32);
    let [cut, kept, later] = [1, 2, 3].map(|byte| {
        let mut delta = DeltaBuilder::default();
        delta.push_difference(Plane::Bytes, 0, &[0; 4], &[byte; 4]);
        delta.bytes
    });
    let mut tell = |message: ToFollower<'_>| {
        lane.parity.handle_message(OWNER, LaneMessage::ToFollower(message), &mut lane.io);
        while lane.parity.flush(&mut lane.io).is_pending() {}
    };
    let delta = |step, extents| {
        let position = Position(stable.0 + step);
        let hash = crate::log::file::hash(extents, position.0);
        ToFollower::Delta { position, stable, length, hash, extents }
    };
    let (author, deltas) = (OWNER.incarnation, Vec::new());
    let tail = StreamTail { author, is_owner: true, stable, stable_length: length, deltas };
    let log = path.path().join("1.log");

    tell(ToFollower::Align(tail.clone()));
    tell(delta(1, &cut));
    let old = fs::read(&log).unwrap();
    tell(ToFollower::Align(tail));
    tell(delta(1, &kept));
    open_private(&log, false).unwrap().write_all_at(&old[start..], start as u64).unwrap();
    tell(delta(2, &later));
    drop((lane, dir));

    let (_dir, recovered) = StateDir::open(path.path(), GEOMETRY, BOOT).unwrap();
    for (_, lane) in recovered.lanes.iter().filter(|(label, _)| label.place == PARITY.place) {
        let first = lane.log.stream(0_u8).get(Position(stable.0 + 1));
        assert_eq!(first, Some(&kept[..]), "a write that was cut is back");
    }
    assert_eq!(recovered.lanes.len(), 1);
    (recovered.old_count, recovered.damaged_count)
}

#[test]
fn a_commit_does_not_hide_an_old_log_from_the_next_start() {
    assert_eq!(restart_after_a_commit_on_an_old_log(0), (1, 0));
}

#[test]
fn old_records_under_a_new_header_are_refused_at_the_next_start() {
    assert_eq!(restart_after_a_commit_on_an_old_log(HEADER_BYTES), (0, 1));
}

/// A lane whose last write is unsaved, and has a flipped bit in the logs of both its holders.
fn lane_with_a_changed_delta(path: &Path, dir: &mut StateDir) -> MirroredLane {
    let mut lane = written_lane(dir);
    lane.change(800, 700, &[0; 7], || true);
    lane.deliver();
    lane.change(800, 700, b"unsaved", || true);
    for bytes in std::mem::take(&mut lane.io.sent[1]) {
        lane.parity.handle_message(OWNER, postcard::from_bytes(&bytes).unwrap(), &mut lane.io);
    }
    while lane.parity.flush(&mut lane.io).is_pending() {}
    for log in ["0.log", "1.log"].map(|name| path.join(name)) {
        let offset = fs::read(&log).unwrap().windows(7).position(|it| it == b"unsaved");
        flip(&log, offset.unwrap() as u64);
    }
    lane
}

fn fence(lane: &mut MirroredLane) {
    let fence = LaneMessage::ToFollower(ToFollower::Fence { epoch: config(OWNER).epoch });
    lane.parity.handle_message(OWNER, fence, &mut lane.io);
}

#[test]
fn a_look_back_or_a_retraction_through_a_changed_delta_fails_and_condemns_the_log() {
    let uses: [fn(&mut MirroredLane); 2] = [
        |lane| assert!(!lane.owner.retract(&mut lane.io)),
        |lane| {
            let mut buffers = DeltaBuffers::default();
            let mut txn = lane.owner.begin(&mut buffers, &mut lane.io);
            txn.look_back();
            assert_eq!(txn.read(700, 7), Err(TxnError::Pending));
            assert_eq!(txn.confirm_reads(), Err(TxnError::Pending));
        },
    ];
    for use_delta in uses {
        let (path, mut dir) = new_dir();
        let mut lane = lane_with_a_changed_delta(path.path(), &mut dir);
        use_delta(&mut lane);
        assert!(lane.owner.has_old_files());
        assert_eq!(lane.owner.bytes(), lane.history.last().unwrap());
    }
}

#[test]
fn no_other_use_of_a_delta_that_has_changed_returns() {
    let uses: [fn(&mut MirroredLane); 3] = [
        |lane| _ = lane.owner.copy_saved_pages(0, &mut Vec::new(), &mut lane.io),
        |lane| {
            lane.owner.start_backup_log();
            lane.deliver();
        },
        fence,
    ];
    for (index, use_delta) in uses.into_iter().enumerate() {
        let (path, mut dir) = new_dir();
        let mut lane = lane_with_a_changed_delta(path.path(), &mut dir);
        let outcome =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| use_delta(&mut lane)));
        let panic = outcome.expect_err(&format!("use {index} took the delta"));
        assert!(panic.downcast_ref::<&str>().unwrap().starts_with("a delta has changed"));
    }
}

#[test]
#[should_panic(expected = "a delta has changed in the log")]
fn known_bug_a_log_that_changes_before_a_takeover_or_a_backup_needs_it_stops_no_node() {
    let (path, mut dir) = new_dir();
    fence(&mut lane_with_a_changed_delta(path.path(), &mut dir));
}
