//! Pins the bytes that pass between two nodes.

use cluster::{ClusterId, MapVersion, NodeId, StripeId, wire};

use super::frame::{HEADER_BYTES, LinkFrame, Preamble};
use super::{Envelope, LaneAddress, PeerMessage};

#[test]
fn golden_peer_messages() {
    golden::check_type::<PeerMessage>("node-to-node");
}

#[test]
fn golden_preamble_frame_and_envelope() {
    golden::check_text("peer-framing", |protocol| {
        let (mut preamble, mut envelope) = (Vec::new(), Vec::new());
        let (cluster, from, to, version) = (ClusterId(1), NodeId(2), NodeId(3), MapVersion(4));
        Preamble { cluster, from, to, version, protocol: Some(protocol) }.encode(&mut preamble);

        let mut frame = [&[0; HEADER_BYTES][..], b"messages"].concat();
        LinkFrame::write_header(&mut frame, 1, 2);

        let from = LaneAddress { place: 3, incarnation: 4 };
        let to = LaneAddress { place: 5, incarnation: 6 };
        wire::encode(
            &Envelope { stripe: StripeId(1), epoch: 2, from, to },
            protocol,
            &mut envelope,
        )
        .unwrap();

        let [preamble, frame, envelope] = [preamble, frame, envelope].map(|it| golden::hex(&it));
        format!("preamble {preamble}\nframe {frame}\nenvelope {envelope}\n")
    });
}
