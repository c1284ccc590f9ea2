//! Which lanes have been moving, as the controllers' logs tell it. A halt can end a move before any
//! status has shown it.

use std::collections::BTreeMap;

use anyhow::Result;

use crate::{LaneJson, ProcessId, SlotSet, StatusJson, TestCluster};

/// Has a controller log each move. Clusters whose links can be broken run with it.
pub(crate) const LOG_FILTER: &str = "info,stripewell_controller::change_logger=debug";

/// Knows of every planned move that has been under way since it began.
pub struct MoveWatch {
    /// How many moves each controller had logged.
    logged: Vec<usize>,
    status: StatusJson,
}

impl MoveWatch {
    /// Begins to watch. No controller may be restarted from now on.
    pub fn begin(cluster: &TestCluster) -> Result<Self> {
        let logged = logged_moves(cluster).map(|moves| moves.len()).collect();
        Ok(Self { logged, status: cluster.statuses()? })
    }

    /// The slots of the lanes that have been moving, or those of their `whole_stripes`. A move that
    /// has lasted all along is known only by its stripe.
    pub fn slots(&self, cluster: &TestCluster, now: &StatusJson, whole_stripes: bool) -> SlotSet {
        let moves = self.moves(cluster);
        let mut slots = Vec::new();
        for (id, (was, is)) in self.status.stripes.iter().zip(&now.stripes).enumerate() {
            for (place, lane) in is.places.iter().enumerate() {
                let is_it =
                    |it: &LoggedMove| it.stripe == id && (whole_stripes || it.place == place);
                if moves.iter().any(is_it) || was.moving && is.moving {
                    slots.extend(lane.iter().flat_map(LaneJson::slot_ranges));
                }
            }
        }
        SlotSet(slots)
    }

    /// The slots of the lanes whose latest move has left them with one of these nodes.
    pub fn slots_left_with(&self, cluster: &TestCluster, addresses: &[String]) -> SlotSet {
        let ends = self
            .moves(cluster)
            .into_iter()
            .filter_map(|it| Some(((it.stripe, it.place), it.holder?)));
        let latest = BTreeMap::from_iter(ends).into_iter().filter(|(_, it)| addresses.contains(it));
        let lanes =
            latest.flat_map(|((stripe, place), _)| &self.status.stripes[stripe].places[place]);
        SlotSet(lanes.flat_map(LaneJson::slot_ranges).collect())
    }

    fn moves(&self, cluster: &TestCluster) -> Vec<LoggedMove> {
        let logs = logged_moves(cluster).zip(&self.logged);
        logs.flat_map(|(moves, &old)| moves.into_iter().skip(old)).collect()
    }
}

struct LoggedMove {
    stripe: usize,
    place: usize,
    /// Who has the lane, if the move has ended.
    holder: Option<String>,
}

/// For each controller, each move that it has seen begin or end.
fn logged_moves(cluster: &TestCluster) -> impl Iterator<Item = Vec<LoggedMove>> {
    let lane = |line: &str| {
        let (stripe, rest) = line.split_once("the move of lane ")?.1.split_once('.')?;
        let holder = rest.split_once("it is with ").map(|(_, it)| it.trim().to_owned());
        let place = rest.split(' ').next()?.parse().ok()?;
        Some(LoggedMove { stripe: stripe.parse().ok()?, place, holder })
    };
    (0..cluster.plan().controllers()).map(move |index| {
        let log = cluster.supervised(ProcessId::Controller(index)).process().log();
        log.lines().filter_map(lane).collect()
    })
}
