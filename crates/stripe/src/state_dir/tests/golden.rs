//! The files outlive releases. If a test here fails, raise `FILE_FORMAT`, keep these files as a test
//! that the old format is still read, and add new ones. They lack their trailing zeros.

use super::*;

type GoldenFiles = [(&'static str, &'static [u8]); 4];

/// As release 0.1.0 left them, when it was killed in a transaction.
const FORMAT_3: GoldenFiles = [
    ("0.log", include_bytes!("../../../tests/golden/format-3.log")),
    ("0.pages", include_bytes!("../../../tests/golden/format-3.pages")),
    ("0.sums", include_bytes!("../../../tests/golden/format-3.sums")),
    (UNDO_FILE, include_bytes!("../../../tests/golden/format-3.undo")),
];
/// Killed in the middle of a delta.
const FORMAT_4: GoldenFiles = [
    ("0.log", include_bytes!("../../../tests/golden/format-4.log")),
    ("0.pages", include_bytes!("../../../tests/golden/format-4.pages")),
    ("0.sums", include_bytes!("../../../tests/golden/format-4.sums")),
    (UNDO_FILE, include_bytes!("../../../tests/golden/format-4.undo")),
];
/// Stands in for the files' inodes, which differ from run to run.
const FILE_ID: u64 = 0xF11E;

/// The directory of the golden lane after it has been killed in some way, and that lane's history.
fn write_lane(
    kill: impl FnOnce(&mut MirroredLane, &Path) -> Snapshot,
) -> (TempDir, Snapshot, Vec<Vec<u8>>) {
    let (path, mut dir) = new_dir();
    let lanes = [OWNER, PARITY].map(|holder| {
        let stem = path.path().join(holder.place.to_string());
        let (planes, mut log, _) =
            map_files(&stem, |it| open_private(it, true), &dir.geometry, &dir.space).unwrap();
        let count = dir.counts.take_free(&dir.space);
        let header = LogHeader::create(&mut log, label(holder), FILE_ID, count);
        let pages = LanePages::in_files(GEOMETRY, planes, LaneFiles(stem));
        EmptyLane { pages, log: LaneLog::in_file(log, header, LogContents::EMPTY) }
    });
    let mut lane = MirroredLane::on(lanes, &mut dir);
    let snapshot = kill(&mut lane, path.path());
    (path, snapshot, lane.history)
}

fn kill_in_a_transaction(lane: &mut MirroredLane, dir: &Path) -> Snapshot {
    killed_in_a_transaction(lane, 4, dir)
}

fn kill_in_a_delta(lane: &mut MirroredLane, dir: &Path) -> Snapshot {
    killed_in_a_delta(lane, 4, dir).swap_remove(5)
}

/// A directory with these files in it.
fn dir_with(files: GoldenFiles) -> (TempDir, StateDir) {
    let (path, dir) = new_dir();
    for (name, golden) in files {
        fs::write(path.path().join(name), [golden, &[0; 4096]].concat()).unwrap();
    }
    (path, dir)
}

fn header_in(path: &Path) -> (LogHeader, LogContents) {
    LogHeader::read(&fs::read(path.join("0.log")).unwrap()).unwrap()
}

fn read_golden_lane(path: &Path, dir: &mut StateDir) -> DormantLane {
    let (stem, mut undo_file) = (path.join("0"), dir.map_undo_file().unwrap());
    let (planes, log, _) =
        map_files(&stem, |it| open_private(it, false), &dir.geometry, &dir.space).unwrap();
    let (found, lane) = dir.read_lane(&stem, planes, log, FILE_ID, undo_file.bytes_mut()).unwrap();
    assert_eq!(found, label(OWNER));
    lane
}

fn without_trailing_zeros(bytes: &[u8]) -> &[u8] {
    &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |it| it + 1)]
}

#[test]
fn golden_files_come_from_the_same_writes() {
    let (path, snapshot, _) = write_lane(kill_in_a_delta);
    let mut differing = Vec::new();
    for (name, golden) in FORMAT_4 {
        let bytes = without_trailing_zeros(&snapshot.0[&path.path().join(name)]);
        if bytes != golden {
            let extension = name.trim_start_matches("0.");
            let written = std::env::temp_dir().join(format!("format-{FILE_FORMAT}.{extension}"));
            fs::write(&written, bytes).unwrap();
            differing.push(written);
        }
    }
    assert!(differing.is_empty(), "these differ from the golden files: {differing:?}");
}

#[test]
fn golden_files_have_an_unsaved_delta_that_is_torn_and_are_recovered() {
    let (path, mut dir) = dir_with(FORMAT_4);
    assert!(header_in(path.path()).0.is_redoing());
    let lane = read_golden_lane(path.path(), &mut dir);
    assert_eq!(check_against(&write_lane(kill_in_a_delta).2, lane), Position(5));
}

#[test]
fn files_of_format_3_have_an_unsaved_delta_and_a_torn_change_and_are_recovered() {
    let (path, mut dir) = dir_with(FORMAT_3);
    let (header, LogContents { streams, .. }) = header_in(path.path());
    assert!(header.is_changing() && !streams[0].entries.is_empty());
    let lane = read_golden_lane(path.path(), &mut dir);
    assert_eq!(check_against(&write_lane(kill_in_a_transaction).2, lane), Position(4));
}

/// Release 0.1.0 refuses a log that names any other format than 3.
#[test]
fn a_log_of_format_3_is_raised_before_it_has_anything_that_the_old_format_lacks() {
    let (path, mut dir) = dir_with(FORMAT_3);
    let mut lane = read_golden_lane(path.path(), &mut dir);
    let format_of = |files: &Snapshot| files.0[&path.path().join("0.log")][8..16].to_vec();
    let [old, new] = [3, 4].map(|it| vec![it, 0, 0, 0, !it, !it, !it, !it]);
    (0..30).for_each(|_| lane.tick());
    assert_eq!(format_of(&Snapshot::of(path.path())), old);

    // The last delta once more undoes it.
    let mut history = write_lane(kill_in_a_transaction).2;
    history.push(history[3].clone());
    let stream = lane.log.stream(0_u8);
    let extents = &stream.get(Position(4)).unwrap().to_vec();
    let delta = lane.log.next_delta(0, extents, history[3].len() as u32);
    let mut undo = dir.take_undo_log();
    let append = || lane.log.append(0, delta, &mut lane.pages, &mut undo);
    let kills = at_each_crash_point(path.path(), append);
    drop((lane, undo));

    assert_eq!([&kills[0], kills.last().unwrap()].map(format_of), [old.clone(), new.clone()]);
    for kill in kills {
        kill.put_back(path.path());
        let is_redoing = header_in(path.path()).0.is_redoing();
        assert!(format_of(&kill) == new || (format_of(&kill) == old && !is_redoing));
        let position = check_against(&history, read_golden_lane(path.path(), &mut dir));
        assert!(position == Position(5) || (position == Position(4) && !is_redoing));
    }
}
