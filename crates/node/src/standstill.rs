//! What a node tells its clients while too few voters are left to [change the map](cluster::Standstill).
//!
//! It refuses the keys of the missing lanes, and writes to their stripes. Every answer still needs its lease.

use cluster::timeouts::CONTROLLER_IDLE_TIMEOUT;
use cluster::{ClusterMap, MonoTime};

use crate::lanes::LaneTable;

#[derive(Default)]
pub struct StandstillView {
    /// See [`cluster::Standstill::view_of`].
    view: Option<Box<ClusterMap>>,
    /// When that is forgotten, unless a controller repeats it.
    expires_at: MonoTime,
}

impl StandstillView {
    #[inline]
    pub fn map(&self) -> Option<&ClusterMap> {
        self.view.as_deref()
    }

    /// Takes a controller's latest word.
    pub fn update(&mut self, view: Option<ClusterMap>, lanes: &mut LaneTable, now: MonoTime) {
        self.view = view.map(Box::new);
        self.expires_at = now + CONTROLLER_IDLE_TIMEOUT;
        self.tell(lanes);
    }

    pub fn tick(&mut self, lanes: &mut LaneTable, now: MonoTime) {
        if self.expires_at <= now {
            self.end(lanes);
        }
    }

    pub fn end(&mut self, lanes: &mut LaneTable) {
        if self.view.take().is_some() {
            self.tell(lanes);
        }
    }

    fn tell(&self, lanes: &mut LaneTable) {
        for (id, lane) in lanes.data_lanes_mut() {
            lane.set_standstill(self.map().is_some_and(|view| view.stripe(id.stripe).halted));
        }
    }
}
