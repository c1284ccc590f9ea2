//! Reads go on while other programs fill a tmpfs, whatever they need that would take room.

use controller::AdminRequest;
use status::Health;

use crate::actor::{ActorId, NodeAddress};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::returns::{filled_cluster, whole_holders};
use crate::state_dirs::Filler;
use crate::time::millis;
use crate::world::World;

const LONG_BYTES: usize = 20_000;
const FIRST_PARITY: usize = 4;

/// A 4+2 stripe on eight hosts, and its holders.
fn cluster() -> (World, Vec<NodeAddress>) {
    let world = filled_cluster(0, 8, true);
    let holders = whole_holders(&world).into_iter().flatten().collect();
    (world, holders)
}

/// The hash tag of the keys that the lane at `place` was filled with.
fn tag_of(world: &World, place: u8) -> String {
    let is_in_lane =
        |tag: &String| world.map().lane_of(commands::slot_of(tag.as_bytes())).place == place;
    (0..).map(|it| format!("{{{it}}}")).find(is_in_lane).unwrap()
}

fn ask(world: &mut World, words: &[&str]) -> String {
    DirectClient::connect(world, words[1]).ask_briefly(world, words, millis(1400))
}

/// Leaves an overwrite of a long value of the first lane waiting for room at the `full` nodes. Returns its key.
fn hold_a_write_back(world: &mut World, full: &[NodeAddress]) -> String {
    let key = format!("{}long", tag_of(world, 0));
    let client = DirectClient::connect(world, &key);
    client.fill(world, 1, |_| key.clone(), &"a".repeat(LONG_BYTES));
    full.iter().for_each(|&it| world.inject(Fault::FillTmpfs(it, Some(Filler::Greedy))));
    // The other program takes what the idle log gives back.
    world.wait(2000);
    client.send_and_forget(world, &["SET", &key, &"b".repeat(LONG_BYTES)]);
    world.wait(200);
    assert!(ask(world, &["SET", &format!("{key}-2"), "v"]).starts_with("-OOM"));
    key
}

fn assert_read_after_a_restart(world: &mut World, owner: NodeAddress, key: &str) {
    world.inject(Fault::End(ActorId::Node(owner), MachineState::Stopped));
    world.inject(Fault::Start(ActorId::Node(owner)));
    world.wait(2000);
    let reply = ask(world, &["GET", key]);
    assert!(reply.starts_with(&format!("${LONG_BYTES}")), "the key is not served: {reply}");
}

/// Gives the tmpfs back, and checks that writes go on and that the parities are right.
fn assert_recovers(world: &mut World, key: &str) {
    world.processes.state_dirs.free_all();
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 }).unwrap();
    world.audit().unwrap();
    assert_eq!(ask(world, &["SET", key, "later"]), "+OK\r\n");
    world.audit().unwrap();
}

#[test]
fn a_takeover_does_not_wait_for_a_parity_that_has_no_room_for_the_cut() {
    let (mut world, holders) = cluster();
    let key = hold_a_write_back(&mut world, &[holders[FIRST_PARITY]]);
    assert_read_after_a_restart(&mut world, holders[0], &key);
    assert!(ask(&mut world, &["SET", &key, "c"]).starts_with("-OOM"));
    assert_recovers(&mut world, &key);
}

/// Its own tail is the cut, so it needs no room to undo that for a shorter one (`journal/1606`).
#[test]
fn an_owner_that_restarts_in_a_full_tmpfs_serves_while_others_can_keep_its_cut() {
    let (mut world, holders) = cluster();
    let key = hold_a_write_back(&mut world, &[holders[FIRST_PARITY]]);
    world.inject(Fault::FillTmpfs(holders[0], Some(Filler::Greedy)));
    // The other program takes what the idle undo file gives back.
    world.wait(500);
    assert_read_after_a_restart(&mut world, holders[0], &key);
    assert_recovers(&mut world, &key);
}

#[test]
fn a_cut_that_a_full_parity_lacks_stays_once_it_is_read_though_all_who_followed_it_die() {
    let (mut world, holders) = cluster();
    let key = hold_a_write_back(&mut world, &[holders[FIRST_PARITY]]);
    assert_read_after_a_restart(&mut world, holders[0], &key);
    assert_eq!(ask(&mut world, &["GETRANGE", &key, "0", "0"]), "$1\r\nb\r\n");
    // A restart loses what the full parity had waiting.
    let full = ActorId::Node(holders[FIRST_PARITY]);
    world.inject(Fault::End(full, MachineState::Stopped));
    world.processes.state_dirs.free_all();
    for place in [0, FIRST_PARITY + 1] {
        world.inject(Fault::End(ActorId::Node(holders[place]), MachineState::Stopped));
    }
    world.inject(Fault::Start(full));
    world.wait(3000);
    assert_eq!(ask(&mut world, &["GETRANGE", &key, "0", "0"]), "$1\r\nb\r\n");
}

#[test]
fn a_takeover_retracts_a_cut_that_no_other_holder_has_room_for() {
    for spared in [None, Some(FIRST_PARITY)] {
        let (mut world, holders) = cluster();
        let full = (1..holders.len()).filter(|&it| Some(it) != spared).map(|it| holders[it]);
        let key = hold_a_write_back(&mut world, &Vec::from_iter(full));
        for _ in 0..2 {
            assert_read_after_a_restart(&mut world, holders[0], &key);
            assert_eq!(ask(&mut world, &["GETRANGE", &key, "0", "0"]), "$1\r\na\r\n");
        }
        assert_recovers(&mut world, &key);
    }
}

#[test]
fn a_cut_that_has_been_read_is_not_retracted_while_its_witnesses_are_away() {
    let (mut world, holders) = cluster();
    let key = hold_a_write_back(&mut world, &holders[3..]);
    assert_read_after_a_restart(&mut world, holders[0], &key);
    assert_eq!(ask(&mut world, &["GETRANGE", &key, "0", "0"]), "$1\r\nb\r\n");
    let [owner, first, second] = [0, 1, 2].map(|place| ActorId::Node(holders[place]));
    world.inject(Fault::Stall(vec![first, second], vec![owner], millis(400)));
    assert_read_after_a_restart(&mut world, holders[0], &key);
    assert_eq!(ask(&mut world, &["GETRANGE", &key, "0", "0"]), "$1\r\nb\r\n");
}

/// A cut may be shown only once m other holders keep it, and a retraction takes room too (journal/204).
#[test]
fn an_owner_has_kept_the_room_to_retract_a_cut_that_no_other_holder_has_room_for() {
    let (mut world, holders) = cluster();
    let key = hold_a_write_back(&mut world, &holders[1..]);
    world.inject(Fault::FillTmpfs(holders[0], Some(Filler::Greedy)));
    // The other program takes whatever the owner's files give back meanwhile.
    world.wait(500);
    for _ in 0..2 {
        assert_read_after_a_restart(&mut world, holders[0], &key);
        assert_eq!(ask(&mut world, &["GETRANGE", &key, "0", "0"]), "$1\r\na\r\n");
    }
    assert_recovers(&mut world, &key);
}

/// One parity has the write, so an heir must take it as the cut, and needs room for it twice over (journal/2128).
#[test]
#[should_panic(expected = "the key is not served")]
fn known_bug_a_failover_waits_while_its_heir_has_no_room_for_a_large_unsaved_write() {
    let (mut world, holders) = cluster();
    let key = hold_a_write_back(&mut world, &[holders[FIRST_PARITY]]);
    for address in world.scenario.layout.node_addresses() {
        world.inject(Fault::FillTmpfs(address, Some(Filler::Leaving(0))));
    }
    world.inject(Fault::End(ActorId::Node(holders[0]), MachineState::Stopped));
    world.wait(3000);
    let reply = ask(&mut world, &["GET", &key]);
    assert!(reply.starts_with(&format!("${LONG_BYTES}")), "the key is not served: {reply}");
}

#[test]
fn a_dead_nodes_keys_are_decoded_past_a_parity_that_holds_a_write_back() {
    let (mut world, holders) = cluster();
    // These lie on the pages that the write changes in its own lane.
    let tag = tag_of(&world, 1);
    let (key, value) = (|index| format!("{tag}late{index}"), "c".repeat(1000));
    DirectClient::connect(&mut world, &tag).fill(&mut world, 20, key, &value);
    hold_a_write_back(&mut world, &[holders[FIRST_PARITY]]);
    world.inject(Fault::End(ActorId::Node(holders[1]), MachineState::Stopped));
    world.wait(2000);
    for index in 0..20 {
        let reply = ask(&mut world, &["GET", &key(index)]);
        assert!(reply.contains(&value), "key {index}: {reply}");
    }
}

/// A key of the first lane expires while `fault` lasts, and must be read as gone.
fn is_read_as_expired(fault: impl FnOnce(&mut World, &[NodeAddress])) {
    let (mut world, holders) = cluster();
    let key = format!("{}session", tag_of(&world, 0));
    assert_eq!(ask(&mut world, &["SET", &key, "v", "PX", "9000"]), "+OK\r\n");
    fault(&mut world, &holders);
    world.wait(9000);
    assert_eq!(ask(&mut world, &["GET", &key]), "$-1\r\n");
    let other = format!("{}7", tag_of(&world, 0));
    let reply = ask(&mut world, &["GET", &other]);
    assert!(reply.contains("a value"), "{reply}");
    assert_recovers(&mut world, &key);
}

#[test]
fn a_key_expires_while_a_parity_holds_a_write_back() {
    is_read_as_expired(|world, holders| _ = hold_a_write_back(world, &[holders[FIRST_PARITY]]));
}

#[test]
fn a_key_expires_at_an_heir_that_has_no_room() {
    is_read_as_expired(|world, holders| {
        // The heir is chosen before the controller hears that its tmpfs is full.
        for address in world.scenario.layout.node_addresses() {
            world.inject(Fault::FillTmpfs(address, Some(Filler::Leaving(0))));
        }
        world.inject(Fault::End(ActorId::Node(holders[0]), MachineState::Stopped));
    });
}

#[test]
fn a_lane_whose_files_could_not_be_made_counts_as_a_failure() {
    let (mut world, holders) = cluster();
    world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 }).unwrap();
    let obstruct = |world: &mut World, is_obstructed| {
        for spare in (0..8).map(NodeAddress).filter(|it| !holders.contains(it)) {
            world.processes.state_dirs.obstruct_new_lanes(spare, is_obstructed);
        }
    };
    obstruct(&mut world, true);
    world.kill(&[0]);
    world.wait(1000);
    obstruct(&mut world, false);
    world.wait(5000);
    assert!(whole_holders(&world).iter().all(Option::is_some));
    let status = world.processes.controllers[&0].controller.status();
    assert_eq!(status.health, Health::Degraded, "{}", status.summary);
    let map = world.map();
    let heir = &map.members[&map.stripes[0].places[0].unwrap().node];
    let refusal = status.check_safe_to_stop(std::slice::from_ref(&heir.profile.client_address));
    assert!(refusal.is_err_and(|it| it.contains("would not survive a restart")));
}
