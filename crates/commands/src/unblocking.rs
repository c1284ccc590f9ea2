//! What a node asks the engine about [blocked clients](crate::blocked).

use std::sync::Arc;

use cluster::{HashSlot, LaneId, MonoTime, NodeId};
use resp::RespVersion;

use crate::acl::AclUser;
use crate::engine::CommandEngine;
use crate::groups::{has_relative_ids, reader_of};
use crate::late_write::peek;
use crate::observers::TxnObservers;
use crate::relayed_reads::{ReaderPlace, RelayedRead};
use crate::request::ClientId;

impl CommandEngine {
    /// Whether any client is blocked.
    #[inline]
    pub fn has_blocked(&self) -> bool {
        self.shared.observers.blocked.len() > 0
    }

    /// Whether a client's first request is a blocking command that has begun to wait.
    pub fn is_blocked(&self, client: ClientId) -> bool {
        self.has_blocked() && self.shared.observers.blocked.contains(client)
    }

    /// A client has closed its side. As in Redis, it is taken to have gone if it blocks.
    pub fn handle_hangup(&mut self, client: ClientId) {
        if let Some(session) = self.shared.sessions.get_mut(&client) {
            session.has_hung_up = true;
            session.unusual = None;
            self.shared.observers.blocked.interrupt(client, None);
        }
    }

    /// It has done so while a lock or a pause held its request. For its blocking commands, that is a wait like any other.
    pub fn forbid_pops(&mut self, client: ClientId) {
        if let Some(session) = self.shared.sessions.get_mut(&client) {
            session.has_left_a_wait = true;
        }
    }

    /// The node has stopped reading a client's socket. If the client is blocked, its wait ends with an error.
    pub fn handle_unread_input(&mut self, client: ClientId) {
        self.shared.observers.blocked.interrupt(client, Some(crate::blocked::Release::ForBacklog));
    }

    /// Gives the present [generation](crate::CommandHost::lane_generation) of the lanes that clients wait on.
    pub fn handle_generations(&mut self, generation_of: impl Fn(LaneId) -> Option<u64>) {
        self.shared.observers.blocked.handle_generations(generation_of);
    }

    /// The next blocked client whose request the node must offer again, and go on offering until it has
    /// been answered or has blocked again.
    pub fn poll_unblocked(&mut self, now: MonoTime) -> Option<ClientId> {
        let TxnObservers { blocked, watches, .. } = &mut self.shared.observers;
        blocked.handle_writes(watches);
        blocked.poll_due(now)
    }

    /// When [`Self::poll_unblocked`] may next have a client.
    pub fn unblocking_deadline(&self, now: MonoTime) -> Option<MonoTime> {
        let TxnObservers { blocked, watches, .. } = &self.shared.observers;
        if watches.has_awaited_writes() {
            Some(now)
        } else {
            blocked.deadline().map(|at| at.max(now))
        }
    }

    /// Whether the request that has just blocked has worked ids out, which it will keep.
    pub fn take_new_place(&mut self) -> bool {
        std::mem::take(&mut self.shared.observers.blocked.has_new_place)
    }

    /// The writes from which a blocked reader took its ids have not been saved, so its streams may never have been so.
    pub fn forget_place(&mut self, client: ClientId) {
        self.shared.observers.blocked.forget_ids(client);
    }

    /// The place of a client that waits in `XREAD $`, with which its `input` begins, and the node to send it to. That is
    /// what `next_of` gives for its slot, unless that node has it already. The request is then redirected as any other.
    pub fn hand_over_reader(
        &mut self,
        client: ClientId,
        input: &[u8],
        next_of: impl FnOnce(HashSlot) -> Option<NodeId>,
        now: MonoTime,
    ) -> Option<(NodeId, ReaderPlace)> {
        if !self.is_blocked(client) || self.shared.sessions[&client].latest_command != "xread" {
            return None;
        }
        let session = &self.shared.sessions[&client];
        let (command, request) = peek(&mut self.parser, session, input)?;
        let next = next_of(command.slot(request.args).ok()??)?;
        let (ids, ends_at) = self.shared.observers.blocked.hand_over(client, next, now)?;
        let place = ReaderPlace {
            reader: reader_of(session, request.args),
            after_ids: ids.iter().map(|id| (id.ms, id.seq)).collect(),
            timeout_ms: ends_at.map(|at| (at.max(now) - now).as_millis() as u64),
        };
        has_relative_ids(request.args, ids.len()).then_some((next, place))
    }

    /// A stopping node is about to redirect a reader to this one.
    pub fn await_reader(&mut self, place: ReaderPlace, now: MonoTime) {
        self.shared.observers.blocked.awaited_readers.insert(place, now);
    }

    /// Forgets the places whose readers have not come.
    pub fn expire_places(&mut self, now: MonoTime) {
        self.shared.observers.blocked.awaited_readers.expire(now);
    }

    /// Takes the reads to send to other nodes.
    #[inline]
    pub fn take_relayed_reads(&mut self) -> Vec<RelayedRead> {
        std::mem::take(&mut self.shared.observers.blocked.relay_outbox.reads)
    }

    /// Another node has answered the read with this id.
    pub fn handle_relayed_reply(&mut self, (client, number): (u64, u64), reply: Vec<u8>) {
        let blocked = &mut self.shared.observers.blocked;
        if let Some(Some(relay)) = blocked.relay_of(ClientId(client))
            && relay.number == number
        {
            relay.reply = Some(reply);
            blocked.interrupt(ClientId(client), None);
        }
    }

    /// Readies a new session for a read that another node has relayed. That node has checked its client's rights.
    pub fn admit_relayed_read(&mut self, client: ClientId, is_resp3: bool) {
        let session = self.shared.sessions.get_mut(&client).expect("it has just been opened");
        session.protocol = if is_resp3 { RespVersion::Resp3 } else { RespVersion::Resp2 };
        let user = AclUser { name: "(node)".into(), is_unrestricted: true, ..AclUser::default() };
        session.is_relayed = true;
        session.user = Some(Arc::new(user));
    }
}
