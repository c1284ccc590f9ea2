//! One thread's view of the cluster: which pool takes each request.

use std::sync::Arc;
use std::time::Instant;

use mio::{Registry, Token};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::dial::NodeAddress;
use crate::map::{Slot, SlotMap};
use crate::plan::PhasePlan;
use crate::pool::ConnPool;
use crate::verifier::{BenchRequest, Operation, ReplyVerifier};

/// The index of a node's first pool. If writes have a pool of their own, it is the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct NodeIndex(u32);

pub(crate) struct RequestRouter<'a> {
    plan: &'a PhasePlan,
    map: Arc<SlotMap>,
    nodes: FxHashMap<NodeAddress, NodeIndex>,
    owners: Vec<NodeIndex>,
    pub pools: Vec<ConnPool<'a>>,
    /// The pools that may have something to send.
    dirty_pools: Vec<usize>,
    /// The nodes that have named another owner for a slot since the last map.
    redirecting_nodes: Vec<u32>,
}

impl<'a> RequestRouter<'a> {
    pub fn new(plan: &'a PhasePlan, map: Arc<SlotMap>) -> Self {
        let mut router = Self {
            plan,
            map: Arc::default(),
            nodes: FxHashMap::default(),
            owners: vec![NodeIndex(0); Slot::COUNT.into()],
            pools: Vec::new(),
            dirty_pools: Vec::new(),
            redirecting_nodes: Vec::new(),
        };
        router.adopt(map);
        router
    }

    pub fn is_stalled(&self, request: &BenchRequest) -> bool {
        self.pools[self.pool_for(request)].stalled
    }

    /// The nodes that answer nothing. One whose writes wait for a frozen parity still answers reads.
    pub fn stalled_nodes(&self) -> FxHashSet<NodeAddress> {
        let nodes = self.pools.chunks(self.plan.pools_per_node());
        let stalled = nodes.filter(|pools| pools.iter().all(|pool| pool.stalled));
        stalled.map(|pools| pools[0].address().clone()).collect()
    }

    pub fn enqueue(&mut self, mut request: BenchRequest) {
        let pool = self.pool_for(&request);
        if request.failures == 0 {
            request.first_pool = pool as u32;
        }
        let queue = &mut self.pools[pool].queue;
        // In a timed sweep, the queue holds all the rest of the node's keys.
        if request.failures > 0 && self.plan.sweep_limit.is_some() {
            queue.push_front(request);
        } else {
            queue.push_back(request);
        }
        if queue.len() == 1 || queue.len() == self.plan.pipeline {
            self.dirty_pools.push(pool);
        }
    }

    /// Sends every batch of `min_batch` requests that has a connection to go on.
    pub fn send(&mut self, min_batch: usize, verifier: &mut ReplyVerifier, now: Instant) {
        for pool in self.dirty_pools.drain(..) {
            self.pools[pool].send(min_batch, verifier, now);
        }
    }

    pub fn handle_ready(&mut self, Token(token): Token, verifier: &mut ReplyVerifier) {
        let pool = token / self.plan.connections;
        self.pools[pool].handle_ready(token % self.plan.connections, verifier);
        self.dirty_pools.push(pool);
    }

    pub fn check_timeouts(
        &mut self,
        registry: &Registry,
        verifier: &mut ReplyVerifier,
        now: Instant,
    ) {
        self.pools.iter_mut().for_each(|pool| pool.check_timeouts(registry, verifier, now));
    }

    pub fn redirect(&mut self, slot: Slot, owner: &NodeAddress) {
        let new = self.find_or_add_node(owner);
        let old = std::mem::replace(&mut self.owners[usize::from(slot.0)], new);
        if old != new {
            self.redirecting_nodes.push(old.0);
        }
    }

    /// A slot that the map gives to nobody stays where it was, and is refused there.
    pub fn adopt(&mut self, map: Arc<SlotMap>) {
        if Arc::ptr_eq(&map, &self.map) {
            return;
        }
        let before = self.owners.clone();
        for (address, ranges) in map.iter() {
            let node = self.find_or_add_node(address);
            ranges.iter().cloned().flatten().for_each(|slot| self.owners[usize::from(slot)] = node);
        }
        self.map = map;

        self.pools.iter_mut().for_each(|pool| pool.in_map = false);
        for slot in 0..self.owners.len() {
            self.mark_in_map(self.owners[slot]);
        }
        let changes = before.iter().zip(&self.owners).filter(|(old, new)| old != new);
        let mut changed = Vec::from_iter(changes.flat_map(|(old, new)| [old.0, new.0]));
        changed.append(&mut self.redirecting_nodes);
        changed.sort_unstable();
        changed.dedup();
        self.requeue(&changed);
    }

    /// Routes again what waits for some nodes, each given by its first pool.
    fn requeue(&mut self, nodes: &[u32]) {
        let mut queued = Vec::new();
        for &first in nodes {
            for pool in &mut self.pools[first as usize..][..self.plan.pools_per_node()] {
                queued.extend(pool.queue.drain(..));
            }
        }
        queued.sort_by_key(|request| request.due);
        queued.into_iter().for_each(|request| self.enqueue(request));
    }

    fn find_or_add_node(&mut self, address: &NodeAddress) -> NodeIndex {
        let node = self.nodes.get(address).copied().unwrap_or_else(|| {
            let node = NodeIndex(self.pools.len() as u32);
            for _ in 0..self.plan.pools_per_node() {
                let first_token = self.pools.len() * self.plan.connections;
                self.pools.push(ConnPool::new(self.plan, address.clone(), first_token));
            }
            self.nodes.insert(address.clone(), node);
            node
        });
        self.mark_in_map(node);
        node
    }

    fn mark_in_map(&mut self, NodeIndex(first): NodeIndex) {
        let pools = &mut self.pools[first as usize..][..self.plan.pools_per_node()];
        pools.iter_mut().for_each(|pool| pool.in_map = true);
    }

    fn pool_for(&self, request: &BenchRequest) -> usize {
        let apart = self.plan.pools_per_node() > 1 && request.operation != Operation::Get;
        self.owners[usize::from(request.slot.0)].0 as usize + usize::from(apart)
    }
}
