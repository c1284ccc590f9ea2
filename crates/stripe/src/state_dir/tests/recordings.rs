//! A returning holder that goes from one copy of a recording to the other, and is killed at every store.

use super::*;
use crate::tail::UnsavedDelta;
use crate::{CatchUp, LayerSource};

/// The absent holder's tail, and then each recorder's seam and tail, as a stable mark and a position.
const HOLDER_TAIL: (usize, usize) = (4, 6);
const RECORDED: [[(usize, usize); 2]; 2] = [[(3, 7), (28, 32)], [(4, 4), (27, 29)]];
const LONGEST_BYTES: u32 = 9000;
const ORIGINS: [u64; 3] = [5, 7, 8];

/// A lane's bytes at each position, and the deltas between them.
struct LaneHistory {
    states: Vec<Vec<u8>>,
    deltas: Vec<UnsavedDelta<'static>>,
}

impl LaneHistory {
    /// The lane grows and shrinks, and its changes fill several replies of a layer.
    fn new() -> Self {
        let (_path, mut dir) = new_dir();
        let (mut lane, mut deltas) = (MirroredLane::new(&mut dir), Vec::new());
        for step in 0..32 {
            let length = LONGEST_BYTES - step % 5 * 300;
            let bytes = Vec::from_iter((0..700).map(|index| (step + index % 7 + 1) as u8));
            lane.change(length, step * 2711 % (length - 700), &bytes, || true);
            for message in lane.io.sent[1].iter().map(|it| postcard::from_bytes(it).unwrap()) {
                if let LaneMessage::ToFollower(ToFollower::Delta { length, extents, .. }) = message
                {
                    deltas.push(UnsavedDelta { length, extents: extents.to_vec().into() });
                }
            }
            lane.deliver();
        }
        Self { states: lane.history, deltas }
    }

    /// Takes a lane through these tails, as its owners would.
    fn align(&self, lane: DormantLane, tails: &[(usize, usize)], io: &mut TestIo) {
        let config = StripeConfig { parities: Vec::new(), ..config(OWNER) };
        let mut follower = Parity::open(lane, config, io);
        for &(stable, position) in tails {
            let tail = StreamTail {
                author: OWNER.incarnation,
                is_owner: false,
                stable: Position(stable as u64),
                stable_length: self.states[stable].len() as u32,
                deltas: self.deltas[stable..position].to_vec(),
            };
            follower.handle_message(OWNER, LaneMessage::ToFollower(ToFollower::Align(tail)), io);
        }
    }

    /// A directory with the absent holder of `place` and so many of its recorders.
    fn outage(&self, place: u8, recorder_count: usize) -> TempDir {
        let (path, mut dir) = new_dir();
        let mut io = TestIo::default();
        io.buffers.undo = dir.take_undo_log();
        let mut create =
            |origin| dir.create_lane(LaneLabel { place, origin, ..label(OWNER) }).unwrap();
        let holder = create(ORIGINS[0]);
        let recorders = Vec::from_iter(ORIGINS[1..=recorder_count].iter().copied().map(create));
        let config = config(OWNER);
        self.align(holder.begin(place, true, &config), &[(0, HOLDER_TAIL.1), HOLDER_TAIL], &mut io);
        for (recorder, [seam, tail]) in recorders.into_iter().zip(RECORDED) {
            let tails = [seam, (seam.0, tail.1), tail];
            self.align(recorder.begin_recording(place, &config), &tails, &mut io);
        }
        path
    }
}

/// Opens the directory, and has the holder take so many replies from each of some recorders in turn.
fn take_in(path: &Path, turns: &[(usize, usize)]) -> (DormantLane, CatchUp) {
    let (mut dir, mut recovered) = StateDir::open(path, GEOMETRY, BOOT).unwrap();
    recovered.lanes.sort_by_key(|(label, _)| label.origin);
    let lanes = Vec::from_iter(recovered.lanes.into_iter().map(|(_, lane)| lane));
    let [mut holder, mut recorders @ ..]: [_; 3] = lanes.try_into().ok().expect("all are kept");
    let (place, mut state) = (holder.place, CatchUp::Pending);
    let mut io = TestIo::default();
    io.buffers.undo = dir.take_undo_log();
    for &(index, reply_count) in turns {
        let keeper = HolderId { node: 2, place, incarnation: Incarnation(ORIGINS[1 + index]) };
        let layers = [LayerSource { keeper, recording: Some(Incarnation(ORIGINS[1])) }];
        io.sent = Default::default();
        state = holder.catch_up(&layers, &mut io);
        for _ in 0..2 * reply_count {
            let Some(bytes) = io.sent[usize::from(place)].pop() else { break };
            let message = postcard::from_bytes(&bytes).unwrap();
            assert!(holder.make_room_for(&message, &layers, &mut io.buffers.undo));
            match message {
                LaneMessage::ToLayer(request) => {
                    _ = recorders[index].answer(keeper, request, &mut io)
                }
                LaneMessage::FromLayer(reply) => {
                    state = holder.take_in(keeper, reply, &layers, &mut io)
                }
                other => panic!("{other:?}"),
            }
        }
    }
    (holder, state)
}

const ALL_REPLIES: usize = 100;

fn switch_after_each_reply(is_killed: bool) {
    let history = LaneHistory::new();
    for (place, first) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (path, second) = (history.outage(place, 2), 1 - first);
        let (path, outage) = (path.path(), Snapshot::of(path.path()));
        let finish_with = |turns: &[(usize, usize)]| {
            let (mut holder, state) = take_in(path, turns);
            let page_count = GEOMETRY.page_count(holder.length());
            assert!((0..page_count).all(|page| holder.pages.has_room_for(page)));
            // The check undoes deltas, for which a cut would first make room.
            assert!(holder.pages.reserve(0, LONGEST_BYTES, crate::region::Need::Change));
            assert!(state == CatchUp::Finished && holder.is_complete() && !holder.is_layer());
            check_against(&history.states, holder).0 as usize
        };
        for reply_count in 1..4 {
            outage.put_back(path);
            assert_eq!(take_in(path, &[(first, reply_count)]).1, CatchUp::Pending);
            let halfway = Snapshot::of(path);
            assert_eq!(finish_with(&[(second, ALL_REPLIES)]), RECORDED[second][1].1);
            halfway.put_back(path);
            assert_eq!(finish_with(&[(second, 1), (first, ALL_REPLIES)]), RECORDED[first][1].1);
            if is_killed && reply_count == 2 {
                halfway.put_back(path);
                for kill in at_each_crash_point(path, || _ = take_in(path, &[(second, 2)])) {
                    kill.put_back(path);
                    assert_eq!(finish_with(&[(first, ALL_REPLIES)]), RECORDED[first][1].1);
                }
            }
        }
    }
}

#[test]
fn a_return_goes_on_from_the_other_recorder_after_any_reply_or_store() {
    switch_after_each_reply(true);
}

#[test]
#[should_panic(expected = "wrong at position")]
fn a_return_that_does_not_realign_with_the_other_recorder_mixes_two_ages() {
    probes::plant_bug(Some(probes::Rule::RealignWithTwin));
    switch_after_each_reply(false);
}

/// Opens a directory that has one recorder, and copies that in place of the second.
fn copy_the_recording(path: &Path, place: u8) {
    let (mut dir, mut recovered) = StateDir::open(path, GEOMETRY, BOOT).unwrap();
    let (_, source) = recovered.lanes.iter_mut().find(|(_, it)| it.is_recorder()).unwrap();
    let mut io = TestIo::default();
    io.buffers.undo = dir.take_undo_log();
    let copy = dir.create_lane(LaneLabel { place, origin: ORIGINS[2], ..label(OWNER) }).unwrap();
    let mut copy = copy.begin_copy_of_recording(place, &config(OWNER));
    let keeper = HolderId { node: 2, place, incarnation: Incarnation(ORIGINS[1]) };
    let layers = [LayerSource { keeper, recording: Some(keeper.incarnation) }];
    copy.catch_up(&layers, &mut io);
    while let Some(bytes) = io.sent[usize::from(place)].pop() {
        let message = postcard::from_bytes(&bytes).unwrap();
        assert!(
            copy.is_unfinished_copy()
                && copy.make_room_for(&message, &layers, &mut io.buffers.undo)
        );
        match message {
            LaneMessage::ToLayer(request) => _ = source.answer(keeper, request, &mut io),
            LaneMessage::FromLayer(reply) => _ = copy.take_in(keeper, reply, &layers, &mut io),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(copy.changed_bytes(), source.changed_bytes());
}

#[test]
fn a_copy_of_a_recording_that_is_killed_at_any_store_is_unfinished_or_as_good_as_its_source() {
    let history = LaneHistory::new();
    for place in [0, 1] {
        let path = history.outage(place, 1);
        let path = path.path();
        let mut states = at_each_crash_point(path, || copy_the_recording(path, place));
        states.push(Snapshot::of(path));
        let mut finished_count = 0;
        for state in &states {
            state.put_back(path);
            let lanes = StateDir::open(path, GEOMETRY, BOOT).unwrap().1.lanes;
            let is_finished = |(label, it): &(LaneLabel, DormantLane)| {
                (label.origin == ORIGINS[2]) && !it.is_unfinished_copy()
            };
            let has_finished = lanes.iter().any(is_finished);
            assert_eq!(lanes.iter().filter(|it| it.0.origin != ORIGINS[2]).count(), 2);
            drop(lanes);
            if has_finished {
                finished_count += 1;
                let (mut holder, state) = take_in(path, &[(0, 2), (1, ALL_REPLIES)]);
                assert_eq!(state, CatchUp::Finished);
                assert!(holder.pages.reserve(0, LONGEST_BYTES, crate::region::Need::Change));
                assert_eq!(check_against(&history.states, holder).0 as usize, RECORDED[0][1].1);
            }
        }
        assert!(0 < finished_count && finished_count < states.len());
    }
}
