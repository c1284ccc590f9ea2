//! Heirs and returning holders that are killed at every store.

use super::*;
use crate::{CatchUp, RepairScope, SpanAllowance};

impl MirroredLane {
    /// Gives one of the two places to an heir, and freezes its former holder.
    pub(super) fn replace(&mut self, place: u8, dir: &mut StateDir) -> DormantLane {
        let heir = HolderId { node: 2, place, incarnation: Incarnation(7) };
        let mut config = StripeConfig { epoch: Epoch(7), ..config(OWNER) };
        let entry = HolderEntry { id: heir, contents: Contents::Filling };
        let lane = dir.create_lane(label(heir)).unwrap().begin(place, false, &config);
        (self.ids[usize::from(place)], self.io.sent) = (heir, Default::default());
        if place == OWNER.place {
            config.owners[0] = entry;
            self.parity.handle_config(config.clone());
            let heir = Owner::open(lane, config, &mut self.io);
            std::mem::replace(&mut self.owner, heir).freeze().unwrap()
        } else {
            config.parities[0] = entry;
            self.owner.handle_config(config.clone(), &mut self.io);
            std::mem::replace(&mut self.parity, Parity::open(lane, config, &mut self.io)).freeze()
        }
    }

    /// Decodes or fills one more span.
    pub(super) fn repair_a_little(&mut self) {
        let span = SpanAllowance::full_spans(1, &Geometry::MINIATURE);
        self.owner.start_rebuild_decodes(RepairScope::All, span, &mut self.io);
        self.parity.start_fills(RepairScope::All, span, &mut self.io);
        self.deliver();
        self.owner.answer_rebuild_requests(&mut self.io);
        self.parity.answer_rebuild_requests(&mut self.io);
        self.deliver();
    }
}

/// Opens the directory as `snapshot` has it, and has the former holder of `place` take its heir in.
fn restart_and_return(snapshot: &Snapshot, path: &Path, place: u8) -> DormantLane {
    snapshot.put_back(path);
    return_in(StateDir::open(path, GEOMETRY, BOOT).unwrap(), place)
}

pub(super) fn return_in(
    (mut dir, recovered): (StateDir, RecoveredLanes),
    place: u8,
) -> DormantLane {
    let lanes = recovered.lanes.into_iter().filter(|(label, _)| label.place == place);
    let [(_, mut base), (_, mut heir)] =
        Vec::from_iter(lanes).try_into().ok().expect("both are kept");
    let layer = HolderId { node: 2, place, incarnation: Incarnation(7) };
    let (layers, mut io) = ([layer.into()], TestIo::default());
    io.buffers.undo = dir.take_undo_log();
    let mut state = base.catch_up(&layers, &mut io);
    while let Some(bytes) = io.sent[usize::from(place)].pop() {
        match postcard::from_bytes(&bytes).unwrap() {
            LaneMessage::ToLayer(request) => _ = heir.answer(layer, request, &mut io),
            LaneMessage::FromLayer(reply) => state = base.take_in(layer, reply, &layers, &mut io),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(state, CatchUp::Finished);
    base
}

#[test]
fn an_heir_that_is_killed_at_any_store_still_has_all_that_its_predecessor_missed() {
    for place in [OWNER.place, PARITY.place] {
        let (path, mut dir) = new_dir();
        let mut lane = MirroredLane::new(&mut dir);
        (0..8).for_each(|step| lane.step(step));
        lane.change(5000, 0, &[3; 5000], || true);
        lane.deliver();
        lane.change(5000, 100, b"sent", || true);
        if place == OWNER.place {
            lane.deliver();
        }
        let former = lane.replace(place, &mut dir);
        let mut kills = Vec::new();
        for step in 0..24 {
            let least = lane.owner.stable();
            let snapshots = at_each_crash_point(path.path(), || {
                lane.repair_a_little();
                let length = if step < 12 { 5000 } else { 5600 - 200 * step };
                lane.change(length, step * 977 % (length - 90), &[step as u8 + 10; 90], || true);
            });
            kills.extend(snapshots.into_iter().map(|snapshot| (snapshot, least)));
        }
        let history = std::mem::take(&mut lane.history);
        drop((lane, former, dir));

        for (index, (snapshot, least)) in kills.iter().enumerate() {
            let position = |it| check_against(&history, restart_and_return(it, path.path(), place));
            let found = position(snapshot);
            assert!(found >= *least, "{found:?} is below {least:?}");
            // The returning holder may be killed too, while it takes the layer in.
            if index % 32 == 0 {
                for again in at_each_crash_point(path.path(), || _ = position(snapshot)) {
                    assert_eq!(
                        check_against(&history, restart_and_return(&again, path.path(), place)),
                        found
                    );
                }
            }
        }
    }
}

/// Two contents of the first page that have one checksum.
fn colliding_pages() -> [Vec<u8>; 2] {
    let (pages, mut seen) = (LanePages::new(GEOMETRY), BTreeMap::new());
    let page = |number: u64| number.to_le_bytes().repeat(GEOMETRY.page_bytes() / 8);
    let find_twin = |number| {
        let checksum = pages.checksum_of(OWNER.place, 0, &page(number));
        Some([seen.insert(checksum, number)?, number])
    };
    (1..).find_map(find_twin).unwrap().map(page)
}

#[test]
fn a_restarted_layer_gives_a_changed_page_whose_checksum_has_not_changed() {
    let ([old, new], (path, mut dir)) = (colliding_pages(), new_dir());
    let mut lane = MirroredLane::new(&mut dir);
    lane.change(1000, 0, &old, || true);
    lane.deliver();
    let former = lane.replace(PARITY.place, &mut dir);
    lane.change(1000, 0, &new, || true);
    lane.deliver();
    let (history, saved) = (std::mem::take(&mut lane.history), lane.owner.stable());
    drop((lane, former, dir));

    let returned = return_in(StateDir::open(path.path(), GEOMETRY, BOOT).unwrap(), PARITY.place);
    assert_eq!(check_against(&history, returned), saved);
}
