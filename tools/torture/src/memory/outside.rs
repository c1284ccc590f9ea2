//! A node's bound on memory, worked out with no figure of the node's.
//!
//! The controllers say which lanes the node has: their status before each episode, and their logs for those
//! that it is given during one. The load says how much it has written to each lane's slots.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::Mutex;

use anyhow::{Result, ensure};
use testkit::{LaneJson, ProcessId, Slot, StatusJson, TestCluster};

use super::{Holdings, MIB};
use crate::{RunRecord, Workload};

/// What docs/promises.md allows a data lane for each byte of its keys and values.
const LANE_BYTES_PER_RAW_BYTE: f64 = 1.06;
/// What even a nearly empty lane may take: a page each for its header and its index, and two for a heap that
/// ends within a page. That matters only because these lanes are so small.
const LANE_BASE_BYTES: f64 = 4.0 * 4096.0;

/// A stripe and a place.
type Lane = (usize, usize);
/// The lanes that the node at each client address has had.
type LanesByAddress = BTreeMap<String, BTreeSet<Lane>>;

/// Holds every node to the bound for the lanes that the map has given it.
pub struct OutsideBound {
    record: RunRecord,
    k: usize,
    m: usize,
    clients: usize,
    /// Slots stay in their lanes for good.
    lane_of_slot: Vec<Lane>,
    /// The cold data in each data lane, by stripe and place.
    cold_bytes: Vec<Vec<u64>>,
    state: Mutex<WatchState>,
}

#[derive(Default)]
struct WatchState {
    logs: Vec<ControllerLog>,
    this_episode: LanesByAddress,
    /// These still count, since a node keeps a lane until the place is whole elsewhere.
    last_episode: LanesByAddress,
    nearest: f64,
}

struct ControllerLog {
    file: BufReader<File>,
    unfinished_line: String,
}

impl OutsideBound {
    /// Begins to watch a cluster that has formed.
    pub fn new(cluster: &TestCluster, workload: &Workload, record: RunRecord) -> Result<Self> {
        let (plan, status) = (cluster.plan(), cluster.statuses()?);
        let mut lane_of_slot = vec![Lane::default(); Slot::COUNT.into()];
        for (lane, holder) in placed_lanes(&status) {
            for &(first, last) in &holder.slots {
                lane_of_slot[usize::from(first.0)..=usize::from(last.0)].fill(lane);
            }
        }
        let mut cold_bytes = vec![vec![0; plan.k]; status.stripes.len()];
        add_to_lanes(&mut cold_bytes, &lane_of_slot, workload.cold_bytes_by_batch());
        let mut state = WatchState::default();
        for index in 0..plan.controllers() {
            let file =
                File::open(cluster.dir().join(format!("{}.log", ProcessId::Controller(index))))?;
            state
                .logs
                .push(ControllerLog { file: BufReader::new(file), unfinished_line: String::new() });
        }
        Ok(Self {
            record,
            k: plan.k,
            m: plan.m,
            clients: workload.client_count(),
            lane_of_slot,
            cold_bytes,
            state: Mutex::new(state),
        })
    }

    /// Forgets the lanes that a node had lost before the last episode began.
    pub fn begin_episode(&self, status: &StatusJson) {
        let mut state = self.state.lock().unwrap();
        state.last_episode = std::mem::take(&mut state.this_episode);
        for (lane, holder) in placed_lanes(status) {
            state.this_episode.entry(holder.address.clone()).or_default().insert(lane);
        }
    }

    /// Checks a sample that has just been taken of the node at this client address.
    pub fn check(&self, address: &str, resident_bytes: f64) -> Result<()> {
        let mut state = self.state.lock().unwrap();
        // A controller logs a map before it sends it, so the logs now have every lane that was in the sample.
        state.read_logs()?;
        let episodes = [&state.last_episode, &state.this_episode];
        let lanes: BTreeSet<Lane> =
            episodes.iter().filter_map(|it| it.get(address)).flatten().copied().collect();
        let bound_bytes = self.holdings(&lanes).promised_bytes(self.coded_ratio());
        state.nearest = state.nearest.max(resident_bytes / bound_bytes);
        ensure!(
            resident_bytes <= bound_bytes,
            "it took {:.1} MiB, over the bound of {:.1} MiB for the {} lanes that the map gave it",
            resident_bytes / MIB,
            bound_bytes / MIB,
            lanes.len()
        );
        Ok(())
    }

    /// The most of its bound that any node has taken.
    pub fn nearest(&self) -> f64 {
        self.state.lock().unwrap().nearest
    }

    pub fn coded_ratio(&self) -> f64 {
        (self.k + self.m) as f64 / self.k as f64
    }

    fn holdings(&self, lanes: &BTreeSet<Lane>) -> Holdings {
        let mut raw_bytes = self.cold_bytes.clone();
        add_to_lanes(&mut raw_bytes, &self.lane_of_slot, self.record.recently_live_keys());
        let mut holdings = Holdings { clients: self.clients as f64, ..Holdings::default() };
        for &(stripe, place) in lanes {
            // A parity lane is as long as the longest data lane of its stripe.
            let longest = raw_bytes[stripe].iter().max().expect("a stripe has data lanes");
            let raw = *raw_bytes[stripe].get(place).unwrap_or(longest) as f64;
            let lane_bytes = LANE_BYTES_PER_RAW_BYTE * raw + LANE_BASE_BYTES;
            holdings.lane_bytes += lane_bytes;
            if place < self.k {
                holdings.data_bytes += lane_bytes;
                holdings.raw_bytes += raw;
            }
        }
        holdings
    }
}

impl WatchState {
    fn read_logs(&mut self) -> Result<()> {
        for ControllerLog { file, unfinished_line } in &mut self.logs {
            while file.read_line(unfinished_line)? > 0 && unfinished_line.ends_with('\n') {
                if let Some((address, lanes)) = given_lanes(unfinished_line) {
                    self.this_episode.entry(address.to_owned()).or_default().extend(lanes);
                }
                unfinished_line.clear();
            }
        }
        Ok(())
    }
}

/// The client address and the lanes in a line of a controller's log, if it gives any.
fn given_lanes(line: &str) -> Option<(&str, Vec<Lane>)> {
    let (before, lanes) = line.split_once(" is given the lanes ")?;
    let parse = |lane: &str| {
        let (stripe, place) = lane.split_once('.')?;
        Some((stripe.parse().ok()?, place.parse().ok()?))
    };
    Some((before.rsplit(' ').next()?, lanes.split_whitespace().map_while(parse).collect()))
}

fn placed_lanes(status: &StatusJson) -> impl Iterator<Item = (Lane, &LaneJson)> {
    status.stripes.iter().enumerate().flat_map(|(stripe, it)| {
        let places = it.places.iter().enumerate();
        places.filter_map(move |(place, holder)| Some(((stripe, place), holder.as_ref()?)))
    })
}

fn add_to_lanes(
    totals: &mut [Vec<u64>],
    lane_of_slot: &[Lane],
    amounts: impl IntoIterator<Item = (Slot, u64)>,
) {
    for (slot, bytes) in amounts {
        let (stripe, place) = lane_of_slot[usize::from(slot.0)];
        totals[stripe][place] += bytes;
    }
}
