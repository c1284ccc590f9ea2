//! Planted panics in commands and in maintenance cost no node, and one in the stripe protocol does.

use super::cluster;
use crate::direct_client::DirectClient;
use crate::run::catch_panic;
use crate::world::World;

const REFUSAL: &str = "-ERR the request met a bug";

/// A cluster under load whose nodes contain panics, as real ones do, and a hash tag of its first lane.
fn cluster_with_panics() -> (World, String) {
    let world = cluster("3+2", 7, |_| {});
    containment::set_enabled(true);
    probes::plant_panics(true);
    let tag = format!("{{{}}}", world.key_at(0));
    (world, tag)
}

fn call(world: &mut World, tag: &str, line: &str) -> String {
    let line = line.replace("{}", tag);
    let client = DirectClient::connect(world, tag);
    client.ask(world, &Vec::from_iter(line.split(' '))).trim_end().to_owned()
}

fn has_warning(world: &mut World, text: &str) -> bool {
    world.wait(2500);
    world.ask_status().warnings.iter().any(|warning| warning.contains(text))
}

#[test]
fn a_request_that_panics_is_rolled_back_however_often_it_is_repeated() {
    let (mut world, tag) = cluster_with_panics();
    let version = world.map().version();
    assert_eq!(call(&mut world, &tag, "SET {}kept old"), "+OK");
    for round in 0..20 {
        let value = "new".repeat(round + 1);
        let writes = format!("MSET {{}}kept {value} {{}}added {value} {{}}panic:transaction 1");
        assert!(call(&mut world, &tag, &writes).starts_with(REFUSAL));
        assert_eq!(call(&mut world, &tag, &format!("SET {{}}round{round} {value}")), "+OK");
    }
    assert!(has_warning(&mut world, "Bugs have stopped"));
    assert_eq!(world.map().version(), version, "no node has ended");

    // The heir's lane is decoded from the parities, which have seen none of the rolled-back changes.
    world.kill(&[0]);
    world.await_recovery().unwrap();
    assert!(call(&mut world, &tag, "GET {}panic:transaction").starts_with(REFUSAL));
    assert_eq!(call(&mut world, &tag, "GET {}kept"), "$3\r\nold");
    assert_eq!(call(&mut world, &tag, "EXISTS {}added"), ":0");
    world.assert_heals();
}

#[test]
fn a_panic_between_slices_ends_one_connection_and_leaves_no_lock() {
    let (mut world, tag) = cluster_with_panics();
    let members = String::from_iter((0..50).map(|it| format!(" {it} p{it}")));
    assert_eq!(call(&mut world, &tag, &format!("ZADD {{}}board{members}")), ":50");
    let reply = call(&mut world, &tag, "ZUNIONSTORE {}panic:slice 1 {}board");
    assert!(reply.starts_with("-UNCERTAIN the request met a bug"), "{reply}");
    assert_eq!(call(&mut world, &tag, "ZADD {}board 0 late"), ":1");
    assert_eq!(call(&mut world, &tag, "EXISTS {}panic:slice"), ":0");
    world.assert_heals();
}

#[test]
fn a_panic_in_maintenance_follows_its_lane_to_an_heir_and_ends_neither_node() {
    const WARNING: &str = "A bug stops the maintenance of slots";
    let (mut world, tag) = cluster_with_panics();
    let version = world.map().version();
    assert_eq!(call(&mut world, &tag, "SET {}kept old"), "+OK");
    assert_eq!(call(&mut world, &tag, "SET {}panic:maintenance 1 PX 50"), "+OK");
    assert!(has_warning(&mut world, WARNING));
    assert_eq!(world.map().version(), version, "no node has ended");

    world.kill(&[0]);
    world.await_recovery().unwrap();
    assert!(has_warning(&mut world, WARNING));
    assert_eq!(call(&mut world, &tag, "APPEND {}kept er"), ":5");

    assert_eq!(call(&mut world, &tag, "DEL {}panic:maintenance"), ":0");
    world.wait(5000);
    assert!(!has_warning(&mut world, WARNING));
    world.assert_heals();
}

#[test]
fn a_panic_in_the_stripe_protocol_is_not_contained() {
    let (mut world, tag) = cluster_with_panics();
    let outcome = catch_panic(|| call(&mut world, &tag, "SET {}panic:stripe 1"));
    assert!(outcome.unwrap_err().contains("panic:stripe is planted"));
}
