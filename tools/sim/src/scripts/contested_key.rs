//! A key that is read and written at every node while the cluster is split.

use std::collections::BTreeSet;

use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::world::World;

pub struct ContestedKey {
    name: String,
    /// The last value that a node has acknowledged, and those of writes that were neither acknowledged nor refused.
    possible: Vec<String>,
}

impl ContestedKey {
    /// Saves a first value in a data lane of the first stripe.
    pub fn new(world: &mut World, place: u8) -> Self {
        let key = Self { name: world.key_at(place), possible: vec!["first".into()] };
        DirectClient::connect(world, &key.name).fill(world, 1, |_| key.name.clone(), "first");
        key
    }

    /// Sends a write to every running node, and then a read. At most one node may save its write, and none
    /// may then show another value. Returns the node that saved.
    #[track_caller]
    pub fn contest(&mut self, world: &mut World) -> Option<ActorId> {
        let began_ms = world.network.now.as_millis();
        let value_at = |node: ActorId| format!("{node:?}@{began_ms}");
        let writes = ask_every_node(world, |node| format!("SET {} {}", self.name, value_at(node)));
        let savers = writes.iter().filter(|(_, reply)| reply == "+OK\r\n");
        let savers = BTreeSet::from_iter(savers.map(|&(node, _)| node));
        assert!(savers.len() <= 1, "both sides save: {savers:?}");
        let saver = savers.first().copied();
        if let Some(node) = saver {
            self.possible = vec![value_at(node)];
        } else {
            let is_open = |reply: &str| reply.is_empty() || reply.starts_with("-UNCERTAIN");
            let open = writes.iter().filter(|(_, reply)| is_open(reply));
            self.possible.extend(open.map(|&(node, _)| value_at(node)));
        }
        for (node, reply) in ask_every_node(world, |_| format!("GET {}", self.name)) {
            let is_stale = reply.starts_with('$') && !self.may_read(&reply);
            assert!(!is_stale, "{node:?} gives a stale read: {reply:?}");
        }
        saver
    }

    #[track_caller]
    pub fn assert_is_kept(&self, world: &mut World) {
        let reply = DirectClient::connect(world, &self.name).ask(world, &["GET", &self.name]);
        assert!(self.may_read(&reply), "the write is lost: {reply:?}");
    }

    fn may_read(&self, reply: &str) -> bool {
        self.possible.iter().any(|value| reply == format!("${}\r\n{value}\r\n", value.len()))
    }
}

/// Sends each running node its `request`, and returns what each has answered within half a second.
fn ask_every_node(
    world: &mut World,
    request: impl Fn(ActorId) -> String,
) -> Vec<(ActorId, String)> {
    let nodes = Vec::from_iter(world.processes.nodes.keys().copied().map(ActorId::Node));
    let clients = Vec::from_iter(nodes.into_iter().map(|it| DirectClient::connect_to(world, it)));
    for client in &clients {
        client.send_and_forget(world, &Vec::from_iter(request(client.owner).split(' ')));
    }
    world.wait(500);
    clients.into_iter().map(|client| (client.owner, client.take_replies(world))).collect()
}

impl World {
    /// Contests the `key` in a split that ends within 10 s. The cluster must then heal, with the last saved
    /// value. Returns the node that saved a write in the split.
    #[track_caller]
    pub fn judge_split(&mut self, mut key: ContestedKey) -> Option<ActorId> {
        assert!(!self.network.is_clear(), "the split is over already");
        let saver = key.contest(self);
        self.wait(15_000);
        self.assert_has_healed();
        key.assert_is_kept(self);
        saver
    }
}
