//! Which replies leave the owner while its parities have yet to answer.

use super::*;

/// Nodes with a string `s` and a hash `h`, to which another client's later writes are unsaved.
fn with_unsaved_writes() -> (Nodes, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let mut nodes = Nodes::form(folder.path(), SHORT_LANES).unwrap();
    let saved = encode(&["SET s old", "HSET h f old", "SET quiet old", "SET t old"]);
    nodes.exchange(&saved, b"+OK\r\n:1\r\n+OK\r\n+OK\r\n");
    let now = nodes.now;
    let writer = nodes.owner().handle_accept(ConnKind::Client, "client:2", now);
    nodes.run_owner(writer, &["SET s new", "HSET h f new"]);
    (nodes, folder)
}

fn encode(lines: &[&str]) -> Vec<u8> {
    let mut requests = Vec::new();
    for line in lines {
        resp::encode_request(&mut requests, &line.split(' ').collect::<Vec<_>>());
    }
    requests
}

impl Nodes {
    /// Returns what the owner then sends to the usual client. No other node has a turn.
    fn run_owner(&mut self, sender: ConnId, lines: &[&str]) -> String {
        let now = self.now;
        self.replies.clear();
        self.owner().handle_bytes(sender, &encode(lines), now);
        (0..3).for_each(|_| _ = self.turn(OWNER));
        String::from_utf8_lossy(self.replies_to(self.client)).replace("\r\n", " ")
    }
}

#[test]
fn a_read_that_looks_back_shows_no_unsaved_write() {
    let (mut nodes, _folder) = with_unsaved_writes();
    for line in ["GET s", "GETEX s", "HGET h f"] {
        assert_eq!(nodes.run_owner(nodes.client, &[line]), "$3 old ", "{line}");
    }
}

#[test]
fn a_read_that_waits_for_its_own_pipelines_write_does_not_look_back() {
    let (mut nodes, _folder) = with_unsaved_writes();
    nodes.exchange(&encode(&["GET s", "SET t new"]), b"$3\r\nnew\r\n+OK\r\n");
}

#[test]
fn a_read_that_does_not_look_back_waits_for_the_write_that_it_saw() {
    let (mut nodes, _folder) = with_unsaved_writes();
    // No parity ever answers, so a reply that was not held would leave after 40 ms at most.
    assert_eq!(nodes.run_owner(nodes.client, &["GET s", "HGET h f", "SET t new"]), "");
    nodes.advance(Duration::from_millis(41));
    assert_eq!(nodes.run_owner(nodes.client, &[]), "");
    nodes.exchange(b"", b"$3\r\nnew\r\n$3\r\nnew\r\n+OK\r\n");
}

#[test]
fn a_pipelines_replies_wait_for_its_write_but_not_for_long() {
    let (mut nodes, _folder) = with_unsaved_writes();
    assert_eq!(nodes.run_owner(nodes.client, &["GET quiet", "SET t new"]), "");
    nodes.advance(Duration::from_millis(20));
    assert_eq!(nodes.run_owner(nodes.client, &[]), "");
    nodes.advance(Duration::from_millis(21));
    assert_eq!(nodes.run_owner(nodes.client, &[]), "$3 old ");
}
