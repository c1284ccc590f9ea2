//! How the map changes, and how a holder of it knows that a change is its own map's future.
//!
//! A store that is restored from an old copy could give one version number two meanings. So a
//! controller that did not write the previous version starts a new run of numbers, from its Unix
//! time in microseconds, and the map lists the runs that led to it.
#![allow(unused_variables, dead_code)]

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Map, Member, NodeId, Settings, Stripe, StripeId, Version};

/// The versions that led to a map, as runs of consecutive numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct History {
    runs: Vec<(Version, Version)>,
}

impl History {
    /// The history of a new map.
    pub fn starting_at(version: Version) -> Self {
        Self { runs: vec![(version, version)] }
    }

    /// The map's own version.
    pub fn latest(&self) -> Version {
        self.runs.last().expect("a history is never empty").1
    }

    /// Whether the map is at `version`, or has been.
    pub fn includes(&self, version: Version) -> bool {
        let run = self.runs.partition_point(|&(_, last)| last < version);
        self.runs.get(run).is_some_and(|&(first, _)| first <= version)
    }
}

/// One step from a version of the map to the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    /// The cluster.
    pub cluster: ClusterId,
    /// The version that it applies to.
    pub from: Version,
    /// The version that it makes.
    pub to: Version,
    /// New settings.
    pub settings: Option<Settings>,
    /// Members that are added, altered or dropped.
    pub members: Vec<(NodeId, Option<Member>)>,
    /// Stripes that are altered.
    pub stripes: Vec<(StripeId, Stripe)>,
}

/// What brings a map up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Update {
    /// The steps, in order. Those already taken are passed over.
    Changes(Vec<Change>),
    /// The whole map, for one who is too far behind.
    Whole(Arc<Map>),
}

/// Why an update was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// It is of another cluster.
    #[error("the map is of another cluster")]
    OtherCluster,
    /// It does not follow from the map at hand.
    #[error("the map does not follow from this one")]
    Unrelated,
    /// It breaks the map's own rules.
    #[error("the map is malformed")]
    Malformed,
}

/// A map that only ever moves forward, with its latest changes for those who are behind.
#[derive(Debug, Default)]
pub struct MapLog {}

impl MapLog {
    /// The map, once there is one.
    pub fn map(&self) -> Option<&Arc<Map>> {
        todo!()
    }

    /// Takes an update, and tells whether the map moved. Old news is not an error.
    pub fn apply(&mut self, update: Update) -> Result<bool, Rejection> {
        todo!()
    }

    /// What a holder of `version` lacks, if this map is its future.
    pub fn update_from(&self, version: Option<Version>) -> Option<Update> {
        todo!()
    }
}
