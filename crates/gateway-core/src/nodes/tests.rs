//! Two users of one thread, against a scripted node.

use super::*;
use crate::tasks::Executor;
use crate::{Dividing, GatewaySettings};

const NODE: &str = "node:1";
const UNIX_US: u64 = 1 << 50;

/// The node knows the logins of the users `bank` and `shop`.
fn start() -> (Rc<Nodes>, [Rc<LinkPool>; 2]) {
    let settings = GatewaySettings {
        seeds: vec![NODE.into()],
        buffer_bytes: 1 << 20,
        files: usize::MAX,
        divide: Dividing::Nothing,
        announced: None,
    };
    let nodes = Nodes::start(Gateway::new(settings, [1; 16]).into(), [2; 16], MonoTime(0));
    let pools = ["bank", "shop"].map(|user| {
        let pool = nodes.pool_of(Identity { login: vec![user.into(); 2], uses_resp3: false });
        pool.last_check.replace(Some((MonoTime(0), Ok(()))));
        pool
    });
    (nodes, pools)
}

/// Plays a node that refuses `shop`, and has given every slot to `heir`. Returns how many logins it has refused.
fn read_map_as(pool: &Rc<LinkPool>, heir: &str, nodes: &Rc<Nodes>, tasks: &mut Executor) -> usize {
    nodes.refresh_in_background(pool, Duration::ZERO);
    play_node(100, heir, false, nodes, tasks)
}

/// The same for so many milliseconds. It answers no client's request.
fn play_node(ms: u32, heir: &str, is_busy: bool, nodes: &Rc<Nodes>, tasks: &mut Executor) -> usize {
    let mut refusals = 0;
    for _ in 0..ms {
        nodes.clock.advance_to(nodes.clock.now() + Duration::from_millis(1));
        tasks.run();
        let sockets = BTreeMap::from_iter(nodes.sockets.by_id.borrow().clone());
        for socket in sockets.values() {
            socket.handle_open(None);
            let mut sent = String::new();
            socket.write_with(|bytes| {
                sent.push_str(str::from_utf8(bytes).unwrap());
                bytes.len()
            });
            socket.handle_flushed();
            let reply = if sent.contains("shop") {
                refusals += 1;
                "-WRONGPASS invalid username-password pair\r\n".into()
            } else if sent.contains("AUTH") {
                "+OK\r\n".repeat(3)
            } else if sent.contains("BUSY") {
                format!(":{}\r\n", u8::from(is_busy))
            } else if sent.contains("VERSION") && !sent.contains("SLOTS") {
                format!(":1\r\n:{UNIX_US}\r\n")
            } else if sent.contains("SLOTS") {
                let owner = format!("*2\r\n${}\r\n{heir}\r\n:1\r\n", heir.len());
                format!(":1\r\n*1\r\n*3\r\n:0\r\n:16383\r\n{owner}:{UNIX_US}\r\n")
            } else {
                continue;
            };
            socket.handle_bytes(reply.as_bytes(), nodes.clock.now());
        }
    }
    refusals
}

#[test]
fn a_client_whose_password_is_withdrawn_keeps_nobody_from_the_map() {
    let (nodes, [_bank, shop]) = start();
    let mut tasks = Executor::new(nodes.spawner.clone());
    for (heir, refusals) in [("first", 1), ("second", 0)] {
        assert_eq!(read_map_as(&shop, heir, &nodes, &mut tasks), refusals);
        assert_eq!(nodes.owner(HashSlot(0)), Some(join_address(heir, 1)));
    }
}

/// Each try of a login takes the scripted node a millisecond, and a reading has a hundred.
#[test]
fn many_withdrawn_passwords_delay_the_map_no_longer_than_one() {
    let (nodes, [_bank, shop]) = start();
    let mut tasks = Executor::new(nodes.spawner.clone());
    let _idle = Vec::from_iter((0..200).map(|number| {
        let login = vec![format!("a shop {number}").into(); 2];
        let pool = nodes.pool_of(Identity { login, uses_resp3: false });
        pool.last_check.replace(Some((MonoTime(0), Ok(()))));
        pool
    }));
    read_map_as(&shop, "heir", &nodes, &mut tasks);
    assert_eq!(nodes.owner(HashSlot(0)), Some(join_address("heir", 1)));
}

#[test]
fn a_shared_link_s_silence_is_no_sign_of_a_failure_if_its_node_is_only_busy() {
    for is_busy in [false, true] {
        let (nodes, [bank, _shop]) = start();
        let mut tasks = Executor::new(nodes.spawner.clone());
        read_map_as(&bank, "node", &nodes, &mut tasks);
        let link = nodes.shared_link(&NODE.into(), &bank);
        let _pending = link.send(|out| out.extend(frames::request(&["GET", "key"])), 1, None);
        play_node(2000, "node", is_busy, &nodes, &mut tasks);
        assert_eq!(nodes.overload.is_troubled(nodes.clock.now()), !is_busy);
    }
}

#[test]
fn one_user_s_floor_moves_no_ticket_of_another() {
    const LEAD_US: u64 = 140_000_000;
    let ((nodes, [bank, shop]), node) = (start(), Address::from(NODE));
    nodes.handle_time(format!(":{UNIX_US}\r\n").as_bytes());
    nodes.handle_refused_number(&node, &shop, UNIX_US + LEAD_US);
    assert_eq!(nodes.ticket_offset_at(&node, &shop), Some(UNIX_US + LEAD_US));
    assert_eq!(nodes.ticket_offset_at(&node, &bank), Some(UNIX_US));
}
