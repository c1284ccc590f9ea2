//! What a node does with a message that its files have no room for.
//!
//! A follower cannot refuse a delta, but it can be late. So such a message waits here in private memory,
//! with all that follows it between the same two holders, exactly as if the network were slow. Nothing is
//! acknowledged that the files lack, and the owner is told to refuse further writes. [room-first]
//!
//! A question that the node may [not yet answer](crate::continuity) waits in the same way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cluster::{ClusterMap, LaneId, MonoTime, NodeId};
use probes::{RarePath, reach};
use stripe::{HolderId, LaneIo, LaneMessage};

use super::Holding;
use crate::continuity::Withheld;
use crate::lanes::LaneTable;
use crate::lanes::held::LaneRole;
use crate::transport::{Envelope, PeerMessage};

/// A return that had no room is tried again after this long, or once there is more.
const RETURN_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The messages that wait for room, by the lane that they are for, and by the node, place and incarnation
/// of their sender. Each queue is bounded by what its sender may have unanswered.
#[derive(Default)]
pub struct AwaitingRoom(BTreeMap<(LaneId, Sender), WaitingStream>);

type Sender = (NodeId, u8, u64);

#[derive(Default)]
struct WaitingStream {
    messages: VecDeque<Box<[u8]>>,
    /// Whether the first is a delta, so that the stream has been aligned.
    is_aligned: bool,
    /// Whether the sender has been told that the first waits.
    is_reported: bool,
    /// Whether the first is a layer's reply to a returning holder.
    stalls_return: bool,
}

impl AwaitingRoom {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.0.values().flat_map(|stream| &stream.messages).map(|it| it.len()).sum()
    }
}

impl Holding {
    /// Handles a message while some wait for room, or after it has found none.
    #[cold]
    pub(super) fn handle_message_without_room(
        &mut self,
        lanes: &mut LaneTable,
        (peer, envelope): (NodeId, Envelope),
        message: LaneMessage<'_>,
        map: &ClusterMap,
        now: MonoTime,
    ) {
        let id = LaneId { stripe: envelope.stripe, place: envelope.to.place };
        let (from, key) = (
            envelope.from.on_node(peer.0),
            (id, (peer, envelope.from.place, envelope.from.incarnation)),
        );
        let mark = message.stable_mark();
        let waiting = self.awaiting_room.0.get(&key);
        let is_aligned = waiting.is_none_or(|it| it.is_aligned);
        if waiting.is_none() && self.make_room_for(lanes, from, envelope, &message) {
            self.deliver(lanes, from, envelope, message, map, now);
        } else {
            // The mark goes ahead, since the deltas below it may be what fills the log.
            let mark = mark.filter(|_| is_aligned);
            mark.into_iter().for_each(|mark| self.deliver(lanes, from, envelope, mark, map, now));
            let mut bytes = Vec::new();
            PeerMessage::Lane(envelope, message).encode(lanes.outbox().protocol(peer), &mut bytes);
            self.awaiting_room.0.entry(key).or_default().messages.push_back(bytes.into());
        }
        self.retry_waiting(lanes, Some(id), map, now);
    }

    /// Whether a delta needs only room in its own lane: no message waits, and every lane's files are on record.
    pub fn delays_no_delta(&self) -> bool {
        self.awaiting_room.is_empty()
            && (self.state_dir.is_none() || !self.tenancy.has_unrecorded_lanes())
    }

    /// Whether the controllers should rather leave this node's layers to their heirs.
    pub fn lacks_room_to_return(&self) -> bool {
        self.stalled_return.is_some()
    }

    /// Notes at a tick whether a return still waits for room, or may be worth another try.
    pub(super) fn watch_returns(&mut self, now: MonoTime) {
        let Some(dir) = &self.state_dir else { return };
        let free_bytes = || (self.free_bytes)(dir);
        if self.awaiting_room.0.values().any(|stream| stream.stalls_return) {
            self.stalled_return = Some((now, free_bytes()));
        } else if let Some((since, was_free_bytes)) = self.stalled_return
            && (now - since > RETURN_RETRY_DELAY
                || free_bytes() > 2 * was_free_bytes + dir.space().reserve_bytes())
        {
            self.stalled_return = None;
        }
    }

    /// Delivers the messages that there is room for now: those of one lane, or all.
    pub(super) fn retry_waiting(
        &mut self,
        lanes: &mut LaneTable,
        only: Option<LaneId>,
        map: &ClusterMap,
        now: MonoTime,
    ) {
        let keys = self.awaiting_room.0.keys().filter(|(id, _)| only.is_none_or(|it| it == *id));
        for key @ (_, (peer, ..)) in Vec::from_iter(keys.copied()) {
            let mut stream = self.awaiting_room.0.remove(&key).expect("it was listed");
            while let Some(bytes) =
                stream.messages.front().filter(|_| lanes.outbox().has_peer(peer))
            {
                let decoded =
                    PeerMessage::decode_first(&mut &**bytes, lanes.outbox().protocol(peer));
                let Ok((PeerMessage::Lane(envelope, message), _)) = decoded else {
                    unreachable!("it was encoded here");
                };
                let from = envelope.from.on_node(peer.0);
                if !self.make_room_for(lanes, from, envelope, &message) {
                    stream.stalls_return = matches!(message, LaneMessage::FromLayer(_));
                    let notice = message.notice_of_no_room();
                    stream.is_aligned = message.stable_mark().is_some();
                    if !std::mem::replace(&mut stream.is_reported, notice.is_some()) {
                        reach(RarePath::MessageAwaitedRoom);
                        let envelope = Envelope { from: envelope.to, ..envelope };
                        let io = &mut lanes.io(envelope);
                        notice.iter().for_each(|notice| io.send(from, notice));
                    }
                    self.awaiting_room.0.insert(key, stream);
                    break;
                }
                self.deliver(lanes, from, envelope, message, map, now);
                stream.messages.pop_front();
                (stream.is_aligned, stream.is_reported) = (false, false);
            }
        }
    }

    /// Makes room for what a message would change in the lane that it is for. Returns false if it must wait.
    #[inline]
    pub(super) fn make_room_for(
        &mut self,
        lanes: &mut LaneTable,
        from: HolderId,
        envelope: Envelope,
        message: &LaneMessage<'_>,
    ) -> bool {
        if self.withheld != Withheld::Nothing && message.asks_for_history() {
            return false;
        }
        if self.state_dir.is_none() {
            return true;
        }
        let id = LaneId { stripe: envelope.stripe, place: envelope.to.place };
        let (lane, undo) = lanes.with_undo_log(id);
        match lane.filter(|it| it.envelope().from == envelope.to) {
            Some(lane) if self.tenancy.is_unrecorded(lane.origin()) => false,
            Some(lane) => match lane.role_mut() {
                LaneRole::Data(data) => data.owner_mut().make_room_for(from, message, undo),
                LaneRole::Parity(parity) => parity.make_room_for(from, message, undo),
            },
            None => self.dormant.copies_mut(id).all(|(_, kept)| {
                let returning =
                    kept.returning.as_ref().filter(|it| it.envelope.from == envelope.to);
                returning.is_none_or(|it| kept.lane.make_room_for(message, &it.layers, undo))
            }),
        }
    }
}
