//! Lets a restarted node take its lanes back while no controller can admit it (`journal/2352`).
//!
//! 1. The node, a [`Successor`], has waited in vain to be admitted. It is no member, and so has no links. It opens a
//!    connection of its own to a member of the map that it has recovered, and sends a *petition*.
//! 2. If that member's map has places to give back, the member holds the vote on the next version, as in a `reopening`.
//! 3. It answers with the map that admits the successor. From there on all is as after a controller's version.
//!
//! Only members have links, so only running members vote. State directories that come back after their loss was
//! accepted can look like a majority, and only a controller can tell. So if most voters have restarted, they wait for one.

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::wire::{self, MalformedMessage};
use cluster::{
    ClusterMap, MapUpdate, MapVersion, MemberState, MonoTime, ProtocolVersion, Successor,
    stable_hash,
};
use probes::{RarePath, reach};

use crate::{ConnId, Node};

/// A working controller admits a restarted node in a tenth of this. A request for one of its keys is held for longer.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// A member has this long to answer before the next is asked too.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(700);
/// A member keeps no more petitions than this.
const MAX_PETITIONS: usize = 256;

#[derive(Default)]
pub struct Succession {
    /// When this node next asks a member, once it has begun to wait.
    ask_at: Option<MonoTime>,
    asked_count: u64,
    /// The connection of its last petition.
    conn: Option<ConnId>,
    /// The petitions of other nodes, for as long as their connections are open.
    petitions: BTreeMap<ConnId, (Successor, ProtocolVersion)>,
}

impl Succession {
    /// Gives `map` the successors that have places to resume. Returns whether there are any.
    pub fn admit(&self, map: &mut ClusterMap, version: MapVersion) -> bool {
        let successors = self.petitions.values().map(|(successor, _)| successor);
        successors.fold(false, |any, successor| map.admit_successor(successor, version) | any)
    }

    /// Whether a vote on the successor of `map` would give some place back.
    pub fn needs_vote(&self, map: &ClusterMap) -> bool {
        !self.petitions.is_empty() && self.admit(&mut map.clone(), map.version().jump(0))
    }
}

impl Node {
    /// Sends this node's petition if that is due, and answers the others'.
    pub(crate) fn tick_succession(&mut self) {
        if self.membership.has_joined() {
            self.answer_petitions();
        } else {
            self.petition_if_due();
        }
    }

    fn petition_if_due(&mut self) {
        let (now, succession) = (self.now.instant, &mut self.membership.succession);
        let is_refused = succession.conn.take_if(|it| !self.transport.is_open(*it)).is_some();
        if now < *succession.ask_at.get_or_insert(now + ADMISSION_TIMEOUT) && !is_refused {
            return;
        }
        let turn = succession.asked_count;
        succession.asked_count += 1;
        succession.ask_at = Some(now + ANSWER_TIMEOUT);
        let Some(map) = self.membership.latest_map() else { return };
        let successor = Successor {
            node: self.id,
            profile: self.settings.profile.clone(),
            map: (map.cluster, map.version()),
            kept: self.holding.kept(&self.lanes, Some(map)),
        };
        let Some((address, protocol)) = member_to_ask(map, &successor, turn) else { return };
        let mut petition = Vec::new();
        wire::encode_frame(&successor, protocol, &mut petition).expect("the version has it");
        let conn =
            self.transport.dial_unlinked(address, map, protocol, &petition, &mut self.actions);
        self.membership.succession.conn = Some(conn);
    }

    /// Reads a petition or its answer from the start of `input`, and returns its length, if all of it is there.
    pub(crate) fn read_unlinked(
        &mut self,
        conn: ConnId,
        input: &[u8],
        protocol: ProtocolVersion,
    ) -> Result<Option<usize>, MalformedMessage> {
        if !self.membership.has_joined() {
            let Some((update, length)) = wire::decode_frame::<MapUpdate>(input, protocol)? else {
                return Ok(None);
            };
            self.handle_update(update);
            return Ok(Some(length));
        }
        let Some((successor, length)) = wire::decode_frame::<Successor>(input, protocol)? else {
            return Ok(None);
        };
        let petitions = &mut self.membership.succession.petitions;
        // Its peers have forgotten their streams with an id that the map has dropped.
        if petitions.len() >= MAX_PETITIONS || self.transport.has_forgotten(successor.node) {
            return Err(MalformedMessage);
        }
        petitions.insert(conn, (successor, protocol));
        Ok(Some(length))
    }

    /// Sends the map to the successors for which no vote is needed, and forgets those that have gone. One that the map
    /// has not admitted may find more of its predecessors there, and ask again.
    pub(crate) fn answer_petitions(&mut self) {
        let mut petitions = std::mem::take(&mut self.membership.succession.petitions);
        petitions.retain(|&conn, (successor, protocol)| {
            let needs_vote =
                |map: &ClusterMap| map.clone().admit_successor(successor, map.version().jump(0));
            if self.membership.map().is_some_and(needs_vote) {
                return self.transport.is_open(conn);
            }
            let mut answer = Vec::new();
            if let Some(update) = self.membership.update_from(successor.map.1)
                && wire::encode_frame(&update, *protocol, &mut answer).is_ok()
            {
                reach(RarePath::SuccessorAnswered);
                self.transport.send_unlinked(conn, &answer, &mut self.actions);
            }
            false
        });
        self.membership.succession.petitions = petitions;
    }
}

/// The address of the member that gets a successor's petition in this `turn`. The nodes of one host begin with the same
/// member, which can then admit them in one version.
fn member_to_ask<'a>(
    map: &'a ClusterMap,
    successor: &Successor,
    turn: u64,
) -> Option<(&'a str, ProtocolVersion)> {
    let own = &successor.profile;
    if successor.kept.is_empty() || !map.members.values().any(|it| successor.follows(it)) {
        return None;
    }
    let up =
        map.members.iter().filter(|(_, it)| it.state == MemberState::Up && !successor.follows(it));
    let mut members = Vec::from_iter(up.filter_map(|(&node, member)| {
        let protocol = own.versions.negotiate(member.profile.versions);
        let order = (member.profile.host == own.host, stable_hash((&own.host, node)));
        Some((order, &*member.profile.peer_address, protocol?))
    }));
    members.sort_unstable();
    let (_, address, protocol) = *members.get(turn as usize % members.len().max(1))?;
    Some((address, protocol))
}
