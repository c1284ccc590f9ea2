//! Nodes that go back to a snapshot of their memory. The snapshot is the same node in a second run of the
//! same seed, which has been stopped earlier.

use std::time::Duration;

use cluster::CompressionMode;
use controller::AdminRequest;

use crate::actor::{ActorId, NodeAddress};
use crate::direct_client::DirectClient;
use crate::faults::Fault;
use crate::network::MachineState;
use crate::run::catch_panic;
use crate::scenario::Scenario;
use crate::scripts::cluster;
use crate::state_dirs::Tampering;
use crate::time::millis;
use crate::world::World;

/// The data places of the 4+2 stripe come first.
const PARITIES: [u8; 2] = [4, 5];

/// A copy of a log that leaves these out gives no sign of its age.
const LOG_HEADER_BYTES: usize = 1792;

/// An idle cluster, and a key of its first lane that has the value `old`.
fn cluster_with_a_key(adjust: fn(&mut Scenario)) -> (World, String) {
    let mut world = cluster("4+2", 9, |it| {
        it.controllers = 1;
        it.drift = false;
        adjust(it);
        it.network.latency = millis(1);
        it.store_latency = millis(1);
    });
    world.stop_clients().unwrap();
    let is_first = |key: &String| world.map().lane_of(commands::slot_of(key.as_bytes())).place == 0;
    let key = (0..).map(|it| format!("key{it}")).find(is_first).unwrap();
    set(&mut world, &key, "old");
    (world, key)
}

fn set(world: &mut World, key: &str, value: &str) {
    DirectClient::connect(world, key).fill(world, 1, |_| key.to_owned(), value);
    world.run_until(world.network.now + millis(400)).unwrap();
}

/// Saves `new`, and has the holder of `place` go back to before that, beside some `other_faults`. No node
/// may then give the old value, and the `last_reply` must come in the end.
fn is_found_out(place: u8, last_reply: &str, other_faults: impl FnOnce(&mut World)) {
    let meanwhile = |world: &mut World, key: &str| {
        set(world, key, "new");
        other_faults(world);
    };
    is_found_out_in(|_| (), place, last_reply, meanwhile, millis(400));
}

/// Like [`is_found_out`], where `meanwhile` saves `new`, and all who could tell the node are `late`.
fn is_found_out_in(
    adjust: fn(&mut Scenario),
    place: u8,
    last_reply: &str,
    meanwhile: impl FnOnce(&mut World, &str),
    late: Duration,
) {
    let ((mut world, key), (mut earlier, _)) =
        (cluster_with_a_key(adjust), cluster_with_a_key(adjust));
    let actor @ ActorId::Node(address) = world.holder(place) else { unreachable!() };
    let mut snapshot = earlier.processes.nodes.remove(&address).unwrap();
    let id = snapshot.node.id();

    let holders = (0..6).map(|place| world.holder(place));
    let witnesses = holders.chain([ActorId::Controller(0)]).collect();
    meanwhile(&mut world, &key);
    world.rolled_back = true;
    world.inject(Fault::End(actor, MachineState::Stopped));
    world.processes.failures.note_spoilt_memory(address);
    world.network.set_machine_state(actor, MachineState::Running);
    snapshot.lose_connections(&world.network);
    world.loss_oracle.note_snapshot(address, &snapshot.node);
    world.processes.nodes.insert(address, snapshot);
    world.network.wake(actor, world.network.now);

    // The node must hold back by itself until then.
    world.inject(Fault::Stall(witnesses, vec![actor], late));
    assert_never_old(&mut world, &key, last_reply);
    assert_ne!(world.processes.nodes[&address].node.id(), id);
}

fn assert_never_old(world: &mut World, key: &str, last_reply: &str) {
    let mut replies = String::new();
    for _ in 0..80 {
        replies = DirectClient::connect(world, key).ask_briefly(world, &["GET", key], millis(100));
        assert!(!replies.contains("old"), "a read gave the old value");
    }
    assert!(replies.contains(last_reply), "{replies}");
}

fn pause(world: &mut World, places: &[u8]) {
    let actors = places.iter().map(|&place| world.holder(place)).collect();
    world.inject(Fault::Pause(actors, millis(3000)));
}

/// The heir is chosen in time, but its fence arrives only after the first parity has been set back.
fn kill_the_owner_and_the_second_parity(world: &mut World) {
    let nodes = world.scenario.layout.node_addresses().map(ActorId::Node);
    let senders = nodes.chain([ActorId::Controller(0)]).collect();
    let owner = world.holder(0);
    world.kill(&[0, PARITIES[1]]);
    world.wait_until(|it| it.holder(0) != owner);
    world.inject(Fault::Stall(senders, vec![world.holder(PARITIES[0])], millis(60)));
    world.run_until(world.network.now + millis(50)).unwrap();
}

#[test]
fn a_parity_that_is_set_back_gives_no_old_value_to_the_heir_of_a_dead_owner() {
    is_found_out(PARITIES[0], "new", |world| {
        pause(world, &PARITIES[1..]);
        world.kill(&[0]);
    });
}

#[test]
fn keys_are_refused_if_the_last_parity_of_a_dead_owner_is_set_back() {
    is_found_out(PARITIES[0], "CLUSTERDOWN", kill_the_owner_and_the_second_parity);
}

#[test]
fn an_owner_that_is_set_back_serves_no_old_value_while_its_parities_are_paused() {
    is_found_out(0, "new", |world| pause(world, &PARITIES));
}

#[test]
fn a_node_that_is_set_back_is_found_out_by_its_peers_if_no_controller_can_tell() {
    is_found_out(PARITIES[0], "new", |world| {
        world.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
        world.inject(Fault::Start(ActorId::Controller(0)));
    });
}

#[test]
fn a_controller_that_has_not_heard_the_node_before_does_not_end_its_wait() {
    let second = ActorId::Controller(1);
    let meanwhile = |world: &mut World, key: &str| {
        set(world, key, "new");
        world.inject(Fault::End(second, MachineState::Stopped));
        kill_the_owner_and_the_second_parity(world);
        world.inject(Fault::Start(second));
    };
    is_found_out_in(|it| it.controllers = 2, PARITIES[0], "CLUSTERDOWN", meanwhile, millis(700));
}

#[test]
fn an_owner_that_goes_back_to_before_its_last_restart_serves_no_old_value() {
    let meanwhile = |world: &mut World, key: &str| {
        let owner = world.holder(0);
        world.inject(Fault::End(owner, MachineState::Stopped));
        world.inject(Fault::Start(owner));
        // Its former id is forgotten by all.
        world.wait(120_000);
        set(world, key, "new");
        pause(world, &PARITIES);
    };
    is_found_out_in(|it| it.keeps_lanes = true, 0, "new", meanwhile, Duration::ZERO);
}

/// The snapshot has a write that was never sent, at the position where an heir saved another. The owner gets its lane
/// back and saves one more. Then everything is restarted, so only the parities' tails show that its pages are old.
#[test]
fn an_owner_that_goes_back_to_before_its_heir_serves_no_old_value() {
    let start = || {
        let (mut world, key) = cluster_with_a_key(|it| it.keeps_lanes = true);
        // This puts the two keys on different pages.
        let (client, last) = (DirectClient::connect(&mut world, &key), format!("{{{key}}}last"));
        client.fill(&mut world, 40, |it| format!("{{{key}}}{it}"), &"x".repeat(40));
        client.fill(&mut world, 2, |_| last.clone(), "one");
        let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
        let others = nodes.filter(|&it| it != client.owner).chain([ActorId::Controller(0)]);
        let others = Vec::from_iter(others);
        world.inject(Fault::Stall(vec![client.owner], others.clone(), millis(2500)));
        world.inject(Fault::Stall(others.clone(), vec![client.owner], millis(2500)));
        client.ask_briefly(&mut world, &["SET", &key, "odd"], millis(5));
        (world, [key, last], others)
    };
    let ((mut world, [key, last], others), (mut earlier, ..)) = (start(), start());
    let owner @ ActorId::Node(address) = world.holder(0) else { unreachable!() };
    let mut snapshot = earlier.processes.nodes.remove(&address).unwrap();
    world.inject(Fault::AdminRequest(AdminRequest::SetRepairRate { bytes_per_s: 1 }));
    world.wait(1500);
    set(&mut world, &key, "new");
    world.wait(4000);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.owner, owner);
    client.fill(&mut world, 1, |_| last.clone(), "two");

    (world.rolled_back, world.flipped) = (true, true);
    for &actor in [owner].iter().chain(&others) {
        world.inject(Fault::End(actor, MachineState::Stopped));
    }
    // Its machine comes up once before it is set back.
    world.inject(Fault::Start(owner));
    world.wait(10);
    world.inject(Fault::End(owner, MachineState::Stopped));
    others.into_iter().for_each(|it| world.inject(Fault::Start(it)));
    world.processes.failures.note_spoilt_memory(address);
    world.network.set_machine_state(owner, MachineState::Running);
    snapshot.lose_connections(&world.network);
    world.processes.nodes.insert(address, snapshot);
    world.network.wake(owner, world.network.now);
    world.wait(5000);
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["GET", &key]), "$3\r\nnew\r\n");
}

/// The other data holders have heard nothing since the snapshot, so their links show no gap, and they would
/// grant a lease.
#[test]
fn an_owner_that_is_set_back_asks_for_no_lease_on_links_that_were_idle() {
    let meanwhile = |world: &mut World, key: &str| {
        let (owner, others) = (world.holder(0), [1, 2, 3].map(|place| world.holder(place)));
        world.inject(Fault::Stall(vec![owner], others.to_vec(), millis(450)));
        set(world, key, "new");
        pause(world, &PARITIES);
        others.into_iter().for_each(|it| world.inject(Fault::Reset(owner, it)));
        world.inject(Fault::Stall(vec![ActorId::Controller(0)], vec![owner], millis(700)));
    };
    is_found_out_in(|_| (), 0, "new", meanwhile, Duration::ZERO);
}

/// A parity is rebuilt, everything that knows of it stops, and the store is set back. The first holders come
/// back without their records, but with votes on a later version, so they make no new one. Then the heir brings the
/// lost map, which names their earlier ids. They do not know those.
#[test]
fn nodes_that_have_lost_their_records_take_no_predecessor_for_a_successor() {
    let start = || {
        let mut world = cluster("4+2", 16, |it| {
            it.controllers = 1;
            it.keeps_lanes = true;
        });
        world.stop_clients().unwrap();
        world
    };
    let (mut rehearsal, mut world) = (start(), start());
    rehearsal.kill(&PARITIES[1..]);
    rehearsal.wait(400);
    let (heir, controller) = (rehearsal.holder(PARITIES[1]), ActorId::Controller(0));

    let (backup, holders) = (world.map().version(), [0, 1, 2, 3, 4, 5].map(|it| world.holder(it)));
    let informed = [&holders[..], &[heir, controller]].concat();
    let nodes = world.scenario.layout.initial_nodes().map(ActorId::Node);
    let spares = Vec::from_iter(nodes.filter(|it| !informed.contains(it)));
    world.inject(Fault::Stall(informed.clone(), spares.clone(), millis(600)));
    world.kill(&PARITIES[1..]);
    world.wait(400);
    assert!(world.holder(PARITIES[1]) == heir && !world.map().stripes[0].is_repairing());
    for &actor in &informed {
        spares.iter().for_each(|&it| world.inject(Fault::Reset(actor, it)));
        world.inject(Fault::End(actor, MachineState::Stopped));
    }
    world.wait(1000);
    world.inject(Fault::SetStoreBack(Some(backup)));
    for actor in holders {
        let ActorId::Node(address) = actor else { unreachable!() };
        world.processes.state_dirs.remove_map(address);
        world.processes.state_dirs.remove_tenancy(address);
        world.inject(Fault::Start(actor));
    }
    world.inject(Fault::Start(controller));
    world.wait(10_000);
    assert!(world.map().descends_from(world.store.map().unwrap()));

    world.inject(Fault::Start(heir));
    world.wait(15_000);
    assert_eq!(world.reached[probes::RarePath::OldPagesRefused as usize], 0, "a false proof");
    assert!(!world.map().stripes[0].halted);
    world.await_recovery().unwrap();
    world.audit().unwrap();
    world.workload.keys.iter().for_each(|key| world.check_history(key).unwrap());
}

fn put_back(world: &mut World, address: NodeAddress, tampering: Tampering) {
    (world.rolled_back, world.flipped) = (true, true);
    world.processes.state_dirs.tamper(address, tampering, &mut world.rng);
    world.processes.failures.note_spoilt_memory(address);
}

/// Puts the first lane's old files back under its owner, once that `is_paused`.
fn put_old_files_under_a_living_owner(tampering: Tampering, is_paused: bool) {
    let (mut world, key) = cluster_with_a_key(|it| it.keeps_lanes = true);
    let ActorId::Node(address) = world.holder(0) else { unreachable!() };
    world.inject(Fault::CopyStateDir(address));
    set(&mut world, &key, "new");
    if is_paused {
        world.inject(Fault::Pause(vec![ActorId::Node(address)], millis(220)));
    }
    put_back(&mut world, address, tampering);
    world.wait(if is_paused { 150 } else { 110 });
    assert_never_old(&mut world, &key, "new");
}

#[test]
fn old_files_that_are_put_back_under_a_paused_node_give_no_old_value() {
    put_old_files_under_a_living_owner(Tampering::OverwriteLanesWithCopy, true);
}

#[test]
fn old_files_that_are_put_back_under_a_running_node_are_found_at_its_next_tick() {
    put_old_files_under_a_living_owner(Tampering::OverwriteLanesWithCopy, false);
}

#[test]
fn old_pages_and_checksums_that_are_put_under_a_living_node_without_their_log_give_no_old_value() {
    for is_paused in [true, false] {
        put_old_files_under_a_living_owner(Tampering::OverwritePagesWithCopy, is_paused);
    }
}

/// Puts old files back under the running holder of `place`, once `new` is saved.
fn cluster_with_old_files(place: u8, tampering: Tampering) -> (World, String) {
    let (mut world, key) = cluster_with_a_key(|it| it.keeps_lanes = true);
    let ActorId::Node(address) = world.holder(place) else { unreachable!() };
    world.inject(Fault::CopyStateDir(address));
    set(&mut world, &key, "new");
    put_back(&mut world, address, tampering);
    (world, key)
}

/// The last checksum that has changed is then the same in the copy.
#[test]
fn old_pages_and_checksums_give_no_old_value_though_the_last_write_has_undone_another() {
    let (mut world, key) = cluster_with_a_key(|it| {
        it.keeps_lanes = true;
    });
    let (ActorId::Node(address), other) = (world.holder(0), format!("{{{key}}}other")) else {
        unreachable!()
    };
    let bytes = |letter: &str| letter.repeat(200);
    set(&mut world, &other, &bytes("a"));
    world.inject(Fault::CopyStateDir(address));
    set(&mut world, &key, "new");
    ["b", "a"].into_iter().for_each(|it| set(&mut world, &other, &bytes(it)));
    put_back(&mut world, address, Tampering::OverwritePagesWithCopy);
    assert_never_old(&mut world, &key, "new");
}

#[test]
fn old_files_under_a_running_owner_give_no_old_value_before_its_next_tick() {
    let (mut world, key) = cluster_with_old_files(0, Tampering::OverwriteLanesWithCopy);
    assert_never_old(&mut world, &key, "new");
}

/// Has `deed` done in the middle of a node's turn, after so many `readings` of its stopwatch.
fn intrude(world: &mut World, address: NodeAddress, readings: usize, deed: Box<dyn FnOnce()>) {
    let stopwatch = world.processes.nodes.get_mut(&address).unwrap().stopwatch.as_mut().unwrap();
    stopwatch.stop_stalling();
    stopwatch.intrusion = Some((readings, deed));
}

/// The pages are put back at each reading of the stopwatch in turn, so also after they have been verified.
#[test]
fn old_pages_that_are_put_back_in_the_middle_of_a_read_give_no_old_value() {
    const SCRIPT: &str = "for _ = 1, 50 do redis.call('GET', KEYS[1]) end \
        return redis.call('GET', KEYS[1])";
    for readings in 0..40 {
        let (mut world, key) = cluster_with_a_key(|it| {
            it.keeps_lanes = true;
        });
        let ActorId::Node(address) = world.holder(0) else { unreachable!() };
        let restorer = world.processes.state_dirs.page_restorer(address);
        set(&mut world, &key, "new");
        (world.rolled_back, world.flipped) = (true, true);
        world.processes.failures.note_spoilt_memory(address);

        let client = DirectClient::connect(&mut world, &key);
        intrude(&mut world, address, readings, restorer);
        assert_eq!(client.ask(&mut world, &["EVAL", SCRIPT, "1", &key]), "$3\r\nnew\r\n");
    }
}

/// Has a bit flip in the first lane, in the middle of the next long script. `choose_bit` is told at which bit the
/// text `marker` starts.
fn flip_during_next_script(world: &mut World, choose_bit: impl Fn(usize) -> usize) {
    let ActorId::Node(address) = world.holder(0) else { unreachable!() };
    world.flipped = true;
    world.processes.failures.note_spoilt_memory(address);
    let flipper = world.processes.state_dirs.page_flipper(address, b"marker", choose_bit);
    let stopwatch = world.processes.nodes.get_mut(&address).unwrap().stopwatch.as_mut().unwrap();
    stopwatch.stop_stalling();
    stopwatch.intrusion = Some((100, flipper));
}

#[test]
fn a_bit_that_flips_in_a_compressed_value_during_a_request_gives_no_wrong_value() {
    const SCRIPT: &str = "for _ = 1, 200 do redis.call('GET', KEYS[1]) end \
        return redis.call('GET', KEYS[1])";
    let value = "marker".repeat(50);
    for bits_before in 1..=16 {
        let (mut world, key) = cluster_with_a_key(|it| {
            it.keeps_lanes = true;
            it.compression = CompressionMode::Fast;
        });
        set(&mut world, &key, &value);
        let client = DirectClient::connect(&mut world, &key);
        flip_during_next_script(&mut world, |marker| marker - bits_before);
        let reply = client.ask(&mut world, &["EVAL", SCRIPT, "1", &key]);
        let right = format!("$300\r\n{value}\r\n");
        assert!(reply == right || reply.starts_with("-TRYAGAIN"), "{reply}");
        assert_eq!(client.ask(&mut world, &["GET", &key]), right);
    }
}

/// Flips a bit in the lane of a hash with one field, once a script that copies the field has verified its
/// page. Checks that no wrong value is shown or kept, and returns the owner's panic, if it had one.
fn flip_a_bit_in_a_hash(choose_bit: impl Fn(usize) -> usize, is_in_place: bool) -> Option<String> {
    const SCRIPT: &str = "for _ = 1, 200 do redis.call('HGET', KEYS[1], 'marker') end \
        local value = redis.call('HGET', KEYS[1], 'marker') \
        redis.call('HSET', KEYS[1], 'copy', value) return value";
    const VALUE: &str = "$5\r\nvalue\r\n";
    let (mut world, key) = cluster_with_a_key(|it| {
        it.keeps_lanes = true;
    });
    let key = format!("{{{key}}}hash");
    let client = DirectClient::connect(&mut world, &key);
    assert_eq!(client.ask(&mut world, &["HSET", &key, "marker", "value"]), ":1\r\n");
    flip_during_next_script(&mut world, choose_bit);
    probes::avoid_shortcuts(is_in_place);

    let outcome = catch_panic(|| client.ask(&mut world, &["EVAL", SCRIPT, "1", &key]));
    match &outcome {
        Ok(reply) => assert_eq!(reply, VALUE),
        Err(_) => {
            world.inject(Fault::End(client.owner, MachineState::Stopped));
            world.inject(Fault::Start(client.owner));
            world.wait(2000);
        }
    }
    let copy = if outcome.is_ok() { VALUE } else { "$-1\r\n" };
    let client = DirectClient::connect(&mut world, &key);
    let fields = client.ask(&mut world, &["HMGET", &key, "marker", "copy"]);
    assert_eq!(fields, format!("*2\r\n{VALUE}{copy}"));
    outcome.err()
}

#[test]
fn a_bit_that_flips_in_a_page_that_is_being_parsed_is_neither_shown_nor_kept() {
    for bits_before in 1..=32 {
        flip_a_bit_in_a_hash(|marker| marker - bits_before, true);
    }
}

#[test]
fn a_page_that_changes_after_a_small_request_has_verified_it_stops_no_node() {
    for bits_before in 1..=32 {
        assert_eq!(flip_a_bit_in_a_hash(|marker| marker - bits_before, false), None);
    }
}

/// Some of these bits make the parser panic, which a real node contains.
#[test]
fn a_hash_that_changes_after_a_large_request_has_verified_it_fails_no_request() {
    containment::set_enabled(true);
    for bits_before in 1..=32 {
        assert_eq!(flip_a_bit_in_a_hash(|marker| marker - bits_before, true), None);
    }
}

/// The bit makes a bucket of the index link to itself.
#[test]
fn a_large_request_does_not_follow_a_changed_link_for_ever() {
    assert_eq!(flip_a_bit_in_a_hash(|_| 905, true), None);
}

/// The read sees a write that cannot be saved, and so runs a second time, as of before that write.
#[test]
fn old_pages_that_are_put_back_in_the_middle_of_a_look_back_give_no_old_value() {
    const SCRIPT: &str = "for _ = 1, 16 do redis.call('GET', KEYS[1]) end \
        return redis.call('GET', KEYS[1])";
    for readings in 0..160 {
        let (mut world, key) = cluster_with_a_key(|it| {
            it.keeps_lanes = true;
        });
        let owner @ ActorId::Node(address) = world.holder(0) else { unreachable!() };
        let restorer = world.processes.state_dirs.page_restorer(address);
        set(&mut world, &key, "new");
        (world.rolled_back, world.flipped) = (true, true);
        world.processes.failures.note_spoilt_memory(address);

        let [writer, reader] = [(); 2].map(|()| DirectClient::connect(&mut world, &key));
        world.inject(Fault::Stall(vec![owner], vec![world.holder(4)], millis(100)));
        writer.send_and_forget(&mut world, &["SET", &key, "now"]);
        world.wait(10);
        intrude(&mut world, address, readings, restorer);
        let reply = reader.ask(&mut world, &["EVAL", SCRIPT, "1", &key]);
        assert!(["$3\r\nnew\r\n", "$3\r\nnow\r\n"].contains(&&*reply), "{reply}");
    }
}

/// A cluster whose key is `2`, and what puts back an old log of the holder of `place`. Just where the next
/// delta will be, that log has one that turns the value `from` into `1`, with the right checksum.
/// The copy begins at byte `start`.
fn cluster_with_an_old_log(
    place: u8,
    from: &str,
    start: usize,
) -> (World, String, Box<dyn FnOnce()>) {
    let (mut world, key) = cluster_with_a_key(|it| {
        it.keeps_lanes = true;
    });
    let ActorId::Node(address) = world.holder(place) else { unreachable!() };
    [from, "1"].into_iter().for_each(|it| set(&mut world, &key, it));
    let restorer = world.processes.state_dirs.log_restorer(address, start);
    set(&mut world, &key, "2");
    (world.rolled_back, world.flipped) = (true, true);
    world.processes.failures.note_spoilt_memory(address);
    (world, key, restorer)
}

/// Restarts `actor` if it has stopped at a delta. Any other panic fails the test.
fn restart_if_stopped<T>(world: &mut World, actor: ActorId, outcome: &Result<T, String>) {
    if let Err(panic) = outcome {
        assert!(panic.contains("a delta has changed in the log"), "{panic}");
        world.inject(Fault::End(actor, MachineState::Stopped));
        world.inject(Fault::Start(actor));
    }
}

fn assert_is_2_or_4(reply: &str) {
    assert!(["$1\r\n2\r\n", "$1\r\n4\r\n"].contains(&reply), "{reply:?}");
}

fn read_at_last(world: &mut World, key: &str) -> String {
    world.wait(5000);
    DirectClient::connect(world, key).ask(world, &["GET", key])
}

/// After `delay_ms`, puts an old log under an owner that has an unsaved write, and reads. Returns the owner's
/// panic, if it had one.
fn look_back_through_an_old_log(delay_ms: u64, start: usize) -> Option<String> {
    let (mut world, key, restorer) = cluster_with_an_old_log(0, "4", start);
    world.wait(delay_ms);
    let [writer, reader] = [(); 2].map(|()| DirectClient::connect(&mut world, &key));
    world.inject(Fault::Stall(vec![reader.owner], vec![world.holder(4)], millis(100)));
    writer.send_and_forget(&mut world, &["SET", &key, "4"]);
    world.wait(10);
    restorer();
    let outcome = catch_panic(|| reader.ask(&mut world, &["GET", &key]));
    // An owner that has noticed the old log gives its lane up, and an heir may be named within the read's wait.
    let is_refusal = |it: &&String| it.starts_with("-TRYAGAIN") || it.starts_with("-MOVED");
    outcome.iter().filter(|it| !is_refusal(it)).for_each(|it| assert_is_2_or_4(it));
    restart_if_stopped(&mut world, reader.owner, &outcome);
    assert_is_2_or_4(&read_at_last(&mut world, &key));
    outcome.err()
}

#[test]
fn a_read_does_not_look_back_through_a_delta_of_an_old_log() {
    for delay_ms in (0..100).step_by(10) {
        assert_eq!(look_back_through_an_old_log(delay_ms, 0), None);
        assert_eq!(look_back_through_an_old_log(delay_ms, LOG_HEADER_BYTES), None);
    }
}

#[test]
fn a_log_that_changes_under_a_look_back_stops_no_node() {
    assert_eq!(look_back_through_an_old_log(50, LOG_HEADER_BYTES), None);
}

/// Enough crash points for a small write at its owner and at its first parity.
const POINTS_IN_A_WRITE: usize = 32;

/// The log is put back at each of the write's crash points in turn, so also while the parity applies it.
/// The heir then has no other parity, so it may refuse the key. Returns whether the parity ever stopped as it
/// applied the delta, which it takes from its log if the delta `is_large`.
fn put_an_old_log_under_a_parity_in_a_write(is_large: bool) -> bool {
    let mut has_hit_the_delta = false;
    for (point, delay_ms) in (0..POINTS_IN_A_WRITE).flat_map(|point| [(point, 0), (point, 50)]) {
        let (mut world, key, restorer) = cluster_with_an_old_log(PARITIES[0], "2", 0);
        world.wait(delay_ms);
        let (parity, writer) = (world.holder(PARITIES[0]), DirectClient::connect(&mut world, &key));
        let (mut points, mut restorer) = (0.., Some(restorer));
        probes::set_crash_hook(Some(Box::new(move || {
            restorer.take_if(|_| points.next() == Some(point)).into_iter().for_each(|it| it());
        })));
        let write = || writer.ask_briefly(&mut world, &["SET", &key, "4"], millis(8));
        probes::avoid_shortcuts(is_large);
        let outcome = catch_panic(write);
        probes::avoid_shortcuts(false);
        probes::set_crash_hook(None);
        has_hit_the_delta |= outcome.is_err();
        restart_if_stopped(&mut world, parity, &outcome);
        world.kill(&[0, PARITIES[1]]);
        for _ in 0..40 {
            let read = || {
                DirectClient::connect(&mut world, &key).ask_briefly(
                    &mut world,
                    &["GET", &key],
                    millis(10),
                )
            };
            let reply = catch_panic(read);
            restart_if_stopped(&mut world, parity, &reply);
            if let Some(reply) = reply.ok().filter(|it| it.starts_with('$')) {
                assert_is_2_or_4(&reply);
                assert!(outcome != Ok("+OK\r\n".into()) || reply.contains('4'), "a write is lost");
            }
        }
    }
    has_hit_the_delta
}

#[test]
fn a_parity_gives_an_heir_no_delta_of_an_old_log() {
    assert!(put_an_old_log_under_a_parity_in_a_write(true));
}

#[test]
fn an_old_log_stops_no_parity_that_is_applying_a_small_delta() {
    assert!(!put_an_old_log_under_a_parity_in_a_write(false));
}

/// The old page and its old checksum would be decoded together.
#[test]
fn old_pages_and_checksums_under_a_parity_give_an_heir_no_old_value() {
    for place in PARITIES {
        let (mut world, key) = cluster_with_old_files(place, Tampering::OverwritePagesWithCopy);
        world.kill(&[0]);
        assert_never_old(&mut world, &key, "new");
    }
}

#[test]
fn a_parity_that_finds_old_checksums_in_its_file_is_scrubbed_before_it_is_needed() {
    let (mut world, key) = cluster_with_old_files(4, Tampering::OverwritePagesWithCopy);
    world.wait(4000);
    world.kill(&[0, 5]);
    assert_never_old(&mut world, &key, "new");
}

/// The slow scrub would take far longer over so many pages.
fn put_old_pages_under_a_large_parity(meanwhile: impl FnOnce(&mut World, NodeAddress)) {
    let (mut world, _) = cluster_with_a_key(|it| {
        it.keeps_lanes = true;
        it.compression = CompressionMode::None;
    });
    let ActorId::Node(address) = world.holder(4) else { unreachable!() };
    DirectClient::fill_every_lane(&mut world, 600, &"a".repeat(50));
    world.wait(400);
    world.inject(Fault::CopyStateDir(address));
    DirectClient::fill_every_lane(&mut world, 600, &"b".repeat(50));
    world.wait(400);
    put_back(&mut world, address, Tampering::OverwritePagesWithCopy);
    meanwhile(&mut world, address);
    world.wait(8000);
    world.kill(&[0, 5]);
    world.wait(8000);
    assert_eq!(world.processes.controllers[&0].controller.status().damaged_slots, []);
    world.await_recovery().unwrap();
}

#[test]
fn a_large_parity_that_finds_old_checksums_in_its_file_is_scrubbed_at_full_speed() {
    put_old_pages_under_a_large_parity(|_, _| ());
}

#[test]
fn a_parity_that_is_restarted_during_its_hurried_scrub_begins_it_again() {
    put_old_pages_under_a_large_parity(|world, address| {
        let deadline = world.network.now + millis(8000);
        while world.processes.nodes.get_mut(&address).unwrap().node.stats().scrub_pending_bytes == 0
        {
            assert!(world.network.now < deadline, "no scrub is hurried");
            world.wait(5);
        }
        world.inject(Fault::End(ActorId::Node(address), MachineState::Stopped));
        world.inject(Fault::Start(ActorId::Node(address)));
    });
}

/// The write makes the parity mend its file of checksums, after which a start would see no damage.
#[test]
fn a_parity_that_is_restarted_as_soon_as_it_has_mended_its_checksums_hurries_its_scrub() {
    put_old_pages_under_a_large_parity(|world, address| {
        DirectClient::fill_every_lane(world, 1, "c");
        world.wait(5);
        world.inject(Fault::End(ActorId::Node(address), MachineState::Stopped));
        world.inject(Fault::Start(ActorId::Node(address)));
    });
}

#[test]
fn a_parity_hurries_its_scrub_with_no_controller() {
    put_old_pages_under_a_large_parity(|world, _| {
        world.inject(Fault::End(ActorId::Controller(0), MachineState::Stopped));
        DirectClient::fill_every_lane(world, 1, "c");
        world.wait(8000);
        let ActorId::Node(address) = world.holder(4) else { unreachable!() };
        let stats = world.processes.nodes.get_mut(&address).unwrap().node.stats();
        assert!(stats.damaged_parity_pages > 0 && stats.scrub_pending_bytes == 0);
        world.inject(Fault::Start(ActorId::Controller(0)));
    });
}

#[test]
fn a_parity_that_is_replaced_during_its_hurried_scrub_goes_on_when_it_is_back() {
    put_old_pages_under_a_large_parity(|world, address| {
        world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 }).unwrap();
        DirectClient::fill_every_lane(world, 1, "c");
        world.wait(2000);
        world.inject(Fault::Pause(vec![ActorId::Node(address)], millis(3000)));
        world.wait(2900);
        assert_ne!(world.holder(4), ActorId::Node(address));
        world.wait(3000);
        assert_eq!(world.holder(4), ActorId::Node(address));
        world.repeat_admin_request(&AdminRequest::SetRepairRate { bytes_per_s: 1 << 30 }).unwrap();
    });
}

#[test]
fn old_pages_and_checksums_that_an_owner_has_noticed_are_not_believed_after_its_restart() {
    let (mut world, key) = cluster_with_old_files(0, Tampering::OverwritePagesWithCopy);
    let owner = world.holder(0);
    world.inject(Fault::Pause(PARITIES.map(|it| world.holder(it)).to_vec(), millis(3000)));
    world.wait(2900);
    world.inject(Fault::End(owner, MachineState::Stopped));
    world.inject(Fault::Start(owner));
    world.wait(1000);
    assert_never_old(&mut world, &key, "new");
}
