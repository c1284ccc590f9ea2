//! Pins the bytes that pass between two nodes.

use cluster::{ClusterId, MapVersion, NodeId, ProtocolVersion, StripeId, Successor, wire};

use super::frame::{HEADER_BYTES, LinkFrame, Preamble};
use super::{Envelope, LaneAddress, PeerMessage};

#[test]
fn golden_peer_messages() {
    golden::check_type::<PeerMessage>("node-to-node");
}

#[test]
fn golden_petition() {
    golden::check_type::<Successor>("petition");
}

#[test]
fn golden_preamble_frame_and_envelope() {
    golden::check_text("peer-framing", |protocol| {
        let (mut preamble, mut envelope) = (Vec::new(), Vec::new());
        let (cluster, from, to, version) = (ClusterId(1), NodeId(2), NodeId(3), MapVersion(4));
        Preamble { cluster, from, to, version, protocol: Some(protocol) }.encode(&mut preamble);

        let mut frame = [&[0; HEADER_BYTES][..], b"messages"].concat();
        LinkFrame::write_header(&mut frame, Default::default(), 1, 2, 3);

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

#[test]
fn golden_delta_and_acknowledgement_are_read_and_written_alike() {
    let envelope = Vec::from_iter(1..=28);
    let delta = [
        &9_u64.to_le_bytes()[..],
        &[2, 0, 0, 0],
        &[7, 1, 0, 0],
        &[3, 0, 0, 0],
        &[5, 0, 0, 0],
        b"xyz",
    ];
    let cases = [
        (0x7E, delta.concat(), "position: Position(9), stable: Position(7), length: 263, hash: 5"),
        (0x7D, 9_u64.to_le_bytes().to_vec(), "StableMark { stable: Position(9) }"),
        (0x7F, 9_u64.to_le_bytes().to_vec(), "Held { position: Position(9) }"),
    ];
    for (tag, body, meaning) in cases {
        let (bytes, mut again) = ([&[tag], &envelope[..], &body].concat(), Vec::new());
        let decode = |mut bytes| PeerMessage::decode_first(&mut bytes, ProtocolVersion::NEWEST);
        let (PeerMessage::Lane(envelope, message), _) = decode(&bytes[..]).unwrap() else {
            panic!()
        };
        assert!(format!("{message:?}").contains(meaning), "{message:?}");
        envelope.encode_routine(message.as_routine().unwrap(), &mut again);
        assert_eq!(again, bytes);
        assert!((0..bytes.len()).all(|end| decode(&bytes[..end]).is_err()));
    }
}
