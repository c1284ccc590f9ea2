//! How far a change of the code or of the number of stripes has got.

use cluster::{ClusterMap, ErasureCode, HashSlot};
use serde::{Deserialize, Serialize};

/// This many setbacks in a row are more than a failure or two explain.
const WORRYING_SETBACKS: u32 = 4;

/// The state of a [reshape](cluster::ReshapeJob).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReshapeStatus {
    /// The code that every stripe is to have.
    pub code: ErasureCode,
    /// About how many stripes there are to be.
    pub stripes: u16,
    /// How many slots have yet to get their new stripes.
    pub slots_left: u32,
    /// Why the work is held up, if it is.
    pub obstacle: Option<String>,
}

impl ReshapeStatus {
    pub(crate) fn of(map: &ClusterMap) -> Option<Self> {
        let job = map.settings.reshape?;
        let setback = if job.lacks_room {
            Some("some nodes have no room for a copy of their lanes: add nodes")
        } else {
            (job.setbacks >= WORRYING_SETBACKS)
                .then_some("its copies keep failing: see the nodes' logs")
        };
        Some(Self {
            code: map.code,
            stripes: job.stripes,
            slots_left: map.outdated_stripes().iter().map(|&(_, slots)| slots).sum(),
            obstacle: map.reshape_obstacle().or(setback).map(str::to_owned),
        })
    }

    /// One line on the goal and the progress.
    pub fn describe(&self) -> String {
        let all = u32::from(HashSlot::COUNT);
        let percent = 100 * all.saturating_sub(self.slots_left) / all;
        format!("to about {} stripes at {}: {percent}% done", self.stripes, self.code)
    }

    pub(crate) fn warning(&self) -> Option<String> {
        Some(format!("The reshape is held up, because {}.", self.obstacle.as_ref()?))
    }
}
