//! Passes nodes' reports of overdue peers to `roll_call`, and its findings to `stops`.

use cluster::timeouts::MAX_TURN;
use cluster::{MemberState, NodeId, OverdueReport, ToNode};

use crate::roll_call::Accusation;
use crate::{Controller, ControllerOutput};

impl Controller {
    fn handle_overdue(&mut self, witness: NodeId, report: &OverdueReport) {
        // A node that is only busy answers within a turn.
        for &(accused, _) in report.peers.iter().filter(|(_, silence)| *silence > MAX_TURN) {
            self.wake_accused(accused);
        }
        let Some(map) = self.store.map() else { return };
        let up = |node| map.members.get(&node).filter(|it| it.state == MemberState::Up);
        if up(witness).is_none() {
            return;
        }
        for &(accused, silence) in &report.peers {
            let Some(member) = up(accused) else { continue };
            let (trouble, stops) = (self.detector.trouble(member.pod), self.detector.stops());
            if !trouble.is_congestion()
                && !stops.is_stopped(accused)
                && stops.is_worth_a_call(member.pod, self.now)
            {
                let (usual_wait, longest_hiccup) = (report.usual_wait, trouble.longest_hiccup);
                let accusation =
                    Accusation { witness, accused, silence, usual_wait, longest_hiccup };
                self.roll_calls.handle_accusation(accusation, map, &self.nodes, self.now);
            }
        }
    }

    pub(crate) fn handle_roll_call_answer(
        &mut self,
        node: NodeId,
        number: u64,
        report: &OverdueReport,
    ) {
        self.handle_sign_of_life(node);
        let finding = self.roll_calls.handle_answer(node, number, report, self.now);
        for &node in finding.iter().flat_map(|finding| &finding.nodes) {
            self.wake_accused(node);
        }
        if let (Some(finding), Some(map)) = (finding, self.store.map())
            && self.detector.stops_mut().handle_finding(finding, map, self.now)
        {
            self.review_at = self.now;
        }
    }

    pub(crate) fn handle_sign_of_life(&mut self, node: NodeId) {
        self.roll_calls.handle_heard(node, self.now);
        if self.detector.stops_mut().handle_heard(node, self.now) {
            self.review_at = self.now;
        }
    }

    /// Sends the calls that are due, and has the members reviewed when an owner's grace ends.
    pub(crate) fn advance_roll_calls(&mut self) {
        // A call begins only now. A heartbeat that waited beside the report may be older than the stop, and would acquit its node.
        for (witness, report) in std::mem::take(&mut self.overdue_reports) {
            self.handle_overdue(witness, &report);
        }
        self.roll_calls.handle_turn(self.now);
        while let Some((node, number)) = self.roll_calls.poll_call() {
            let call = |session| ControllerOutput::Send(session, ToNode::RollCall(number));
            self.outputs.extend(self.nodes.session(node).map(call));
        }
        if let Some(grace_end) = self.detector.stops().next_grace_end(self.reviewed_at) {
            self.review_at = self.review_at.min(grace_end);
        }
    }
}
