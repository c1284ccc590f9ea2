//! Joins the lanes' gathers to the node's bulk connections.

use cluster::{ClusterMap, LaneId, MonoTime, NodeId, Stripe};
use rustc_hash::FxHashMap;
use stripe::{BulkIo, BulkPath, GatherId, GatherPlan, GatherSums, HolderId};

use super::held::LaneRole;
use super::io::NodeLaneIo;
use super::table::LaneTable;
use crate::transport::BulkEvent;

impl BulkIo for NodeLaneIo<'_> {
    fn path_from(&mut self, source: HolderId) -> BulkPath {
        self.resources.outbox.bulk_path_from(NodeId(source.node))
    }

    fn cost_of(&self, source: HolderId) -> u32 {
        let host_load = self.resources.host_loads.get(&NodeId(source.node)).copied().unwrap_or(1);
        host_load * self.resources.outbox.bulk.debts.cost_of(NodeId(source.node))
    }

    fn room_at(&self, source: HolderId, wanted: u32) -> u32 {
        self.resources.outbox.bulk.debts.room_at(NodeId(source.node), wanted)
    }

    fn start_gather(&mut self, sources: &[HolderId], plan: GatherPlan) -> GatherId {
        let sources = sources.iter().map(|it| (it.place, NodeId(it.node))).collect();
        let (lane, outbox) = (self.lane(), &mut self.resources.outbox);
        let now = outbox.now();
        outbox.bulk.start_gather(lane, sources, plan, now)
    }

    fn has_room_for(&self, to: HolderId) -> bool {
        let outbox = &self.resources.outbox;
        !self.resources.rate_limiter.is_throttled()
            && outbox.bulk.has_room_for(NodeId(to.node), outbox.budget.backlog_bytes)
    }

    fn send_records(&mut self, to: HolderId, write: &mut dyn FnMut(&mut Vec<u8>)) {
        let bytes = self.resources.outbox.bulk.send(NodeId(to.node), write);
        self.resources.record_repair_bytes(bytes);
    }
}

impl LaneTable {
    pub fn handle_bulk_event(&mut self, event: BulkEvent, now: MonoTime) {
        if let Some((lane, id, sums)) = self.resources.outbox.bulk.handle_event(event, now) {
            self.deliver_sums(lane, id, Some(sums));
        }
        self.report_lost_gathers();
    }

    /// Ends the gathers that their lanes have dropped, or that have stalled.
    pub(super) fn review_gathers(&mut self) {
        for (lane, id) in self.resources.outbox.bulk.gathers() {
            let stage = self.get(lane).and_then(|lane| match lane.role() {
                LaneRole::Data(data) => data.owner.gather_stage(id),
                LaneRole::Parity(parity) => parity.gather_stage(id),
            });
            self.resources.outbox.bulk.review_gather(id, stage);
        }
        self.report_lost_gathers();
    }

    fn report_lost_gathers(&mut self) {
        while let Some((lane, id)) = self.resources.outbox.bulk.poll_lost() {
            self.deliver_sums(lane, id, None);
        }
    }

    /// The place may have another holder by now. No id is used twice, so that one will not know the gather.
    fn deliver_sums(&mut self, lane: LaneId, id: GatherId, sums: Option<GatherSums>) {
        match self.role_mut(lane) {
            Some((LaneRole::Data(data), mut io)) => data.owner.handle_sums(id, sums, &mut io),
            Some((LaneRole::Parity(parity), mut io)) => parity.handle_sums(id, sums, &mut io),
            None => {}
        }
        self.mark_dirty(lane);
    }
}

/// For each node that has pages to send for repairs in the pod of `node`, how many such lanes its host has.
pub(super) fn host_loads(map: &ClusterMap, node: NodeId) -> FxHashMap<NodeId, u32> {
    let pod = map.members.get(&node).map(|member| member.pod);
    let repairing = map.stripes.iter().filter(|it| (Some(it.pod) == pod) && it.is_repairing());
    let whole = repairing.flat_map(Stripe::placed).filter(|(_, holder)| holder.whole);
    let sources = Vec::from_iter(
        whole.filter_map(|(_, it)| Some((it.node, &map.members.get(&it.node)?.profile.host))),
    );
    let mut by_host = FxHashMap::<_, u32>::default();
    sources.iter().for_each(|&(_, host)| *by_host.entry(host).or_default() += 1);
    sources.iter().map(|&(node, host)| (node, by_host[host])).collect()
}
