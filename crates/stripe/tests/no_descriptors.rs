//! The limit on descriptors is the whole process's, so this test has a binary to itself.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stripewell_stripe::{Geometry, StateDir};

#[test]
fn a_process_with_no_descriptor_left_tells_the_next_that_a_scrub_is_due() {
    let path = tempfile::tempdir_in("/dev/shm").unwrap();
    let open = || StateDir::open(path.path(), Geometry::MINIATURE, "boot").unwrap().0;
    let limit = getrlimit(Resource::Nofile);
    for changes in [&[true][..], &[true], &[false, true], &[false], &[true, true, false, true]] {
        let dir = open();
        setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
        changes.iter().for_each(|&is_due| dir.set_scrub_due(is_due));
        setrlimit(Resource::Nofile, limit).unwrap();
        drop(dir);
        assert_eq!(Some(&open().is_scrub_due()), changes.last(), "after {changes:?}");
    }
}
