//! A copy of the map, with a bounded log of its latest changes.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, MapChange, MapVersion, UpdateError};

/// The log keeps no more changes than this.
const MAX_CHANGES: usize = 128;
/// The changes in the log, apart from the latest, list no more stripes and members than this.
const MAX_ENTRIES: usize = 1024;
/// A large cluster's may list this many for each member. Its pods change side by side, and a node that is
/// only a moment behind must not need the whole map.
const MAX_ENTRIES_PER_MEMBER: usize = 3;

/// What a process is sent to bring its map up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapUpdate {
    /// Changes, in order. The receiver skips any that it has applied. Each is behind an `Arc`, since
    /// every node is sent the same ones.
    Changes(Vec<Arc<MapChange>>),
    /// The whole map, for a receiver that the log does not reach back to.
    Snapshot(Arc<ClusterMap>),
}

/// A map that only ever moves forward, with its latest changes for receivers that are behind.
#[derive(Clone, Debug, Default)]
pub struct MapLog {
    map: Option<Arc<ClusterMap>>,
    /// Each change leads to the next, and the last to `map`.
    changes: VecDeque<Arc<MapChange>>,
}

impl MapLog {
    /// The map, once there is one.
    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.map.as_ref()
    }

    /// Applies an update, and returns whether the map advanced. A stale update is not an error. After
    /// an error the map is unchanged.
    pub fn apply(&mut self, update: MapUpdate) -> Result<bool, UpdateError> {
        let changes = match update {
            MapUpdate::Snapshot(map) => return self.replace(map),
            MapUpdate::Changes(changes) => changes,
        };
        let mut moved = false;
        for change in changes {
            match self.step(change) {
                Ok(stepped) => moved |= stepped,
                Err(_) if moved => break,
                Err(rejection) => return Err(rejection),
            }
        }
        Ok(moved)
    }

    /// Goes on to a `map` that the caller has made by applying this `change` to the present one, and so need not be
    /// checked or compared. Returns `false`, with nothing done, if the present map is another by now.
    pub fn advance(&mut self, map: Arc<ClusterMap>, change: MapChange) -> bool {
        assert_eq!((map.cluster, map.version()), (change.cluster, change.to));
        let present = self.map.as_ref().map(|it| (it.cluster, it.version()));
        let follows = present == Some((change.cluster, change.from));
        if follows {
            self.map = Some(map);
            self.record(Arc::new(change));
        }
        follows
    }

    /// The update for a process whose map is at `version`, if this map descends from that one.
    pub fn update_from(&self, version: Option<MapVersion>) -> Option<MapUpdate> {
        let map = self.map.as_ref()?;
        if version.is_some_and(|it| it == map.version() || !map.history.includes(it)) {
            return None;
        }
        Some(match self.changes.iter().rposition(|change| Some(change.from) == version) {
            Some(first) => MapUpdate::Changes(self.changes.range(first..).cloned().collect()),
            None => MapUpdate::Snapshot(map.clone()),
        })
    }

    fn step(&mut self, change: Arc<MapChange>) -> Result<bool, UpdateError> {
        let map = self.map.as_mut().ok_or(UpdateError::Unrelated)?;
        if change.cluster == map.cluster && map.history.includes(change.to) {
            return Ok(false);
        }
        Arc::make_mut(map).apply(&change)?;
        self.record(change);
        Ok(true)
    }

    fn replace(&mut self, new: Arc<ClusterMap>) -> Result<bool, UpdateError> {
        if let Some(old) = &self.map {
            if new.cluster != old.cluster {
                return Err(UpdateError::OtherCluster);
            }
            if old.history.includes(new.version()) {
                return Ok(false);
            }
            if !new.descends_from(old) {
                return Err(UpdateError::Unrelated);
            }
            if !keeps_shape(old, &new) {
                return Err(UpdateError::Malformed);
            }
        }
        new.validate()?;
        let Some(old) = self.map.replace(new.clone()) else { return Ok(true) };
        let change = MapChange::diff(&old, &new);
        if old.history.continued(&change.between, change.to).as_ref() == Ok(&new.history) {
            self.record(Arc::new(change));
        } else {
            // The history has joined its oldest runs in some other way, which only a snapshot carries.
            self.changes.clear();
        }
        Ok(true)
    }

    fn record(&mut self, change: Arc<MapChange>) {
        let size = |change: &Arc<MapChange>| change.stripes.len() + change.members.len();
        let mut entries: usize = self.changes.iter().map(size).sum();
        let members = self.map.as_ref().map_or(0, |map| map.members.len());
        let most_entries = MAX_ENTRIES.max(MAX_ENTRIES_PER_MEMBER * members);
        while entries > most_entries || self.changes.len() >= MAX_CHANGES {
            entries -= self.changes.pop_front().as_ref().map_or(0, size);
        }
        self.changes.push_back(change);
    }
}

/// Whether `new` keeps the immutable fields, and gives each changed stripe a new epoch.
fn keeps_shape(old: &ClusterMap, new: &ClusterMap) -> bool {
    let mut stripes = old.stripes.iter().zip(&new.stripes);
    old.has_shape_of(new)
        && old.stripes.len() <= new.stripes.len()
        && stripes.all(|(was, now)| was == now || now.epoch > old.version())
}
