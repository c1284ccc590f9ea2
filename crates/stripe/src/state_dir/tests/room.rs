//! A file system that is full, or may have few files open.

use super::layers::return_in;
use super::*;
use crate::TxnError;

const LENGTH: u32 = 200_000;

impl MirroredLane {
    fn long(dir: &mut StateDir) -> Self {
        let mut lane = Self::new(dir);
        lane.change(LENGTH, 0, &[3; LENGTH as usize], || true);
        for _ in 0..40 {
            lane.deliver();
            lane.owner.tick(&mut lane.io);
            lane.parity.tick(&mut lane.io);
            lane.io.buffers.tick(0);
        }
        lane
    }

    fn try_write(&mut self, offset: u32, bytes: &[u8]) -> Result<Position, TxnError> {
        let mut buffers = DeltaBuffers::default();
        let mut txn = self.owner.begin(&mut buffers, &mut self.io);
        txn.write(offset, bytes)?;
        let position = txn.commit()?;
        let mut lane = self.history.last().unwrap().clone();
        lane[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        self.history.push(lane);
        Ok(position)
    }

    fn try_read(&mut self, offset: u32) -> Result<u8, TxnError> {
        let mut buffers = DeltaBuffers::default();
        let txn = self.owner.begin(&mut buffers, &mut self.io);
        txn.read(offset, 1).map(|bytes| bytes[0])
    }
}

fn leave_free(space: &DirSpace, bytes: u64) {
    space.set_quota(space.used_bytes() + space.reserve_bytes() + bytes);
}

#[test]
fn a_write_that_the_files_have_no_room_for_is_refused_and_the_lane_stays_kept() {
    for free_bytes in (0..30).map(|chunks| chunks << 12) {
        let (path, mut dir) = new_dir();
        let mut lane = MirroredLane::long(&mut dir);
        leave_free(dir.space(), free_bytes);
        assert_eq!(lane.try_write(0, &[4; 100_000]), Err(TxnError::Full));
        assert_eq!(lane.try_read(0), Ok(3));

        let (position, history) = (lane.owner.position(), std::mem::take(&mut lane.history));
        drop((lane, dir));
        assert_kept(path.path(), &history, position);
    }
}

#[test]
fn the_reserve_lets_logs_grow_in_a_full_file_system_and_lanes_not() {
    let (path, mut dir) = new_dir();
    let mut lane = MirroredLane::long(&mut dir);
    leave_free(dir.space(), 0);
    let mut buffers = DeltaBuffers::default();
    let mut txn = lane.owner.begin(&mut buffers, &mut lane.io);
    assert_eq!(txn.resize(LENGTH + 8000), Err(TxnError::Full));
    drop(txn);

    let position = lane.try_write(0, &[4; 3000]).unwrap();
    lane.deliver();
    let history = std::mem::take(&mut lane.history);
    drop((lane, dir));
    assert_kept(path.path(), &history, position);
}

#[test]
fn a_parity_takes_no_delta_that_it_has_no_room_for_and_its_owner_then_refuses_writes() {
    let (_path, mut dir) = new_dir();
    let mut lane = MirroredLane::long(&mut dir);
    lane.io.sent[1].clear();
    lane.try_write(0, &[4; 50_000]).unwrap();
    dir.space().set_quota(0);
    let bytes = lane.io.sent[1].pop().unwrap();
    let delta = postcard::from_bytes(&bytes).unwrap();
    assert!(!lane.parity.make_room_for(OWNER, &delta, &mut lane.io.buffers.undo));
    lane.owner.handle_message(PARITY, delta.notice_of_no_room().unwrap(), &mut lane.io);

    dir.space().set_quota(u64::MAX);
    assert_eq!(lane.try_write(0, &[5]), Err(TxnError::Full));
    assert!(lane.parity.make_room_for(OWNER, &delta, &mut lane.io.buffers.undo));
    dir.space().set_quota(0);
    lane.parity.handle_message(OWNER, delta, &mut lane.io);
    while lane.parity.flush(&mut lane.io).is_pending() {}
    lane.deliver();
    assert!(lane.parity.is_recoverable() && lane.try_write(0, &[5]).is_ok());
}

#[test]
fn an_heir_with_no_room_serves_every_read_and_is_still_a_layer_after_a_restart() {
    let (path, mut dir) = new_dir();
    let mut lane = MirroredLane::long(&mut dir);
    let former = lane.replace(OWNER.place, &mut dir);
    lane.deliver();
    lane.change(LENGTH, LENGTH - 10, b"missed", || true);
    lane.deliver();

    dir.space().set_quota(0);
    for offset in (0..LENGTH - 10).step_by(5000) {
        assert_eq!(lane.try_read(offset), Err(TxnError::Pending));
        lane.repair_a_little();
        assert_eq!(lane.try_read(offset), Ok(3));
    }
    assert_eq!(lane.try_write(5000, b"refused"), Err(TxnError::Full));
    dir.space().set_quota(u64::MAX);
    lane.change(LENGTH, 5000, b"saved", || true);
    lane.deliver();
    assert_eq!(lane.try_read(10_000), Ok(3));

    let (position, history) = (lane.owner.position(), std::mem::take(&mut lane.history));
    drop((lane, former, dir));
    let space = DirSpace::default();
    space.set_quota(0);
    let opened = StateDir::open_in(space, path.path(), GEOMETRY, BOOT).unwrap();
    assert_eq!(check_against(&history, return_in(opened, OWNER.place)), position);
}

#[test]
fn a_lane_whose_log_has_spilled_still_allocates_the_pages_that_stayed_zero() {
    let (_path, mut dir) = new_dir();
    let EmptyLane { mut pages, mut log } = dir.create_lane(label(OWNER)).unwrap();
    log.open_streams(OWNER.place, true, &config(OWNER));
    dir.space().set_quota(0);
    log.push(0, &[0; 100_000], 0);
    log.drop_pending();
    dir.space().set_quota(u64::MAX);

    pages.grow_to(LENGTH);
    log.commit_all(&mut pages);
    assert!(pages.has_room_for(pages.count() - 1));
}

#[test]
fn lanes_keep_no_more_files_open_than_they_may() {
    let path = TempDir::with_prefix_in("stripewell-", "/dev/shm").unwrap();
    let (mut dir, _) =
        StateDir::open_in(DirSpace::with_descriptors(2), path.path(), GEOMETRY, BOOT).unwrap();
    let mut lane = MirroredLane::new(&mut dir);
    (0..48).for_each(|step| lane.step(step));

    let open =
        fs::read_dir("/proc/self/fd").unwrap().flatten().flat_map(|it| fs::read_link(it.path()));
    assert_eq!(
        open.filter(|it| it.starts_with(path.path()) && it.extension().is_some()).count(),
        2
    );
    let (position, history) = (lane.owner.position(), std::mem::take(&mut lane.history));
    drop((lane, dir));
    assert_kept(path.path(), &history, position);
}

/// A look back and a retraction both grow the lane to the length that it had, which is mostly the same.
#[test]
fn an_heir_whose_last_page_is_absent_needs_no_room_to_keep_its_length() {
    let (_path, mut dir) = new_dir();
    let mut pages = dir.create_lane(label(OWNER)).unwrap().pages;
    pages.resize_to(LENGTH + 1);
    dir.space().set_quota(0);
    assert!(pages.reserve(LENGTH + 1, LENGTH + 1, Need::Change));
    pages.grow(LENGTH + 1, LENGTH + 1);
    assert!(!pages.has_spilled());
}

/// A node tells by this error that it should wait.
#[test]
fn a_directory_with_no_room_is_refused_in_the_systems_own_words() {
    let (path, space) =
        (TempDir::with_prefix_in("stripewell-", "/dev/shm").unwrap(), DirSpace::default());
    space.set_quota(0);
    let error = StateDir::open_in(space, path.path(), GEOMETRY, BOOT).err().unwrap();
    assert!(error.to_string().contains("No space left"), "{error}");
    assert!(matches!(error, StateDirError::Io(it) if it.kind() == io::ErrorKind::StorageFull));
}

/// Else the next write takes the same room again, with a fault for each page (journal/2701).
#[test]
fn a_flush_leaves_a_log_the_room_that_its_unsaved_writes_need() {
    let (_path, mut dir) = new_dir();
    let mut lane = MirroredLane::long(&mut dir);
    for write in 0..100 {
        lane.try_write(write * 1000, &[4; 1000]).unwrap();
        let before_bytes = lane.owner.buffer_bytes();
        lane.owner.flush(&mut lane.io);
        assert_eq!(lane.owner.buffer_bytes(), before_bytes, "after write {write}");
    }
}
