//! A restarted node finds its latest vote, or none.

use super::*;

fn open(path: &Path) -> StateDir {
    StateDir::open(path, GEOMETRY, BOOT).unwrap().0
}

#[test]
fn the_latest_vote_outlasts_any_number_of_restarts() {
    let temp = TempDir::new().unwrap();
    for vote in [&b"a long first vote"[..], b"a second"] {
        open(temp.path()).save_vote(vote).unwrap();
        drop(open(temp.path()));
        assert_eq!(open(temp.path()).load_vote().as_deref(), Some(vote));
    }
}

#[test]
fn an_old_vote_that_is_put_back_is_refused() {
    let temp = TempDir::new().unwrap();
    let (mut dir, file) = (open(temp.path()), temp.path().join(VOTE_FILE));
    dir.save_vote(b"old").unwrap();
    let old = fs::read(&file).unwrap();
    dir.save_vote(b"new").unwrap();
    drop(dir);
    for _ in 0..2 {
        fs::write(&file, &old).unwrap();
        assert_eq!(open(temp.path()).load_vote(), None);
    }
}

#[test]
fn a_vote_is_kept_though_its_directory_was_out_of_reach() {
    let temp = TempDir::new().unwrap();
    let (home, elsewhere) = (temp.path().join("home"), temp.path().join("elsewhere"));
    let mut dir = open(&home);
    dir.save_vote(b"old").unwrap();
    fs::rename(&home, &elsewhere).unwrap();
    dir.save_vote(b"new").unwrap();
    fs::rename(&elsewhere, &home).unwrap();
    drop(dir);
    assert_eq!(open(&home).load_vote().unwrap(), b"new");
}

#[test]
fn a_vote_that_cannot_be_stored_is_an_error_and_leaves_the_last_one_and_the_tenancy() {
    let temp = TempDir::new().unwrap();
    let mut dir = open(temp.path());
    dir.save_vote(b"answered").unwrap();
    dir.space().refuse_to_open_files(true);
    assert!(dir.save_vote(b"not answered").is_err());
    dir.save_tenancy(b"latest").unwrap();
    drop(dir);
    let dir = open(temp.path());
    assert_eq!(dir.load_vote().unwrap(), b"answered");
    assert_eq!(dir.load_tenancy().unwrap(), b"latest");
}

#[test]
fn a_vote_is_made_void_with_no_descriptor() {
    let temp = TempDir::new().unwrap();
    let mut dir = open(temp.path());
    dir.save_vote(b"given up").unwrap();
    dir.space().refuse_to_open_files(true);
    dir.void_vote();
    drop(dir);
    assert_eq!(open(temp.path()).load_vote(), None);
}

/// A file in the directory's place fails every path through it, as a change of its owner would.
#[test]
fn an_error_that_is_no_shortage_does_not_keep_a_node_from_voting() {
    let temp = TempDir::new().unwrap();
    let (home, elsewhere) = (temp.path().join("home"), temp.path().join("elsewhere"));
    let mut dir = open(&home);
    dir.save_vote(b"old").unwrap();
    fs::rename(&home, &elsewhere).unwrap();
    fs::write(&home, b"").unwrap();
    dir.save_vote(b"new").unwrap();
    drop(dir);
    assert_eq!(open(&elsewhere).load_vote().unwrap(), b"new");
}
