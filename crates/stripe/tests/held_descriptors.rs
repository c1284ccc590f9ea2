//! This is a program of its own, since it uses up its process's descriptors.

use std::fs::File;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stripewell_stripe::{
    Contents, DirSpace, Epoch, Geometry, HolderEntry, HolderId, Incarnation, Keeping, LaneLabel,
    StateDir, StripeConfig,
};

#[test]
fn a_directory_works_in_a_process_that_has_no_descriptor_left() {
    let path = tempfile::TempDir::with_prefix_in("stripewell-", "/dev/shm").unwrap();
    let open = || StateDir::open_in(DirSpace::default(), path.path(), Geometry::REAL, "boot");
    let (mut dir, _) = open().unwrap();
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) })
        .unwrap();
    let mut taken = Vec::new();
    let mut take_all = || taken.extend(std::iter::from_fn(|| File::open("/dev/null").ok()));

    let id = HolderId { node: 0, place: 0, incarnation: Incarnation(1) };
    let config = StripeConfig {
        epoch: Epoch(1),
        owners: vec![HolderEntry { id, contents: Contents::Whole }],
        parities: Vec::new(),
        incoming: None,
        provisional: Vec::new(),
        recorders: Vec::new(),
        closing: Vec::new(),
    };
    let mut lanes = Vec::new();
    for stripe in 0..10 {
        take_all();
        let label = LaneLabel { cluster: 1, stripe, place: 0, origin: 1 };
        let mut lane = dir.create_lane(label).unwrap().begin(0, true, &config);
        take_all();
        lane.pad_to(1 << 20);
        dir.save_vote(b"vote").unwrap();
        dir.save_map(b"map").unwrap();
        dir.save_tenancy(b"tenancy").unwrap();
        assert_eq!(lane.keeping_in(&dir.list().unwrap()), Keeping::Kept);
        lanes.push(lane);
    }
    drop((taken, lanes, dir));

    let (dir, recovered) = open().unwrap();
    assert_eq!(recovered.lanes.len(), 10);
    let records = [dir.load_vote(), dir.load_map(), dir.load_tenancy()].map(Option::unwrap);
    assert_eq!(records, [&b"vote"[..], b"map", b"tenancy"]);
}
