//! Fills a cluster until it refuses writes, with keys that no client uses.

use std::collections::BTreeMap;

use resp::encode_request;
use tracing::info;

use crate::actor::{ActorId, NodeAddress, PortKind};
use crate::checks::Violation;
use crate::time::millis;
use crate::world::World;

const VALUE_BYTES: usize = 200;
/// The cluster counts as full after this many rounds in which no lane has taken a write.
const REFUSED_ROUNDS: usize = 3;

impl World {
    /// Writes to every data lane in turn, so that each goes on growing for as long as its own nodes allow.
    pub fn fill_with_ballast(&mut self) -> Result<(), Violation> {
        let map = self.map();
        let mut tags = BTreeMap::new();
        let lane_count: usize = map.stripes.iter().map(|stripe| usize::from(stripe.code.k)).sum();
        for tag in (0..).map(|number| format!("{{ballast{number}}}")) {
            tags.entry(map.lane_of(commands::slot_of(tag.as_bytes()))).or_insert(tag);
            if tags.len() == lane_count {
                break;
            }
        }
        let writers = Vec::from_iter(tags.into_iter().map(|(lane, tag)| {
            let owner = ActorId::Node(NodeAddress::of(map.owner(lane).node, &map));
            (self.network.dial(ActorId::Nemesis, owner, PortKind::Client), tag)
        }));

        let round_time = 6 * self.scenario.network.latency + millis(10);
        let (mut round, mut refused_rounds) = (0, 0);
        while refused_rounds < REFUSED_ROUNDS {
            self.run_until(self.network.now + round_time)?;
            let mut replies = Vec::new();
            for (socket, tag) in &writers {
                self.network.read(*socket, &mut replies);
                let (key, value) = (format!("{tag}{round}"), self.rng.letters(VALUE_BYTES));
                let mut request = Vec::new();
                encode_request(&mut request, &[b"SET", key.as_bytes(), &value]);
                self.network.write(*socket, &request);
            }
            let is_refused = !String::from_utf8_lossy(&replies).contains("+OK");
            refused_rounds = if is_refused { refused_rounds + 1 } else { 0 };
            round += 1;
        }
        info!("the cluster is full after {round} rounds of writes");
        writers.into_iter().for_each(|(socket, _)| self.network.close(socket));
        Ok(())
    }
}
