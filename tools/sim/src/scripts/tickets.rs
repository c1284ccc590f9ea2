//! Tickets through the events that seeds seldom bring together with a repeat. Each history is also played with one
//! rule broken, and must then go wrong.

use controller::{AdminReply, AdminRequest, RestoreScope};
use probes::Rule;

use super::cluster;
use super::full_queue::words;
use crate::backup_scripts::backed_up_cluster_with;
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::time::{millis, unix_us};
use crate::world::World;

const FORGOTTEN: &str = "-UNCERTAIN forgotten ";

/// A cluster with true clocks, in which only the script writes.
fn quiet_cluster(hosts: usize) -> World {
    let mut world = cluster("3+2", hosts, |it| it.skew = millis(0));
    world.stop_clients().unwrap();
    world
}

impl World {
    /// The ticket of a client whose clock is so many seconds fast.
    fn ticket(&self, client: u64, lead_s: u64) -> String {
        let number = unix_us(self.network.now) + lead_s * 1_000_000;
        format!("{client:x}.{number:x}.{number:x}.0")
    }

    /// Increments `key` at its owner, on a new connection.
    fn count_once(&mut self, ticket: &str, key: &str) -> String {
        DirectClient::connect(self, key).ask(self, &["ONCE", ticket, "INCR", key])
    }

    fn flush_owner_of(&mut self, key: &str) {
        assert_eq!(DirectClient::connect(self, key).ask(self, &["FLUSHALL"]), "+OK\r\n");
    }

    fn restore(&mut self, scope: RestoreScope, until_us: Option<u64>) {
        let Ok(AdminReply::LossListed { list: loss, .. }) =
            self.repeat_admin_request(&AdminRequest::ListLoss)
        else {
            panic!("the loss is not listed")
        };
        let (source, findings) = (self.restore_source(until_us), Default::default());
        let request =
            AdminRequest::Restore { id: 1, replaces: None, source, scope, loss, findings };
        self.repeat_admin_request(&request).unwrap();
        self.await_recovery().unwrap();
    }

    fn reshape(&mut self) {
        self.begin_reshape("4+2", 2);
        self.wait_until(|world| world.map().settings.reshape.is_none());
        self.wait(100);
    }
}

/// `play` returns the reply to a repeat, which must start with `expected` only while `rule` is followed.
#[track_caller]
fn assert_needed(rule: Rule, expected: &str, play: impl Fn() -> String) {
    let reply = play();
    assert!(reply.starts_with(expected), "{reply}");
    probes::plant_bug(Some(rule));
    let reply = play();
    probes::plant_bug(None);
    assert!(!reply.starts_with(expected), "{} is not needed", rule.name());
}

#[test]
fn a_receipt_outlasts_a_failover_a_move_and_a_reshape() {
    for rule in [Rule::SaveReceipts, Rule::ReshapeCopiesReceipts] {
        assert_needed(rule, ":1\r\n", || {
            let mut world = quiet_cluster(9);
            let (key, ticket) = (world.key_at(0), world.ticket(1, 0));
            assert_eq!(world.count_once(&ticket, &key), ":1\r\n");
            world.kill(&[0]);
            world.await_recovery().unwrap();
            world.count_once(&ticket, &key);
            world.end_a_move(0);
            world.await_recovery().unwrap();
            world.count_once(&ticket, &key);
            world.reshape();
            world.count_once(&ticket, &key)
        });
    }
}

#[test]
fn a_receipt_and_a_fence_that_are_written_during_a_copy_reach_the_new_lane() {
    assert_needed(Rule::ReshapeCopiesReceipts, "-SUPERSEDED", || {
        let mut world = quiet_cluster(7);
        let (key, late) = (world.key_at(0), world.ticket(1, 0));
        // The watch keeps the batch open.
        world.leave_watch_open(1);
        world.begin_reshape("4+2", 1);
        world.wait(1000);
        assert_eq!(world.count_once(&world.ticket(1, 0), &key), ":1\r\n");
        assert!(world.map().settings.reshape.is_some(), "the copy is under way");
        world.wait_until(|world| world.map().settings.reshape.is_none());
        world.wait(100);
        world.count_once(&late, &key)
    });
}

/// Each write has a new receipt, and the window of a miniature link takes only a few at a time.
#[test]
fn a_reshape_ends_while_one_key_is_hot_with_tickets_and_keeps_their_receipts() {
    let mut world = quiet_cluster(7);
    let (key, oldest) = (world.key_at(0), unix_us(world.network.now));
    let client = DirectClient::connect(&mut world, &key);
    let ticket = |count: u64| format!("1.{:x}.{oldest:x}.0", oldest + count);
    let is_closed = |world: &World| world.map().stripes.iter().any(|it| it.is_closed());
    world.begin_reshape("4+2", 3);
    let mut count = 0;
    while !is_closed(&world) {
        assert!(count < 10_000, "the copy never catches up");
        let calls = (count..count + 20).map(|it| words(&format!("ONCE {} INCR {key}", ticket(it))));
        client.send_pipeline(&mut world, calls);
        count += 20;
        let until = world.network.now + millis(1);
        world.wait_until(|world| world.network.now >= until || is_closed(world));
        client.take_replies(&mut world);
    }
    assert_eq!(world.map().settings.reshape.unwrap().setbacks, 0);
    world.wait_until(|world| world.map().settings.reshape.is_none());
    world.wait(100);
    for sent in [0, count / 3, count / 2] {
        assert_eq!(world.count_once(&ticket(sent), &key), format!(":{}\r\n", sent + 1));
    }
}

#[test]
fn a_flush_shuts_out_a_ticket_from_a_fast_clock_for_good() {
    for rule in [Rule::FlushShutsOutTickets, Rule::ReshapeCopiesFloors] {
        assert_needed(rule, FORGOTTEN, || {
            let mut world = cluster("3+2", 7, |it| (it.skew, it.clients) = (millis(0), 0));
            let (key, ticket) = (world.key_at(0), world.ticket(1, 100));
            assert_eq!(world.count_once(&ticket, &key), ":1\r\n");
            world.flush_owner_of(&key);
            world.reshape();
            assert_eq!(world.count_once(&world.ticket(3, 0), &key), ":1\r\n");
            world.count_once(&ticket, &key)
        });
    }
}

#[test]
fn an_accepted_loss_shuts_out_earlier_tickets_and_no_later_one() {
    assert_needed(Rule::LossShutsOutTickets, FORGOTTEN, || {
        let mut world = quiet_cluster(9);
        let (key, ticket) = (world.key_at(0), world.ticket(1, 0));
        assert_eq!(world.count_once(&ticket, &key), ":1\r\n");
        let lost = world.holders(0..3);
        world.restart_all(&lost);
        world.await_recovery().unwrap();
        world.accept_loss().unwrap();
        world.await_recovery().unwrap();
        assert_eq!(world.count_once(&world.ticket(3, 0), &key), ":1\r\n");
        world.count_once(&ticket, &key)
    });
}

/// The write is in the backup of a lost lane, or in a living lane that goes back to before it.
#[test]
fn a_restore_shuts_out_a_ticket_from_a_fast_clock() {
    for scope in [RestoreScope::Lost, RestoreScope::Everything] {
        assert_needed(Rule::RestoreShutsOutTickets, FORGOTTEN, || {
            let mut world = backed_up_cluster_with(9, |it| it.clients = 0);
            world.wait(2000);
            let (key, ticket, before_us) =
                (world.key_at(0), world.ticket(1, 100), unix_us(world.network.now));
            world.wait(2000);
            assert_eq!(world.count_once(&ticket, &key), ":1\r\n");
            world.finish_backup_round().unwrap();
            if scope == RestoreScope::Lost {
                world.restart_all(&world.holders(0..3));
                world.await_recovery().unwrap();
            }
            world.restore(scope, (scope != RestoreScope::Lost).then_some(before_us));
            let count = if scope == RestoreScope::Lost { ":2\r\n" } else { ":1\r\n" };
            assert_eq!(world.count_once(&world.ticket(3, 0), &key), count);
            world.count_once(&ticket, &key)
        });
    }
}

#[test]
fn a_flush_of_the_cluster_shuts_out_a_ticket_that_no_lane_has_seen() {
    assert_needed(Rule::LossShutsOutTickets, FORGOTTEN, || {
        let mut world = quiet_cluster(6);
        let (key, ticket) = (world.key_at(0), world.ticket(1, 0));
        world.wait(10);
        world.inject(Fault::AdminRequest(AdminRequest::Flush { id: 1 }));
        world.wait(2000);
        world.count_once(&ticket, &key)
    });
}

#[test]
fn with_no_backup_a_controller_s_slow_clock_lets_no_ticket_run_again() {
    let mut world = quiet_cluster(9);
    world.processes.controllers.values_mut().for_each(|it| it.clock.skew_us -= 60_000_000);
    world.wait(3000);
    let (key, ticket) = (world.key_at(0), world.ticket(1, 0));
    assert_eq!(world.count_once(&ticket, &key), ":1\r\n");
    world.restart_all(&world.holders(0..3));
    world.await_recovery().unwrap();
    world.accept_loss().unwrap();
    world.await_recovery().unwrap();
    assert!(world.count_once(&ticket, &key).starts_with(FORGOTTEN));
}

#[test]
fn a_repeat_is_not_answered_before_its_receipt_is_saved() {
    assert_needed(Rule::RepeatWaits, "silence", || {
        let mut world = quiet_cluster(6);
        let (key, ticket) = (world.key_at(0), world.ticket(1, 0));
        let clients = [(); 2].map(|()| DirectClient::connect(&mut world, &key));
        world.count_once(&world.ticket(3, 0), &key);
        world.cut(&world.holders([0]), &world.holders([4]), 100);
        let words = ["ONCE", &ticket, "INCR", &key];
        let replies = clients.map(|client| client.ask_briefly(&mut world, &words, millis(10)));
        if replies.concat().is_empty() { "silence".into() } else { replies.concat() }
    });
}

#[test]
fn a_full_cluster_answers_a_repeat_and_saves_the_receipt_of_a_deletion() {
    let mut world = cluster("3+2", 5, |it| (it.memory_bytes, it.clients) = (Some(256 << 10), 0));
    let (key, ticket) = (world.key_at(0), world.ticket(1, 0));
    assert_eq!(world.count_once(&ticket, &key), ":1\r\n");
    let (other, value) = (world.key_at(1), "v".repeat(100));
    let client = DirectClient::connect(&mut world, &other);
    let mut fillers = (0..).map(|it| format!("{{{other}}}{it}"));
    fillers.find(|filler| {
        client.ask_briefly(&mut world, &["SET", filler, &value], millis(20)).starts_with("-OOM")
    });
    assert_eq!(world.count_once(&ticket, &key), ":1\r\n");
    let deletion = ["ONCE", &world.ticket(1, 0), "GETDEL", &format!("{{{other}}}0")];
    let replies = [(); 2].map(|()| client.ask(&mut world, &deletion));
    assert_eq!(replies, [(); 2].map(|()| format!("$100\r\n{value}\r\n")));
}
