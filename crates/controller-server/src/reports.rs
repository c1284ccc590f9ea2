//! Reads a node's connection at a cost that does not depend on how much the node sends (`journal/4950`).
//!
//! A node of release 0.4.0 reports every stall at once, and any node's reports pile up while the controller is short of
//! CPU time. But each report is complete. So all that waits is read at once, only the newest report of each kind is
//! decoded, and a connection that keeps bringing reports is read less often.

use std::io;
use std::time::Duration;

use cluster::wire::{self, MalformedMessage};
use cluster::{FromNode, MonoTime, ProtocolVersion, RateLimit};
use runtime::frames::FramedStream;
use tokio::io::AsyncRead;

/// On average, reports are read from a connection this seldom for each node of the cluster, up to the second limit.
const READ_INTERVAL_PER_NODE: Duration = Duration::from_micros(40);
const MAX_READ_INTERVAL: Duration = Duration::from_millis(40);
const READ_BURST: u32 = 16;

/// The messages that have arrived, less the reports that later ones supersede. There is at least one.
pub async fn receive_newest(
    input: &mut FramedStream<impl AsyncRead + Unpin>,
    version: ProtocolVersion,
) -> io::Result<Vec<FromNode>> {
    input.receive_all(|bytes| decode_newest(bytes, version)).await
}

/// Decodes the whole frames at the start of `input`, and returns their length too.
fn decode_newest(
    input: &[u8],
    version: ProtocolVersion,
) -> Result<(Vec<FromNode>, usize), MalformedMessage> {
    let (mut bodies, mut used) = (Vec::new(), 0);
    while let Some((body, length)) = wire::split_frame(&input[used..])? {
        bodies.push(body);
        used += length;
    }
    // A message's first byte names its kind.
    let (mut messages, mut superseded_kinds, mut relayed) = (Vec::new(), Vec::new(), Vec::new());
    for body in bodies.iter().rev() {
        if superseded_kinds.contains(&body.first()) {
            continue;
        }
        let message = wire::decode(body, version)?;
        match &message {
            FromNode::Heartbeat(_)
            | FromNode::Overdue(_)
            | FromNode::Stats(_)
            | FromNode::RequestTime(_) => superseded_kinds.push(body.first()),
            // The answer must count the heartbeats before the question.
            FromNode::AskHighestHeartbeat { .. } => superseded_kinds.clear(),
            FromNode::Relayed(node, _) if !relayed.contains(node) => relayed.push(*node),
            FromNode::Relayed(_, report) if report.stats.is_none() => continue,
            _ => {}
        }
        messages.push(message);
    }
    messages.reverse();
    Ok((messages, used))
}

/// Spaces out the reads of one connection.
#[derive(Default)]
pub struct ReadPacer(RateLimit);

impl ReadPacer {
    /// How long to leave the connection unread after these `messages`. Votes and other answers cost it nothing.
    pub fn pause_after(&mut self, messages: &[FromNode], nodes: usize, now: MonoTime) -> Duration {
        let is_report = |it: &FromNode| {
            matches!(it, FromNode::Heartbeat(_) | FromNode::Overdue(_) | FromNode::Relayed(..))
        };
        let interval = (READ_INTERVAL_PER_NODE * nodes as u32).min(MAX_READ_INTERVAL);
        if !messages.iter().any(is_report) || self.0.allows(interval, READ_BURST, now) {
            return Duration::ZERO;
        }
        self.0.charge(interval, now);
        interval
    }
}

#[cfg(test)]
mod tests {
    use cluster::{Heartbeat, OverdueReport};
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    fn heartbeat(number: u64) -> FromNode {
        FromNode::Heartbeat(Heartbeat { number, ..Heartbeat::default() })
    }

    async fn received(sent: &[FromNode]) -> Vec<FromNode> {
        let (version, mut bytes) = (ProtocolVersion::NEWEST, Vec::new());
        sent.iter().for_each(|it| wire::encode_frame(it, version, &mut bytes).unwrap());
        let (near, mut far) = duplex(bytes.len());
        far.write_all(&bytes).await.unwrap();
        receive_newest(&mut FramedStream::new(near, version), version).await.unwrap()
    }

    #[tokio::test]
    async fn of_a_backlog_of_reports_only_the_newest_are_handled() {
        let overdue = FromNode::Overdue(OverdueReport::default());
        let mut sent = Vec::from_iter((0..2000).flat_map(|it| [heartbeat(it), overdue.clone()]));
        sent.insert(7, FromNode::AskReadiness);
        assert_eq!(received(&sent).await, [FromNode::AskReadiness, heartbeat(1999), overdue]);
    }

    #[tokio::test]
    async fn a_node_that_asks_how_far_it_had_got_has_its_last_heartbeat_counted() {
        let question = FromNode::AskHighestHeartbeat { question: 1 };
        let sent = [heartbeat(8), heartbeat(9), question, heartbeat(3)];
        assert_eq!(received(&sent).await, sent[1..]);
    }

    #[test]
    fn a_flood_is_read_a_few_times_as_often_as_heartbeats_are_due() {
        let reads_in_ten_seconds = |gap_ms| {
            let (mut pacer, mut now, mut reads) = (ReadPacer::default(), MonoTime(0), 0);
            while now < MonoTime(10_000_000) {
                let pause = pacer.pause_after(&[heartbeat(0)], 1000, now);
                now = now + pause.max(Duration::from_millis(gap_ms));
                reads += 1;
            }
            reads
        };
        assert_eq!(reads_in_ten_seconds(50), 200);
        assert!(reads_in_ten_seconds(1) <= 270);
    }
}
