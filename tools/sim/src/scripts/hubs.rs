//! Messages for every node of a large cluster, which go to other pods through a hub in each.

use super::unstarted_cluster;
use crate::actor::ActorId;
use crate::direct_client::DirectClient;
use crate::network::MachineState;
use crate::time::millis;
use crate::world::World;

const PODS: usize = 4;
const POD_NODES: usize = 36;

/// A subscriber at every node, and a publisher at the first.
struct Audience {
    world: World,
    nodes: Vec<ActorId>,
    subscribers: Vec<DirectClient>,
    publisher: DirectClient,
    published: usize,
}

/// A cluster with no clients, which is just large enough to use hubs.
pub(super) fn large_cluster() -> World {
    let mut world = unstarted_cluster("3+2", POD_NODES / 4, |it| {
        (it.layout.pods, it.layout.nodes_per_host, it.layout.stripes) = (PODS, 4, 32);
        it.has_relays = true;
    });
    world.bootstrap().unwrap();
    world.stop_clients().unwrap();
    world
}

impl Audience {
    fn new() -> Self {
        let mut world = large_cluster();
        let nodes = world.nodes_except(&[]);
        let subscribe = |&node: &ActorId| {
            let client = DirectClient::connect_to(&mut world, node);
            client.send_pipeline(&mut world, [vec!["SUBSCRIBE", "news"]].into_iter());
            client
        };
        let subscribers = Vec::from_iter(nodes.iter().map(subscribe));
        world.wait(1000);
        assert!(subscribers.iter().all(|it| it.take_replies(&mut world).contains("subscribe")));
        let publisher = DirectClient::connect_to(&mut world, nodes[0]);
        Self { world, nodes, subscribers, publisher, published: 0 }
    }

    /// Publishes every 20 ms, with no wait for the answers.
    fn publish(&mut self, count: usize) {
        for _ in 0..count {
            let request = vec!["PUBLISH".to_owned(), "news".into(), format!("#{}", self.published)];
            self.publisher.send_pipeline(&mut self.world, [request].into_iter());
            self.published += 1;
            self.world.wait(20);
        }
    }

    /// The nodes of other pods to which the publisher's node has a socket.
    fn far_peers(&self) -> Vec<ActorId> {
        let map = self.world.map();
        let pod_of = |node: ActorId| {
            let address = node.address(crate::actor::PortKind::Client);
            map.members.values().find(|it| it.profile.client_address == address).map(|it| it.pod)
        };
        let is_far = |node: &&ActorId| pod_of(**node) != pod_of(self.nodes[0]);
        let is_linked = |node: &&ActorId| self.world.network.are_connected(self.nodes[0], **node);
        self.nodes.iter().filter(is_far).filter(is_linked).copied().collect()
    }

    #[track_caller]
    fn assert_all_have_every_message(&mut self, but_at: &[ActorId]) {
        let answers = self.publisher.take_replies(&mut self.world);
        assert_eq!(answers.matches(':').count(), self.published, "{answers}");
        let expected = Vec::from_iter((0..self.published).map(|it| format!("#{it}")));
        for subscriber in self.subscribers.iter().filter(|it| !but_at.contains(&it.owner)) {
            let heard = subscriber.take_replies(&mut self.world);
            let heard = Vec::from_iter(heard.lines().filter(|line| line.starts_with('#')));
            assert_eq!(heard, expected, "at {:?}", subscriber.owner);
        }
    }
}

#[test]
fn a_message_for_every_node_takes_a_few_sockets_to_other_pods() {
    let mut audience = Audience::new();
    audience.publish(10);
    // A detour round a broken path would have been left by now.
    audience.world.wait(3000);
    audience.publish(10);
    audience.world.wait(100);
    audience.assert_all_have_every_message(&[]);
    // Its own hubs, and the nodes whose hub it is.
    let far_peers = audience.far_peers();
    assert!((PODS - 1..=4 * PODS).contains(&far_peers.len()), "{far_peers:?}");
    assert!(audience.world.ask_status().broken_links.is_empty());
}

#[test]
fn a_hub_that_ends_or_pauses_costs_the_other_subscribers_no_message() {
    for end in [Some(MachineState::Stopped), Some(MachineState::PoweredOff), None] {
        let mut audience = Audience::new();
        audience.publish(10);
        let hubs = audience.far_peers();
        // Two failures are all that the code bears.
        let struck = [hubs[0], hubs[hubs.len() - 1]];
        let until = audience.world.network.now + millis(1500);
        match end {
            Some(power) => audience.world.end_all(&struck, power),
            None => struck.iter().for_each(|&it| audience.world.network.scheduler.pause(it, until)),
        }
        audience.publish(100);
        audience.world.wait(2000);
        audience.assert_all_have_every_message(&struck);
    }
}

#[test]
fn links_that_have_left_a_stalled_hub_return_to_one_and_lose_no_message() {
    let mut audience = Audience::new();
    audience.publish(10);
    let (hubs, until) = (audience.far_peers(), audience.world.network.now + millis(1500));
    hubs.iter().for_each(|&it| audience.world.network.stall(audience.nodes[0], it, until));
    audience.publish(100);
    assert!(audience.far_peers().len() > POD_NODES, "no link has left its hub");
    for _ in 0..25 {
        audience.publish(1);
        audience.world.wait(1000);
    }
    audience.assert_all_have_every_message(&[]);
    let far_peers = audience.far_peers();
    assert!(far_peers.len() <= 5 * PODS, "{far_peers:?}");
}
