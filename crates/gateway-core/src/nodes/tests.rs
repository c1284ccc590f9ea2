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
    let mut refusals = 0;
    for _ in 0..100 {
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

#[test]
fn one_user_s_floor_moves_no_ticket_of_another() {
    const LEAD_US: u64 = 140_000_000;
    let ((nodes, [bank, shop]), node) = (start(), Address::from(NODE));
    nodes.handle_time(format!(":{UNIX_US}\r\n").as_bytes());
    nodes.handle_refused_number(&node, &shop, UNIX_US + LEAD_US);
    assert_eq!(nodes.ticket_offset_at(&node, &shop), Some(UNIX_US + LEAD_US));
    assert_eq!(nodes.ticket_offset_at(&node, &bank), Some(UNIX_US));
}
